# A planted bug was caught only if a timer was on time

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** The planted bug "the server's delay counts against a client" survived one run of `make mutants` in about ten, on starved cores.

**Cause.** `TestAPromptClientIsNotTimedOutForTheServersDelay` holds a client up in real time for just as long as its deadline. The likely cause, which we did not reproduce, is that the deadline's timer had not yet fired when the read went on.

**Fix.** `TestAPromptClientsDeadlineMovesByTheServersDelay` catches that bug with no timer. The old test stays as it was. No product code changed.
