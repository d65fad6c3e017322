# The audit sent a follower's pass over plain HTTP

keys-7, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `audit --gateways http://HOST` on a private network exited with 0, and the pass on the wire then read every balance.

**Cause.** The check was inside the client's constructor, and the audit has HTTP code of its own.

**Fix.** `Config.CheckGateways` is that check, and both call it. `load` signs passes only with a devnet's public keys, so it has no secret to lose.

**Test.** `TestTheAuditSendsNoPassOverPlainHTTP`.
