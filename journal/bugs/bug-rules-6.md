# Hostile standing producers can starve an honest gateway for a minute

**Found by** a reviewer of commit 59b8f94.

**This is fixed by [the ring](../ring.md),** which has the new figures. The rest of this page is of the rules before it.

**How it showed.** Wallets at one gateway waited 77 s while blocks flowed. It took three hostile standing producers of four, a lying listed gateway, and 30% of the weight. Later searches of 2,500 plays found
90 s (`word-spent-2.json`).

**Cause.** Once a gateway's word alone has ended a hand-off, signers ignore its lone complaint of another producer until that turn has lasted a minute. The limit is meant for a gateway that lies.

**Why no other limit cures it.** Take standing producers A, B and C, where gateway X complains of A, and gateway Y of B and C. Either A and Y are hostile, or B, C and X are. Signers see the same complaints in both
cases. So whatever time they let C lead over Y's complaint is how long Y's wallets starve in the second case, and how often A gets the job back in the first.

**What was tried.**

| The limit | The saved attack's wait | What one hostile producer and a lying gateway get again and again |
|---|---|---|
| A minute, as it is | 77 s | 3.2 s in a search of 500 plays; once a minute, about 7 s |
| 15 s | 37 s | 6.9 s, against a target of 4 s |
| None | 14 s, and 44 s after a new search | 7.3 s, and the drill `stalling-producer` fails |

Each shorter limit breaks the promise that a limping producer loses the job, for an attacker who needs less. So neither was taken.

**Two more attempts,** each with searches of 1,000 plays:

- **Probation.** The limit went, and a producer that a gateway had accused in this tenure got the job back for one block only. Three hostile producers then got 47 s, and one hostile producer with a lying gateway got
  7.3 s again and again. So it breaks the other promise, as the shorter limits do.
- **A complaint that signers can check.** It would carry the oldest transfer. A signer would check that the transfer can execute, pass it to the producer, and time it on its own clock. A lying gateway could then end no
  honest turn, and the limit could go. We played the best that this could do, by taking the limit out and the lying gateway's complaints away. Three hostile producers still got 27 s, since each has its grace.
  To build it, the rules would have to see transfers, producers take them from signers, and signers know what a full block owes to each gateway. That is a large mechanism which would still miss 8 s, so it was not built.

**Test.** `TestProducersThatStarveAnHonestGatewayAreReplacedInSeconds`, which is expected to fail.
