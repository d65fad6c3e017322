# One refused webhook ended an account's webhooks

**How it showed.** 150 deposits in a block made one webhook, which an endpoint that takes 20 kB refused with 413. After 75 s the shop knew of 1 of 152 deposits. An endpoint that answered 410 was called every minute for ever.

**Cause.** Every failure was treated alike: send the same bytes again, and keep all others behind them.

**Fix.** A webhook has at most 40 entries, which is under 20 kB at worst. One account therefore gets 40 payments for each round trip, where it got 200. A 413 halves the webhook at once. Other refusals do so at the third in a row, since firewalls answer 400 or 403 to a size. The halves are synced before either leaves.

| For an entry that is refused by itself | Verdict |
|---|---|
| Drop it | It is a deposit. |
| Set it aside after some tries | A wrong secret gets 400 for everything, so a whole backlog would lose its order. |
| Set it aside once a later webhook is taken | Chosen. The later one comes again in its turn, with the same id. |
| The same for 5xx | Only with more evidence, or an endpoint that fails at random would lose its order. See below. |

Standard Webhooks says to disable an endpoint at 410. But accounts share a url, and one closed customer must not stop the rest. So the account's line rests for an hour, or until it has a new webhook or url.

**The promise.** D101 said "`notify` tells of every payment, at least once and in its account's order". It now excepts the entry that the endpoint refuses while it takes later ones. Before, that account was told of nothing more.

**Tests.** Those of `refused_test.go`. The test of an endpoint that keeps failing answers 503 where it answered 410, and every test now demands bodies under 20 kB, where it allowed 100 kB.

## An entry on which the endpoint crashes

A handler that throws on one memo answers 500, or 502 through a proxy, or hangs up. At first that still held its account up for good.

To try a later webhook is itself a risk: if the endpoint has come back in that instant, it takes the later one first. So the search begins only after the same crash six times in a row, over 30 s. It waits for 24 at an endpoint that within the hour has taken a webhook after two crashes on it. At an endpoint that fails half of all requests, by calculation, one webhook in 64 reaches six, and one in 17 million reaches 24.
While an endpoint takes nothing at all, one of its lines is searched in a minute, so an outage does not divide every account's first webhook.

**Tests.** Four more cases of `TestRefusedEntriesHoldUpNoOtherAndAreNotLost`, and `TestAnEndpointThatIsDownOrShakyKeepsItsOrder`.

## An entry on which the endpoint hangs

That held its account up for good too. But a hang cannot simply count as a crash. A try of a later webhook then lasts 15 s, and a frozen endpoint that wakes between two tries takes that one first.

So in a request's last 3 s the url is sent `HEAD`, and the hang counts only if that is answered. It adds no wait, and a frozen endpoint is sent nothing out of turn. If every webhook hangs while `HEAD` is answered, as behind a locked database, one line in a minute is still searched. A webhook can then be overtaken as the lock ends. None is lost.

A slow request used to end its visit. The next visit then took a half that went through for a slip of the endpoint's, which raised the count to 24. A search now keeps its worker.

**Tests.** `TestAnEntryOnWhichTheEndpointHangsHoldsUpNoOther` and `TestAnEndpointThatIsFrozenKeepsItsOrderWheneverItWakes`.
