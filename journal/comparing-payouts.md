# Comparing a file with what its payout has signed

Lists of spellings decided whether a ref was a paid one, whether a line was a note, and whether a comma was in an amount. Three testers in turn found a form that the lists lacked.

Now each payout keeps a roster of its refs. If a signed one has left the file, and a new row has its receiver and amount, the run stops, however the two are spelt.
A payout that an earlier release ran has no roster, so any ref may be its own. If the payout's name is a guess, every earlier payment counts.

| Other option | Why not |
|---|---|
| Longer lists | They had failed three times. |
| The same rule across named payouts | Every salary would stop in its second month. So `spellings.go` stays, unchanged, for a file that is run under a new name. |
| Comparing the shapes of refs across payouts | Random ids differ in shape, so they would stop ordinary files. |
| Putting the payout's name in each ref | A ref must hold across files, and paid refs must stay paid. |
| In `reconcile`, going by the file's time | One unchanged file may be run each month under a new name. |

These options were reasoned about, and not built.
