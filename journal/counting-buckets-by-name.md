# A cold start counts buckets by their names

**The problem.** The rules counted gateways. A shared bucket thus counted twice, which replaced a confirmed block ([coldstart-4](bugs/bug-e266838b-coldstart-4.md)) or stopped the chain ([coldstart-2](bugs/bug-e266838b-coldstart-2.md)).

A bucket already had a random name, which each gateway replaced as it started, so that a copy gets a name of its own. But a cold start keeps answers for minutes, while gateways start one by one. Two answers could then give two names for one bucket.

## Options

All were reasoned through, and only the last was built.

1. **Let the settings say who shares.** That needs a new rule version, and can be wrong.
2. **Compare addresses.** One bucket may have two, and `/mnt/history` on two machines is two buckets.
3. **A name that never changes.** A copy, which is how a new keeper begins, would count as its original for good.
4. **Each gateway leaves a mark, and lists the others'.** That needs writes, and a restore works from buckets that are full or read-only.
5. **Give the old name and the new.** A third gateway that starts in between breaks the chain of names.
6. **Rename only once the gateway has caught up.** Chosen. No gateway has caught up during a cold start, so the name stands still just when it is counted. A fresh copy counts as its original until then, which is right: it has witnessed nothing.

The name takes a new frame, sent before the old one, which e266838b ignores. A gateway of that release gives no name, and counts by itself as it did.

**Cost.** One more frame in each answer. A keeper that has caught up vouches for nothing for 3 s, and begins its check of sizes again.
