# A gateway could have a wallet call any address

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A gateway answered with `307` and a private address, and the client sent its request there, with the same method and body. So any listed gateway could make calls inside the network of a
business that runs a wallet. It chose the address and the path, but not the body, and did not see the reply.

**Cause.** The HTTP libraries of Go, JavaScript and Python follow redirects unless they are told not to.

**Fix.** No client follows one. It counts as that gateway's failure, and the next is asked.

**Test.** `TestAGatewayCannotSendTheClientElsewhere`, and "a gateway cannot send the client elsewhere" in TypeScript, and `TestAGatewayCannotSendThePythonClientElsewhere`.

**Cost.** A gateway must be listed by the URL at which it answers, and not by one that redirects there.
