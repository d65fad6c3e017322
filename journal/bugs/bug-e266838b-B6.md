# An earlier release's proposal could still add a member with no notice

**B6. Found by** a model that read the journal of e266838b and wrote none of the code.

**How it showed.** Under rule versions 1 and 2, `propose` refused to add a signer or a listed gateway, since [old disks would not wait for it](members-with-no-notice.md). `approve` only warned, and `submit` said nothing.

**Fix.** All three call `Proposal.CheckNewcomers`, and the warning is gone. `--force` does not pass it. **Still open:** the rules are frozen, so an earlier release's commands can make such a change.

**Test.** `TestAnEarlierReleasesProposalAddsNoMemberUnderRulesThatGiveNoNotice`.
