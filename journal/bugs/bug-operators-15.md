# Other users could read the base node's password

**Found by** a reviewer of commit 59b8f94.

**How it showed.** In a folder that existed already with mode 755, `init` left a config that anyone could read, with a Bitcoin node's password in it.

**Cause.** It wrote every config with mode 644.

**Fix.** Mode 600.

**Test.** `TestNobodyElseCanReadTheBaseNodesPassword`.

**Cost.** A config from an earlier build keeps its mode until its operator changes it.
