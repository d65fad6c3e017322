# A shared key paid a ref of the earlier network again

A model that tested e266838b and wrote none of the code found it, as wallets-4.

**How it showed.** With `--shared-key`, a machine whose book lacked the last payment before a refounding paid it again.

**Cause.** `checkAnswered` returned at once for a shared key, which also skipped the unread ref transfers.

**Fix.** `Sources.Unexplained` lets a shared key excuse only tagged transfers.

**Test.** TestNoPastHasADecidedRefPaidAgain and the shared table sources.json.
