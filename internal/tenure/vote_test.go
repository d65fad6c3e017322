package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// If over 30% of the weight restarted after votes that were lost, the turn could otherwise only time out.
func TestASignerThatRestartsRepeatsTheVotesOfItsTurnOnce(t *testing.T) {
	s := activeSigner(t)
	head := s.lockOn(0)
	s.restart()
	s.comeBack()
	s.offer(s.proposal(0, head, nil))
	s.step(tenure.Tick{})
	require.True(t, s.voted(ledger.KindPledge, head))
	require.True(t, s.voted(ledger.KindLock, head))
	require.Len(t, sent[*tenure.Vote](s), 2)
}

func TestASignerTakesEachStepOnlyOnTheCertificateOfTheOneBefore(t *testing.T) {
	s := activeSigner(t)
	head := s.block(0)
	for i, next := range []func(){
		func() { s.offer(s.proposal(0, head, nil)) },
		func() { s.hear(producer, s.proof(ledger.KindPledge, 0, head)) },
		func() { s.hear(producer, s.proof(ledger.KindLock, 0, head)) },
	} {
		next()
		for j, kind := range allSteps {
			require.Equal(t, j <= i, s.voted(kind, head), "%s after step %d", kind, i)
		}
		require.Empty(t, asked[tenure.Commit](s))
	}
	signed := s.proof(ledger.KindSign, 0, head)
	s.hear(producer, signed)
	require.Equal(t, []tenure.Commit{{Height: 1, Hash: head.Hash(), Certificate: signed.Certificate}}, asked[tenure.Commit](s))
}

func TestNothingIsDoneForABlockThatIsNotValidAndOnDisk(t *testing.T) {
	eachCase(t, map[string]func(*subject, ledger.Head){
		sound:               (*subject).hold,
		"missing":           func(*subject, ledger.Head) {},
		"invalid":           func(s *subject, head ledger.Head) { s.step(tenure.Checked{Head: head}) },
		"another one is in": func(s *subject, _ ledger.Head) { s.hold(s.block(0, 1)) },
	}, func(t *testing.T, arrive func(*subject, ledger.Head), isSound bool) {
		s := activeSigner(t)
		head := s.block(0)
		s.hear(producer, s.proposal(0, head, nil))
		arrive(s, head)
		for _, kind := range allSteps {
			s.hear(producer, s.proof(kind, 0, head))
		}
		for _, kind := range allSteps {
			require.Equal(t, isSound, s.voted(kind, head), kind)
		}
		require.Equal(t, isSound, len(asked[tenure.Commit](s)) > 0)
	})
}

func TestABlockThatWaitsForItsNextSetIsPledgedOnceTheyAnswerOrAQuorumHasPledged(t *testing.T) {
	for _, release := range []func(*subject, ledger.Head){
		(*subject).hold,
		func(s *subject, head ledger.Head) { s.hear(producer, s.proof(ledger.KindPledge, 0, head)) },
	} {
		s := activeSigner(t)
		head := s.block(0)
		s.hear(producer, s.proposal(0, head, nil))
		s.step(tenure.Checked{Head: head, Valid: true, Waits: true})
		require.False(t, s.voted(ledger.KindPledge, head))
		release(s, head)
		require.True(t, s.voted(ledger.KindPledge, head))
	}
}

