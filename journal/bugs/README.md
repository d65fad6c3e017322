# The bugs

Each bug that was found since commit 59b8f94 has a page: how it showed, its cause, its fix, its test and what the fix cost. **Open** marks those that were
still [known issues](../../docs/known-issues.md) at 792f9efc, in whole or in part. [What the fixes cost](../costs-of-the-fixes.md) gathers the costs, and
[the work that CI refused](../refused-work.md) says which fixes came from there. [Earlier bugs](../bugs.md) share one page.
These pages name tests as commit 82e19f7 has them. Some were replaced when their mechanisms were redesigned.

| Votes, turns and recovery | |
|---|---|
| [rules-1](bug-rules-1.md) | Old disks alone forked the chain. |
| [rules-2](bug-rules-2.md) | A certificate of the old signer set counted above a switch. |
| [rules-3](bug-rules-3.md) | Two disks that were lost many blocks apart stopped the chain. |
| [rules-4](bug-rules-4.md) | A signer that sat out a switch block had to sit out again. |
| [rules-5](bug-rules-5.md) | A new standing producer got no hand-off until the next base block. |
| [rules-6](bug-rules-6.md) | Hostile standing producers can starve an honest gateway for a minute. |
| [rules-7](bug-rules-7.md) | An honest producer's absence doubled a hostile one's slack. **Open.** |
| [rules-8](bug-rules-8.md) | Blocks stopped while the producers' clocks were 10 s ahead. |
| [rules-9](bug-rules-9.md) | A signer took another chain's votes for its own. |
| [guide-after-a-rival](bug-guide-after-a-rival.md) | The guide's recovery from a rival left signers waiting for good. |
| [rules-anchored-block-left-beside-the-votes](bug-rules-anchored-block-left-beside-the-votes.md) | The chain halted for good, though its last block was still beside the signers' votes. |
| [rules-false-vouches](bug-rules-false-vouches.md) | Signers that vouched and did not pledge let a block through only every 19 s. **Open.** |
| [rules-held-to-a-lost-block](bug-rules-held-to-a-lost-block.md) | One liar could hold signers for ever to a block that was lost. |
| [rules-lost-block](bug-rules-lost-block.md) | The chain stopped if every copy of a locked block was lost. |
| [rules-one-switch-keeps-another-out](bug-rules-one-switch-keeps-another-out.md) | A switch that liars vouched for kept every later change of signers out. |
| [rules-votes-not-repeated](bug-rules-votes-not-repeated.md) | A signer that restarted did not repeat its votes. |
| [rules-witness-past-a-switch](bug-rules-witness-past-a-switch.md) | Old disks replaced confirmed blocks though a gateway that remembered them was up. |
| [rules-deleted-witness](bug-rules-deleted-witness.md) | A gateway whose mark had been deleted took other blocks over those that it had confirmed. |
| [turns-convicted-producer-alone](bug-turns-convicted-producer-alone.md) | A convicted producer that alone reached a quorum made no block. |
| [turns-held-elections](bug-turns-held-elections.md) | One hostile standing producer can make wallets wait over 8 s. **Open.** |
| [turns-large-switch](bug-turns-large-switch.md) | A switch whose proposal was slow to arrive was kept out. **Open.** |

| Changes of signers | |
|---|---|
| [switches-1](bug-switches-1.md) | Just after a change of signers, one that had lost its votes did not sit out. |
| [switches-2](bug-switches-2.md) | Retired keys stalled a node that started on an old disk. |
| [switches-3](bug-switches-3.md) | Retired keys halted a node, and forked one that had only restarted. |
| [switches-4](bug-switches-4.md) | A signer of any weight could have an honest producer convicted for good. |
| [switches-5](bug-switches-5.md) | A signer voted on an old journal, though its own blocks proved it old. |
| [switches-6](bug-switches-6.md) | One lying gateway got `submit` to switch to signers that were not following. |
| [switches-7](bug-switches-7.md) | An honest producer that lost its journal could be convicted for good. |
| [switches-8](bug-switches-8.md) | A proposal from before a switch silenced the honest producer of the same turn after it. |
| [switches-false-mandates](bug-switches-false-mandates.md) | Retired keys could fill the room for false mandates. |
| [switches-forgotten-in-restarts](bug-switches-forgotten-in-restarts.md) | A rolling restart dropped a change of signers that was waiting. |
| [switches-next-signers-were-full](bug-switches-next-signers-were-full.md) | A change of signers passed the chain to signers whose disks were full. |
| [switches-not-repeated-in-a-stop](bug-switches-not-repeated-in-a-stop.md) | While no block came, a change never reached a node that had missed it. |
| [switches-retired-keys-fill-a-disk](bug-switches-retired-keys-fill-a-disk.md) | Retired keys could fill the disk of a node that was behind. |

| The pool, and blocks | |
|---|---|
| [pool-1](bug-pool-1.md) | A flood and mute relays together stopped blocks, and got honest producers blamed. |
| [pool-2](bug-pool-2.md) | On slow links, blocks stayed stopped after an outage had ended. |
| [pool-3](bug-pool-3.md) | A funded wallet could have an honest producer replaced, through a far gateway. **Open.** |
| [pool-4](bug-pool-4.md) | A busy gateway never sent again a transfer that its sponsor or producer had dropped. |
| [pool-5](bug-pool-5.md) | With blocks slower than 4 s, a gateway was not owed its promised rate. |
| [pool-6](bug-pool-6.md) | A flood that began in a stall was all accepted, and took minutes to pay. |
| [blocks-reports-without-votes](bug-blocks-reports-without-votes.md) | Signers could stop the chain in a flood by reporting progress and not signing. **Open.** |
| [blocks-liars-who-fetch](bug-blocks-liars-who-fetch.md) | Liars who fetch blocks fill heavy signers' uplinks, and cost producers their turns. Replies now get only what frames leave. |
| [blocks-thinnest-links](bug-blocks-thinnest-links.md) | On links of 5 Mbit/s, every producer lost its turn to its first block, for ever. |
| [pool-backlog-in-no-order](bug-pool-backlog-in-no-order.md) | A backlog that was retried in no order was held to a trickle. |
| [pool-greediest-after-a-block](bug-pool-greediest-after-a-block.md) | After a block, a producer's pool refused a gateway that had queued nothing. |
| [pool-hand-off-in-a-flood](bug-pool-hand-off-in-a-flood.md) | In a flood, a hand-off cost further honest producers their turns. **Open.** |
| [pool-lost-batches-silenced-a-gateway](bug-pool-lost-batches-silenced-a-gateway.md) | A few dropped batches silenced a gateway for 12 s. |
| [pool-size-fixed-at-start](bug-pool-size-fixed-at-start.md) | A producer's pool kept the size that it had at the start. |
| [relay-asks-of-forgers](bug-relay-asks-of-forgers.md) | Forgers could take a signer past its budget of bytes. |
| [relay-copies-from-the-producer](bug-relay-copies-from-the-producer.md) | A region that lacked a chunk asked the producer all at once. |

| Disks and the archive | |
|---|---|
| [storage-1](bug-storage-1.md) | New disks, one node at a time, lost confirmed transfers. |
| [storage-2](bug-storage-2.md) | Wiping one gateway lost all old transfers, if its bucket was in `data`. |
| [storage-3](bug-storage-3.md) | After a long hole, no archived transfer could be found by id. |
| [storage-4](bug-storage-4.md) | One lying gateway made signers drop blocks that were in no bucket. |
| [storage-5](bug-storage-5.md) | One damaged block on a gateway's disk ended its look-ups, though its own bucket had the block. |
| [storage-6](bug-storage-6.md) | Signers whose disks had filled could not start again. **Open.** |
| [storage-7](bug-storage-7.md) | A gateway whose disk hung stayed ready, and kept its wallets waiting. |
| [storage-8](bug-storage-8.md) | A file that could not be read was not taken for damage. |
| [storage-9](bug-storage-9.md) | Once every signer had had a new disk, losing a bucket ended archiving for good. |
| [storage-10](bug-storage-10.md) | One damaged manifest made a restarted gateway hold every old head in memory. |
| [storage-11](bug-storage-11.md) | An old copy of `data`, put back over the present one, made histories repeat transfers. |
| [storage-12](bug-storage-12.md) | A signer that came back by a snapshot dropped older blocks that would fill a hole. |
| [storage-bad-sector-in-a-small-file](bug-storage-bad-sector-in-a-small-file.md) | A bad sector in a small file stopped a node at every start. |
| [storage-base-copy-misread](bug-storage-base-copy-misread.md) | A start wrote misread bytes into the copy of the base chain. |
| [storage-bucket-went-back](bug-storage-bucket-went-back.md) | A running gateway did not notice that its bucket had been emptied or restored. |
| [storage-clock-hides-failed-sync](bug-storage-clock-hides-failed-sync.md) | A clock that was set back hid a failed sync. |
| [storage-commands-did-not-sync](bug-storage-commands-did-not-sync.md) | A power cut just after `init` left an empty config. |
| [storage-copied-segments-and-sql](bug-storage-copied-segments-and-sql.md) | A hole that was filled by copying stayed in the files for SQL. |
| [storage-days-left-counted-the-reserve](bug-storage-days-left-counted-the-reserve.md) | A signer stopped voting while it said that its disk had ten days left. |
| [storage-dead-gateway-moved](bug-storage-dead-gateway-moved.md) | One gateway could make signers misplace a dead one's bucket. |
| [storage-disk-away-at-a-start](bug-storage-disk-away-at-a-start.md) | Half a second of failed reads at a start erased the newest blocks. |
| [storage-emptied-while-sealing](bug-storage-emptied-while-sealing.md) | A gateway vouched for a segment that its emptied bucket had lost. |
| [storage-failed-copy-of-a-locked-block](bug-storage-failed-copy-of-a-locked-block.md) | A signer voted on after it had failed to copy a locked block. |
| [storage-failing-switch-used-the-reserve](bug-storage-failing-switch-used-the-reserve.md) | A change that kept failing used up a full signer's reserve. |
| [storage-false-times](bug-storage-false-times.md) | False times in a merged manifest could make `since` and `until` choose the wrong blocks. |
| [storage-full-signers-and-a-waiting-change](bug-storage-full-signers-and-a-waiting-change.md) | While a change waited, full signers filled every other node's disk. |
| [storage-ignored-range](bug-storage-ignored-range.md) | A server that ignored a range made a sound bucket look damaged. |
| [storage-long-hole-delays](bug-storage-long-hole-delays.md) | A long hole held up every start, and every other repair. |
| [storage-misread-copy](bug-storage-misread-copy.md) | Wrong bytes that a start read replaced a sound file of blocks. |
| [storage-new-signers-lack-blocks](bug-storage-new-signers-lack-blocks.md) | A change of signers took effect before the new ones had the unarchived blocks. |
| [storage-object-a-server-cannot-read](bug-storage-object-a-server-cannot-read.md) | An object that an S3 server could not read was never mended. |
| [storage-old-files-put-back](bug-storage-old-files-put-back.md) | A backup from before the upgrade, put back over `data`, left a gateway that answered no look-up. |
| [storage-power-loss-in-pruning](bug-storage-power-loss-in-pruning.md) | A power loss during pruning could leave a hole that looked like damage. |
| [storage-read-that-fails-once](bug-storage-read-that-fails-once.md) | A read that failed once could cost a log two saved records. |
| [storage-ready-before-its-bucket](bug-storage-ready-before-its-bucket.md) | A gateway could be ready before it had read its bucket. |
| [storage-record-hidden-in-an-address](bug-storage-record-hidden-in-an-address.md) | After one damaged byte, a bidder's address could replace a committed block. |
| [storage-refused-manifest](bug-storage-refused-manifest.md) | One manifest that the bucket refused ended the watch for a restored bucket. |
| [storage-renamed-between-two-answers](bug-storage-renamed-between-two-answers.md) | One bucket could count as two while it was renamed. |
| [storage-reserve-grew-at-a-switch](bug-storage-reserve-grew-at-a-switch.md) | Raising the largest block made signers full, and stopped payments. |
| [storage-retention-lowered](bug-storage-retention-lowered.md) | A signer whose retention was lowered took the blocks that it had skipped for archived. |
| [storage-snapshot-outlasted](bug-storage-snapshot-outlasted.md) | A node on a slow link might never finish a snapshot. |
| [storage-torn-and-misread](bug-storage-torn-and-misread.md) | A torn record whose header was misread hid the records after it. |
| [storage-unlisted-gateway-came-first](bug-storage-unlisted-gateway-came-first.md) | An unlisted gateway wrote a shared bucket's first manifest, and the listed gateway stopped archiving. |
| [storage-unread-block-ended-vouching](bug-storage-unread-block-ended-vouching.md) | One damaged block on a gateway's disk kept signers from pruning. |
| [storage-unread-blocks-released](bug-storage-unread-blocks-released.md) | A gateway dropped blocks that it had failed to read, and so had not archived. |
| [storage-unread-copies-dropped](bug-storage-unread-copies-dropped.md) | Signers dropped the last copies of final blocks because their reads failed for some seconds. |
| [storage-unread-evidence](bug-storage-unread-evidence.md) | Evidence that one start could not read was written over. |
| [storage-unread-files-stay-hidden](bug-storage-unread-files-stay-hidden.md) | Blocks that a start could not read stayed hidden, or were lost, once the disk was back. |
| [storage-unread-files-unnamed](bug-storage-unread-files-unnamed.md) | No log named a file that was kept because it could not be read. |
| [storage-unread-snapshots-deleted](bug-storage-unread-snapshots-deleted.md) | Sound snapshots were deleted because one start could not read them. |
| [storage-unsaved-but-readable](bug-storage-unsaved-but-readable.md) | What could be read back was taken for saved. |
| [storage-witness-with-damaged-heads](bug-storage-witness-with-damaged-heads.md) | A gateway with damaged heads let old disks replace a block that it had confirmed. |
| [storage-wrong-bytes](bug-storage-wrong-bytes.md) | A signer whose disk gave wrong bytes for a moment dropped blocks that no bucket had. |

