# A node that gets no blocks says so

**The problem.** While [turns went round for good](one-deadline-for-a-first-proposal.md), every signer and producer passed `/readyz`, and none raised an alarm. A node that [could not catch up](bugs/bug-e266838b-window-1.md) raised none either.

A signer or producer now fails `/readyz` with `no_blocks` once blocks have not flowed for 30 s, which is about 40 s after the last. It raises `no_progress`, unless another alarm gives the cause. The doctor's last advice is to restart the standing producers, which ended each of those stalls within 3 s.

| Option | Why not |
|---|---|
| Fail as soon as blocks are overdue | A lap of failed turns is ordinary, and probes would flap. |
| Fail at gateways too | In a stall no other gateway would do better, and they still serve what is final. A gateway raises the alarm only if it cannot fetch blocks that it knows of. |
| An alarm of its own | Operators' alerts already page on `no_progress`, and its text names the reason. |

**Test.** `TestASignerThatHasLongHadNoBlockSaysSoUntilOneComes`.
