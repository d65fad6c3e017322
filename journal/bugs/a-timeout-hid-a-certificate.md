# A first timeout hid an untrusted certificate

**Found by** `TestSendTellsOfAnUntrustedCertificateAtOnce`, which failed once on a busy machine: its first line was a timeout.

**Cause.** A command told only each gateway's first failure. The first handshake also loads the system's roots, and in a starved process it can outlast the client's 4 s. The command then said nothing of the certificate until its own timeout. Pausing the process in that handshake shows it.

**Fix.** A gateway's first untrusted certificate is told even after another failure.

**Test.** The same one, which now also has a gateway that hangs up first. One timeout may come before the certificate, and nothing else.
