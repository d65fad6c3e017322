# Bugs that tests, drills, the simulator and the audit found

- **Lost heads with two switch blocks among them were never repaired.** A lost head was recognised by the one after it, and its
  certificate checked with the signers of the switch before it, so each waited for the other. Found by random damage to a chain's
  folder. Checkpoints now keep the hashes of switch blocks, which are repaired first. `TestEveryHeadCanBeRepairedThoughSwitchBlocksAreAmongThem`.
- **A link could take over 2 s to come back after a partition.** The dialler paused between rounds of connection attempts, and a
  healing could fall in the pause. An attempt now counts towards the pause. `TestLinksNoticeAPartitionAndDoNotWaitForTCPToHeal`.
- **A snapshot could be installed over an anchor that landed while it was fetched.** Only the snapshot's own head was put to the
  judge again, and an anchor of a lower, rival block says nothing about that height. Found by a test written after a planted bug
  survived. Every head on the way is now asked about. `TestAnAnchorThatLandsDuringAFetchOverrulesIt`.
- **A signer with a whole journal took its votes for lost after catching up across a switch.** It read the new tip's certificate by
  the signer set of its old tip, and so found its own bit where another signer's was. It then sat out and answered nobody; over 30%
  doing so would stop the chain for good. Simulator seeds 38 and 338, about one seed in fifty. The certificate is now read by the set
  that made it. `TestASignerThatSleptThroughSwitchesKeepsItsVotes`.
- **A signer that had slept through a switch signed a rival block.** It came back at height 1 with height 4 anchored. Retired keys
  showed it a lock certificate for another block 2, and catching up includes signing a decided block. The judge would have refused
  the commit, but the signature was out. Simulator seed 972. No vote is now cast at a height that an anchor covers.
  `TestRetiredKeysGetNoSignatureFromASleeper`.
- **A wiped gateway lost old blocks for good.** Signers had dropped them, and a devnet's gateways did not know each other, so it
  waited 10 s and settled for a snapshot; damage to the other gateway then left no copy. Found by the audit after `wipe` and
  `corrupt` on a devnet. Gateways now list each other as peers; `internal/lab/devnet/layout_test.go` checks it.
- **The chain stopped for good after 39% of liars were reformed** (in the lab, found by the drill `lying-signers`). Their hosts were
  restarted with journals that looked intact, and then met their liars' last votes in a certificate. They rightly sat out, and the other
  61% were no quorum. The devnet now discards a liar's journal in any case. `TestLiarsWhoAreNeededForAQuorumGiveUpTheirJournals`.
- **A gateway that stopped on a full disk was reported as a crash** (in the lab, found by `mixed`, seeds 2 and 4). It gives its clients a
  second to finish, and the fault ended within it. `TestANodeThatIsStillStoppingWhenItsDiskHasRoomAgainComesBack`.
- **A gateway full of waiters kept out the transfers that they waited for, and would not say that others were confirmed.** It took a
  waiter's place before it looked at a submission. Found by `equivocation` at 5,000 a second on a starved machine: all 675,092 transfers
  were in the chain, yet wallets had heard of only 186,242, after 2.1 million `overloaded` and 5.2 million timeouts. Now only the wait
  is refused. `TestAGatewayFullOfWaitersStillTakesTransfersAndTellsOfConfirmedOnes`.
- **A rival history from below a final anchor stopped the chain for good.** A certificate names a height and a hash, but no parent.
  When the real chain reached the rival's length, every node took the rival's last certificate for that of its own next block and
  waited on it; and every signer, finding its own key there, marked its votes as lost. Found by the `long-range` drill. Certificates of
  a block with another parent are now forgotten, and a signature is held against the journal only once its block has been checked.
  `TestACertificateFromAnotherHistoryNeitherStopsASignerNorLosesItsVotes`.
- **Retired keys made a gateway answer from the distant past.** It had slept through three switches and could reach only the first
  set, which denied having the anchored heads. That halted it, and a halted gateway answered without catching up: `/v1/status` even
  ignored the token. Found by the audit of the `signer-change` drill. The token now always counts, and only a rival lets a gateway serve
  before it has caught up. `TestAHaltedGatewayDoesNotAnswerATokenFromAnOlderState`,
  `TestAGatewayThatIsBehindDoesNotAnswerBecauseHeadsAreWithheld`.
- **One lying signer could slow every vote, and shut gateways out.** Members shared one queue of 1,024 messages, and strangers were
  read only when it was empty, so a flood put 1,025 messages ahead of each vote and a starting gateway's nonce was never answered.
  Found in review. A member now has 8 places, and strangers get one event in 64. `TestAFloodingSignerHardlyDelaysAnotherMember`,
  `TestAFloodingSignerCannotShutGatewaysOut`.