| Finality, catching up and links | |
|---|---|
| [finality-1](bug-finality-1.md) | Retired keys forked a node that was paused or cut off. **Open.** |
| [finality-2](bug-finality-2.md) | A stranger who signed for the zero key kept a node from catching up. |
| [finality-3](bug-finality-3.md) | On a starved machine the mesh never formed. **Open.** |
| [finality-4](bug-finality-4.md) | Retired node keys, or a stranger who came first, held an empty node with a snapshot. |
| [finality-5](bug-finality-5.md) | One false offer kept a node from the last blocks of a stalled chain. |
| [finality-6](bug-finality-6.md) | Bids bought any number of links. |
| [finality-7](bug-finality-7.md) | A standing producer that had never bid could not take over. |
| [finality-8](bug-finality-8.md) | In a lag of finality, a stranger's junk slows every later start. **Open.** |
| [finality-9](bug-finality-9.md) | A stranger kept a later standing producer out of the simulated base chain. |
| [finality-10](bug-finality-10.md) | A commitment was burnt twice when the Bitcoin node was slow. |
| [finality-11](bug-finality-11.md) | A link that a node failed to make was never made again, and new nodes then waited for good. |
| [finality-blank-end-of-the-simulator](bug-finality-blank-end-of-the-simulator.md) | Zeros at the end of the simulator's history took final base blocks away. |
| [finality-base-role-went-back](bug-finality-base-role-went-back.md) | After the base role lost its disk, a short outage stopped the chain, with no alarm. **Open.** |
| [finality-clock-set-back](bug-finality-clock-set-back.md) | Retired keys forked a node whose clock was set back while it was cut off. **Open.** |
| [finality-burn-limit](bug-finality-burn-limit.md) | Bitcoin Core would have refused every commitment. |
| [finality-false-claim](bug-finality-false-claim.md) | A stranger's false claim hid a block whose announcement was lost. |
| [finality-false-final-dropped](bug-finality-false-final-dropped.md) | Damage to the copy of the base chain raised `final_dropped`. |
| [finality-false-offer-holds-empty-signers](bug-finality-false-offer-holds-empty-signers.md) | One false offer held signers that had all lost their data. |
| [finality-flapping-alarm](bug-finality-flapping-alarm.md) | `blocks_missing` was lifted while the blocks were still missing. |
| [finality-greedy-strangers](bug-finality-greedy-strangers.md) | Many greedy strangers kept an unlisted gateway from catching up. |
| [finality-hole-in-last-line](bug-finality-hole-in-last-line.md) | The simulated base chain did not start after some power losses. |
| [finality-later-gateway-a-stranger](bug-finality-later-gateway-a-stranger.md) | Signers that had all lost their data refused the snapshot of a gateway that was listed after the genesis. |
| [finality-replayed-posting](bug-finality-replayed-posting.md) | Replays filled a producer's room in the simulated base chain. |
| [finality-retired-keys-vouch](bug-finality-retired-keys-vouch.md) | Retired keys could vouch that a gateway was current. |
| [finality-rival-by-hash](bug-finality-rival-by-hash.md) | A rival raised no alarm if its hash had first been certified at a final height. |
| [finality-stalling-peer-asked-first](bug-finality-stalling-peer-asked-first.md) | A peer that stalled was asked first as often as one that had only lacked an answer. |
| [finality-stuck-fees](bug-finality-stuck-fees.md) | On Bitcoin, a higher `fee_rate` did not free what was stuck. |
| [finality-third-of-the-connected-weight](bug-finality-third-of-the-connected-weight.md) | Liars with a third of the connected weight, or with the only blocks, held a node that was catching up. |
| [finality-wait-for-each-anchor](bug-finality-wait-for-each-anchor.md) | Signers that had all lost their data waited 5 s for each old anchor. |
| [finality-walking-the-shortcut-back](bug-finality-walking-the-shortcut-back.md) | A liar could make a new node fetch all old heads, step by step. |

| The gateway | |
|---|---|
| [gateway-1](bug-gateway-1.md) | One address could make a gateway take all the machine's memory. |
| [gateway-2](bug-gateway-2.md) | A gateway that was cut off, or had just woken, denied confirmed payments and gave old balances. |
| [gateway-3](bug-gateway-3.md) | A halted gateway said `nonce_used` and `expired` on the word of blocks that were not final. |
| [gateway-4](bug-gateway-4.md) | A bundle named a hole that lay beyond whole payments, and `Incoming` then skipped them. |
| [gateway-5](bug-gateway-5.md) | Idle and closed connections kept three to five times the memory that they were allowed. |
| [gateway-6](bug-gateway-6.md) | A list of blocks that waited for the bucket was not charged for. |
| [gateway-7](bug-gateway-7.md) | A resumed stream was not told of a reorg by a gateway that never saw the losing fork. |
| [gateway-8](bug-gateway-8.md) | A stream that met a hole opened, ended with no news, and never said why. |
| [gateway-9](bug-gateway-9.md) | A bad sector under the index stopped the gateway. |
| [gateway-10](bug-gateway-10.md) | `/v1/status` told anybody the bucket's own errors. |
| [gateway-a-lost-index-hid-its-neighbours](bug-gateway-a-lost-index-hid-its-neighbours.md) | A segment that was lost with its heads and its index hid the payments on both sides. |
| [gateway-after-a-minute](bug-gateway-after-a-minute.md) | After a minute with no quorum, wallets waited 74 s (narrowed, and open). **Open.** |
| [gateway-bundle-across-a-switch](bug-gateway-bundle-across-a-switch.md) | A bundle that was built while the signers changed did not verify. |
| [gateway-busy](bug-gateway-busy.md) | Attacks on a busy gateway slowed other clients. |
| [gateway-cheap-bids-swell-a-reply](bug-gateway-cheap-bids-swell-a-reply.md) | Cheap bids on the base chain made `/v1/base` take memory without a bound. |
| [gateway-description-race](bug-gateway-description-race.md) | The first readers of /openapi.json raced. |
| [gateway-dropped-as-it-became-final](bug-gateway-dropped-as-it-became-final.md) | A gateway with no history dropped a block as it became final, so no client could prove that. |
| [gateway-halted-and-a-newer-token](bug-gateway-halted-and-a-newer-token.md) | A halted gateway answered a newer token from its final height. |
| [gateway-liars-vouch](bug-gateway-liars-vouch.md) | Lying signers could vouch for a gateway that was behind. |
| [gateway-no-sponsor](bug-gateway-no-sponsor.md) | A gateway that reached no listed gateway stayed ready, and kept its wallets waiting. |
| [gateway-paused-answered-at-once](bug-gateway-paused-answered-at-once.md) | A gateway that had been paused answered from before the pause. |
| [gateway-paused-machine](bug-gateway-paused-machine.md) | A gateway whose virtual machine had been paused gave old balances. **Open.** |
| [gateway-reads-starve-payments](bug-gateway-reads-starve-payments.md) | A flood of wallets starved a gateway's payments with its reads. **Open.** |
| [gateway-replies-could-be-cached](bug-gateway-replies-could-be-cached.md) | A cache in front of a gateway could serve old balances. |
| [gateway-lost-base-node](bug-gateway-lost-base-node.md) | A gateway that had lost its base node stayed ready, and clients gave up true tokens for its own. |
| [gateway-block-shown-late](bug-gateway-block-shown-late.md) | A payment that was waiting for its block was refused if it woke just before the gateway showed that block. |
| [gateway-no-time-left-for-the-anchor](bug-gateway-no-time-left-for-the-anchor.md) | A payment that had waited for its block was refused, since signers had read its anchor first. |
| [gateway-resumed-snapshot](bug-gateway-resumed-snapshot.md) | A gateway that was resumed from a snapshot with its memory took back what it had shown. |
| [gateway-second-hand](bug-gateway-second-hand.md) | A gateway on a detour took another gateway's word that it was current. |
| [gateway-slow-stream-missed-a-reorg](bug-gateway-slow-stream-missed-a-reorg.md) | A stream that lagged was not told of the reorg of an anchor that it had shown. |
| [gateway-unread-base-blocks](bug-gateway-unread-base-blocks.md) | A gateway that could not read an old base block called it orphaned, and left anchors out of receipts. |

| The clients | |
|---|---|
| [clients-1](bug-clients-1.md) | After a pause, the TypeScript file store called a paid order `rejected`. |
| [clients-2](bug-clients-2.md) | A payout was paid twice when its file's name had served an earlier payout. |
| [clients-3](bug-clients-3.md) | One lying gateway made `Incoming` skip a payment for good, and falsified a statement. |
| [clients-4](bug-clients-4.md) | One small reply from any listed gateway exhausted a wallet's memory. |
| [clients-5](bug-clients-5.md) | The command line showed an older state than it had shown a moment ago. |
| [clients-6](bug-clients-6.md) | A proven balance became zero. |
| [clients-7](bug-clients-7.md) | `send` said that it had signed nothing, and the payments were made later. |
| [clients-8](bug-clients-8.md) | The Python client reported a payment that was not made, and signed any fee. |
| [clients-9](bug-clients-9.md) | A gateway could make `status` and `send` display "confirmed". |
| [clients-10](bug-clients-10.md) | Two honest gateways with different holes were reported to have lost the same blocks. |
| [clients-11](bug-clients-11.md) | One liar kept a statement from ending, and stopped a TypeScript payout. |
| [clients-12](bug-clients-12.md) | One token from the future ended a client's reads for good. |
| [clients-busy-false-token](bug-clients-busy-false-token.md) | A busy client never got past false work in its token. |
| [clients-rising-false-token](bug-clients-rising-false-token.md) | A liar that raised its false token with each reply ended a client's reads. |
| [clients-13](bug-clients-13.md) | `cancel` sent the payment that it was asked to cancel. |
| [clients-14](bug-clients-14.md) | `--valid-for` rested on a gateway's word. |
| [clients-15](bug-clients-15.md) | Retired keys could falsify the list of their changes of settings. |
| [clients-base-node-took-final-back](bug-clients-base-node-took-final-back.md) | A wallet's base node that was down took `final` back. |
| [clients-final-went-back](bug-clients-final-went-back.md) | A repeated payment, or a base node on an old disk, took `final` back. |
| [clients-blanked-store](bug-clients-blanked-store.md) | A store whose last sector read as zeros paid confirmed orders again. |
| [clients-check-took-final-back](bug-clients-check-took-final-back.md) | `Check` could take `final` back. |
| [clients-comma-in-an-amount](bug-clients-comma-in-an-amount.md) | The row `ADDRESS,1,000` paid 1. |
| [clients-dead-connection](bug-clients-dead-connection.md) | A TypeScript client could not reach a gateway again after one connection had died under a batch. |
| [clients-dripping-gateway](bug-clients-dripping-gateway.md) | A gateway could hold a payout for hours. |
| [clients-edited-copy-of-a-payout](bug-clients-edited-copy-of-a-payout.md) | An edited copy of a paid file was paid again. |
| [explorer-blamed-a-healthy-producer](bug-explorer-blamed-a-healthy-producer.md) | The explorer blamed the wrong producer for a hand-off, and left an earlier transfer on screen. |
| [clients-explorer-green-while-its-gateway-hung](bug-clients-explorer-green-while-its-gateway-hung.md) | The explorer stayed green for 15 s if its gateway hung after giving its status. |
| [clients-explorer-green-without-a-base-node](bug-clients-explorer-green-without-a-base-node.md) | An open explorer stayed green after its gateway had lost its base node. |
| [clients-explorer-in-the-background](bug-clients-explorer-in-the-background.md) | An explorer in a background tab kept a healthy title through an outage. |
| [clients-explorer-kept-its-token](bug-clients-explorer-kept-its-token.md) | An open explorer did not notice a halt, or a new chain at the same address. |
| [clients-false-field-beside-a-receipt](bug-clients-false-field-beside-a-receipt.md) | `verify` passed a receipt whose JSON named another transfer. |
| [clients-filler-took-a-fee](bug-clients-filler-took-a-fee.md) | A wallet could spend the fee that it needed to fill a gap. |
| [clients-frozen-store](bug-clients-frozen-store.md) | A TypeScript wallet that was frozen could erase a payment that its successor had sent. |
| [clients-gateway-with-no-history](bug-clients-gateway-with-no-history.md) | `Incoming` and statements never ended at a gateway that keeps only recent blocks. |
| [clients-large-numbers-shown-wrong](bug-clients-large-numbers-shown-wrong.md) | A statement's totals and a transfer's expiry were shown wrong when they were very large. |
| [clients-linked-store](bug-clients-linked-store.md) | Two Go wallets could use one store at once, through a symbolic link. |
| [clients-many-accounts-over-tls](bug-clients-many-accounts-over-tls.md) | A TypeScript stream of over 890 accounts never began. |
| [clients-misspelt-goal](bug-clients-misspelt-goal.md) | TypeScript's `reached` called a rejected payment paid, if the goal was misspelt. |
| [clients-new-folders-were-not-synced](bug-clients-new-folders-were-not-synced.md) | A power loss could take a new key or store away with its folder. |
| [clients-old-hole-left-new-transfers-undecided](bug-clients-old-hole-left-new-transfers-undecided.md) | After one old hole, `cancel` never worked again, and a paid order could stay `pending`. |
| [clients-one-refusal](bug-clients-one-refusal.md) | One liar's refusal ended a read while the honest gateway was busy. |
| [clients-padded-token](bug-clients-padded-token.md) | A lying gateway could take back the base work in a client's token. |
| [clients-python-siblings](bug-clients-python-siblings.md) | The Python client hid that it might have paid, and had three more of the other clients' bugs. |
| [clients-redirects](bug-clients-redirects.md) | A gateway could have a wallet call any address. |
| [clients-refused-run-named-a-payout](bug-clients-refused-run-named-a-payout.md) | A run that signed nothing could have a paid file paid again. |
| [clients-retries-in-an-outage](bug-clients-retries-in-an-outage.md) | A busy sender made a storm of retries in an outage. |
| [clients-rounded-last-height](bug-clients-rounded-last-height.md) | TypeScript rounded a transfer's last height. |
| [clients-slow-links](bug-clients-slow-links.md) | On a slow or distant link, a payout was never paid and a backlog never credited. |
| [clients-slow-list-of-switches](bug-clients-slow-list-of-switches.md) | On a slow link, the operators' commands could miss the newest switches. |
| [clients-small-rows-to-new-accounts](bug-clients-small-rows-to-new-accounts.md) | A payout with small second rows for new accounts paid one receiver in 4 s. |
| [clients-sorted-payout](bug-clients-sorted-payout.md) | Sorting a payout stopped it, and the advice would have paid everybody again. |
| [clients-stream-at-a-lost-hole](bug-clients-stream-at-a-lost-hole.md) | A stream asked again for ever at a hole that every gateway had given up. |
| [clients-stream-behind-a-balancer](bug-clients-stream-behind-a-balancer.md) | Behind a load balancer, a stream missed or repeated transfers. |
| [clients-stuck-transfers](bug-clients-stuck-transfers.md) | Stuck transfers kept a client's other payments unsent. |
| [clients-unknown-rules](bug-clients-unknown-rules.md) | A payment under way did not stop at a switch to unknown rules. |

