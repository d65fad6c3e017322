# A client that sent many paid batches again never got an answer to any

**Who found it.** A model that ran an overload of quick blocks for over five minutes, on four cores. After two minutes, blocks carried a fifth of what they had, and a third of a gateway's time went on looking for paid transfers on disk.

**How it showed.** One gateway shared two cores with its network. It confirmed 400,000 payments, and a minute later one client sent them all again, as 199 batches of 2,000 at once. Each was given up after 5 s, and sent again.
In 40 s no batch was answered. The last five were, once the client had stopped sending the rest.

**The cause.** A transfer that was paid over 48 s ago costs a read of the disk, about 80 µs, so such a batch takes many turns of 5 ms. After each it went to the back of its client's queue. So all the batches advanced together,
and all ran out of time together. One whose client had left then went to the *front* of the queue, and finished its piece of 1,024 for nobody. The next try began again from nothing.

**The fix.** Of a client's batches that have begun, the one with the fewest transfers left goes first, in turn with that client's other requests. One whose client has left stops at the end of its turn.
The same client now has its first answer after 1.6 s, and all 199 after 34 s. Each figure is one run. Other clients' shares are as before.

**What it did not cure.** In an overload with at most 300,000 transfers open, blocks carried 43,000 a second with the fix and without. Few of those batches were old enough.

**The test.** `TestLongWorkThatThereIsTimeForIsFinishedBeforeItsClientGivesUp`.
