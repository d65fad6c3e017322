# A liar that raised its false token with each reply ended a client's reads

**Found by** a tester of the clients' fixes, on real processes.

**How it showed.** A client had a lying gateway and an honest one. The liar's replies had only a token from the future. Go and TypeScript behaved alike.

- If the liar raised the token by one each time, the honest gateway refused reads for good.
- If a stream's first reply brought the token, the stream never opened, even if the token stayed the same.
- If the client also followed incoming payments, it took the same false work again as soon as it had given it up. Each time it [waited for finality](bug-gateway-lost-base-node.md) anew.

**Cause.** A client [gives up](bug-clients-12.md) a token that is 10 s old, and it kept whatever had come since. Each lap of a call asks the liar again, so something newer had always come.
A stream tested only the token that it had when it began. And the client did not remember that it had been lied to.

**Fix.** A height or work that proves false goes with all that has been added to it. A stream is not held to a token that came after it began, once the gateway has passed the test.
Once work has proved false at a gateway, later work is given up there after 10 s, unless that would take back an `anchored` or `final`.

**Test.** `TestALiarThatRepeatsOrRaisesItsTokenEndsNoReadAndNoStream`, the end of `TestATokensWorkIsGivenUpExactlyWhenAYoungerBlockIsFinal`, and their twins in `replies.test.ts`.

**A token that stays a little ahead.** Another tester's liar named a block three ahead of the true one. Each token had come true by the time that it was tested, and a newer false one had taken its place, so reads still never ended.
A gateway that has passed the test is now sent only what the client held when the call began. The tests are `TestALiarThatKeepsItsTokenALittleAheadEndsNoReadAndNoStream`, with its twin, and `TestACallIsHeldToAllThatWasShownBeforeItBegan`.

**A token that falls.** That fix brought a bug, which a tester of the fixes found on real processes. A stream had come to doubt only the token that it began with. If another call gave that one up first, and the liar then
put in a lower false one, the stream was refused for ever. A stream again tests the token that was refused, as other calls do.
That alone left some streams hanging, so a call that is 10 s old also drops the height that it began with once a current gateway lacks it. The tests are `TestALiarThatLowersItsTokenEndsNoStream` and its twin.
Another tester found that falling work still held a busy client's stream, once for over 90 s. Such a call now drops its work too, if the client has already caught a lie about work at that gateway: `TestALiarThatLowersItsWorkHoldsNoStreamOfABusyClient` and its twin.

**Cost.** A liar that is still asked can cost 10 s again and again. A client that has been lied to may give up true work along with the false, and then be shown an older base tip. The liar could have shown it one anyway.
