# A torn record whose header was misread hid the records after it

**Found by** a developer, reading the code.

**How it showed.** In a test, a power loss cut a log's last record short, and the next start read that record's header wrongly. Records were then appended and synced. At the start after that they were missing.

**Cause.** A start leaves a torn record where it is, and appends after the length that its header claims. The start that misread the header knew no length, and appended at the file's end.
The next start read the header rightly, and hopped over the new records.

**Fix.** If a scan's last hop ends neither at a header nor at the file's end, the scan now searches the bytes that it hopped over, and takes the intact records there. Data lies on the disk under a mask, so a memo cannot pass for a record.

**Test.** `TestATornTailWhoseHeaderWasMisreadDoesNotHideWhatIsAppendedNext`.

**Cost.** A scan of a torn or damaged file reads it again from that hop on.

## A record that ended just where the torn one would have

The hop then looked sound, and the records up to there stayed hidden. Now each frame's mask begins with four bytes of the mask before it, if one process wrote both. A scan checks the data of every frame that the next does not vouch for.
Old files need no conversion. The test is `TestATornTailWhoseHeaderWasMisreadDoesNotHideARecordThatEndsJustWhereItWouldHave`.

**Cost.** A scan reads a file's last record, and one more for each restart. It reads a file of an earlier version whole. `BenchmarkScan` has 32 blocks of 1.6 MB in the page cache, and was run three times on busy cores:

| File | Read, of which 2.1 MB is for the headers | Time |
|---|---|---|
| Written by this version | 3.7 MB | 2.3 to 2.6 ms |
| Written by an earlier one | 53.3 MB | 67 to 105 ms |

Two other fixes were weighed, and not built. To check all data in every scan would make the first read of an old block read its whole file. To append only to a fresh copy of a file with a garbled end
would keep an `.unread` file after many an ordinary power loss.
