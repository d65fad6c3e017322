# Replaying a seed

A drill's seed fixed its load and faults, but not the order of goroutines. Two runs of `silent-producer` with seed 1 silenced different producers, so a rare failure could take many runs to see again.

`internal/lab/replay` builds the tests on an edited copy of Go's runtime. The last block's hash, which a drill now prints, tells whether two runs were the same.

| What was fixed | Runs that agreed |
|---|---|
| `select`, equal timers, maps' seeds, preemption, the mutex's clock, `crypto/rand`, and collections only at idle moments | none of 4 (`silent-producer`) |
| Ports. A simulated network took real ones, so its genesis differed from run to run. | 2 of 4 (`orders`) |
| The simulated sockets of a killed host closed in the order of a map of pointers | 5 of 6 |
| The children of a context likewise | 4 of 6, with the same two outcomes as before |

**Replay is not exact yet.** `orders` with seed 1 has two outcomes, and no third in 12 runs. They part at one instant of simulated time, where the load's HTTP/2 reader and a node's loop run in the other order.
The collector is not the cause, since runs with none parted too. The context's children were a wrong guess; that edit stays, since their order does follow addresses. Another map of pointers is the likeliest cause.

The first failure that it replayed, three times in four, was the drill's own: it took a `Reconcile` that a crash had cut short for an error.

The ordinary tests do not use this runtime. It needs a second build of everything, about five minutes of a core, and different orders on each run find more bugs. So a failure of an ordinary run must be found again, by seeds, under `replay`.
