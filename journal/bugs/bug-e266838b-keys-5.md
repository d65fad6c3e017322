# A stranger learnt which customers spend from an account

keys-5, found by a model that tested e266838b and wrote none of the code.

**How it showed.** On a private network, `rekey show FUND ANA BO CY` named the spender and the master, with no pass.

**Cause.** Every key record was public, and the address of one is a plain hash of an account and a policy.

**Fix.** A read says whose record it wants, and takes that account's pass. `isPublic` is gone. [The design](../who-reads-a-key-record.md) says how sponsors manage.

**Tests.** `TestTwoLedgersThatDifferInOthersAffairsGiveTheSameAnswers`, `TestOnAPrivateNetworkOnlyAnAccountsKeysSeeThemAndAnyoneSponsorsAChange`, and TypeScript's "hides whose an account's keys are".
