# A private devnet with outsiders never became ready

**Found by** a model that tested the fixes to e266838b.

**How it showed.** `devnet --private --outsiders 1` waited for good.

**Cause.** An outsider is no member, so it was given no block and never caught up. The same held for producers and gateways beyond the most that settings can list.

**Fix.** A private devnet lists every node that is no member as a follower.

**Test.** `TestAPrivateDevnetWithOutsidersBecomesReadyAndPays`.
