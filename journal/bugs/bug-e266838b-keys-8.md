# A private network that was refounded by the guide became open

keys-8, found by a model that tested e266838b and wrote none of the code.

**How it showed.** After a refounding to the letter of the guide, a plain `curl` read a customer's balance. backups-6 is the same bug.

**Cause.** `last.csv` had no settings. The guide listed the flags to give again, and its list lacked privacy and openers.

**Fix.** The file carries the settings, and `genesis` takes them as its defaults. See [the design](../what-a-refounding-keeps.md). It deleted the guide's list of flags.

**Test.** `TestARefoundedNetworkKeepsEachSettingUnlessAFlagChangesIt`, and `TestEverySettingIsHandedOnUnlessItIsAboutTheOldNodes` for settings that are added later.
