# A browser put its pass in URLs, where a proxy's log kept it

K16, known since an earlier round of testing.

**How it showed.** Whoever read a log of queries could read that account at any gateway, for up to a day.

**Cause.** In a browser the TypeScript client chose the query, since a header needs the other origin's permission first.

**Fix.** It sends the header everywhere, and the choice is deleted. Gateways still take the query, for `EventSource` and for wallets of the last release.

| Other options | Why not |
|---|---|
| A pass of one minute for URLs | The log still reads the account for that minute, and a phone with a wrong clock reads nothing. |
| The pass in `Accept-Language` and `Content-Language`, which need no permission | They hold 128 bytes each, too few for a policy, and proxies rewrite them. |

**Cost.** On a private network, a page from another origin than the gateway's waits one more round trip for a read that has no read token, such as a page of receipts. A first payment's read sends a token, and so asked permission already. This is by reading, and was not timed.

**Test.** "serves a browser, which puts no pass in a URL", in private.test.ts. It replaces the test that demanded the query.
