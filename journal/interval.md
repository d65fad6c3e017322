# A block every two seconds

*Written afterwards,* from [the protocol](../docs/protocol/turns.md#hand-offs), git and the recorded runs. Quillway was asked for a block
every 2 to 5 s, and took the short end. Git holds no trial behind that: the verdicts are today's reasoning, and shorter intervals were measured later.

**The problem.** A transfer waits for the next seal, and then for three votes. The unluckiest arrives just after a seal, so the 99th
percentile is about one interval and the time to sign. At full size that is 2 s of 2.47. No other change can do as much for the calm wait.

| Option | Verdict |
|---|---|
| Seal as soon as the last block is signed | The quickest in calm. But the producer then chooses how fast heads, votes and fsyncs pile up, and every node keeps heads for ever. Not built. |
| Seal only when there are transfers | It saves idle heads. But no block would then mean either no traffic or a failed producer, and signers could not tell which. Not built. |
| Sign several heights at once | It would allow an interval below the time to sign. But a vote at "the next height" is what keeps the guard, the vote journal and coming back simple. Not built. |
| **A fixed interval, set in the genesis** | A block is due at a known time, empty or not, so one clock judges the producer. |

Signers [hold producers to the interval](clocks.md). It is counted from seal to seal, and
a block is [spread and checked while it is filled](spreading-blocks.md), so signing takes nothing from the next one's time.

**Measured** at 5,000 transfers a second. The rows are of different networks and commits, so they show the trend and no more.

| Interval | Network | Calm p99 | Through a silent producer | Record |
|---|---|---|---|---|
| 2 s | 192 signers in five regions, one run of 8a8de91 | 2.47 s | 3.2 s | [performance](measurements.md#at-full-size) |
| 500 ms | 40 signers in five regions, one run, not audited | 1.09 to 1.17 s | 2.09 to 2.32 s | [the ceiling](ceiling.md#half-second-blocks) |
| 100 ms | 16 signers with no distance, three runs of e7ef8c6 | 147 to 155 ms | not run | [performance](measurements.md#on-one-machine-beside-cometbft) |

A signer spent 59 to 62 µs on a transfer in those last runs, and 21 to 25 µs with 2 s blocks at twice the rate.

**Why the default stays.** Half a second halves the wait, and [an operator may choose it](../docs/operate/change-settings.md#quicker-blocks). But signing takes
about 0.4 s across the world, so that leaves almost no room for a slow signer or disk, and it makes four times the heads. Two seconds leaves room for
both, and for [a block to be streamed again](ceiling.md#what-went-wrong) at a change of turn.

**What was wrong.** Holding *every* block to the interval let a failing producer delay its successor: it made one empty block, and the
honest one had to wait 2 s behind it. Since 619b659 a hand-off's first block need only be later than its parent.

**Later,** the interval [became a setting](quick-blocks.md) that signers can change.
