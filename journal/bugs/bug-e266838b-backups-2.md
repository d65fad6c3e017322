# One damaged manifest made last-balances give up later payments

**backups-2. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** With one byte changed in an old manifest, the command stopped at block 63, beside a snapshot of block 384, and advised `--give-up-after 63`.

**Cause.** It needed every head up to the snapshot, and a manifest had the bucket's only copy of 64 heads.

**Fix.** Each manifest has a spare. With both lost, `Backup.Bridge` leads past the heads by merged indexes or links. If that fails too, no flag passes over the snapshot, and the error names the segment. See [What a whole bucket is](../what-a-whole-bucket-is.md).

**Tests.** `TestDamageToAnyOneObjectCostsNoBalanceButThoseOfTheTailAndVerifyNeverHidesThat`, `TestLinksLeadPastLostHeadsAndNoFlagPassesOverASoundSnapshot`.
