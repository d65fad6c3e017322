# A TypeScript stream of over 890 accounts never began

**Found by** a tester of the clients, on real processes.

**How it showed.** In Node and over TLS, `events()` for 900 or 1,000 accounts gave no event and threw no error. A stream may follow 1,000.

**Cause.** The accounts are in the request's path, at 73 bytes each. Node sends no more than 64 KiB of headers over HTTP/2 unless it is told to, and the client took its refusal for a failure of the gateway, and tried again.

**Fix.** The client lets Node send 128 KiB.

**Test.** "over TLS, … a stream follows 1,000 accounts", in `http2.test.ts`.
