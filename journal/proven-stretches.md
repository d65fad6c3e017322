# No cursor passes what is unproven

## The problem

`Incoming` [holds an account's payments to its proven balance](bugs/bug-clients-3.md). But in three cases it gave payments first, so the caller's saved cursor could pass one that a gateway had left out:
after a hole, before a hole, and in a backlog of over 65,536. The first gave no error at all. The other two gave it too late, when calling again could no longer credit the payment.

## The options

| Option | Why not |
|---|---|
| Chain each account's credits in the blocks, so that any omission breaks the chain. | By estimate 12 bytes a transfer and 8 an account, and it would hold only from its switch on. Not built. |
| Refuse every cursor with no balance. | Tried earlier. Nothing after a true hole is ever credited. |
| Hold the whole backlog in memory. | It has no bound. |
| **Add up first, and let only the caller accept a gap.** | Chosen. It needs no new format. |

A long backlog is read once for its sum. If that is right, so is each balance on the way, and the second reading is held to those balances, a part at a time.

The audit now reads past holes. If the sum is right, the holes hide nothing, so an account that they do not touch no longer stops at them. If it is short, the caller gets a `HoleError` and no payment.
That error's cursor records the balance that was proven then. So the gap has an end, across restarts too, and a later omission is noticed.
The code that asked a returning gateway to vouch for payments already given is gone.

**A flaw of the first draft.** Accepting a gap passes all its holes, but the error named only the first. A caller that accepts only lost blocks would have passed a later hole that was still being filled. The error now names such a hole first.

**A suspicion that was true.** A statement whose period lay in a hole ran to its deadline while another gateway was dead. It now gives the `HoleError` after 16 s. Fees are no longer looked for inside holes.

Python has no `Incoming`. The command line's `statement` uses the Go client's.

**Tests.** `client/gap_test.go`, `TestABacklogTooLongToHoldIsCreditedWholeOrAnErrorSaysSo`, `TestALoneGatewayOmitsNoPaymentJustAfterAHole` and `omissions.test.ts`.

## The cost

An account that a hole touches gets no credits until its caller decides. The first credit of a long backlog waits until all of it has been read once.

These are credits a second before and after, from `bench/receive -others 500 -repeats 1 -signers 4`, which restarts the client half way. Each is one run, on three cores of a busy machine.

| Client | Deposits | Confirmed | Anchored | Final |
|---|---|---|---|---|
| Go | 30,000 | 15,697 and 14,810 | 9,691 and 9,282 | 9,493 and 9,375 |
| TypeScript | 30,000 | 2,707 and 2,808 | 1,721 and 1,642 | 1,622 and 1,688 |
| Go | 80,000 | 17,598 and 14,529 | | 9,503 and 10,004 |
| TypeScript | 80,000 | 3,260 and 2,192 | | 1,591 and 1,697 |

Only the part of a backlog that cannot be held is read twice. A wait for `anchored` or `final` holds no receipts, so it has room for a million payments (262,144 in TypeScript). By calculation, a far longer backlog takes twice as long as it did.
A first run of the new Go client on 80,000 gave 6,256 and 4,421, but shared its cores with a drill.
