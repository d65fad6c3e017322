package tenure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	quickInterval = 250 * time.Millisecond
	quickWindow   = 8
)

// withAWindow founds a subject's network with blocks so quick that quickWindow of them may be in flight.
func withAWindow(s *subject) {
	genesis := s.signers.Genesis()
	genesis.BlockIntervalMillis = uint64(quickInterval.Milliseconds())
	s.found(genesis)
	require.EqualValues(s.t, quickWindow, s.config.Tip.Window())
}

// branch returns new blocks of one turn, which follow the tip and then some unsigned ones.
func (s *subject) branch(attempt uint32, count int, above ...ledger.Head) (heads []ledger.Head) {
	defer func(tip *ledger.Tip) { s.config.Tip = tip }(s.config.Tip)
	for _, head := range above {
		s.config.Tip = s.config.Tip.After(ledger.Signed{Head: head})
	}
	for range count {
		heads = append(heads, s.block(attempt))
		s.config.Tip = s.config.Tip.After(ledger.Signed{Head: heads[len(heads)-1]})
	}
	return heads
}

// rivals is branch for other blocks of the same turn.
func (s *subject) rivals(attempt uint32, count int, above ...ledger.Head) []ledger.Head {
	heads := s.branch(attempt, 1, above...)
	heads[0].StateRoot[0]++
	return append(heads, s.branch(attempt, count-1, append(above[:len(above):len(above)], heads[0])...)...)
}

// propose has the producer send new blocks, whose transfers do not come.
func (s *subject) propose(attempt uint32, heads ...ledger.Head) {
	s.t.Helper()
	for _, head := range heads {
		s.hear(producer, s.proposal(attempt, head, nil))
		s.step(tenure.Found{Head: head})
	}
}

// deliver has blocks pass, the highest first, as when each is found from its child.
func (s *subject) deliver(heads ...ledger.Head) {
	s.t.Helper()
	for i := range heads {
		s.hold(heads[len(heads)-1-i])
	}
}

// lockOnLast has the signer lock on the last of some new blocks.
func (s *subject) lockOnLast(attempt uint32, heads ...ledger.Head) {
	s.t.Helper()
	s.propose(attempt, heads...)
	s.deliver(heads...)
	s.hear(producer, s.proof(ledger.KindPledge, attempt, heads[len(heads)-1]))
	require.True(s.t, s.voted(ledger.KindLock, heads[len(heads)-1]))
	s.effects = nil
}

// heights lists those of the signer's votes of one step, in the order cast.
func (s *subject) heights(kind ledger.Kind) (heights []uint64) {
	if kind == ledger.KindSign {
		for _, e := range asked[tenure.Sign](s) {
			heights = append(heights, e.Height)
		}
	}
	for _, vote := range sent[*tenure.Vote](s) {
		if vote.Kind == kind && kind != ledger.KindSign {
			heights = append(heights, vote.Height)
		}
	}
	return heights
}

func TestASignerPledgesOnTheHeadAndLocksOnlyOnTheWholeBlock(t *testing.T) {
	s := activeSigner(t)
	head := s.block(0)
	s.hear(producer, s.proposal(0, head, nil))
	require.False(t, s.voted(ledger.KindPledge, head), "the node may have no room for the block")
	s.step(tenure.Found{Head: head})
	require.True(t, s.voted(ledger.KindPledge, head))
	s.hear(producer, s.proof(ledger.KindPledge, 0, head))
	require.False(t, s.voted(ledger.KindLock, head))
	s.hold(head)
	require.True(t, s.voted(ledger.KindLock, head))
}

