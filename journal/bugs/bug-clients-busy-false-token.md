# A busy client never got past false work in its token

**How it showed.** A test gave a client a token with a true height and false work, and had it read a balance every second. An honest gateway then refused its status for good.

**Found by** a developer, reading the code.

**Cause.** A client [gives up a token](bug-clients-12.md) once it is 10 s old, and only if no newer one has come. But balances and payments are served in spite of false work, and each reply raised the token's height.
So the token was always new, and always had the false work.

**Fix.** The Go and TypeScript clients give up the height and the work separately. At first each had to be unchanged since the token that was refused, which [a liar could prevent](bug-clients-rising-false-token.md). They remember that token from one call to the next, so short calls get to test it too.

**Test.** `TestABusyClientGetsPastFalseWorkInItsToken`, and its twin in `replies.test.ts`.

**Cost.** After a `behind`, a later one can cost two more requests, at most once in 10 s for each call.
