# Retired keys could falsify the list of their changes of settings

**Found by** a reviewer of commit 59b8f94.

**How it showed.** `Client.Signers` returned a forged least fee of 666, even to a client with a shipped list.

**Cause.** Those blocks had only the word of signers who had since retired.

**Fix.** Each is compared with the block that a later history root has at its height. `NewestSwitches` also learns every change of signers before it picks the longest list, since a long list from retired keys could otherwise outdo the true one. TypeScript and Python have no such call.

**Test.** `TestRetiredKeysCannotAlterTheListOfSwitches`.

**Cost.** One more request for each change of settings that a retired set made.

**A flaw of that fix.** While `NewestSwitches` learnt the changes of signers, it stopped at the first list under unknown rules. So retired keys could tell an operator to upgrade, though the next gateway's list retired them. Rule versions are now checked once all lists have been read. `TestRetiredKeysCannotHaveTheListOfSwitchesAskForAnUpgrade`.
