# Sorting a payout stopped it, and the advice would have paid everybody again

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A file had two unlike rows for one receiver. Once it was sorted, the run stopped with "the ref already names another payment", though the guide allows sorting. The error advised a new `--ref`.

**Cause.** A row's ref counts the rows of its receiver that come before it, and sorting changes that count.

**Fix.** `payout.Recognise` gives each row the ref under which an equal payment was signed. A row that has really changed still stops the run, and the error now warns against a new `--ref`.

**Test.** `TestTheWallet/pays_a_sorted_payout_once`. It cost nothing, and refs keep their form.
