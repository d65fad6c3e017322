# Anchors that an outsider posts

Anyone may post on the base chain, and chooses every byte of the transaction. Four things followed from that. Figures are single
runs on a shared, busy machine.

## Two readers of one transaction

Nodes read the first output; receipts took the first bytes that looked like the anchor. A true anchor with its first 43 bytes
repeated in an input was valid for nodes and gave receipts that never verified: 12 to 16 blocks of about 30, on btcd. Now
`ledger.CarriedOp` is the only reader in Go. The TypeScript one is held to it on every one-byte change of five transactions, and it
to btcd's parser by a fuzzer. The same attack then spoiled 0 of 43 blocks.

## An anchor that skips a switch

A certificate does not name its signer set, so when two sets share keys the new one's votes can be counted as the old one's. Nodes
accepted such an anchor under the old set, and receipts checked it under the new. A change of settings keeps every key, so this would
have become the usual case.

| Option | For | Against |
|---|---|---|
| Put the epoch in what is signed | Such an anchor is plain junk. | It changes every vote, the guard and evidence. Two signatures at one height would no longer always convict by themselves. |
| Ask the anchored head which epoch it is in | No format changes: `next_signers` already says so, with the switch if there is one. | Dismissing such an anchor takes its head, so nodes must keep a link for it. |

Only the second was built (`Head.SignersAfter`). A receipt can still name an older set with the same keys than the one that signed
its block. That proves no less: it takes 70% of that set, and an honest signer signs only a decided block.

## Six headers that link to nothing

They took 11 ms to mine, and `verify` said final. Demanding more work would not help on the simulator, and on Bitcoin would only set a
price. So a receipt's work is no longer looked at, and its headers count only if the verifier's own base node, header file or
checkpoint has them. A client with none refuses to wait for `final`, since a caller would take a quiet return for proof.

That left `easiest_bits` with one job, bounding what a lying base node can feed a follower, and as a fixed floor it would have stopped
every node when Bitcoin's difficulty fell. A block may now be easier than the floor exactly as fast as Bitcoin can retarget.

## Junk

Refuting an anchor with a real signature of something else takes a pairing, 1.3 ms, and every node that ever starts repeats it.
We had held that nothing could be done, because a cap lets junk crowd out the real anchor. That is true only of a cap that treats
all alike.

| Weighed | Why not |
|---|---|
| Check junk in batches | A batch shows that all are true, never that all are false. |
| Check only anchors whose heads some peer has | A forger who is a new node's only peer would withhold the honest ones. |
| Count only the highest burns | Whoever burns more stops finality. |
| Count only producers' anchors | A bought ranking could stop finality, with no way round. |

So each ranked or founding producer has one place in a base block, which its ed25519 signature claims, and four go to the highest
burns. The rest are not even stored.

| 36,600 junk anchors in eight base blocks | Before | After |
|---|---|---|
| An empty gateway's start, in processor time (0.1 s with none) | 42 s | 0.75 s |
| Finality meanwhile | stopped | went on |

One junk anchor now costs 5 µs to read, or 42 µs if it names a producer, which is what a junk commitment always cost
(`BenchmarkJunk`). **What is left:** the four open places cost a pairing each, so someone who pays for them in every base block for a
year adds about 270 s to a start.

## Places for those who stand now

Those places were wrong twice. Once the founders had retired, an outsider who bought the ranking and the open places stopped finality for
40 base blocks, with no alarm. And each of his eight ranked keys had a place, so twelve junk anchors counted where we had said four.

We had used the ranking and the genesis because a base block can be parsed with nothing else. But the rule only has to be the same
for every node, and every node knows the head of the last valid anchor, whether it came by heads or by links.

| Weighed | Why not |
|---|---|
| Places for the producers standing at the node's tip | Nodes at different heights would count different anchors. |
| Places for those standing after the last valid anchor, and no more | A successor has no place until its switch is anchored, and those it replaces may be dead or hostile. |
| More open places as the lag grows | It only raises the outsider's price. |
| Open to every signed anchor after six base blocks with no valid one | A hostile standing producer anchors one old block in every five base blocks, and the lag never shows. |

So standing producers have places, and every signed anchor counts while finality lags, by base blocks or by the anchored block's date.
The price is that package `base` now stores every key's newest anchor, as it always stored every commitment, and that junk in a
lagging base block costs a pairing each. Drill `stopped-finality` plays the attack.
