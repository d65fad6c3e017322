# A cold start waits for everyone

**The problem.** [The first fix for old disks](bugs/bug-rules-1.md) let a cold start go on with every signer *or* every listed gateway. So old disks on 40% of the weight and on the gateway replaced a confirmed block,
while the one signer that remembered it was away. That page proved that no rule could refuse this and also go on after a power cut that kills one signer. The proof holds, but its conclusion was wrong: time must give way.

**Chosen.** Unless active signers with over 30% answer, a node waits for every signer and listed gateway, or for its operator.
`TestOldDisksReplaceNoConfirmedBlockThoughTheGatewayHasAnOldDiskToo` was expected to fail, and now passes. The simulator plays the general case in `TestOldDisksNeverReplaceABlockThatAnyMemberRemembers`.

A reply from an empty disk counts, since nobody stands in for anyone else any more. That removed three mechanisms: the flag `forgot` in an answer, the mark that `init` gave a new gateway, and a gateway's notion of being no witness.

## What the plain rule got wrong

The rule alone is a few lines, and failed 20 tests. Most only started a chain with a member missing. These needed more:

| Flaw | Remedy |
|---|---|
| A signer that gave up on a liar's lock started again from nothing. So a liar could put a running network into a cold start, and then stay mute. | The signer asks a quorum again, demands no witness, and stays one for others. It tells them of the lock meanwhile, unless they are giving up too. |
| A dead gateway held up the block that would unlist it, once a full signer had restarted. | A signer that holds an approved change waits for the gateways on its list. Approval takes 70%, which is more than ending the wait takes. |
| Liars that vote but answer nobody could have a new set begin with a cold start. | A change of signers waits until a quorum of the new set has had its witnesses. |
| The first draft kept the old rule before block 1, where images from before the first start could still fork. | A founding waits for everyone too. |

## The way out

`accept-lost-votes --without-witness` needs a restart, and saves its consent on the disk. `signer stop-waiting` works on a running signer, and ends only the wait that has begun.
It goes through a file in `votes`, because the admin address asks for no password. The setting `stop_waiting_after` does the same by itself. It is off, because after that time it brings the fork back.

## Cost

These are from the drill `any-size` in simulated time, one run, with every node losing power.

| Who comes back | Blocks go on after | Before |
|---|---|---|
| Everyone | 0.8 s, against a target of 8 s | 0.8 s |
| All but a quarter of the weight | Never by themselves; 6.0 s if operators run the command at once | 5.7 s, with no operator |

The earlier figures are those of the first fix, with 50 and 100 signers. A cold start with a standing producer away now takes 5 s more.
The second row breaks the promises D1 and D2. A query, an answer and a condition have new layouts, so the peers' protocol is now `quillway/5`.

## Resumed memory

The first attempt sent a signer through a whole start when its clock jumped, and hung beside one dead signer and one dead gateway. Now a signer asks a quorum again and waits 5 s, but demands no witness.
That outlasts the cut of 4 s that had forked real processes, though that run was not repeated. It does so when the wall clock and the monotonic one part by over 1.5 s, which lets a leap second pass, or when the counter in `/dev/vmclock0` changes.

The check comes before every step of the rules. `BenchmarkResumed` gave 28 to 33 ns for the clocks, and 1.0 µs with a plain file in place of the device, in three runs. No real hypervisor was tried.
A step of the clocks on over 30% of the weight now stops blocks for 5 s.

A machine with no counter still votes until its clock is set, and a longer cut still hides the rest. `TestASignerThatIsResumedWithItsMemorySignsNoSecondBlock` stays, and is expected to fail.

## What is left

If every signer and listed gateway that had a block is rolled back or emptied, nobody can tell. The same holds if operators end the wait for the last one, or unlist it.
A gateway that returns with the replaced block then stops: see `TestAGatewayThatIsFarBehindStopsAfterAFork`.
