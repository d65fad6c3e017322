# Two commands did not say what they were waiting for

K45, known since an earlier round of testing.

**How it showed.** On a private network, `order submit` with no pass waited five minutes, and then called an overtaken order pending. And while a refund was signed and unsent, another was refused with a message about refs.

**Cause.** `Submit` took a refused read for a passing failure. The refund left its case to the wallet, which knows only refs.

**Fix.** Once as many passes as there are gateways have ended so, `Submit` returns, and the command names `--as` and `--pass`. The outcome stays pending, since nothing is proven. The refund names the one that waits, and the command that ends it.

**Tests.** `TestWithNoPassAnOvertakenOrderSaysWhatItsProofNeeds`, `TestARefundThatWaitsForAnUnsentOneSaysHowToGoOn`.
