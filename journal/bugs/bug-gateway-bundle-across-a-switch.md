# A bundle that was built while the signers changed did not verify

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** The outside check got a bundle from an honest gateway, with status 200, that the verifier refused: "block 152: its signers have since retired". Nothing false was believed, but a saved bundle was worthless.

**Cause.** The gateway read the changes of signers again for each block of a bundle. After a change, the bundle carried the new switch, but its earlier blocks had no path to it.

**Fix.** A bundle reads the changes once.

**Test.** `TestABundleHoldsTogetherThoughTheSignersChangeWhileItIsBuilt`. It cost nothing.