func TestOnlyTheActingProducersOwnSoundProposalIsPledged(t *testing.T) {
	changed := func(change func(*ledger.Head)) func(*subject) (ledger.Key, *tenure.Proposal) {
		return func(s *subject) (ledger.Key, *tenure.Proposal) {
			head := s.block(1)
			change(&head)
			return producer, s.proposal(1, head, nil)
		}
	}
	eachCase(t, map[string]func(*subject) (ledger.Key, *tenure.Proposal){
		sound:                changed(func(*ledger.Head) {}),
		"on another parent":  changed(func(h *ledger.Head) { h.Parent[0]++ }),
		"for a later height": changed(func(h *ledger.Head) { h.Height++ }),
		"too soon":           changed(func(h *ledger.Head) { h.TimeMillis -= uint64(blockInterval.Milliseconds()) }),
		"from the future":    changed(func(h *ledger.Head) { h.TimeMillis += uint64(tenure.DefaultTiming.Drift.Milliseconds()) + 1 }),
		"paying another": changed(func(h *ledger.Head) {
			// The link is sound, since it does not check the certificate of the mandate in the block.
			h.Producer, h.Mandate.Ranking = stranger, ledger.Ranking{{Key: stranger}}
			h.Extras = h.HashExtras()
		}),
		"of a block from an earlier turn": func(s *subject) (ledger.Key, *tenure.Proposal) { return producer, s.proposal(1, s.block(0), nil) },
		"in an earlier turn":              func(s *subject) (ledger.Key, *tenure.Proposal) { return producer, s.proposal(0, s.block(1), nil) },
		"passed on by another":            func(s *subject) (ledger.Key, *tenure.Proposal) { return s.signer(1), s.proposal(1, s.block(1), nil) },
		"signed by another": func(s *subject) (ledger.Key, *tenure.Proposal) {
			return producer, s.signedBy(ledgertest.Key("stranger"), s.proposal(1, s.block(1), nil))
		},
		"the second in its turn": func(s *subject) (ledger.Key, *tenure.Proposal) {
			s.hear(producer, s.proposal(1, s.block(1, 1), nil))
			return producer, s.proposal(1, s.block(1), nil)
		},
	}, func(t *testing.T, propose func(*subject) (ledger.Key, *tenure.Proposal), isSound bool) {
		s := activeSigner(t)
		s.hear(producer, &tenure.Status{Mandate: s.mandate(1)})
		from, p := propose(s)
		s.hear(from, p)
		s.hold(p.Head)
		require.Equal(t, isSound, s.voted(ledger.KindPledge, p.Head))
	})
}

func TestALockYieldsOnlyToALaterPledgeCertificateOfTheProposedBlock(t *testing.T) {
	// The signer locks in attempt 2, and is offered another block in attempt 4.
	eachCase(t, map[string]func(s *subject, rival ledger.Head) *tenure.Proof{
		sound:                  func(s *subject, rival ledger.Head) *tenure.Proof { return s.proof(ledger.KindPledge, 3, rival) },
		"earlier":              func(s *subject, rival ledger.Head) *tenure.Proof { return s.proof(ledger.KindPledge, 1, rival) },
		"of the lock's turn":   func(s *subject, rival ledger.Head) *tenure.Proof { return s.proof(ledger.KindPledge, 2, rival) },
		"of the present turn":  func(s *subject, rival ledger.Head) *tenure.Proof { return s.proof(ledger.KindPledge, 4, rival) },
		"of another step":      func(s *subject, rival ledger.Head) *tenure.Proof { return s.proof(ledger.KindLock, 3, rival) },
		"short of a quorum":    func(s *subject, rival ledger.Head) *tenure.Proof { return s.proof(ledger.KindPledge, 3, rival, 1, 2) },
		"of yet another block": func(s *subject, _ ledger.Head) *tenure.Proof { return s.proof(ledger.KindPledge, 3, s.block(3)) },
		"of another height": func(s *subject, rival ledger.Head) *tenure.Proof {
			said := statement(ledger.KindPledge, 3, rival)
			said.Height++
			return &tenure.Proof{Statement: said, Certificate: s.certify(said)}
		},
		"forged": func(s *subject, rival ledger.Head) *tenure.Proof {
			return &tenure.Proof{Statement: statement(ledger.KindPledge, 3, rival), Certificate: s.proof(ledger.KindPledge, 1, rival).Certificate}
		},
	}, func(t *testing.T, certificate func(*subject, ledger.Head) *tenure.Proof, isSound bool) {
		for _, s := range []*subject{activeSigner(t), activeSigner(t, beforeTheWindow)} {
			s.lockOn(2)
			rival := s.block(0)
			s.offer(s.proposal(4, rival, certificate(s, rival)))
			require.Equal(t, isSound, s.voted(ledger.KindPledge, rival))
		}
	})
}

func TestALockHoldsAgainstANewBlockEvenAfterARestart(t *testing.T) {
	s := activeSigner(t)
	locked := s.lockOn(0)
	for attempt := range uint32(2) {
		rival := s.block(1 + attempt)
		s.offer(s.proposal(1+attempt, rival, nil))
		require.False(t, s.voted(ledger.KindPledge, rival))
		s.restart()
		s.comeBack()
	}
	s.offer(s.proposal(3, locked, s.proof(ledger.KindPledge, 0, locked)))
	require.True(t, s.voted(ledger.KindPledge, locked))
}

