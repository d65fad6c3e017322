# Measuring the wait through half-working faults

## The problem

A p99 at 30,000 a second hides 300 payments a second, and the lab's faults were mostly clean: a node was dead, frozen or wholly cut off. The load also paid nothing for moving to a far gateway, and paused for a second, which is twenty quick blocks.

## What was chosen

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How are late seconds counted? | Exactly, as each record is tallied | From the seconds' histograms | Those are up to 1% high, which matters at the limit. The sum is rounded up, so 0 means that nothing was late. |
| Where is a near wallet? | In the region of the gateway that it tries first | No distance at all, as before | To move on must cost the round trip. It moves to the next nearest. |
| How is a node starved? | `SIGSTOP` and `SIGCONT` in turn, counted, so that it overlaps with `pause` | A `pause` for each beat | That takes the devnet's lock, whose holder may be waiting for the frozen node. |
| What is a full disk? | `fill_disk` keeps count of blocks | `full_disk warns=true` | That fails even a write over old bytes, and gives back nothing that is deleted. |
| Does `load` send refs by default? | No; `bench/quick` asks for them | Yes, which was tried | Scripts that read its transfers know only the plain form. |
| Does bare load ask a second gateway? | With `--shipped-retries`, as the clients do | Only after a timeout | A frozen gateway would cost 8 s that no real wallet waits. |

## A signer on a full disk

A signer exits under `full_disk warns=true`. Under `fill_disk`, with 0, 0, 1 and 100 MiB left, none of four did, on real processes with 250 ms blocks. So that fault was harsher than a disk. A write that is under way as the last block goes can still fail, and the signer then stops, as it should.

## Where the load is still kinder than wallets

Bare wallets send a token with a payment, and the shipped ones do not. They also learn together that a gateway is dead. `--shipped-clients` has neither kindness. `bench/quick` has no row for a rollback, a wrong clock or a search.
