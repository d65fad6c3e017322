# A thief could pin a false address on a node for good

K17, known since an earlier round of testing.

**How it showed.** An address record with the highest sequence, signed with a stolen node key, could never be superseded.

**Cause.** The sequence had a last value.

**Fix.** A book takes no sequence above 2^62 plus its clock in milliseconds. That ceiling rises, so the node can always sign one higher, and a clock that is years ahead is still far below it. A thief who goes on signing can compete until the key is replaced.

**Test.** `TestAThiefsRecordIsNeverTheLastWord`.
