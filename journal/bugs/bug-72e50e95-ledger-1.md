# A full signer that was behind did not help with the notice of a dead keeper's replacement

- **Found by** a model that tested the core, and wrote none of it.
- **How it showed:** Under rule version 3, two of four signers were full and a third was down. The change that replaced the dead keeper never came, so payments stayed stopped.
- **Cause:** A full signer catches up only for a change of the gateways. Such a change now follows a notice, which changes none.
- **Fix:** It catches up for a notice too.
- **Test:** `TestASignerThatFilledFirstHelpsWithTheNoticeOfADeadGatewaysReplacement`.
- **Cost:** A notice of new signers also has it spend some reserve, as it would after any switch.
