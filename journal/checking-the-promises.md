# Checking the promises, up to 82e19f7

Every run of the two checks from outside, with each failure and its cause, and the bugs that broke each promise. The text is kept as it stood in the manual at 82e19f7.
[The list of promises](../test/promises.md) says which hold today.

## What each row found

| | Source | Result | Commit |
|---|---|---|---|
| **P1** | the brief | **broken:** [rules-1](bugs/bug-rules-1.md). Its checks passed. Fixed: rules-2. Also fixed: [a witness that was ignored past a switch](bugs/bug-rules-witness-past-a-switch.md); [a block whose fsync had failed](bugs/bug-storage-unsaved-but-readable.md); [a start while the disk answered no reads](bugs/bug-storage-disk-away-at-a-start.md) erased the newest blocks | 0795c6c |
| **P2** | the brief | **broken:** [rules-1](bugs/bug-rules-1.md). Its checks passed | 0795c6c |
| **P3** | the brief | **broken:** [rules-1](bugs/bug-rules-1.md), [finality-1](bugs/bug-finality-1.md), [gateway-liars-vouch](bugs/bug-gateway-liars-vouch.md), [gateway-resumed-snapshot](bugs/bug-gateway-resumed-snapshot.md), [gateway-2](bugs/bug-gateway-2.md), [finality-clock-set-back](bugs/bug-finality-clock-set-back.md), [rules-deleted-witness](bugs/bug-rules-deleted-witness.md), [clients-final-went-back](bugs/bug-clients-final-went-back.md). Its checks passed. Fixed: promises-3, clients-5, clients-6. With no token a read may lack the last few seconds, which `stale` allows up to 5 s. Also fixed: [a gateway that had lost its base node](bugs/bug-gateway-lost-base-node.md); [a paused gateway that answered from before the pause](bugs/bug-gateway-paused-answered-at-once.md); [a wallet's base node that took `final` back while it was down](bugs/bug-clients-base-node-took-final-back.md); [an explorer that stayed green with no base node](bugs/bug-clients-explorer-green-without-a-base-node.md); a gateway on a paused VM gave old answers as it woke; [`Check` took `final` back](bugs/bug-clients-check-took-final-back.md) | 0795c6c |
| **P4** | the brief | held: its checks passed. Fixed: rules-2 | 0795c6c |
| **P5** | the brief | **broken:** [rules-1](bugs/bug-rules-1.md), [storage-4](bugs/bug-storage-4.md), [gateway-resumed-snapshot](bugs/bug-gateway-resumed-snapshot.md), [gateway-2](bugs/bug-gateway-2.md), [storage-torn-and-misread](bugs/bug-storage-torn-and-misread.md), [rules-deleted-witness](bugs/bug-rules-deleted-witness.md), [clients-final-went-back](bugs/bug-clients-final-went-back.md). Its checks passed, but for [the runs](#the-runs) that say otherwise. Fixed: rules-3, storage-1, storage-2, storage-11, operators-5, promises-3, clients-1. Fixed as far as this row goes: [storage-6](bugs/bug-storage-6.md). Also fixed: [a doctor that missed an unread bucket](bugs/bug-operators-unread-bucket.md); [a witness that was ignored past a switch](bugs/bug-rules-witness-past-a-switch.md); [last copies that were dropped while reads failed](bugs/bug-storage-unread-copies-dropped.md); [unread blocks that stayed hidden](bugs/bug-storage-unread-files-stay-hidden.md); [a block whose fsync had failed](bugs/bug-storage-unsaved-but-readable.md); [a start while the disk answered no reads](bugs/bug-storage-disk-away-at-a-start.md) erased the newest blocks. Cost: if over 30% of the weight is found on old disks, blocks wait for `accept-lost-votes`. So `resume` and `rejoin` fail in `old_disks`, which plays no operator | 0795c6c |
| **F1** | the brief | held: its checks passed, but for [the runs](#the-runs) that say otherwise. Played with 200 signers at light load. The run at 5,000 a second was not repeated. `flow` failed only in cuts with no reorg (see D20) | 0795c6c |
| **F2** | the brief | held: its checks passed. Played with 200 signers at light load. The runs at 5,000 a second were not repeated | 0795c6c |
| **F3** | the brief | held: its checks passed. Fixed: rules-5, finality-7, operators-6. Played with 200 signers too | 0795c6c |
| **D1** | README.md; protocol.md | **broken:** [finality-1](bugs/bug-finality-1.md), [pool-1](bugs/bug-pool-1.md), [finality-base-role-went-back](bugs/bug-finality-base-role-went-back.md). Its checks passed, but for [the runs](#the-runs) that say otherwise. Fixed: rules-3, rules-4, rules-8. Fixed as far as this row goes: [promises-2](bugs/bug-promises-2.md). Also fixed: [a reserve that grew at a switch](bugs/bug-storage-reserve-grew-at-a-switch.md) | 0795c6c |
| **D2** | operating.md; guarantees.md | **broken:** [finality-base-role-went-back](bugs/bug-finality-base-role-went-back.md), [finality-1](bugs/bug-finality-1.md), [storage-6](bugs/bug-storage-6.md), [gateway-after-a-minute](bugs/bug-gateway-after-a-minute.md), [rules-7](bugs/bug-rules-7.md), [promises-2](bugs/bug-promises-2.md). Its checks passed, but for [the runs](#the-runs) that say otherwise. Fixed: promises-1, pool-2, finality-5. Cost: after a power cut, blocks wait 5 s more if a signer or a listed gateway is missing, and wait for one of them or for operators if both are. `resume` fails in `old_disks` (see P5). It has also failed on starved cores, and for causes that are fixed (see [the runs](#the-runs)) | 0795c6c |
| **D3** | api-reference.md | **broken:** [gateway-resumed-snapshot](bugs/bug-gateway-resumed-snapshot.md). Its checks passed. Fixed: promises-3. Also fixed: [a gateway that had lost its base node](bugs/bug-gateway-lost-base-node.md) | 0795c6c |
| **D4** | operating.md | **broken:** [storage-6](bugs/bug-storage-6.md), [storage-torn-and-misread](bugs/bug-storage-torn-and-misread.md). Its checks passed, but for [the runs](#the-runs) that say otherwise. Fixed: storage-5, storage-8, storage-10, gateway-9. Also fixed: [misread bytes that replaced a sound file](bugs/bug-storage-misread-copy.md); [unread evidence that was written over](bugs/bug-storage-unread-evidence.md); [unread blocks that stayed hidden](bugs/bug-storage-unread-files-stay-hidden.md); [unread files that no log named](bugs/bug-storage-unread-files-unnamed.md); [a read that failed once](bugs/bug-storage-read-that-fails-once.md) was taken for damage. A bad sector in `votes`, `data/witness` or the record of finality stops a node until that file is deleted | 0795c6c |
| **D5** | operating.md | **broken:** [rules-1](bugs/bug-rules-1.md). Its checks passed. Fixed: operators-14 | 0795c6c |
| **D6** | guarantees.md | held: its checks passed. Fixed: gateway-3, clients-1 | 0795c6c |
| **D7** | guarantees.md | held: its checks passed. Fixed: pool-4. Fixed as far as this row goes: [promises-2](bugs/bug-promises-2.md) | 0795c6c |
| **D8** | guarantees.md | held: its checks passed. Fixed: promises-5 | 0795c6c |
| **D9** | api-reference.md | held: its checks passed | 0795c6c |
| **D10** | guarantees.md; formats.md | held. Fixed: [operators-many-changes](bugs/bug-operators-many-changes.md), [a bundle built across a switch](bugs/bug-gateway-bundle-across-a-switch.md). Also fixed: [unread base blocks that were called orphaned](bugs/bug-gateway-unread-base-blocks.md) | 0795c6c |
| **D11** | api.md | held: its checks passed. Fixed: storage-11, gateway-4 | 0795c6c |
| **D12** | guarantees.md | held: its checks passed. Fixed: gateway-7, gateway-8. Also fixed: [a gateway that had lost its base node](bugs/bug-gateway-lost-base-node.md); [a stream that asked for ever at a lost hole](bugs/bug-clients-stream-at-a-lost-hole.md); [a stream behind a load balancer](bugs/bug-clients-stream-behind-a-balancer.md) | 0795c6c |
| **D13** | api.md | held: its checks passed | 0795c6c |
| **D14** | api.md | **broken:** [gateway-liars-vouch](bugs/bug-gateway-liars-vouch.md), [gateway-resumed-snapshot](bugs/bug-gateway-resumed-snapshot.md), [gateway-2](bugs/bug-gateway-2.md). Its checks passed. Fixed: gateway-3 | 0795c6c |
| **D15** | README.md | not checked | none |
| **D16** | guarantees.md | **broken:** [rules-6](bugs/bug-rules-6.md), [rules-7](bugs/bug-rules-7.md), [rules-false-vouches](bugs/bug-rules-false-vouches.md), [turns-held-elections](bugs/bug-turns-held-elections.md), [pool-hand-off-in-a-flood](bugs/bug-pool-hand-off-in-a-flood.md). Not run again | 0795c6c, by its known issues |
| **D17** | guarantees.md | held: its checks passed | 0795c6c |
| **D18** | guarantees.md | held: its checks passed. Fixed: rules-5, finality-7, operators-6 | 0795c6c |
| **D19** | guarantees.md | **broken:** [rules-6](bugs/bug-rules-6.md), [rules-7](bugs/bug-rules-7.md), [turns-held-elections](bugs/bug-turns-held-elections.md), [pool-hand-off-in-a-flood](bugs/bug-pool-hand-off-in-a-flood.md). Its drills passed on 30d54e1 | 0795c6c, by its known issues |
| **D20** | guarantees.md | **broken:** in two of [the runs](#the-runs), a convicted producer that alone reached a quorum made no block for over 10 s, until the cut ended. Nothing was lost. Its tests and `tellers` passed. Known issue: [turns-convicted-producer-alone](bugs/bug-turns-convicted-producer-alone.md) | 0795c6c |
| **D21** | guarantees.md | held: its tests and `tellers` passed | 0795c6c |
| **D22** | guarantees.md | held: its tests passed | 0795c6c |
| **D23** | guarantees.md | held: its tests passed | 0795c6c |
| **D24** | guarantees.md | held: its tests passed | 0795c6c |
| **D25** | guarantees.md | **broken:** [pool-1](bugs/bug-pool-1.md), [blocks-reports-without-votes](bugs/bug-blocks-reports-without-votes.md), [gateway-reads-starve-payments](bugs/bug-gateway-reads-starve-payments.md). Its tests passed. Fixed: pool-5, pool-6 | 0795c6c |
| **D26** | guarantees.md | **broken:** [pool-3](bugs/bug-pool-3.md). Its tests passed | 0795c6c |
| **D27** | guarantees.md | **broken:** [rules-6](bugs/bug-rules-6.md). Its tests passed | 0795c6c |
| **D28** | guarantees.md | **broken:** [finality-3](bugs/bug-finality-3.md). Its tests passed. Fixed: finality-2, finality-4, finality-6 | 0795c6c |
| **D29** | guarantees.md | **broken:** [gateway-after-a-minute](bugs/bug-gateway-after-a-minute.md). Its checks and its tests passed. Fixed: promises-1, promises-4, storage-7. Also fixed: [a gateway with no sponsor that kept its wallets waiting](bugs/bug-gateway-no-sponsor.md) | 0795c6c |
| **D30** | guarantees.md | held: its tests passed | 0795c6c |
| **D31** | guarantees.md | held: its tests passed | 0795c6c |
| **D32** | guarantees.md | held: its tests passed | 0795c6c |
| **D33** | guarantees.md | held: its tests passed. Fixed: clients-15 | 0795c6c |
| **D34** | guarantees.md | held: its tests passed | 0795c6c |
| **D35** | guarantees.md | **broken:** [clients-3](bugs/bug-clients-3.md). Its checks and its tests passed. Fixed: clients-1, gateway-4. Also fixed: [a wallet that spent a filler's fee](bugs/bug-clients-filler-took-a-fee.md); [two wallets on one store](bugs/bug-clients-linked-store.md); [a store that ended in zeros](bugs/bug-clients-blanked-store.md) paid again | 0795c6c |
| **D36** | guarantees.md | **broken:** [clients-3](bugs/bug-clients-3.md). Its tests passed. Fixed: clients-6, clients-8, clients-9. Also fixed: [a false token that kept rising](bugs/bug-clients-rising-false-token.md); [a false token that a busy client kept](bugs/bug-clients-busy-false-token.md) | 0795c6c |
| **D37** | guarantees.md | held: its tests passed. Fixed: clients-2. Also fixed: [slow links that finished no large request](bugs/bug-clients-slow-links.md); [a store that ended in zeros](bugs/bug-clients-blanked-store.md) paid again | 0795c6c |
| **D38** | guarantees.md | held: its tests passed. Fixed: operators-1 | 0795c6c |
| **D39** | guarantees.md | **broken:** [turns-large-switch](bugs/bug-turns-large-switch.md), [operators-4](bugs/bug-operators-4.md). Its tests passed. Fixed: operators-1. Also fixed: [a waiting change that restarts dropped](bugs/bug-switches-forgotten-in-restarts.md); [a change that was not repeated in a stop](bugs/bug-switches-not-repeated-in-a-stop.md) | 0795c6c |
| **D40** | guarantees.md | held: its tests passed. Fixed: operators-3. Fixed as far as this row goes: [operators-4](bugs/bug-operators-4.md). Also fixed: [full signers that were called ready](bugs/bug-switches-next-signers-were-full.md) | 0795c6c |
| **D41** | guarantees.md | held: its tests passed | 0795c6c |
| **D42** | guarantees.md | held: its tests and `acceptance` passed | 0795c6c |
| **D43** | guarantees.md | held: its tests passed | 0795c6c |
| **D44** | guarantees.md | **broken:** [finality-1](bugs/bug-finality-1.md), [finality-clock-set-back](bugs/bug-finality-clock-set-back.md). Its tests passed. Fixed: finality-4, rules-2, operators-1 | 0795c6c |
| **D45** | guarantees.md | held: its tests passed. Fixed: rules-8 | 0795c6c |
| **D46** | guarantees.md | held: its tests passed | 0795c6c |
| **D47** | guarantees.md | held: its tests passed. Fixed: finality-10 | 0795c6c |
| **D48** | guarantees.md | **broken:** [rules-deleted-witness](bugs/bug-rules-deleted-witness.md). Its tests passed. Fixed: gateway-3. Also fixed: [an explorer that missed a halt](bugs/bug-clients-explorer-kept-its-token.md) | 0795c6c |
| **D49** | guarantees.md | **broken:** [storage-snapshot-outlasted](bugs/bug-storage-snapshot-outlasted.md). Its tests passed. Fixed: finality-4, finality-11 | 0795c6c |
| **D50** | guarantees.md | **broken:** [finality-8](bugs/bug-finality-8.md). Its tests passed. Fixed: finality-9 | 0795c6c |
| **D51** | guarantees.md | **broken:** [rules-deleted-witness](bugs/bug-rules-deleted-witness.md). Its tests passed | 0795c6c |
| **D52** | guarantees.md | held: its tests and `tellers` passed | 0795c6c |
| **D53** | guarantees.md | held: its tests passed. Fixed: storage-11. Also fixed: [unread base blocks that were called orphaned](bugs/bug-gateway-unread-base-blocks.md) | 0795c6c |
| **D54** | guarantees.md | **broken:** [storage-4](bugs/bug-storage-4.md), [gateway-dropped-as-it-became-final](bugs/bug-gateway-dropped-as-it-became-final.md). Its tests passed. Fixed: storage-1, storage-12. Also fixed: [a refused manifest that ended the watch on a bucket](bugs/bug-storage-refused-manifest.md); [skipped blocks that were taken for archived](bugs/bug-storage-retention-lowered.md); [a doctor that missed an unread bucket](bugs/bug-operators-unread-bucket.md); [a bucket that went back unnoticed](bugs/bug-storage-bucket-went-back.md); [last copies that were dropped while reads failed](bugs/bug-storage-unread-copies-dropped.md); [blocks that were dropped after a read of wrong bytes](bugs/bug-storage-wrong-bytes.md) | 0795c6c |
| **D55** | guarantees.md | held: its tests passed. Fixed: storage-3, storage-9, gateway-4, clients-10. Also fixed: [an old hole that left new transfers undecided](bugs/bug-clients-old-hole-left-new-transfers-undecided.md); [a damaged block that kept signers from pruning](bugs/bug-storage-unread-block-ended-vouching.md) | 0795c6c |
| **D56** | guarantees.md | held. Fixed: storage-10, [storage-object-a-server-cannot-read](bugs/bug-storage-object-a-server-cannot-read.md). Also fixed: [a bucket that went back unnoticed](bugs/bug-storage-bucket-went-back.md) | 0795c6c |
| **D57** | guarantees.md | held: its tests passed | 0795c6c |
| **D58** | guarantees.md | **broken:** [gateway-busy](bugs/bug-gateway-busy.md), [gateway-paused-machine](bugs/bug-gateway-paused-machine.md), [gateway-reads-starve-payments](bugs/bug-gateway-reads-starve-payments.md). Its tests passed | 0795c6c |
| **D59** | guarantees.md | held: its tests passed. Fixed: gateway-1, gateway-5, gateway-6 | 0795c6c |
| **D60** | guarantees.md | held: its tests and `tellers` passed. On earlier commits `tellers` failed twice on starved cores, outside what this row assumes: see [the runs](#the-runs) | 0795c6c |
| **D61** | guarantees.md | held: its drill passed, and `make fuzz` was not run. Fixed: gateway-1 | 30d54e1 |
| **D62** | guarantees.md | held: its tests passed. Fixed: [a block whose fsync had failed](bugs/bug-storage-unsaved-but-readable.md) was trusted after the restart, and [a failed copy of a locked block](bugs/bug-rules-lost-block.md) only warned | 0795c6c |
| **D63** | guarantees.md | held: its tests passed. Fixed: rules-9, operators-10 | 0795c6c |
| **D64** | guarantees.md | held: its tests passed. Fixed: operators-12. Also fixed: [a doctor that missed a base node that was behind](bugs/bug-operators-base-node-behind.md) | 0795c6c |
| **D65** | guarantees.md | **broken:** [relay-asks-of-forgers](bugs/bug-relay-asks-of-forgers.md). Its tests passed. Fixed: finality-6 | 0795c6c |
| **D66** | guarantees.md | held. Fixed: [operators-many-changes](bugs/bug-operators-many-changes.md), [gateway-dropped-as-it-became-final](bugs/bug-gateway-dropped-as-it-became-final.md), promises-5, gateway-7, operators-13, clients-7, clients-13. Also fixed: [a dead connection that was used again](bugs/bug-clients-dead-connection.md); [an explorer that stayed green while its gateway hung](bugs/bug-clients-explorer-green-while-its-gateway-hung.md); [a stream of many accounts that never began](bugs/bug-clients-many-accounts-over-tls.md); [balances that could not be written after a fork](bugs/bug-operators-no-balances-after-a-rival.md); [days left that counted the reserve](bugs/bug-storage-days-left-counted-the-reserve.md) | 0795c6c |
| **D67** | operating.md | **broken:** [finality-base-role-went-back](bugs/bug-finality-base-role-went-back.md). Its checks passed, but for [the runs](#the-runs) that say otherwise. Fixed: storage-11, promises-3. Also fixed: [a backup from before an upgrade](bugs/bug-storage-old-files-put-back.md) | 0795c6c |
| **D68** | operating.md | held: its checks and its tests passed, but for [the runs](#the-runs) that say otherwise. Fixed: rules-3, rules-4 | 0795c6c |
| **D69** | operating.md | held: its checks passed, but for [the runs](#the-runs) that say otherwise. Fixed as far as this row goes: [storage-6](bugs/bug-storage-6.md) | 0795c6c |
| **D70** | operating.md | **broken:** [gateway-2](bugs/bug-gateway-2.md). Its checks passed. A read with no token is refused unless over 30% of the weight vouches for the gateway, which is what a fix for a wrong answer cost. So it is refused throughout a stall that begins after they have signed the next block, as one run saw | 0795c6c |
| **D71** | protocol.md | **broken:** [rules-1](bugs/bug-rules-1.md), [gateway-resumed-snapshot](bugs/bug-gateway-resumed-snapshot.md). Its checks passed. Fixed: promises-3 | 0795c6c |
| **D72** | api.md; protocol.md | held: its checks passed. Fixed: promises-4, storage-7 | 0795c6c |
| **D73** | formats.md | held: its checks passed | 0795c6c |
| **D74** | wallets.md | held: its tests passed. Fixed: clients-1, clients-7, clients-8. Also fixed: [two wallets on one store](bugs/bug-clients-linked-store.md); [a store that ended in zeros](bugs/bug-clients-blanked-store.md) paid again | 0795c6c |
| **D75** | wallets.md | **broken:** [clients-3](bugs/bug-clients-3.md). Its tests passed. Fixed: gateway-4. Also fixed: [reads that never ended at a gateway with no history](bugs/bug-clients-gateway-with-no-history.md); [slow links that finished no large request](bugs/bug-clients-slow-links.md) | 0795c6c |
| **D76** | wallets.md | **broken:** [clients-3](bugs/bug-clients-3.md). Its tests passed. Also fixed: [reads that never ended at a gateway with no history](bugs/bug-clients-gateway-with-no-history.md) | 0795c6c |
| **D77** | sdk/typescript/README.md | held: its tests passed | 0795c6c |
| **D78** | operating.md; SECURITY.md | not checked | none |
| **D79** | SECURITY.md | **broken:** [storage-6](bugs/bug-storage-6.md), [finality-8](bugs/bug-finality-8.md), [pool-1](bugs/bug-pool-1.md). Its drills passed on 30d54e1. Fixed: gateway-1, finality-2. Fixed as far as this row goes: [operators-4](bugs/bug-operators-4.md). Also fixed: [full signers that filled others' disks](bugs/bug-storage-full-signers-and-a-waiting-change.md). Cost: dead gateways can fill the signers' disks, and payments then stop until they are back or unlisted | 0795c6c, by its known issues |

A row's checks can pass while it is broken: on 59b8f94 all 81 tests that the rows name passed, and at least 57 promises were broken.

## The outside check

It is an outside check, written from the documents by someone who wrote none of the code, and a later version of it is now [test/record](../test/record/README.md). It has its own
formats, replay, base chain and miner. It runs every node as its own process, with its own network namespace and ext4 disk, and records every
request and answer while it breaks them under load. Then it holds the record to the promises.

| On | Faults |
|---|---|
| A process | Killed, stopped or paused; running a tenth of the time; killed again and again while it starts; its key in a second process |
| A disk | A power cut that drops unsynced writes; frozen; full; wiped; an old copy; files removed, cut short or flipped; fsyncs that fail; a device that fails writes, which the kernel then serves from its cache, aimed at votes, heads, buckets, the base chain or a wallet's store, and beside a full disk |
| A virtual machine | Paused across changes of signers; restored from a snapshot with its memory |
| A clock | Up to 400 days ahead or behind, on some nodes or on all; stopped, as in a machine that sleeps or a paused VM |
| A system call | Any call on a file fails, is slow, reads wrongly or is where the power goes, in a node or a wallet; the same read fails on every node; bad sectors; no descriptors or inodes; short writes; a file system that turns read-only |
| An operator | Upgrades from an earlier commit under faults; `data` pieced together from several moments or nodes; a bucket that goes back, is unmounted, moved or shared; a second process on one folder; every `votes` deleted |
| The network | Lost packets and changed bytes; black holes, one-way cuts and refusals; connections reset, or forgotten for good; thin links |
| The base chain | Reorgs 1 to 5 deep; two level forks; withheld blocks; late bids; halted, down, or out of some nodes' reach |
| The signer set | New weights, a new least fee, a replaced signer, and three switches before any is anchored; every signer replaced while other nodes are paused |

A seed picks the network and the order of the *episodes*, each a few overlapping faults. Some episodes are played only by name. For example, `old_disks`
puts over 40% of the weight back on old disks at once, and `mix2` and `mix3` play two or three other episodes at once. In a mix, `flow`, `hand_off` and `sent_on` are not judged.

The check cannot see votes that reach no certificate or evidence, any lie but those of a key that runs twice, or whether the right producer led. It does not
play TLS, S3, Bitcoin, the TypeScript client, or 200 signers at full load. The drills and tests have those.

On 59b8f94, 48 runs came to a verdict. They held 5,887 faults, 27,022 blocks, 4,832,999 transfers and 3,678,300 answers.

## The runs

The newest runs come first. A † marks a later version of the check, which has more episodes, also checks the Go client's `Incoming` and statements,
and follows two changes of behaviour. The first version cannot play `dead_lanes` now that producers dial gateways, and it skips a switch if a signer that is behind declines to approve.
A ¶ marks the first version, mended so that it can play `dead_lanes`. A § marks that one with more episodes and clients: cuts that change several times a second, power cuts timed to a block,
gateways that start while they hear only part of the network, whole balances spent twice at once, disordered batches, pipelined requests, and most routes with no token.
On 5efd44d it also has gateways that wake into a cut, nodes that sleep through a switch, and switches amid full disks, power cuts and repeated reorgs.
A ‡ marks a program built with a copy of Go's runtime whose clocks the check can set. `--weights 200x` means 200 equal signers.
`LIGHT` means four signers, 300 ms blocks, 1 s base blocks, 60 transfers a second in batches, and a window of 1 MB. `--from` names the commit that founded the network.

### Runs on 0795c6c

These are all 17 runs of the outside check on this commit, several at a time on shared cores.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| 0795c6c | `952` | 131 | 724 | 62,681 | none |
| 0795c6c | `951` | 120 | 340 | 60,456 | none |
| 0795c6c | `956` | 103 | 353 | 59,359 | `flow`: **no block for 10.4 s, until the cut ended,** where 10 s is allowed. Only a producer that `twins` had convicted reached a quorum. It was passed over until every other had failed, and 0.1 s after it then got its turn, a new election began that lap again. The cores had idle time, and nothing was lost. See D20 |
| 0795c6c | `953` | 114 | 596 | 103,051 | none |
| 0795c6c | `955` | 101 | 748 | 83,470 | none. It skipped 1 of its switches |
| 0795c6c | `954` | 110 | 113 | 111,017 | none |
| 0795c6c | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 511 | 44,587 | none |
| 0795c6c | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 338 | 27,312 | none |
| 0795c6c | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` ¶ | 10 | 484 | 34,822 | none |
| 0795c6c | `1 --for 0 --episodes old_disks` | 11 | 20 | 4,099 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 0795c6c | `965 --for 0 --weights 10,10,10,10,10,10,10 --block-interval 500ms --base-interval 3s --uplink 50mbit --bulk 100 --episodes links,links,links,links,links` | 56 | 150 | 5,390 | none |
| 0795c6c | `967 --for 0 --weights 10,10,10,10,10,10,10 --block-interval 500ms --base-interval 3s --uplink 50mbit --bulk 100 --episodes links,links,links,links,links` | 56 | 148 | 5,572 | none |
| 0795c6c | `963 --for 0 --weights 10,10,10,10,10,10,10 --block-interval 500ms --base-interval 3s --uplink 50mbit --bulk 100 --episodes twins,links,links,links,links` | 53 | 155 | 5,892 | none |
| 0795c6c | `961 --for 0 --weights 10,10,10,10,10,10,10 --block-interval 500ms --base-interval 3s --uplink 50mbit --bulk 100 --episodes twins,links,links,links,links` | 50 | 148 | 5,830 | none |
| 0795c6c | `966 --for 0 --weights 10,10,10,10,10,10,10 --block-interval 500ms --base-interval 3s --uplink 50mbit --bulk 100 --episodes links,links,links,links,links` | 59 | 159 | 5,702 | none |
| 0795c6c | `964 --for 0 --weights 10,10,10,10,10,10,10 --block-interval 500ms --base-interval 3s --uplink 50mbit --bulk 100 --episodes twins,links,links,links,links` | 54 | 138 | 5,331 | `flow`: **no block for 10.3 s, until the cut ended.** Again the convicted producer was the one that reached a quorum. This time it got no turn, since those of the other two took 4.5 and 5.8 s. Probably their timeouts had doubled, which a convicted producer does not prevent. Seeds 961 to 967 were played to diagnose 956. In their 6 cuts that favoured a convicted producer, the longest gap was 4.5 to 10.3 s. In the other 25 it was at most 4.5 s |
| 0795c6c | `962 --for 0 --weights 10,10,10,10,10,10,10 --block-interval 500ms --base-interval 3s --uplink 50mbit --bulk 100 --episodes twins,links,links,links,links` | 54 | 168 | 7,151 | none |

- Every test that a row names: passed.
- `make promises-few SEED=9402`: passed.
- `make promises-floods SEED=9402`: passed.
- `make promises-mishaps SEED=9402`: passed.
- `make promises-tellers SEED=9402`: passed.
- `make promises-wallets SEED=9402`: passed.
- `make test-sdk`: passed.
- `test/outside/acceptance`: passed.

### Runs on 5efd44d

These are all 22 runs of the outside check on this commit, several at a time on shared cores.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| 5efd44d | `902` | 81 | 624 | 63,260 | none |
| 5efd44d | `901` | 72 | 338 | 114,412 | none |
| 5efd44d | `903` | 103 | 568 | 78,251 | none. It skipped 1 of its switches |
| 5efd44d | `904` | 79 | 111 | 105,288 | none |
| 5efd44d | `906` | 102 | 259 | 42,084 | none |
| 5efd44d | `905` | 98 | 726 | 62,976 | none |
| 5efd44d | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` ¶ | 10 | 503 | 33,392 | none |
| 5efd44d | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 531 | 45,747 | none |
| 5efd44d | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 366 | 29,457 | none |
| 5efd44d | `1 --for 0 --episodes old_disks` | 11 | 20 | 4,098 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 5efd44d | `912 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 300ms --weights 25,25,25,25 --episodes calm,switch_aimed,switch_flap,rotate_churn,switch_full,aimed_churn,full_power,switch_aimed` § | 235 | 311 | 11,965 | none |
| 5efd44d | `913 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 100ms --weights 70,30 --gateways 2 --history-window 1MB --trace-blocks 40 --episodes calm,wake_island,full_power,naps_churn,switch_flap,wake_cut,rotate_churn,switch_full,naps_flap` § | 133 | 1,154 | 14,103 | none |
| 5efd44d | `911 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 200ms --weights 29,29,21,21 --episodes calm,wake_cut,naps,wake_island,naps_churn,wake_cut,naps_flap,wake_island,wake_cut` § | 83 | 768 | 13,128 | none |
| 5efd44d | `914 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 500ms --weights 30,30,30,10 --episodes calm,wake_island,switch_full,naps_flap,aimed_churn,wake_island,switch_flap,wake_cut` § | 150 | 276 | 11,324 | none |
| 5efd44d | `916 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 100ms --weights 29,29,21,21 --history-window 1MB --episodes calm,base_churn,switch_full,refill,wake_island,gateway_disks,switch_aimed,all_signers,naps` § | 105 | 936 | 14,572 | none |
| 5efd44d | `915 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 200ms --weights 22,18,15,14,12,10,9 --episodes calm,rotate_churn,wake_island,switch_aimed,naps_churn,switch_flap,full_power` § | 167 | 531 | 12,486 | none |
| 5efd44d | `922 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 50ms --weights 69,31 --history-window 1MB --trace-blocks 40 --episodes calm,switch_full,aimed_churn,wake_island,full_power,switch_aimed,naps_flap,disaster,switch_flap,full_power` § | 196 | 997 | 12,818 | none |
| 5efd44d | `923 --for 0 --bulk 500 --base-interval 2s --idle-accounts 0 --their-base=false --block-interval 500ms --weights 29,29,21,21 --small-blocks=true --episodes calm,flood,switch_flap,flood,aimed_churn,twins,wake_island,replace,naps_flap` § | 141 | 293 | 79,008 | none |
| 5efd44d | `921 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=true --block-interval 200ms --weights 29,29,21,21 --episodes calm,wake_island,switch_aimed,naps_churn,full_power,switch_flap,wake_cut,rotate_churn,mix,mix` § | 179 | 612 | 12,377 | none |
| 5efd44d | `931 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 200ms --weights 1 --gateways 1 --buckets-in-data=false --episodes calm,naps,switch_full,aimed_churn,full_power,switch_aimed,naps_churn,switch_flap,full_power,naps_flap` § | 152 | 478 | 9,560 | none |
| 5efd44d | `933 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 100ms --weights 29,29,21,21 --history-window 1MB --trace-blocks 40 --episodes calm,switches,wake_island,twins,switch_aimed,disaster,wake_cut,replace,rotate_churn,switch_full` § | 127 | 823 | 14,084 | none |
| 5efd44d | `932 --for 0 --bulk 60 --base-interval 1s --idle-accounts 0 --their-base=false --block-interval 1s --weights 10,10,10,10,10,10,10,10,10,10 --gateways 4 --episodes calm,wake_island,wake_cut,switch_flap,rotate_churn,naps_flap,switch_full,wake_island` § | 165 | 158 | 11,478 | none |

- Every test that a row names: passed.
- `make promises-few SEED=9401`: passed.
- `make promises-floods SEED=9401`: passed.
- `make promises-mishaps SEED=9401`: passed.
- `make promises-tellers SEED=9401`: passed.
- `make promises-wallets SEED=9401`: passed.
- `make test-sdk`: passed.
- `test/outside/acceptance`: passed.

### Runs on 2642e98

These are all 10 runs of the outside check on this commit, several at a time on shared cores.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| 2642e98 | `852` | 93 | 426 | 53,866 | none |
| 2642e98 | `853` | 86 | 458 | 50,023 | none |
| 2642e98 | `856` | 89 | 348 | 59,417 | none |
| 2642e98 | `855` | 123 | 590 | 70,651 | none |
| 2642e98 | `851` | 72 | 346 | 86,715 | none |
| 2642e98 | `854` | 69 | 120 | 134,483 | none |
| 2642e98 | `1 --for 0 --episodes old_disks` | 11 | 20 | 3,061 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 2642e98 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` ¶ | 10 | 464 | 29,530 | none |
| 2642e98 | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 499 | 40,533 | none |
| 2642e98 | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 392 | 29,798 | none |

- Every test that a row names: passed.
- `make promises-few SEED=9304`: passed.
- `make promises-floods SEED=9304`: passed.
- `make promises-mishaps SEED=9304`: passed.
- `make promises-tellers SEED=9304`: passed.
- `make promises-wallets SEED=9304`: passed.
- `make test-sdk`: passed.
- `test/outside/acceptance`: passed.

### Runs on f61905a

These are all 16 runs of the outside check on this commit, several at a time on shared cores.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| f61905a | `823` | 96 | 528 | 94,775 | none |
| f61905a | `822` | 133 | 612 | 87,467 | none |
| f61905a | `821` | 131 | 363 | 105,694 | none |
| f61905a | `824` | 74 | 117 | 96,279 | none |
| f61905a | `826` | 97 | 370 | 60,640 | none |
| f61905a | `825` | 90 | 675 | 57,798 | none. It skipped 1 of its switches |
| f61905a | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` ¶ | 10 | 509 | 33,544 | none |
| f61905a | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 525 | 45,750 | none |
| f61905a | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 391 | 28,973 | none |
| f61905a | `1 --for 0 --episodes old_disks` | 11 | 20 | 3,769 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| f61905a | `832 --for 0 --bulk 60 --base-interval 1s --block-interval 300ms --weights 25,25,25,25 --episodes calm,switches,term_all,aimed,replace,disaster,rotate,switch,blackout,all_signers,flap` § | 150 | 369 | 14,196 | none |
| f61905a | `831 --for 0 --bulk 60 --base-interval 1s --block-interval 200ms --weights 29,29,21,21 --episodes calm,base_apart,blind_start,base_apart,blind_start,base_apart,no_base,old_gateway,lonely_gateway,half_cut` § | 35 | 937 | 27,001 | none |
| f61905a | `833 --for 0 --bulk 60 --base-interval 1s --block-interval 300ms --weights 29,29,21,21 --episodes calm,mix,mix,mix,mix,mix,mix,mix` § | 250 | 307 | 9,794 | none |
| f61905a | `834 --for 0 --bulk 60 --base-interval 1s --block-interval 100ms --weights 70,30 --gateways 2 --episodes calm,blind_start,aimed,base_apart,flap,chase,blind_start,gateway_disks` § | 73 | 958 | 16,382 | none |
| f61905a | `835 --for 0 --bulk 60 --base-interval 1s --block-interval 100ms --weights 29,29,21,21 --history-window 1MB --trace-blocks 40 --episodes calm,refill,gateway_disks,switches,refill,disaster,gateway_disks,twins,refill,all_signers` § | 74 | 943 | 18,029 | none |
| f61905a | `840 --for 0 --bulk 60 --base-interval 1s --block-interval 300ms --weights 30,30,30,10 --their-base=true --episodes calm,base_apart,blackout,mix,aimed,no_base,storm,blind_start` § | 104 | 358 | 13,332 | none |

- Every test that a row names: passed.
- `make promises-few SEED=9303`: passed.
- `make promises-floods SEED=9303`: passed.
- `make promises-mishaps SEED=9303`: passed.
- `make promises-tellers SEED=9303`: passed.
- `make promises-wallets SEED=9303`: passed.
- `make test-sdk`: passed.
- `test/outside/acceptance`: passed.

### Runs on 30d54e1

These are all 21 runs of the outside check on this commit, several at a time on shared cores.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| 30d54e1 | `801` | 123 | 338 | 59,098 | none |
| 30d54e1 | `802` | 93 | 680 | 57,120 | none |
| 30d54e1 | `803` | 112 | 535 | 64,393 | `resume`: blocks resumed 13.0 s after `all_signers`, where 10.3 s was allowed. The quorum had to wait for signers that fetched a snapshot and replayed 106 blocks, while five runs shared eight cores. With cores to spare, a later run of this seed took 2.6 s |
| 30d54e1 | `811 --for 0 --bulk 100 --block-interval 300ms --base-interval 1s --weights 29,29,21,21 --episodes calm,flap,aimed,chase,rotate,blind_start,base_apart,term_all` § | 107 | 349 | 17,220 | none |
| 30d54e1 | `804` | 64 | 122 | 99,696 | none |
| 30d54e1 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` |  | |  | no verdict: the first version of the check cannot play `dead_lanes`, and crashed. The same command follows with a ¶ |
| 30d54e1 | `805` | 112 | 504 | 44,610 | none |
| 30d54e1 | `806` | 87 | 351 | 78,595 | `resume`: blocks resumed 12.3 s after `disaster`, where 10.5 s was allowed. 5 s was the wait for a missing witness (see D2), and then the producers were still replaying blocks, on cores with no idle time. With cores to spare, a later run of this seed took 6.1 s |
| 30d54e1 | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 516 | 45,305 | none |
| 30d54e1 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` ¶ | 10 | 494 | 33,588 | none |
| 30d54e1 | `1 --for 0 --episodes old_disks` | 11 | 20 | 4,000 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 30d54e1 | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 365 | 27,942 | none |
| 30d54e1 | `806 --for 100s` | 57 | 245 | 40,368 | none |
| 30d54e1 | `812 --for 0 --bulk 60 --block-interval 200ms --base-interval 1s --weights 70,30 --gateways 2 --episodes calm,aimed,blind_start,flap,base_apart,rotate,blind_start,term_all,chase,base_apart` § | 100 | 636 | 17,334 | none |
| 30d54e1 | `803` | 126 | 507 | 70,360 | none |
| 30d54e1 | `813 --for 0 --bulk 60 --block-interval 300ms --base-interval 1s --weights 29,29,21,21 --episodes mix,mix,mix,mix` § | 54 | 250 | 6,190 | none |
| 30d54e1 | `814 --for 0 --bulk 60 --base-interval 1s --block-interval 200ms --weights 1 --gateways 1 --buckets-in-data=false --episodes calm,aimed,blackout,term_all,chase,base_apart,flap,gateway_disks,switches,suspend` § | 85 | 473 | 14,287 | none |
| 30d54e1 | `815 --for 0 --bulk 60 --base-interval 1s --block-interval 200ms --weights 29,29,21,21 --trace-blocks 40 --episodes calm,base_apart,blind_start,base_apart,blind_start,base_apart,blind_start,no_base,old_gateway` § | 38 | 886 | 22,190 | none |
| 30d54e1 | `816 --for 0 --bulk 60 --base-interval 1s --block-interval 50ms --weights 69,31 --episodes calm,aimed,rotate,blind_start,flap,term_all,base_apart,chase,all_signers` § | 91 | 1,032 | 14,120 | none |
| 30d54e1 | `819 --for 0 --bulk 60 --base-interval 1s --block-interval 300ms --weights 25,25,25,25 --episodes calm,mix,switches,mix,replace,mix,term_all,mix` § | 116 | 409 | 12,711 | none |
| 30d54e1 | `818 --for 0 --bulk 60 --base-interval 1s --block-interval 1s --weights 30,30,30,10 --episodes mix,mix,mix,mix,mix,mix` § | 132 | 106 | 8,238 | none |

- Every test that a row names: passed.
- `go test -run TestEveryDrillKeepsThePromises`: 33 of the 34 drills that the rows name passed, at their small size, where times fail nothing. `lost-gateways` was skipped, since it needs an S3 server.
- `make promises-few SEED=9302`: passed.
- `make promises-floods SEED=9302`: passed.
- `make promises-mishaps SEED=9302`: passed.
- `make promises-tellers SEED=9302`: passed.
- `make promises-wallets SEED=9302`: passed.
- `make test-sdk`: passed.
- `test/outside/acceptance`: passed.

### Runs from 69bf07d to e539f10

These 49 runs were made while further fixes came in.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| 69bf07d | `701` | 115 | 333 | 109,066 | none |
| 69bf07d | `702` | 150 | 772 | 96,226 | none |
| 69bf07d | `703` | 117 | 568 | 105,515 | none |
| 69bf07d | `711 LIGHT --episodes sys_fail,sys_fail_reads_live` † | 9 | 243 | 6,652 | none |
| 69bf07d | `704` | 46 | 106 | 111,469 | none |
| 69bf07d | `705` | 79 | 588 | 51,800 | none |
| 69bf07d | `706` | 86 | 347 | 54,074 | `resume`: blocks resumed 11.2 s after `disaster`, where 10.5 s was allowed. 5 s was the wait for a missing witness, and four runs shared four cores, which had no idle time. A later run of this seed played that episode three times beside two other runs, and took 7.4 s at worst |
| 69bf07d | `712 LIGHT --episodes sys_flip,sys_flip_live,sys_cut,sys_cut_all,sys_fail_reads_all` † | 57 | 394 | 9,992 | none |
| 69bf07d | `713 LIGHT --episodes patchwork,calm,foreign,patchwork,foreign,patchwork,foreign,term_in_start,second_process` † | 65 | 301 | 9,165 | none |
| 69bf07d | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 456 | 40,618 | none |
| 69bf07d | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` |  | |  | no verdict: the first version of the check cannot play `dead_lanes`, and crashed. The same command follows with a † |
| 69bf07d | `1 --for 0 --episodes old_disks` | 11 | 23 | 3,456 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 69bf07d | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 395 | 28,435 | none |
| 69bf07d | `714 LIGHT --episodes no_files,short_writes,no_inodes,read_only,lossy,garbled,give_up` † | 62 | 422 | 11,383 | none |
| 69bf07d | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 449 | 31,256 | none |
| 69bf07d | `715 LIGHT --episodes calm,bucket_back,bucket_away,bucket_back,reconfigure,bucket_back,reconfigure` † | 17 | 504 | 15,954 | none |
| 69bf07d | `716 LIGHT --episodes sys_once_bodies1,sys_once_heads1,sys_once_bodies2,sys_once_heads2,sys_once_bodies3,sys_once_heads3,sys_once_bodies4,sys_once_heads4` † | 30 | 43 | 1,406 | `resume`, `rejoin`, `alarm`: **one read failed once on every node as it started, and all halted with `heads_withheld`,** though their disks were sound. Each kept the scan that the failure had spoiled. [Fixed](bugs/bug-storage-read-that-fails-once.md) |
| 69bf07d | `717 LIGHT --episodes sys_wallet,twin_gateway` † |  | |  | no verdict: the check's fault for the wallet hit the check itself |
| 69bf07d | `718 LIGHT --their-base=true --episodes sys_base_fail,sys_base_cut,base_rot,sys_base_flip` † | 8 | 995 | 24,866 | `rejoin`, `hang`: mistakes of the check. Four times it missed that the base role had rightly refused a flipped bit, and waited for a gateway while that role was down. Then its priority was lowered to make room for `tellers`, and it starved. It was not played again |
| 69bf07d | `719 LIGHT --block-interval 100ms --episodes calm,sys_custody_fail,sys_custody_cut` † | 14 | 1,014 | 7,683 | none |
| 69bf07d | `722 LIGHT --for 150s --episodes sys_once_bodies2,sys_once_heads2,sys_once_bodies3,sys_once_any,sys_once_heads2,sys_once_any,sys_once_any` † | 130 | 202 | 4,372 | `resume`, `alarm`: the same failed read, in bodies and in heads. A second restart brought every block back. [Fixed](bugs/bug-storage-read-that-fails-once.md) |
| 69bf07d | `723 LIGHT --block-interval 100ms --episodes calm,calm,calm,sys_no_snapshots` † | 20 | 351 | 5,614 | `resume`: every node was out of file descriptors as it opened its snapshots, took them for damaged, and stayed at block 0 until another restart. Nothing was lost. Fixed in 1336a2b |
| 69bf07d | `720 LIGHT --shared-bucket --block-interval 150ms --episodes calm,sys_fail,bucket_away,bucket_back,sys_slow_live,sys_custody_fail` † | 18 | 1,010 | 14,988 | none |
| 69bf07d | `721 LIGHT --episodes sys_slow,sys_slow_all,sys_fail_all,sys_flip_all` † | 69 | 247 | 5,171 | none |
| 9dac50f | `717 LIGHT --episodes twin_gateway,sys_wallet` † |  | |  | no verdict: **`send` paid nine orders twice,** after a page of its store was read as zeros, which it took for a torn last line. The check then crashed, since it did not know that wallet's key. Once that was mended, the saved record broke nothing else. [Fixed](bugs/bug-clients-blanked-store.md) in e48f121 |
| 9dac50f | `724 LIGHT --from 69bf07d --episodes calm,sys_upgrade_fail_reads,calm` † | 30 | 193 | 5,161 | none |
| 9dac50f | `716 LIGHT --episodes sys_once_bodies1,sys_once_heads1,sys_once_bodies2,sys_once_heads2,sys_once_bodies3,sys_once_heads3,sys_once_bodies4` † | 70 | 131 | 3,309 | none |
| 9dac50f | `729 LIGHT --block-interval 200ms --episodes calm,sys_sectors_blocks,sys_sectors,sys_sectors_blocks,sys_sectors,sys_sectors_blocks,sys_sectors` † | 30 | 504 | 10,641 | `alive`: a bad sector in the tracker's checkpoint stopped a node at every start. Fixed in 302a5d2 |
| 9dac50f | `725 LIGHT --from 69bf07d --episodes calm,sys_upgrade_full` † | 30 | 138 | 2,665 | none |
| 9dac50f | `726 LIGHT --from 69bf07d --episodes calm,sys_upgrade_cut` † | 30 | 133 | 2,877 | none |
| 9dac50f | `727 LIGHT --episodes vm_restore_few,lonely_gateway,gateway_links,vm_pause_gateways,vm_restore_few,half_cut` † ‡ | 22 | 392 | 9,852 | `final_falls`: a gateway that was restored with its memory [took back `final`](bugs/bug-gateway-resumed-snapshot.md) seven times, with nothing cut off. Each such reply came after 5 s, and had `Quillway-Current: false`. Its height did not fall |
| 9dac50f | `706 --for 0 --episodes calm,disaster,disaster,disaster` | 32 | 122 | 17,156 | none |
| 9dac50f | `728 LIGHT --from 69bf07d --episodes calm,sys_upgrade_fail,gateway_disks,refill,sys_old_over,patchwork,gateway_disks` † | 54 | 260 | 6,717 | none |
| 9dac50f | `730 LIGHT --episodes switch,calm,sys_sectors_small` † | 13 | 255 | 6,241 | `alive`: a bad sector in `data/finality/final` or `data/witness` stopped a node at every start. It still does, and since 302a5d2 the error says what to delete |
| 9dac50f | `731 LIGHT --block-interval 150ms --trace-blocks 40 --for 150s --episodes sys_fail+switches,sys_cut+partition,sys_slow+blackout,sys_fail_reads+all_signers,sys_cut+disaster,patchwork+no_quorum,sys_flip+no_base` † | 102 | 787 | 10,797 | none |
| 9dac50f | `732 LIGHT --block-interval 100ms --trace-blocks 40 --buckets-in-data=true --episodes calm,calm,calm,patchwork,foreign,sys_sectors_blocks,patchwork,foreign,sys_flip,patchwork,sys_fail_reads` † | 52 | 1,107 | 17,502 | none |
| 2eee7c8 | `707` | 83 | 753 | 92,438 | none |
| 2eee7c8 | `733 LIGHT --episodes cold_no_signer,cold_no_gateway,cold_old,cold_old_empty,give_up,all_signers` † | 62 | 128 | 2,971 | none |
| 2eee7c8 | `734 LIGHT --block-interval 200ms --episodes calm,calm,sys_once_bodies5,sys_once_heads5,sys_once_bodies6,sys_once_any,sys_once_any,sys_once_any,sys_once_any,sys_once_any` † | 80 | 432 | 9,072 | none |
| 2eee7c8 | `708` | 123 | 518 | 106,937 | none |
| 302a5d2 | `735 LIGHT --episodes sys_outage_bodies,sys_outage_bodies` † | 20 | 21 | 578 | `resume`, `rejoin`: **confirmed blocks were lost for good.** Every read of the bodies failed for half a second as the nodes started, on sound disks. Each replaced its newest file with a copy of what it could read, which was nothing. [Fixed](bugs/bug-storage-disk-away-at-a-start.md) in 0c40af3 |
| 302a5d2 | `723 LIGHT --block-interval 100ms --episodes calm,calm,calm,sys_no_snapshots,sys_sectors,sys_once_bodies5,sys_once_heads5,sys_once_bodies6,sys_once_any,sys_once_any,sys_once_any,sys_once_any,sys_sectors_blocks` † | 90 | 895 | 14,814 | none. This repeats the faults of the failed reads and the bad sectors, after their fixes |
| 302a5d2 | `736 LIGHT --episodes calm,sys_outage_heads` † | 20 | 79 | 2,705 | `resume`, `rejoin`: the same with heads |
| 3f17325 | `737 LIGHT --their-base=true --episodes sys_base_flip,sys_base_fail_reads,sys_custody_flip,sys_slow_live` † | 12 | 513 | 14,685 | none |
| 3f17325 | `709` | 94 | 113 | 88,520 | none |
| 0c40af3 | `738 LIGHT --from 69bf07d --episodes calm,sys_upgrade_cut,sys_old_over` † | 32 | 189 | 3,844 | none |
| 0c40af3 | `735 LIGHT --episodes sys_outage_bodies,sys_outage_heads,calm,sys_outage_heads,sys_outage_bodies` † | 40 | 161 | 2,653 | `alive`: a signer twice refused to start while its reads failed, as it now should, but later than the 1 s that the episode allows for that. No block was lost in four outages |
| e539f10 | `717 LIGHT --episodes sys_wallet` † | 0 | 111 | 2,060 | none. It proves little: after three orders `send` asked for a `--ref`, which the episode did not give |
| e539f10 | `717 LIGHT --episodes sys_wallet` † | 0 | 303 | 9,517 | none. Each of 85 orders and payouts was paid once |

- `make check-promises SEED=9301`, on 69bf07d: passed.
- Every test that a row names, on 302a5d2: passed.
- `test/outside/acceptance`, on 302a5d2: passed.
- `make promises-mishaps SEED=9301`, on 919448e: passed.

A restore with memory is played without a hypervisor. The node is paused with its clocks, and a second process runs at its address on a block copy of its disk. Then that one ends, and the first goes on.

### Runs after 2561d64

These 97 runs were made while further fixes came in.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| 1541fc6 | `401` | 113 | 296 | 48,060 | `resume`: seven signers replayed 160 blocks each on starved cores, and blocks resumed after 14 s. The last run of this seed plays that episode on free cores, where it took 1.6 s |
| 1541fc6 | `402` | 105 | 737 | 81,230 | none |
| 1541fc6 | `403` | 108 | 516 | 61,085 | none. It skipped 2 of its switches |
| 1541fc6 | `501 --for 0 --block-interval 300ms --bulk 100 --episodes bad_writes_few,bad_writes_signers,bad_writes_all,bad_writes_all,fsync_few,fsync_all,fsync_all,bad_writes_all` † | 185 | 219 | 6,499 | none |
| 1541fc6 | `502 --for 0 --block-interval 300ms --bulk 100 --episodes clock_few,clock_restart,clock_producers,clock_all_behind,clock_few,clock_restart,sleep_rest,sleep_gateways` † ‡ |  | |  | no verdict: the program with settable clocks was not built yet |
| 1541fc6 | `503 --for 0 --block-interval 300ms --bulk 100 --episodes pause_in_switch,pause_over_replace,pause_in_switch,pause_over_new_set,pause_in_switch` † | 35 | 560 | 10,428 | none |
| 1541fc6 | `404` | 112 | 90 | 62,014 | none |
| 8094276 | `502 --for 0 --block-interval 300ms --bulk 100 --episodes clock_few,clock_restart,clock_producers,clock_all_behind,clock_few,clock_restart,sleep_rest,sleep_gateways` † ‡ | 16 | 476 | 16,844 | none |
| 8094276 | `505 --for 0 --block-interval 300ms --bulk 300 --weights 29,29,21,21 --episodes bad_writes_once,bad_writes_once,bad_writes_once` † | 60 | 132 | 7,158 | none |
| 8094276 | `1 --for 0 --episodes old_disks` | 11 | 20 | 4,101 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 8094276 | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 369 | 27,426 | none |
| 8094276 | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 515 | 43,026 | none |
| 8094276 | `506 --for 0 --block-interval 300ms --bulk 100 --episodes clock_cut_gateway,vm_pause_gateways,clock_cut_gateway,clock_any,clock_any` † ‡ | 7 | 343 | 5,771 | `stale`: a gateway whose clocks had both stood still gave old balances as it woke. Fixed since |
| 8094276 | `510 --for 60s --block-interval 300ms --bulk 300 --weights 29,29,21,21 --episodes bad_writes_once` † | 120 | 224 | 15,285 | none |
| 8094276 | `507 --for 0 --block-interval 300ms --bulk 100 --episodes clock_all_ahead,lonely_gateway,hand_off,cold,stall_reads,gateway_disks,partition,switch,sleep_gateways` † ‡ | 42 | 347 | 7,459 | none |
| 2164e10 | `508 --for 3m --block-interval 300ms --bulk 100 --episodes mix2,mix3` † | 162 | 402 | 13,085 | none |
| 2164e10 | `509 --for 3m --block-interval 300ms --bulk 100 --episodes mix_clock` † ‡ | 96 | 518 | 15,739 | none |
| 2164e10 | `511 --for 50s --block-interval 1s --bulk 200 --weights 29,29,21,21 --episodes bad_writes_but_producer` † | 20 | 14 | 1,854 | `resume`, `rejoin`, `alarm`: **a confirmed block was lost,** since it was trusted after its fsync had failed. Fixed since |
| 2164e10 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 470 | 30,568 | none |
| 2164e10 | `405` | 142 | 729 | 63,646 | none |
| 2164e10 | `406` | 122 | 354 | 71,349 | none. It skipped 1 of its switches |
| 2164e10 | `512 --for 0 --weights 44x --block-interval 2s --base-interval 5s --bulk 20 --episodes hand_off,twins,cold` † | 60 | 54 | 1,878 | `resume`: 44 signers started on four busy cores, and blocks resumed after 14 s. A later run of this seed had four cores nearly to itself, and still used all of them for 4 s: blocks resumed after 6.5 s |
| 2164e10 | `513 --for 0 --weights 200x --block-interval 2s --base-interval 4s --bulk 20 --episodes hand_off,twins,reorg,cold` † | 217 | 60 | 2,591 | `resume`: 200 signers took up to 17 s to open their disks on busy cores. Blocks resumed after 24 s, which was 4 s after 70% were active |
| c04bf6c | `514 --for 0 --block-interval 200ms --bulk 100 --episodes cold_no_signer,cold_no_gateway,wiped_switch,cold_old,cold_old_paused,cold_old_switch,cold_old_empty,hand_off` † | 78 | 495 | 9,649 | none |
| c04bf6c | `515 --for 0 --block-interval 300ms --bulk 100 --episodes clock_late_gateway,clock_late_gateway` † ‡ | 2 | 297 | 3,168 | none |
| c5daec6 | `516 --for 0 --block-interval 300ms --bulk 100 --episodes clock_stay,hand_off,blackout,lonely_gateway,stall_reads,gateway_links,switch,disaster,no_base,suspend` † ‡ | 86 | 428 | 12,873 | none |
| fe28896 | `511 --for 50s --block-interval 1s --bulk 200 --weights 29,29,21,21 --episodes bad_writes_but_producer` † | 100 | 79 | 10,002 | none |
| 4ec450f | `518 --for 0 --block-interval 300ms --bulk 100 --history-window 1MB --episodes calm,eio,all_full,reserve,buckets_in_turn,all_full,fsync_all` † | 84 | 282 | 10,108 | none |
| cd805d5 | `517 --for 0 --block-interval 300ms --bulk 100 --history-window 1MB --episodes calm,bad_writes_refill,bad_writes_refill,bad_writes_refill,bad_writes_refill` † | 100 | 255 | 8,415 | none |
| cd805d5 | `519 --for 0 --block-interval 300ms --bulk 100 --episodes vm_pause_gateways,clock_cut_gateway,clock_few,clock_restart,clock_producers,clock_all_behind,clock_any,sleep_rest` † ‡ | 15 | 518 | 16,032 | `stale`: the same paused gateway, and it also said `not_found`. Fixed since |
| cd805d5 | `520 --for 3m --block-interval 300ms --bulk 100 --episodes mix2,mix3` † |  | |  | no verdict: a mistake crashed the check, after a signer whose disk had been filled stopped later than the 1 s that the check allows. The logs were lost |
| 2c05388 | `519 --for 0 --block-interval 300ms --bulk 100 --episodes vm_pause_gateways,vm_pause_gateways,sleep_gateways,stall_reads,clock_late_gateway,late_side,sleepy_side` † ‡ | 18 | 498 | 8,729 | `flow`: in `stall_reads` the stall began after the signers had signed the next block, so reads with no token were refused until it ended: see D70 |
| f095958 | `520 --for 200s --block-interval 300ms --bulk 100 --episodes mix2,mix3` † | 164 | 392 | 13,643 | none |
| d96e938 | `407` | 97 | 715 | 64,496 | none. It skipped 1 of its switches |
| 8708cc2 | `408` | 96 | 425 | 54,174 | none |
| 8708cc2 | `521 --for 0 --block-interval 300ms --bulk 100 --episodes pause_in_switch,pause_over_replace,cold_old_empty,cold_no_signer,mix3` † | 63 | 384 | 7,821 | none |
| 94edca8 | `522 --for 0 --block-interval 300ms --bulk 100 --episodes mix_clock,bad_writes_but_producer,mix_clock,vm_pause_gateways,mix_clock` † ‡ | 57 | 309 | 6,380 | none |
| 1541fc6 | `401 --for 0 --episodes calm,calm,calm,calm,calm,all_signers` | 10 | 250 | 50,440 | none |
| e1a491b | `512 --for 0 --weights 44x --block-interval 2s --base-interval 5s --bulk 20 --episodes hand_off,twins,cold` † | 60 | 48 | 1,727 | none |
| 1342859 | `531 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes list,aimed_votes,aimed_journal,aimed_guard,aimed_heads,aimed_votes_full,aimed_bodies_full,bad_writes_full,aimed_rest` † | 158 | 311 | 11,242 | none. After `aimed_rest`, each node trusted bytes of its copy of the base chain that the disk had never saved. Fixed since. In `bad_writes_full` no write failed, by a mistake of the check |
| 1342859 | `532 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes vm_restore_few,vm_restore_few,vm_restore_side,vm_restore_quorum` † ‡ | 19 | 184 | 7,877 | `same_gateway`, `final_falls`, `stale`, `resume`, `rejoin`: **a gateway that was restored with its memory gave old answers with no token.** For about a second it gave an old status, and `anchored` for what it had called `final`. Restored beside over 30% of the weight and cut off with them, it gave old balances and `not_found`. Blocks then waited for `accept-lost-votes`, and the episode played no operator |
| 1342859 | `533 --for 0 --block-interval 300ms --bulk 100 --their-base=true --base-interval 1s --weights 29,29,21,21 --episodes aimed_wallet,aimed_base,bad_writes_base,bad_writes_base_full,aimed_base,bad_writes_base_full` † | 60 | 346 | 14,114 | none. In the `bad_writes` episodes no write failed, by a mistake of the check |
| 1342859 | `534 --for 0 --block-interval 300ms --bulk 100 --base-interval 1s --history-window 1MB --buckets-in-data=true --weights 29,29,21,21 --episodes calm,list,power_in_start,power_in_snapshot,power_in_upload,power_in_switch,power_in_switch,power_in_switch` † | 203 | 366 | 16,033 | none |
| 1342859 | `535 --for 0 --block-interval 300ms --bulk 100 --their-base=true --episodes vm_in_switch,vm_over_replace,vm_in_switch,vm_over_replace` † ‡ | 27 | 527 | 8,447 | none |
| 1342859 | `537 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes vm_restore_quorum` † ‡ | 11 | 123 | 2,533 | none |
| 1342859 | `538 --for 0 --block-interval 300ms --bulk 100 --base-interval 1s --weights 29,29,21,21 --episodes bad_writes_full,bad_writes_full,aimed_copy,aimed_copy` † | 80 | 238 | 7,219 | none. After the first `aimed_copy`, seven nodes trusted unsaved bytes of their copies of the base chain, which cost no right answer |
| 1342859 | `536 --for 0 --block-interval 200ms --base-interval 1s --bulk 500 --history-window 1MB --buckets-in-data=false --weights 29,29,21,21 --episodes calm,bad_writes_bucket,list,bad_writes_bucket` † | 26 | 459 | 45,124 | none |
| 1342859 | `539 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes vm_restore_quorum,vm_restore_quorum_cut` † ‡ | 23 | 91 | 4,261 | `one_chain`, `fresh`, `resume`, `rejoin`, `alarm`: **the chain forked, and confirmed blocks were replaced.** 79% of the weight and the producer were restored with their memory, and could reach nobody else for 4 s. A node that does not start asks no witness. The alarm `rival_chain` then halted the gateways. The same restore with no cut forked nothing |
| 1342859 | `451` | 106 | 345 | 106,761 | none. It skipped 1 of its switches |
| 1342859 | `452` | 119 | 763 | 74,836 | none. It skipped 1 of its switches |
| 1342859 | `540 --for 0 --block-interval 300ms --bulk 100 --their-base=true --base-interval 1s --weights 29,29,21,21 --episodes bad_writes_base,bad_writes_base_full,bad_writes_base` † | 36 | 118 | 2,777 | none |
| 04192d4 | `453 --for 15s` | 25 | 125 | 9,725 | none |
| 04192d4 | `454 --for 15s` | 6 | 36 | 34,395 | none |
| 04192d4 | `456 --for 15s` | 2 | 97 | 10,767 | none |
| 04192d4 | `455 --for 15s` | 30 | 190 | 11,718 | none |
| 04192d4 | `457 --for 15s` | 17 | 197 | 7,665 | none |
| 04192d4 | `458 --for 15s` | 17 | 159 | 11,638 | none |
| 04192d4 | `15 --for 0 --history-window 1MB --episodes calm` | 0 | 183 | 9,826 | none |
| 04192d4 | `465 --for 0 --block-interval 300ms --bulk 100 --episodes mix2` † | 26 | 89 | 933 | none |
| 04192d4 | `466 --for 0 --block-interval 300ms --bulk 100 --episodes cold_no_signer` † | 10 | 112 | 1,174 | none |
| 04192d4 | `469 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes aimed_votes` † | 20 | 165 | 1,818 | none |
| 04192d4 | `467 --for 0 --block-interval 300ms --bulk 100 --episodes clock_few` † ‡ | 0 | 138 | 2,617 | none |
| 04192d4 | `2 --for 0 --episodes half_cut` † | 1 | 220 | 11,031 | none |
| 04192d4 | `1 --for 0 --episodes old_disks` | 11 | 21 | 4,116 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| ff574a4 | `538 --for 0 --block-interval 300ms --bulk 100 --base-interval 1s --weights 29,29,21,21 --episodes aimed_rest,aimed_copy,aimed_rest` † | 61 | 170 | 4,164 | none. No node trusted bytes that its disk had not saved |
| 04192d4 | `463 --for 0 --block-interval 1s --bulk 200 --weights 29,29,21,21 --episodes bad_writes_but_producer` † | 20 | 39 | 2,850 | none |
| 04192d4 | `464 --for 0 --block-interval 300ms --bulk 100 --episodes pause_in_switch` † | 5 | 194 | 2,318 | none |
| 04192d4 | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 405 | 30,470 | none |
| 04192d4 | `470 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --base-interval 1s --history-window 1MB --buckets-in-data=true --episodes power_in_start` † | 80 | 74 | 1,053 | none |
| 04192d4 | `468 --for 0 --block-interval 300ms --bulk 100 --episodes vm_pause_gateways` † ‡ | 3 | 143 | 1,670 | none |
| 04192d4 | `471 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes vm_restore_few` † ‡ | 6 | 157 | 2,951 | `same_gateway`: a gateway that was restored with its memory [took back what it had shown](bugs/bug-gateway-resumed-snapshot.md) |
| ff574a4 | `541 --for 0 --block-interval 300ms --bulk 100 --base-interval 300ms --weights 29,29,21,21 --episodes bad_writes_copy,bad_writes_copy` † | 40 | 62 | 1,488 | none. No node trusted bytes that its disk had not saved |
| 459553d | `459` | 75 | 110 | 84,916 | none |
| 459553d | `460` | 139 | 691 | 62,626 | `resume`: **blocks resumed after 10.6 s,** once all four signers had lost `data` and every other node but one producer had lost power. The cores were not full: each signer waited 10 s before it took a snapshot, which then took under 30 ms. Each had waited 5 s for every anchor whose heads no peer had. [Fixed](bugs/bug-finality-wait-for-each-anchor.md) in 39e5e6c. It skipped 1 of its switches |
| 86ff3b2 | `601` | 104 | 393 | 94,240 | none |
| 86ff3b2 | `602` | 103 | 720 | 65,795 | none |
| 86ff3b2 | `604` | 68 | 93 | 59,423 | none |
| 86ff3b2 | `605` | 97 | 600 | 75,750 | none |
| 86ff3b2 | `603` | 115 | 480 | 56,237 | none |
| 86ff3b2 | `606` | 89 | 297 | 53,186 | none |
| 86ff3b2 | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 509 | 45,315 | none |
| 86ff3b2 | `613 --for 0 --block-interval 300ms --bulk 100 --episodes mix2,mix3,mix2,mix3,mix2` † | 79 | 207 | 6,007 | none |
| 86ff3b2 | `614 --for 0 --block-interval 300ms --bulk 100 --episodes cold_no_signer,cold_no_gateway,cold_old,cold_old_empty` † | 62 | 179 | 2,793 | none |
| 86ff3b2 | `617 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes aimed_votes,aimed_heads,aimed_bodies_full,aimed_rest,aimed_wallet` † | 79 | 257 | 9,010 | none. No node trusted bytes that its disk had not saved. In `aimed_bodies_full` only one node of nine stopped: the fault hits the files that exist, and it came just before block 64 began a new one |
| 86ff3b2 | `615 --for 0 --block-interval 300ms --bulk 100 --episodes clock_few,clock_restart,clock_cut_gateway,sleep_gateways,mix_clock` † ‡ | 22 | 326 | 8,291 | none |
| 86ff3b2 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 509 | 34,345 | none |
| 86ff3b2 | `1 --for 0 --episodes old_disks` | 11 | 20 | 3,891 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 86ff3b2 | `611 --for 50s --block-interval 1s --bulk 200 --weights 29,29,21,21 --episodes bad_writes_but_producer,bad_writes_once,fsync_all` † | 120 | 87 | 11,202 | none. Every node that was given a failed fsync in `fsync_all` stopped |
| 86ff3b2 | `612 --for 0 --block-interval 300ms --bulk 100 --episodes pause_in_switch,pause_over_replace,pause_over_new_set` † | 19 | 358 | 6,027 | none |
| 86ff3b2 | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 340 | 27,137 | none |
| 86ff3b2 | `618 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --base-interval 1s --history-window 1MB --buckets-in-data=true --episodes power_in_start,calm,power_in_snapshot,power_in_switch` † | 131 | 257 | 10,698 | none |
| 86ff3b2 | `616 --for 0 --block-interval 300ms --bulk 100 --episodes vm_pause_gateways,vm_in_switch` † ‡ | 9 | 182 | 2,959 | none |
| 86ff3b2 | `619 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes vm_restore_few` † ‡ | 6 | 196 | 2,857 | none. [The known issue](bugs/bug-gateway-resumed-snapshot.md) that this episode has shown before is still open, and its test still fails |
| 86ff3b2 | `620 --for 0 --weights 200x --block-interval 2s --base-interval 4s --bulk 20 --episodes hand_off,twins,reorg,cold` † | 217 | 58 | 2,546 | `resume`: **blocks resumed 27.8 s after a power cut of every node,** where 12 s was allowed. 200 signers started on 16 cores, with up to 1,000 threads waiting to run. They took up to 11 s to open their disks, and eight had not read the base chain after 20 s. Blocks resumed 2 s after 70% were active. A later run on 32 cores met the limit |
| 86ff3b2 | `460` | 142 | 689 | 66,747 | none. This seed had taken 10.6 s to resume after `all_signers` on 459553d, and now took 4.9 s. It skipped 1 of its switches |
| 86ff3b2 | `621 --for 0 --block-interval 300ms --bulk 100 --weights 29,29,21,21 --episodes aimed_bodies_full` † | 19 | 115 | 1,554 | none. All nine nodes stopped, and none trusted bytes that its disk had not saved |
| 86ff3b2 | `620 --for 0 --weights 200x --block-interval 2s --base-interval 4s --bulk 20 --episodes cold` † | 206 | 26 | 370 | none. Blocks resumed 10.0 s after a power cut of all 200 signers, where 12 s is allowed. It had 32 cores, which were full for about 7 s. So the misses of this episode on fewer cores came from the cores |

- `make check-promises SEED=9201`, on c04bf6c: three parts passed and **`tellers` failed.** 51 of 60 large requests got 503, where 200 or 429 was due. On starved cores the flood took about 20 s, and D60 assumes 15 s. The refusals' text was not kept.
- `make promises-tellers SEED=9201`, on 43db71c: passed. It was played to test that cause, with four cores to itself, and each flood took under 6 s.
- Every test that a row names, on 94edca8: no verdict. Files of Go's build cache vanished during the run, so nine packages did not build.
- Every test that a row names, on cd6681b: passed.
- `test/outside/acceptance`, on cd6681b: passed.
- `make promises-wallets SEED=1`, on 04192d4: passed.
- `make promises-few SEED=1`, on 04192d4: passed.
- `test/outside/acceptance`, on 04192d4: passed.
- Every test that a row names, on 04192d4: passed.
- `make promises-floods SEED=9202`, on 86ff3b2: passed.
- `make promises-wallets SEED=9202`, on 86ff3b2: passed.
- `make promises-few SEED=9202`, on 86ff3b2: passed.
- `make promises-tellers SEED=9202`, on 86ff3b2: passed.
- `test/outside/acceptance`, on 86ff3b2: passed.
- Every test that a row names, on 86ff3b2: passed.

### Runs on 2561d64

These 10 runs were made once the first 89 bugs were fixed.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| 2561d64 | `302` | 135 | 820 | 113,701 | none |
| 2561d64 | `301` | 89 | 386 | 117,340 | none |
| 2561d64 | `303` | 140 | 508 | 64,957 | none |
| 2561d64 | `304` | 80 | 94 | 66,686 | none |
| 2561d64 | `306` | 121 | 330 | 100,047 | none |
| 2561d64 | `305` | 116 | 610 | 78,151 | none |
| 2561d64 | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` | 3 | 498 | 45,085 | none |
| 2561d64 | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` | 10 | 352 | 27,562 | none |
| 2561d64 | `1 --for 0 --episodes old_disks` | 11 | 20 | 4,099 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 2561d64 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 467 | 32,934 | none |

That skipped one switch, with seed 303. On the same commit, `make check-promises SEED=9103` passed in all four parts, and so did `test/outside/acceptance` and every test that a row names.
Each was run once. The episodes that only the later version has were last played on earlier commits.

### Runs before 2561d64

These 59 runs were made while those fixes came in.

| Commit | Seed and options | Faults | Blocks | Transfers | Broken |
|---|---|---|---|---|---|
| b50ce53 | `101` | 109 | 320 | 83,583 | `stale`, `wait`, `reorg_told`: gateway-2, promises-5 and gateway-7, not yet fixed |
| b50ce53 | `102` | 110 | 760 | 102,730 | `stale`, `wait`, `reorg_told`: gateway-2, promises-5 and gateway-7, not yet fixed |
| bba1c7f | `1 --for 0 --episodes old_disks` † | 11 | 19 | 3,752 | `one_chain`, `replay`, `fresh`, `denied`, `caught_up`, `stale`, `resume`, `rejoin`, `alarm`, `rejected`, `balance`, `history`, `paid_once`: rules-1, not yet fixed |
| bba1c7f | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` † | 10 | 568 | 59,958 | `rejoin`: storage-1, not yet fixed |
| bba1c7f | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` † | 3 | 705 | 76,476 | `rejoin`: storage-2, not yet fixed |
| bba1c7f | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 719 | 28,026 | `final_falls`, `stale`, `sent_on`, `rejoin`: promises-3, gateway-2, promises-4 and promises-1, not yet fixed |
| 5910546 | `103` † | 123 | 473 | 109,696 | `stale`: gateway-2, not yet fixed |
| 5910546 | `104` † | 114 | 106 | 78,835 | `wait`: promises-5, not yet fixed |
| 86d9c04 | `201 --for 0 --block-interval 200ms --episodes cold_no_signer,cold_no_gateway,stall_reads,late_side,wiped_switch,cold_old,cold_old` † | 71 | 191 | 23,504 | `one_chain`, `replay`, `saved`, `fresh`, `denied`, `same_gateway`, `caught_up`, `stale`, `resume`, `rejoin`, `alarm`, `balance`, `paid_once`: rules-1, not yet fixed |
| 86d9c04 | `105` † | 149 | 833 | 84,818 | `wait`: promises-5, not yet fixed |
| a918539 | `106` † | 110 | 344 | 80,892 | `final_falls`, `stale`: promises-3 and gateway-2, not yet fixed |
| 51defb7 | `107` † | 116 | 631 | 102,325 | `sent_on`, `wait`: promises-4 and promises-5, not yet fixed |
| a8b9b50 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † |  | |  | no verdict: the check misread an address, and crashed |
| cd7fb9e | `202 --for 0 --block-interval 200ms --bulk 100 --episodes late_side,late_side,late_side,sleepy_side,sleepy_side,stall_reads,replace,switches,flood` † | 31 | 491 | 30,923 | none |
| 7354722 | `108` † | 115 | 494 | 105,465 | none |
| d980f3e | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 1,370 | 32,724 | `rejoin`: the check misread an address |
| 47a1432 | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` † | 10 | 343 | 26,903 | none |
| 47a1432 | `1 --for 0 --episodes old_disks` † | 11 | 20 | 4,101 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 5ca1e0b | `201 --for 0 --block-interval 200ms --episodes cold_no_signer,cold_no_gateway,wiped_switch,cold_old,cold_old,cold_old_switch,cold_old` † | 104 | 327 | 24,605 | none |
| 5ca1e0b | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` † | 3 | 489 | 44,640 | none |
| 5097887 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 536 | 33,650 | none |
| 5097887 | `204 --for 0 --block-interval 100ms --base-interval 1s --history-window 1MB --episodes calm,calm,buckets_in_turn,calm,buckets_in_turn,in_turn` † |  | |  | no verdict: a mistake in the episode crashed the check |
| 2d93fa9 | `109` † | 101 | 105 | 77,452 | none |
| 2d93fa9 | `110` † | 132 | 876 | 76,025 | none |
| 574534e | `204 --for 0 --block-interval 100ms --base-interval 1s --history-window 1MB --episodes calm,calm,buckets_in_turn,calm,buckets_in_turn,in_turn` † | 39 | 1,579 | 123,833 | none |
| 574534e | `206 --for 0 --block-interval 200ms --episodes cold_old_paused,cold_old_empty,cold_old_paused,cold_old_empty,cold_old_paused` † | 90 | 243 | 11,250 | none |
| 0cfd405 | `210 --for 0 --block-interval 200ms --history-window 1MB --episodes calm,eio,all_full,eio,reserve,eio,all_full,reserve` † | 70 | 490 | 40,808 | none |
| 42d0269 | `111` † | 104 | 349 | 60,859 | none |
| eb47b01 | `111` † | 94 | 324 | 57,358 | none |
| 5f29572 | `9 --for 0 --idle-accounts 0 --weights 10,10,10,10,10,10,10 --episodes thin_outage --uplink 20mbit` † | 3 | 47 | 74,028 | `resume`: promises-2, which is still open in part |
| 5f29572 | `112` † | 80 | 835 | 76,208 | none |
| a731dec | `221 --for 3m --block-interval 100ms --base-interval 1s --episodes disaster,switches,refill,replace,all_signers,storm,forgetful,twins,blackout,gateway_disks` † | 139 | 1,216 | 82,310 | none |
| a731dec | `113` † | 107 | 613 | 74,842 | none |
| a731dec | `114` † | 113 | 114 | 113,686 | none |
| a731dec | `115` † | 107 | 836 | 68,723 | none |
| 04d6be5 | `1 --for 0 --episodes old_disks` † | 11 | 20 | 3,889 | `resume`, `rejoin`: blocks wait for `accept-lost-votes`, and the episode plays no operator. Nothing forked |
| 04d6be5 | `12 --for 0 --weights 29,29,21,21 --episodes new_disks` † | 10 | 407 | 31,516 | none |
| 04d6be5 | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways` † | 3 | 496 | 42,657 | none |
| 04d6be5 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 459 | 31,210 | none |
| 04d6be5 | `9 --for 0 --idle-accounts 0 --weights 10,10,10,10,10,10,10 --episodes thin_outage --uplink 100mbit` † | 3 | 33 | 89,503 | none |
| d8e2395 | `116` † | 105 | 364 | 87,503 | none |
| d8e2395 | `117` † | 87 | 761 | 87,401 | none |
| 582981e | `118` † | 116 | 575 | 77,315 | none |
| 582981e | `207 --for 0 --block-interval 200ms --episodes cold_no_signer,cold_no_gateway,wiped_switch,cold_old,cold_old_paused,cold_old_switch,cold_old_empty,hand_off` † | 107 | 442 | 36,885 | `proof`: a bundle built across a switch, fixed since |
| 77ad7dd | `119` † | 87 | 129 | 139,306 | none |
| 77ad7dd | `208 --for 0 --block-interval 200ms --episodes cold_no_signer,cold_no_gateway,wiped_switch,cold_old,cold_old_paused,cold_old_switch,cold_old_empty,hand_off` † | 78 | 362 | 32,179 | none |
| 5c02214 | `120` | 108 | 841 | 118,257 | none |
| 5c02214 | `211 --for 0 --block-interval 200ms --history-window 1MB --episodes calm,eio,all_full,reserve,buckets_in_turn,in_turn,stall_reads,late_side,sleepy_side` † | 47 | 624 | 55,089 | none |
| 6a6aa3d | `121` | 108 | 334 | 107,184 | none |
| 6a6aa3d | `222 --for 2m --block-interval 100ms --base-interval 1s --episodes disaster,switches,refill,replace,all_signers,storm,forgetful,twins,blackout,gateway_disks` † | 115 | 1,041 | 56,646 | none |
| 19fea3b | `122` | 88 | 809 | 112,011 | none |
| d84fb89 | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` † | 10 | 500 | 34,468 | none |
| d79c365 | `123` | 104 | 487 | 68,986 | none |
| d79c365 | `124` | 70 | 119 | 116,021 | none |
| 4ce8a21 | `3 --for 0 --episodes half_cut,old_gateway,lonely_gateway,stall_reads,sleepy_side,late_side,no_quorum,partition,blackout` † | 37 | 402 | 47,273 | none |
| 109fc88 | `125` | 143 | 751 | 98,393 | none |
| 1142ce9 | `209 --for 0 --block-interval 200ms --episodes cold_no_signer,cold_no_gateway,wiped_switch,cold_old_switch,cold_old_empty,calm,reserve,buckets_in_turn` † | 89 | 590 | 50,467 | none |
| 1142ce9 | `126` | 84 | 329 | 66,357 | none |
| d126261 | `127` | 95 | 623 | 54,965 | none |

`make check-promises` passed with seed 9101, a part at a time, on 5097887 to 93a6d59. With seed 9102, on a731dec, three parts passed and **`tellers` failed**: 34 of 60 large requests got 503,
where 200 or 429 was due. Its cores were starved, so the flood took about 17 s, and D60 assumes that a body is sent in 15 s. The refusals' text was not kept. That episode was then played alone four times.
Three plays passed, two on a731dec and one on b50ce53. The fourth, on a731dec, held each body's last byte back. At 16 s it got the same 34 refusals, and 31 in a second flood, each saying that the body took too long.
At 3 s and 13 s it got only 200 and 429. The whole of `tellers` passed with seed 9102 on 582981e. The tests that the rows name passed on a731dec.

## The scripts in test/outside

    test/outside/acceptance
    test/outside/promises SEED
    test/outside/promises SEED tellers
    test/outside/promises SEED wallets
    test/outside/promises SEED floods

Each needs Node 20, takes about four minutes, and uses none of the project's code but the program itself. `make outside` runs
all but `tellers`, `floods` and `mishaps` side by side, as CI does; `make -j5 check-promises SEED=N` runs the five kinds of `test/outside/promises` on a seed of your own.

`test/outside/acceptance` is an outsider. It builds transfers from their byte layout, checks each call, status and command, plays
hand-written traces with every kind of fault, and restarts the devnet.

`test/outside/promises` runs 10 signers of uneven weight, 3 producers and 3 gateways at 1,000 transfers a second for three minutes.
Even seeds have 200 ms blocks, and odd ones five regions and 500 ms blocks. It plays ten episodes that no drill has, in an order
and on victims drawn from the seed: power lost while a wiped disk fills, or three times in a row on every node; every gateway
wiped, or every producer; old disks that wake up cut off together; a liar and an old journal behind an equivocator; signer
switches inside partitions, reorgs and power losses. The audit judges the load's history. A witness that shares nothing with it
races two transfers for every nonce, reads with and without tokens, and checks its notes against each gateway's chain. It then
doctors those notes, to show that its checks can fail. A historian is held to the same chain, and goes to any gateway for every request.
It drops event streams at any event and resumes them, reads with an event's id as its token, pages through periods of history and
bundles of receipts, and looks up old transfers, fetches their receipts and sends them again. It follows Merkle paths, but checks no BLS signature.
A cashier pays singly and in batches with the proof in the reply, and races each payment against a twin that differs only in its tag. It must never be
refused for load. Twenty of its receipts go through `quillway verify`. After each episode there may be no alarm but a true `finality_lags`, which must lift within a minute.

With `tellers` it runs 24 signers for four minutes, with half of the load over HTTP/1.1, and plays eight other episodes: tellers die
with the producer and its heir; all 16 are slowed, frozen and lose power beside an equivocator; some forge and are then needed; a convicted
producer is the only one left; turn after turn fails during a backlog; empty disks start cut off and lose power; a gateway full of waiters is
sent more bodies than it has room for; and nodes start from their checkpoints after a reorg, on damaged or old disks.

With `wallets` there is a least fee, and a gateway's disk keeps only 1 MB of blocks, so old answers come from buckets. Its eight episodes: producers
hold payments up with help; the fee rises above what is pending and falls again, across a reorg or a power loss; a gateway is unlisted, wiped and
listed again, or reaches the chain only through another; every gateway is wiped twice; a bucket gives false bytes, or is lost.

With `floods` blocks hold about 1,500 transfers a second, the load is 200, and six more addresses send one gateway all that it will take. Each refusal must say to come back,
and all that was taken must be paid without being sent again, unless the gateway lost power. Meanwhile producers die, equivocate, do the least or serve slowly; signers fall
mute or meddle; strangers attack; and the gateway is cut off. Then every bucket loses its newer segments: nothing in the hole may be denied, and a copy must fill it.

With `mishaps` the load is 200, and buckets are inside `data`, as an operator's are by default. Its seven episodes: nodes sleep through two switches; a switch meets hung disks;
half of the signers go back to old disks; every disk is replaced in turn; disks hang; syncs fail; and connections are forgotten. No balance that is read with no token may lack
a block that was confirmed 3 s before.

### Results

These runs are from before [the fixes that followed commit 59b8f94](bugs/README.md), and passed with those bugs in the code. [The list of promises](#the-runs) has the later runs.

**On commit 5b5c9e0,** someone who wrote none of the code ran eight new seeds, once each and four at a time, at load averages from 19 to 155. **All eight passed,** and so did
`test/outside/acceptance`. They were `73304` and `73313`; `tellers` with `73305` and `73314`; `wallets` with `73303` and `73312`; and `floods` with `73302` and `73311`.
They held 535 faults, 36 switches and 1,200,000 transfers of the load, all confirmed, with 15,519 proofs in replies and 955,629 refusals for load.
The audits found no violation and left nothing unchecked. The slowest recovery took 7.9 s, and the worst p99 of a whole run, in `tellers`, was 16.3 s.

**On builds from 20150da to 1139c42,** on a machine with load averages from 40 to 800, **13 runs passed and 6 failed. No answer was wrong.** The 13 were seeds `1`, `2`, `58103`,
`58110` and `58111`; `tellers` with `58101` and `58106`; `wallets` with `1`, `58102` and `58107`; and `floods` with `58104`, `58105` and `58108`. They held 827 faults and
1,920,000 transfers of the load, all confirmed and final, with 19,184 proofs in replies and 1.4 million refusals for load. `58101` and `58102` had no cashier yet. The slowest recovery took 45 s.
`test/outside/acceptance` passed. Each of the six seeds that failed passed later, and is among the 13:

| Failed | Why |
|---|---|
| `58107 wallets` | A ready gateway still showed `history_gap`, just after it had filled the gap. Fixed in 5a023c2. |
| `58108 floods` | What a flooded gateway had taken was not paid within a minute. The machine's disk was stalling for 10 s at a time, at a load average near 800. Nothing was changed, so its later pass does not prove that this was the cause. |
| `2` | The script asked for the acting producer when a switch had just ended the turn inside a partition. It now kills the one that last acted. An earlier run had failed on a `finality_lags` that was true. |
| `58105 floods` | The script expected an id's look-up to name the hole that held it. There were two, and it names the first. |
| `58110`, `58111` | The script verified old receipts as a user who had seen their signers retire. Before that, `58110` took 71 s to recover, in the same stall as `58108`. |

**On commit 843fbd8,** `make -j3 check-promises` ran once with each of the seeds 47101, 47102 and 47103, on 32 cores that ran nothing else.
**Eight of the nine runs passed, and one failed** in the script's test of itself. In the eight, every transfer was confirmed and became final,
the audit found no violation and left nothing unchecked, and the witness and the historian agreed.

| `test/outside/promises` | Transfers | Faults | Switches | Blocks | Witness's double spends | Slowest recovery |
|---|---|---|---|---|---|---|
| `47101` | 180,000 | 113 | 3 | 268 | 2,316 | 3.5 s |
| `47102` | 180,000 | 93 | 2 | 687 | 4,627 | 6.7 s |
| `47103` | 180,000 | 107 | 4 | 245 | 2,020 | 5.1 s |
| `47101 wallets` | 150,000 | 43 | 12 | 320 | 1,596 | 6.3 s |
| `47102 wallets` | 150,000 | 33 | 12 | 686 | 4,104 | 7.3 s |
| `47103 wallets` | 150,000 | 43 | 12 | 323 | 1,600 | 8.1 s |
| `47101 tellers` | 240,000 | 84 | 0 | 258 | 2,346 | 3.2 s |
| `47102 tellers` | **failed** | | | | | |
| `47103 tellers` | 240,000 | 84 | 0 | 252 | 2,432 | 4.0 s |

In `47102 tellers` the audit and the witness's true notes had passed, and then a doctored note was not caught. The script doctored the last
balance that was read to 0, and one read in 13 is of the network's account, which does hold 0 where there is no least fee. That cause was found in
the code and reproduced on a made-up note; the run's own notes were not kept. The historian's notes and the count of open transfers come later,
and so were not checked. The script now doctors that balance to -1, and that seed then passed on 3e25743, with 240,000 transfers and 85 faults. The other runs do not cover later commits, such as 200a3cb, which changes when a gateway says that it is cut off.

**With the historian,** on several builds up to 639fea9 and a machine with load averages from 50 to over 900, no answer was wrong in seeds `31003`,
`31004 tellers`, or `wallets` with `1`, `31002`, `31005` and `31010`. Three runs failed first. In `31002`, the load followed the fee down and could not
replace its transfers, which was the script's fault; and then `propose` built on a cut-off gateway's old epoch, which is fixed. In `31004` the script cut off
26% of the weight while a forger of 5% sat a block out, and the chain rightly waited; it now waits for forgers to have their votes.

One build of commit 7741a2f, on 18 cores of a busy machine, with up to six networks at once. **No promise was broken.** In each run of
`test/outside/promises` every transfer was confirmed and became final, the audit found no violation and left nothing unchecked, and the witness agreed.

| `test/outside/promises` | Transfers | Faults | Switches | Blocks | Witness's double spends | Slowest recovery |
|---|---|---|---|---|---|---|
| `8102` | 180,000 | 123 | 4 | 566 | 5,564 | 2.7 s |
| `20417` | 180,000 | 93 | 4 | 236 | 1,860 | 4.4 s |
| `20418` | 180,000 | 117 | 4 | 576 | 5,564 | 1.9 s |
| `20423` | 180,000 | 112 | 4 | 250 | 2,604 | 2.9 s |
| `20421 tellers` | 240,000 | 103 | 0 | 234 | 2,378 | 5.9 s |
| `20422 tellers` | 240,000 | 104 | 0 | 293 | 3,211 | 4.6 s |

| Run | Found |
|---|---|
| `calm`, `reorg` and `equivocation`, at 5,000 transfers and 20,000 reads a second | No violation. `reorg` and `equivocation` [missed their times badly](measurements.md#worse-runs) on starved cores, and met them alone. |
| The other 18 drills, at 1,000 and 1,000; `mixed` with seed 20419 | No violation. `junk-flood` missed one time on starved cores, and met it alone. One reorg of `mixed` came before there was a base block to replace. |
| `equivocation`, `lying-signers`, `power-loss` and `mixed` (seed 20420), with 24 signers | No violation, and no time missed. In `mixed`, one of four `lying_signers` faults gave them no chance to lie. |
| `quillway simulate --from 9000000 --seeds 100000` | All passed. The slowest recovery took 27.1 simulated seconds (seed 9028336), of 60 allowed. |
| `test/outside/acceptance` | All 21 checks passed. |
| `make test`, ten times in a row, on 14 cores beside those runs | All ten passed, at load averages from 48 to 179. |

Every drill confirmed every transfer. Only `long-range` left anything unchecked: the votes of one signer that had none on record.

**Earlier failures.** On c9844b4, seed 8102 **failed**, and so was not audited: at a load average in the hundreds, a gateway on an old disk
was still replaying blocks when its minute was up. Replay now needs half the fsyncs. The seed has passed three times since, but under other
loads, so that does not show that this was enough. On a machine that starved, wipes have taken up to 47 s of the minute. Earlier checks also
found one loss of data, on devnets, which is fixed: see [the bugs](bugs.md).

## On separate machines

Virtual machines with real partitions, pauses and power cuts that drop unsynced writes, under 5,000 transfers and
20,000 reads a second. Each record went through `quillway audit`, and each audit was clean. These networks keep no
record of signers' votes, so the audit checked certificates and evidence only.

All these runs are from before the fixes that followed commit 59b8f94, and none has been repeated. Among those fixes are the rules for starting after a power cut and
for a replaced disk, which have since run only on one machine.

| Commit | Network | Faults | Confirmed |
|---|---|---|---|
| 7b642cf | 7 signers, 3 producers and 2 gateways, a machine each | A 12 s partition; every producer paused; power cut to all twelve at once; a 3-deep reorg; a signer's machine destroyed and replaced; then one signer paused and another cut, so that the replacement's vote was needed | 875,000 of 875,000, all final |
| 8a8de91 | 192 of 200 signers, a machine each, in five regions, with 40 million accounts | [Those of the performance page](measurements.md#at-full-size): a reorg, failed producers, lost signers and regions, equivocation in a partition, wiped disks, 38 lying signers, and overload | All of 15.7 million, all final |
| 84a0c15 | The same, with all 200 | The same, without the lying signers | 16.9 million, all final; 15,316 were refused, because two loads overlapped and shared nonces |
| 1e7cc3e, a47c90c | 200 signers on 25 machines, in five regions | Faults like those, and two restarts of every node | All of 15.6 million, all final |
| 39d571d | 10 signers, a machine each, with 40 million accounts | A silent producer, a lost region, partitions, pauses, a wiped signer, a reorg, and power cut to every node | All but the last 152,195, which were never confirmed: the test's own script failed to restart the producers |

The [founding guide](../docs/operate/found.md) was followed on nine machines at a47c90c, from `init` to a proven payment.
