# A manual that can be read

**The problem.** At 82e19f7 the pages under `docs/` had 522 KB, and known issues were 18 of the README's 22.5 KB. Each fix had added its special case to the page that it touched, and each check its runs.
Everything was true, but an operator with a lost disk had to find four steps in a page of 48 KB.

## The options

| Option | Size | Verdict |
|---|---|---|
| Take the manual of 75133d4 | 478 KB | It has the right shape, but describes currencies that the product lacks, and its advice on recovery predates the fixes. Only its outline, its first two pages and three pictures were taken. |
| Move out the runs, and keep the pages | Not built | The cases would still have stood between the reader and the steps. |
| A page for each task, which says what to do and then why | 256 KB, and a README of under 5 | **Chosen.** |

The aim was 245 KB, so it was missed by 11. The list of the API's calls, the public formats and the 87 promises take 77 KB, and none can be shortened without losing something that a test or a client's author needs.

## Where the rest went

| What | Where |
|---|---|
| Older figures, and the drills' times | [Measurements](measurements.md) |
| Every run of the outside checks, and the bugs that broke each promise | [Checking the promises](checking-the-promises.md) |
| The protocol's exceptions and exact thresholds | [The cases](cases.md) |
| The changelog's list of fixes | [Every change](changes.md) |
| Frames between nodes, private files, and the bound on each frame | Each package's `doc.go`, where whoever changes a frame will see it |

All of that was moved by script, so no figure was typed again. The glossary no longer defines a word that a page explains.

## What keeps it short

`go test ./docs` fails above 8 KB of README or 300 KB of pages, and at a commit's id outside the performance page. The first pattern for an id also caught `ed25519`, and the memo "lunch" in hex.

The wallets' examples now span several pages. The tests take those pages from the index, in its order, and another test demands that the index list every page. So a new page's examples cannot go untested.

## What was tried

The pages' own commands were run on one machine, as a new user would: a network of four signers, two producers and two gateways was founded, and took a payment. A signer's disk was then replaced, and a gateway's together with its bucket.
The old steps for a lost disk forgot a gateway's `balances.bin`; the new ones have it.

The page for partners is new, and a test follows it. Its figure of 40 unlisted gateways at once is from an earlier trial of 82e19f7, which was not repeated.
