# A signer that is behind

**The problem.** With the heaviest 30% frozen, every other signer is needed. [At full size](where-the-time-goes.md) seven starved ones were 4 to 6 s behind at that moment, and the p99 was 28 s. A signer that was behind spent as much on a transfer as one that voted, since the rules and the replay both worked on the same blocks. It checked most signatures twice, and fetched what it had been sent.

**The limit** is about 5 µs for a transfer, from the calm profile: receive it, hash it, execute it, find the state root and write it.

## What it does now

1. **It hears at once that it is behind.** Under a window the producer sends every node each head and each certificate. The syncer keeps those, and begins a replay when it lacks three in a row. It asks nobody for heads, and adds newer ones to the replay that is running.
2. **One owner.** Once their certificates are checked, the replay has *charge* of those heights. Assemblies only gather chunks, and the loop keeps votes and certificates from the rules, to which that is a slow link. Later blocks wait too, since none can be locked on before these.
3. **Bodies come from the stream** if its chunks are here, or are in the relay's waiting room. Only the rest is fetched.
4. **Signers and producers skip the transfers' signatures.** See below.
5. **Up to eight blocks share two syncs,** and are executed from memory. Before, each was written, read back, hashed again and committed alone.
6. **The charge ends with the last block's execution,** before its sync. The rules then get what was kept for them, and three blocks' time before another replay may begin. Without that a slow disk would never leave the replay.
7. **A signer that keeps falling behind stays with the replay,** if it had to fetch nothing, for 1 s and then up to 8, and follows each certificate as it comes. It leaves once none has come for two intervals, since its vote may then be needed. That costs a needed signer up to 200 ms, once.
8. **Up to seven certificates share one Miller loop.** Among 200 signers each then takes 0.64 ms, where one alone took 1.66 on the same busy machine.

## Why no promise is weaker

A certificate has 70% of the weight, and under 40% lies, so honest signers signed the block. An honest signer signs only a block that it holds, with all its ancestors. It holds one only if it has checked every signature, or has checked a certificate of it. Take the first certificate that a block ever had: no honest signer of that can have relied on an earlier one, so they checked.

The block may stay on disk after a crash, and be voted on. It is certified, so that vote decides nothing. Retired keys gain nothing, since the tracker must admit a head before its body is sent for. Certificates, links, execution and both roots are checked as ever. A node already takes a whole snapshot on a certificate's word.

Beyond the assumptions, 70% of the keys could have such a signer take a forged transfer. Wallets hear only from gateways, so **gateways still check every signature,** and stop there.

**Every certificate is checked,** though the last one's hash proves the blocks below it. Each is saved and served, and a false one would have peers take this node for a liar.
