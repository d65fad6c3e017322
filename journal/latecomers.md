# A refused read keeps a wallet's place

**The problem.** A wallet that opens during an outage signs only one payment, or none if its order has several. The rest reach a gateway a second after the outage, behind the whole backlog. In `minute-at-peak` with default wallets the longest wait was 67 to 72 s, against 65 s.

**Safety needs that one payment.** With no quorum, no gateway can show that a restored store has lost no transfers, and [the one attempt to go without](telling-wallets.md#a-minute-with-no-quorum) paid a ref twice. So `Wallet.maySign` is as it was. But the late signing costs only a second or two. The rest was the order of the backlog.

**The choice.** Such a wallet has been asking every gateway for its account since its payment fell due. So a gateway notes when it first refused each account. For 10 s after an outage of 20 s or more, it makes that account's transfers owed as if they had come then.
Owed transfers already go first on the link and in blocks, so nothing changes on the wire or at a producer. No more is owed than before, so no producer is blamed for more.

Each row adds to the one above, but for the second, which replaces the first. They are runs of that scene in simulated time.

| Option | Longest wait |
|---|---|
| All that comes in the first 6 s is owed first, up to 4 s of the promise | 69.1, 75.6 and 77.0 s. New payments, and senders that changed gateways, used that room up. |
| A place from the first refused read, with the same room | 73.9 s. Wallets that opened late came first, and used it up. |
| Every second pick, in place of a room | 64.3 to 70.1 s in four runs. A bulk sender's whole minute went before a wallet that had asked a second later. |
| A sender's place moves back by 2 s each time that its transfers double | 61.6 to 70.1 s in eight. Some transfers came just before their gateway had the first block, and were not noted. |
| Those are noted too | 60.8 to 64.5 s in twenty, but up to 66.3 s in eight more on a later build |
| The clients group payments by when they were ordered, and `Prepare` does not wait for another call's read | **60.4 to 62.9 s in twenty** |

The last row mends something else. A sender's held payments were all signed in the same moment, so they shared one request, which was answered only when its newest was confirmed. That build also has [the waking by age](oldest-first.md).

**What an attacker gains.** Anyone can read any account, so a flood can keep places too, or fill the table of 524,288. It then takes half of the promise for 10 s, and the latecomers that it displaces wait as they did before. It could have had such places by sending during the outage.

**What is left.** A large payout that could not be signed gets its first few hundred transfers in early. The rest go behind the backlog.
