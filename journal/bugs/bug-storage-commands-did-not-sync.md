# A power cut just after `init` left an empty config

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On ext4, the disk's image was copied just after `init signer` had returned. In the copy, `config.toml` and `signer.json` were empty, and the key was whole. `init` refuses such a folder, and no command makes a descriptor again.

**Cause.** Only keys, votes and the genesis were synced. Configs, descriptors, proposals, approvals, receipts, exported lists and an encrypted key's address were not.

**Fix.** A command syncs each of those, and the path to it, before it reports success (`durable.SyncFile`). The same copy of the disk then had every file whole.

**Tests.** `TestWhatACommandHasWrittenSurvivesAPowerLoss`, `TestASyncedFileInNewFoldersSurvivesAPowerLoss`.

**Cost.** A few more syncs for each command.
