# A clock that was stepped forward stretched every later deadline

- **Found by** a model that tested [the fix for fast clocks](bug-e266838b-wallets-12.md), and wrote none of the code (verdicts-4).
- **How it showed:** The device's clock was set ahead while a wallet ran, and new proofs never took the step back.
- **Cause:** The step passed for a sleep, and so moved the wallet's estimate of the chain's date too. The two then agreed, so each new block's date passed for a stall.
- **Fix:** A proof that comes with the gateway's clock always replaces the estimate. That clock already tells a stall. With no `Date` header, the newest block's date replaces an estimate that has a sleep or a step in it, as it would for a new wallet.
- **Test:** "takes a step of its device's clock back" in retries.test.ts. Go cannot make a time whose two readings differ.
- **What is left:** Until a proof can be read, such a step still counts as a sleep. A device's two clocks show the same for both.
