# A stranger who signed for the zero key kept a node from catching up

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A stranger linked under the public key of 32 zero bytes, and was asked first for every head. By answering slowly it held a node to
ten heads a second.

**The cause.** `crypto/tls` accepts keys of small order, for which anyone can sign. In `catchup` the zero key means "no hint", so that peer matched
every question's hint.

**The fix.** `identity.secure` refuses every key of small order, at both ends of a connection. TLS was the only place that checked a signature by
another rule than `ledger.Key.Verify`, which refuses them already. So such a key in a signer set, the settings or `peers` is merely one that nobody
holds.

**The test.** `TestAKeyForWhichAnyoneCanSignGetsNoLink` signs for each of the eight points.

**What it cost.** One decoding of a point in each handshake.
