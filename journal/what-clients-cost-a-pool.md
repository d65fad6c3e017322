# What a client can make a pool do

**The problem.** Ten bugs of e266838b let one account's holder crash, jam or fill a node, most of them for nothing. Earlier random tests had missed them all. They had no least fee, seldom a reserve, no bulk transfer with an outcome, settings that never changed, and they did not go through the wire format.

## Only what was signed

| Option | Verdict |
|---|---|
| Refuse a bulk transfer that has an outcome | Confirmed bytes may be sent again anywhere. |
| Have `Weight` and `Fee` ignore it | Blocks count on both, and the rules are frozen. |
| A type for cleared transfers, which alone the pool takes | Drafts, frames and lookups would convert to and fro, and a conversion checks nothing. |
| **Clear it in `decode`, `SubmitFrom` and `Refuses`, and where a gateway parses** | Those are the package's only doors, so no caller can forget. |

A batch that cannot be read is acknowledged whole. Its readable beginning could have been kept, but an entry that is cut short often parses, with its neighbour's bytes as its signature, and would get an honest gateway of the earlier release shunned.

## A run and the reserve

The exact test is that the last entry which is not a close leaves the reserve. Keeping the highest reserve for the whole run, as entries that wait by ref do, needs no field, but leaves a close that could execute with no clock. Searching back for that entry costs a step for each close, which the sender chooses. So each entry counts the closes in a row that end with it. An entry was at its limit of 512 bytes, so its own copy of the transfer gave up 4.

## What a refusal counts as

The first plan counted every refusal by its weight. Then four payments to an account with 16 unfunded bulk transfers would end a call of `Take`, and everybody else would get four turns in 50 ms. So a refusal was made cheap, and counts as one. Only picks count by weight, since their rows are read ahead on other cores.

Counting refusals by nonce brought a danger of its own. A lying gateway could end each call early by repeating owed entries, before any spare one had a turn. So such repeats share the rate that repeats by ref already had.

`maxUnchecked` still counts transfers. It bounds signatures, and the bytes behind them are charged to their requests.

## The model

`TestNothingThatClientsSendJamsAnOutboxOrAPool` and its fuzzer send every kind of transfer through real signatures and frames, while fees, the reserve and the size of blocks change. Its 100 seeds take 4 s. On e266838b 99 failed: 36 spun, 31 panicked or kept cut bytes, 20 left a batch unanswered, 5 tried a refused sender again for nothing, 4 let one entry hold up a block, 2 denied a confirmed row, and 1 read the rows of a bulk transfer that it refused. With the fixes, 12,000 seeds showed only faults of the model: a full pool may try an entry again when an eviction hands it to another gateway. It does not weigh memory: that has tests of its own.

## Saying that it is stuck

Three of these bugs stopped all payments while `/readyz` said ok. A node now counts two more things as a step that has not ended, so the `no_progress` alarm, `stuck` and the doctor all follow: settling a block, and starvation.

A set is starved if 50 s of blocks have taken nothing from it, while one and the same entry could execute. "Something could execute" was the first idea, but a sender who replaces each transfer through another gateway could then have taken a quiet gateway out of service. The age of the oldest entry would have been raised by every outage. A producer counts only its own blocks, since a gateway may have died before it told the others.

## A panic in the outbox

A gateway outlives a panic in a request, and went on with an outbox that was half changed. Starting an empty one in its place would need every goroutine that has let go of the lock in mid-work to notice. So the node ends with an error, and wallets send again what its restart drops. No input is known to panic. `TestAnOutboxThatAPanicHasLeftHalfChangedEnds` shows it.

## Smaller ones

- A close that could never execute had a stalled block with its payment given up, again and again. It now counts only if it could take the payment's place: `TestACloseThatCannotExecuteCancelsNothing`. A test of carrying over had used such a close, and now uses one at the payment's nonce.
- A forged transfer with a used ref had the winner read from the disk. Its signature is now checked first, and a batch of such lookups gives up its slot in turn.

## What is left

- **Queued transfers that a producer drops in its own turn** still come a run at a time. Sending them again more often helps only against one that evicts them honestly. A hostile one drops them again, and cannot be blamed, since no gateway knows that it had the missing nonces.
- **A short deadline** can be run out by a producer that dates its block ahead. Only a tighter rule on dates would end that.
- **A cancel after a short outage** can lose. To hold payments back for the slowest link would delay every recovery among quick blocks, and was not tried.
