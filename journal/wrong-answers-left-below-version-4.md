# Wrong answers that are left below rule version 4

Four wrong answers of older networks looked preventable with no new rule. Each proposal was weighed against the code. None was built, so this page has no measurements of its own.

| Bug | Proposal | Why not |
|---|---|---|
| Retired keys are believed for too long after [fast clocks](bugs/bug-72e50e95-chain-5.md), or [a base clock that was set back](bugs/bug-72e50e95-signers-2.md) | Go by the base height of the switch's anchor | A list of signers holds only heads, and `verify` asks no gateway. A header file or a checkpoint cannot show where an anchor is. So every list would have to be exported again in a new format, and until then each saved receipt from before a change of signers would be refused. |
| The same | Go by the base block that the switch's turn names | It is in every list, and sound. But a hand-off's turn names none, and a tenure can outlast any number of base blocks. Receipts that were final in time would be refused on healthy networks, which breaks E66. With some blocks of slack, the scripts' receipts pass again. |
| [`final`, then `anchored`,](bugs/bug-72e50e95-signers-1.md) with no token | Demand a token for any status below `final` | A client's first request has none, and the released API lets programs send none. They would be refused all day, to end a lag of milliseconds after which the `final` is still true. |
| [A base node that has lost its peers](bugs/bug-72e50e95-statuses-1.md) | Believe one signer's newer base block | That is the limit of 0 which the bug's page weighs: one liar could deny every status below `final` for good. To prove the word takes a new frame. |

Version 4 ends the last two, and the first for signers who retire after the switch.
