# A member could be added under rules that give no notice

**The problem.** Under rule versions 1 and 2, old disks can replace a block that only a new signer or listed gateway remembers, until the change that added it is final. `propose` only warned of that.

**Fix.** `propose` refuses to add or replace a signer or listed gateway until the network has version 3. Those versions' rules are frozen, so a proposal that an earlier release made can still be approved, with the warning.

**Test.** `TestNoMemberIsAddedUnderRulesThatGiveNoNotice`. The package's tests now play the newest rules, and those of earlier versions' proposals call `draft`.