func TestSomePledgesWaitForTheWholeBlock(t *testing.T) {
	eachCase(t, map[string]func(*subject) ledger.Head{
		sound: func(s *subject) ledger.Head { return s.block(0) },
		"earlier rules": func(s *subject) ledger.Head {
			*s = *activeSigner(s.t, beforeTheWindow)
			return s.block(0)
		},
		"a switch": func(s *subject) ledger.Head { return s.switching(s.block(0)) },
		"an old date, which a deadline could have": func(s *subject) ledger.Head {
			s.now = s.now.Add(ledger.DeadlineGrace + time.Second)
			s.restart()
			s.comeBack()
			return s.block(0)
		},
	}, func(t *testing.T, block func(*subject) ledger.Head, isSound bool) {
		s := activeSigner(t)
		head := block(s)
		s.propose(0, head)
		require.Equal(t, isSound, s.voted(ledger.KindPledge, head))
		s.hold(head)
		require.True(t, s.voted(ledger.KindPledge, head))
	})
}

// switching makes a head that of a switch block, which changes nothing but the epoch.
func (s *subject) switching(head ledger.Head) ledger.Head {
	head.SetSwitch(&ledger.Switch{Epoch: head.Epoch.Number + 1, Settings: s.config.Tip.Settings})
	return head
}

func TestASignerPledgesThroughItsWindowAndNoFurther(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, quickWindow+1)
	s.propose(0, heads...)
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7, 8}, s.heights(ledger.KindPledge))
	require.Len(t, asked[tenure.Obtain](s), quickWindow)
	s.hear(producer, s.proof(ledger.KindPledge, 0, heads[quickWindow]))
	require.Len(t, asked[tenure.Obtain](s), quickWindow)
	s.advance(heads[0])
	s.step(tenure.Found{Head: heads[quickWindow]})
	require.True(t, s.voted(ledger.KindPledge, heads[quickWindow]))
}

func TestAPledgeWaitsForThoseOfItsAncestors(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 3)
	s.propose(0, heads[2])
	s.hear(producer, s.proposal(0, heads[0], nil))
	s.propose(0, heads[1])
	s.step(tenure.Found{Head: heads[2]})
	require.Empty(t, s.heights(ledger.KindPledge))
	s.step(tenure.Found{Head: heads[0]})
	require.Equal(t, []uint64{1, 2, 3}, s.heights(ledger.KindPledge))
}

func TestASignerThatMissedAProposalJoinsInOnceItsBlockHasACertificate(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 3)
	s.propose(0, heads[2])
	s.hear(producer, s.proof(ledger.KindPledge, 0, heads[1]))
	s.step(tenure.Found{Head: heads[1]})
	require.Equal(t, tenure.Obtain{Height: 1, Hash: heads[0].Hash(), From: producer}, asked[tenure.Obtain](s)[1])
	s.step(tenure.Found{Head: heads[0]})
	s.step(tenure.Found{Head: heads[2]})
	require.Equal(t, []uint64{3}, s.heights(ledger.KindPledge))
}

func TestATurnsPledgesLieOnOneChainThroughARestart(t *testing.T) {
	for _, same := range []bool{true, false} {
		s := activeSigner(t, withAWindow)
		heads, rivals := s.branch(0, 3), s.rivals(0, 3)
		s.propose(0, heads[:2]...)
		s.restart()
		s.comeBack()
		s.propose(0, map[bool][]ledger.Head{true: heads, false: rivals}[same]...)
		require.Equal(t, map[bool][]uint64{true: {2, 3}}[same], s.heights(ledger.KindPledge))
	}
}

func TestANewBlockCannotReviveAParentThatNoQuorumPledged(t *testing.T) {
	s := activeSigner(t, withAWindow)
	old := s.branch(0, 1)
	s.propose(0, old...)
	s.deliver(old...)
	child := s.branch(1, 1, old...)[0]
	s.propose(1, child)
	require.False(t, s.voted(ledger.KindPledge, child))
	s.hear(producer, s.proof(ledger.KindPledge, 0, old[0]))
	s.step(tenure.Found{Head: child})
	require.True(t, s.voted(ledger.KindPledge, child))
}

