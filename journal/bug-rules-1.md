# Old disks alone forked the chain

**How it showed.** Signer D was down while A, B and C confirmed a block. All three were killed, and B and C came back on images that were seconds old, beside D.
They signed a second block at that height, and two gateways confirmed different blocks. Nobody lied.

**Cause.** `recover` believed a quorum's answers even when all of that quorum had just started, and had only their disks to go by.

**Fix.** An answer says whether its sender is still starting. Every node that starts, producers too, also needs a witness (`internal/tenure/witness.go`): active signers
with over 30%, or every signer, or every listed gateway. A signer is held to the latest lock that it was told of. `accept-lost-votes --without-witness` releases a signer;
without that flag the command does not. The doctor and the alarm `start_blocked` say when the chain waits for operators.

**Tests.** `internal/node/olddisks_test.go` plays the accident, the guide's procedure after it, and the power cuts that must not hang. `internal/tenure/witness_test.go` has each rule.
`go test ./internal/lab/sim -run 'OldDisks|AfterRestarts' -accidents 3000` plays both kinds from seeds.

**Cost.** Nothing while over 30% of the weight stays active. After a colder start, 5 s if a signer or a listed gateway is missing. If one of each is missing, the chain waits for
either, or for operators. An answer is two bytes longer, so builds cannot be mixed. Old journals are read as before.

**Two flaws of the first fix** each let a confirmed block be replaced, on whole nodes:

- A wiped signer whose loss had been accepted counted towards "every signer", though it knew nothing. So plain `accept-lost-votes` did stand in for a witness.
  Its answer now says that it forgot. After such a start with a listed gateway missing, operators need `--without-witness`. The test is `TestAnAcceptedLossBesideOldDisksReplacesNoConfirmedBlock`.
- The 5 s for the rest ran from the quorum's answers. After a longer wait, an empty gateway that came back a moment before the signer that remembered set everyone off at once.
  The 5 s now begin again with such a late witness, which is what that start costs. The test is `TestOldDisksWaitForTheRestOnceTheFirstWitnessIsBack`.

**Still open.** A fork remains if old disks hold 40%, no more than 30% is active, every signer that remembers is away, and no listed gateway remembers. The nodes that come back then see
just what they would after a power cut that killed one signer, so any rule either forks here or hangs there. Images from before block 1 are not guarded either, and a network that lists no gateway has only the 5 s.
`TestOldDisksReplaceNoConfirmedBlockThoughTheGatewayHasAnOldDiskToo` shows it, and is expected to fail.

Two things narrow it at no cost. Standing producers are asked too, and one that answers in the 5 s holds the others until they have its blocks. And accepting lost votes does not do away with the witness.
Refusing a gateway that started on an empty disk as a witness would narrow it further, and was tried. The chain then hung in 7 of the simulator's first 5,000 seeds, with every node up:
in each, a signer had lost its votes. Such a signer could be made to say that it is there. But one mute liar would still stop a chain whose honest nodes are all up, and that looks just like the fork.
A gateway that merely lags is a true witness of all that it confirmed, and one on an old disk looks just the same.

With 50 and with 100 signers in simulated time, blocks came 0.8 s after a cold start, and within 5.7 s after one with a quarter of the weight or a gateway dead.
