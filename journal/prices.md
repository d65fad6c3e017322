# Prices that can change

**The problem.** One unit passed from new key to new key made 1.8 million accounts in two minutes, and a fee would not have stopped a
producer, since it pays fees to itself. Once prices can change, a second problem follows. Both clients called a low fee `rejected`, the
guide then says to pay again, and a later fall of the fee would have confirmed both payments.

**Chosen:** a reserve, and a least fee that goes to an account for which no signature verifies. Its key is ASCII text that is no point
of the curve. The zero key was the obvious choice and is wrong: it is a point of small order, for which anybody can sign under ZIP-215.
Quillway refuses such keys, but an outside checker might not. Two of the first four texts that we tried were points too.

The reserve is asked of a payment to an *empty* account, with no balance and no nonce, and not of one that is missing from the list. The two
differ only for an opening balance of 0, and the first can be told from what the API already shows.

| For a pending transfer when a price rises | Verdict |
|---|---|
| Drop it, and refuse its waiters | Simple, but a transfer that was `pending` becomes `not_found`, while a producer may still hold it. |
| Keep it as it was | It looks executable, so its gateway would blame the producer for leaving it out. Anybody could buy hand-offs with a cheap transfer. |
| **Keep it as queued** | It says what it waits for, blames nobody, gives way to a replacement, and goes on if the price falls. |

At first producers refused what missed a price, and gateways sent everything again when one changed. That had a hole. A gateway can be a block
ahead of the producer, so a small payment sent just after its receiver was opened would be executable at one and dropped by the other, and
anybody could have had producers blamed. Producers now keep such transfers as they keep unfunded ones, and the resending is gone.

| For the wallet's limit | Verdict |
|---|---|
| One for each payment | It would have to be stored, or an abandoned payment could never be replaced and would block every later nonce. |
| **One for the wallet** | It covers first signatures, replacements, gap fillers and cancellations alike, and the store does not change. |

Replacing brings a double payment of its own: if the fee falls and the original wins, the replacement is truly rejected. So the clients
take two transfers that differ only in their fees for one payment, and report whichever was confirmed. That needs no memory, so it also
holds for `Check` and on another machine.

None of this was a question of speed, so the other options were reasoned about and not built.