func TestALockedSignerPledgesOnlyAboveItsLockOrALaterCertificate(t *testing.T) {
	// The signer is locked on block 2 of turn 1. Each case gives the blocks up to one that turn 3 proposes again, and its certificate's turn.
	type offer func(s *subject, own []ledger.Head) ([]ledger.Head, uint32)
	for name, c := range map[string]struct {
		offer   offer
		pledges bool
	}{
		"its lock":                             {func(_ *subject, own []ledger.Head) ([]ledger.Head, uint32) { return own[:2], 1 }, true},
		"a child of its lock":                  {func(_ *subject, own []ledger.Head) ([]ledger.Head, uint32) { return own, 1 }, true},
		"the lock's parent":                    {func(_ *subject, own []ledger.Head) ([]ledger.Head, uint32) { return own[:1], 1 }, false},
		"the lock's parent, from a later turn": {func(_ *subject, own []ledger.Head) ([]ledger.Head, uint32) { return own[:1], 2 }, true},
		"a higher rival from an earlier turn":  {func(s *subject, _ []ledger.Head) ([]ledger.Head, uint32) { return s.branch(0, 4), 0 }, false},
		"a lower rival from a later turn":      {func(s *subject, _ []ledger.Head) ([]ledger.Head, uint32) { return s.branch(2, 1), 2 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := activeSigner(t, withAWindow)
			own := s.branch(1, 3)
			s.lockOnLast(1, own[:2]...)
			heads, certifiedIn := c.offer(s, own)
			root, child := heads[len(heads)-1], s.branch(3, 1, heads...)[0]
			s.hear(producer, s.proposal(3, root, s.proof(ledger.KindPledge, certifiedIn, root)))
			s.deliver(heads...)
			s.propose(3, child)
			require.Equal(t, c.pledges, s.voted(ledger.KindPledge, root))
			require.Equal(t, c.pledges, s.voted(ledger.KindPledge, child))
			s.hear(stranger, &tenure.Query{})
			require.Equal(t, !c.pledges, sent[*tenure.Answer](s)[0].Status.Refusing)
		})
	}
}

func TestALockBindsNoLongerOnceTheTipHasLeftItsBranch(t *testing.T) {
	eachCase(t, map[string]func(s *subject, own []ledger.Head){
		sound:                            func(s *subject, own []ledger.Head) { s.advance(own[0]) },
		"for a block of an earlier turn": func(s *subject, _ []ledger.Head) { s.advance(s.block(0)) },
		"and the signer has restarted": func(s *subject, own []ledger.Head) {
			s.advance(s.block(0))
			s.restart()
			s.comeBack()
			s.step(tenure.Found{Head: own[2]})
			s.step(tenure.Checked{Head: own[1]})
		},
		"for a block of a later turn, with no heads at hand": func(s *subject, _ []ledger.Head) {
			s.advance(s.block(2))
			s.restart()
			s.comeBack()
		},
	}, func(t *testing.T, move func(*subject, []ledger.Head), stays bool) {
		s := activeSigner(t, withAWindow)
		own := s.branch(1, 3)
		s.lockOnLast(1, own...)
		move(s, own)
		next := s.block(3)
		s.propose(3, next)
		require.Equal(t, !stays, s.voted(ledger.KindPledge, next))
	})
}

func TestALockIsAlsoCastForTheBlocksThatItPassesOver(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 4)
	s.propose(0, heads...)
	s.deliver(heads[0])
	s.hear(producer, s.proof(ledger.KindPledge, 0, heads[3]))
	require.Empty(t, s.heights(ledger.KindLock))
	s.hear(producer, s.proof(ledger.KindPledge, 0, heads[0]))
	require.Equal(t, []uint64{1}, s.heights(ledger.KindLock), "a later certificate must not keep it from the block that it holds")
	s.hold(heads[3])
	require.Equal(t, []uint64{1, 2, 3, 4}, s.heights(ledger.KindLock))
}

