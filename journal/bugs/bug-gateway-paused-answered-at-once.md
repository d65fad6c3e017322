# A gateway that had been paused answered from before the pause

**Found by** a tester of the last fixes, on real processes.

**How it showed.** One gateway was paused with SIGSTOP while payments went through another. The requests had no token, and came as it woke.

- After a pause of 11 s or more, it said `pending` for a final transfer that was sent again, and `confirmed` in a look-up of another. Its status had height 32 where the chain had 54. These replies had `Quillway-Current: false`.
- After any pause, it refused a new payment as `insufficient_funds`, though the account had been paid meanwhile. That reply had no such warning.

**Cause.** A gateway that nobody has vouched for in 8 s counts as stalled, and [did not wait for the signers](bug-gateway-resumed-snapshot.md). One that has only slept looks the same until they answer.
The refusal did wait for them, and the gateway caught up. But it then withdrew the refusal only if one of the new blocks held that very transfer.

**Fix.** A gateway that is neither current nor cut off waits for the signers, for up to 1.5 s from the request's start. A transfer that was refused for its funds, nonce, fee or the reserve is judged again if blocks have come by the time they vouch.
That now happens before the client's own wait, so a payment that is then accepted waits for its block as usual.

**Test.** `TestAGatewayThatWasPausedHearsTheSignersBeforeItSaysPendingOrGivesAStatus` and `TestAGatewayThatWasPausedTakesAPaymentWhoseFundsCameMeanwhile`.

**Cost.** At a gateway that gets blocks but hears no signers, those replies take 1.5 s for as long as that lasts, and not only for the first 8 s. A refused transfer's signature is checked twice if a block comes during its request.

**A longer pause.** The same tester paused a gateway for 60 s under load. It then needed more than 1.5 s to catch up, and so still refused a final payment for lack of funds, though the signers had told it that it lacked blocks.
Such a refusal, and a reply that would be `pending`, now become `behind`. A gateway that is cut off still says `pending`, with that reason. The test is `TestAGatewayThatIsStillCatchingUpNeitherRefusesATransferForFundsNorCallsItPending`.
A new payment at a gateway that is over 1.5 s behind the signers can therefore get `behind`, though it has been passed on. Sending it again is safe.
