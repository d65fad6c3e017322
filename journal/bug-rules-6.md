# Hostile standing producers can starve an honest gateway for a minute

**This is open.**

**How it showed.** Wallets at one gateway waited 77 s while blocks flowed. It took three hostile standing producers of four, a lying listed gateway, and 30% of the weight. A fresh search of 1,500 plays found
nothing worse.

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

**What would cure it,** and has not been built: a complaint that signers can check. It would carry the oldest transfer. A signer would check that the transfer can execute, pass it to the producer, and time
it on its own clock. A lying gateway could then end no honest turn, and the limit could go. Today the rules never see a transfer, and producers take none from signers.

**Test.** `TestProducersThatStarveAnHonestGatewayAreReplacedInSeconds`, which is expected to fail.