func TestADecisionIsSignedBlockByBlockAndAgainAfterARestart(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 3)
	s.hear(producer, s.proof(ledger.KindLock, 0, heads[2]))
	s.deliver(heads[1:]...)
	require.Empty(t, s.heights(ledger.KindSign))
	s.hold(heads[0])
	require.Equal(t, []uint64{1, 2, 3}, s.heights(ledger.KindSign))

	s.restart()
	s.step(tenure.Anchored{Settled: true})
	s.answers(tenure.Status{}, 1, 2, 3)
	s.requirePhase(tenure.CatchingUp)
	s.deliver(heads...)
	require.Equal(t, []uint64{1, 2, 3}, s.heights(ledger.KindSign))
}

func TestEachBlockIsCommittedOnItsOwnCertificateAndInOrder(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 3)
	s.propose(0, heads...)
	s.deliver(heads...)
	s.hear(producer, s.proof(ledger.KindSign, 0, heads[1]))
	require.Empty(t, asked[tenure.Commit](s))
	s.hear(producer, s.proof(ledger.KindSign, 0, heads[0]))
	commits := asked[tenure.Commit](s)
	require.Len(t, commits, 2)
	for i, commit := range commits {
		require.Equal(t, tenure.Commit{Height: heads[i].Height, Hash: heads[i].Hash(), Certificate: s.proof(ledger.KindSign, 0, heads[i]).Certificate}, commit)
	}
}

func TestASignatureThatWasLostIsRepeatedThoughPledgesGoOn(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, quickWindow)
	s.lockOnLast(0, heads[0])
	s.step(tenure.Signed{Vote: *s.vote(0, statement(ledger.KindSign, 0, heads[0]))})
	s.effects = nil
	for _, head := range heads[1:] {
		s.wait(quickInterval)
		s.propose(0, head)
	}
	require.Contains(t, sent[*tenure.Vote](s), s.vote(0, statement(ledger.KindSign, 0, heads[0])))
}

func TestASwitchBlockIsVotedOnAlone(t *testing.T) {
	s := activeSigner(t, withAWindow)
	first := s.block(0)
	change := s.switching(s.branch(0, 1, first)[0])
	s.offer(s.proposal(0, first, nil))
	s.offer(s.proposal(0, change, nil))
	require.Equal(t, []uint64{1}, s.heights(ledger.KindPledge))
	s.advance(first)
	s.hold(change)
	require.Equal(t, []uint64{1, 2}, s.heights(ledger.KindPledge))

	child := s.branch(0, 1, change)[0]
	s.offer(s.proposal(0, child, nil))
	s.show(s.proof(ledger.KindLock, 0, child), child)
	require.Equal(t, []uint64{1, 2}, s.heights(ledger.KindPledge))
	require.Empty(t, s.heights(ledger.KindSign), "the old set has no say above its switch")
}

func TestAPeerIsNotTakenForAForgerOverWhatMayBeALaterSets(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 2)
	later := statement(ledger.KindSign, 0, heads[1])
	s.hear(producer, &tenure.Proof{Statement: later, Certificate: s.certify(ledger.Statement{})})
	for signer := 1; signer < 4; signer++ {
		s.hear(s.signer(signer), &tenure.Vote{Statement: later, Signature: s.vote(signer, ledger.Statement{Kind: ledger.KindLock}).Signature})
	}
	s.hear(producer, s.proof(ledger.KindLock, 0, heads[1]))
	require.Empty(t, asked[tenure.Obtain](s), "each false certificate costs a pairing")
	s.offer(s.proposal(0, heads[0], nil))
	for signer := 1; signer < 4; signer++ {
		s.hear(s.signer(signer), s.vote(signer, statement(ledger.KindSign, 0, heads[0])))
	}
	require.True(t, s.voted(ledger.KindPledge, heads[0]))
	require.Len(t, asked[tenure.Commit](s), 1)
}

func TestAProducerCanMakeASignerTakeOnOnlySoManyTransfersAtOnce(t *testing.T) {
	s := activeSigner(t, withAWindow)
	var heads []ledger.Head
	for range 3 {
		head := s.branch(0, 1, heads...)[0]
		head.Count = uint32(s.config.Tip.Settings.MaxBlockBytes) / uint32(ledger.MinTransferBytes)
		heads = append(heads, head)
	}
	s.propose(0, heads...)
	require.Len(t, asked[tenure.Obtain](s), 2)
	s.advance(heads[0])
	require.Len(t, asked[tenure.Obtain](s), 3)
}

