# `admit --wait final` waits anew for an admission that is final

- **Found by** a model that tested the fixes of wallets and archives, and wrote none of them.
- **How it showed:** With a timeout shorter than finality, five runs each exited with 2.
- **Cause:** The fix of [apps-10](bug-72e50e95-apps-10.md) waits for the newest block, since it does not know which one has the admission.
- **Open.** No fix was tried. The account's history could give that block.
- **Test:** [The script](../test/openbugs/testdata/purses/purses-3.sh).
