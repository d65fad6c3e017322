# On a slow link, the operators' commands could miss the newest switches

**Found by** reading the code, and then shown in simulated time.

**How it showed.** One gateway was cut off before a switch. The other's longer list took 10 s to arrive. `NewestSwitches` gave the old list, with no error, and `quillway signers` and `settings` rest on it.

**Cause.** Each gateway had one try of 4 s, and its failure was dropped.

**Fix.** A reply that has begun gets twice the time at each try, as in any other call. A gateway that is left out is reported to `OnError`, which the commands print. TypeScript and Python have no such call.

**Test.** `TestTheNewestSwitchesGetThroughASlowLinkAndADripStopsNothing`.

**Cost.** A gateway that drips its reply can take half of a command's timeout, where it took 4 s.
