# A signer voted on an old journal, though its own blocks proved it old

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A signer started once with the disk of its `votes` not mounted, and voted on a new journal. At the next start the disk was back, and it went `active` on the old one.

**Cause.** It looked for its own signature only in each new tip, and in answers above its tip.

**Fix.** It also looks in the tip that it starts with, and in answers about blocks that it has. A certificate needs only 70%, so the node looks back over its last 1,024 heads too:
at its start, and over the heads that it leaps when it catches up.

**Tests.** `TestAnOldJournalIsExposedByTheTipOnTheSameDisk`, `TestAnOldJournalIsExposedByAnyCertificateOfABlockThatItHas` and `TestAnOldJournalIsExposedByBlocksBelowTheTip`.
The simulator now also puts back `votes` alone.

**Cost.** A signer that has been away reads up to 1,024 heads at its start. A signer whose signature is in none of them has nothing to find, and counts as any old disk does.
