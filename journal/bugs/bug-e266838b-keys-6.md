# A stranger saw when chosen customers paid

keys-6, found by a model that tested e266838b and wrote none of the code.

**How it showed.** A hash in the public proof of an account's key record changed just when that account paid or was paid.

**Cause.** A rekey that opens an account puts the record beside it, and a proof has the hashes of its neighbours.

**Fix.** Without the account's pass, the generation comes with no proof. The network's account had the same leak, and gets the same rule. See [the design](../who-reads-a-key-record.md).

**Tests.** `TestTwoLedgersThatDifferInOthersAffairsGiveTheSameAnswers`, `TestKeyRecordsAreReadAsTheirAccountIs`.
