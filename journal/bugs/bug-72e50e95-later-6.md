# With `retention = "all"` on the signers, `submit` let the last copies of history go

**Found by** a model that tested the later fixes, and wrote none of them.

**How it showed.** Signers were set to keep every block. Before they had fetched the old ones, `submit` replaced both keepers by empty gateways, unforced.

**Cause.** Such a signer forgets that it dropped blocks, and `submit` took that to mean that it had them.

**Fix.** `submit` also goes by the signer's first block, which its answer already had.

**Test.** `TestASignerLeavesToTheKeepersWhatItHasYetToFetchAgain`, in internal/catchup.

**Cost.** `submit` may also wait while signers with over 30% of the weight fetch blocks that a snapshot skipped.
