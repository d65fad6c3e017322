# A way past a forged anchor

**The problem.** The holders of 70% of the keys can anchor a block and never show its heads. [No rule can tell](judging-anchors.md) that from an honest anchor whose heads are slow, so every new node waited there for ever.

| Option | Verdict |
|---|---|
| Let the operator name the false anchor | One typo dismisses an honest switch, after which the node ignores every later anchor. And a forger can post more. |
| Dismiss every overdue anchor below a trusted height | The same danger, on any slow link. |
| Name a true block, and dismiss only with proof | Chosen. |

An anchor at or below the trusted height is dismissed once the trusted block's parents show another hash there. A higher one is dismissed only if the trusted block's own anchor follows it on the base chain, and no valid anchor has reached that height. The second condition matters, since anyone can post an old anchor again.

The setting does nothing until an anchor's heads are 5 s overdue, so it costs an ordinary start nothing. It needs peers that still have the heads between the forgery's height and the trusted block.

**Tests.** Those of `internal/finality/trusted_test.go`. It has not been tried on real processes.