// inEpoch is the mandate of a turn that follows a switch.
func (s *subject) inEpoch(attempt uint32) *tenure.Proposal {
	mandate := s.mandate(attempt)
	mandate.Epoch = s.config.Tip.NextEpochNumber()
	mandate.Certificate = s.certify(mandate.Statement())
	head := s.block(attempt)
	head.Mandate = mandate
	head.Extras = head.HashExtras()
	return s.signedBy(producerKey, &tenure.Proposal{Mandate: *mandate, Head: head})
}

// It voted there in turn 1. The turns from then until the switch block was signed must not be lost too.
func TestASignerDoesNotVoteAgainWhereItVotedOnABranchThatASwitchLeftDead(t *testing.T) {
	for _, locksOnTheSwitch := range []bool{false, true} {
		votesOnlyAfterTheFence(t, activeSigner(t, withAWindow), locksOnTheSwitch)
	}
}

func votesOnlyAfterTheFence(t *testing.T, s *subject, locksOnTheSwitch bool) {
	change := s.switching(s.block(0))
	s.lockOnLast(1, s.branch(1, 3)...)
	s.offer(s.proposal(3, change, s.proof(ledger.KindPledge, 2, change)))
	require.True(t, s.voted(ledger.KindPledge, change))
	if locksOnTheSwitch { // and so its record has no vote on that branch
		s.show(s.proof(ledger.KindPledge, 3, change), change)
		require.Equal(t, change.Hash(), s.config.Record.Lock.Hash)
	}
	s.advance(change)
	for attempt, pledges := range []bool{false, false, true} {
		var record tenure.VoteRecord
		require.NoError(t, codec.Decode(codec.Encode(&s.config.Record), &record))
		s.config.Record = record
		s.restart()
		s.comeBack()
		p := s.inEpoch(uint32(attempt))
		s.offer(p)
		require.Equal(t, pledges, s.voted(ledger.KindPledge, p.Head), "turn %d", attempt)
	}
}

func TestASignerThatCanVoteNowhereInANarrowerWindowTellsTheProducerAtOnce(t *testing.T) {
	s := activeSigner(t, withAWindow)
	s.config.Record.Fence = tenure.Fence{Turn: s.mandate(1).Turn, Height: s.config.Tip.Height + ledger.MaxWindow}
	for attempt, refuses := range []bool{true, true, false} {
		s.restart()
		s.comeBack()
		s.offer(s.proposal(uint32(attempt), s.block(uint32(attempt)), nil))
		require.Equal(t, refuses, slices.ContainsFunc(sent[*tenure.Status](s), func(s *tenure.Status) bool { return s.Refusing }), "turn %d", attempt)
	}
}

func TestARecordFromAWindowOfOneIsAsEarlierReleasesWroteIt(t *testing.T) {
	s := activeSigner(t, beforeTheWindow)
	for attempt := range uint32(3) {
		s.lockOn(2 * attempt)
		require.Zero(t, s.config.Record.Spread)
		s.advance(s.block(2*attempt + 1))
	}
	require.Len(t, codec.Encode(&tenure.VoteRecord{}), 1+len(codec.Encode(&ledger.Statement{}))+3+len(codec.Encode(&ledger.Anchor{}))+1+8)
}

func TestAVoteOnABranchThatTheRecordHasLeftIsNoSignOfAnOldDisk(t *testing.T) {
	for _, cast := range []bool{true, false} {
		s := activeSigner(t, withAWindow)
		heads := s.branch(0, 4)
		s.propose(0, heads[:map[bool]int{true: 4, false: 3}[cast]]...)
		s.propose(1, s.block(1))
		s.hear(producer, s.proof(ledger.KindPledge, 0, heads[3], 0, 1, 2))
		require.Equal(t, !cast, s.State().LostVotes)
	}
}

