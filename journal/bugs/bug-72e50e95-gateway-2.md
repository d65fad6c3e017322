# HTTP/2 cut off a reply that its client was still taking

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** At 128 kbit/s, a page of 959 KB was reset after 39 s, at every try.

**Cause.** A reply had one deadline, by its size, which progress did not renew. Likewise a socket had to take a whole 64 KiB in 30 s, and one that had been hung up on was closed after 5 s with bytes still in the kernel.

**Fix.** All three count 30 s from when the client last took more: it opened a window, made room in the socket, or acknowledged bytes. The clock is the connection's. One for each stream would still cut off a reply that waits behind others.

**Test.** `TestAnHTTP2ClientOnASlowLinkGetsAllItsReplies`, `TestAClientIsCutOffOnlyOnceItStopsTakingItsReply`, `TestALingerOutlastsAReplyThatTheKernelStillHolds`.

**Cost.** A reply that nobody reads stays for as long as its connection takes others slowly. It is charged to its client, and gives way when memory is short.
