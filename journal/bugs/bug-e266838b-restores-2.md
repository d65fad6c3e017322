# verify passed a bucket whose snapshot had lost its mandate

**restores-2. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** A hole was given up with its heads, and the snapshot above it was of a turn that began in the hole. `verify` called the bucket whole, and nothing could use the snapshot.

**Cause.** Only a turn's first head carries its mandate, and a turn can last for months.

**Fix.** Each snapshot has a copy of its mandate, which restores and `last-balances` check and use. `verify` fails such a hole if there is none.

**Tests.** `TestLinksLeadPastLostHeadsAndNoFlagPassesOverASoundSnapshot`.
