# After a hole, the Python client paid no named ref

A model that tested e266838b and wrote none of the code found it, as phones-8.

**How it showed.** It exited with 1 after 30 tries, though the account had nothing in the hole.

**Cause.** `Gateway.sent` took a lost hole for a passing failure.

**Fix.** It goes on after the hole, and the count of the account's nonces shows whether anything was hidden.

**Test.** "past a hole, unless that hides one of its own transfers", in TestThePythonClientPaysARefOnce.