- **After a switch, false accusations were free, and before one, true ones could cost trust.** Each made the rules do a pairing, and
  nobody was held to blame, since it might concern a replaced vote key; a node still at epoch 0 did blame the bearer. Found in review.
  A failed charge now silences that peer's charges, and nothing else, for up to 4 s. `TestFalseAccusationsCannotKeepTheRulesBusy`,
  `TestEvidenceFromALaterEpochCostsItsBearerNoTrust`.
- **A stranger that forged and left was remembered for ever.** Its message was read after the news that it had gone. Found in review.
  `TestStrangersThatForgeAndLeaveAreForgotten`.
- **A censor's successor could be blamed for it.** The charge named the rules' turn, which changes a moment before the watchlist's.
  Found in review. It now names the block's. `TestCensoringIsNeverHeldAgainstTheCensorsSuccessor`.
- **The first block after a switch did not match its stream.** The producer stood down, took the same turn up again, and numbered its
  chunks from 0, so every node fetched the block whole. A long stall did the same by running past the last index. Found in review.
  `TestAStreamRestartsWhenItsTurnIsTakenUpAgain`, `TestALongStallDoesNotOverrunTheStream`.
- **A node that lacked the opening balances called itself caught up** (found by reading, while the founding guide was written; no
  devnet could show it, since a devnet's nodes can derive their balances). The rules know only heights, and at block 0 it had the
  right one. Its gateway answered 200 with a balance of 0 for a funded account. Until it has the accounts, a node now tells the rules
  of no anchors and passes them no message but a nonce. `TestOperatorsWhoFollowTheGuideFoundANetworkThatConfirms`.
- **One gateway could stop a client's payments for good,** by swallowing them and handing out a read token from the future, which the
  honest gateways then refused. Found by a test with a lying gateway, in both clients. Payments now go without the token.
  `TestAClient/gets_past_a_gateway_that_swallows_transfers_and_forges_tokens`.
- **The `bad-block` drill could wait for a lie that nobody could tell any more.** On a busy machine a reorg's winner was passed over
  before it proposed, as a slow one should be, and with the base chain halted no other winner came. The fault was the drill's. Found
  by repeating `make test`, and seen again in 1 of 18 runs on starved cores. It now reorgs up to five times, and still fails if no winner lies.
- **An overloaded gateway stopped following the chain for minutes.** Every request became a goroutine that was ready to run, and its node
  waited behind them. Found by a load of three times its capacity. Work is now [let in as the scheduler keeps up](gateway-overload.md).
  `TestAFloodGetsOverloadedWhileTheGatewayGoesOn`.
- **A load with 200,000 submissions open never ended** (in the lab, found by the same run). Its plan blocked, and its patience began only
  when the plan had ended. `TestALoadThatIsFullStillEndsAndCountsWhatItCouldNotSend`.
- **Wiping both gateways of a devnet lost its old blocks for good.** Signers and producers had dropped them, and one wallet never
  learnt what became of its transfer. Found by asking what one `wipe` could take from P5, and trying it. A devnet's producers now
  keep every block; a real network must keep enough copies of its own. `TestOldBlocksOutliveTheDisksOfEveryGateway`.
- **A gateway on an old disk took over a minute to come back on an overloaded machine** (`test/outside/promises 8102`, at a load average
  over 500). It answered nothing wrong, but replayed 2.5 blocks a second while the chain made about one. Each block cost two fsyncs in a
  row; I took that for the cause, and did not measure the disk. Small bodies now share one: 64 fsyncs for 60 blocks, from 120. Each head
  still has its own. `TestSmallBlocksShareTheirWritesToASlowDisk`.
- **A drill showed a p99 of 0 ms as within its target.** On two starved cores the load ran 99 s late, and ended before it had reached
  the scene's window. Such a figure is now "not measured", and a miss. `TestAWindowWithNoTransfersMissesItsTarget`.
- **Unread HTTP/2 bodies were bounded only for each connection,** at 4 MiB, and a waiting GET could keep its own for ten minutes. Found,
  like the next seven, by a review of the HTTP/2 server. That server has been [replaced](sharing-a-gateway.md), and tests named here that went
  with it are in c750059. `TestUnreadBodiesAreBoundedAcrossConnections`.
- **Waiting requests could each keep 96 KiB of URL and headers,** which is 4 GB in all. `TestLargeHeadsOfWaitingRequestsAreBounded`.
- **A frame of 13 bytes woke every reply that waited on its connection,** up to 500 goroutines that the door never saw. A hundred such
  frames woke 50 replies 4,806 times. Now only one that can write is woken. `TestCreditThatNobodyCanUseWakesNobody`.
- **Compressed headers were paid for by their size on the wire,** though each byte can stand for 4 KiB that must be checked.
  `TestHeadersArePaidForAsDecodedEvenIfTheyOpenNothing`.
- **A hundred connections that sent no bodies, or took no replies, could hold every place among the requests** for 15 or 30 s, and
  `/healthz` was then refused too. `TestStreamsThatStallInACrowdLoseTheirPlaces`, `TestProbesAreAnsweredWhenNoOtherRequestIs`.
- **A client whose window was used up got a bare reset for `overloaded`,** with no token. `TestARefusalWaitsForRoomInTheClientsWindow`.
- **A stopping gateway closed its sockets on replies not yet delivered,** so the client's next frame reset the connection.
  `TestTheLastReplyOutlivesTheConnection`.
- **curl 7.88 never saw the refusal of a large batch.** It drops a reply that is followed by the reset that RFC 9113 suggests. The rest
  of the body is now thrown away instead. `TestAReplyThatComesBeforeTheBodyIsNotFollowedByAReset`.
- **The explorer's test once waited in vain for a hand-off.** It silenced the producer just after a base block, when a tenure is
  ending anyway, and a successor that was elected is no hand-off. That cause is inferred: the failure did not come again, but the
  tenure changed under the test in 5 of 25 runs. It now lets the base tip's tenure settle first.
- **A gateway that a test had blinded could still read one base block,** because the rig cancelled its follower and did not wait for
  it. It then rightly said `anchored` where the test expected `behind`: in 6 of 2,420 runs on starved cores, and none of 2,439 with the wait.
- **The `equivocation` drill called a sound block a violation.** On a busy machine a hand-off fell between the partition and the lie, so
  the producer that reached both sides was honest, and carried votes across. The drill now checks that the liar is that producer, and
  sets the scene again if not. The test that 40% can fork failed in the same run; it has the same race, and now makes the same check.
- **btcd stopped as it started,** in two tests of one run, with the kernel's ports for outgoing connections nearly used up. Its RPC port
  was one of those, found free and then let go. Its log was lost, so the cause is inferred. The port is now below that range, and the error quotes the log.
- **`test/outside/acceptance` expected a clean audit by `--gateways` after it had made two signers lie.** The audit rightly reported their
  double signatures. A node keeps only the first proof against a liar, so the check passed unless that was of a signature. It now
  demands a clean audit before the faults, and after them exactly the accusations that the gateways hold against those liars.
- **A test of the event stream hung on a busy machine.** It passed over events until an anchor, and then waited for a tenure. A stream that
  lags sends its blocks first, so the tenure had gone by. It now reads the anchor before it makes more blocks, and its streams have a deadline.
- **A devnet that was restarted at once found its ports claimed.** The likely holder is another test's child between fork and exec, with
  a copy of the closed socket. A restart now tries for 5 s. `TestARestartOutwaitsItsLastClaim`.
- **The linter failed in a fresh clone, on a file of another checkout.** Its cache is shared by default, and that checkout had been
  deleted along with the comment that excused the finding. Each checkout now has its own cache.
- **btcd found its port taken in CI.** It drew one of 1,600 ports and checked that nobody listened yet, which another btcd that was still
  starting would pass too. A test of the mesh and three of devnets also let go of ports that they wanted back. Every port that is chosen
  before it is bound is now [claimed in one way](devnet-faults.md#ports). `TestTwoClaimsNeverShareAPort`, `TestKeptPortsAreNotGivenToAnother`.
- **On starved cores a flood got up to 558 handlers past the door,** where its test allows 250. There were two leaks, and I had dismissed
  each because closing it alone did not help. A new worker let one ticket in without waiting its turn, and handlers parked where the
  collector starts were not counted as ready to run. Requests now also need [a place](gateway-overload.md#places). `TestParkedHandlersDoNotLetAFloodIn`.
- **A lying signer could go unconvicted for ever** (in the lab). It sent each peer a true, a forged and a double vote in turn, and a node
  that catches a forgery stops listening. So the keys decided whether anyone heard a double vote first. One run of
  `TestBlocksFlowBesideLyingSigners` failed, and 2 of 4 with every peer in step. One peer is now sent only double votes.
- **Two drills proved less than they could.** The 39% scene of `lying-signers` did not check that the liar was the producer that reached
  both sides, and its accomplices could lose their audience by forging before the lie. `bad-block` tried another reorg even when the winner
  had made an honest block, as one did that led before it had read the new fork. Such a liar now waits, and an honest block fails the drill.
- **The test that 40% can fork could not set its scene again.** It waited for the liars' hosts to be ready, and they rightly sit out.
  Found by freezing nodes at random for up to 2 s. Each setting now has a new devnet.
- **`junk-flood` took a busy gateway for a failure.** On starved cores the door turned a whole batch away, in 2 of 2 runs. It is now sent again,
  and the door's own count must account for each refusal.
- **Over HTTP/1.1, a large request that was refused got a broken pipe and not `overloaded`.** The gateway closed the connection on a body that
  was still coming. `junk-flood` found it in a `make test` on two cores, and was at first wrongly taught to put up with it. The gateway
  now reads the body first, and a broken connection fails the drill again. `TestALargeRequestIsToldThatItIsRefused`.
- **One lost request to the base chain ended an audit,** with 24 drills on four cores. `TestABaseChainThatHangsUpOnceIsAskedAgain`.
- **Races found by reading the tests, and not seen to fail.** Drills took a gateway's word for the halted base tip, and waited on a lie's first
  victim though it passes on at a hand-off. A hand-off could come before a censor saw its transfer. Clients that gave up on a reply after 1 s
  used up the posts that their tests count. Every test built btcd for itself, and could start it while another was writing it.
- **A client's test asked a gateway for a block that only the other had yet,** in 1 of 10 runs with nodes frozen at random. That cause is
  inferred: its proxies all stand before the first gateway. It now waits for that one.
- **Every restart checked a certificate for each anchor since the genesis,** which `BenchmarkAge` put at 6.7 s on a chain a month old.
  Final rulings are now [kept](coming-back.md#a-restart). `TestARestartReadsNoOldHeadAndRulesAsBeforeUnlessEitherChainHasChanged`.
- **Checking certificates together made invented heads dear to refute.** A stranger could claim a height and answer with 2,048 linked heads,
  as often as it liked. With 200 signers each answer took 650 to 710 ms of a core, since a batch fails only at its end. The last certificate now
  goes first and alone, which takes 3 to 12 ms. Found by review. `TestInventedHeadsCostNoMoreToRefuteForBeingMany`.
- **False charges could keep a double voter from conviction.** Strangers could fill the queue of trials, and a liar could take its own place in it
  with a false charge; the double vote was then dropped. Signers' charges now go first, and what a node finds has a place of its own.
  Found by review. `TestFalseAccusationsCannotCrowdOutADoubleVote`.
- **A producer's lie could come too late for any signer to look at it** (found by reading). One that stalls as it lies is passed over first,
  and with the base chain halted no conviction would come. The scene is now set again, only if the hand-off's cause is `late` or `silent`
  and the liar's own clock agrees. On the cause alone, the test passed with every first lie dropped on its way to the signers.
- **The lab broke a Bitcoin node's RPC before a reorg, not in the middle of it,** once nodes fetched base blocks side by side: the second
  block's request could overtake the first's. `TestNodesAndWalletsSurviveAThreeDeepReorgThatBreaksTheRPC` failed 12 of 24 runs on two busy
  cores. The proxy now serves the first block before it breaks, and the test waits for the follower to finish its attempt.
- **The TypeScript package was packed with no code in it.** `.npmrc` turns hooks off, so the `prepack` that should have built it never ran.
  Found by following its README from a fresh clone; the tests had always built it first. The README now says to build, and the hook is gone.
- **A backlog took 76 and 85 s to clear after a partition among 200.** Signers with no time to spare were checking a failed turn's block,
  and one streamed ahead, while the proposed one waited: [the account](gathering-votes.md#after-a-partition-among-200).
  `TestSlowSignersAreSentNoMoreUntilTheProposedBlockIsSigned`, `TestASignerStopsLookingForTheBlockOfAFailedTurn`.
- **A signer could take itself for a teller, and raise `QuillwayQuorumThin` falsely,** if it alone could not reach one of the 16. Found by reading.
  Only the 16 heaviest of the whole set now report who votes. `TestASignerThatAloneMissesATellerDoesNotClaimToHearEveryVote`.
- **The simulator stopped finding a planted bug,** "a stale pledge certificate unlocks". It now [checks each pledge](simulator.md#what-made-it-sharper).
- **A young network's nodes took up to 48 s to restart** at full size. With no snapshot yet, each derived a devnet's three million keys again.
  A large derived opening is now saved at once. `TestALargeDevOpeningIsDerivedOnlyOnce`.
- **A convicted producer went on costing time,** and one liar could close every successor's window: [the account](hand-off.md#after-a-partition-with-an-equivocating-producer).
  `TestAConvictedProducerCostsNoMoreTime`, `TestAPartitionClosesTheWindowOnlyOnce`.
- **Events advanced no token,** so a client could be shown a payment and then an older balance, and a resumed stream could take `final` back.
  An event's id now begins with a token. **A wait by id that began before the submission missed `rejected`,** since it looked for the transfer's bytes only once.
  With each planted again, the audit of a 20 s load fails. **`?height=10` gave today's balance.** Refusing what is not understood then broke two pages of
  the explorer, which sent 0 to mean "none". All are in `internal/gateway/fresh_test.go`.
- **A short outage made a gateway abandon history for good.** It jumped to a snapshot and never went back, while signers dropped blocks
  whether or not any gateway had them. Devnets hid both, because their producers kept everything. See [the archive](archive.md).
- **A starved node never caught up.** Two empty gateways on two busy cores stayed at block 0 for five minutes, saying that no peer had answered.
  The limit on a round of questions also counted the node's own checking of the answer, so a long run of heads that took over 3 s to check was thrown away and
  asked for again. That cause was read from the logs and the code; the test plays it directly. Found by `make test-all` on two cores. A round now waits for the check. `TestAnAnswerThatCameInTimeCountsHoweverLongItTakesToCheck`.
- **`TestAGrownHTTP2ConnectionTakesNoMoreThanItIsCharged` failed once under the race detector,** with 32,826 bytes against 32,768. The fault was the
  test's: the detector doubles a connection's stack. The test now counts half of the stacks in that build, which costs the product nothing.

## Suspicions that were put to a test

| Suspicion | Outcome | Test |
|---|---|---|
| A stream that lags leaves out anchors that the gateway cannot read | True. `View.Since` reported it, and the stream did not look. It now ends, and its client resumes. | `TestAStreamThatLagsEndsRatherThanLeaveOutAnAnchor` |
| A new stream begins with less base work than a read has shown | False, for a read that ended before the stream was asked for. One that overlaps the stream's opening may be newer, and no promise orders those two. | `TestANewStreamBeginsWithAllTheBaseWorkThatAReadHasShown` |
| A listed gateway on a detour through an unlisted one never says `cut_off` | True. Blocks came through the helper, which passed for proof that transfers went the other way. With only unlisted helpers it now says `cut_off` once its transfers are overdue. To have the helper refuse its own sponsor would not do, since it may have two that are both cut off. | `TestADetourThroughAnUnlistedGatewayCountsOnlyWhileTransfersGetIn` |
| A statement whose period or whose producer's blocks lie in a hole runs to its deadline | True, in Go and TypeScript, though it gave no wrong figure. It now fails once every gateway names a hole and the client's patience is over. A dead gateway may have those blocks, and is still waited for. | `TestAStatementThatNeedsABlockInAHoleNamesTheHole` |
| The doctor passes a bucket that lacks segments, or a node that is not its config's | True, and fixed. | `TestAGatewayThatHasYetToCheckItsBucketIsNotCalledWorking`, `TestTheDoctorDoesNotPassAnotherNodeForTheOneInItsConfig` |
| `finality_lags` is not raised while blocks are dated ahead | True, and fixed. | `TestFinalityThatLagsRaisesAnAlarmThoughBlocksAreDatedAhead` |

## Still open

Every bug on this page is fixed. Those found since commit 59b8f94 have [a page each](bugs/README.md). The [known issues](../docs/known-issues.md) list what is open,
and the guarantees list [the targets that are still missed](cases.md#open-bugs-and-missed-targets).

## Suspected

These come from reading the code, unless they say otherwise. None has been reproduced, or has a test.

- A small row that is added to a payout whose opening row has expired may hold up its account. That would be a stop, and no wrong answer: the row stays `pending`.
- Seen once each on a machine short of processor time, and not traced: 11.8 s with no payment through an unlisted gateway, 20 s to resume after a signer moved, and 16 s to resume with 22 signers.

Every earlier suspicion has its own page among [the bugs](bugs/README.md), or is [listed as settled](base-chain.md#suspicions-that-were-settled), but for this one:

- **A cold start of 200 signers took 24 and 28 s on 16 busy cores. The cause was the cores.** On 32 free ones the second block came after 10 s, where the check allows 12.
  All 32 were full for about 7 s, and all signers became active within 0.25 s of each other as the cores came free. That is about 1.2 s of one core for each signer.
  It is one run on one machine, so it does not show the target of 8 s on 200 machines.
