# A gateway at twenty blocks a second

## The problem

A gateway's pauses were sized for 2 s blocks. With 50 ms blocks, and a wait of half a second, each had become a large part of the wait, or all of it.

## Pauses

| Pause | Was | With `--quick` | How |
|---|---|---|---|
| Seeing a cut | 1.1 s | 0.6 s | In proportion to a slack under 2 s, but with 300 ms for the signers' answers. |
| Seeing that it hears and is not heard | Until its links died, after 5 s | 1 s | It hears heartbeats, so it never drew a conclusion. Now it is cut off if its transfers are overdue and nobody has answered for as long. |
| Seeing that it lags | 5 s | 2.5 s | In proportion to the slack |
| A read at a gateway that is cut off | Up to 2.5 s | 0.5 s | One round of questions |
| A stop | Ended every wait | None | The listener closes, and the node runs on until the outbox is empty, for at most the wait limit. |
| Money on its way | A refusal, and the client's pause | None | The request is held, and offered again when its sender's balance rises. |
| A proof for a repeated payment | For 64 blocks, or 3.2 s | For 16 s | Still at most 200,000 transfers |
| An outbox's limits on holes, shortages and reach | In blocks | A block counts for at least 500 ms | They measure how soon clients try again. |

With 2 s blocks only the one-way cut and the stop change.

**Money on its way** is held only where two blocks fit in a client's pause of a second. With 2 s blocks a hold would gain at most half a block, and put every deserved refusal off by 3.5 s. Holding only if this gateway knows of the incoming payment was dropped, since that usually comes through another.

**A wrong guess:** that an unheard gateway could be cut off just while its transfers were overdue. Its wallets then paid elsewhere, the blocks emptied its outbox, and it took wallets again: three times in 5 s. It now stays cut off until somebody answers.

**Another:** that overdue transfers should put a gateway in doubt, as missed heartbeats do. Its time for answers had then run out before a producer fell silent, and it still held the signers' earlier word that they were in touch. So on a busy machine it called itself cut off just before an ordinary hand-off, and ended its waits. The check from outside caught that. The two verdicts now share nothing.

These are from simulated time: five regions, 5 signers, 5 gateways, 60 single payments a second from near wallets, one run, with each fault on one gateway for 5 s. They include the clients' second gateway, and came before the cures for those wrong guesses.

| The gateway | Bare load: p99, longest, in ms | The Go client |
|---|---|---|
| Is well | 555, 599 | 491, 571 |
| Is stopped | 563, 639 | 575, 619 |
| Is killed | 623, 895 | 615, 691 |
| Is cut off | 835, 1,111 | 1,023, 1,199 |
| Is frozen | 1,351, 1,487 | 1,551, 3,983 |
| Is unheard | 1,487, 2,015 | 1,351, 1,519 |
| Is starved | 1,327, 1,487 | 1,215, 1,439 |
| Loses 5% of its packets | 891, 895 | 903, 1,183 |
| Takes 300 ms for a sync | 895, 895; in another run 1,783, 2,031 | 1,871, 2,191 |

The Go client's longest waits at the slow disk began with a read, which did not go to a second gateway. The bare load's worse run had a hand-off, as the slow gateway complained.

## The calm wait

`quillway_gateway_stage_seconds` and `quillway_outbox_stage_seconds` time a payment's stages, and `bench/measure` prints them as `gateway_ms`. Three things changed:

- **Gathering** waits for at most a 25th of the interval: 2 ms, where it was 10.
- **Forwarding** pauses for as long after a busy flush, where it was 8 ms.
- **A block wakes only its own waiters.** A payment sees ten blocks go by, and was woken to read its account for each. A block that rules a transfer out is now found by a sweep, within a second.

Each was turned off by itself, in turn, three times: one gateway, 5 signers in five regions, 3,000 single payments a second with proofs. All shared four cores of a very busy machine, so only processor time says much.

| | The gateway's µs for a payment | Mean ms from request to outbox, in the calmest run |
|---|---|---|
| All on | 204, 210, 212 | 7.0 |
| Every block wakes every waiter | 231, 233, 238 | 31.9 |
| Gathering for 10 ms | 195, 203, 205 | 12.0 |

So the wake-ups save a tenth of a gateway's time. Short gathering costs about 3%, and by arithmetic gains 4 ms in the mean and 8 at most. Forwarding was not measured by itself; its long pause needs a flush of 64.

At 300 a second the means were 4.2 ms to the outbox, 0.3 until sent, and 0.6 from commit to reply. The largest part left is from certificate to commit, at 7 to 13 ms, most of which is probably the sync. The body is on disk by then, so a gateway could answer before that sync, but it would then have to doubt its own tip after every power loss. That was not tried.

