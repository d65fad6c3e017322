# With full signers, the submit that replaced a dead keeper waited for ever

runbook-2. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** The notice was in a block, and every run of `submit` ended with "not final yet", while nobody could pay.

**Cause.** `submit` waited for a gateway's final height. Under rule version 4 that rises only with a block, and full signers make none but the change, which `submit` held back.

**Fix.** It also asks the signers how deep the notice's anchor is, and goes on once over 30% of the weight has it seven deep. That is one more than final, so where blocks flow the gateway's word still comes first. `--notice-only` does the same.

**Test.** `TestTheSignersTellAndTakeSwitchesWithNoGateway`.
