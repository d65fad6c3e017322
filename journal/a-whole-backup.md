# A bucket is a whole backup

Buckets got only final blocks, so a devnet's were 55 to 122 blocks behind, and on Bitcoin they would have been an hour behind. They had no accounts and no genesis. If every node lost `data`, the last anchors' heads were nowhere, and the network had to be founded again.

## What a bucket has now

- **Segments are sealed once the block after them is confirmed.** A rival chain can then leave a wrong segment. It fails the `history` root, and is made again as a damaged one is. The loser's manifest and tail are set aside and not deleted, since wallets may have been told of those blocks.
- **The tail** has one object for each second. One for each block would be 1.7 million writes a day at 20 blocks a second, and this is 86,400. Its objects need no signature, since each block has its certificate. The name holds the first and last heights, so one listing shows what is there.
- **Snapshots** were to be hourly. A small network with quick blocks would then replay 72,000 blocks, which misses the minute. So they are paced at 1 MiB a second on average, between 30 s and an hour apart.
- **Links.** The first build read every head since the genesis, because an empty node judges each anchor and only peers had the links. A bucket now has them in batches of 128.

A keeper that is behind puts each of catching up's requests to its bucket too, as to a peer with a key that nobody can have. So no rule of finality changed, and bytes from a bucket pass every check that a peer's do. A second path that replays a bucket, as `last-balances` had, would have needed its own defence against retired keys.

## The last second

`votes` held two blocks, and a bucket is about twenty quick blocks behind. Waiting for the buckets before confirming would add 100 ms or more to each payment, and let a dead bucket stop them. So signers keep blocks and certificates in `votes/recent`, until the keepers have them.
A signer saves a block there before it locks on the next, so each block below a confirmed one was saved by a quorum. The save runs while the next block travels. The folder stops at 256 MiB, or a quarter of the disk's room, and then drops its oldest blocks. Beyond that, losing every `data` while every bucket is dead loses blocks.

## Measured

Ten signers, two producers and three keepers ran on four busy cores, with folders for buckets. Under load all were killed, lost `data`, and were started again. Each row is one run.

| Blocks | Transfers a second | Longest gap | Confirmed | Audit |
|---|---|---|---|---|
| 2 s | 1,000 | 8.0 s | 200,000 of 200,000 | clean |
| 50 ms | 300 | 16.5 s | 33,000 of 33,000 | clean |

With 50 ms blocks, each of the 227 objects of the tails was in its bucket within 1.5 s of its oldest block. On SeaweedFS, with four signers, 50 ms blocks and 200 transfers a second, the drill `lost-data` resumed in 7.1 s. A restore of millions of accounts has not been timed.

## The newest links

A batch of links went to the bucket only once it was full, so up to 128 final anchors were in none. On a chain that is older than `trace_blocks`, each of those cost a restore a question to every peer for a batch, and then a search for the keeper that could make that one link. [The outside check](the-outside-check.md#what-it-found) found it.

| Option | Verdict |
|---|---|
| Fetch single links in parallel | A link leads to the last valid anchor, which is not known until the earlier ones are judged. It would have to be guessed, and anyone can post anchors that spoil the guess. |
| A keeper makes many links at once from its bucket's heads | The same guess, and a second way of making links. |
| **Write the newest batch again as it grows** | Chosen. No frame or rule changes, and nothing is deleted. It costs one write of at most 128 links, once in 10 s at most. |

What is left are the anchors that are not final, and those of the last 10 s.

| Across regions, from the restart to the first payment | Before | After |
|---|---|---|
| Real processes on three busy cores, 200 anchors, `trace_blocks = 100` | 83 s and 65 s | 12, 14 and 12 s |
| Simulated time, 120 anchors, one seed | 47 s | 6.7 s |

On a later commit, twenty seeds of the second row took 2.6 to 4.1 s. That row is now a test, and replaces the script `backup-1.sh`, which gave the first. If the buckets were dead for long before the loss, the anchors of that time still cost round trips each.

## S3

- A refusal was judged by its status, so an expired token, which AWS sends with 400, counted against the object. It is now judged by its code first.
- An upload that is refused for its size goes again in parts of 5 MiB. S3 allows none smaller, so a proxy's limit below that cannot be passed. Such a block is skipped, so that it keeps no other out of the tail.
- Credentials from an earlier release cannot delete under `tail/`. The first build let the tail grow until no listing could hold it, after which even mended credentials would not have helped. It now stops at 10,000 objects, snapshots become daily, and a restore looks for segments beyond the tail.

E84 said: "An S3 bucket needs only get, put, list, and delete under `indexes/`, may have Object Lock or be on a server that is not AWS's, and may be shared by listed gateways, when it counts as one copy." It now names three more folders, for which users get a whole backup.

## Guests

An unlisted gateway used to ask every listed one whether this was its bucket, and wrote nothing while one was silent. It now writes under `guests/KEY/` in any bucket that a listed gateway has claimed or written.
To send every unlisted gateway there was the plan. That would have moved the files for SQL of every partner who has a bucket of his own, so such a bucket keeps its layout. The object `name` is still shared, since it is how two gateways learn that they have one bucket.

## Deleted

`unchecked.go`, `tenant.go`, the call that asked a listed gateway for its bucket's name, and the replay of a bucket in `service`.

## Tests that were replaced

| Gone | Today | Why it is as strict |
|---|---|---|
| `TestOnlyFinalBlocksAreArchived` | `TestASegmentIsSealedOnceTheBlockAfterItIsConfirmed` | It holds the new bound on both sides. |
| The forked case of `TestOnlyTrustedManifestsOfThisChainCount`, which wanted the gateway to stop writing | The same case for a gateway with no heads, and `TestARivalChainsBlocksAreReplacedAndSetAside` | No rival's block is served, and none is destroyed. The first replacement let two planted bugs survive. |
| Three tests of `tenant.go`, three named `TestAGatewayThatIsNotListed...`, and `TestAGatewayThatMayNotWriteSealsAndMergesNothing` | `guest_test.go` | The same scenes. The listed gateway's objects must stay as they were, and the guest must archive too. |
| The end of `TestWithNoSnapshotLeftAKeeperReplaysItsBucket` | The same test | It demands the bucket's last block. |
