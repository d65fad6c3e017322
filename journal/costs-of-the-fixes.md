# What the fixes cost

A right answer came before time and disk space. This page gathers what [the fixes since commit 59b8f94](bugs/README.md) gave up for that. Each bug's page has the detail, and says whether
a figure was measured or calculated. Fixes that cost nothing, or only one more small read or call, are left out. Nothing here was measured on many machines.

The five largest costs:

1. With five gateways at the default rate, a network carries 25,000 transfers a second, and not 103,000.
2. Where only one or two gateways keep history, a dead one fills the signers' disks, and payments then stop until it is back or unlisted.
3. After a cold start, the chain waits for operators if both a signer and a listed gateway stay away.
4. `Incoming` catches up about half as fast.
5. A read with no token waits for a round trip to the signers.

Old and new nodes cannot work together, so all must be upgraded at once.

## Speed

| Fix | Cost |
|---|---|
| [pool-1](bugs/bug-pool-1.md) | The ceiling is 19,000 a second, or the sum of the promises. In a trial, the backlog of a minute's outage at peak took 16 s to clear, where it had taken 8 s, against a target of 15 s. A chunk that is hard to find may come in several copies, up to a quarter of its block. Under promises of up to 27,000 a second, a backlog of 4 to 16 MiB costs the producer's uplink 15 copies, where it cost 3. |
| [pool-2](bugs/bug-pool-2.md), [promises-2](bugs/bug-promises-2.md) | The first blocks after an outage are smaller. With half the weight 1.25 s away, the peak's backlog after an outage of 10 s grew to 26 s before it fell. |
| [blocks-reports-without-votes](bugs/bug-blocks-reports-without-votes.md) | Once a large block has outlasted its turn, and until that producer restarts, one slow or lying signer can hold its blocks to a quarter more than the sum of the promises. |
| [relay-copies-from-the-producer](bugs/bug-relay-copies-from-the-producer.md) | Among over 64 signers, a chunk that only the producer has takes one more step to reach most of them. With the lightest 30% of 200 mute, the median time to a quorum rose from 238 to 314 ms. |
| [pool-3](bugs/bug-pool-3.md) | A hostile producer with an accomplice can delay a gateway's spare transfers by one more interval, and those of an address that has several by 3 s. The gateway then has cause at 6.5 s. |
| [pool-hand-off-in-a-flood](bugs/bug-pool-hand-off-in-a-flood.md) | In a flood, a hostile producer that takes over by a hand-off can leave out a busy gateway's transfer for 3.5 s more, once for each transfer. That is enough to miss the target of 8 s. After a stall of 4.8 s in a flood, the p99 rose from 7.4 to 8.6 s. |
| [pool-backlog-in-no-order](bugs/bug-pool-backlog-in-no-order.md) | While blocks are full, a client can hold three shares of an outbox behind gaps, where it could hold two. |
| [clients-3](bugs/bug-clients-3.md) | A credit takes one more round trip. Catching up fell from 30,710 to 17,841 credits a second in Go, and from 6,543 to 4,050 in TypeScript; to about half for `anchored` and `final`. A statement with no `Next` reads the account's whole life, also for an account of the genesis. A proof of an opening balance has a gateway read and hash 3 MB. |
| [clients-4](bugs/bug-clients-4.md), [clients-11](bugs/bug-clients-11.md) | Long replies from one gateway wait for each other. A read that lasts over 8 s takes turns between the gateways. |
| [clients-12](bugs/bug-clients-12.md) | A false height in a token holds reads up for 10 s. False base work, or a status that is shown too early, holds up all but balances and payments [until more blocks are final](bugs/bug-gateway-lost-base-node.md): about an hour on Bitcoin. |
| [clients-dripping-gateway](bugs/bug-clients-dripping-gateway.md) | A payout that takes over a minute moves to another gateway, and sends its open transfers once more. |
| [clients-retries-in-an-outage](bugs/bug-clients-retries-in-an-outage.md), [clients-stuck-transfers](bugs/bug-clients-stuck-transfers.md) | After an outage, a gateway that withholds can keep a sender for 16 s, where it was 4 s. Many stuck transfers are each asked after less often. |
| [rules-1](bugs/bug-rules-1.md) | After a cold start, 5 s if a signer or a listed gateway is missing, and 5 s more after a late witness. |
| [rules-lost-block](bugs/bug-rules-lost-block.md) | A signer writes each block twice, with one more fsync before its lock: 4.5 ms for 10,000 transfers. The folder `votes` holds two blocks. That copy is a write whose failure does not stop the node: the signer logs it, and votes without the copy. |
| [switches-7](bugs/bug-switches-7.md) | One quick hand-off when a producer restarts in a stall. A network's only producer pays that at every restart, and every new network before block 1. One more fsync in a hand-off from a turn with no votes. |
| [switches-1](bugs/bug-switches-1.md), [switches-5](bugs/bug-switches-5.md) | A signer that lost its votes sits out a new set's first block. One that has been away reads up to 1,024 heads at its start. |
| [rules-5](bugs/bug-rules-5.md) | A producer that holds a hand-off may lose it to a switch that names a new standing producer. |
| [rules-7](bugs/bug-rules-7.md) | In a slow network, a hostile producer that hides locks can cost an honest one up to three more turns. |
| [switches-2](bugs/bug-switches-2.md) | After a long stall, a block that must be fetched can come about 0.2 s later. |
| [finality-1](bugs/bug-finality-1.md#a-producer-that-held-its-dates-back) | While signers' clocks are a base interval ahead of the producers', each base interval has one more hand-off. If every producer's clock is ahead, each costs a lap after an outage. With 40 to 60% of the signers' clocks ahead as well, blocks came up to 27 s apart, where there had been no gap. |
| [rules-8](bugs/bug-rules-8.md) | While the producers' clocks are ahead, each election costs a lap of hand-offs. |
| [operators-4](bugs/bug-operators-4.md) | A switch of signers takes up to half a second and a round trip longer. While one waits, each signer calls each next signer twice a second. After a lap of turns that all left a switch out, a hostile producer can hold it up for a minute. One that has [failed a producer twice](bugs/bug-rules-false-vouches.md) is left out for a minute. The two can add up: the longest of 24 runs was 95 s. |
| [rules-one-switch-keeps-another-out](bugs/bug-rules-one-switch-keeps-another-out.md) | Of two approved switches that are both ready, the later can take effect if a turn fails by accident. Each switch that liars vouch for holds one more block up for 11 s. Failing does not earn a switch block more than 4 s for its pledges. |
| [turns-large-switch](bugs/bug-turns-large-switch.md) | While a switch is due, a producer that sends heartbeats and no proposal loses its turn 1.5 s later. |
| [operators-11](bugs/bug-operators-11.md) | A change that removes a listed gateway or a standing producer takes up to half a second and two round trips longer. |
| [promises-1](bugs/bug-promises-1.md) | Three times as many pings: about 48 a second in a large mesh. |
| [finality-3](bugs/bug-finality-3.md), [finality-4](bugs/bug-finality-4.md), [finality-5](bugs/bug-finality-5.md) | A retry of a slow handshake takes a round trip or two more. A fetch of a snapshot that most peers have dropped starts again. A node may wait 5 s for heads that no peer has. |
| [finality-false-offer-holds-empty-signers](bugs/bug-finality-false-offer-holds-empty-signers.md) | If a node reaches at most 30% of the weight that offers a snapshot, and it takes over a minute to fetch, a member that claims to be ahead can make the fetch take up to three times as long. A liar can add two false offers to every three minutes of a long replay. |
| [finality-greedy-strangers](bugs/bug-finality-greedy-strangers.md) | Against 50 attackers that come in bursts, a stranger's ten small jobs wait 4.6 s, and not 2 s. |
| [storage-5](bugs/bug-storage-5.md), [storage-12](bugs/bug-storage-12.md) | After a damaged block that nobody mends, older look-ups go to the bucket until a restart. A signer that was long away prunes nothing until the gateways have read its blocks back. |
| [storage-failed-copy-of-a-locked-block](bugs/bug-storage-failed-copy-of-a-locked-block.md) | A signer whose disk fails that copy is down until it is restarted. |
| [storage-witness-with-damaged-heads](bugs/bug-storage-witness-with-damaged-heads.md) | After a gateway has lost its last heads, a cold start with a signer missing waits for that signer, or for operators. A gateway syncs once more for each block. |
| [storage-disk-away-at-a-start](bugs/bug-storage-disk-away-at-a-start.md) | A node whose disk answers no reads as it starts must be started again. A log file with a bad sector takes its room twice. |
| [storage-unread-copies-dropped](bugs/bug-storage-unread-copies-dropped.md) | A bad sector in a block that no other node or bucket has stops that node's pruning, until an operator moves the file away. |
| [gateway-unread-base-blocks](bugs/bug-gateway-unread-base-blocks.md), [storage-unread-evidence](bugs/bug-storage-unread-evidence.md) | A gateway refuses some reads about old base blocks while it fetches its copy of them again. A damaged `evidence` file is kept, and read every 10 s. |
| [storage-misread-copy](bugs/bug-storage-misread-copy.md) | A start reads each log's newest file twice. A damaged file is written again in place, and not replaced by a copy. |
| [storage-wrong-bytes](bugs/bug-storage-wrong-bytes.md) | Lasting damage to a block that no other node or bucket has stops that node's pruning, until an operator moves the file away. |
| [switches-forgotten-in-restarts](bugs/bug-switches-forgotten-in-restarts.md) | Nodes keep a new file, `data/changes`. Restarting them all no longer withdraws a change that waits. |
| [storage-unread-files-stay-hidden](bugs/bug-storage-unread-files-stay-hidden.md) | A log file with a bad sector is read again once a minute, for as long as it is kept. It stops a node whose file system has no hard links, until an operator renames it. |
| [storage-unread-snapshots-deleted](bugs/bug-storage-unread-snapshots-deleted.md), [storage-unread-blocks-released](bugs/bug-storage-unread-blocks-released.md) | A node that has fallen back below a snapshot can hold three. A gateway's pruning waits a minute for each segment with a block that both its disk and its bucket have lost. |
| [storage-read-that-fails-once](bugs/bug-storage-read-that-fails-once.md) | A write to a log file with a bad sector first copies that file. With no room for the copy, the node stops. |
| [storage-renamed-between-two-answers](bugs/bug-storage-renamed-between-two-answers.md) | After a gateway starts, signers can keep blocks for 3 s more. |
| [storage-record-hidden-in-an-address](bugs/bug-storage-record-hidden-in-an-address.md) | The format of the logs changed. A frame is 16 bytes longer, and masking takes about 0.1 ms for each megabyte written or read. The first start copies every log once, and refuses a file with frames after a damaged header. |
| [finality-stuck-fees](bugs/bug-finality-stuck-fees.md) | A replacement on Bitcoin pays as much as all that it replaces would have. |
| [tests-2](bugs/bug-tests-2.md) | From a far bucket, a page of history can be shorter than its `limit`. |
| [clients-slow-links](bugs/bug-clients-slow-links.md) | After a gateway has hung, a client needs five quick answers to be back at full batches. While no other gateway answers, one that drips its reply can get up to 32 times the usual time. |
| [storage-bucket-went-back](bugs/bug-storage-bucket-went-back.md) | A gateway reads its bucket once more each second. |
| The fixes from 69bf07d to ee4d3aa, together | With 7 signers in five regions and 1,000 single payments a second, the p99 was 2,308 to 2,314 ms, where 69bf07d had 2,304 to 2,316 ms. That is three runs of each, in turn, on a quiet machine. |

## Availability

| Fix | Cost |
|---|---|
| [rules-held-to-a-lost-block](bugs/bug-rules-held-to-a-lost-block.md) | A signer that is held for a minute to a block that it cannot get is no longer active until it has a quorum's answers and a witness again, and for at least 5 s. |
| [rules-1](bugs/bug-rules-1.md) | After a cold start with both a signer and a listed gateway missing, the chain waits for either, or for `accept-lost-votes --without-witness`. That holds for a new network too, and a gateway counts as missing if its `data` is a copy, or is new and was not made by `init`. After block 1 it also waits while all of several listed gateways are missing, though every signer is back. So 70% and one producer do not then restart the chain by themselves, as D2 has it, and gateways that are not listed answer nothing meanwhile. |
| [storage-4](bugs/bug-storage-4.md), [storage-6](bugs/bug-storage-6.md) | Dead gateways can fill the signers' disks. Payments then stop until those gateways are back or unlisted. |
| [storage-dead-gateway-moved](bugs/bug-storage-dead-gateway-moved.md) | Signers follow a renamed bucket for a dead gateway only if all the gateways shared it. Otherwise they may wait until that one is back or unlisted. |
| [storage-failing-switch-used-the-reserve](bugs/bug-storage-failing-switch-used-the-reserve.md) | A signer with under an eighth of its reserve left votes on no change of signers or rules, nor on the removal of a standing producer. |
| [gateway-2](bugs/bug-gateway-2.md) | In a stall, reads with no token are refused unless signers with over 30% vouch for the gateway, and so throughout one that begins while a block is being signed. A gateway that reaches neither so many nor another gateway refuses them even while it gets blocks. Each gateway calls each signer twice a second. While no gateway is current, the shipped clients send each read to all, and a silent one delays it by 4 s. |
| [gateway-second-hand](bugs/bug-gateway-second-hand.md) | A gateway that hears under 70% of the weight has every other gateway ask the signers for it, twice a second, and checks their signatures. One that is two gateways away from the signers refuses reads with no token. |
| [gateway-lost-base-node](bugs/bug-gateway-lost-base-node.md) | A gateway that has lost its base node is not ready. A client that has seen more of the base chain gets no status, history or stream from it until the base node is back. While its base node is silent, every read of a new client waits for the signers. |
| [gateway-resumed-snapshot](bugs/bug-gateway-resumed-snapshot.md) | With no token, the status and a look-up of anything that is not yet final wait for a round trip to the signers. So does the reply to a submission, unless the signers have answered since it came. Just after the gateway or its base node falls behind, a look-up waits up to 3.5 s, and the others 1.5 s. A gateway that has less as anchored or final than the signers refuses lists, streams, some look-ups and a paid transfer that is sent again, if they bring no token, for as long as its base node is away. |
| [gateway-reads-starve-payments](bugs/bug-gateway-reads-starve-payments.md) | While an address sends more than a gateway can read, its reads of proofs and lists get as little as an eighth of the time. |
| [gateway-busy](bugs/bug-gateway-busy.md) | A long list takes longer while other reads wait. |
| [gateway-paused-machine](bugs/bug-gateway-paused-machine.md) | A read with no token, and every `not_found`, waits for a round trip to the signers, and for any block that they have just signed. With regions its p99 went from 1 ms to between 86 and 295 ms, and to 611 ms on a detour, where the target is 250 ms. While such reads keep coming, a gateway makes up to 2,000 small calls a second. In a flood of them it used 1.54 cores and 284 MiB, where it had used 0.95 and 138. |
| [storage-7](bugs/bug-storage-7.md) | A gateway that load has left 5 s behind sends its wallets on, and refuses their reads. A gateway's complaint comes later by the time that its disk takes for one block. |
| [promises-3](bugs/bug-promises-3.md), [storage-ready-before-its-bucket](bugs/bug-storage-ready-before-its-bucket.md) | A gateway that restarts answers nothing while its base node is down or behind. One that has pruned is not ready while its bucket is down. |
| [gateway-3](bugs/bug-gateway-3.md), [gateway-halted-and-a-newer-token](bugs/bug-gateway-halted-and-a-newer-token.md) | A halted gateway says `halted` of every transfer that it would have ruled out, and to unbounded reads with a newer token. |
| [finality-1](bugs/bug-finality-1.md), [switches-3](bugs/bug-switches-3.md) | If the chain stalls for six base intervals while the base chain is out of reach, blocks wait for it. On Bitcoin they also wait until its tip is under six intervals old and its six newest blocks are under twelve, which is not so about 2% of the time, by arithmetic. A node whose clock is six base intervals ahead commits nothing on Bitcoin. A node that waits so raises the alarm for a true rival later. |
| [finality-retired-keys-vouch](bugs/bug-finality-retired-keys-vouch.md) | In such a stall, a gateway serves only reads that bring a token. |
| [realparts-6](bugs/bug-realparts-6.md) | Nodes wait for a Bitcoin node whose tip is over a day old. |
| [realparts-4](bugs/bug-realparts-4.md), [realparts-7](bugs/bug-realparts-7.md) | A producer stops bidding while seven commitments wait, or when only its coin for anchors is left. It [posts nothing](bugs/bug-finality-stuck-fees.md) while 100 of its transactions wait, until `fee_rate` is raised. |
| [pool-6](bugs/bug-pool-6.md) | In a stall, a bulk sender that offers more than the promised rate gets `overloaded`. |
| [gateway-6](bugs/bug-gateway-6.md) | About 40 pages of 1,000 blocks can be made at once. |
| [promises-1](bugs/bug-promises-1.md), [finality-6](bugs/bug-finality-6.md) | A link with one silent lane is dropped and made again. With 9% loss, that happened once or twice an hour among four links. Links that are far overloaded are dropped about twice as often. When all 256 places for strangers are taken, a producer that leaves the ranking may lose its link. |
| [realparts-1](bugs/bug-realparts-1.md) | After a hole opens under a merged index, look-ups are `unavailable` until the indexes are merged again. |
| [clients-6](bugs/bug-clients-6.md) | While one of a client's gateways is down, reading an account that has never been paid times out. |
| [clients-one-refusal](bugs/bug-clients-one-refusal.md) | With one gateway dead, a statement from a cursor beyond the chain waits for its deadline, where it failed at once. |
| [clients-base-node-took-final-back](bugs/bug-clients-base-node-took-final-back.md) | While a wallet's base node is down, a read of a transfer that it may have shown as anchored fails. Paying goes on. |
| [clients-final-went-back](bugs/bug-clients-final-went-back.md) | A repeated payment fetches one more receipt (one for each block, in a batch of over 100), and waits up to 4 s for each. Reads of final transfers fail while the base node is on an old disk. |
| [clients-3](bugs/bug-clients-3.md) | A wait for `final` stands still at a halted gateway. If no gateway has `balances.bin`, an account of the genesis is credited only from a known balance. So a gateway keeps that file: 1.92 GB for 40 million accounts. |
| [clients-4](bugs/bug-clients-4.md) | A client that knows only the genesis needs a shipped list after about 300 changes of 200 signers. |
| [clients-blanked-store](bugs/bug-clients-blanked-store.md) | A file store that ends in zeros does not open until its owner has checked it, even if a failed write left them. |
| [realparts-5](bugs/bug-realparts-5.md) | A record that a store's database can never take costs the least fee, to fill its nonce. Nothing is signed while that database is down. |
| [operators-1](bugs/bug-operators-1.md), [operators-4](bugs/bug-operators-4.md), [operators-11](bugs/bug-operators-11.md) | A signer approves only once it has caught up with the last change. `--force` no longer forces a switch to signers, gateways or standing producers that are not running. Unlisting a gateway needs `--force` where no listed gateway has an address. |
| [operators-unmounted-bucket](bugs/bug-operators-unmounted-bucket.md) | A gateway whose bucket's folder is lost for good archives nothing until its operator makes and marks a new one. |
| [storage-new-signers-lack-blocks](bugs/bug-storage-new-signers-lack-blocks.md) | A change of signers, even an urgent one, waits until 70% of the new weight has fetched the unarchived blocks. |
| [operators-12](bugs/bug-operators-12.md), [operators-full-signer-called-ready](bugs/bug-operators-full-signer-called-ready.md) | A rolling restart waits for history to be fetched, and for a full signer to have room. |
| [operators-2](bugs/bug-operators-2.md) | `genesis check` fails in the folder of a signer that joins later. |
| [guide-after-a-rival](bugs/bug-guide-after-a-rival.md) | After a rival, signers of the other chain lose their votes, so a quorum that needs them takes `accept-lost-votes`. |
| [switches-8](bugs/bug-switches-8.md), [switches-false-mandates](bugs/bug-switches-false-mandates.md) | A node that is behind can miss evidence that nodes which are up to date keep. |
| [rules-witness-past-a-switch](bugs/bug-rules-witness-past-a-switch.md) | A gateway that knows the certificate of a block which every disk has lost holds all starts, until operators stop every node at once. A damaged gateway exits if a block that it confirmed has been replaced. |
| [switches-next-signers-were-full](bugs/bug-switches-next-signers-were-full.md) | A change of signers waits while over 30% of the next set is full. |

## Disk and memory

| Fix | Cost |
|---|---|
| [storage-2](bugs/bug-storage-2.md) | If no listed gateway has a bucket outside `data`, each signer's disk grows for ever: 70 GB a day at 5,000 a second. |
| [storage-1](bugs/bug-storage-1.md) | A signer with a new disk fetches what is not archived: about 3 GB on Bitcoin, at 5,000 a second. |
| [storage-9](bugs/bug-storage-9.md) | It also fetches all old heads: 8 GB, and at least seven hours, for each year. |
| [storage-6](bugs/bug-storage-6.md) | Each signer keeps [1.7 GiB](bugs/bug-storage-reserve-grew-at-a-switch.md) in reserve. A full one keeps up to 512 MiB of the base chain in memory. |
| [storage-unsaved-but-readable](bugs/bug-storage-unsaved-but-readable.md) | Each start writes the last file of blocks again: about 50 MB at 5,000 a second. A full disk that never writes in place, such as ZFS, needs that much room for a start. A client writes its whole store again each time it opens it. |
| [clients-frozen-store](bugs/bug-clients-frozen-store.md) | A TypeScript file store needs room for a copy of itself each time it is opened, and cannot be a file that is mounted alone into a container. |
| [storage-clock-hides-failed-sync](bugs/bug-storage-clock-hides-failed-sync.md) | Each write to an older file of a log makes and removes an empty file. |
| [pool-size-fixed-at-start](bugs/bug-pool-size-fixed-at-start.md) | A producer's memory can grow as soon as `max_block_bytes` is raised. |
| [storage-power-loss-in-pruning](bugs/bug-storage-power-loss-in-pruning.md) | One sync for each 32 blocks that are dropped. |
| [gateway-dropped-as-it-became-final](bugs/bug-gateway-dropped-as-it-became-final.md) | A gateway with no history holds a few base intervals more of blocks: 0.5 GB for each, at peak load on Bitcoin. |

## Formats

The data, buckets and vote journals of 59b8f94 are read as they are. No block, transfer or proof has changed.

| Fix | Change |
|---|---|
| [storage-object-a-server-cannot-read](bugs/bug-storage-object-a-server-cannot-read.md) | A bucket may have a new object, `probe`. A read that fails is made once more, at most four a second. |
| [rules-1](bugs/bug-rules-1.md), [rules-9](bugs/bug-rules-9.md) | The vote journal's record has a bit for `--without-witness`. The folder `votes` has a label with the chain id. A gateway has the file `data/witness`. |
| [rules-lost-block](bugs/bug-rules-lost-block.md) | A signer's `votes` has the files `locked-0` and `locked-1`. |
| [operators-unmounted-bucket](bugs/bug-operators-unmounted-bucket.md) | A new bucket's folder needs the file `quillway-history`, unless the new setting `archive.create` is true. |
| [operators-1](bugs/bug-operators-1.md), [operators-unmounted-bucket](bugs/bug-operators-unmounted-bucket.md), [storage-4](bugs/bug-storage-4.md), [storage-6](bugs/bug-storage-6.md) | `data` has the new files `epoch`, `bucket`, `bucket-names` and `spare`. |
| [gateway-4](bugs/bug-gateway-4.md) | A bucket has an object `switches/HEIGHT` for each change of signers. Older segments have none. |
| [storage-10](bugs/bug-storage-10.md) | A bucket has a second copy of each merged manifest. Indexes that were merged earlier have none. |
| [clients-3](bugs/bug-clients-3.md) | A cursor has a balance and a nonce. An older cursor has its account read from the beginning. |
| [clients-2](bugs/bug-clients-2.md), [clients-comma-in-an-amount](bugs/bug-clients-comma-in-an-amount.md) | A payout's note is a list, so a file that an earlier build has run needs `--ref`. Memos of three digits need a header. |
| [clients-refused-run-named-a-payout](bugs/bug-clients-refused-run-named-a-payout.md) | After a run of `send --csv` that was refused, the next may need its `--ref` again. |
| [clients-edited-copy-of-a-payout](bugs/bug-clients-edited-copy-of-a-payout.md) | `send --csv` needs `--ref` to pay someone whom another payout has paid, even from a file with a new name. |
| [clients-redirects](bugs/bug-clients-redirects.md) | Clients follow no redirect, so a gateway must be listed by the URL at which it answers. |
| [clients-8](bugs/bug-clients-8.md) | The Python client's transfers have a tag, and are 8 bytes longer. |
| [finality-9](bugs/bug-finality-9.md) | The base role has a setting, `funded`, which its operator must keep up. |
| [operators-13](bugs/bug-operators-13.md), [clients-7](bugs/bug-clients-7.md) | `status` exits with 2 in an outage, and `send` with 2 if its store may have kept the payment. |
| [rules-witness-past-a-switch](bugs/bug-rules-witness-past-a-switch.md) | Each node has a small file, `switches`. |

## Protocol and API

| Fix | Change |
|---|---|
| [promises-1](bugs/bug-promises-1.md) | Every lane is pinged. The peers' protocol is now `quillway/4`, after later fixes too, and makes no link to an older node. |
| [rules-1](bugs/bug-rules-1.md) | An answer to a node that starts is two bytes longer. Gateways and producers answer too. A signer that lost its votes replies with a new frame, `0x0b`. |
| [rules-witness-past-a-switch](bugs/bug-rules-witness-past-a-switch.md) | A query names its epoch, and the reply can have a switch block's certificate. |
| [clients-3](bugs/bug-clients-3.md) | A new call, `GET /v1/accounts/{address}/opening`. |
| [clients-stream-behind-a-balancer](bugs/bug-clients-stream-behind-a-balancer.md) | The clients read the height in an event's id, so its form is now fixed. |
| [gateway-2](bugs/bug-gateway-2.md), [storage-1](bugs/bug-storage-1.md), [operators-2](bugs/bug-operators-2.md) | The replies to `0x5e`, `0x4e` and `0x5f` have more fields. |
| [operators-4](bugs/bug-operators-4.md) | A new frame, `0x52`, by which a signer vouches for a switch. |
| [rules-5](bugs/bug-rules-5.md) | A switch that names a new standing producer changes the ranking within a tenure. |
| [gateway-2](bugs/bug-gateway-2.md) | A read with no token can get `behind`. A refusal gives such a client the empty token, and a gateway that is not current gives a new client a marked one. Its answer to a token has the header `Quillway-Current: false`. |
| [gateway-7](bugs/bug-gateway-7.md), [gateway-cheap-bids-swell-a-reply](bugs/bug-gateway-cheap-bids-swell-a-reply.md), [gateway-replies-could-be-cached](bugs/bug-gateway-replies-could-be-cached.md) | A `reorg` event can have a `depth` of 0, and can come [between two transfers of a block](bugs/bug-gateway-slow-stream-missed-a-reorg.md). `/v1/base` lists 100 bids for each base block. Every reply has `Cache-Control: no-store`. |
| [tests-1](bugs/bug-tests-1.md), [rules-1](bugs/bug-rules-1.md), [storage-6](bugs/bug-storage-6.md), [operators-2](bugs/bug-operators-2.md), [finality-base-role-went-back](bugs/bug-finality-base-role-went-back.md) | Five new alarms: `base_went_back`, `block_withheld`, `start_blocked`, `disk_full` and `wrong_vote_key`. |
