# Buckets that passed for whole

A model that wrote none of the archive tried buckets, cold starts and statuses on real processes, at 39712766.

| | What happened | Cause | Fix |
|---|---|---|---|
| Lost | One site was down, and payments went on. The other site was then destroyed, but for its buckets. `last-balances` asked for no bucket, and left those payments out. | Any one keeper's bucket excused the others, since each "has all but the last second". That is false of a keeper that was down. | If the lost signers are a quorum, every listed gateway's bucket must be read, or given up by `--give-up-after`. The exception is deleted. Our first fix asked only for keepers', and the same loss came back on a network that names none. |
| Wrong answer | `bucket verify --deep` passed a copy whose newest objects were empty files. | Listing the tail passes over damaged objects at its top, so that the writer makes them again. The bucket then seemed to end earlier. | The listing keeps their names, and each is a fault. |
| Wrong answer | A network switched to version 4 while its signers' base node was down. After a restart, a gateway said `confirmed` of what it had called `final`. | The first mark was older than the gateway's own reading, which it remembered only in memory. | Own readings count up to the base block before the switch's anchor, which every gateway can work out. The remembered view is deleted. We could instead have had signers vote only for a fresh first mark, but a base node that has lost its peers looks fresh. |
| Wrong answer | Every `data` was lost, the base role's too. A gateway called a transfer `final`, and gave its receipt as `confirmed`. No alarm said why it was not ready. | The only anchor on the new base chain lay above the old mark, and was cut away. The final height stayed. The alarm went by the node's own copy of the base chain, which was lost too. | A gateway that cannot bear a mark out calls final only what it has an anchor for, and withholds the rest. `base_went_back` goes by the mark too. |
| Stop | Two chains forked, and the operators chose the shorter and followed the guide. The loser's keeper fetched the loser back from its bucket, and the nodes halted again. | A keeper replaces a rival's objects only once its own chain has passed them. | `bucket set-aside --from HEIGHT`, as a step of the guide. It moves the loser under `rivals/`, and first writes to the tail the shared blocks of the segment that it splits. We did not have the gateway do this by itself, since one with no chain cannot tell a loser from a backup. |
| Lost, by reading | A cold start took a bucket for read though its tail ended early. | Only the tail's newest sound object was the witness. | A bucket is unread while a segment or a damaged object's name shows a later block than the gateway has. A tail that has stopped at 10,000 objects stands in for nobody. |
| Lost, by reading | `last-balances` took an old copy of one gateway's bucket for a lost gateway's. | "A bucket does not say whose it is", but its manifests are signed. | A bucket counts for the key that signed its newest segment. One with no segment counts only on a chain of under 128 blocks. |
| Wrong answer | `bucket verify --deep` passed damaged links, snapshots' manifests and files for SQL. | It never read them. | Each is a fault. A gap in the links, a snapshot with no manifest, and a bucket with no files for SQL get a note: none costs a block, and sound buckets have all three. |

The second had a sibling, which we found by reading: `last-balances` took such a copy to end early too. The names now count as a sign that the chain went further.

One test of a signer's lost votes now gives `--give-up-after`, since its gateway has no bucket. A second reader found that slightly weaker, as the flag also skips a check of heights that other tests make.

A copy from which the newest objects are missing altogether looks like an older copy, and nothing in it can tell. `bucket verify` prints its last block.
