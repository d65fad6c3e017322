# Stuck transfers kept a client's other payments unsent

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A service relays other people's transfers, and some can never be confirmed. With one more stuck every 5 s, the 69th transfer was not sent when it was due.

**Cause.** A client has 64 requests open to a gateway, and sends the oldest transfers first. Those that are stuck are the oldest, so they took every request.

**Fix.** In Go and TypeScript, stuck transfers get at most half of the requests.

**Test.** `TestStuckTransfersKeepNoOtherFromBeingSent`, and its twin in TypeScript.

**Cost.** With over 32 requests' worth stuck, a client asks after each less often.