| The operator's commands | |
|---|---|
| [operators-1](bug-operators-1.md) | Retired keys could hide a change from its approvers. |
| [operators-2](bug-operators-2.md) | The founder could keep a signer's weight unseen. |
| [operators-3](bug-operators-3.md) | `submit` switched to vote keys that nobody held. |
| [operators-4](bug-operators-4.md) | A stranger could switch the chain to signers that were not running. **Open.** |
| [operators-5](bug-operators-5.md) | A rolling restart onto empty `data` folders lost confirmed transfers. |
| [operators-6](bug-operators-6.md) | Replacing the standing producer, as the guide shows, stopped blocks. |
| [operators-7](bug-operators-7.md) | A slip of `--out` overwrote a key. |
| [operators-8](bug-operators-8.md) | The audit passed a chain that had forked. |
| [operators-9](bug-operators-9.md) | The audit passed a double spend on a real network. |
| [operators-10](bug-operators-10.md) | Nodes that had run on another genesis hung for ever. |
| [operators-11](bug-operators-11.md) | `submit` listed only gateways that were not running. |
| [operators-12](bug-operators-12.md) | A node that was halted or lacked history was called ready. |
| [operators-13](bug-operators-13.md) | `status` exited with 0 in an outage. |
| [operators-14](bug-operators-14.md) | After recovery from a rival, a gateway convicted signers of signing the true chain. |
| [operators-15](bug-operators-15.md) | Other users could read the base node's password. |
| [operators-16](bug-operators-16.md) | A lying gateway crashed `submit`, whose advice on keys was wrong too. |
| [operators-17](bug-operators-17.md) | With no bids, a listed gateway with an empty disk never found the network. |
| [operators-export-used-the-cache](bug-operators-export-used-the-cache.md) | One forged change of signers kept an operator from exporting the true list. |
| [operators-false-claims](bug-operators-false-claims.md) | Five things that the operator's pages said were false. |
| [operators-base-role-advised-to-start-empty](bug-operators-base-role-advised-to-start-empty.md) | The base role advised an empty data folder, which can stop the chain. |
| [operators-full-signer-called-ready](bug-operators-full-signer-called-ready.md) | A signer with a full disk was called ready. |
| [operators-many-changes](bug-operators-many-changes.md) | After about 375 changes of 200 signers, no operator could propose another. |
| [operators-no-balances-after-a-rival](bug-operators-no-balances-after-a-rival.md) | After a fork, the last balances could never be written. |
| [operators-old-address-under-peers](bug-operators-old-address-under-peers.md) | An old address under `peers` hid a peer that had moved. |
| [operators-part-of-a-document](bug-operators-part-of-a-document.md) | A killed audit left part of the balances. |
| [operators-unmounted-bucket](bug-operators-unmounted-bucket.md) | A disk that was not mounted became an empty bucket. |
| [operators-base-node-behind](bug-operators-base-node-behind.md) | The doctor passed a gateway that refused every read because its base node was behind. |
| [operators-unread-bucket](bug-operators-unread-bucket.md) | The doctor passed a gateway that had no history and could not read its bucket. |

| Found by the check of the promises | |
|---|---|
| [promises-1](bug-promises-1.md) | Payments stopped when the network forgot one connection of a link. |
| [promises-2](bug-promises-2.md) | On thin links the chain did not resume at all after an outage. **Open.** |
| [promises-3](bug-promises-3.md) | A gateway on an old copy of `data` took `final` back. |
| [promises-4](bug-promises-4.md) | A gateway that got blocks, but could not get transfers out, never said `cut_off`. |
| [promises-5](bug-promises-5.md) | At a gateway that was cut off, a wait ended early with a lower status and no reason. |

| With Bitcoin, browsers, databases and buckets | |
|---|---|
| [realparts-1](bug-realparts-1.md) | A hole that opened under a running gateway hid the transfers around it. |
| [realparts-2](bug-realparts-2.md) | A browser's store came back empty in silence, and refs were paid again. |
| [realparts-3](bug-realparts-3.md) | With a large mempool, a producer that does not bid never posted an anchor. |
| [realparts-4](bug-realparts-4.md) | A producer burnt coins, without limit, for heights that had passed. |
| [realparts-5](bug-realparts-5.md) | With a database behind `Store`, a paid order could be reported `rejected`. |
| [realparts-6](bug-realparts-6.md) | The guard against a Bitcoin node that is still downloading did nothing on btcd. |
| [realparts-7](bug-realparts-7.md) | Bids burnt the coin that was meant for anchors. |
| [realparts-8](bug-realparts-8.md) | Gateways that shared a bucket went on vouching for it after it was emptied. |
| [realparts-9](bug-realparts-9.md) | A page of tenures of the wrong shape ended a TypeScript statement. |
| [realparts-10](bug-realparts-10.md) | From JavaScript, `ref: 0` was paid every time. |
| [realparts-11](bug-realparts-11.md) | TypeScript could not read a block of over 64 MiB. |

| Found by the tests, or in them | |
|---|---|
| [tests-1](bug-tests-1.md) | A stranger who repeated a dismissed rival's anchor stopped the chain, with no alarm. |
| [tests-2](bug-tests-2.md) | A bundle of receipts failed with `unavailable` although the bucket was sound. |
| [tests-3](bug-tests-3.md) | A planted bug survived by a lucky draw. |
| [tests-4](bug-tests-4.md) | A hedge hid a planted bug on a busy machine. |
| [tests-5](bug-tests-5.md) | A fuzz target never checked a receipt behind a switch. |
| [abuse-stopped-too-soon](bug-abuse-stopped-too-soon.md) | An attack that was stopped too soon said that nothing had answered it. |
| [drill-junk-flood-in-a-stall](bug-drill-junk-flood-in-a-stall.md) | A late block made a gateway turn whole batches away. |
| [drill-late-anchor](bug-drill-late-anchor.md) | A drill waited for an alarm that was rightly not raised. |
| [tests-cached-base-block](bug-tests-cached-base-block.md) | A test of the base chain's copy could fail by chance. |
| [tests-custody-stops-the-clock](bug-tests-custody-stops-the-clock.md) | A signer with a new disk could stop simulated time. |
| [tests-full-disk-forewarned](bug-tests-full-disk-forewarned.md) | The fault `full_disk` did not always make a signer's write fail. |
| [tests-late-first-repair](bug-tests-late-first-repair.md) | A test counted a first repair as a retry. |
| [tests-scenes-that-raced](bug-tests-scenes-that-raced.md) | Two drills could fail by chance. |
| [tests-servers-delay](bug-tests-servers-delay.md) | A planted bug was caught only if a timer was on time. |
| [tests-starved-strangers](bug-tests-starved-strangers.md) | The drill `intruders` gave up waiting for its own strangers. |
| [tests-stuck-transfer](bug-tests-stuck-transfer.md) | A planted bug was caught only by a coincidence of times. |

## The bugs of 72e50e95

These were found in that release, or in the fixes that followed it. Some have the ids of earlier bugs.

