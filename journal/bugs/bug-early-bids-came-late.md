# The early bids of a race among quick blocks came late

- **How it showed:** `TestTakesRaceTheirDeadlinesAmongBlocksInFlight` found that no exchange had won a race.
- **Cause:** the scene. One bid of each kind is meant to be early, but all were sent one after another from six blocks before the deadline. With 200 ms blocks in five regions that is 1.2 s, each request takes a round trip to the signers, and a confirmation takes 0.5 s. The exchange is sent third.
- **Fix:** in this test the early bids go 10 s before the deadline. The close and the late bids keep their heights, and each of the four outcomes must still occur. The drill `pockets` is unchanged.
