# A signer stopped voting while it said that its disk had ten days left

**Found by** a tester of the storage fixes, on real processes.

**How it showed.** Two signers were just above their reserve, on a quiet chain. They reported 10.2 days left, and the doctor said nothing. Under a minute later payments had stopped with `disk_full`.

**Cause.** The days were counted until the disk was full, but a signer stops at its reserve. Once that had grown to 1.7 GiB, the error was larger than the seven days of the warning.

**Fix.** The reserve no longer counts as free.

**Test.** `TestASignerSaysHowManyDaysItsDiskHasLeftWhenAnchorsStall`, which had expected the wrong figure.
