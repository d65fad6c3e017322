# One table of what a bucket lacks

Damage was found in four ways, by a scrub, a census in rounds, a watch for rollbacks and failed reads, and each had flags of its own. The doctor, custody and `last-balances` each read different ones, and five open bugs lay between them.

## The table

`table.go` has the findings, and for each segment whether it has been sized or read. One checker fills it, and one repairer empties it from the disk, the bucket's other objects and peers. `Verdict` and `Custody` read nothing else.
There are no rounds: a segment that is not marked as sized is checked at once, whenever it turns up. That is what [a partly copied bucket](bugs/bug-72e50e95-guides-7.md) needed.

**Findings are saved, and checks are not.** Saving both was the plan. But an operator moves a bucket by changing a setting, and saved checks would vouch for a copy that nobody has looked at.

**Sizes come from reading each object's last byte,** and not from a listing. A listing of a year's segments takes as many requests, since each has a folder, and it shows an object that the server refuses to give.

`quillway bucket verify` makes the same checks with no gateway, and follows the heads from the genesis.

## The last balances

The command reasoned about which disk was best, and one flag silenced every check of buckets. It now walks forward through all sources: its disk, its votes, the blocks in other nodes' tips, and every bucket, whose snapshots lead past holes.
A bucket that goes further than the walk is an error that no flag overrides. Naming each lost bucket in `--lost` was the plan, but it would have broken the guide's commands, so `--give-up-after` accepts the unread ones alone.

## Deleted, and the size

`census.go`, `rollback.go`, `findings.go`, `remains.go`, the repairer's separate digger, `salvage/buckets.go`, and `chain/rebuilt.go`.

`internal/archive` was meant to end smaller, and did not. It had 6,512 lines, and has about 7,850. The backup, the verifier and S3's fixes add 1,300. The table, the checker and guests take as many lines as what they replaced, and 450 for lost hashes must stay while a supported network may have such a loss.

## Tests that were replaced

The census's tests have the checker's name, and their assertions are the same. `TestAManifestThatIsRefusedRaisesAnAlarmWithoutTheCensus` is now `TestTheNewestManifestRaisesAnAlarmSoonAfterItIsRefused`.
`TestAHistoryTakesFourRoundTrips` used tiny index parts, and passed only while one account's entries happened to lie in one. It now uses parts of the real size.
The scripts keepers-1, -2, -3 and -5, runbooks-2, buckets-5 and apps-1 each ran once on real processes, found their bugs gone, and were deleted. Their bugs' pages name the tests.
