# Knowing less may add a question, and never a payment

## The problem

A payout's checks each read their own part of the notes, the stores and a book of any age. A note that was missing passed for "all is well", so a second machine or a restore paid twice, or called a row paid.

## The choice

The command gathers one `payout.Past`. `Learn` joins it with the book, and `Judge` decides, with no disk or network. Three rules follow:

- A new row passes only with a book that the signers have just vouched for. That proof is fetched beside the book, so it adds no round trip.
- A ref that only the chain knows is not taken for this payout's, if it may be a memo's end, a bank's id or an invented one.
- A person's answer names the payments that they were shown.

Rows that wait, and rows in drafts, are noted with their terms. Without that, a payroll that was killed between two rounds looked like two joined files, since its waiting rows equal last month's. My first idea was to let those notes number the rows too. That pays twice: with a row deleted, the next one would skip a free number.

## What the test found

`TestKnowingLessNeverAddsAPaymentOrAPaid` repeats the last of some random commands from each earlier backup. It found that a guessed name passed a row for paid when the rows that had left the file had refs of their own. That now stops.

In 700 seeds it also found 60 runs that a full record stops and a lesser one does not. All rest on what the chain cannot show: which names a file has had, or in which payout a row with its own ref stood. To stop those, every payout would have to ask about every unknown payment of the account. The test lists those four stops as exceptions. A ref that has changed together with its amount is not caught on another machine either.

## The cost

New rows wait in an outage. A second machine needs `--resent` to finish a pain.001, and may need `--record-checked` to finish a payroll that equals last month's.
