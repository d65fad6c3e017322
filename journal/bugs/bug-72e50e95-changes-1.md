# A base role's config that followed the guide stopped it after an upgrade

- **Found by** a model that tested recent fixes, and wrote none of them.
- **How it showed:** With `base.simulator_key` set, the role exited, saying that it had no use for that setting.
- **Cause:** The fix of [operators-11](bug-72e50e95-operators-11.md) refused every setting that a role ignores.
- **Fix:** The base role takes its own key there, and `base.source`.
- **Test:** `TestNoRoleTakesASettingThatItWouldIgnore`, which has these cases.
- **Cost:** None.
