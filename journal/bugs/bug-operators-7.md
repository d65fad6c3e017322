# A slip of `--out` overwrote a key

**Found by** a reviewer of commit 59b8f94.

**How it showed.** `signers export --out node.key` and `receipt -o treasury.key` exited with 0, and the key was gone.

**Cause.** They replaced whatever was there. So did the lab's `--history`, `--series` and `simulate attack --out`.

**Fix.** Each replaces only a file that is empty or begins as its own kind does. The lab's commands check before they start. The other commands that write replace nothing, or only a file whose name they choose.

**Test.** `TestASlipOfAFlagCostsNoKey`.

**Cost.** None.
