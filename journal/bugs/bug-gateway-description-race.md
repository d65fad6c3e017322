# The first readers of /openapi.json raced

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A devnet that was built with `-race` reported a data race in a gateway under `quillway abuse`.

**Cause.** Huma, the library behind the routes, encodes the description at its first request and stores the bytes with no lock. So strangers who
ask a gateway that has just started can read a slice that is half written. That could fail a request or give it a wrong body; neither was seen. The description's three other forms had the same fault.

**Fix.** The gateway serves all four itself, and encodes each once.

**Test.** `TestTheFirstReadersOfTheDescriptionAllGetItWhole`. Without the fix it fails under `-race`, so it has no planted bug.

**Cost.** None.
