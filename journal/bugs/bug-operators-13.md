# `status` exited with 0 in an outage

**Found by** a reviewer of commit 59b8f94.

**How it showed.** With half of the weight down, or at a halted gateway, it printed the last block's age and exited with 0.

**Cause.** It judged nothing.

**Fix.** It names the outage and exits with 2 if the gateway is halted or cut off, or if the last block is as old as the alert `QuillwayBlocksStopped` allows.

**Test.** `TestStatusReportsAnOutageInWordsAndInItsExitStatus`.

**Cost.** A script that ran `status` only to read it must allow for the status 2.
