# Nothing said that a refounding sends open holds home

services-11. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** A home was told `hold.sent`, and never of the 500.00 USD that came back in the new opening balances.

**Cause.** The return is in no block, and both services' steps asked only for deposits.

**Fix.** The notifier's refusal, its log and the question of `quillway_carry_over` now ask for open holds too. No webhook is sent: the folder does not know which holds were open, and a refund's entry needs a transfer's id.

**Test.** `TestWhatWaitsOfBlocksThatARefoundingGaveUpIsNeverDelivered` checks the refusal.
