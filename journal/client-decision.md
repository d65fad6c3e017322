# Whom a client believes

**The problem.** Four flags on each request (`paying`, `unanimous`, `mayBeLost` and `probe`) steered the loop that asks gateways, and TypeScript repeated that loop by hand. A review of 82e19f7 found four faults that no known issue listed:

- A lone lying gateway made a funded account read 0, with exit status 0. And while one gateway of three was down, a new customer's balance timed out.
- A liar that was listed first gave a new client any old balance, though an honest gateway was listed too.
- Retired keys fooled a new client in the same way.
- Partner keys went to `http://` gateways.

## One decision

A request now has one of six goals, and each reply is sorted into one of eleven kinds. `decision.Next` sees only those, and says: ask the next gateway, ask again, pause, accept this reply, or fail with that one.
Reads and payments both go through it. Go and TypeScript run the same [scripted cases](../client/internal/decision/testdata/cases.txt).

The plan had three goals: pay, read and prove absent. That was too few. What must exist, a search through holes, and a read that a payment can do without each end by another rule.
The plan also expected less code. With the fixes below, the two clients grew by about 1,150 lines. The doubting of tokens stays, since tokens still carry no certificate.

TypeScript's errors, tokens and cursors moved to files of their own, which broke a circle of six imports. `npm run lint` refuses a new one.

## An unknown account

| Option | Verdict |
|---|---|
| 0, if every gateway says so | The old rule. It is false with one lying gateway, and never ends with one dead gateway. |
| A sorted index that proves absence | Not built. It needs a new state root, and work for every new account. |
| An error that names the gateways which did not answer | Chosen. |

A gateway that is down holds nothing up. A busy one gets 4 s, since it may be the honest one. A proof of any age outweighs every denial, because no account is ever removed.

The first version still drew two conclusions from a denial. `CheckStore` passed, so `reconcile` said that the record lacked no payment. And with `allow_stale`, stale gateways' denials read as "it has never been paid". Reading the code found both.

## Old proofs

A proof over 10 s old has the other gateways asked, and one over 30 s old is refused. To refuse at 10 s would fail reads in a slow hand-off, or on a clock that is a few seconds ahead.
Payments and `Incoming` take the newest proof of any age: an old one costs them only time, and a wrong clock must not stop them.

Gateways now refuse reads without a quorum, but still take payments. So a wallet that has proven its account tries each gateway once, and then signs from what it remembers. It never refuses a payment from memory.

## Retired keys

Before it believes its first proof, a client asks every gateway for its newest header: a *survey*. It checks the newest signers first, so a forger's block is refused, and not believed and then contradicted.
The survey also sets a floor that needs no clock. It is repeated every ten minutes, or after one if a gateway missed it.

Waiting for every gateway would let one dead gateway stop every new client. So each gets a second, or three times what the first request took, up to 4 s. A forger who keeps honest gateways away for that long still wins,
as `TestRetiredKeysFoolNoNewClientThatHearsFromNoHonestGateway` shows.

Python has one gateway, shows no balance and has no partner key. It needed only a clear message for an unknown account.

## What it costs

These are whole commands, so each is a new client. The programs are those just before and just after 3c71672f, run alternately against one devnet on loopback, with four signers and three gateways.
All shared three cores of a busy machine. Each cell is the median and the range, in seconds. `--timeout` was 8 s.

| Command | One gateway of three | Runs | Before | After | Cause |
|---|---|---|---|---|---|
| `balance` | is well | 15 | 0.039 (0.033 to 0.071) | 0.066 (0.056 to 0.069) | Survey |
| | is dead | 15 | 0.036 (0.030 to 0.060) | 0.063 (0.052 to 0.071) | Survey |
| | hangs, listed last | 3 | 0.052 (0.040 to 0.054) | 1.05 (1.05 to 1.06) | Survey |
| | hangs, listed first | 3 | 4.04 (4.04 to 4.05) | 5.05 (5.05 to 5.07) | Survey |
| `balance`, never paid | is well | 15 | 0.042 (0.032 to 0.072) | 0.066 (0.057 to 0.075) | Survey |
| | is dead | 3 | Times out | 0.073 (0.073 to 0.091) | Unknown accounts |
| | hangs | 3 | Times out | 5.05 (5.05 to 5.06) | Both |
| `status`, with no quorum | is dead | 3 | Times out | 0.035 (0.031 to 0.040) | Stale answers |

`send` took a median of 2.0 s before and after, even with a gateway that hung. That shows little: each run began just after a block, so the survey fitted into the wait for the next.
By reasoning, a new client's first payment is signed as much later as its `balance` ends. `Prepare` takes that off the wait.

Not measured: distant gateways, where the survey costs a new connection to the farthest; and the gateways' work, which is one more proven read at each, for each client every ten minutes.

**What could be gained next.** The survey begins after the first reply, and could run beside it. It also waits its second for a gateway that has just timed out.