| Bug | |
|---|---|
| [admins-1](bug-72e50e95-admins-1.md) | Run as root, two more commands left nodes that could not start. |
| [admins-2](bug-72e50e95-admins-2.md) | A founding currency's circulation was unknown for good. |
| [apps-1](bug-72e50e95-apps-1.md) | Open: a hole with no heads ends `final` for a wallet whose kept block is in it. |
| [apps-2](bug-72e50e95-apps-2.md) | A bucket's outage stopped `final` for new payments. |
| [admins-3](bug-72e50e95-admins-3.md) | The last balances did not ask for an announced newcomer. |
| [runbooks-1](bug-72e50e95-runbooks-1.md) | The last balances left out a block that only a signer's votes held. |
| [runbooks-2](bug-72e50e95-runbooks-2.md) | Final payments that only the buckets held were left out of the last balances. |
| [keepers-1](bug-72e50e95-keepers-1.md) | The last balances give up blocks that a signer with damaged snapshots holds. |
| [keepers-2](bug-72e50e95-keepers-2.md) | A mistyped S3 prefix passes for an empty bucket in the last balances. |
| [keepers-3](bug-72e50e95-keepers-3.md) | The doctor passes a merged index that is cut short. |
| [keepers-5](bug-72e50e95-keepers-5.md) | Giving up one bucket also gives up another's later payments. |
| [guides-1](bug-72e50e95-guides-1.md) | One old hole kept a bucket's later payments out of the last balances. |
| [guides-2](bug-72e50e95-guides-2.md) | A bucket that could not be read passed for an empty one. |
| [guides-3](bug-72e50e95-guides-3.md) | A gateway's tip stopped at its bucket's end, though its disk had later blocks. |
| [guides-4](bug-72e50e95-guides-4.md) | A bucket was not replayed if a gateway that was listed later had written to it. |
| [guides-5](bug-72e50e95-guides-5.md) | The doctor passed a bucket that lacked part of a merged index. |
| [guides-7](bug-72e50e95-guides-7.md) | The doctor passed a partly copied bucket without looking beyond its first gap. |
| [guides-8](bug-72e50e95-guides-8.md) | The last balances gave up a confirmed block that a signer's votes held. |
| [runbooks-3](bug-72e50e95-runbooks-3.md) | The doctor passed a bucket with a Parquet file that was cut short. |
| [runbooks-4](bug-72e50e95-runbooks-4.md) | A keeper was let go on a census that could be days old. |
| [runbooks-5](bug-72e50e95-runbooks-5.md) | New keepers were checked only before their notice. |
| [disks-1](bug-72e50e95-disks-1.md) | The last balances stopped at a damaged bucket unasked. |
| [disks-2](bug-72e50e95-disks-2.md) | A proposal on an earlier notice let a keeper go unchecked. |
| [disks-3](bug-72e50e95-disks-3.md) | A bucket's outage made a round of the census count for longer. |
| [copied-votes](bug-72e50e95-copied-votes.md) | The last balances took an old copy of a signer's votes for its last word. |
| [bad-addresses](bug-72e50e95-bad-addresses.md) | A member could be given an address that nobody can dial. |
| [runbooks-6](bug-72e50e95-runbooks-6.md) | Nothing warned of a gateway with no opening balances. |
| [sealing-in-vain](bug-72e50e95-sealing-in-vain.md) | A gateway sealed the same segments four times a second, and threw them away. |
| [buckets-1](bug-72e50e95-buckets-1.md) | A gateway whose bucket's disk had died stayed ready. |
| [buckets-2](bug-72e50e95-buckets-2.md) | One hung read of a bucket's name made its gateway unready for five minutes. |
| [buckets-3](bug-72e50e95-buckets-3.md) | An unlisted gateway wrote into the bucket of a keeper that was down. |
| [buckets-4](bug-72e50e95-buckets-4.md) | A restart hid the sound segments below a hole with no heads. |
| [buckets-5](bug-72e50e95-buckets-5.md) | Open: a keeper that was away while heads were lost may not rejoin. |
| [purses-1](bug-72e50e95-purses-1.md) | After `reconcile`, a restored wallet paid an earlier network's ref again. |
| [purses-2](bug-72e50e95-purses-2.md) | A freeze cancelled the pending payments of a shared key. |
| [purses-3](bug-72e50e95-purses-3.md) | `admit --wait final` waits anew for an admission that is final. **Open.** |
| [purses-4](bug-72e50e95-purses-4.md) | An unchanged payout is refused over an unrelated pending payment. **Open.** |
| [purses-5](bug-72e50e95-purses-5.md) | After lost heads, a keeper that copies another's old blocks drops none. **Open.** |
| [books-4](bug-72e50e95-books-4.md) | `Skip` took another network's cursor. |
| [fed-blocks](bug-72e50e95-fed-blocks.md) | A liar held a node by giving it a few true blocks. **Open** in part. |
| [buckets-6](bug-72e50e95-buckets-6.md) | A keeper that was rebuilt after a hole with no heads refused later receipts. |
| [A hung file for SQL](bug-72e50e95-hung-table.md) | A file for SQL on which a server hung was not written again. |
| [A test that raced](bug-72e50e95-sound-part-test.md) | A test of a half-readable object failed by chance. |
| [tables-1](bug-72e50e95-tables-1.md) | Open. A copied database passes for the original. |
| [tables-3](bug-72e50e95-tables-3.md) | Open. A failover loses a `Skip` unnoticed. |
| [members-2](bug-72e50e95-members-2.md) | Open. A restart of the base role lets a held change through. |
| [members-3](bug-72e50e95-members-3.md) | Open. A paused gateway gives an old status. |
| [tables-5](bug-72e50e95-tables-5.md) | Open. A devnet vouches for a wrong clock. |
| [members-1](bug-72e50e95-members-1.md) | Open. Restarts hold up a change of signers. |
| [tables-2](bug-72e50e95-tables-2.md) | Open. A failover that lost nothing stops `Receive`. |
| [tables-4](bug-72e50e95-tables-4.md) | Open. Two upgrades look like a restore. |
| [old-dump](bug-72e50e95-old-dump.md) | Open. An old dump over new tables leaves them unusable. |
| [The race detector](bug-race-detector-crash.md) | It crashed in simulated time, and a test of stale answers panicked by chance. |
| [changes-1](bug-72e50e95-changes-1.md) | A base role's config that followed the guide stopped it after an upgrade. |
| [changes-2](bug-72e50e95-changes-2.md) | With `--without-base`, the last balances left out a final payment. |
| [changes-3](bug-72e50e95-changes-3.md) | Open: final receipts can stop verifying after the base role's clock was long ahead. |
| [changes-4](bug-72e50e95-changes-4.md) | A signer did not dial a gateway that its config named with no address. |
| [changes-5](bug-72e50e95-changes-5.md) | Signers that had been paused advised removing a healthy producer. |
| [admins-4](bug-72e50e95-admins-4.md) | The last balances ignored a copy of a signer's votes. |
| [admins-5](bug-72e50e95-admins-5.md) | The founders' file was refused for a note. |
| [admins-6](bug-72e50e95-admins-6.md) | A free currency with no money blocked every change. |
| [admins-8](bug-72e50e95-admins-8.md) | An empty gateway's tip passed for its old disk. |
| [admins-9](bug-72e50e95-admins-9.md) | The last balances left out a block that an unlisted gateway had confirmed. |
| [ageing-1](bug-72e50e95-ageing-1.md) | A long backlog was never credited at a gateway with no history. |
| [ageing-2](bug-72e50e95-ageing-2.md) | With quick blocks, `notify --wait final` fell behind without end. |
| [audit-lost-base](bug-72e50e95-audit-lost-base.md) | After the base role had lost its data, the audit accused honest nodes. |
| [admins-11](bug-72e50e95-admins-11.md) | Open: TypeScript's `history` rounds a huge `valid_until`. |
| [order-positions](bug-72e50e95-order-positions.md) | After logical replication, a payer could overlook new orders. |
| [shops-3](bug-72e50e95-shops-3.md) | A replica that started before a dump was loaded credited every deposit again. |
| [shops-7](bug-72e50e95-shops-7.md) | A rejected order was paid after a failover or a restore. |
| [shops-13](bug-72e50e95-shops-13.md) | After a restore, `Receive` credited the skipped history. |
| [banks-1](bug-72e50e95-banks-1.md) | The replicas' tables could not be upgraded in a database that publishes all its tables. |
| [banks-2](bug-72e50e95-banks-2.md) | A key that took a second stopped the replicas for good. |
| [banks-3](bug-72e50e95-banks-3.md) | An export that repeated a paid invoice was refused if another row had an empty ref. |
| [banks-4](bug-72e50e95-banks-4.md) | A cut ref was paid again by a single send, or from another account. |
| [banks-5](bug-72e50e95-banks-5.md) | With an unnamed currency, a dry run in an outage showed no total. |
| [banks-6](bug-72e50e95-banks-6.md) | Two accounts that started at once both paid a file's two copies. |
| [banks-7](bug-72e50e95-banks-7.md) | Replicas spent a batch's last money on heads. |
| [blocks-1](bug-72e50e95-blocks-1.md) | After an outage, payments from shared accounts kept blocks tiny for a minute. |
| [chain-4](bug-72e50e95-chain-4.md) | Slow clocks on 37.5% of the weight, with 25% down, stopped the chain. |
| [statuses-3](bug-72e50e95-statuses-3.md) | With slow producers, stopping a right signer made dates old. |
| [chain-7](bug-72e50e95-chain-7.md) | A dead signer's slow reading stayed with the producers for good. |
| [chain-8](bug-72e50e95-chain-8.md) | A stopped signer's fast reading helped to date the chain an hour ahead. |
| [chunks](bug-72e50e95-chunks.md) | Honest producers' chunks did not add up. |
| [chain-5](bug-72e50e95-chain-5.md) | After dates were ahead, a receipt that was buried after its signers retired still verified. |
| [chain-6](bug-72e50e95-chain-6.md) | A change never came if `submit` ended before its notice was signed. |
| [signers-1](bug-72e50e95-signers-1.md) | Open: with no fault, a client with no token hears `final`, and then `anchored` from another gateway. |
| [signers-2](bug-72e50e95-signers-2.md) | Open: with the base role's clock behind, a receipt that was buried after its signers retired still verified. |
| [no-counter](bug-72e50e95-no-counter.md) | A signer said nothing if its hypervisor kept no generation counter. |
| [longer-anchor](bug-72e50e95-longer-anchor.md) | A longer anchor paid no higher a rate than the one that it replaced. |
| [saved-offers](bug-72e50e95-saved-offers.md) | A node that had lost blocks forgot the change that it had saved. |
| [blocks-in-votes](bug-72e50e95-blocks-in-votes.md) | The last balances took only one block from the signers' votes. |
| [own-token](bug-72e50e95-own-token.md) | A gateway that was cut off took its own token, and gave `confirmed` after `final`. |
| [clients-1](bug-72e50e95-clients-1.md) | A restored file store paid a confirmed ref again. |
| [clients-2](bug-72e50e95-clients-2.md) | One lost payment stranded all later ones, if deadlines were short. |
| [clients-3](bug-72e50e95-clients-3.md) | After a rise of the reserve, a wallet was stranded for good. |
| [clients-4](bug-72e50e95-clients-4.md) | Go's `SendAll` signed a first payment below the reserve. |
| [clients-5](bug-72e50e95-clients-5.md) | `SendAll` paid a part of its list after a full disk. |
| [clients-6](bug-72e50e95-clients-6.md) | Overlapping sends froze a TypeScript process. |
| [clients-7](bug-72e50e95-clients-7.md) | A busy wallet that was killed never paid again. |
| [clients-8](bug-72e50e95-clients-8.md) | A client with short deadlines never left a hung gateway. |
| [clients-9](bug-72e50e95-clients-9.md) | With a saved token, a repeated Send took final back. |
| [clients-10](bug-72e50e95-clients-10.md) | A freeze overtook an earlier unfreeze. |
| [clients-11](bug-72e50e95-clients-11.md) | A hole made PocketTerms deny every older pocket. |
| [clients-12](bug-72e50e95-clients-12.md) | The legs of an exchange got different statuses. |
| [clients-13](bug-72e50e95-clients-13.md) | A wallet with no store paid a ref again after a restart. |
| [clients-14](bug-72e50e95-clients-14.md) | Incoming gave a seizure and an admission as deposits. |
| [clients-15](bug-72e50e95-clients-15.md) | Send paid a frozen receiver. |
| [clients-16](bug-72e50e95-clients-16.md) | With no fee limit, a rise of the fee stranded a wallet. |
| [clients-17](bug-72e50e95-clients-17.md) | While a gateway was down, Incoming waited at a hole that hid nothing. |
| [clients-18](bug-72e50e95-clients-18.md) | A frozen account's running wallet still signed. |
| [clients-19](bug-72e50e95-clients-19.md) | A large `SendAll` just after a rise of the fee stopped at 8,192 payments. |
| [commands-1](bug-72e50e95-commands-1.md) | `reconcile` gave last month's payments to this month's rows. |
| [commands-2](bug-72e50e95-commands-2.md) | A freeze list of one column skipped `#N/A`. |
| [commands-3](bug-72e50e95-commands-3.md) | The `reconcile` that `send` named looked at another currency. |
| [commands-4](bug-72e50e95-commands-4.md) | A ref was paid again from another of the wallet's accounts. |
| [commands-5](bug-72e50e95-commands-5.md) | `USD 1,200.00` was paid as one dollar. |
| [commands-6](bug-72e50e95-commands-6.md) | A comma in a memo became a ref. |
| [commands-7](bug-72e50e95-commands-7.md) | A payout that was named to `reconcile` was paid again. |
| [commands-8](bug-72e50e95-commands-8.md) | A new export under the old name left a regular customer unpaid. |
| [commands-9](bug-72e50e95-commands-9.md) | `keys new nómina` put the key outside the wallet. |
| [commands-10](bug-72e50e95-commands-10.md) | `cancel` of one row paid the other rows. |
| [commands-11](bug-72e50e95-commands-11.md) | One `freeze` on a new machine hid that the record was empty. |
| [commands-12](bug-72e50e95-commands-12.md) | A row that was made a note was paid. |
| [commands-13](bug-72e50e95-commands-13.md) | An empty flag dropped its guard. |
| [commands-14](bug-72e50e95-commands-14.md) | After a restore, a dry run said that a paid payout was still to pay. |
| [commands-15](bug-72e50e95-commands-15.md) | A statement of a period that had not begun had a false opening balance. |
| [commands-16](bug-72e50e95-commands-16.md) | A paid row was paid again after autocorrect. |
| [commands-17](bug-72e50e95-commands-17.md) | Three more amounts were paid short. |
| [commands-18](bug-72e50e95-commands-18.md) | A `freeze` that waited kept out every other freeze. |
| [commands-19](bug-72e50e95-commands-19.md) | With no `--ref`, a second payment was not made. |
| [commands-20](bug-72e50e95-commands-20.md) | More rows were dropped in silence. |
| [connectors-1](bug-72e50e95-connectors-1.md) | `notify remove` dropped deposits that were made before it. |
| [connectors-2](bug-72e50e95-connectors-2.md) | A new ref or url was given to deposits that were made before it. |
| [connectors-3](bug-72e50e95-connectors-3.md) | A slow key and a backlog stopped the replicas for good. |
| [connectors-4](bug-72e50e95-connectors-4.md) | TypeScript's `receive` hung for good if one reply was lost. |
| [connectors-5](bug-72e50e95-connectors-5.md) | `supply.raised` said `final` before its block was. |
| [connectors-6](bug-72e50e95-connectors-6.md) | After a failover behind a pooler, an order that Go told as rejected was paid. |
| [connectors-7](bug-72e50e95-connectors-7.md) | After a takeover, a long history stopped the replicas for good. |
| [connectors-8](bug-72e50e95-connectors-8.md) | Accounts whose requests hung held up all the others. |
| [connectors-9](bug-72e50e95-connectors-9.md) | Slow credits and a backlog all but stopped Go's `Receive`. |
| [connectors-10](bug-72e50e95-connectors-10.md) | A rise of the reserve held up all orders for good. |
| [connectors-11](bug-72e50e95-connectors-11.md) | `Receive` did not notice that its credit was lost. |
| [connectors-12](bug-72e50e95-connectors-12.md) | A ref that is not ASCII was paid twice in a WIN1252 database. |
| [connectors-13](bug-72e50e95-connectors-13.md) | With `synchronous_commit = local`, a rejected order was paid after a failover. |
| [connectors-14](bug-72e50e95-connectors-14.md) | TypeScript replicas used up the server's connections. |
| [connectors-15](bug-72e50e95-connectors-15.md) | Two roles got two sets of tables, and credited twice. |
| [connectors-16](bug-72e50e95-connectors-16.md) | One secret signed for every party's url. |
| [connectors-17](bug-72e50e95-connectors-17.md) | `Retry-After` was not heeded. |
| [connectors-18](bug-72e50e95-connectors-18.md) | After a switchover, Go replicas stayed with the read-only server. |
| [connectors-19](bug-72e50e95-connectors-19.md) | `confirmed` and `final` webhooks shared a `webhook-id`. |
| [connectors-20](bug-72e50e95-connectors-20.md) | A paid order stayed `pending` after a failover behind a pooler. |
| [connectors-21](bug-72e50e95-connectors-21.md) | After a failover behind a pooler, Go sent a transfer that no database had. |
| [connectors-22](bug-72e50e95-connectors-22.md) | A lost Parquet file was never noticed. |
| [connectors-23](bug-72e50e95-connectors-23.md) | Copied segments under a merged index got no Parquet files. |
| [connectors-25](bug-72e50e95-connectors-25.md) | After a restore, one account paid another's orders. |
| [connectors-26](bug-72e50e95-connectors-26.md) | A database clock that went back stopped all orders. |
| [connectors-27](bug-72e50e95-connectors-27.md) | On a full disk, `notify` spun and ignored SIGTERM. |
| [connectors-28](bug-72e50e95-connectors-28.md) | Go's `SendAll` shuffled its orders. |
| [core-1](bug-72e50e95-core-1.md) | A gateway that was cut off took `final` back. |
| [core-2](bug-72e50e95-core-2.md) | An empty memo filter gave every transfer. |
| [core-3](bug-72e50e95-core-3.md) | A refused stream gave an older token. |
| [core-4](bug-72e50e95-core-4.md) | One item that was no string had a whole batch refused. |
| [core-5](bug-72e50e95-core-5.md) | At a gateway with no history, a wait by id gave up at once. |
| [core-6](bug-72e50e95-core-6.md) | A sole producer whose clock was set back stopped all wallets. |
| [core-7](bug-72e50e95-core-7.md) | A token hid from a submission that its gateway had lost its base node. |
| [core-8](bug-72e50e95-core-8.md) | With the base node down, signers with fast clocks stopped the chain. |
| [core-9](bug-72e50e95-core-9.md) | A gateway that had lost its base node kept streams that never said `final`. |
| [core-10](bug-72e50e95-core-10.md) | In calm, a confirmed payment was `pending` again. |
| [chain-3](bug-72e50e95-chain-3.md) | With most signers off the base chain, a gateway took `final` back. |
| [chain-1](bug-72e50e95-chain-1.md) | In a partition into halves, a gateway took `final` back. |
| [chain-9](bug-72e50e95-chain-9.md) | A gateway with no base node said `anchored` after a reorg. |
| [changes-6](bug-72e50e95-changes-6.md) | A refusal of the head or of a chunk was lost behind a slow body. |
| [rival](bug-72e50e95-rival.md) | Clients called a rival of a proven final block final. |
| [evidence](bug-72e50e95-evidence.md) | A damaged gateway's evidence convicted nobody. [Other suspicions about gateways](../suspicions-about-gateways.md) have a page. |
| [explorer-1](bug-72e50e95-explorer-1.md) | A gateway that had been paused blamed a healthy producer. |
| [explorer-2](bug-72e50e95-explorer-2.md) | A reorg shrank as it left the picture. |
| [explorer-3](bug-72e50e95-explorer-3.md) | After a restart the explorer said that no turn had failed. |
| [explorer-4](bug-72e50e95-explorer-4.md) | An account's rows did not add up to its balance. |
| [explorer-5](bug-72e50e95-explorer-5.md) | A producer was charged with the signers' outage. |
| [explorer-6](bug-72e50e95-explorer-6.md) | The memo box kept its filter above unfiltered rows. |
| [explorer-7](bug-72e50e95-explorer-7.md) | The winner of an orphaned base block was not marked. |
| [explorer-8](bug-72e50e95-explorer-8.md) | On a phone a balance broke before its last digit. |
| [gateway-1](bug-72e50e95-gateway-1.md) | An empty batch panicked the handler. |
| [gateway-2](bug-72e50e95-gateway-2.md) | HTTP/2 cut off a reply that its client was still taking. |
| [gateway-3](bug-72e50e95-gateway-3.md) | A gateway that was cut off told its streams "no news". |
| [gateway-4](bug-72e50e95-gateway-4.md) | SIGTERM in an outage answered none of the waits that were sent again. |
| [gateway-5](bug-72e50e95-gateway-5.md) | A batch's bundle did not prove the status that came with it. |
| [gateway-6](bug-72e50e95-gateway-6.md) | After an overload, an HTTP/2 connection stayed limited to one stream. |
| [gateway-7](bug-72e50e95-gateway-7.md) | A plain restart ended waits by id with `not_found`. |
| [gateway-8](bug-72e50e95-gateway-8.md) | A client with `Connection: close` did not hear `overloaded`. |
| [gateway-9](bug-72e50e95-gateway-9.md) | Two kinds of bad request got no problem document. |
| [giving-up-a-lock](bug-72e50e95-giving-up-a-lock.md) | Signers that gave up a lock replaced a confirmed block. |
| [keeping-1](bug-72e50e95-keeping-1.md) | An earlier holder's dead url stopped the next holder's webhooks. |
| [keeping-2](bug-72e50e95-keeping-2.md) | A fast clock gave Bo's deposit to Ana. |
| [keeping-3](bug-72e50e95-keeping-3.md) | With no ref, a new url still got older deposits. |
| [keeping-4](bug-72e50e95-keeping-4.md) | A signer that had fetched all history again still said that it was archived. |
| [keeping-5](bug-72e50e95-keeping-5.md) | The audit took an unlisted gateway for a listed one that was lost. |
| [keeping-6](bug-72e50e95-keeping-6.md) | A changed footer of a Parquet file was mended with no alarm. |
| [keeping-7](bug-72e50e95-keeping-7.md) | A cut of the last balances released a frozen account. |
| [later-1](bug-72e50e95-later-1.md) | A third of the weight and one producer could date the chain an hour ahead. |
| [later-2](bug-72e50e95-later-2.md) | Half a minute with no producer closed `notify add` and `remove`. |
| [later-3](bug-72e50e95-later-3.md) | The url of a row with no ref could never be mended. |
| [later-4](bug-72e50e95-later-4.md) | A corrected ref let an account's webhooks overtake each other. |
| [later-5](bug-72e50e95-later-5.md) | A repair that left no last line end erased a whole payout. |
| [later-6](bug-72e50e95-later-6.md) | With `retention = "all"` on the signers, `submit` let the last copies of history go. |
| [later-7](bug-72e50e95-later-7.md) | An underpriced first hold stranded later payments. |
| [later-8](bug-72e50e95-later-8.md) | One wrong clock at a time could date the chain an hour ahead. |
| [leads-1](bug-72e50e95-leads-1.md) | A Go payment with no receiver was paid to the address of zeros. |
| [leads-2](bug-72e50e95-leads-2.md) | After a restore, `Cancel` called a paid order `rejected`. |
| [leads-3](bug-72e50e95-leads-3.md) | Two wallets on one `FileStore` signed one ref twice. |
| [leads-4](bug-72e50e95-leads-4.md) | A payout was paid again on a network founded from the last balances. |
| [leads-5](bug-72e50e95-leads-5.md) | The last balances lacked a confirmed payment if a gateway was away. |
| [leads-6](bug-72e50e95-leads-6.md) | `notify --from` above the tip hid later deposits. |
| [ledger-5](bug-72e50e95-ledger-5.md) | `Quillway-Stale` named a block that the balance beside it lacked. |
| [nodes-1](bug-72e50e95-nodes-1.md) | The audit refused the CSV that a network was founded from. |
| [nodes-2](bug-72e50e95-nodes-2.md) | One slow clock kept a dead signer from being removed. |
| [nodes-3](bug-72e50e95-nodes-3.md) | Open: with the base chain down, one stopped gateway takes all new receipts away. |
| [login-1](bug-72e50e95-login-1.md) | A connection that ended at its login crashed a TypeScript replica. |
| [lost-anchors](bug-72e50e95-lost-anchors.md) | The last balances could miss anchors that the base role had lost. |
| [money-1](bug-72e50e95-money-1.md) | A gateway that lacked blocks refused confirmed transfers as `frozen`, `not_frozen` or `not_open`. |
| [money-2](bug-72e50e95-money-2.md) | A batch of 8,192 valid transfers was refused whole. |
| [money-3](bug-72e50e95-money-3.md) | The program died of SIGILL on a processor without ADX. |
| [money-4](bug-72e50e95-money-4.md) | One valid freeze made every later audit panic. |
| [money-5](bug-72e50e95-money-5.md) | Frozen money was left out of a new network, with no warning. |
| [money-6](bug-72e50e95-money-6.md) | A run of changes raised an alarm on healthy nodes. |
| [money-7](bug-72e50e95-money-7.md) | A take behind a blocked exchange was said to wait for funds. |
| [money-8](bug-72e50e95-money-8.md) | `order sign` signed an exchange of 20 blocks. |
| [money-9](bug-72e50e95-money-9.md) | A list with two holds for each new pocket was confirmed two at a time. |
| [moved-producers](bug-72e50e95-moved-producers.md) | New addresses were refused if the producers had moved too. |
| [notify-commented-row](bug-72e50e95-notify-commented-row.md) | `notify add` took a row that was commented out. |
| [operators-2](bug-72e50e95-operators-2.md) | Once the gateways had restarted, a dead chain's balances could not be had. |
| [operators-3](bug-72e50e95-operators-3.md) | After any hole in history, the last balances could never be written. |
| [operators-4](bug-72e50e95-operators-4.md) | A network that was founded from the last balances lacked all frozen money. |
| [operators-5](bug-72e50e95-operators-5.md) | A long currency code wiped the simulator's key, the pace and the gateways' own rates. |
| [operators-6](bug-72e50e95-operators-6.md) | `submit` passed keepers that all shared one bucket. |
| [operators-7](bug-72e50e95-operators-7.md) | A listed gateway with no key file made a new key in silence. |
| [operators-8](bug-72e50e95-operators-8.md) | `genesis` took a file that was cut inside its last amount. |
| [operators-9](bug-72e50e95-operators-9.md) | After the upgrade, a store that was once restored paid a ref again. |
| [operators-10](bug-72e50e95-operators-10.md) | A payment that was open at the switch to rule version 2 stranded its wallet. |
| [operators-11](bug-72e50e95-operators-11.md) | A node started with settings that were of no use to it. |
| [operators-12](bug-72e50e95-operators-12.md) | An ordinary start logged an error. |
| [operators-13](bug-72e50e95-operators-13.md) | A dead keeper filled small disks with no warning. |
| [operators-14](bug-72e50e95-operators-14.md) | The doctor did not foresee a cold start beside a dead signer. |
| [operators-15](bug-72e50e95-operators-15.md) | With no keepers, the settings could no longer be changed. |
| [payers-1](bug-72e50e95-payers-1.md) | `reconcile` passed over a payout's payments that fitted no row. |
| [payers-2](bug-72e50e95-payers-2.md) | `--ref $UNSET --dry-run` paid. |
| [payers-3](bug-72e50e95-payers-3.md) | A freeze list dropped the row of case `# 4471`. |
| [payers-4](bug-72e50e95-payers-4.md) | The end of a memo became a ref, in a file with semicolons. |
| [payers-5](bug-72e50e95-payers-5.md) | A new export under the old name left a regular customer unpaid. |
| [payers-6](bug-72e50e95-payers-6.md) | A file that was cut inside its last ref paid an invoice twice. |
| [payers-7](bug-72e50e95-payers-7.md) | A dry run gave no total for an account with no funds. |
| [payers-8](bug-72e50e95-payers-8.md) | Two accounts that started at once both paid one ref. |
| [payers-9](bug-72e50e95-payers-9.md) | A store that was kept on a new network paid its whole past again. |
| [payers-10](bug-72e50e95-payers-10.md) | A store that was kept for a new key paid the old key's past again. |
| [payers-11](bug-72e50e95-payers-11.md) | After `reconcile`, a sorted payout was refused, and the advice paid a row twice. |
| [payers-12](bug-72e50e95-payers-12.md) | `notify add` dropped the customer `# 1042`. |
| [proofs-1](bug-72e50e95-proofs-1.md) | A shallow reorg spoilt a saved final receipt for good. |
| [proofs-2](bug-72e50e95-proofs-2.md) | A gateway with no key hid the newest change of signers or settings. |
| [proofs-3](bug-72e50e95-proofs-3.md) | `currencies` counted a denied issuer as 0. |
| [proofs-4](bug-72e50e95-proofs-4.md) | An old proof made a wallet pay a fee that had been lowered. |
| [proofs-5](bug-72e50e95-proofs-5.md) | "All but the fee" came from a balance of any age. |
| [proofs-6](bug-72e50e95-proofs-6.md) | A receipt with made-up base headers was given as final. |
| [proofs-7](bug-72e50e95-proofs-7.md) | A stale proof passed for "not frozen". |
| [record-1](bug-72e50e95-record-1.md) | A gateway that was cut off gave an old `/v1/currencies` as the present. |
| [record-2](bug-72e50e95-record-2.md) | A short cut ended a wait by id with `not_found`. |
| [record-3](bug-72e50e95-record-3.md) | After a restart, `proof=true` left out the proofs of the newest blocks. |
| [record-4](bug-72e50e95-record-4.md) | After a power cut, one dead gateway stops the chain (open). **Open.** |
| [record-7](bug-72e50e95-record-7.md) | Old disks replaced a payment that a newly listed gateway remembered. |
| [record-8](bug-72e50e95-record-8.md) | Old disks on every node lose a confirmed payment (open). **Open.** |
| [reports-1](bug-72e50e95-reports-1.md) | After two copies ran one payout, `reconcile --accept` always timed out. |
| [reports-2](bug-72e50e95-reports-2.md) | Money left a watched account with no webhook. |
| [reports-3](bug-72e50e95-reports-3.md) | History put a payment on the wrong side of a period's edge. |
| [rules-1](bug-72e50e95-rules-1.md) | A producer that was once misdated kept its dates behind by a whole later outage. |
| [rules-2](bug-72e50e95-rules-2.md) | Old disks replaced a block that a new signer and a new gateway remembered. |
| [rules-3](bug-72e50e95-rules-3.md) | One signer with a slow clock stopped the chain while another was down. |
| [rules-4](bug-72e50e95-rules-4.md) | A sole producer with a fast clock dated its blocks ever further behind. |
| [rules-5](bug-72e50e95-rules-5.md) | Signers on recent images replaced a final block. |
| [rules-6](bug-72e50e95-rules-6.md) | With the base node down, a signer that restarted never came back. |
| [rules-7](bug-72e50e95-rules-7.md) | After a rival chain, a producer could never lead again. |
| [rules-8](bug-72e50e95-rules-8.md) | After a fork, a signer that was far behind followed the other chain. |
| [rules-9](bug-72e50e95-rules-9.md) | A producer could hold its dates back until no wallet could pay, and keep its turn. |
| [simulator-key](bug-72e50e95-simulator-key.md) | A new node stayed at block 0 after the simulator's key was replaced. |
| [starts-1](bug-72e50e95-starts-1.md) | Approvals outlived another proposal's notice. |
| [starts-2](bug-72e50e95-starts-2.md) | While a gateway's replacement waited for its notice, old disks did not wait for that gateway. |
| [storage-1](bug-72e50e95-storage-1.md) | A node that was long away never caught up, once the heavy signers had had new disks. |
| [storage-2](bug-72e50e95-storage-2.md) | A lost or damaged Parquet file was never noticed. |
| [storage-3](bug-72e50e95-storage-3.md) | A restart made a keeper forget damage that it had found. |
| [storage-4](bug-72e50e95-storage-4.md) | With no snapshot left, no node replayed from the buckets. |
| [storage-6](bug-72e50e95-storage-6.md) | A damaged balances.bin gave `not_found`. |
| [storage-7](bug-72e50e95-storage-7.md) | A signer took a lost first file of blocks for archived. |
| [storage-8](bug-72e50e95-storage-8.md) | A node that once had a new disk never scrubbed the older blocks that it fetched. |
| [storage-10](bug-72e50e95-storage-10.md) | An object that S3 refused was never reported or made again. |
| [storage-11](bug-72e50e95-storage-11.md) | A bucket that lost objects was mended in silence. |
| [storage-13](bug-72e50e95-storage-13.md) | An empty node on a narrow link never got a snapshot. |
| [storage-5](bug-72e50e95-storage-5.md) | A gateway whose empty bucket took no writes filled its disk with all of history. |
| [storage-9](bug-72e50e95-storage-9.md) | One hanging file stopped a whole folder bucket. |
| [storage-12](bug-72e50e95-storage-12.md) | A folder bucket whose writes hung used up the gateway's memory. |
| [slow-buckets](bug-72e50e95-slow-buckets.md) | A bucket's deadline cut off requests that were getting on. |
| [storage-14](bug-72e50e95-storage-14.md) | A hole whose heads nobody had stopped the archives for good. |
| [storage-15](bug-72e50e95-storage-15.md) | A keeper with a slow bucket could never hand a block to a peer. |
| [operators-1](bug-72e50e95-operators-1.md) | A partner's gateway with a copied bucket never archived. |
| [connectors-24](bug-72e50e95-connectors-24.md) | A gateway with a failed bucket stayed ready. |
| [no-hard-links](bug-72e50e95-no-hard-links.md) | On a disk with no hard links, a node stopped at its second snapshot. |
| [chased-snapshots](bug-72e50e95-chased-snapshots.md) | An empty node chased the snapshots of a quick chain. |
| [record-5](bug-72e50e95-record-5.md) | Open: one dead keeper stops old histories at a gateway with no history. |
| [record-6](bug-72e50e95-record-6.md) | Open: without a quorum, running gateways refuse plain reads. |
| [admins-7](bug-72e50e95-admins-7.md) | `submit` let a keeper go while the one that stayed knew that it lacked blocks. |
| [admins-10](bug-72e50e95-admins-10.md) | A keeper with a slow bucket vouched for nothing, with no alarm. |
| [Suspicions about storage](../suspicions-about-storage.md) | What came of each. |
| [storage-16](bug-72e50e95-storage-16.md) | Nodes that had each lost a different block waited for each other for ever. |
| [suspects](bug-72e50e95-suspects.md) | The doctor and the API called a producer a suspect for an outage of signers. |
| [upkeep-1](bug-72e50e95-upkeep-1.md) | A forced change to signers that nobody could dial stopped payments. |
| [upkeep-2](bug-72e50e95-upkeep-2.md) | Final receipts stopped verifying after the base role's clock was ahead. |
| [upkeep-3](bug-72e50e95-upkeep-3.md) | A healthy network paged after the base role's clock was ahead. |
| [unheeded-gateway](bug-72e50e95-unheeded-gateway.md) | After a flood, a producer could starve a gateway for ten minutes. |
| [upkeep-4](bug-72e50e95-upkeep-4.md) | With an encrypted key, the doctor passed a dead node. |
| [upkeep-5](bug-72e50e95-upkeep-5.md) | An empty `--balances` was passed over. |
| [upkeep-6](bug-72e50e95-upkeep-6.md) | The keepers could be replaced by gateways that had no history yet. |
| [upkeep-7](bug-72e50e95-upkeep-7.md) | A mistyped bucket became a folder on the gateway's own disk. |
| [upkeep-8](bug-72e50e95-upkeep-8.md) | Run as root, commands left a signer that could not start. |
| [upkeep-9](bug-72e50e95-upkeep-9.md) | A genesis that was dated a year ahead passed its check. |
| [shops-1](bug-72e50e95-shops-1.md) | One order to the address of zeros stopped all orders. |
| [shops-2](bug-72e50e95-shops-2.md) | After a restore and a reconcile, replicas paid an old order again. |
| [shops-4](bug-72e50e95-shops-4.md) | After a killed `send` with no `--ref`, a second payment was not made. |
| [shops-5](bug-72e50e95-shops-5.md) | A ref that was paid whole was paid again cut short. |
| [shops-6](bug-72e50e95-shops-6.md) | A list that was cut after its first address erased that account's ref. |
| [shops-9](bug-72e50e95-shops-9.md) | On a refounded network, replicas paid a paid ref again. |
| [tills-3](bug-72e50e95-tills-3.md) | A new network paid a ref again that a reconcile had named. |
| [tills-4](bug-72e50e95-tills-4.md) | An order that only a trial network had paid was told as confirmed. |
| [tills-12](bug-72e50e95-tills-12.md) | A restore under a running replica began a new network's account afresh. |
| [carry-over-unasked](bug-72e50e95-carry-over-unasked.md) | Tables that lacked paid refs were carried over unasked. |
| [tills-13](bug-72e50e95-tills-13.md) | A reconcile with two refs swapped had paid orders told as rejected. |
| [shops-10](bug-72e50e95-shops-10.md) | Mending an earlier holder's url took the address from its present holder. |
| [shops-11](bug-72e50e95-shops-11.md) | TypeScript confirmed payments that it never made. |
| [shops-12](bug-72e50e95-shops-12.md) | TypeScript paid the address of zeros. |
| [shops-14](bug-72e50e95-shops-14.md) | A row that was made a note was paid all the same. |
| [shops-15](bug-72e50e95-shops-15.md) | The Python client paid again after a kill or a lost answer. |
| [shops-18](bug-72e50e95-shops-18.md) | By default, `final` went back to `confirmed` after a restart. |
| [Softened tests of clients](bug-72e50e95-softened-clients.md) | Liars hid an account while the honest gateway was busy, and a drill failed by chance. |
| [tills-6](bug-72e50e95-tills-6.md) | An address that was added during an upgrade was lost at the restart. |
| [tills-7](bug-72e50e95-tills-7.md) | In an upgraded folder, mending a url handed the address over. |
| [tills-8](bug-72e50e95-tills-8.md) | Mending a url gave a removed address back to an earlier holder. |
| [tills-9](bug-72e50e95-tills-9.md) | One gateway's wrong date closed `notify add`. |
| [tills-10](bug-72e50e95-tills-10.md) | TypeScript's orders shared a memo. |
| [shops-8](bug-72e50e95-shops-8.md) | `Incoming` waited in silence with another network's cursor. |
| [shops-16](bug-72e50e95-shops-16.md) | An order that was drafted again after a timeout was paid twice. |
| [shops-17](bug-72e50e95-shops-17.md) | Two payouts that were joined in one file paid one again. |
| [shops-19](bug-72e50e95-shops-19.md) | One hung gateway made `notify` fall behind quick blocks. |
| [apps-4](bug-72e50e95-apps-4.md) | A url that had been mended still got the webhook. |
| [apps-8](bug-72e50e95-apps-8.md) | An upgrade's restart brought a replaced url back. |
| [books-1](bug-72e50e95-books-1.md) | A backup's waiting order was paid again on a new network. |
| [books-2](bug-72e50e95-books-2.md) | Restored tables with no transfer were carried over unasked. |
| [books-3](bug-72e50e95-books-3.md) | A url that was mended on a slow clock moved a hand-over back. |
| [apps-7 and apps-9](bug-72e50e95-apps-9.md) | After a refounding, `notify` passed over deposits on both networks. |
| [A foreign cursor](bug-72e50e95-foreign-cursor.md) | `Incoming` took an earlier network's cursor. |
| [Suspicions about the connectors](../suspicions-about-connectors.md) | What became of the leads about replicas and `notify`. |
| [Suspicions about wallets](../suspicions-about-wallets.md) | What came of each. |
| [tills-1](bug-72e50e95-tills-1.md) | The `cancel` that a payout advised was refused. |
| [tills-2](bug-72e50e95-tills-2.md) | A renamed payout paid a row that was made a note. |
| [tills-14](bug-72e50e95-tills-14.md) | A restore paid an order of an earlier release that was rejected. |
| [tills-15](bug-72e50e95-tills-15.md) | A restore of data alone paid an order that was rejected. |
| [tills-16](bug-72e50e95-tills-16.md) | A restore from before `Skip` credited what was skipped. |
| [tills-17](bug-72e50e95-tills-17.md) | A paid row was told as not paid. |
| [row-signed-twice](bug-72e50e95-row-signed-twice.md) | A row that a spare machine had paid was told as safe to pay anew. |
| [row-paid-by-hand](bug-72e50e95-row-paid-by-hand.md) | An invoice that was paid by hand was paid again as a row. |
| [order-signed-again](bug-72e50e95-order-signed-again.md) | A paid order that was signed again after a restore was told as rejected. |
| [rejected-while-lost](bug-72e50e95-rejected-while-lost.md) | After a restore, an order was rejected and then paid. Open. |
| [holders-after-a-refounding](bug-72e50e95-holders-after-a-refounding.md) | After a refounding, a new holder's webhook overtook the earlier holder's. |
| [books-8](bug-72e50e95-books-8.md) | A deleted row was paid once its file had its former name back. |
| [books-6](bug-72e50e95-books-6.md) | A paid row whose note had a remark was told as not paid. |
| [books-5](bug-72e50e95-books-5.md) | A joined payout that was once refused paid the other's row again. |
| [apps-15](bug-72e50e95-apps-15.md) | A wallet that was restored on a refounded network paid the old one's refs again. |
| [apps-6](bug-72e50e95-apps-6.md) | After a refounding, a repeated `send` with no `--ref` paid again. |
| [killed-wait](bug-72e50e95-killed-wait.md) | After a `send` was killed in its wait, a second payment passed for its retry. |
| [statuses-1](bug-72e50e95-statuses-1.md) | A gateway whose base node was stuck took `final` back. |
| [apps-10](bug-72e50e95-apps-10.md) | `admit --wait final` succeeded for an admission that was only confirmed. |
| [apps-11](bug-72e50e95-apps-11.md) | The Python client's payments never expired where there is a freezer. |
| [apps-12](bug-72e50e95-apps-12.md) | Partly open: a repeated `freeze --wait final` begins its wait anew. |
| [apps-13](bug-72e50e95-apps-13.md) | `freeze` sent what a restored wallet held back, and a ref was paid twice. |
| [apps-14](bug-72e50e95-apps-14.md) | A restored wallet called a paid ref rejected. |
| [nodes-4](bug-72e50e95-nodes-4.md) | A released TypeScript client's `history` fails at today's gateways, on purpose. |
| [first-clash](bug-72e50e95-first-clash.md) | The advised `--separate-refs` paid a row again that no error had named. |
| [upgraded-retry](bug-72e50e95-upgraded-retry.md) | After an upgrade, a second payment passed for a killed `send`'s retry. |
| [statement-cursor](bug-72e50e95-statement-cursor.md) | A statement's cursor named no network. |
| [trial-network](bug-72e50e95-trial-network.md) | Setting a trial network aside paid the real one's refs again. |
| [purses-3](bug-72e50e95-purses-3.md) | `admit --wait final` waited anew for an admission that was final. |
| [purses-4](bug-72e50e95-purses-4.md) | An unchanged payout was refused over an unrelated pending payment. |
| [receipt-files](bug-72e50e95-receipt-files.md) | Three faults of `receipt` and `verify`. |
| [empty-producer](bug-72e50e95-empty-producer.md) | A producer's statement never added up if the genesis gave it 0. |
| [slow-cursor](bug-72e50e95-slow-cursor.md) | On a slow clock, `Incoming` took a good cursor for another network's. |
| [refounded-order](bug-72e50e95-refounded-order.md) | An order that was drafted again on a refounded network was paid twice. |
| [apps-3](bug-72e50e95-apps-3.md) | After a refounding, the earlier network's last deposits were never credited. |
| [apps-5](bug-72e50e95-apps-5.md) | One mistaken order had a paid one told as rejected. |
| [statuses-4](bug-72e50e95-statuses-4.md) | A gateway that woke called a final payment confirmed. |
| [statuses-5](bug-72e50e95-statuses-5.md) | `quillway status` reported an outage while payments worked. |
| [statuses-6](bug-72e50e95-statuses-6.md) | A gateway said `anchored` after a reorg. |
| [statuses-2](bug-72e50e95-statuses-2.md) | Slow clocks stopped the chain while a quarter was connected and mute. |
| [chain-2](bug-72e50e95-chain-2.md) | Old disks did not wait for a gateway whose unlisting was waiting. |
| [small-coin](bug-72e50e95-small-coin.md) | A stranger's small coin stopped a producer's bids. |
| [copy-ahead](bug-72e50e95-copy-ahead.md) | A signer stopped for want of room after it had been given some. |
| [crowd-of-strangers](bug-72e50e95-crowd-of-strangers.md) | Each stranger could draw as many short replies as a member. |
| [restarts](bug-72e50e95-restarts.md) | Each restart of a stream cost every node a block's worth of memory. |
| [winner-at-a-switch](bug-72e50e95-winner-at-a-switch.md) | A switch could cost a winner its tenure. |
| [held-election](bug-72e50e95-held-election.md) | Under rule version 1, hostile bidders made wallets wait 7.8 s. |
| [crawling-disks](bug-72e50e95-crawling-disks.md) | While every signer's disk crawled, each block cost a hand-off. |
| [ledger-1](bug-72e50e95-ledger-1.md) | A full signer that was behind did not help to replace a dead keeper. |
| [ledger-2](bug-72e50e95-ledger-2.md) | A full signer never saw a notice become final. |
| [ledger-3](bug-72e50e95-ledger-3.md) | A full signer's doctor blamed finality. |
| [ledger-4](bug-72e50e95-ledger-4.md) | A signer that filled while no anchor landed never dropped a block. |
| [Suspicions about the rules](../suspicions-about-the-rules.md) | What came of each. |
| [Tests that got easier](../tests-that-got-easier.md) | Which old demands are back, what they had hidden, and which tests are still looser. |
| [upkeep-10](bug-72e50e95-upkeep-10.md) | A rolling restart stopped payments beside a signer that nobody could dial. |
| [wallets-1](bug-72e50e95-wallets-1.md) | With rounds, overlapping calls with short deadlines fell behind. |
| [wallets-2](bug-72e50e95-wallets-2.md) | The guide's repair of a damaged last line erased a whole payout. |
| [wallets-3](bug-72e50e95-wallets-3.md) | One hung spare gateway stalled payments to new accounts. |
| [wallets-4](bug-72e50e95-wallets-4.md) | A seizure of a head's nonce let its round leave with no head. |
| [wallets-5](bug-72e50e95-wallets-5.md) | On an old proof, `cancel` paid a fee that had been lowered. |
| [wallets-6](bug-72e50e95-wallets-6.md) | After the upgrade, an old hole stopped a whole store. |

