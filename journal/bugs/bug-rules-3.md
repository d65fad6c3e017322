# Two disks that were lost many blocks apart stopped the chain

**Found by** a reviewer of commit 59b8f94.

**How it showed.** One of four signers was wiped. Ten blocks later, while it was still fetching its accounts, a second was wiped. Both stayed `asking` until operators accepted the loss.

**Cause.** A node dropped answers until it had accounts, and forgot them at each switch. So the first signer began to count only when no quorum was left to answer.

**Fix.** A signer takes answers from its start. One that lost its votes asks every peer, keeps each one's first answer, and counts those again under each new set.

**Tests.** `TestDisksThatAreLostTenBlocksApartNeedNoOperator` and `TestASignerThatLostItsVotesKeepsTheAnswersThatItGotBeforeItKnewTheSigners`.

**Cost.** One answer for each peer in such a signer's memory.