func TestASignerLocksOnlyOnACertificateOfItsPresentTurn(t *testing.T) {
	eachCase(t, map[string]uint32{"earlier": 0, sound: 1, "later": 2}, func(t *testing.T, attempt uint32, isSound bool) {
		s := activeSigner(t)
		head := s.block(0)
		s.hear(producer, &tenure.Status{Mandate: s.mandate(1)})
		s.show(s.proof(ledger.KindPledge, attempt, head), head)
		require.Equal(t, isSound, s.voted(ledger.KindLock, head))
	})
}

func TestARestartedSignerContradictsNoVoteOfItsOwn(t *testing.T) {
	s := activeSigner(t)
	require.Equal(t, allSteps, s.steps(0, s.block(0)))
	saved := s.config.Record
	for name, record := range map[string]tenure.VoteRecord{
		"pledge": {Mandate: saved.Mandate, Pledge: saved.Pledge},
		"lock":   {Mandate: saved.Mandate, Lock: saved.Lock},
	} {
		s.config.Record = record
		s.restart()
		s.comeBack()
		taken := s.steps(0, s.block(0, 1))
		require.NotContains(t, taken, ledger.KindPledge, "after a %s", name)
		require.Equal(t, name == "pledge", s.voted(ledger.KindLock, s.block(0, 1)), "after a %s", name)
	}
}

// The mandate in the record already keeps it out of earlier turns. This is the second line of defence.
func TestASignerNeverVotesInATurnBeforeThatOfItsLastVote(t *testing.T) {
	for _, kind := range []ledger.Kind{ledger.KindPledge, ledger.KindLock} {
		s := newSubject(t, tenure.Signer)
		head := s.block(0)
		if kind == ledger.KindPledge {
			s.config.Record.Pledge = statement(ledger.KindPledge, 1, head)
		} else {
			s.config.Record.Lock = s.proof(ledger.KindPledge, 1, head)
		}
		s.restart()
		s.comeBack()
		require.Equal(t, []ledger.Kind{ledger.KindSign}, s.steps(0, head), "after a %s", kind)
	}
}

// A signer that has lost its blocks catches up past heights that it has signed, and may sign meanwhile.
func TestASignerNeverAsksItsGuardToSignAgainstItsRecord(t *testing.T) {
	eachCase(t, map[string]func(s *subject, head ledger.Head){
		sound:           func(s *subject, head ledger.Head) { s.config.Record.Decided = s.proof(ledger.KindLock, 0, head) },
		"another block": func(s *subject, _ ledger.Head) { s.config.Record.Decided = s.proof(ledger.KindLock, 0, s.block(0, 1)) },
		"a later height": func(s *subject, head ledger.Head) {
			head.Height++
			s.config.Record.Decided = s.proof(ledger.KindLock, 0, head)
		},
		"a floor": func(s *subject, head ledger.Head) { s.config.Record.Floor = s.signedUpTo(head).Tip },
	}, func(t *testing.T, record func(*subject, ledger.Head), isSound bool) {
		s := newSubject(t, tenure.Signer, func(s *subject) { record(s, s.block(0)) })
		s.step(tenure.Anchored{Settled: true})
		s.answers(tenure.Status{}, 1, 2, 3)
		s.requirePhase(tenure.CatchingUp)
		head := s.block(0)
		s.show(s.proof(ledger.KindLock, 0, head), head)
		require.Equal(t, isSound, s.voted(ledger.KindSign, head))
	})
}

func TestOnlyAnActiveSignerOfTheSetVotes(t *testing.T) {
	active := func(then tenure.Event) func(*testing.T) *subject {
		return func(t *testing.T) *subject {
			s := activeSigner(t)
			s.step(then)
			return s
		}
	}
	eachCase(t, map[string]func(*testing.T) *subject{
		sound:             active(tenure.Tick{}),
		"below an anchor": active(tenure.Anchored{Settled: true, Covered: 1}),
		"halted":          active(tenure.Anchored{Settled: true, Halted: true}),
		"still asking":    func(t *testing.T) *subject { return newSubject(t, tenure.Signer) },
		"a gateway": func(t *testing.T) *subject {
			return activeSigner(t, func(s *subject) { s.config.Role = tenure.Gateway })
		},
		"not in the set": func(t *testing.T) *subject { return activeSigner(t, func(s *subject) { s.config.Self = stranger }) },
	}, func(t *testing.T, start func(*testing.T) *subject, isSound bool) {
		s := start(t)
		if taken := s.steps(0, s.block(0)); isSound {
			require.Equal(t, allSteps, taken)
		} else {
			require.Empty(t, taken)
		}
	})
}

