# A load that keeps to its plan, and an audit that does not wait

**The problem.** Four scenes at full size measured the load and not the network: it ran up to 78 s late. Audits of quick blocks took so long that most runs had none.

The figures are from a model's study of e266838b on 32 cores, and were not measured again here. They are for `bench/quick partition --seconds 26` with 30 signers.

| Change | The load's lateness, s | Longest wait, s |
|---|---|---|
| None | 22.7, 15.5 | 37.0, 18.3 |
| Four times the threads, since late wallets ask for statuses | 9.3, 7.4 | 18.8, 20.8 |
| And the nodes run at a lower priority than the load | 0.05, 0.02 | 15.9, 13.1 |

The last row had a quieter host. All of this gain is the measure's, and none is the nodes'. A load that begins over 100 ms late at the 99th percentile now calls its run `void`.

**The audit** read each block with no token, so the gateway first asked the signers: 95 to 210 ms, against 1 ms. It now sends a token of the block's height. On four cores, 849 blocks took 56 s before, and 3,015 took 29 s after.
