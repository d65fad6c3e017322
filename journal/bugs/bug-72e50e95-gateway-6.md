# After an overload, an HTTP/2 connection stayed limited to one stream

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** Wallets waited for `final` through a rush of readers. Up to 114 of 200 then kept a limit of one stream, which their waits used up, so their reads never left.

**Cause.** A read that was over a second late set the limit, and only a prompt read lifted it. A client with no free stream has nothing to send.

**Fix.** The watch that returns unused credit also lifts this limit, once the connection has nothing unread and nothing queued. The credit itself grows only at later watches.

A sibling: a connection whose preface was read that late was greeted with a limit of -1, which clients read as four thousand million. It is now 1.

**Test.** `TestAQuietClientGetsItsStreamsBackAfterAnOverload`, `TestAConnectionThatIsGreetedVeryLateBeginsWithOneStream`.

**Cost.** A flood's connection that has been read to its end gets its few streams back sooner. That was not measured.
