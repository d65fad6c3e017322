# --allow-stale never worked for the signers or settings of a stopped chain

runbook-8. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** With no quorum, `settings show`, `signers show` and `signers export` advised that flag, and failed with it too.

**Cause.** The request for the switch blocks never had `allow_stale=true`.

**Fix.** The flag uses `Client.LastKnownSwitches`, which has. `NewestSwitches` is unchanged, so that no proposal is built on an old epoch unasked.

**Test.** `TestTheSwitchesOfAStoppedChainAreGivenOnlyOnRequest`.
