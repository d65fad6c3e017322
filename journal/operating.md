# Founding a network, and finding out why it has stopped

**Whose weight is missing.** The node already knew who was connected and who had voted in the last five heights. That
cannot explain a stop: heights no longer move, so a signer that came back without its journal still counted as voting;
and with no producer, nobody votes at all. A gateway is sent too few votes in any case. Two ways out were weighed, and
only the second was built.

- Put each node's phase into the status that it gossips. That lengthens a message of the rules, for something no rule reads.
- A roll call: when asked, the node calls every signer and producer for its own account of itself. It costs nothing until
  somebody runs the doctor, works from any role, and shows clock skew too. Nothing proves the answers, so the metrics
  and alerts still go by votes.

A signer that is only waiting to hear from a quorum is not listed as missing while there is none, or every signer that
had restarted would be blamed along with the dead.

**What failed.** The first doctor said that blocks were flowing at block 0, because a new genesis is a fresh tip.

**The guide is the test.** The test takes its commands out of `docs/operating.md` and runs them in a shell for each
operator. It also checks that every metric named there or in an alert is one that a running node serves.

**Reading 40 million balances** is one goroutine on `encoding/csv`: 210 s and 2.7 GB for bech32m addresses, in one run at
commit 121f2ad with a load average near 60. It was left at that, since it is done once. What was changed for its sake is
that descriptors are checked first, and that up to 20 bad rows are reported in one pass.
