# `submit` passed keepers that all shared one bucket

- **Found by** a model that tested the operators' tools, and wrote none of it.
- **How it showed:** Of three keepers, the one with the second bucket was dropped. `submit` raised no objection, and history had one copy.
- **Cause:** Buckets were judged only if some keeper was new, so that no keeper could hinder the unlisting of a dead one.
- **Fix:** They are judged whenever the keepers change. `--force` overrides a keeper that lies. One that does not answer still passes, since a gateway need not listen; signers then keep every block, and warn.
- **Test:** `TestEveryChangeOfKeepersIsJudgedByTheirBuckets`, which replaces a test that demanded the bug.
- **Cost:** `submit` waits for the remaining keepers' answers.
