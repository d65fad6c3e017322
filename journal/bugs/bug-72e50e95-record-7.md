# Old disks replaced a payment that a newly listed gateway remembered

**Found by** a model that checked a record of clients' requests against the promises, and wrote none of the code.

**How it showed.** The founders' disk was copied, a gateway was listed, and a payment was confirmed. The founders came back on the copy before that gateway started, and signed another block at the payment's height.

**Cause, fix and tests** are those of [rules-2](bug-72e50e95-rules-2.md). Each test plays a gateway as the only newcomer, as well as a signer.
