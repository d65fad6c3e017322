# A full signer that was just behind never saw a notice become final

- **Found by** a model that tested the core, and wrote none of it.
- **How it showed:** With another signer down, the change that replaced a dead keeper never came, though its notice was final.
- **Cause:** A node counts no anchor of a block that it lacks. The signer would have caught up for a change that could take effect, and this one seemed to wait for its notice.
- **Fix:** Until it sees that notice as final, it keeps up with the anchors.
- **Test:** `TestAFullSignerThatIsJustBehindSeesANoticeBecomeFinal`.
- **Cost:** It spends reserve on those blocks, even if the change then waits for something else.
