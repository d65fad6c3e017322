# A power loss could take a new key or store away with its folder

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** By reading, and then in tests. On a simulated disk, votes that were made three new folders deep were gone after a power loss. For keys and the wallets' stores
the tests watch which folders are synced, and no real power was cut. A lost key loses what was paid to it, and a lost store pays its refs again.

**Cause.** A file and its own folder were synced. A folder that had just been made for it is a name in its parent, and that was not.

**Fix.** Every folder on the path is synced, whoever made it, since a process may be killed between making and syncing. That covers the stores of Go and TypeScript, every key file,
the command line's refs, a genesis, and a node's votes and data. A folder further up that may not be read, or cannot be synced, is passed over.

A search with failed writes and power losses in a row found a sibling. A start made `chain` and failed before it synced that name. The next start made its folders inside it, and a power loss
then took all seven committed blocks. Only the chain's own package was played. The path to any new folder is now synced before that folder is made.

**Test.** `TestAFolderSurvivesAPowerLossThoughWhoeverMadeItsParentWasKilled`, `TestTheFoldersAboveAStoreSurviveAPowerLoss`, `TestTheFoldersAboveASecretSurviveAPowerLoss`, `TestAJournalInNewFoldersSurvivesPowerLoss`,
`TestADataFolderInNewFoldersSurvivesAPowerLoss`, and "syncs the folders above it" in `stores.test.ts`.

**Cost.** One sync for each folder of the path, when a store is opened or one of those files or a folder is made.
