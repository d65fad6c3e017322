# A cache in front of a gateway could serve old balances

**How it showed.** Found by reading. No reply but a stream's and the explorer's had `Cache-Control`, so an edge that caches by default would answer with an old balance or `not_found`, whatever the token.

**Cause.** HTTP lets a cache keep a 200 or a 404 that says nothing about caching.

**Fix.** Every reply of the API has `Cache-Control: no-store`.

**Test.** `TestNoCacheMayKeepAReply`.

**Cost.** One more header in each reply.
