# A restored replica paid an old rejection before it heard of the switch

- **How it showed:** `TestFilesThatAreRestoredAfterTheSwitchPayNoOrderThatWasRejectedBeforeIt` failed once, on a busy machine. It was a real loss: a rejected order was paid.
- **Cause:** tables from before the switch still give a lease. Its holder read the queue and paid, while a second goroutine asked whether the network had switched. On a quiet machine the question won.
- **Fix:** a term's first payment waits until its own wallet has read the rules, in Go and TypeScript.
- **Test:** `TestARestoredReplicaPaysNoOldRejectionWhileItHasYetToHearOfTheSwitch` leaves the question unanswered, and failed every time in both languages.

The same run showed a race in the test of eight replicas. It kept one answer for each ref, so a slow replica's `confirmed` could follow another's refusal of a changed order under that ref. Refusals are now kept apart, and there must be none before the test asks for one.
