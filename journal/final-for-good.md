# Final for good

## A saved receipt stopped verifying

Once a checker knew of a change of signers, it called every earlier receipt `retired`, even a final one. The cure was to fetch the receipt again, which nobody can do if its block is in a hole.

An anchor that was on the base chain before its signers retired was signed while they were in office. There are three ways to show "before":

| Option | Why not |
|---|---|
| Compare with the place of the switch's own anchor. | Anyone can post that anchor again later, and only a node that has read the whole base chain knows which is the first. Lists of signers would need a new format. Not built. |
| Compare base heights. | A checkpoint has no height, and `BaseChain` would need a second method. Not built. |
| **Compare the dates of the receipt's six base headers with the switch block's.** | Chosen. The checker has both already. |

The latest of the six dates counts. So a thief with retired keys must have six base blocks in a row backdated, and `final` already assumes that nobody can mine six.
A base block that is dated ahead only gives the old verdict, `retired`. On Bitcoin that can touch receipts that became final in the last two hours before a switch.

**Cost.** Such a receipt is checked twice, though its certificates only once, and the base chain is asked one more question. Other receipts cost what they did.

**Tests.** Five shared vectors, which Go, TypeScript and Python run, and `TestVerifyKnowsWhatOtherCommandsHaveLearntAndTeachesThemNothing`.

## Final went back

A client said `confirmed` of a payment that it had shown as `final`: after a restart beside a base node on an old disk, or when the payment was sent again while that node was down.
[The first fix](bugs/bug-clients-final-went-back.md) held that to remember every final block has no bound. That was wrong, since one header's history root covers them all.

| Option | Why not |
|---|---|
| Save the final height. | Signers who lie together can sign a second block below it. |
| Save the base block that made it final. | It vouches only for receipts that contain that base block, so an older payment still goes back. |
| **Save the final header, and ask a gateway for a path to its history root.** | Chosen. |

The header lies beside the cache of signers, so the commands, and every app that has such a file, keep it with no change. It counts only while its signers are those of its height.
Otherwise a block that retired keys had forged far ahead would outlast the operators' list, and leave every payment pending. The check for a base node that had gone back is gone.

**A trap.** With no base node, `quillway receipt --wait final` believes any base block, and then disowns the status. It would have saved an unproven header, so it now runs without the cache.

**Cost.** A new payment makes no further request. A client writes 136 bytes, with one sync, for each higher anchor that it proves final. While the base node fails, an old transfer takes one more request for each block, whose reply has at most 24 hashes in a chain's first year.
On a devnet, a repeated `quillway send` said `final` in 0.14 s by the path, and in 0.16 and 0.23 s by the base node, in two runs each.
With a healthy base node, a read of a final transfer asks it one question fewer than before. If no gateway can give a path and the base node fails too, a repeated payment stays `pending`, where it used to say `confirmed`.

**Limits.** A client carries on without a cache that fails or is damaged, and then needs its base node again after a restart.

**Tests.** `client/final_test.go`, `test/wallets/final_test.go`, and their twins in `client.test.ts` and `TestTheWallet`.
