# A first payment waits only for the nearest gateway

**The problem.** With quick blocks, new wallets set the p99. A new wallet read its account at the first gateway in its list, which under rule version 4 first asked a quorum of the signers. It then surveyed all gateways, found its read overtaken by a newer block, and read again, often at one gateway after another. Only then did it sign. On a devnet in five regions that took 11.2 requests.

## Counts

Five gateways on paper, 190, 220, 30, 125 and 60 ms away, with a block before every answer, and 450 ms for the votes. The time of asking the signers is not in these figures.

| Wallet | Before: requests, trips before the post, wait | After |
|---|---|---|
| New, with no ref or a `NewRef` | 8, three far, 1,240 ms | 6, one near, 520 ms |
| New, with a name, for an account that has never paid | 8, three far, 1,240 ms | 6, one near, 520 ms |
| Saved, with a name | 8, three far, 1,240 ms | 6, one near, 520 ms |
| With no book, with a name, for an account that has paid | 9, four far, 1,430 ms | 7, one far and one near, 730 ms |
| Prepared | 1, none, 640 ms | 1, none, 480 ms |

## Measured

The commit before and the commit itself, in turn, three runs each, on a quiet machine of 32 cores. Every audit was clean.

    bench/measure --net '--regions --gateways 5 --accounts 200000 --signers 10 --tls --quick' \
      --load '--rate 300 --singles 1 --regions --shipped-clients --new-wallets 0.7 --reads 0 --duration 30s'

| | Before | After |
|---|---|---|
| New wallets, p99, ms | 2,365, 2,355, 2,421 | 906, 950, 902 |
| Prepared wallets, p99, ms | 1,090, 1,035, 1,116 | 895, 926, 894 |
| New wallets, median, ms | 1,761 to 1,789 | 582 to 597 |
| Requests and bytes of a new wallet | 11.2; 26 KB | 6.0; 7.8 KB |

The gap between new and prepared wallets fell from 1.3 s to between 8 and 25 ms. The rest of the p99 is the chain's, whose longest gap between blocks was 0.6 s. Two things flatter these figures: connections were open, and a gateway in the wallet's own region is 0 ms away. The TypeScript client was not timed.

## What each change gains by itself

| Change | Gain, calculated for the scene on paper |
|---|---|
| The survey asks each gateway for the account, and the highest answer is the read. Nothing can overtake it. | Two trips, 380 ms |
| The nearest gateway is preferred | 160 ms, for every payment |
| The payment is signed from the nearest answer, and only its receipt waits for the survey | 180 ms; 480 ms if a gateway hangs |
| A read with `allow_stale=true` waits for no new round of vouching, as below version 4 | A round trip to a quorum for each such read. A refusal now takes a second, vouched read. |

## Signing from a proof that is not yet believed

The survey exists because retired keys can forge any proof. A claim that is made from a forged proof may be false, and a false claim can pay a ref twice.

| Option | Verdict |
|---|---|
| Wait for the survey | Safe, and costs the trip to the farthest gateway: three such trips on new connections. It remains the way for batches, holds, currencies with a freezer, and names whose past must be read. |
| Sign the usual claim, and mark the order if the survey finds forgery | The false claim stays in the transfer, and `Check` and `Cancel` count from it in other processes. |
| Sign with no read at all | The wallet could not refuse a payment that its balance does not cover, and a gateway could keep the transfer until funds came. So a new wallet still takes one short trip before its post. |
| Save the balance with the wallet | It would spare a saved wallet that short trip. It needs a new record in every kind of store, and a guess at the nearest gateway. Not built. |
| **Sign for an exact nonce** | Chosen. Such a transfer is valid only if the account has made exactly that many, and the wallet knows by itself that none of those has the ref. |

For a name, the wallet knows that from its book, or because the nonce is 0. A `NewRef` may use the claim in its own text instead. An unnamed ref takes any nonce.

What retired keys can still do, if they run the nearest gateway:

- **Show a nonce that is too high.** The payment then stays pending. No other transfer may be signed for it, since the first could be confirmed after the ledger had forgotten the second. `Cancel` says which nonce comes first.
- **Show funds that the account lacks.** The payment waits, as one from a remembered balance does.
- **Show an old fee.** A wallet with no limit signs early only up to the genesis's fee. So on a network whose fee has risen since, only a wallet that names a fee or a limit signs early.

The price of the exact nonce: if another machine pays at the same moment, the payment is signed again, and takes one more block.

## The survey's limit

A gateway gets a second, or three times the first request on a slow link. A survey that begins beside that request cannot know its time. If some gateway misses the second, the survey counts only once a reply shows that the link was up and quick. Otherwise it is taken again, with the longer limit.

## A second gateway

A lone payment that is late goes to the next nearest gateway too. Late is 1.25 intervals and 650 ms, or half as much again as the client's usual wait, within bounds that a slow gateway cannot stretch.

The first version posted at once. It failed three tests of stalls, rightly: each new payment of an outage would have been in two backlogs. So the client first asks that gateway for its status, which costs one short trip, and posts only if a quorum vouches for it. The hedge then becomes the sender's next wait, so an outage takes no more posts than before.

A client may hedge eight postings in a row, and then one for each ten that are confirmed. It hedges nothing for a minute after either gateway has refused it for want of room. Wallets that each pay once cannot share that ration, so if all are late and no gateway refuses, each adds one read and one post.

A read of a balance is hedged from the same ration, after 350 ms if an old proof will do, and otherwise after 650 ms. Simulated runs with a frozen gateway showed why: a wallet's own read held its payment up for seconds before the post could be late.

## The command line

Counted through proxies at the distances above, `quillway send` on a devnet made 8 requests, and posted after 656 ms, to the first gateway. It now makes 7, and posts after 345 ms, to the nearest. It still waits for the survey in two cases: it must prove that the currency has no name, and with no `--ref` it mints one, whose checkpoint must be believed. Saving the survey between commands would spare that, but keys that had retired meanwhile could then fool a command. A genesis that is named by its chain id is now cached, which spares each later command a trip to the first gateway.

## Large inputs

One run each, on four busy cores, with 2 s blocks.

| | Before | After |
|---|---|---|
| A payout of 200,000 rows. Its batches overlap: one more for each that is confirmed in time, up to eight. | 58 s, in an earlier run | 28 s, with 26 s of processor |
| One `send` after it, in processor time | 5.0 s | 2.0 s |
| Opening its store, whose plain lines skip the JSON decoder | 1.5 s, 809 MB allocated | 0.5 s, 243 MB |
| Opening its book, of which only an index is kept | 1.9 s, 512 MB allocated | 0.34 s, 43 MB |

Running that payout again takes 12 s of processor, and its profile is flat. Books still only grow: dropping an entry would let its ref be paid again.

## Pauses

The first backoff was 125 ms, and is now at most half an interval. It still doubles up to 2 s. A busy client's gap between posts was 40 ms, and is a quarter of an interval while it has requests to spare.

## Tests that changed

- The fakes in `outage_test.go` took every request for a post. They now answer a read as a gateway that is well, so those tests meet the hedge. Their limits are the same.
- The liar of `TestAFalseListOfTenuresStopsNoCredit` now answers the survey promptly, and `TestAGatewayThatConfirmsOneTransferAtATimeKeepsASenderForAMinute` sends 50 transfers, not 30. The choice of the nearest gateway, and the hedge, had let both pass without the rules that they test.
- `isSurvey`, in the rigs of both clients, also knows the survey's question for an account.
