# Measurements up to 82e19f7

These figures stood in the manual at 82e19f7, and are kept as they were written. "Now" means that commit. [The performance page](../docs/performance.md) has the current ones.

## Which version was measured

**Every figure on this page is from before the fixes that followed commit 59b8f94,** and names its own commit. No run on many machines has been repeated since.
These fixes may have changed the figures. [The table of costs](costs-of-the-fixes.md) has the rest.

| Figures | The later fix | What to expect now |
|---|---|---|
| Floods, and the ceiling | [Spare transfers are limited](bugs/bug-pool-1.md) | With five gateways at the default rate, blocks carry 25,000 a second, and not 103,000. Higher rates need promises to match. A large backlog costs the producer's uplink 15 copies, and not 3. |
| Outages and partitions | That limit; [smaller first blocks](bugs/bug-pool-2.md); [fewer retries](bugs/bug-clients-retries-in-an-outage.md) | A backlog clears more slowly, and gateways refuse fewer requests. |
| Reads in an outage | [A gateway must be current](bugs/bug-gateway-2.md) | Some reads that bring no token are refused. |
| Reads with no token, and so a new wallet's first payment | [The signers are asked after each such read](bugs/bug-gateway-paused-machine.md#what-it-costs-measured) | A round trip to the nearest 30% of the weight, and with 200 signers up to 100 ms more. In simulated time with regions, such a read's p99 rose from 1 ms to between 86 and 186 ms in calm. Reads with a token do not wait. |
| A hand-off in a flood | [What is owed is picked anew](bugs/bug-pool-hand-off-in-a-flood.md) | Fewer turns are lost, but what the first block leaves out waits for the second. A hostile successor gains 3.5 s. |
| The first block after a partition | [A shorter wait for locks](bugs/bug-rules-7.md#with-honest-producers-fixed) | Sooner, if turns had failed meanwhile. |
| Relays that lie | [Repairs are sought further afield sooner](bugs/bug-pool-1.md) | Fewer late blocks, and more copies of a chunk that is hard to find. |
| Restarts of many nodes, and of a producer | [Witnesses](bugs/bug-rules-1.md); [a producer resigns its first turn](bugs/bug-switches-7.md) | 5 s more if a signer or a listed gateway is missing; one more hand-off. Each start also [writes about 50 MB again](bugs/bug-storage-unsaved-but-readable.md). |
| An empty disk | [A signer fetches what is not archived](bugs/bug-storage-1.md) | It votes as soon as before, but is ready only after that fetch. |
| Calm | [A signer copies the block that it locks on](bugs/bug-rules-lost-block.md); [gateways ask the signers twice a second](bugs/bug-gateway-2.md); [pings on every connection](bugs/bug-promises-1.md) | A few milliseconds more for each block: the copy took 4.5 ms for 10,000 transfers, and 12 ms for 50,000. Signers write each block twice. |

## At full size

There were 200 signers with skewed weights, four to a machine of 8 cores, in five regions with round trips of 60 to 220 ms, and 40 million
accounts. Three standing producers and five listed gateways each had 4 cores of a machine of 8. The machines were virtual, and their traffic went
through tunnels with 60 kB packets, which flatters TCP's slow start. The chains were minutes old, and had no switches.

Wallets in all five regions made 5,000 single payments and 20,000 proven reads a second, at all five gateways. **They were the shipped Go client,
and a wait ends when its proof has been checked.** So a wait includes the wallet's own distance. Their connections, HTTP/2 over TLS, were already open.
Each region's wallets shared one address, which is hard on them whenever a gateway shares its time by address.

Each figure is one run of 5c0eb82, unless it says otherwise. It is the p99 of the worst 30 s, for all regions together. Every transfer was confirmed.
The records are `shipped-scenes.jsonl` in `bench/results`.

### What a wallet waits

| In calm, with changes of tenure | p99 | Requests | Target | |
|---|---|---|---|---|
| A wallet that has proven its account | **2.59 to 2.67 s**, by region | 1 | 2.7 s | met |
| A new wallet | 2.77 to 2.93 s | 2 | | |
| With 500 ms blocks, on 5b5c9e0: proven; new | 1.12 to 1.20 s; 1.29 to 2.29 s | | 1.3 s | met |
| All wallets, at five gateways; at one gateway, on 20150da | 2.64 s; 2.69 s | | within 10% | met; but 3.16 s from the farthest region |

A proven wallet's payment, with its proof, moved 2.8 KB. [The journal](proofs.md) has the size and the cost of proofs after many switches.

### Beside the version before

These two runs used bare requests, since the older program cannot load a network through the Go client. They and the one with 500 ms blocks were not audited.

| | f6bf1b3 | 5b5c9e0 | Target: no worse |
|---|---|---|---|
| Calm, with changes of tenure | 2.62 s | 2.61 s | met |
| A 3-deep reorg | 2.61 s | 2.64 s | within 0.03 s |
| A silent producer, twice | 3.66 and 3.62 s | **4.05** and 3.57 s | **missed** once, when a second hand-off followed as the silence ended |
| A killed producer, twice | 2.62 and 2.61 s | 2.59 and 2.61 s | met |

### Under attack

| Who | Does | p99 | Longest wait | Target | |
|---|---|---|---|---|---|
| Five strangers | All of `quillway intrude`, at the nodes' own ports | 2.70 s | 3.1 s | 3.14 s | met; no hand-off |
| | Falling nonces that expire together, and then all of `quillway abuse`, at every gateway | 2.82 s | 3.6 s | 3.14 s | met; no hand-off |
| 30% of the weight: the lightest; the heaviest; by region | Relays nothing and votes for nothing | 3.04; 2.78; **3.58 s** | 5.0 s | 3.64 s | met, narrowly; two hand-offs by region |
| | Forges votes and spoils chunks | 3.01; 3.30; 3.26 s | 4.0 s | 3.64 s | met; one hand-off by region |
| Nobody | 28% is frozen, and 15% that is needed has 300 ms more delay and 2% loss, through four elections | 4.19 s | 6.4 s | 4.5 s | met; ten hand-offs |
| The acting producer, with 30% and a listed gateway | Stalls; squats; throttles | 5.22; 5.25; 4.64 s | 8.3 s | 8 s | met |
| | Limps just inside the limit | 3.39 s | 3.8 s | 4 s | met |
| | Serves a padded block slowly | 4.58 s | 6.3 s | 8 s | met |
| | Holds two elections back, twice | 5.06; **5.34 s** | 6.9 s | 8 s | met |

These attackers follow scripts. [One that searches](#how-long-an-attacker-can-make-a-wallet-wait) does worse to wallets.
When all of `abuse` was played together, its falling nonces were never answered, so they were heard only alone.

![The wait over time through each attack](../docs/images/wait-through-attacks.png)

### Floods and outages

**These runs are from before [floods were held to the sum of the promises](bugs/bug-pool-1.md).** The same network would now put 25,000 a second in blocks, and
take about twice as long over the backlog of an outage. Neither has been measured again on many machines.

A default block has room for 103,000 transfers a second, and a flood could then fill it. Five more addresses offered far more than that for a minute, while the wallets went on.

| | In blocks | Hand-offs | Wallets' p99 | |
|---|---|---|---|---|
| 400,000 a second, on 20150da | 103,000 | 0 | **7.6 s** | missed 4 s: [the gateways' collectors never stopped](ceiling.md#a-gateways-collector) |
| 400,000 a second | 103,000 | 0 | 3.28 s | met |
| 1,000,000 a second | 103,000 | **1**, at an election in the first seconds | **4.4 s**, and 4.7 s as it began | missed narrowly |

The first run's worst seconds came while every node wrote a snapshot. We did not check that the second had one. The floods' machines began up to 20 s apart, so the time
to calm is not known well. In the third run, blocks were back to the peak's size 11 s after the first machine stopped. But waits stayed near 3.0 s to the
end of the run, on a network whose forging signers had just been caught.

**A minute with no quorum misses all its targets.** The longest wait was **73.7 s**, against 65 s. Gateways answered `overloaded` 65,000 times, where there should
be none, and the p99 of reads over the whole run was 1.1 to 3.9 s by region, against 500 ms. No read failed. On 20150da it was 75.3 s and 359,000 refusals.
The first two blocks after the outage are small, since a hand-off comes with them and the window starts from its floor. Then each gateway must
answer 60,000 waiters with proofs, which took nearly all of its four cores for several seconds. The loads themselves ran 0.3 to 2.3 s late.

### The audits

The scenes ran on two networks, of 19.6 and 10.0 million transfers. Each region's history was audited against its own gateway. The second network's audits
were clean, and did not wait for the last blocks to be final. The first's had one finding, twice in each: a subscriber that came before the first block was
shown the genesis as final, with no anchor. That is right, and the audit now allows it.

### With bare requests, on 4711e8f

These runs had the same sizes, but a wait ended at the gateway's unproven word. Their records are `scenes.jsonl`.

Each figure is one run: the p99 of the worst 30 s, and then the longest wait. Every transfer was confirmed. The audits of 4711e8f, over 5.3
million transfers, were clean; the baseline was not audited. The records are `scenes.jsonl` in `bench/results`.

| Side by side | c750059 | 4711e8f | Target: within 10% |
|---|---|---|---|
| Calm, with changes of tenure | 2.64; 2.88 s | **2.64**; 2.90 s | met |
| A 3-deep reorg | 2.64; 2.91 s | 2.64; 2.80 s | met |
| A silent producer, twice | 3.54; 4.16 s, and 5.12; 6.14 s | 3.73; 4.19 s, and 3.68; 4.08 s | met |
| A killed producer, twice | 2.64; 2.91 s, and 2.67; 2.90 s | 2.62; 2.86 s, and 2.62; 2.82 s | met |

| Outages, on 4711e8f | Measured | Target | |
|---|---|---|---|
| Two gateways cut off for 30 s | 2.93; 4.16 s | p99 4.5 s | met |
| 35% of the weight frozen for 12 s | longest wait 14.7 s | 18 s | met |
| A partition of 30 s | longest wait 36.4 s | 36 s | **missed** narrowly |
| 35% frozen for 60 s | longest wait 68.1 s | 66 s | **missed** |
| `overloaded`, over all of these | 343 of 10.7 million requests and retries | none | **missed** |
| The first block after the partition healed | about 2 s | 3 s | met |
| Reads in the 15 s after that, by the wallets' region | p99 0.42, 0.50, 1.2, 1.4 and 1.8 s; none failed | 500 ms | **missed**; in calm their distance alone gives 0.21 to 0.29 s |
| A region's 41 nodes down; coming back | 2.69; 2.94 s, and 2.67; 2.91 s | within 10% of calm | met; each was back in 15 s, and no signer's memory passed 2.8 GiB |

After the two long outages, 150,000 and 300,000 wallets are answered within a few seconds. The loads themselves ran late then, with p99s of
0.2 to 0.5 s over the run, and that is part of these waits. We did not separate their share from the gateways'.
[The journal](after-an-outage.md) has what was tried.

| Attacks, on 9099a02, with just under 30% of the weight and a listed gateway helping | Measured | Target | |
|---|---|---|---|
| A standing producer stalls | 5.22; 5.47 s | p99 8 s | met |
| It squats | **5.41**; 5.66 s | 8 s | met |
| It throttles | 4.48; 4.77 s | 8 s | met |
| It limps just inside the limit | 3.38; 3.63 s | 4 s | met |
| It squats in one long tenure: the first 20 s, and the rest | 4.45; 4.83 s, and 2.69; 2.96 s | 8 s, and 4 s | met |
| Eight outsiders outbid everyone, and squat, throttle or stall | 4.35, 4.48 and 3.02 s; at most 4.86 s | 8 s | met |

That was a second network, whose audits, over 2.5 million transfers, were clean; they did not wait for the last blocks to be final.
On the first, the helping gateway had been restarted as an honest one, so the standing attacker
seldom led; outsiders got 4.51; 4.93 s there with each tactic. These attackers follow scripts. [One that searches](#how-long-an-attacker-can-make-a-wallet-wait) does worse to wallets.

With `--block-interval 500ms`, on 43a62d0, calm was **1.23**; 1.52 s, which misses a target of 1.2 s narrowly. Through a silent producer
it was 2.42; 2.75 s, and 2.13; 2.58 s, against 2.5 s. That run's audit was not finished.

![The wait over time through each fault](../docs/images/wait-through-faults.png)

### Repeating these

Write a network with `quillway devnet layout --regions --tls --outsiders 8`, start and watch each machine's part with `bench/machine`, and delay
the links by the round trips in `internal/lab/wan`. Play a plan of `bench/scenes` on every machine, while `quillway load --singles 1
--shipped-clients` runs in each region. Then run `quillway audit --gateways`.

### Earlier runs

On 8a8de91, with a 2-core machine for each signer and wallets beside their gateways, calm p99 was 2.47 s, and 3.08 s at 50,000 a second.
Killing the heaviest 23% of the weight gave 2.5 s, and 38 signers that forged votes and spoilt chunks 2.8 s. A signer was back 5 to 11 s
after a crash, and 22 to 42 s after losing its disk. Eight of the 200 were down throughout. An earlier network, on 84a0c15, had
[a slow hand-off and a slow recovery from equivocation](hand-off.md), and restarts of up to 48 s. The records are
`full-size.jsonl`, `full-size-nodes.jsonl` and `machines.jsonl`.

## The ceiling

**200,000 transfers a second held with 20 signers. With 200 it did not, on half the cores that the target allows, so the target is missed.**
The most that 200 signers have held for three minutes is still 100,000. These runs are from before [the limit on spare transfers](bugs/bug-pool-1.md); such rates now need promises to match.

The load was 98% batches from 160 bulk senders and 2% single payments, with no reads and no TLS, and wallets beside their gateways. It rose over 15 s. There
were five regions, blocks of up to 120 MiB, an election every 20 s, and [larger TCP buffers](../docs/operate/size.md#beyond-the-peak). Three producers and five gateways had 8 cores
each, and four signers shared a machine of 8.

| Commit | Signers | Offered for | p99, by region | |
|---|---|---|---|---|
| 34379d5 | 20 | 35 s | 15 to 18 s | Blocks carried about 160,000 a second. The producer's pool was the limit |
| 8fe2c18 | 20 | 55 s | 4.6 to 7.1 s | It kept up, but one short first block had honest batches refused |
| 8331754 | 20 | 70 s | **3.43 to 3.55 s** | Through three elections, with no retry and no hand-off. Audited clean |
| 5b5c9e0 | 200 | 180 s | **failed** | Under 4.3 s for 48 s. Then blocks fell short, hand-offs began at 67 s, and waits reached 37 s. At 140 s the signers' disks were full, and they stopped |

In the last run the chain no longer collapsed: it carried about 160,000 a second until the disks filled. It was not audited. The heaviest signer used 2.4 to 3.4 cores, and
the others on its machine more than one each, so **the next bottleneck is probably the heavy signers' processors.** That is not proven: the first snapshot also falls at about that time.
[The journal](ceiling.md#the-pools-lock) has the trace that found the earlier one.

### On 8480b8c

Each signer had a machine of 4 cores, with skewed weights, in five regions. Two producers and five gateways had 8 cores each. All had AVX-512 IFMA
and [larger TCP buffers](../docs/operate/size.md#beyond-the-peak). There were 40 million accounts, three million of them active (with 20 signers, half a million), blocks of up to 120 MiB, and a base block every 20 s. The machines were virtual,
with tunnels of 60 kB packets. The load is kinder than the one above: it rose over 10 to 25 s, 98% of it was batches from 160 bulk senders, there were no
reads and no TLS, and wallets stood beside their gateways. Each row is one run of 8480b8c, and p99 is the range over the five regions.

| Signers | Offered | For | p99 | |
|---|---|---|---|---|
| 200 | **100,000** | 180 s | **2.59 to 2.73 s** | Longest wait 2.97 s; no retry or hand-off. The producers sent 3.3 times the transfers' bytes. Audited clean |
| 200 | 150,000 | 180 s | collapsed | Under 3.9 s for the first 80 s, with one hand-off; then up to 31 s, and we stopped it |
| 200 | 200,000 | 180 s | collapsed | Under 3.8 s for the first 48 s; then up to 20 s, and we stopped it. Until then the producers sent 3.2 times the transfers' bytes |
| 20 | 100,000 | 40 s | 2.54 to 2.74 s | |
| 20 | 150,000 | 40 s | 2.72 to 2.89 s | |
| 20 | 200,000 | 40 s | collapsed, twice | Once with the base chain halted, and so with no elections |

The audit replayed all 18.75 million transfers, three times, each with one region's gateway and history. The other two regions' audits were not finished, and none waited
for the last blocks to be final. An earlier commit [held 200,000 for three minutes](ceiling.md#the-runs) with 20 signers, once. We could not repeat that. No collapsed run was audited.
The rules for a backlog changed afterwards, in 5ee460e, which may hand off more often under a lasting overload. That has not been measured at these rates.

![The wait against load](../docs/images/wait-against-load.png)

**The bottleneck then was the hand-off for backlog, not a processor.** At 200,000 a second, before the collapse, a signer used 1.35 of its 4 cores, a producer 2.3
of 8 and a gateway 3.7 of 8, and no machine was more than 60% busy on average. But waits are then 3.0 s, and gateways complain at 3.5 s. One short block is enough.
The hand-off voids a streamed block, the next producer starts further behind and is replaced in turn, and wallets' retries then fill the gateways.
The network did not recover while the load lasted. What makes the first block short is [not known](ceiling.md#with-200-signers).

**Gateways add up, but by much less than their number.** With 20 signers, and single waiting payments over HTTP/2 in the clear for 30 s, one gateway of 2 cores held
12,000 a second (p99 2.6 s) but not 15,000. Only the fastest machine held 12,000 once others did too. At 7,000 each:

| Gateways | Offered, a second | p99 at each, but for one whose record was lost | A loaded gateway's cores |
|---|---|---|---|
| 2 | 14,000 | 2.39 s | 0.68 to 0.79 |
| 3 | 21,000 | 2.51, 2.64 s | 0.85 to 0.95 |
| 5 | 35,000 | 2.58, 2.83, 3.77 and **6.43** s | 0.96 to 1.17; with their tunnels, the machines were 75 to 84% busy |

So five carry a little under three times what one does: at 35,000 one of them was already behind. Every gateway also checks and indexes the whole chain, which costs it about 25 µs for each transfer of the network,
beside about 70 µs for each of its own. Larger gateways lose less to that.

## Overload

**A flood no longer lowers the rate, as long as signers can check all the promises with time to spare.** Here four signers share one core, and check
12,000 to 16,000 transfers a second, depending on how busy the machine's host is. Five addresses flood two gateways for 24 s, while
honest wallets pay 100 times a second from other addresses. `bench/overload chain 0.66 1.5 3 6 15` repeats it.

![The rate, the wait and the hand-offs against the flood's rate](../docs/images/overload.png)

| At 48,000 to 240,000 a second | In blocks | Hand-offs | Wallets' p99 | A sender with spread nonces is paid |
|---|---|---|---|---|
| Before, three runs | 7,500 to 11,000 | 18 to 26 | 12.5 to 17.9 s | not within 57 s of the flood's end |
| Now, the two runs in which signers kept up 16,000 | 15,300 to 16,500 | 0 | 3.1 to 3.2 s | within 5.6 s |
| Now, the three on slower cores | 9,400 to 14,600 | 0 to 4 | 3.2 to 5.5 s | within 17.9 s |

The promises add up to 10,000 a second, which in the last row was too near what signers could check. The old gateways answered so slowly that
the flood could offer them only about 50,000 a second. [The journal](owed-and-spare.md#measured) has the other scenes, and a run that collapsed.

## One gateway

One machine of 4 cores like those above, given 5,000 single waiting submissions and 20,000 reads a second, on 8a8de91:

| | p99 | Read p99 | |
|---|---|---|---|
| HTTP/2, three runs | 2.08 to 2.12 s | 24, 24 and 33 ms | met |
| HTTP/1.1, one run | 2.11 s | **172 ms** | carries the load; reads miss 50 ms |

Reads took 203 and 285 ms on a47c90c, because of [the collector walking the waiters' stacks](gateway-waits.md#it-was-the-collector).
On dd503bc a single waiting payment [costs a gateway](sharing-a-gateway.md#what-a-waiting-payment-costs) 120 µs over HTTP/2 and 172 over HTTP/1.1,
where c750059 took 284 and 304 (medians of three), and it holds 100,000 event streams. Offered far more than it can read, it
[confirms far less than it could](sharing-a-gateway.md#overload).

## Forty million accounts, over time

Three million of them active, and four signers. Single runs.

| What | Target | Measured | | Setting, commit |
|---|---|---|---|---|
| 30 minutes at peak | no drift | p99 of each 5 minutes from 2,380 to 2,394 ms; no wait over 2,544 ms but in the first seconds, 3,086 | met | A machine each, in four regions, 7741a2f |
| A signer's memory in that run | 3.5 GiB, flat | at most 2.51 to 2.52 GiB in every minute | met | the same |
| Back after a crash just before a snapshot, under load | 20 s | 7.7 s with a cold page cache, in 2.54 GiB | met | `bench/recovery`: 4 signers in four regions, this one on 2 cores, cb9248b |
| Back from an empty disk, under load | 120 s | 36 s, in 2.59 GiB, on a chain 13 minutes old | met | the same |
| What an older chain adds to that | 84 s, which is what is left | 9 s at a day, 13 s at a month, 68 to 84 s at a year | met at a year, with nothing to spare in the worst of three runs | [`BenchmarkAge`](shortcut.md): 200 signers, ten-minute base blocks without Bitcoin's other traffic |
| An empty gateway serves wallets on a chain a year old | 180 s | 89 s with empty blocks, so about 125 s with the accounts | met as a sum; `/readyz` at peak was not measured | [`BenchmarkGatewayAge`](shortcut.md): one run, on a starved machine |
| Its memory then | 10% more | 66 MiB more heap, which is 2.4% of 2.7 GiB | met as a sum | the same |

A [worse run](../bench/results/recovery.jsonl), of fee874e on a starved machine, took 29.7 s after the crash, and 36 s from an empty
disk. A year's age adds 0.7 s to a restart. [The journal](coming-back.md) says where the time goes.

## A gateway as it ages

`bench/ageing` put 301.5 million transfers through one gateway, which is 17 hours at peak, and restarted and questioned it 15 times on the way.
Its chain, index, archive and HTTP server were the real ones; its blocks were made for it, with no signers. One run of 078240d, on a shared
machine with a load of 50 to 100, with 3 million accounts, a window of 1 GiB, and a folder for a bucket. To fit the disk, signatures were zeros
and there was no Parquet. A run of 21 million with both gave the sizes in [the sizing guide](#a-year-of-history).

![Disk, memory, look-ups and restarts against age](../docs/images/against-age.png)

| | Measured, from 20 to 301 million | Extrapolated to a year, 158 billion |
|---|---|---|
| The gateway's disk | 1.6 to 1.8 GB, with no trend but the heads | 8 GB more, of heads |
| Peak memory, through a restart and 800 requests | 490 to 640 MB, with no trend | 35 MB more |
| Reads of the bucket for an old transfer or its receipt | 4.2 to 8.7 on average; at most 14 | 5 to 10 on average |
| For an id that does not exist | 6 to 12 | 27 on average; at most 54 |
| For an hour of an ordinary account's history | About 21, most of them side by side | The same |
| Median time for a transfer; for a receipt, with checking it | 2.2 to 2.9 ms; 6.0 to 8.4 ms | On S3, add a round trip for each of about six reads in a row |
| Learning what the bucket holds, as an empty gateway must too | At most 13 ms and 24 reads | About 40 reads, and 35 MB |
| A restart, until the oldest receipt is served | 0.7 to 1.8 s | See below |

The archive's caches were emptied before each request, and every answer was checked. The later restarts were the slower ones. The likely cause is
not age: each stage happened to end 8 blocks further past a snapshot, so the replay grew from 8 blocks to 120, of at most 182. With as many blocks and anchors but 20 transfers in each, restarts took 66 to 180 ms with no trend. An empty gateway's whole start,
and look-ups across a network to S3, were not measured here.

### A bucket 30 ms away

    go run ./bench/ageing -dir D -stages 1 -blocks 16340 -transfers 1500 -accounts 1000000 -window 50000000 -no-parquet -blank-signatures

That leaves 24.5 million transfers in 12 indexes, where a year has 13 on average, and adds 30 ms to each read of the bucket. The caches are emptied before each request, and
every 10 ms under the crowd. One run, with the gateway and its clients sharing five cores of a busy machine:

| | Median | p99 |
|---|---|---|
| An old transfer, its receipt, or an id that does not exist | 190 ms | 257 ms |
| An hour of an account's history | 125 ms | 249 ms |
| An account's ten newest transfers, with 256 clients asking at once: **648 a second** | | 768 ms |

A shop's complete statement, with 327 payments in as many blocks, took 1.8 s at worst of five. The crowd's rate is set by the 128 requests that may wait for the bucket at once.

## On one machine, beside CometBFT

Three runs each, on 32 cores. The first three rows are of e7ef8c6, whose code is that of 7741a2f.
[The full table](../bench/results/one-machine.md) has earlier runs, and what is unfair to each side.

| What | Target | Measured | | Commit |
|---|---|---|---|---|
| A signer's CPU for a transfer: 16 signers, 10,000 a second | 40% of the peer's | 21 to 24%: 21.4 to 24.6 µs against 91 to 119 | met | e7ef8c6 |
| Highest rate with p99 under 4 s: 50 signers | 4 times the peer's | 6 times: 24,000, with p99 2.66 to 3.17 s, against 4,000 | met; the peer's rate is from an earlier run | e7ef8c6 |
| 100 ms blocks: 16 signers, 5,000 a second | p99 no worse than the peer's | 147 to 155 ms against 169 to 182 | met | e7ef8c6 |
| Bytes received by a signer, and sent by the producer, at 200 signers | 3 and 20 times the transfers' | 1.99 and 16.2; the second was 18.3 with all framing, on 825df2f before its rebase | met | 7741a2f |
| 200 signer processes, 2,000 a second | p99 3 s; `equivocation` passes | 2.33 to 2.49 s; it passes, [but recovers slowly](../bench/results/one-machine.md#where-it-does-badly) | met | 7741a2f |
| A hot sender, a hot receiver, new accounts | within 10% of plain traffic | within 2% | met; one run | a83c0e8 |
| One 4-core gateway | the whole peak | p99 2.08 s; reads 7 to 8 ms | met | 7741a2f |

With 29% of the weight forging votes among those 200 processes, p99 is 2.84 s (825df2f, before its rebase) once they have been
[found out](gathering-votes.md#what-a-forger-costs).

![Cost against the number of signers, and beside the peer](../docs/images/cost-against-signers.png)

## Against the baseline

Each of these commits ran alternately with [the baseline](../bench/BASELINE.md), three times each, on a 32-core machine:

    bench/measure --net '--signers 16 --accounts 1000000' --load '--rate 20000 --reads 20000 --singles 0.1 --duration 16s'

| Commit | Adds | p99, ms | Read p99, ms | A signer's CPU, µs a transfer | Gateways' cores |
|---|---|---|---|---|---|
| 39d571d | The baseline, all nine runs | 2,245 to 2,454, and one of 3,990 | 55 to 119, and one of 3,101 | 28.7 to 34.0 | 5.3 to 5.8 |
| 684c0a0 | [A shared term for each sender's signatures](checking-signatures.md) | 2,155, 2,239, 2,239 | 37, 50, 56 | 18.8, 18.8, 19.4 | 5.4 to 5.7 |
| 1e7cc3e | [A leaner HTTP/2 server](gateway-overload.md), and [paced blocks](sizing-blocks.md) | 2,118, 2,165, 2,202 | 17, 28, 28 | 17.8, 18.1, 18.5 | 3.6 to 3.8 |
| 7741a2f | [Waiters without stacks](gateway-waits.md), and a second copy for the heir | 2,155, 2,196, 2,216 | 16, 18, 20 | 18.8, 18.9, 18.9 | 3.3 to 3.4 |

The host starved the baseline's worst run. The last row gains nothing in calm p99, and its producers use 1.8 cores where they used 1.3.
What it gains shows in faults and among many signers, and was timed against the commit before each change:
[the heir](hand-off.md#a-silent-producer), [tellers](gathering-votes.md#tellers) and
[the gateway's reads](gateway-waits.md#it-was-the-collector).

## How long an attacker can make a wallet wait

**On real processes,** with 200 signers at peak and the shipped client, the p99 of the worst 30 s was as follows. Calm is 2.64 s. Each is one run of a scripted
attack on commit 5c0eb82, which is from before [fixes that may have changed these figures](#which-version-was-measured); [the performance page](#under-attack) has the conditions.

| The attacker has | p99 |
|---|---|
| Five addresses, and no part in the network | 2.8 s |
| Five addresses, and the fees for a flood of four, or ten, times what blocks hold | 3.3 s; 4.7 s |
| 30% of the weight, however chosen | 3.6 s |
| Nothing: 28% is dead, and 15% that is needed is on a bad link | 4.2 s |
| One standing producer of three, 30% of the weight and a listed gateway | 5.3 s |

**Against the rules alone, a search does worse.** These are the worst that [a searching adversary](searching-adversary.md#breeding-from-saved-attacks) found in 220,000 plays against the real rules, breeding from
the attacks that earlier searches had saved, in simulated time. They are not proved bounds: longer searches have kept finding a second more. They assume *progress*, 2 s blocks, an honest listed gateway and an honest standing producer, trips of at most
150 ms, and a block that can hold and check the whole backlog at no cost. Lying signers with 30% of the weight and one listed gateway help the attacker.

| The attacker has | p99 of the worst 30 s | Longest wait | Target |
|---|---|---|---|
| One producer that is not standing | 6.4 s | 6.7 s | 8 s |
| Outsiders that win every election and fill every open place, with base blocks 20 s apart on average | 6.8 s | 7.1 s | 8 s |
| One standing producer of four, within one tenure | 8.3 s | 8.6 s | 8 s: **missed** |
| One standing producer of four, or of three, across elections | 9.9 s; 8.8 s | 10.2 s; 9.1 s | 8 s: **missed** |
| One standing producer of two, across elections | 11.2 s | 11.5 s | 8 s: **missed** |
| Outsiders, and one standing producer of four | 11.1 s | 11.4 s | |
| Outsiders, and three standing producers of four | 90 s | 90 s | |

- **The larger misses need elections within the wait.** Liars hold an election back, and open it when their producer's turn is nearly over, so that
  it gets another turn. The worst attacks use two or three base blocks that come seconds apart. Do not read the lower figure as showing that three standing producers are safer than four.
- **Limping loses the job.** Waits that recur 15 s apart in one tenure came to 3.7 s, against a target of 4 s. For a hostile standing producer that takes three standing
  in all, and holds for a minute: after that a lying gateway can bring it back for one more wait of about 7 s, at most once a minute.
- **A gateway makes no complaint for 8 s after an outage:** no quorum within reach, and no block for 7 s. Closing links is not enough for that, and nor is
  a producer's pause until the slack has doubled twice. A gateway that was cut off for less than 7 s may cost an honest producer its turn.
- **With two or more hostile standing producers,** the rules allow each to starve one gateway for a minute, if a lying gateway has first ended the honest one's turn.
  That is the table's last row, and [an open bug](bugs/bug-rules-6.md). Signers' records [show such a gateway](../docs/operate/watch.md#finding-a-lying-gateway).
- **After a partition heals,** a chain that had stopped had its first block within 2.8 s under honest producers, against a target of 3 s. If liars kept blocks flowing,
  the nodes that were cut off must first fetch those: with 30 blocks to fetch, searches found 4.1 and 5.2 s, [an open bug](bugs/bug-rules-7.md#with-blocks-to-fetch-open).
  If liars made turns fail during the partition the slack is still doubled, and a hostile standing producer then held the first block up for 33 s: [an open bug](bugs/bug-rules-7.md).

## Sizing

All for 40 million accounts, and all from single runs, made before [some fixes that cost time](#which-version-was-measured). The accounts live in memory in every role but base.

| | Measured | Where |
|---|---|---|
| A signer's resident memory | 2.5 GiB at 5,000 transfers a second, 2.9 at 50,000, and at most 3.4 in a fault | Commit 8a8de91; [200 signers](#at-full-size) of two cores, each on its own machine |
| A gateway's resident memory | 2.7, 3.1 and at most 3.6 GiB in the same runs | Four cores |
| A signer back from an empty disk | Active after 36 s at 5,000 a second, and [later on an old chain](../docs/operate/recover.md#a-lost-disk) | Commit cb9248b; [two cores](#forty-million-accounts-over-time) |
| A signer back from a crash | Active 5 to 11 s after it was started, at 5,000 a second; up to 19 s if it was down for 30 | The same machines as the first row |
| The same, at the worst moment | Active after 7.7 s, with a cold page cache | Commit cb9248b; two cores |
| The longest replay at 50,000 a second | 12.6 s on four cores | [A benchmark](block-log.md), with the files in the page cache |
| Fetching the accounts from four peers | 8.3 s | [A benchmark](catching-up.md) on loopback |
| A snapshot, or `balances.bin` | 1.92 GB | Commit 121f2ad |
| `quillway genesis` | 210 s and 2.7 GB of memory, for a CSV of 2.8 GB; 55 s on quieter cores | Commit 121f2ad, on a busy machine; f6e4229 |
| The founding | A signer with `balances.bin` is ready in 4 s; two nodes that fetch it from that one, in 69 s | Commit f6e4229; `bench/founding` |
| Bytes that a signer receives; that the producer sends | About 2 and 16 times those of the transfers | Commit 7741a2f; [200 signers](spreading-blocks.md) |

From those, with slack:

- **A signer** wants two cores and 8 GB, as the measured ones had. Its disk holds `balances.bin` (which can go once
  there are snapshots), two snapshots (three while it makes up for one that it could not read), every block that is not final, and all heads. At 5,000 a second the blocks are
  about 3 GB an hour, and on ten-minute base blocks they take over an hour to become final. Nothing is dropped while
  anchors stall or gateways are away, so allow for a day of that: 100 GB, and heed [the warning](../docs/operate/recover.md#a-disk-that-fills).
- **A heavy signer** wants an uplink to match. Blocks are relayed by weight, so the heaviest of 200, with about a tenth of it, sends 22 copies of
  each: 150 Mbit/s at 5,000 a second. No signer passes on more than 40.
- **A producer** is a signer with a larger uplink: 18 times 0.8 MB/s, framing included, is 115 Mbit/s at 5,000 a second.
  That leaves nothing for a backlog, so give it at least 250 Mbit/s, even at a lower load. A hand-off's first block can be 4 MB, and on
  a slower link it loses its turn before that block is out. Blocks then [go on more slowly](bugs/bug-pool-2.md).
- **A gateway** wants four cores and 16 GB, as the measured one had. Its disk holds what a signer's does, and its
  [window](../docs/operate/archive.md) with an index: 40 GB more by default. A bucket that is a folder adds 112 GB a day at 5,000 a second.
- **Every node** writes about 57 GB of [snapshots](smaller-snapshots.md) a day at that rate, beside the blocks.

### What still grows

Nothing drops these. The rates are for 2 s blocks, ten-minute base blocks and 200 signers.

| What | On | A year adds | Known from |
|---|---|---|---|
| Heads, with their certificates | Every node's disk | 8 GB | Their size |
| Anchors' links; the copy of the base chain | Every node's disk | 120 MB; 100 MB | Their formats |
| The valid anchors, the base chain's copy and the top of the history tree | Every node's memory | 18 to 23 MiB | [`BenchmarkAge`](shortcut.md) |
| The list of the bucket's segments and indexes | A gateway's memory | 35 MB at 5,000 a second | 140 bytes for each segment |
| Those two together, after an empty start | A gateway's memory | 66 MiB | [`BenchmarkGatewayAge`](shortcut.md) |
| The bucket | | [27 TB, and 14 of Parquet](#a-year-of-history) | Measured for each transfer |
| Accounts, which are never deleted | Every node | With use, not age: about 64 bytes each in memory, and 48 in a snapshot. `reserve` is their price. | A snapshot's size |

So allow 41 GB more of disk for five years. A node that starts empty fetches only the newest heads at first. A signer then fetches the rest in the background,
which by calculation takes at least seven hours for each year.

### A year of history

The bytes for each transfer were [measured](#a-gateway-as-it-ages); the rest is multiplied out. A year that never falls below 5,000
a second has 158 billion transfers. The prices are assumed: $23 a month for a terabyte, $5 for a million writes and $0.40 for a million reads.

| | Bytes a transfer | A year | Storing it through its own year | Through each later year |
|---|---|---|---|---|
| Blocks and indexes | 172 | 27 TB | $3,700 | $7,500 |
| The Parquet copy, which can be left out | 88 | 14 TB | $1,900 | $3,800 |

That is for each bucket, however many gateways share it. A gateway's own requests, counted from the design, come to about $100 a year, and
a million look-ups of old transfers to $4. It reads back several times what it writes, so keep it in the bucket's region.

### Beyond the peak

A network carries 19,000 transfers a second, or the sum of its promises if that is more: 25,000 with five gateways at the default rate. To carry more, raise `promised_rate`.
Above about 27,000 a second, blocks then [depend on honest relays](cases.md#known-limits). The figures below were measured before that limit, on promises that were smaller.

With 200 signers [100,000 transfers a second has held, and with 20 signers 200,000](#the-ceiling). To try for more than 100,000, raise `max_block_bytes`: 120 MiB, the most, holds 388,000 a second at 2 s. At 200,000 give signers
four cores with AVX-512 IFMA, and producers and gateways eight; a gateway took 40,000 a second in batches. The producer then sends
3.1 times the transfers' bytes, which is 800 Mbit/s, and twice that for a second when its turn begins. Signers near it send about twice
what they receive. Every machine needs larger TCP buffers, or a producer's first block crawls and [the network falls behind](ceiling.md):

    sysctl -w net.ipv4.tcp_rmem="4096 4194304 33554432" net.ipv4.tcp_wmem="4096 4194304 33554432"
    sysctl -w net.ipv4.tcp_slow_start_after_idle=0

A producer's pool grows with `max_block_bytes`, so give producers the memory before you raise it. The pool shrinks only at a restart.

### Half-second blocks

A network founded with `--block-interval 500ms` confirms in about a second. Across five regions at 5,000 a second, [p99 was](ceiling.md#half-second-blocks)
under 1.2 s with 40 signers, and 2.3 s through a silent producer; [with 200](#at-full-size), 1.23 and 2.4 s. The interval is in the genesis and cannot be changed later. Nothing else needs setting, and the
tests run every drill at this interval or a shorter one. It costs:

- Four times the votes, certificates, fsyncs and heads. Heads are kept for good, and a node that traces them takes four times as long.
- Little room. Signing takes about 0.4 s across the world and one height is signed at a time, so slower signers or disks delay every block,
  and a shorter interval gains nothing there.
- Stricter gateways. They complain of a wait of 2 s, where they would allow 3.5 s.

## What each drill does, and what it measured

All these figures are from before the fixes that followed commit 59b8f94. [Some of those fixes cost time](#which-version-was-measured), above all after an outage or a restart of every node.

Single runs of commit 7741a2f, with 7 signers, 3 producers, 2 gateways, 2 s blocks and 20 s base blocks, on 18 cores of a busy machine,
up to six at once. The figures of `reorg`, `equivocation` and `junk-flood` are from second runs, alone; [the first missed targets](#worse-runs).
Every audit was clean, and every transfer was confirmed. Of several scenes the worst is given; targets are in brackets.

At 5,000 transfers and 20,000 reads a second:

| Drill | Does | Figures |
|---|---|---|
| `calm` | No fault, for a minute. | p99 2.16 s (2.5); 20 µs of a signer's CPU a transfer |
| `reorg` | A 3-deep reorg, and another as soon as its blocks are anchored again. | 279,604 and then 140,589 transfers adopted, each time in about 4 s; anchored again in 24 s; longest gap 2.03 s; p99 2.06 s (2.8) |
| `equivocation` | Two versions of a block: across partitions of 50/50 (30 s) and 55/45, then 50/50 and 75/25 with none. Nothing is signed in a partition, and every gateway shows the evidence. | resumed in 1.2 s (5); backlog gone in 5.6 s (15); with no partition, gap 2.4 s (5); a gateway's memory 704 MiB |

At 1,000 transfers and 1,000 reads a second:

| Drill | Does | Figures |
|---|---|---|
| `silent-producer` | Silent, with and without base blocks; killed; frozen and woken. | gap 3.1 s (5); p99 3.0 s (6) |
| `late-commit` | Commitments land late, extending a live producer's tenure and then a dead one's. | gap 2.1 s (5) |
| `withhold` | Two base blocks come at once; again with a silent producer. | gap 3.0 s (5) |
| `split-base` | Signers see two base tips, 50/50 and 30/70; again with a dead producer. | gap 2.1 s (3), or 3.0 s with the dead producer (5) |
| `bad-block` | An overdraft, a bad signature, a bad root, and a block that leaves out orphaned ones. | gap 3.1 s (5) |
| `censor` | One sender is left out, and no base block comes. | confirmed in 12.0 s (20) |
| `lying-signers` | 39% back both versions across a partition; 30% send bad votes and relays, also beside a silent producer. | no fork; at 30%, gap 2.0 s (3), or 3.1 s with the silence (5) |
| `no-quorum` | Four signers with 29.5% are killed, then two with 30.5%; partitions leave 70.5%, then 69%. | resumed 0.5 s after the restart (8), 0.6 s after healing (5) |
| `power-loss` | Each role, the base chain, and then every node, at each step of signing. | resumed in 0.9 s (8) |
| `wipe`, `restore` | Each role returns with an empty or an old disk. None answers before catching up; a signer that lost its votes sits out. | back in 1.9 s (20); gap 2.8 s (5) |
| `corrupt` | Each role returns with damaged files; each stops cleanly on a full disk. | back in 0.9 s (20); gap 2.7 s (5) |
| `rolling-restart` | Every node in turn is asked to stop, and started. | gap 2.1 s (5); p99 2.1 s (8) |
| `junk-flood` | Junk at twice the honest rate; then 655,355 future nonces at one gateway. | honest p99 2.0 s (4); 134,328 `overloaded`; that gateway's memory 742 MiB |
| `mixed` | Two minutes of overlapping faults drawn from `--seed`. | seed 20419: 23 faults; longest stall with none in force 2.0 s (8) |

The chains in these runs are short and have 10,000 accounts, so "back in" says nothing of a large state. `signer-change` and
`long-range` break signers' keys and sets ([changing signers](../docs/operate/change-signers.md)); `bitcoin` runs on [a real node](../docs/operate/bitcoin.md).

Single runs of commit 069cec9, at 1,000 transfers and 4,000 reads a second, on a shared, busy machine. Both audits were clean, and every transfer was confirmed.

| Drill | Does | Figures |
|---|---|---|
| `settings-change` | The acting producer leaves out its own removal; its successor is removed too; prices rise and fall with transfers pending. | 2 blocks without the change; gap 2.04 s (5); p99 2.02 s (6) |
| `upgrade` | Every node but one signer is upgraded in turn; the rule version changes; that signer stops, and is then upgraded. | gap 2.04 s (5); p99 2.03 s (6) |

With 24 signers, so that only some are tellers, on 7741a2f at 1,000 and 1,000:

| Drill | Figures |
|---|---|
| `equivocation` | resumed in 1.7 s (5); backlog gone in 4.3 s (15); with no partition, gap 2.5 s (5) |
| `lying-signers` | no fork; at 30%, gap 2.1 s (3), or 3.1 s with the silence (5) |
| `power-loss` | resumed in 1.3 s (8) |
| `mixed` | seed 20420: 23 faults; longest stall with none in force 2.1 s (8) |

These drills came later, and their figures are of the commits that they or their links name:

| Drill | Does | Figures |
|---|---|---|
| `stalling-producer`, `squatting-producer`, `throttling-producer` | A producer that signs nothing false leads when the load begins, and attacks; then with 30% of the weight and a listed gateway helping; then through elections, or limping. On 2cdab92's rules, 8 signers in five regions, 500 a second. | p99 4.3, 5.0 and 5.9 s (8); for the rest of the tenure, and limping, 3.1 s (4) |
| `held-election` | A standing producer, with 30% of the weight and a listed gateway, holds two elections back, leaves every transfer out, and opens each election just as an honest turn is about to propose. 12 signers in five regions, 500 a second. | p99 5.9 s (8) |
| `slow-serving-producer` | A producer makes every node fetch its blocks. It serves one slowly to all; then pads one with ten seconds' load and serves only a bare quorum; then does that with 30% of the weight and a listed gateway helping. 8 signers in five regions, 5,000 a second, no reads. | p99 4.1, 4.2 and 4.5 s (8) |
| `mute-relays` | At peak, among 42 signers in five regions: 30% of the weight stays connected, relays nothing and votes for nothing. It is the lightest, the heaviest, and then by region. | p99 2.78, 2.53 and 2.50 s (3.6), where calm was 2.42 |
| `slow-signers` | At peak: 28% of the weight is dead, and 15% that every quorum needs has 300 ms more delay and 2% loss, through elections. | [at full size](#at-full-size) |
| `bought-ranking` | Eight outsiders win every election, and squat, throttle, stall and freeze. The same network. | p99 4.5 s (8) |
| `archive-gap` | A gateway comes back with an empty disk and bucket while the only other is frozen, after signers have dropped the first blocks. It raises `history_gap`, fills the gap from the other's bucket, and alone serves every receipt. | 078240d, with 250 ms blocks: 51,000 receipts; p99 2.2 s with both gateways hit |
| `lost-segment` | Both buckets come back without their newest segments, and both gateways' disks are lost. Archiving and pruning must go on. The hole is declared lost, the disks are lost again, and a shop's `Incoming` and statement must report the hole and nothing worse. Then a copy turns up in one bucket, and both gateways must serve everything. | |
| `lost-gateways` | Every gateway's disk is erased, and they stay away for two snapshots. History comes back from a real S3 server, which then hangs for a while. Every gateway must serve every block, whole by its signed header. One that has the first blocks only in the bucket must give every transfer's receipt, and the others one in 32. | 078240d, with 250 ms blocks: back in 1.0 s; 98,368 receipts; p99 0.9 s while the bucket hung, on a machine that stalled for 0.3 s |
| `abuse` | Thirteen attacks on a gateway's API, over TLS: each for 6 s, then all together with attacks between nodes, and all that again through HAProxy. The honest wallets share one carrier's address, with a weight of 1. Parked waits come from inside the carrier and from 1,000 addresses, and replayed TLS hellos from inside it and from 100. A newcomer on fresh connections must be served at its first try. `quillway abuse` plays the attacks by hand, or from another machine. | [see the journal](wallets-that-share-an-address.md#the-drill) |
| `intruders` | 428 non-members' keys send junk batches and forged certificates, ask for all history and crowd the links; a gateway restarts among them; then a listed gateway's key does the same. Then strangers leave replies unfinished, and a wiped signer must find a snapshot among strangers that say they have none. `quillway intrude` plays the strangers by hand, and with `--remote` from another machine. | 7 signers, 2,000 a second, no reads: p99 2.0 to 2.2 s (2.8) |
| `twins` | In five regions, wallets send rival transfers to two gateways in every block, to make one complain of an honest producer. | [see the journal](owed-and-spare.md#measured) |
| `overload` | With small blocks: a step to two thirds of what they hold, then four and ten times as much; a producer that includes only what it owes; and three attacks on [the promise](../docs/protocol/floods.md#what-a-producer-owes). Wallets with no weight pay throughout, and so does a sender that spreads its nonces over the gateways. `quillway flood` plays a flood by hand, or from another machine. | the same |
| `cut-off` | At peak: a gateway loses everyone, and then everyone but another gateway. | [see the journal](after-an-outage.md) |
| `shipped-clients` | People and services pay and read through [the Go client](../docs/testing/load.md#the-traffic) while a gateway dies, a gateway is cut off, and the producer falls silent. | [see the journal](one-request.md) |
| `long-outage` | At peak: a minute with no quorum, while every wallet waits and tries again. | the same |
| `meddlers` | 30% of the weight [mistreat their traffic](../docs/testing/devnet.md#what-a-fault-really-does) as `--seed` says: alone; while an honest node or the base chain fails; with the producer and a listed gateway; on even seeds, among the faults of `mixed`; and while an empty node catches up. | [see the journal](simulated-time.md#the-meddlers) |
| `mishaps` | A node is paused through a switch. Another switch meets the faults of `mixed`, failed syncs, hung disks and forgotten connections. Half of the weight gets old disks, and then every disk is replaced in turn. Throughout, no read with no token may be older than promised. | [see the journal](faults-that-were-lacking.md) |
| `hostile-anchors` | At 100 a second: an outsider posts true anchors among decoys, old ones again, one that skips a switch, and base blocks full of junk. | every final transfer's receipt is proven against the base chain |
| `retired-keys` | Every founder is replaced. Their keys then forge and anchor blocks below, at and above the switch, and a switch of their own, and a gateway of theirs serves the proofs. | a client that saw them retire believes none; one that met the forger first stops at the true switch; `verify` gives each verdict |
| `stopped-finality` | The founding producer is replaced by one that does not bid, and dies before the switch is anchored. An outsider buys every ranking and open place. Then nobody posts anchors. | blocks become final; the lag raises an alarm, which lifts |

### Worse runs

Three first runs of 7741a2f shared their cores with five other networks, which kept them 90% busy. Each was then timed once more, alone
and with the same seed. The promises held in all six.

| Drill | Missed | The load's own lateness, p99 |
|---|---|---|
| `reorg` | p99 15.2 s (2.8) | 12.8 s |
| `equivocation` | backlogs gone in 93 and 97 s (15), and so p99 68 and 39 s (6) in the next scenes; the load had no room for 38% of its reads | 9.9 s |
| `junk-flood` | p99 4.4 s (4) | 21 ms |

On earlier commits, at load averages of 500 to 780, a wiped gateway was back in 36 s, and a starved `calm` gave a p99 of 13.5 s and
`reorg` up to 56 s. A starved gateway recovers badly from a backlog: see [the journal](sharing-a-gateway.md#overload).
