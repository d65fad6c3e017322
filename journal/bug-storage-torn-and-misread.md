# A torn record whose header was misread hid the records after it

**Found by** a developer, reading the code.

**How it showed.** In a test, a power loss cut a log's last record short, and the next start read that record's header wrongly. Records were then appended and synced. At the start after that they were missing.

**Cause.** A start leaves a torn record where it is, and appends after the length that its header claims. The start that misread the header knew no length, and appended at the file's end.
The next start read the header rightly, and hopped over the new records.

**Fix.** If a scan's last hop ends neither at a header nor at the file's end, the scan now searches the bytes that it hopped over, and takes the intact records there. Data lies on the disk under a mask, so a memo cannot pass for a record.

**Test.** `TestATornTailWhoseHeaderWasMisreadDoesNotHideWhatIsAppendedNext`.

**Cost.** A scan of a torn or damaged file reads it again from that hop on.

## What is still open

If one of the new records ends at the very byte at which the torn one would have, the hop looks sound, and the records up to there stay hidden. The node treats them as damage, or as blocks that it never had.
`TestATornTailWhoseHeaderWasMisreadDoesNotHideARecordThatEndsJustWhereItWouldHave` shows it, and is expected to fail.

Two other fixes were weighed, and not built. To check all data in every scan would make the first read of an old block read its whole file. To append only to a fresh copy of a file with a garbled end
would keep an `.unread` file after many an ordinary power loss.
