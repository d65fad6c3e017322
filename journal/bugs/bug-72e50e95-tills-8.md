# Mending a url gave a removed address back to an earlier holder

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** Ana, then Bo, then `remove`. Her url was mended with `--same-holder`, and his late deposit was told as hers.
- **Cause:** The fix of [shops-10](bug-72e50e95-shops-10.md) covered only listed accounts.
- **Fix:** The row is compared with the last holder, whether or not the account is still listed.
- **Test:** `TestMendingBringsARemovedAccountBackOnlyForItsLastHolder`.
- **Cost:** None.

## What is left

An account that 72e50e95 removed has no record. If webhooks wait for it, they show that it was listed, though not who held it last. So it stays removed, and the log says so: `TestMendingLeavesOutARemovedAccountThatOnlyItsWebhooksShow`.

If none waits, the folder has just the keys that it would have had the account never been listed. So `add` refuses the flag for any address of which the folder has no record, and changes nothing. A new account with a url and no ref is added bare first. The refusal is in the command and not in the notifier, since an earlier release's `add` may have left a change in the inbox that it had reported as done.

`TestAMendIsRefusedForAnAccountOfWhichThereIsNoRecord` replaces the test that was expected to fail.
