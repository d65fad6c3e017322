# A block that straggled in during a stall took its gateway out of service

**Found by** looping the drills on real processes. `long-outage` said that a gateway "sends wallets elsewhere, although the whole chain is stalled". That breaks E46.

**Cause.** The partition fell as a block was being signed, and only one side had its certificate. The other side got that block 11 s later, by the logs; only its anchor could have crossed. A gateway that is not current, and gets a block, concludes that the chain goes on without it. So it failed `/readyz` for an interval and 5 s, and the drill looked just then.

**Fix.** A block is no such sign if it was in flight while the gateway was current: its date says so, and it is within a window of the height that the gateway had then. The date alone could be wrong. The height alone would cost 2 s blocks one more interval before a gateway that is passed by says so.

**Test.** `TestBlocksThatStraggleInDuringAStallSendNoWalletOn`. The drill is unchanged.
