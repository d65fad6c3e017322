# The archive

**The problems.** At peak a gateway's disk grew by 92 GB a day, and a new gateway would have needed 25 days to replay a year. And history
could be lost: a gateway that found no peer with the next block for 10 s jumped to a snapshot and never went back, while signers dropped final
blocks whether or not anybody had them. [The guide](../docs/operate/archive.md) says what there is now. This says why.

**Signers wait for gateways.** Filling gaps is not enough, since with every gateway away there is soon nothing to fill them from. So a signer
asks the listed gateways what is in their buckets. One gateway's word would let one liar or one lost disk erase history; all gateways' would
let one dead gateway fill every signer's disk. It takes the second furthest, and the furthest once its disk is nine tenths full. With no gateway
at all it keeps the blocks and in the end stops, because a stopped chain can be started again and a lost block cannot be found again.
Producers do not wait: one that is not ranked has no gateway to ask.

**The library.** Each was built alone from an empty cache, with the standard library's HTTP and TLS already built.

| | Processor time to build | A program that only imports it |
|---|---|---|
| gocloud.dev, with its folder and S3 drivers | 85 s | 31 MB |
| minio-go | 22 s | 6 MB |
| parquet-go, which either would need | 30 s | 8 MB |

minio-go was chosen, with a folder driver of our own of 70 lines. That one goes through the same file system interface as all else, so the
lab's power losses and full disks reach it. SeaweedFS takes 800 s to build, so its tests run only where `QUILLWAY_REQUIRE_TOOLS` is set.

**The index.** A transfer's id says nothing of its age, so an index for each segment alone would mean 246,000 of them to try after a year.
The options were weighed on paper, and only the last was built.

| | Indexes after a year | Times that an entry is rewritten | Why not |
|---|---|---|---|
| A filter for each segment, in memory | 1 or 2 to read | 0 | About 200 GB of memory a year. |
| Merged by twos | 9 on average | 9 to 18 | Twice the rewriting, to save a read or two of a look-up that succeeds. |
| Merged by sixteens, in shards by the key's first bits | 34 on average | 4 | One busy account fills one shard without bound. |
| **Merged by fours, in parts cut by count** | 13 on average | 8 | |

Most transfers are in the oldest few indexes, which are tried first. So a transfer that exists costs a few reads at any age, and only an id that
does not exist pays for the logarithm. A merge writes one part at a time from where the last ended, the smallest merge first, so its memory is
fixed and one of terabytes holds up no other. Each segment's own index is kept, and any merged part can be made again from those, byte for byte.

**No list of what the bucket holds.** The first plan had one signed list for each gateway. A bucket that said "no such object" once would
have had an empty gateway overwrite it with a shorter one. Now every manifest has a name that follows from its heights, a gateway looks for the
largest at each point, and whatever it overwrites says the same as before. Gateways that share a bucket then need no coordination: each takes
what the other has already signed. The first version, 45fb851, left one hole: a manifest of another network looked like damage,
and would have been overwritten. Manifests now name their chain.

**Parquet is a copy.** As the only format it would take a read for each column of one transfer, and could not carry Merkle paths.

**The devnet's buckets.** With operators' defaults, wiping every gateway of a devnet lost its history for good, which the check of the promises
found at once. A devnet therefore keeps each bucket beside its gateway's folder. The drills of disks and `archive-gap` put it back inside.

**What failed.** The first gap filler narrowed a gap only by whole batches, so one block that nobody had kept its neighbours counted as
missing; its test caught that. `lost-gateways` at first required every gateway to end up relying on the bucket, and failed when
the second to come back filled its disk from the first one's.

## Ageing

[The performance page](measurements.md#a-gateway-as-it-ages) has the run of 301 million. An earlier one, of the code that became 45fb851, was
stopped at 168 million to spare the disk. It started in 330 to 350 MB where the later took 490 to 640; the likely cause is the buffers that
[smaller snapshots](smaller-snapshots.md) load through, one set for each of 32 cores.

Sealing is not on the path of a confirmation, but it shares the gateway's cores and disk. `calm` for 200 s at 5,000 a second, with 4 s base blocks so
that a segment fell due, had a p99 of 2.08 s, and 2.13 s in its worst 30 s. That is one run, on a busy machine. A segment's index is sorted in
memory, at 48 bytes a transfer: 30 MB at peak, but 1.2 GB at 200,000 a second.