## Later bugs

<!-- titles of .; edit those files, and run make pages -->

- [A cut could release a founding file's only frozen account](a-cut-took-the-only-frozen-cell.md)
- [A damaged link hid its neighbours, and a restore never ended](a-damaged-link-hid-its-neighbours.md)
- [An honest producer's dead branch was called invalid](a-dead-branch-called-invalid.md)
- [Five stops that a new user met](a-new-users-stops.md)
- [A private gateway said that a paid transfer could never be confirmed](a-paid-transfer-called-ended.md)
- [A payout that is run again pays one row in each block](a-payout-that-is-run-again-pays-one-row-a-block.md)
- [An open wallet paid a fee that had just been lowered](a-remembered-fee-that-was-lowered.md)
- [A snapshot made the ledger forget refs](a-snapshot-made-the-ledger-forget-refs.md)
- [A spare Bitcoin node on another chain took over for good](a-spare-on-another-chain-took-over.md)
- [A block that straggled in during a stall took its gateway out of service](a-straggling-block-sent-wallets-on.md)
- [A first timeout hid an untrusted certificate](a-timeout-hid-a-certificate.md)
- [An anchor outran the buckets, and the alarm called it forged](an-anchor-outran-the-buckets.md)
- [Beside a slow signer, an election can cost a hand-off](an-election-beside-a-slow-signer.md)
- [The audit counted an anchor that skipped a switch of settings](audit-counted-a-skipping-anchor.md)
- [A wallet whose book was far behind read it from the start in every call](book-read-from-its-start.md)
- [Buckets that passed for whole](breaking-buckets.md)
- [Trying to break large windows of refs, hand-offs, spares and approvals](breaking-large-windows-and-spares.md)
- [Six ways in which refs on the chain paid twice or answered wrongly](breaking-refs.md)
- [A gateway said `behind` for a final receipt](bug-behind-its-own-blocks.md)
- [The drill `cut-off` expected a token to count after an anchor had landed](bug-cut-off-drill-and-anchors.md)
- [A restart of a slow base role let a held change of signers through](bug-e266838b-B3.md)
- [An earlier release's proposal could still add a member with no notice](bug-e266838b-B6.md)
- [A repeated payment that had been final was called confirmed](bug-e266838b-B7.md)
- [Restored files of PostgreSQL paid an order that had been rejected](bug-e266838b-B8.md)
- [After a restore, an order was rejected for want of funds and then paid](bug-e266838b-B9.md)
- [An approved payout paid a receiver that was frozen after the draft](bug-e266838b-K10.md)
- [A payout that was cancelled on another machine went on with its pending rows](bug-e266838b-K12.md)
- [bucket verify passed a copy that lacked its newest objects](bug-e266838b-K13.md)
- [A refusal showed a stranger whether a nonce or ref was used](bug-e266838b-K15.md)
- [A browser put its pass in URLs, where a proxy's log kept it](bug-e266838b-K16.md)
- [A thief could pin a false address on a node for good](bug-e266838b-K17.md)
- [A credit that failed only at the commit held up all later deposits](bug-e266838b-K18.md)
- [Anchors and bids stopped beside a healthy spare Bitcoin node](bug-e266838b-K19.md)
- [The loser's keeper fetched the losing chain back from its bucket](bug-e266838b-K25.md)
- [Nobody could approve between a notice and its change](bug-e266838b-K28.md)
- [A mistaken rollback destroyed a signer's votes](bug-e266838b-K3.md)
- [With quick blocks, an election waited for a dead winner for good](bug-e266838b-K32.md)
- [With quick blocks, a censor could hold a payment for over 8 s](bug-e266838b-K33.md)
- [An unfreeze's webhook overtook its freeze's](bug-e266838b-K35.md)
- [A row that said `pesos` paid dollars](bug-e266838b-K4.md)
- [A stop that met an election made three turns in a row](bug-e266838b-K40.md)
- [A request that its second gateway refused waited for a frozen first](bug-e266838b-K41.md)
- [A producer that was still catching up won an election](bug-e266838b-K44.md)
- [Two commands did not say what they were waiting for](bug-e266838b-K45.md)
- [A replaced key kept powers that nobody had told its owner of](bug-e266838b-K5.md)
- [With no right to delete, a bucket stopped being a backup](bug-e266838b-K8.md)
- [The simulator's blocks took any backlog](bug-e266838b-Q18.md)
- [Blocks that were given up held up every later cold start](bug-e266838b-anchors-1.md)
- [A node on a losing fork exited, where it used to halt with an alarm](bug-e266838b-anchors-2.md)
- [A restore skipped blocks that only the votes had, and then deleted them](bug-e266838b-backups-1.md)
- [One damaged manifest made last-balances give up later payments](bug-e266838b-backups-2.md)
- [bucket verify passed a copy with no balances.bin](bug-e266838b-backups-3.md)
- [A keeper never mended the opening balances in its bucket](bug-e266838b-backups-4.md)
- [bucket verify never looked at a guest's history](bug-e266838b-backups-5.md)
- [One damaged manifest kept a restored network at block 0](bug-e266838b-backups-7.md)
- [set-aside needed rights that the manual does not ask for](bug-e266838b-backups-8.md)
- [A bank file's charges were ignored, and its day was the machine's](bug-e266838b-bank-files.md)
- [Last balances with no notes founded an open network, and no check showed it](bug-e266838b-bare-last-balances.md)
- [One old transfer in a batch had the new ones refused](bug-e266838b-batch-beside-an-old-status.md)
- [After a refounding, `cancel --all` left what was pending from below rule version 4](bug-e266838b-cancel-all-and-old-rows.md)
- [A rekey that was rejected for a reused ref barred nothing](bug-e266838b-clerks-1.md)
- [After a restore, the unfreeze behind a rejected rekey was confirmed](bug-e266838b-clerks-2.md)
- [A held-back hold's claim lacked its pocket's reserves](bug-e266838b-clerks-3.md)
- [One hanging gateway stopped a private network's queue for minutes](bug-e266838b-clerks-4.md)
- [Uncovered orders held up a freeze, and let sound orders expire](bug-e266838b-clerks-5.md)
- [`cancel ID` left the rows of a begun order payable](bug-e266838b-clerks-6.md)
- [`cancel --all` missed a pending rekey, freeze or unfreeze](bug-e266838b-clerks-7.md)
- [`cancel --all` missed a seizure or a take that the key had signed](bug-e266838b-clerks-8.md)
- [Between two calls for a slow payment, a later order's close took its last cent](bug-e266838b-clerks-9.md)
- [A keeper that started before its bucket was mounted never stood in](bug-e266838b-coldstart-1.md)
- [One unreadable object stopped a keeper's tail and snapshots](bug-e266838b-coldstart-10.md)
- [One dead bucket that two gateways shared held a cold start up for good](bug-e266838b-coldstart-2.md)
- [A signer exited when another program filled its disk](bug-e266838b-coldstart-3.md)
- [A shared bucket counted twice in a cold start, and a block was replaced](bug-e266838b-coldstart-4.md)
- [One shared bucket stood in for a dead keeper, and a block was replaced](bug-e266838b-coldstart-5.md)
- [The votes dropped blocks that no bucket had, with no alarm](bug-e266838b-coldstart-6.md)
- [Sixteen failed uploads hid every whole snapshot](bug-e266838b-coldstart-7.md)
- [Restored signers filled their disks with old history](bug-e266838b-coldstart-8.md)
- [One unreadable object made a bucket useless for a restore](bug-e266838b-coldstart-9.md)
- [In a closed currency with no fee and no reserve, a stranger admitted itself](bug-e266838b-core-1.md)
- [In such a currency, one free transfer had honest producers deposed with no end](bug-e266838b-core-2.md)
- [`quillway status` exited with 0, however far statuses lagged the base chain](bug-e266838b-core-3.md)
- [A gateway said anchored of an anchor that its own base node had dropped](bug-e266838b-core-4.md)
- [TypeScript took the balance in Go's cursor for unknown](bug-e266838b-cursor-from-go.md)
- [`rekey` did not say that a replaced key was still a follower](bug-e266838b-doors-1.md)
- [A stranger could learn whether an address was a customer's](bug-e266838b-doors-2.md)
- [A stranger's refused change of keys cost a look-up for each generation](bug-e266838b-doors-3.md)
- [A dry run passed a file that the balance did not cover](bug-e266838b-dry-run-and-funds.md)
- [The explorer misled in eight ways](bug-e266838b-explorer.md)
- [A new notifier missed deposits if a fast clock had dated its first accounts](bug-e266838b-first-accounts-by-a-fast-clock.md)
- [With a slack of 2 s, a censor let a payment of 12 s expire and kept its turn](bug-e266838b-forfeits-1.md)
- [One gateway's word that a receiver was frozen had an order rejected for good](bug-e266838b-frozen-by-one-gateways-word.md)
- [A payment that left just the reserve, and then a close, made every pool spin for good](bug-e266838b-inputs-1.md)
- [Small payments to an account with unfunded bulk transfers stopped blocks for a minute](bug-e266838b-inputs-2.md)
- [A gateway said that no block had a row which it had confirmed](bug-e266838b-inputs-3.md)
- [Lowering `max_block_bytes` below a pending bulk transfer's size stopped all payments](bug-e266838b-inputs-4.md)
- [Transfers that cost nothing made honest producers lose turn after turn](bug-e266838b-inputs-6.md)
- [The audit passed a chain on which a ref was paid twice](bug-e266838b-k47.md)
- [Damaged objects that were given up held up every later cold start](bug-e266838b-keepers-1.md)
- [A stolen signer that was removed still read the whole private ledger](bug-e266838b-keepers-2.md)
- [A refounding made the lost members' keys followers of the new network](bug-e266838b-keepers-3.md)
- [Any user of the machine could read a private bucket's opening balances](bug-e266838b-keepers-4.md)
- [On a private network with openers, an admitted account could not be paid](bug-e266838b-keys-1.md)
- [A replica with the firm's next key rejected customers' changes of keys](bug-e266838b-keys-10.md)
- [A follower who was named by her link got her stolen key listed](bug-e266838b-keys-11.md)
- [Any customer learnt which agent another had held money for](bug-e266838b-keys-12.md)
- [On a private network, `rekey --wait final` never ended](bug-e266838b-keys-13.md)
- [`--as` refused a link that lacked an address in one currency](bug-e266838b-keys-14.md)
- [A change of keys that had lost was called confirmed](bug-e266838b-keys-15.md)
- [A wide pass outlived a change of keys](bug-e266838b-keys-2.md)
- [A wait whose pass ended said `not_found` of a confirmed payment](bug-e266838b-keys-3.md)
- [A second change of keys left the dropped officers as master](bug-e266838b-keys-4.md)
- [A stranger learnt which customers spend from an account](bug-e266838b-keys-5.md)
- [A stranger saw when chosen customers paid](bug-e266838b-keys-6.md)
- [The audit sent a follower's pass over plain HTTP](bug-e266838b-keys-7.md)
- [A private network that was refounded by the guide became open](bug-e266838b-keys-8.md)
- [A private network's "public" tip held customers' payments](bug-e266838b-keys-9.md)
- [With quick blocks the shipped alerts paged on a healthy network](bug-e266838b-launch-1.md)
- [A freeze that was signed as an order named no pocket](bug-e266838b-launch-2.md)
- [One unopened address kept a whole list from being frozen](bug-e266838b-launch-3.md)
- [The guide to founding failed with a currency, and the summary denied the openers](bug-e266838b-launch-4.md)
- [With blocks slower than 2 s, an exchange did not get its 15 blocks](bug-e266838b-launch-5.md)
- [A hold for a payee with no account was confirmed, and could not be taken](bug-e266838b-launch-6.md)
- [The explorer's Settings page gave a wrong interval and a wrong rule for keepers](bug-e266838b-launch-7.md)
- [An opening row with no money opened no account](bug-e266838b-launch-8.md)
- [`order sign` passed an exchange with no deadline](bug-e266838b-launch-9.md)
- [With a token, a gateway said `not_found` of a paid ref and of its receipt](bug-e266838b-ledgered-1.md)
- [A gateway that stopped left the proofs out of its last replies](bug-e266838b-ledgered-10.md)
- [A refund that expired in an outage was paid by the same command](bug-e266838b-ledgered-11.md)
- [`quillway receipt` took `final` back](bug-e266838b-ledgered-12.md)
- [last-balances called a sound disk damaged](bug-e266838b-ledgered-13.md)
- [With `allow_stale=true` and no token, old answers had no mark](bug-e266838b-ledgered-2.md)
- [A rolling restart beside a signer with no link to the gateways stopped new wallets](bug-e266838b-ledgered-9.md)
- [Replicas never paid once their book lacked a million transfers](bug-e266838b-limits-1.md)
- [The TypeScript wallet could not pay once its book had 2 GiB](bug-e266838b-limits-2.md)
- [A gateway kept up to 8 GB of bulk transfers that had ended unpaid](bug-e266838b-limits-3.md)
- [A wait by id for a bulk transfer kept 124 kB, and was charged 1.5 kB](bug-e266838b-limits-4.md)
- [A small bulk transfer with its outcome filled in crashed a gateway](bug-e266838b-limits-5.md)
- [A bulk transfer of one row with its outcome filled in stopped all payments](bug-e266838b-limits-6.md)
- [Replicas paid no later order once 65,536 were set aside](bug-e266838b-limits-7.md)
- [At gateways that had lost their base node, a wallet could not pay a named ref](bug-e266838b-marks-1.md)
- [After a switch to rule version 4, final at one gateway was followed by anchored at another](bug-e266838b-marks-2.md)
- [Through a tie on the base chain, a gateway refused statuses and stayed ready](bug-e266838b-marks-4.md)
- [One failed call stranded a node on a stale spare Bitcoin node for a minute](bug-e266838b-marks-5.md)
- [A stream went on without telling of a reorg that took its anchor away](bug-e266838b-marks-6.md)
- [A wait for `final` hung at a gateway that knew that it could not answer](bug-e266838b-marks-7.md)
- [An order that waited for its opener or its signer lost its funds to a later one](bug-e266838b-orders-with-no-claim.md)
- [Three differences from banks' files and from Bitcoin Core](bug-e266838b-outside-formats.md)
- [An approved payout was paid again from another account](bug-e266838b-payouts-1.md)
- [`--record-checked` passed payments that it had never listed](bug-e266838b-payouts-10.md)
- [A sorted copy on a second machine paid a fifth of the rows twice](bug-e266838b-payouts-12.md)
- [After a refounding, a past period had a false statement that was called complete](bug-e266838b-payouts-13.md)
- [Two joined payouts did not stop if another machine had paid the first](bug-e266838b-payouts-14.md)
- [After a restore, a new export under an old name left a payee unpaid](bug-e266838b-payouts-15.md)
- [After a restore, a new payment was shown as confirmed, and was not made](bug-e266838b-payouts-16.md)
- [A machine whose gateway was cut off paid a cancelled payout](bug-e266838b-payouts-17.md)
- [A machine whose gateway was cut off paid an invoice again](bug-e266838b-payouts-18.md)
- [A row was paid twice when another machine's file had gained a row](bug-e266838b-payouts-2.md)
- [`cancel --all` missed an order that was pending](bug-e266838b-payouts-20.md)
- [`send --csv A --csv B` paid only the last file](bug-e266838b-payouts-21.md)
- [Two runs of the very same file paid a row twice](bug-e266838b-payouts-22.md)
- [Paid rows were called rejected, with advice to pay them anew](bug-e266838b-payouts-3.md)
- [A refund was paid after `cancel --ref` had succeeded](bug-e266838b-payouts-4.md)
- [A refund that was proven never to be paid was paid by the same command](bug-e266838b-payouts-5.md)
- [A payout in pesos was paid after its name was cancelled](bug-e266838b-payouts-6.md)
- [On a second machine, next month's rent passed for paid](bug-e266838b-payouts-7.md)
- [On a second machine, a paid row that was made a note was called not paid](bug-e266838b-payouts-8.md)
- [`cancel --ref` left a name open if all its rows so far were paid](bug-e266838b-payouts-9.md)
- [One flipped bit in a browser's book had a ref paid twice](bug-e266838b-phones-1.md)
- [The Python client ignored the reserve](bug-e266838b-phones-10.md)
- [A payment that was given 7 s was made after the phone had slept](bug-e266838b-phones-11.md)
- [At the switch, `cancel` said `rejected`, and the open call paid all the same](bug-e266838b-phones-12.md)
- [A change of keys to the address of zeros stuck the money for good](bug-e266838b-phones-13.md)
- [A browser that lost one file of its book never paid a ref again](bug-e266838b-phones-2.md)
- [With a hole, the command line paid a ref again that its own record had](bug-e266838b-phones-3.md)
- [A browser whose storage was full could not pay a named ref](bug-e266838b-phones-4.md)
- [Two refs with half an emoji were one ref in TypeScript](bug-e266838b-phones-5.md)
- [After a hole, no shop could refund any sale](bug-e266838b-phones-6.md)
- [A ref from NewRef that was older than a hole could be neither paid nor closed](bug-e266838b-phones-7.md)
- [After a hole, the Python client paid no named ref](bug-e266838b-phones-8.md)
- [A dry run left 0 to pay of a payout that was wholly unpaid](bug-e266838b-phones-9.md)
- [A private devnet with outsiders never became ready](bug-e266838b-private-devnet-with-outsiders.md)
- [A gateway that had joined by a snapshot left recent proofs out](bug-e266838b-proof-after-a-snapshot.md)
- [A link was paid after it had expired](bug-e266838b-public-1.md)
- [On a bucket that keeps versions, the tail stopped after ten days](bug-e266838b-public-2.md)
- [A master was made from a passkey that could never leave its device](bug-e266838b-public-3.md)
- [A new pain.001 passed for paid on a second machine](bug-e266838b-public-4.md)
- [A link with sorted fields was paid when cut short, and again when whole](bug-e266838b-public-6.md)
- [A payment was rejected because of a freeze that was ordered after it](bug-e266838b-queues-1.md)
- [An order that was held back lost its funds to a later one](bug-e266838b-queues-2.md)
- [The upgrade from version 5 waited without limit, and stopped the running replicas](bug-e266838b-queues-3.md)
- [An unfreeze overtook an earlier rekey, and the stolen key spent](bug-e266838b-queues-4.md)
- [`cancel --all` from a link's spender succeeded, and its payment was then paid](bug-e266838b-recalls-1.md)
- [`cancel --all` from a master's policy succeeded, and its approval then took the account](bug-e266838b-recalls-2.md)
- [A payroll that was paid in full failed its co-signer's `cancel --all`](bug-e266838b-recalls-3.md)
- [On a private network a confirmed order failed its signers' `cancel --all`](bug-e266838b-recalls-4.md)
- [The cancellation of a lost unfreeze rejected another machine's freeze](bug-e266838b-recalls-5.md)
- [`cancel` called a rekey rejected while its change was in effect](bug-e266838b-recalls-6.md)
- [After a refounding, a refund's retry failed with a bare `not_found`](bug-e266838b-refund-after-a-refounding.md)
- [A repeated `freeze --wait final` never ended](bug-e266838b-repeated-freeze.md)
- [Incoming passed over deposits in replaced blocks that brought as much](bug-e266838b-replaced-blocks.md)
- [A client that sent many paid batches again never got an answer to any](bug-e266838b-resent-batches-never-finish.md)
- [A cold start replaced blocks that its bucket said it had had](bug-e266838b-restores-1.md)
- [verify passed a bucket whose snapshot had lost its mandate](bug-e266838b-restores-2.md)
- [A restore replayed up to lost heads, and stayed there](bug-e266838b-restores-3.md)
- [An unreadable name held a cold start up for 36 s](bug-e266838b-restores-4.md)
- [`cancel --all` missed a refund that had lost its number](bug-e266838b-rows-1.md)
- [A link was paid after its memo was cancelled](bug-e266838b-rows-2.md)
- [A pain.001 was paid after its `MsgId` was cancelled](bug-e266838b-rows-3.md)
- [A name that was a pending payment's ref stayed open in other currencies](bug-e266838b-rows-4.md)
- [`cancel --ref` of a resent pain.001's `MsgId` cancelled nothing](bug-e266838b-rows-5.md)
- [A draft that was corrected stopped later payouts](bug-e266838b-rows-6.md)
- [`cancel --ref` called paid rows cancelled](bug-e266838b-rows-7.md)
- [A large payout with unequal rows and no refs could not be drafted for co-signers](bug-e266838b-rows-8.md)
- [`cancel --all` closed the refs of a draft that was long dead](bug-e266838b-rows-9.md)
- [A private network whose founders had been replaced never came back from its buckets](bug-e266838b-runbook-1.md)
- [last-balances left out what a guest had archived](bug-e266838b-runbook-10.md)
- [With full signers, the submit that replaced a dead keeper waited for ever](bug-e266838b-runbook-2.md)
- [A refounding forgot every pocket that an opener had opened](bug-e266838b-runbook-4.md)
- [A private network that lost its producer's key had stopped for good](bug-e266838b-runbook-6.md)
- [A private network that lost its gateways' keys could never be changed again](bug-e266838b-runbook-7.md)
- [--allow-stale never worked for the signers or settings of a stopped chain](bug-e266838b-runbook-8.md)
- [On a private network, a new signer did not find the network by bids](bug-e266838b-runbook-9.md)
- [After a refounding, an unfinished payment with no ref was called damaged](bug-e266838b-seeded-1.md)
- [A library paid a refund whose name `cancel` had closed](bug-e266838b-seeded-2.md)
- [A gateway that repeated old proofs had a cancelled payout paid](bug-e266838b-seeded-3.md)
- [Replicas confirmed an unfreeze after the freeze that followed it](bug-e266838b-services-1.md)
- [A notifier whose syncs took longer than a block fell behind](bug-e266838b-services-10.md)
- [Nothing said that a refounding sends open holds home](bug-e266838b-services-11.md)
- [Replicas that began a refounded network's book at once spoiled it](bug-e266838b-services-12.md)
- [A carried-over notifier delivered a deposit that the new network had given up](bug-e266838b-services-13.md)
- [A receiver passed over new deposits after blocks were replaced](bug-e266838b-services-14.md)
- [The notifier began too late if the clock was fast at the first add](bug-e266838b-services-15.md)
- [One order with the greatest expiry stopped TypeScript's replicas](bug-e266838b-services-16.md)
- [An order of a block that a refounding gave up stayed confirmed](bug-e266838b-services-2.md)
- [On a private network a deposit that was set aside was never credited](bug-e266838b-services-3.md)
- [An order was rejected for want of funds after they had come](bug-e266838b-services-4.md)
- [TypeScript's replicas rejected an order with a far expiry](bug-e266838b-services-5.md)
- [A payment that followed its receiver's admission was rejected](bug-e266838b-services-6.md)
- [After a restore a paid order was told rejected](bug-e266838b-services-7.md)
- [A far notifier that waited for final fell behind quick blocks](bug-e266838b-services-9.md)
- [Among quick blocks, transfers that waited for funds got a client's good payments refused](bug-e266838b-shifts-1.md)
- [A signer exited as it committed a block on a disk that had just filled](bug-e266838b-shifts-2.md)
- [After a power cut, the surviving producer was deposed in every turn](bug-e266838b-stalls-1.md)
- [After a minute of failed turns, a lost lock stopped the chain](bug-e266838b-stalls-2.md)
- [After a minute of failed turns, one signer with a hung disk stopped the chain](bug-e266838b-stalls-3.md)
- [A frozen folder bucket grew a gateway's heap again](bug-e266838b-storage-12.md)
- [`cancel --all` missed a waiting row whose number another machine had taken](bug-e266838b-tenders-1.md)
- [`cancel --all` called a paid refund cancelled](bug-e266838b-tenders-2.md)
- [A link was paid after `cancel --ref` of its memo](bug-e266838b-tenders-4.md)
- [`cancel --all` took an equal, paid row for one that had lost its number](bug-e266838b-tenders-5.md)
- [`cancel --ref` listed one refund as cancelled and as paid](bug-e266838b-tenders-6.md)
- [`cancel --ref` could not succeed while another currency's account was frozen](bug-e266838b-tenders-7.md)
- [`cancel --all` missed what was pending at a refounding](bug-e266838b-tenders-8.md)
- [Holds that overlapped each paid a new pocket's two reserves](bug-e266838b-tills-1.md)
- [A run that had signed and sent exited with 1](bug-e266838b-tills-10.md)
- [An unfreeze that was run again undid a later freeze](bug-e266838b-tills-11.md)
- [TypeScript took an empty or null ref for no ref](bug-e266838b-tills-2.md)
- [A seizure from a pocket told neither its home nor its payee](bug-e266838b-tills-3.md)
- [The notifier stayed unready with nothing waiting](bug-e266838b-tills-4.md)
- [A closed BrowserStore still wrote its book](bug-e266838b-tills-5.md)
- [A hold whose taker was a replaced key was never decided](bug-e266838b-tills-6.md)
- [A stall made every hold of a call pay a new pocket's two reserves](bug-e266838b-tills-7.md)
- [A pocket that was admitted four times could not be read by its address](bug-e266838b-tills-8.md)
- [A link whose bill was a number stopped later payouts to that shop](bug-e266838b-tills-9.md)
- [A book that could not be written said nothing, and lost a person's word](bug-e266838b-unsaved-book.md)
- [Publishing closed a paid ref as rejected](bug-e266838b-upgrades-1.md)
- [After one accept, a restored store paid old refs again](bug-e266838b-upgrades-2.md)
- [An account with old payments that had no ref could never be published](bug-e266838b-upgrades-3.md)
- [A clerk of a treasury could not run reconcile](bug-e266838b-upgrades-4.md)
- [Publish could not be run for an account that replicas pay from](bug-e266838b-upgrades-7.md)
- [After a refounding, a truthful --never-paid had a cancelled row paid](bug-e266838b-upgrades-8.md)
- [After a refounding, a ref that a seizure had displaced was called paid](bug-e266838b-upgrades-9.md)
- [A freeze was called confirmed by an old one, and the account was not frozen](bug-e266838b-verdicts-1.md)
- [After publishing on a refounded network, a payout's row was paid twice](bug-e266838b-verdicts-2.md)
- [A book that e266838b had reconciled stopped after the upgrade](bug-e266838b-verdicts-3.md)
- [A clock that was stepped forward stretched every later deadline](bug-e266838b-verdicts-4.md)
- [A hole that e266838b had accepted was forgotten, and a ref in the record was paid again](bug-e266838b-verdicts-5.md)
- [`bucket verify` passed three kinds of bucket that a restore could not use](bug-e266838b-verify-past-lost-heads.md)
- [TypeScript's `sendAll` paid, and then threw](bug-e266838b-wallets-1.md)
- [On a refounded network, a pending payment with no ref could never be decided](bug-e266838b-wallets-10.md)
- [After the switch, `Check` called paid rows rejected, and pending rows were closed](bug-e266838b-wallets-11.md)
- [A till whose clock was ahead gave 7 s, and its payment was valid for an hour](bug-e266838b-wallets-12.md)
- [A gateway with no keys proved a paid transfer rejected](bug-e266838b-wallets-13.md)
- [A retry in the same wallet ignored its last height and its fee](bug-e266838b-wallets-14.md)
- [After one accept, a book without its store paid that store's refs again](bug-e266838b-wallets-15.md)
- [A Go wallet kept its caller's memo, and paid with another payment's](bug-e266838b-wallets-2.md)
- [Publishing on a refounded network had other machines pay its old refs again](bug-e266838b-wallets-3.md)
- [A shared key paid a ref of the earlier network again](bug-e266838b-wallets-4.md)
- [A payment that was proven rejected still held the funds](bug-e266838b-wallets-5.md)
- [A payment with a fee of 1 cost 5,000](bug-e266838b-wallets-6.md)
- [`Cancel` said `confirmed` of a payment that was never made](bug-e266838b-wallets-7.md)
- [One machine paid fees twice, and left its payout unfinished](bug-e266838b-wallets-8.md)
- [One lying gateway had every fee of a payout paid twice](bug-e266838b-wallets-9.md)
- [`bucket verify` failed a sound bucket of e266838b that had a guest](bug-e266838b-wardens-1.md)
- [A guest with no alarm never passed `acknowledge-alarms` after a rival chain](bug-e266838b-wardens-2.md)
- [A default ACL left a private network's files open to every user](bug-e266838b-wardens-3.md)
- [A gateway that had just woken gave a lower status for an older token](bug-e266838b-wardens-4.md)
- [An empty node never caught up while one turn had lasted long](bug-e266838b-window-1.md)
- [With one signer on a hung disk, quick blocks never went on after an outage](bug-e266838b-window-2.md)
- [A change to signers that could not reach the producers stopped the chain](bug-e266838b-window-3.md)
- [The early bids of a race among quick blocks came late](bug-early-bids-came-late.md)
- [A bucket that the lab had frozen still answered](bug-frozen-bucket-answers.md)
- [Liars and a partition could get a payment a lower status](bug-payment-status-in-a-stall.md)
- [After an outage that left no backlog, a censor kept its turn for 16 s](bug-relays-1.md)
- [A slow simulated second passed for a stopped clock](bug-simulated-second-takes-minutes.md)
- [The halves of a refused batch raced for the funds](bug-steps-1.md)
- [A bank file that was stamped in UTC was paid early](bug-steps-2.md)
- [A later order's close took the funds of one that was held back](bug-steps-3.md)
- [Beside a replica of e266838b, the unfreeze behind a rejected rekey was confirmed](bug-steps-4.md)
- [A large order was refused if a row with a ref opened the receiver of small rows with none](bug-steps-5.md)
- [Through a pipe, `genesis check` passed a private network that had become open](bug-steps-6.md)
- [A replica that had been paused gave a held-back order's funds to a later one](bug-steps-7.md)
- [An unfreeze's webhook overtook its freeze's behind a refused payment](bug-wardens-5.md)
- [Busy signers all but stopped serving blocks](busy-signers-stop-serving-blocks.md)
- [After an outage, a wallet's oldest calls could sign last](calls-signed-out-of-order-after-an-outage.md)
- [A cold start waited until the slowest gateway had opened its data](cold-start-waited-for-a-gateway.md)
- [Some connections took minutes to notice that the other end was gone](dead-connections.md)
- [A dead keeper was not named](dead-keeper-not-named.md)
- [Interfaces dropped fields that could change what was meant](dropped-fields.md)
- [Fast clocks and short deadlines slowed the chain to a block in each lap](fast-clocks-slowed-the-chain.md)
- [A wallet with a few payments open waited twice as long at a slow gateway](few-payments-waited-at-a-slow-gateway.md)
- [A forged `NewRef` text could have its ref paid twice](forged-new-ref.md)
- [Where the HTTP/2 server and the Bitcoin wallet departed from their standards](http2-and-bitcoin.md)
- [What we sent did not get through a proxy's limit on size](limits-on-size.md)
- [A link for pesos was shown in dollars](link-shown-in-the-payers-currency.md)
- [A read of an account waited for each lost gateway in turn](lost-gateways-in-a-row.md)
- [Between two calls, an order that had lost its nonce lost its funds to a later one](lost-nonce-freed-an-orders-funds.md)
- [A member could be added under rules that give no notice](members-with-no-notice.md)
- [After two refoundings an old store vouched for newer nonces](old-store-vouched-after-two-refoundings.md)
- [One slow read left a repeated payment pending](one-slow-read-left-a-payment-pending.md)
- [A node that had heard of no block kept asking a proven liar for one](probes-went-to-proven-liars.md)
- [A producer that had dropped queued transfers was never sent them again](queued-never-sent-again.md)
- [Payments with refs filled a small disk](refs-fill-a-small-disk.md)
- [The window of refs made a bucket's snapshots rare](refs-made-a-buckets-snapshots-rare.md)
- [One refused webhook ended an account's webhooks](refused-webhooks.md)
- [February's rent passed for paid](repeated-end-to-end-id.md)
- [A replaced key came back in new policies and pockets](replaced-keys-in-new-policies.md)
- [Replicas assumed too much of their server](replicas-and-their-server.md)
- [TypeScript's replicas paid an order to freeze](replicas-dropped-kind.md)
- [A restored replica paid an old rejection before it heard of the switch](replicas-lease-after-the-switch.md)
- [One refused order or deposit held all others up](replicas-one-refusal.md)
- [Replicas rejected an order that the balance covered](replicas-reject-affordable-order.md)
- [An upgrade of the tables waited for a backup, and stopped all replicas](replicas-upgrade-behind-a-backup.md)
- [Rows of a bulk transfer passed for paid](rows-that-passed-for-paid.md)
- [A row stayed pending for good after a refounding](rows-unheard-at-a-refounding.md)
- [A node could hang for ever as it stopped](stop-hung-on-a-slot.md)
- [Publishing trusted an old accept, and a cancel missed a payout's rows](unnamed-accepts-and-payout-names.md)
- [A row that said MXN was paid in dollars](unnamed-cells.md)
- [A signer that was wiped just before a switch could be convicted of voting twice](wiped-signer-convicted-after-a-switch.md)
- [Two alarms accused honest signers that had lost a disk](wrong-alarms-after-a-loss.md)

<!-- end -->