func TestAHaltedNodeCommitsNothing(t *testing.T) {
	s := activeSigner(t)
	s.step(tenure.Anchored{Settled: true, Halted: true})
	s.show(s.proof(ledger.KindSign, 0, s.block(0)), s.block(0))
	require.Empty(t, asked[tenure.Commit](s))
}

func TestOnlyATrueCertificateForTheNextHeightIsBelieved(t *testing.T) {
	eachCase(t, map[string]func(*subject, *tenure.Proof){
		sound:               func(*subject, *tenure.Proof) {},
		"short of a quorum": func(s *subject, p *tenure.Proof) { p.Certificate = s.certify(p.Statement, 1, 2) },
		"naming a signer that did not vote": func(s *subject, p *tenure.Proof) {
			p.Certificate.Signature = s.certify(p.Statement, 1, 2).Signature
		},
		"with a padded bitmap": func(_ *subject, p *tenure.Proof) { p.Certificate.Signers = append(p.Certificate.Signers, 0) },
		"for a later height": func(s *subject, p *tenure.Proof) {
			p.Height++
			p.Certificate = s.certify(p.Statement)
		},
	}, func(t *testing.T, change func(*subject, *tenure.Proof), isSound bool) {
		for _, kind := range allSteps {
			s := activeSigner(t)
			proof := s.proof(kind, 0, s.block(0))
			change(s, proof)
			s.hear(producer, proof)
			require.Equal(t, isSound, len(asked[tenure.Obtain](s)) > 0, kind)
		}
	})
}

func TestAQuorumIsOfDifferentSignersGenuineVotesForOneBlock(t *testing.T) {
	// Signers 1 and 2 have signed already.
	eachCase(t, map[string]func(s *subject, said ledger.Statement){
		sound:          func(s *subject, said ledger.Statement) { s.hear(s.signer(3), s.vote(3, said)) },
		"a repeat":     func(s *subject, said ledger.Statement) { s.hear(s.signer(2), s.vote(2, said)) },
		"a forgery":    func(s *subject, said ledger.Statement) { s.hear(s.signer(3), s.vote(2, said)) },
		"a stranger's": func(s *subject, said ledger.Statement) { s.hear(stranger, s.vote(0, said)) },
		"another block": func(s *subject, _ ledger.Statement) {
			s.hear(s.signer(3), s.vote(3, ledger.Signing(1, ledger.Hash{1})))
		},
	}, func(t *testing.T, third func(*subject, ledger.Statement), isSound bool) {
		s := activeSigner(t, func(s *subject) { s.config.Role, s.config.Self = tenure.Gateway, ledger.Key{1} })
		head := s.block(0)
		said := statement(ledger.KindSign, 0, head)
		s.hear(s.signer(1), s.vote(1, said))
		s.hear(s.signer(2), s.vote(2, said))
		third(s, said)
		s.hold(head)
		require.Equal(t, isSound, len(asked[tenure.Commit](s)) > 0)
	})
}

func TestVotesCountByWeight(t *testing.T) {
	s := newSubject(t, tenure.Gateway, func(s *subject) {
		s.signers = ledgertest.NewSigners(0, 69, 1, 10, 20)
		genesis := s.signers.Genesis()
		s.chainID, s.config.Tip, s.config.Self = genesis.ChainID(), genesis.Tip(), ledger.Key{1}
		s.config.Crypto = tenure.Keys{ChainID: s.chainID}
	})
	said := ledger.Signing(1, ledger.Hash{1})
	s.hear(stranger, &tenure.Proof{Statement: said, Certificate: s.certify(said, 1, 2, 3)})
	s.hear(s.signer(0), s.vote(0, said))
	require.Empty(t, asked[tenure.Obtain](s))
	s.hear(s.signer(1), s.vote(1, said))
	require.NotEmpty(t, asked[tenure.Obtain](s))
}

