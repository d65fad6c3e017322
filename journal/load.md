# A load whose figures can be believed

The number that matters is a 99th percentile, and a load generator can flatter that in many quiet ways.
Each choice here closes one of them. docs/history.md has the resulting rules.

**Figures come from records.** The live figures and `load summary` feed the same records to the same
tally, and a test requires equal results. So several machines' histories, or the 30 s after a fault,
are summed exactly; percentiles are never averaged.

**Nothing drops out of the tail.** A transfer that is never confirmed counts with the time it had waited,
a failed read as 30 s, and the load's own lateness is inside every wait. On a machine with a load average
of 400, against a stand-in gateway that answers every 2 s, it reported a p99 of 12.8 s with `late_p99_ms`
at 8.7 s: the run shows by itself that it measured the machine. Look at that figure before any other.

**Only one sender's transfers share a batch.** Packing everybody's would be cheaper, but a batch is
answered when its slowest transfer is, so one missing nonce would add to strangers' waits. For the same
reason the gateway is asked to wait 4.8 s, just under the wallet's 5 s: the rest of a batch is then
reported, instead of being lost with a timeout.

**Nonces are read before the run, and only those needed.** Reading 3 million accounts would take minutes,
and reading each on first use would add to the load being measured. The traffic is generated once without
sending, which names its senders. If the state root is still the genesis's, nothing is read.

## What it costs

One shared 32-core machine, with other work running (load average 18 to 95), 3 million active accounts,
10 s runs with a history, against the stand-in gateway:

| Traffic | CPU | Peak memory |
|---|---|---|
| 50,000 transfers a second, 5% of them single, no reads | 31 s | 1.0 GB |
| 5,000 single transfers and 20,000 reads a second | 34 to 40 s | 0.55 GB |

In a profile of the second, signing was 8% and the rest was spread thinly over Go's HTTP/2 client, the
scheduler and the collector, so nothing was tuned. Its collections later turned out to be
[part of the reads' p99](gateway-waits.md#it-was-the-collector), so it now lets garbage grow by 0.5 MB for each
single transfer a second, up to 2 GB, on top of the table's memory. With `--http1` and no bound on connections it
dialled until it had no ports, and confirmed almost nothing. A history takes 670 bytes a transfer, or about 150
when compressed.