func TestASignerThatLostItsVotesSitsOutTwoWindows(t *testing.T) {
	s := newSubject(t, tenure.Signer, withAWindow, func(s *subject) { s.config.Record.Lost = true })
	s.step(tenure.Anchored{Settled: true})
	s.answers(tenure.Status{}, 1, 2, 3)
	for range 2*quickWindow - 1 {
		s.requirePhase(tenure.SittingOut)
		s.advance(s.block(0))
	}
	s.requirePhase(tenure.Active)
}

func TestAnAnswerCountsOnlyOnceTheBlockOfItsLockHasCome(t *testing.T) {
	started := func() (*subject, ledger.Head) {
		s := restartedSigner(t)
		head, told := s.block(0), s.level()
		told.Pledged = s.proof(ledger.KindPledge, 0, head)
		s.answers(told, 1)
		s.answers(s.level(), 2)
		s.wait(time.Hour)
		s.requirePhase(tenure.Asking)
		s.hear(producer, &tenure.Status{Mandate: s.mandate(1)}) // so it cannot lock on that block itself
		return s, head
	}
	pledgesAnother := func(s *subject) bool {
		s.requirePhase(tenure.Active)
		s.offer(s.proposal(1, s.block(1), nil))
		return s.voted(ledger.KindPledge, s.block(1))
	}

	s, head := started()
	s.hold(head)
	require.False(t, pledgesAnother(s), "it may have shared that lock")
	require.Equal(t, head.Hash(), s.ownAnswer(tenure.Query{}).Status.Pledged.Hash)

	s, _ = started()
	s.answers(s.level(), 3)
	require.True(t, pledgesAnother(s), "a certificate of no block holds it")

	s, head = started()
	s.step(tenure.Checked{Head: head})
	require.True(t, pledgesAnother(s), "a certificate of an invalid block holds it")
}

// sealing answers the producer's last order to seal.
func (s *subject) sealing(attempt uint32, above ...ledger.Head) ledger.Head {
	s.t.Helper()
	seals := asked[tenure.Seal](s)
	require.Len(s.t, seals, 1)
	head := s.branch(attempt, 1, above...)[0]
	require.Equal(s.t, head.Parent, seals[0].Parent.Hash)
	head.TimeMillis, s.effects = seals[0].TimeMillis, nil
	s.step(tenure.Sealed{Head: head})
	return head
}

func (s *subject) hearReports(attempt uint32, pledged *tenure.Proof) {
	for signer := range 4 {
		s.hear(s.signer(signer), &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: s.mandate(attempt), Pledged: pledged})
	}
}

func quickProducer(t *testing.T, attempt uint32) *subject {
	s := newSubject(t, tenure.Producer, withAWindow)
	s.comeBack()
	s.askForTurn(attempt, 1, 2, 3)
	return s
}

func TestAProducerSealsOneBlockEachIntervalUntilTheWindowIsFull(t *testing.T) {
	s := quickProducer(t, 0)
	s.hearReports(0, nil)
	var heads []ledger.Head
	for range quickWindow {
		heads = append(heads, s.sealing(0, heads...))
		s.wait(quickInterval - 2*time.Millisecond)
		require.Empty(t, asked[tenure.Seal](s))
		s.wait(2 * time.Millisecond)
	}
	require.Empty(t, asked[tenure.Seal](s))
	s.effects = nil
	s.step(tenure.Connected{Peer: stranger})
	require.Len(t, sent[*tenure.Proposal](s), quickWindow)

	s.advance(heads[0])
	heads = append(heads, s.sealing(0, heads[1:]...))
	s.step(tenure.Approved{Epoch: 1})
	for _, head := range heads[1:] {
		s.wait(quickInterval)
		require.Empty(t, asked[tenure.Seal](s), "a switch goes only on a signed parent")
		s.advance(head)
	}
	require.Len(t, asked[tenure.Seal](s), 1)
}

