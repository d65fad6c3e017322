# A payment under way did not stop at a switch to unknown rules

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** It stayed `pending` until its deadline, with no word of the upgrade that the guide promises.

**Cause.** The wallet read the new settings, but the verifier stopped only at a header under them, which may never come.

**Fix.** Settings of an unknown rule version stop the verifier too, in Go and TypeScript.

**Test.** `TestAPaymentUnderWayStopsAtTheSwitchToUnknownRules`. The TypeScript twin has no test, since its tests have no network on paper that can make such a switch.

**Cost.** Nothing.
