# Drills that cannot pass by accident

**The problem.** A drill has three kinds of outcome, and mixing them makes it either flaky or toothless: its fault may not have
taken place, a promise may be broken, or the machine may be slow. So a script `Prove`s the first, `Require`s the second, and only
reports the third, beside the longest that the drill's own process overslept and the longest fsync.

**Scripts wait for conditions.** A fault lasts until what it was meant to provoke has been seen: a hand-off, evidence, a node back
at the tip. The same script then serves 100 ms blocks and 2 s blocks. One that aims at the acting producer first halts the base
chain, or an ordinary change of tenure would pass for a hand-off.

**Finality is hurried.** Six base blocks take two minutes. Once the load has ended, the drill has one mined every half second.

**Power loss in the middle of signing** is aimed by the clock, with the signers slowed so that a step lasts 150 ms. The proof is a
block that was sealed before the loss and signed after it. With 2 s blocks, two rounds of three gave one.

**Weights are chosen.** Seven equal signers cannot make 39%. Each drill deals its signers round a few groups of fixed weight.

## What I got wrong

- The first finality check asked for the last block that the drill's own polling had seen, and failed three drills of eighteen:
  the load had heard of one more. It now asks the gateways.
- Scenes followed each other as soon as their 30 s were over, so the last transfers of one were caught in the next fault. That made
  a p99 of 10.8 s out of one of 2.1 s, and blamed a 28.6 s backlog on a partition that had another on its heels.
- At peak load with 20,000 reads a second on an oversubscribed machine, the load itself fell 22 to 47 s behind. Goroutine dumps showed
  thousands queued at the history's lock and the connection pools', so I moved compression out from under the one and gave the other
  a path without a lock. Side by side with the old code, the load's own lateness (p99) was 2,550 ms against 2,513. The queues were
  a symptom of too little processor time, and the change was dropped.
