# Raising the largest block made signers full, and stopped payments

**How it showed.** Two of four signers had 1.5 GiB free, and no alarm. A change raised `max_block_bytes` to 120 MiB. Both raised `disk_full` at the switch, and no block followed.

**Found by** a tester of the fixes to the core, on real processes.

**Cause.** A signer's reserve was 768 MiB and eight blocks of the largest size in force, so the switch itself raised it.

**Fix.** The reserve is always that for the largest size that any settings can have.

**Test.** `TestRaisingTheLargestBlockMakesNoSignerFull`.

**Cost.** With the default settings, a signer's reserve is 1.7 GiB, where it was 1 GiB.
