# An upgrade's restart brought a replaced url back

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Under a notifier of 72e50e95, a url was mended with `--same-holder`, and then changed again. After the restart the older one won.
- **Cause:** That notifier stores a mend unread, with no date, so it is applied last.
- **Fix:** `add` refuses the flag while such a notifier runs. To have a plain row delete the stored mend would not do: a notifier of 523b46c4 takes any deletion for a removal.
- **Test:** `TestNoMendIsLeftToANotifierThatWouldStoreItUnread`.
- **Cost:** The notifier must be restarted first.
