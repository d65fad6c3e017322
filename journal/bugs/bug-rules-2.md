# A certificate of the old signer set counted above a switch

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A node that started below a switch, and stopped on the switch block, confirmed or signed a next block that 30% of the new set had voted for. One liar had numbered
honest votes as the old set did. Retired keys could also make a signer mark its votes lost.

**Cause.** The highest certificate in the answers was checked by the old set, and `advance` learnt it for the next height before it threw the answers away.

**Fix.** `advance` drops that certificate at a switch, before it begins the height. Answers that are kept are checked again by the new set.

**Tests.** `TestASignerTakesNoOldSetsLockCertificateAcrossASwitch`, `TestAGatewayTakesNoOldSetsSignatureCertificateAcrossASwitch` and `TestRetiredKeysCannotMakeASignerLoseItsVotes`.

**Cost.** None.