func TestOnlyATrueMandateOfThePresentSetOpensALaterTurn(t *testing.T) {
	certified := func(change func(*ledger.Mandate)) func(*subject, *ledger.Mandate) {
		return func(s *subject, m *ledger.Mandate) {
			change(m)
			m.Certificate = s.certify(m.Statement())
		}
	}
	eachCase(t, map[string]func(*subject, *ledger.Mandate){
		sound:                  func(*subject, *ledger.Mandate) {},
		"earlier":              certified(func(m *ledger.Mandate) { m.Turn = turn(0) }),
		"of another epoch":     certified(func(m *ledger.Mandate) { m.Epoch++ }),
		"naming another set":   certified(func(m *ledger.Mandate) { m.Signers[0]++ }),
		"short of a quorum":    func(s *subject, m *ledger.Mandate) { m.Certificate = s.certify(m.Statement(), 1, 2) },
		"with another ranking": func(_ *subject, m *ledger.Mandate) { m.Ranking = ledger.Ranking{{Key: stranger}} },
	}, func(t *testing.T, change func(*subject, *ledger.Mandate), isSound bool) {
		s := activeSigner(t)
		first, second := s.mandate(1), s.mandate(2)
		change(s, second)
		s.hear(producer, &tenure.Status{Mandate: first})
		s.hear(producer, &tenure.Status{Mandate: second})
		require.Same(t, map[bool]*ledger.Mandate{false: first, true: second}[isSound], s.State().Mandate)
	})
}

func TestAnOldSetsTurnAndVotesEndWithItsSwitchBlock(t *testing.T) {
	s := activeSigner(t)
	head, next := s.block(0), &ledger.SignerSet{Generation: 1, Signers: s.signers.Set.Signers}
	s.signers.SwitchTo(s.chainID, &head, next)
	s.offer(s.proposal(0, head, nil))
	early := ledger.Signing(2, ledger.Hash{1})
	for i := 1; i < 4; i++ {
		s.hear(s.signer(i), s.vote(i, early))
	}
	s.effects = nil
	s.advance(head)
	require.Nil(t, s.State().Mandate)
	require.Empty(t, asked[tenure.Obtain](s))

	after := s.block(0)
	s.show(s.proof(ledger.KindPledge, 0, after), after)
	require.False(t, s.voted(ledger.KindLock, after))
}

func TestTheTipNeverMovesBack(t *testing.T) {
	s := activeSigner(t)
	genesis := s.config.Tip
	s.advance(s.block(0))
	s.step(tenure.Advanced{Tip: genesis})
	require.EqualValues(t, 1, s.State().Height)
}

func TestOnlyTwoTrueSignaturesOnDifferentBlocksConvict(t *testing.T) {
	eachCase(t, map[string]func(*ledger.Evidence){
		sound:                  func(*ledger.Evidence) {},
		"the first is forged":  func(e *ledger.Evidence) { e.Signature = e.OtherSignature },
		"the second is forged": func(e *ledger.Evidence) { e.OtherSignature = e.Signature },
		"one block twice":      func(e *ledger.Evidence) { e.OtherHash, e.OtherSignature = e.Statement.Hash, e.Signature },
	}, func(t *testing.T, change func(*ledger.Evidence), isSound bool) {
		for _, kind := range append([]ledger.Kind{ledger.KindPropose, ledger.KindReady}, allSteps...) {
			s := activeSigner(t)
			s.hear(producer, &tenure.Status{Mandate: s.mandate(0)})
			e := ledger.Evidence{Author: s.signer(1), Statement: statement(kind, 0, s.block(0)), OtherHash: ledger.Hash{1}}
			sign := func(said ledger.Statement) []byte { return s.vote(1, said).Signature[:] }
			if kind == ledger.KindPropose {
				e.Author = producer
				sign = func(said ledger.Statement) []byte { return new(ledger.Sign(producerKey, said.Message(s.chainID)))[:] }
			}
			e.Signature, e.OtherSignature = sign(e.Statement), sign(e.Other())
			change(&e)
			s.hear(s.signer(2), &tenure.Accusation{Evidence: e})
			s.wait(time.Second)
			// An honest signer may say ready for one turn twice, if the ranking or the set has changed.
			require.Equal(t, isSound && kind != ledger.KindReady, len(asked[tenure.Keep](s)) > 0, kind)
		}
	})
}
