# One damaged manifest kept a restored network at block 0

**backups-7. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** Every node lost `data`, and one manifest in the only bucket was damaged. All stayed at block 0 with `heads_missing`.

**Cause.** Anchors within `trace_blocks` were judged only by their heads, of which that manifest had the only copy. Proofs from the bucket used merged indexes only on long chains, and never the links.

**Fix.** The spare manifest gives the heads, and the transfers too. A starting node that has waited 30 s for one anchor's heads judges every final anchor by its link. The bucket proves history by whatever it has. See [What a whole bucket is](../what-a-whole-bucket-is.md).

**Tests.** `TestARestoreEndsInPaymentsWhateverBecameOfOneSegmentsHeads`.
