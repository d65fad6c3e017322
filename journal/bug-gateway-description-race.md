# The first readers of /openapi.json raced

**How it showed.** A devnet that was built with `-race` reported a data race in a gateway under `quillway abuse`.

**Cause.** Huma, the library behind the routes, encodes the description at its first request and stores the bytes with no lock. So strangers who
ask a gateway that has just started can read a slice that is half written. That could fail a request or give it a wrong body; neither was seen. The description's three other forms had the same fault.

**Fix.** The gateway serves all four itself, and encodes each once.

**Test.** `TestTheFirstReadersOfTheDescriptionAllGetItWhole`. Without the fix it fails under `-race`, so it has no planted bug.

**Cost.** None.
