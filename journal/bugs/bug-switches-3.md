# Retired keys halted a node, and forked one that had only restarted

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Keys that had retired 250 base blocks ago showed a rival to a node that was cut off, or that had started on an old disk, and it
halted until its operator came. The restarted node also committed their blocks.

**The cause.** The rules relied on `settled`, which never goes back to false. A node that is cut off has not read the anchors that made its blocks
final, and one that goes back from links to heads forgets them for a while.

**The fix.** No block above the last valid anchor is admitted until every final anchor has been judged. A peer's report of a rival is dropped, with
any check that it began, while the signers of that height may have retired (`rules.mayHaveRetired`). That includes a node that gets blocks but cannot
read the base chain: it believes only rivals that the signers of its tip have certified.

**The test.** `TestRetiredKeysCanNeitherForkNorHaltANodeThatGoesBackToHeads` and
`TestAChainThatMakesBlocksNeedsNoBaseSourceAndIsNotHaltedByRetiredKeys`.

**What it cost.** Such a node raises the alarm for a true rival later, once it has read the base chain and a peer repeats the report. A node that
cannot judge an anchor, because its own disk has lost that head, stops committing when the anchor is final, until the head is repaired.

**A case that this missed.** Retired keys could still halt a node that was behind, by saying that they lacked the heads of an anchor. It raised
`heads_withheld` until an honest peer came. Their word now counts only for six base intervals after the node last knew them to be in office. So a node that first meets a withheld anchor once it is
final raises `heads_missing` and waits, where it used to halt. The test is `TestRetiredKeysCannotHaltANodeBySayingThatTheyLackHeads`.
