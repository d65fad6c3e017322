# Every change up to 82e19f7

The changelog as it stood at that commit. [Today's](../CHANGELOG.md) keeps only what users must do or would notice on upgrading.

## Up to commit 82e19f7

These entries are the fixes of bugs since commit 59b8f94. [The journal](bugs/README.md) has a page for each bug, and
[a table of what the fixes cost](costs-of-the-fixes.md). The buckets and vote journals of 59b8f94 are read as they are, and its data is converted.

### If you run commit 1541fc6

That commit had the first of these fixes. Its data is converted too. The lists below hold for you too, and these points are new since then:

- **Stop every node, and then start every signer and every listed gateway.** The two versions make no links to each other. An upgraded gateway has no `data/witness` yet,
  and so cannot stand in for a node that is missing at that first start. The chain would wait for that node, or for `accept-lost-votes --without-witness`.
- **To give up a bucket's folder that is lost, make it again and `touch quillway-history` in it.** Deleting `data/bucket` is no longer enough. A folder that holds a bucket needs nothing.
- **Guard retired keys for two hours on Bitcoin,** where it was one. The floor of ten minutes on quick base chains is gone.
- **Before the upgrade, leave over 1.7 GiB free on each signer's `data`,** or an eighth of a small disk. With less it raises `disk_full`, and signs no payments.
- **Leave room for two blocks in a signer's `votes`, let each gateway reach the signers, and never resume a snapshot with memory.**
- **In a wallet, send your token back, and heed `Quillway-Current: false`.**
- **Keep `balances.bin` at every gateway, and handle `ErrNoOpening` in a wallet.**

### What operators must do differently

- **Keep `balances.bin` at every gateway.** It proves opening balances from that file, which clients need to credit an account of the genesis from its beginning. `quillway genesis check --balances` makes the file again.
- **Give a monitor of `/v1/status` a timeout of at least 2 s, or have it send its token back.** With no token the status now waits for the signers, for up to 1.5 s, and is refused with `behind` if the gateway has just fallen behind. `/healthz` and `/readyz` never wait.
- **Expect `/readyz` to fail at a gateway that has lost its base node,** once the signers have had more of the base chain for 5 s. Its status then has `base_lags`, and `quillway status` exits with 2.
- **Upgrade all nodes together.** The peers' protocol is now `quillway/4`, so a node of this version makes no link to an older one, and a rolling restart would lose the quorum halfway.
  Stop every node, replace the program, and start every signer and listed gateway on the disk that it had.
- **Allow time for the first start, which [converts](../internal/chain/doc.go) the files of heads, blocks and links.** It copies each once, and needs room for one. Earlier versions refuse `data` from then on, so there is no way back.
  The new format masks each record, so that no memo can pass for one after damage. A record takes 16 bytes more, and about 0.1 ms for each megabyte that is written or read.
  If the node refuses a damaged file, move that file out of its folder, and keep it until the node has fetched those blocks again. On a gateway, delete `data/witness` too.
- **Give the listed gateways buckets outside their `data`, and list three.** Signers no longer drop blocks on the word of a bucket inside `data`, nor on one gateway's word when their disks
  are low. With four or more gateways they wait for all but one. Where only one or two keep history, one that is dead [fills the signers' disks](../docs/operate/recover.md#a-disk-that-fills).
- **Unlist gateways that are gone for good.** After 70% of the weight has started at once, blocks come 5 s later if a signer or a listed gateway is missing. If one of each is, the chain
  waits for either, or for `accept-lost-votes --without-witness`. That wait keeps old disks from forking the chain. It holds for a new network's first start too.
  After block 1, a network that lists several gateways also waits while all of them are missing.
  A gateway whose `data` was emptied, copied or restored, or is from an earlier version, counts as missing until it has caught up once; the file `data/witness` notes that.
  `init` now makes a gateway's `data`, so do not copy or empty that folder before the first start.
- **Leave room for two blocks in a signer's `votes`.** It now keeps the block that it is locked on there, so that the chain goes on even if every node loses that block from `data`.
- **Replace one disk at a time, and wait for `history_gap` to end.** A signer with a new disk now fetches the blocks that are not yet archived, and then all old heads, about 8 GB for each year.
  A change of signers waits until 70% of the new weight has those blocks. Keep the old signers running until no new one has that alarm.
- **Raise `promised_rate` if you need more than 19,000 transfers a second.** A network now carries that many, or the sum of its promises if that is more. With five gateways at the default rate that is
  25,000, where it was 103,000. In return, a flood and mute relays together no longer stop blocks.
- **Keep base nodes running.** A gateway that restarts answers nothing until its base node is as far as the signers'. Any node that for six base intervals has neither read the base chain nor
  got a new block now waits for its base node, as it does at a start. On Bitcoin it also waits while the base tip is that old, or the last six base blocks span twice that,
  by its own clock. A gateway in that state refuses reads that bring no token.
- **Guard retired keys for six base intervals after the switch is final, and on Bitcoin for twelve,** which is two hours.
- **Never resume a node from a snapshot that includes its memory.** Boot the disk. After any rollback, first delete a signer's `votes`, or a gateway's `data/witness`.
- **Let each gateway reach the signers.** It asks them twice a second whether it is current, and no longer goes by a block's date. Unless it reaches over 30% of the weight, or another gateway that does,
  it refuses reads with no token and fails `/readyz`.
- **Start new signers before you submit a change.** A change of signers or of rule version now waits until 70% of the new weight answers the present signers, also after `submit --force`.
  One that removes a standing producer or a listed gateway waits for one of the next list.
  `approve` needs the signer to have caught up with the last change, which it notes in `data/epoch`.
- **Check your vote key in the genesis.** `init`, `genesis check`, `submit` and the doctor now show or check vote keys. The check fails if the genesis lacks either key of the `signer.json` beside it.
- **Add five alarms to your procedures:** [`start_blocked`, `base_went_back`, `disk_full`, `block_withheld` and `wrong_vote_key`](../docs/operate/alarms.md). A signer with `disk_full` stays up, and votes only for the sake of an approved change.
- **Check scripts that read exit statuses or `/readyz`.** `quillway status` exits with 2 in an outage. The admin `/readyz` and the doctor fail for a node that is halted, lacks history or has a full disk.
  A gateway is not ready until it has read its bucket, nor while it may be behind the chain. The doctor also fails for one whose bucket is failing or damaged, or whose base node is behind.
- **After a rival, delete `votes` too** on signers of the other chain. A node refuses the `votes` of another genesis, so give a new network new nodes.
- **Run `chmod 600` on an older `config.toml`** that holds a password. `init` now writes it so.
- **On a file system that never writes in place, such as ZFS, leave room for a start.** Each start writes the last file of blocks again, about 50 MB at 5,000 transfers a second.
  Before, a block whose fsync had failed was trusted after a restart, and a power cut could then take it.
- **If a bucket's folder is new or lost for good, make it, and `touch quillway-history` in it.** `init` does so. A gateway takes a missing or empty folder for a disk that is not mounted, and raises `archive_failing`.
  The new setting `archive.create` lets a gateway make the folder by itself. Devnets set it; leave it out elsewhere.
- **Give producers the memory before you raise `max_block_bytes`.** Their pools now grow with it, with no restart.
- **On the simulated base chain, list later standing producers under `funded`** in the base role's config, so that junk cannot keep their anchors out.
- **On Bitcoin, allow the call `getblockheader`.** Every node now waits for a Bitcoin node whose tip is over a day old. A producer stops bidding while seven of its commitments are waiting,
  and never burns the coin that its anchors need. To free bids and anchors that are stuck, raise `fee_rate` and restart the producer. Those that an earlier version sent cannot be replaced.

### What wallets' authors must do differently

- **Store all of a cursor of `Incoming`, and handle `ErrOmission`.** The cursor now holds the account's balance and nonce, so a payment that a gateway leaves out is credited from another, or
  gives that error. A cursor without them still works, and has the account read from its beginning. So does a statement, unless it is given the `Next` of the last
  (`StatementFrom`, `from`, `--from`).
- **Handle `ErrNoOpening` (`NoOpeningError`).** An account of the genesis is now held to its opening balance, which a gateway proves at `/v1/accounts/{address}/opening`. If none can, `Incoming` ends with that error:
  start it [from a known balance](../docs/wallets/receive.md#crediting-each-payment-exactly-once). Before, a lying gateway could hide such an account's first payments.
- **Take `ErrMayBeStored` (`MayBeStoredError`) for "still possible".** The store failed, but may have kept the payment. `send` then exits with 2, and not 1.
- **If you put a database behind `Store`, make the ref a unique key.** A wallet repeats a failed save before it signs anything more.
- **Stop every older TypeScript process that uses a file store before you start a new one on it.** The new one replaces the file. An older one that was waiting for the store then reports it as damaged, though it is whole.
- **In TypeScript, give refs as text,** since any other value is now refused. `BrowserStore.open` fails once the browser has lost records.
- **Ask again after `behind`, even if you sent no token.** A gateway that cannot know that it is current gives that answer to a read with no token, and in place of `not_found`. The shipped clients do so.
- **Send your token back.** A read with none, and every `not_found`, now waits for a round trip between the gateway and the signers. So does the reply to a submission with none, unless the signers have answered since it came.
- **If you merge tokens yourself, keep the mark.** A gateway that is not current gives a new client a [marked token](../docs/reference/api.md). A wallet that only keeps the last token needs no change.
- **Ask another gateway when a reply has `Quillway-Current: false`.** That gateway may be cut off, and answers only because you sent a token. The Go and TypeScript clients do so.
- **Expect `halted` in place of `nonce_used` and `expired`** from a halted gateway. It says the same to a read that would leave out blocks that its token covers.
- **Expect a timeout for an account that has never been paid,** while one of your gateways is down. The clients report an account as empty only if every gateway in their list says so.
- **Allow a `reorg` event with a `depth` of 0,** which means that the gateway never saw the fork that lost. A stream that cannot get past a hole is refused, and names the hole.
- **A bulk sender can get `overloaded` while the chain is stalled,** if it offers more than the promised rate. A page of history from a far bucket can be shorter than its `limit`, so go by `next_cursor`.
- **Give `send --csv` a `--ref` when it asks.** It does where two payouts fit the file, before it pays someone whom another payout has paid, and for every file that an earlier build has run. It used to guess, and could pay twice.
  With no header, a row such as `ADDRESS,1,000` is refused.
- **List each gateway by the URL at which it answers.** The clients no longer follow redirects, by which a gateway could have them call private addresses.

### Other fixes

- `Events` ends with an error at a hole that every gateway has declared lost. It used to ask again for ever.
- The operators' commands work after hundreds of changes of 200 signers: the list of switches may now have 256 MiB.
- The explorer's title now tells of an outage in a background tab too.
- A payout's rows that are below the reserve, for receivers whom an earlier row gives at least the reserve, now get the last nonces. Before, each held up the rest for 4 s.
- A gateway that cannot read its copy of the base chain answers `unavailable` for a block or a stream, and no longer leaves the anchor out.
- Segments that are copied into a hole while the gateway is stopped get their Parquet files after its next start.
- A start writes no misread bytes into the copy of the base chain, and finds records that were appended after a torn one whose header was misread.
- A gateway with `--history none` keeps a block for a while after it has become final. Before, it could drop the block at that moment, and a wait for `final` there never ended.
- At gateways with a hole in their history, or with none of it, the clients can again cancel a new payment, prove that one has expired, and find one that was paid at a higher fee.
- While a wallet's base node is down, `Check`, `Receipt`, `Lookup` and `quillway status ID` no longer take `anchored` or `final` back. They wait for that node, and fail at their deadline.
  A client that has proven a block final waits in the same way for a base node on an old disk. A repeated `Send`, `Submit` or `quillway send` reads the status again, where it used to say `confirmed` after `final`.
- A hole that is filled by copying `segments/` now gets its Parquet files. An unlisted gateway no longer writes the first manifest of a listed gateway's bucket, which has a new object, `listed`.
- The Python client exits with 2, and names the transfer, if it fails after sending it. Before, that looked like a payment that was never sent. It also ends after five minutes.
- A manifest that the bucket refuses raises `archive_failing`, and no longer hides a restore. A gateway that cannot read a block of a hole goes on vouching for its bucket, so signers prune.
- A start no longer saves bytes that it has misread over a sound file of blocks. An upgrade keeps a damaged file of the old format as an `.unread` file, which needs hard links. A signer whose `retention` is lowered still fetches the skipped blocks that are in no bucket.
- A running gateway now notices that its bucket was emptied or restored, fills it again, and fails the doctor until it has. Before, replacing another gateway's disks then lost old transfers.
- A change of signers now waits while over 30% of the next set has full disks. Before, payments stopped at the switch. A change that waits no longer has full signers fill the other nodes' disks.
- Large payouts, statements and backlogs of payments now get through slow links, in Go and TypeScript. Before, they ran out of time for ever.
- A TypeScript client replaces a connection that dies in silence under a large batch. The Go file store keeps out a second wallet that comes through a symbolic link.
- Wallets keep the fees that they need to fill gaps. A gateway with `--history none` names the blocks that it has dropped as a hole, so `Incoming` and statements end there or go on.
- An open explorer notices a halt, or a new chain at the same address, even if the gateway refuses its read token. It also says when the gateway is behind the base chain.
- The explorer says "Not live" after 3 s whichever of its requests the gateway hangs on.
- An object that an S3 server keeps failing to read is now made again, as a missing one is. Before, one flipped bit could end a gateway's archiving.
- Signers that are all rolled back to before a change of signers now wait for the blocks of a gateway that is past it. Before, they could replace them.
- Behind a load balancer, Go and TypeScript event streams no longer miss or repeat transfers. A TypeScript stream can follow 1,000 accounts over TLS.
- Reads that fail for a while no longer cost a node blocks or snapshots. It keeps the files, tries them again by itself, and needs no peer or restart once they can be read. To mend a bad sector in a log, `data` needs a file system with hard links.
- Signers and gateways no longer drop blocks that a bucket lacks because they could not read them for a while, or read them wrongly.
- Evidence that cannot be read is set aside, and never written over. The log names each file of blocks that is kept because it could not be read.
- A change of signers that waits now outlasts restarts, in `data/changes`, and is passed on even while no block comes. Raising `max_block_bytes` no longer makes signers full: their reserve is always 1.7 GiB.
- A gateway that cannot read an old base block answers `unavailable`. Before, it called that block orphaned, and gave final transfers receipts that were only `confirmed`.
- A node that cannot read its file `evidence` as it starts tries for a minute before it writes over that file.
- The simulated base chain refuses to start if zeros at the end of `blocks.jsonl` hide final blocks.
- A file store whose end reads as zeros is now refused as damaged, in Go and TypeScript. Before, the payments there were forgotten, and could be made again.
- A lying signer can no longer keep signers that have all lost `data` from catching up, and retired keys can no longer fill the disk of a node that is behind.
- A TypeScript wallet that was frozen can no longer write over a payment that its successor has saved. Its file store is now replaced by a copy each time it is opened, so give a container the store's folder, and not the file alone.
- A run of `send --csv` that was refused can no longer make a paid file pass for a new payout. `signers export` works on a machine that has been shown a forged change of signers.
- A command that is killed leaves no part of a document, such as the CSV of `audit --write-balances`. A statement's totals and the explorer's "Valid until" are exact however large they are.
- In TypeScript, no status has `reached` a goal that is misspelt.
- A change of signers now takes effect though the producer's uplink needs over a second to send it to every signer.
- A change of signers that liars vouch for falsely no longer holds up a later change that is ready, and several such changes delay no block for longer than one does.
- The Go and TypeScript clients write a file store again each time they open it, which took Go 0.4 s for a million payments. Before, they trusted a line whose fsync had failed, and could pay twice after a power cut.
- Signers that have all lost `data` no longer wait 5 s for each old anchor. A change of signers that keeps failing no longer keeps a later one out.
- A gateway that moves to another bucket no longer makes signers think that a dead one has moved with it.
- A key, a wallet's store or a node's votes in newly made folders now survive a power loss, since the folders above them are synced too.
- `init` and the other commands sync what they write. A signer stops if it fails to write its copy of a locked block.
- After damage to its disk, a node no longer takes bytes of a bidder's address for the record of a block.
- A stream that lags gets the `reorg` of an anchor that it has shown. `verify` refuses JSON that repeats a field. TypeScript no longer rounds a `valid_until` above 2^53 when it compares or replaces a transfer.
- Signers end the turn of a producer whose blocks are dated over a base interval ago, as `late`. A signer that restarts repeats the votes of its turn.
- In a flood, a hand-off no longer costs further honest producers their turns, and a backlog that is retried in no order drains.
- A signer with a full disk can still help to unlist a dead gateway after it has missed many blocks, or a switch.
- Retired keys can no longer hide a change from its approvers, or fork or halt a node that was paused or cut off, but for [three known issues](../docs/known-issues.md) in which its clock or its base source misleads it too.
  A signer notices a journal that is older than its own blocks.
- A new standing producer can take a hand-off as soon as the change that names it is in a block.
- Blocks resume on slow links after an outage, and go on while the producers' clocks are ahead. Signers that report progress and do not sign cost a producer one turn.
- A signer's double vote no longer counts against a producer with the same node key, and a change that gives a signer such a key is refused.
- A link whose connection a firewall has forgotten is replaced within seconds. Producers dial the listed gateways.
- A gateway that cannot keep up with the chain says `cut_off`, and refuses reads with a token too. A busy one sends again what its sponsor dropped, and is owed its promised rate at any block interval.
- A gateway mends a damaged block from its own bucket, takes a file that it cannot read for damage, and finds the transfers on either side of any hole.
- Every reply of the API has `Cache-Control: no-store`. `/v1/base` lists the 100 largest bids of each base block.
- `audit --balances` checks a real network's balances, and `--write-balances` writes the last ones. The audit fails on a rival among the gateways' evidence, but still writes them once that fork is settled.
- No command replaces a file of another kind than it writes. `submit` refuses to leave no listed gateway running.
- The wallet commands never show a balance from below the highest block that they have proven. `--valid-for` counts from a proven height, and `cancel` never sends the payment that it cancels.
  Sorting never stops a payout, and a gateway's words cannot control the terminal.
- Transfers that are stuck no longer keep a client's other payments unsent. A gateway that confirms a sender's transfers one at a time loses the sender after a minute.
  In an outage the clients no longer send a busy sender's whole backlog again every 4 s.
- A token from the future no longer ends a client's reads. A false height holds them up for 10 s. False base work holds up all but balances and payments until a later block is final, so that among honest gateways a client is never shown an older base tip. A reply is bounded at 32 MiB, plus the transfers of a block that was asked for.
- The Python client tags its payments, and proves the fee.
- A gateway that wakes from a long pause hears the signers before it answers a client with no token, and takes a payment whose funds came meanwhile.
- A payment with no token that waited over 1.5 s for its block is no longer refused because signers read its anchor a moment sooner.
- A gateway that is still catching up 1.5 s after a submission with no token says `behind`, and not `pending` or `insufficient_funds`.
- A gateway that is not listed says `cut_off` if it reaches no listed one while others pay. It goes on within a block once its sponsor has caught up after a restart.
- Setting a running node's clock back no longer lengthens the time for which it trusts signers that may have retired.
- A gateway whose `data/witness` was deleted still refuses other blocks in place of those that it has confirmed.
- A change that keeps failing cannot use up a full signer's reserve: the last eighth is kept for a change of the listed gateways.
- A node that names a peer under `peers` finds that peer after it has moved. The base role's errors no longer advise an empty `data` folder.

## Up to commit 59b8f94

A chain of [the first working system](#before-that) cannot be carried on: the genesis, the block header and the rules of turns have changed.

- A producer fills blocks about twice as fast, and a gateway that carries large blocks no longer spends its time collecting garbage.
- A wallet can no longer have bulk senders refused by stranding its own transfers, or delay the other wallets of an unlisted gateway with replacements.
  A transfer that can execute now takes the place of a replacement that cannot.
- The alarm `history_gap` ends as soon as the gap does. It could stay for seconds on a gateway that was ready.
- The drill `held-election` plays a standing producer that holds elections back.
- The API has a reference of every call and field, and examples with `curl`. `/openapi.json` describes every field. The protocol and a node's heights have pictures.
- A release leaves out the lab's commands, apart from `audit`, and its wallet never looks for a devnet. `make build` and `go build` still give everything.
  The documents in a release have no dead links.
- `quillway verify` knows the changes of signers that the other commands have saved. Clients that share a cache of signers no longer erase what another has learnt.
- `make mutants` plants all of a package's bugs in one build, and has lists for `ledger/wide`, batches of signatures, the votes' files, the node's wiring and its config.
- A node's log, metrics and alerts give the cause of a hand-off that the node saw for itself, never the unsigned one in the mandate.
  Signers record whose complaints they heard (`quillway_complaints_total`), and the doctor names a gateway that keeps complaining alone.
- `quillway simulate attack` also breeds from saved attacks.
- A hole in a gateway's history no longer ends archiving. `archive.lost` declares one lost, `unavailable` names it, `Incoming` and statements report it, and a copy
  that turns up fills it. Gateways vouch only for what their buckets have given back, and two that share a bucket count as one copy.
- A gateway's index takes an eighth of the processor time and a third of the disk. It is now sorted runs, as the archive's is, and not Pebble.
- `init gateway` requires `--history`. The manifests' format has changed, so a bucket cannot be carried on.
- A huge object or a hung mount no longer stops a gateway, and histories and statements work from a bucket that is far away. `/v1/tenures` takes `producer` and `from_height`.
- A header names the epoch that it was made under, so no gateway can hide a change of settings, and a checker stops at a rule version that it
  does not know. A client that has seen a signer set retire no longer believes that set's keys. Every format of a block or proof has changed.
- Proofs carry only the changes of signers that their reader lacks (`?known_signers=`), and no changes of settings. Clients can save what they
  have learnt, and an app can ship with `quillway signers export`. In TypeScript, `Verifier` and `verifyReceipt` now return promises.
- Overload costs only the excess. Producers owe each listed gateway `promised_rate` transfers a second, which the gateway picks from its clients in
  turn, and while blocks are full they are not blamed for the rest. A gateway then holds three blocks' worth, and refuses more before it checks anything.
- `quillway flood` and the drills `overload` and `twins` play floods, and attacks on what a producer owes.
- Only listed gateways reach producers, so a genesis must list one. Any other gateway sends through a listed one. `genesis` and `settings propose`
  print the sum of the promises, and refuse one that does not fit a block. The pool's frames have changed, and the `quillway_watchlist_*` metrics are gone.
- Gateways send each transfer to every standing producer, and to a winner that has yet to lead.
- A wallet can no longer end honest turns with twins, or hold a pool's lock with a deep queue.
- A producer that serves its blocks slowly no longer holds payments up. Blocks are fetched in runs of 1,024 transfers, from peers drawn by weight, after
  fixed waits. Peers that deny having a snapshot no longer starve an empty node. The call for a block has changed.
- [Bounds](../docs/reference/bounds.md) lists the most that any peer can cost a node. `quillway intrude` attacks a devnet as strangers would.
- A wallet that has proven its account in the last minute pays in one request, and a new one in two. `Prepare` makes the first while a person types.
- The clients keep each sender at one gateway, queue and batch what they send, obey `Retry-After`, and tell of the first error at once (`OnError`).
- `quillway load --shipped-clients` pays and reads through the Go client, and reports proven and new wallets apart.
- Clocks that were ahead no longer stop the chain. Blocks go on while their dates wait for real time, and nodes raise `future_tip`.
  A valid block need only be dated after its parent; signers keep the interval by their own elapsed time.
- `?proof=true` on a submission puts the receipt, or for a batch one bundle, in the reply.
- Blocks are relayed and repaired by weight, so many light signers that relay nothing no longer hold payments up. A heavy signer sends more.
- Signers that are far away no longer make the producer shrink its blocks.
- `make test` takes under ten minutes on two cores, and plays the drills in simulated time, where a long wait fails. `make test-all` plays them all on real processes.
- The fault `meddle` and the drill `meddlers` have members delay, drop, trickle, repeat, pad and garble their traffic, as a seed says.
- A transfer may end with a tag of 8 random bytes, and the clients give one to every payment. A gateway can no longer pass off an equal, earlier payment
  as a new one by showing an old balance. Transfers without a tag stay valid.
- Wallets that share a carrier's address are harder to shut out. TLS handshakes have their own queue, and no longer offer P-384 or P-521.
  Long waits give way to new requests. An IPv6 client is a /56. A quoted value in `Forwarded` can no longer name another client.
- The shipped HAProxy config has no limits by address, and takes 60,000 connections. A gateway with `trusted_proxies` takes 20,000 by default.
- An overloaded gateway keeps its best rate. It follows the chain and answers waits before it reads more, and holds a flood back at its
  client by lowering HTTP/2's limit on streams.
- The producers that are standing now, not those of the genesis or the ranking, have a place for their anchors, so finality cannot be bought off.
  Finality that lags raises `finality_lags`. A producer may have `burn = 0`. The files in `data/base` have a new format.
- A peer that leaves a reply unfinished no longer makes a node keep it. A call states the size of its answer, which changes the format of links.
- A producer that holds payments up is replaced, even while it makes blocks: a listed gateway's backlog is a cause for a hand-off.
  So is leaving out an approved switch.
- Up to four standing producers follow each election's winner, so bids cannot buy a whole ranking. `quillway genesis --standing` names them.
- A hand-off goes to one producer at a time, and its first block does not wait for the interval.
- Listed gateways keep their share of a producer's pool and of a block, and non-members together get a bounded share of a node.
  In a backlog, every other place goes to a gateway's oldest transfer.
- A base block counts only a few anchors, and keeps a place for each ranked producer, so junk cannot stop finality.
- Other producers post anchors when those that land are stale.
- An anchor that skips a switch no longer counts, and a decoy beside an anchor no longer spoils its receipts.
- A node follows the base chain when its difficulty falls, as fast as Bitcoin's can.
- A new node skips the heads below old anchors (`trace_blocks`), so a year of the chain's age adds little over a minute to its start.
- A network has settings, which the genesis founds and the signers can change with `quillway settings`. `/v1/settings` shows them.
- `quillway simulate attack` searches for the attack that keeps wallets waiting longest, and `simulate replay` plays it again.
- `quillway genesis` needs `--min-fee` and `--reserve`. The least fee goes to an account that nobody can spend.
  A new account must receive the reserve, and a sender must keep it.
- A low fee is never `rejected`. Within a limit (`--max-fee`), wallets replace the transfer at the same nonce.
- The rules have a version. A node that does not know the one in force stops, and a node's own version shows in `/v1/status`.
- An event's id carries a read token. A query parameter that a call does not have gets `malformed`.
- A wait that began before its transfer reached the gateway is told when that transfer is rejected.
- `Incoming` proves deposits a block at a time, over `GET /v1/accounts/{address}/receipts`.
- Transfers and receipts have their block's time. `quillway statement`, and both clients, give an account's books.
- `anchored` and `final` are proven only against a base node or base headers that the user trusts: `--base`, `--base-headers`
  or `--base-checkpoint`. A client with none refuses to wait for them.
- The explorer says an outage or a backlog in words, names producers and dates transfers.
- Keys can be encrypted with age, a wallet's and a node's, and a node still starts unattended.
- Both clients sign through an interface. The Go client builds without cgo, for Android, Windows and the browser.
- History moves to a bucket, a folder or S3, with a Parquet copy for SQL. A gateway's own disk holds only a window.
- A gateway fills any gap in its history, with an alarm until it has. Signers keep blocks until the listed gateways have archived them.
- History can be asked for by time and by height.
- Snapshots write about a seventh as much, and a node says how many days its disk has left when it cannot drop blocks.
- A gateway serves TLS and HTTP/2, which both clients use, and shares itself fairly between addresses and partners' keys: see `[clients]`.
  `deploy/haproxy.cfg` goes in front of several. `/metrics` has left the public port, except on a devnet.
- `make release` builds archives and Debian packages, and there is a Containerfile.
- Signatures are checked several times faster with AVX-512 IFMA; `signature_check = "library"` turns that off.
- A gateway that loses the chain goes through another, or answers `pending` with the reason `cut_off`, and both clients move on at once.
- Nodes that catch up over slow links no longer have every peer send them every block.
- A block may hold 120 MiB, and a busy producer sends three copies of it where it sent fifteen.
- A small client in Python, `sdk/python`, shows that the formats are written down in full.
- New drills play hostile producers, peers and anchors, outages, lost gateways, a change of settings and an upgrade.
- `make mutants` checks that the tests catch planted bugs.
- The documents have [a glossary](../docs/reference/glossary.md).

## Before that

The first working system, which was never released: signers, producers and gateways; a simulated base chain and Bitcoin's
regtest; wallets in Go, in TypeScript and on the command line; the explorer; and the devnet, drills and audit.
