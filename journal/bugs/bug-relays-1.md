# After an outage that left no backlog, a censor kept its turn for 16 s

**Id:** relays-1. It came with cc9901cc, and was never released.

**Found by** a model that tested the change and wrote none of it.

**How it showed.** With quick blocks, two of four signers were down for 32 s, and nobody paid. Six seconds after blocks resumed, the producer left one sender out, while blocks carried one gateway's promise. It kept its turn for 16 s. With no outage, or with e266838b, that was 1.4 s.

**The cause.** [The ceiling after an outage](../starved-nodes-and-turns.md) went by the outage's length alone. It silenced a gateway that never had a backlog.

**The fix.** A gateway's ceiling needs a backlog that leaving transfers out cannot make (`followAftermath` in `internal/tenure/aftermath.go`).

| At the gateway | The ceiling begins at |
|---|---|
| Transfers waited in the outage | Their wait as it ended |
| Within 8 s, more has come than the promised rate and a second's burst (`Outbox.IsWithinPromise`) | The outage's length |
| Neither, or it has since been calm and within its promise | The usual limit |

**What we did not choose.** Ending the aftermath after 8 s of calm would not have helped, since this censor began after 6 s. Any shorter time loses the wallets that come back later, and still shelters a censor that begins at once. A long wait cannot be the sign of a backlog, since a censor causes one.

**The cost.** A gateway that comes back empty and stays within its promise holds the producer to the usual limit, even while other gateways drain. All that it holds is owed, and goes first. We did not measure that at full size.

A gateway cannot tell returning wallets from a producer's accomplice that floods it in those 8 s. That backlog is real, and falls under the known issue of a censor that takes one over.

**The tests.** `TestAnOutageExcusesOnlyTheBacklogThatItLeft` and `TestABacklogWithinThePromiseGetsTheCeilingOfItsOwnAge` in `internal/tenure`, and `TestOnlyWalletsCanPutAGatewayBeyondItsPromise` in `internal/pool`.
