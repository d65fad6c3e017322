# Starting on old disks

**The problem.** A start believed its own disk about two things: what the base chain holds, and who the members are. Both go back with the disk. Testers showed each on real processes, and each replaced a confirmed block.

**The rule.** A node relies on active signers with over 30% of the weight. Failing that, it needs a fresh reading of the base chain, and a reply from everyone whom the anchored blocks name.
