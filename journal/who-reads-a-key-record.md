# Who reads a key record

**The problem.** On a private network anyone could read key records, because a wallet needs its generation to sign a pass. That a record exists confirmed a guess at a spender or master, and its proof showed when its neighbours paid. The test of privacy had looked for secrets in replies, and these replies held none: the leak was in how they differed. So the new test puts the same requests to two ledgers, and compares the answers.

**Options.**

| Option | Why not |
|---|---|
| Salt the records' addresses, and put them far from their accounts | It needs a new rule version. |
| Answer zeros for a record that the reader may not see | It is a wrong answer: earlier clients would say that no key has changed. |
| Keep an index of which records hold generations, so that earlier clients need not name the account | A record does not say whose it is, so the index takes a scan of every account at each start. It would save their `pass` command, and no wallet whose keys have changed, since that needs a proof. |
| A new route | A new wallet could not use an earlier gateway, so an upgrade would stop it in either order. |
| **A parameter, `keys_of`, which says what the address is made of** | Chosen. A client drops it if a gateway refuses it. |

**Sponsors** have no pass of the account. They show the approval, and the gateway says whether it is the master's and the next. That tells them no more than sending it would. Without that check a false approval would stay pending for good. I first meant to let an approval show that it had taken effect too. But a former master could then sign guesses at the present keys, so a repeated `rekey submit` looks in the sponsor's own history.

**Costs.** `Keys` takes two requests for an account whose keys have changed. Payments take no more than before. A drafter with no key takes the generation on a gateway's word, and must name the master, which costs one more reserve. Earlier wallets of accounts whose keys have changed must be upgraded.

**What stays.** A customer's own proof still has hashes that change with her neighbours, and only another state tree can end that.
