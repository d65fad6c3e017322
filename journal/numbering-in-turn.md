# Numbering a receiver's rows in turn

## The problem

A payout's row with no ref is `NAME/ADDRESS/N`. Every N was signed at once, by the row's place in its file. So two machines could give one row two numbers. That needed no edit: of the rows a, b, a only `/3` arrives, and the second machine moves b to `/1`.

## The options

A model tried every order of events for 1,521 pairs of files, with old reads and closes. These pairs failed:

| Numbering | A row paid twice | Paid beside its correction |
|---|---|---|
| By place | 912 | 888 |
| Sorted first | 440 | 764 |
| By a hash of the row (144 pairs) | 0 | 96 |
| In turn, but equal rows at once | 0 | 438 |
| **In turn** | **0** | **0** |

A hash also paid twice beside the last release, for every file. In turn changes no ref's text, so half-paid payouts finish. A run strikes what the name has paid, signs the lowest free number, and reads again. A close ends its receiver's rows, whose numbers are then closed too, since an earlier release may have signed them. `numbers_test.go` is that model, on the real code.

## A row to a block is too slow

1,000 rows for one receiver would take 1,000 blocks, or 33 minutes. But the first part of an order for co-signers needs the account's exact nonce, which makes it a compare-and-set: it is confirmed only if the account has sent nothing since the book was read. So more than three rows go together in such a part. If another machine takes the nonce, one round goes singly, so that a busy account still makes progress.

Two ideas failed on paper. Several such transfers cannot go in one block, since another machine's bulk transfer of the same length could take the first one's nonces. And a later part of an order can be overtaken, so a draft puts such rows in its first part if they fit.

## The cost

On a devnet with 2 s blocks, one run each:

| Rows for one receiver | e266838b | Now |
|---|---|---|
| 3 | 0.9 s | 6.0 s |
| 1,000 | 2.0 s | 4.1 s |
| 5,000 | 1.9 s | 12.0 s |

At first a draft with over about 900 such rows was refused. It now goes [in steps](bugs/bug-e266838b-rows-8.md).

For 200,000 receivers with a row each, on four cores that the devnet shared, three runs took 5.1, 4.8 and 3.6 s before, and 5.7, 4.1 and 5.7 s now. The first version read the whole book to run a paid file again, which took 5.0 and 6.7 s against 3.7 and 3.2 s. A finished file now leaves a mark, and takes 3.1 to 4.9 s against 3.4 to 3.8 s.

**Not covered:** an earlier release that runs at the same time on another machine, or whose rows are pending there.

On a key that 30 tills share, 900 rows for one receiver took 19 s and 38 s, against 1 s before. The tills keep taking the exact nonce that those rows need.
