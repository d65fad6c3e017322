# The last full-size runs before 72e50e95

Their raw results and their account were on a branch that was lost. [The performance page](later-measurements.md#at-full-size) has the figures of the summary that was written on the day. That summary also says:

- The machines were slower than those of [the run before](a-country-again.md), and had no IFMA.
- The first run began before every signer was up, since `bench/country start` does not wait for them all. It gave the worse figures for calm, restarts and the stalling producer.
- In the stalling scene, nodes logged 91 times that chunks did not add up, which was new. Carrying streams over (d9d290cd) is [the suspect](holding-the-ceiling.md).
- One audit gave up on replies that ended early, for no known cause, and passed on a rerun.
- At 250,000 a second across regions, 40 signers with IFMA held the rate in three runs of four, with a p99 of 3.98, 4.35 and 4.8 s. Without IFMA they reached 234,000, and 200 signers reached 170,000.
