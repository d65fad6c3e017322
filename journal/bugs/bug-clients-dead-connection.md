# A TypeScript client could not reach a gateway again after one connection had died under a batch

**Found by** a tester of the fixes to the clients, on real processes.

**How it showed.** Over TLS, a NAT forgot one connection, and the wallet then sent 500 payments. After five minutes all were pending, and every other call to that gateway failed too, though new connections worked.

**Cause.** The client destroyed the silent HTTP/2 session, and took it out of its pool when it closed. But Node closes such a session only once all that is unsent has left, which it never does. So every request was given the destroyed session.

**Fix.** The client takes the connection out of the pool at once, and destroys its socket.

**Test.** "a connection that dies in silence under a large post is replaced", in `http2.test.ts`.
