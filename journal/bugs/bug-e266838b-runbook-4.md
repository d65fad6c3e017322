# A refounding forgot every pocket that an opener had opened

runbook-4, found by a model that tested e266838b and wrote none of the code.

**How it showed.** On the new network each customer's next hold was refused with `not_opened`, and the opener had no list to admit again.

**Cause.** A genesis cannot open a pocket, which is a rule, and the last balances dropped them without a word.

**Fix.** The file lists them in notes, which `genesis` passes over. Its top, which the command prints, gives their number and the command that admits them.

**Test.** `TestTheLastBalancesListEveryPocketThatOnlyAnOpenerCanOpenAgain`.
