# New keepers were checked only before their notice

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** The new keeper was lost while the notice became final. `submit` exited with 0, and the old keeper was unlisted.
- **Cause:** The change was handed to a gateway at once, after the only check.
- **Fix:** Unless forced, a change that lets a keeper go is held back until its notice is final, and everybody is then asked again.
- **Test:** `TestAChangeThatLetsAKeeperGoIsNotOfferedUntilItIsCheckedAfterItsNotice`.
- **Cost:** If `submit` ends during that wait, such a change takes effect only when it is run again.