func TestANewProducerBuildsAtOnceOnTheLatestLockThatIsReported(t *testing.T) {
	s := quickProducer(t, 2)
	heads := s.branch(0, 3)
	s.hear(s.signer(1), s.proof(ledger.KindPledge, 1, s.block(1))) // which no signer is locked on, and nobody serves
	s.hearReports(2, s.proof(ledger.KindPledge, 0, heads[2]))
	s.wait(tenure.DefaultTiming.Gather)
	require.Empty(t, asked[tenure.Seal](s))
	s.deliver(heads...)
	require.Equal(t, heads[2].Hash(), sent[*tenure.Proposal](s)[0].Pledged.Hash)
	s.sealing(2, heads...)
}

func TestAProducerLeadsNoTurnAgainInWhichItProposedAboveASwitch(t *testing.T) {
	for _, ahead := range []bool{true, false} {
		s := quickProducer(t, 1)
		s.hearReports(1, nil)
		s.wait(tenure.DefaultTiming.Gather)
		first := s.sealing(1)
		if s.wait(quickInterval); ahead {
			s.sealing(1, first)
		}
		s.advance(s.switching(s.block(0)))
		s.hear(s.signer(1), &tenure.Status{Mandate: &s.inEpoch(1).Mandate})
		require.Equal(t, !ahead, s.State().Leading)
	}
}

func TestNoAncestorIsSignedWhereTheSignerMayHaveBeforeItLostItsVotes(t *testing.T) {
	s := newSubject(t, tenure.Signer, withAWindow, func(s *subject) { s.config.Record.Floor.Height = 1 })
	s.step(tenure.Anchored{Settled: true})
	s.answers(tenure.Status{}, 1, 2, 3)
	heads := s.branch(0, 2)
	s.hear(producer, s.proof(ledger.KindLock, 0, heads[1]))
	s.deliver(heads...)
	require.Equal(t, []uint64{2}, s.heights(ledger.KindSign))
}

func TestAProposalThatDoesNotFollowItsParentIsNotSentFor(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 2)
	heads[1].TimeMillis = heads[0].TimeMillis
	s.propose(0, heads...)
	require.Len(t, asked[tenure.Obtain](s), 1)
	require.Equal(t, ledger.CauseInvalid, s.State().Trouble)
}

func TestAProducerWhoseBranchAnEarlierTurnsBlockHasEndedIsNotCalledInvalid(t *testing.T) {
	for name, hear := range map[string]func(s *subject, signed, child ledger.Head){
		"the tip comes last": func(s *subject, signed, child ledger.Head) {
			s.propose(1, child)
			s.step(tenure.Checked{Head: child, Foreign: true})
			s.advance(signed)
		},
		"the proposal comes last": func(s *subject, signed, child ledger.Head) {
			p := s.proposal(1, child, nil)
			s.advance(signed)
			s.hear(producer, p)
		},
	} {
		s := activeSigner(t, withAWindow)
		heads := s.branch(1, 2)
		s.propose(1, heads[0])
		hear(s, s.block(0), heads[1])
		require.Equal(t, ledger.CauseResigned, s.State().Trouble, name)
	}
}

func TestABlockWhoseCertificateOvertookItsProposalIsStillTakenFromItsChunks(t *testing.T) {
	s := activeSigner(t, withAWindow)
	head := s.block(0)
	s.hear(s.signer(1), s.proof(ledger.KindPledge, 0, head))
	s.propose(0, head)
	require.Equal(t, []tenure.Abandon{{Hash: head.Hash()}}, asked[tenure.Abandon](s))
	require.NotNil(t, asked[tenure.Obtain](s)[1].Streamed)
}

func TestWorkOnBlocksInFlightGoesOnUntilTheNextTurnProposes(t *testing.T) {
	s := activeSigner(t, withAWindow)
	head := s.block(0)
	s.propose(0, head)
	s.hear(producer, &tenure.Status{Mandate: s.mandate(1)})
	require.Empty(t, asked[tenure.Abandon](s))
	s.propose(1, s.block(1))
	require.Equal(t, []tenure.Abandon{{Hash: head.Hash()}}, asked[tenure.Abandon](s))
}
