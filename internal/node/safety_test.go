package node

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes/guard"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// These tests are of the wiring that safety rests on. The rules themselves are tested in package tenure.

// wiretap keeps what a node's rules have sent.
type wiretap struct {
	peer.Network
	mu       sync.Mutex
	messages []tenure.Message
}

func (h *host) tap() *wiretap {
	tap := new(wiretap)
	h.config.Connect = func(handler peer.Handler) (peer.Network, error) {
		tap.Network = h.cluster.plug(h.key(), handler)
		return tap, nil
	}
	return tap
}

func (w *wiretap) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	if message, err := tenure.Decode(frame); err == nil {
		w.mu.Lock()
		w.messages = append(w.messages, message)
		w.mu.Unlock()
	}
	w.Network.Send(to, lane, frame)
}

func tapped[M tenure.Message](w *wiretap) (found []M) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, message := range w.messages {
		if m, is := message.(M); is {
			found = append(found, m)
		}
	}
	return found
}

func (w *wiretap) voted(kind ledger.Kind, height uint64) bool {
	return slices.ContainsFunc(tapped[*tenure.Vote](w), func(v *tenure.Vote) bool { return v.Kind == kind && v.Height == height })
}

func TestAVoteThatCannotBeSavedIsNeverSentAndStopsTheNode(t *testing.T) {
	for _, test := range []struct {
		file    string
		unsaved ledger.Kind
		// A signer may save a turn before it saves any vote. So the disk must also fail only once there is a block to vote on.
		onceProposed bool
	}{{"votes/journal", ledger.KindPledge, false}, {"votes/journal", ledger.KindPledge, true}, {"votes/guard", ledger.KindSign, false}} {
		synctest.Test(t, func(t *testing.T) {
			c, file, unsaved := newCluster(t, 1), test.file, test.unsaved
			signer := c.signers[0]
			tap, fromProducer := signer.tap(), c.producer.tap()
			var failing atomic.Bool
			signer.config.FS = errorfs.Wrap(signer.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && op.Path == file && (!test.onceProposed || len(tapped[*tenure.Proposal](fromProducer)) > 0) {
					return errorfs.ErrInjected
				}
				return nil
			}))
			signer.open()
			failing.Store(true)
			c.producer.start()
			ctx, cancel := context.WithTimeout(t.Context(), aWhile)
			defer cancel()
			require.ErrorIs(t, signer.Run(ctx), errorfs.ErrInjected, file)
			require.False(t, tap.voted(unsaved, 1), file)
		})
	}
}

func TestNoBlockIsSignedThatTheGuardRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		signer := c.signers[0]
		g, err := guard.Open(signer.config.FS, signer.config.VotesDir, c.genesis.ChainID(), signer.config.VoteSecret)
		require.NoError(t, err)
		_, err = g.Sign(1, ledger.Hash{1})
		require.NoError(t, err)
		require.NoError(t, g.Close())

		tap := signer.tap()
		c.start()
		c.until("the block is decided", func() bool { return tap.voted(ledger.KindLock, 1) })
		time.Sleep(time.Second)
		require.False(t, tap.voted(ledger.KindSign, 1))
	})
}

func TestASignerThatLostOnlyItsBlocksStillVouchesForWhatItSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start()
		c.confirm(0)
		for _, h := range c.hosts() {
			h.stop()
		}
		signer := c.signers[0]
		for _, blocks := range []string{signer.config.Dir, signer.config.VotesDir + "/locked-0", signer.config.VotesDir + "/locked-1"} {
			require.NoError(t, signer.config.FS.RemoveAll(blocks))
		}
		tap := signer.tap()
		signer.start()
		time.Sleep(aWhile)
		require.False(t, signer.caughtUp())
		(*handler)(signer.Node).Receive(c.gateway.key(), tenure.Encode(&tenure.Query{}))
		c.until("it answers", func() bool { return len(tapped[*tenure.Answer](tap)) > 0 })
		require.Positive(t, tapped[*tenure.Answer](tap)[0].Statement().Height)
	})
}

// Otherwise answers that were recorded at one start would do for the next.
func TestEachStartAsksWithAFreshNonce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.signers[0].start()
		var nonces []ledger.Hash
		for range 2 {
			tap := c.gateway.tap()
			c.gateway.start()
			c.until("it asks", func() bool { return len(tapped[*tenure.Query](tap)) > 0 })
			nonces = append(nonces, tapped[*tenure.Query](tap)[0].Nonce)
			c.gateway.stop()
		}
		require.NotEqual(t, nonces[0], nonces[1])
	})
}

type silentSource struct{ base.Source }

func (silentSource) Tip(ctx context.Context, _ ledger.Hash) (uint64, ledger.Hash, error) {
	<-ctx.Done()
	return 0, ledger.Hash{}, ctx.Err()
}

func TestANodeThatCannotReadTheBaseChainIsNotCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := newCluster(t, 1).signers[0]
		signer.config.Source = silentSource{signer.config.Source}
		excuseMissing(signer)
		signer.start()
		require.NoError(t, signer.Chain().BuildOpening()) // so that it lacks nothing else
		time.Sleep(aWhile)
		require.False(t, signer.caughtUp())
	})
}

// Active signers are its witnesses, so only the base chain could show that they have retired.
func TestANodeThatCannotReadTheBaseChainWaitsEvenBesideActiveSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1)
		c.gateway.stop()
		source := c.gateway.config.Source
		c.gateway.config.Source = silentSource{source}
		c.gateway.start()
		time.Sleep(aWhile)
		require.Equal(t, tenure.Asking, c.gateway.State().Phase)

		c.gateway.stop()
		c.gateway.config.Source = source
		c.gateway.start()
		c.until("it has caught up", c.gateway.caughtUp)
	})
}

// newStoried returns a cluster of one signer, none of it started, and a chain of two blocks that the
// signer's keys have signed elsewhere.
func newStoried(t *testing.T) (*cluster, *chaintest.Story, *simchain.Chain) {
	time.Sleep(time.Until(ledgertest.NewSigners(0, 1).Genesis().Tip().Time())) // a story has a date of its own
	c := newCluster(t, 1)
	story := chaintest.NewUnder(t, orNewest(t, beforeNotices), c.genesis.Base, 2).Grow(2)
	baseChain, err := simchain.Open(simchain.Config{Genesis: story.Genesis})
	require.NoError(t, err)
	c.genesis = story.Genesis
	for _, h := range c.hosts() {
		h.config.Genesis, h.config.Source = story.Genesis, baseChain.Source("all")
	}
	c.excuseAnnounced()
	return c, story, baseChain
}

func postAnchor(t *testing.T, baseChain *simchain.Chain, anchor ledger.Anchor) {
	require.NoError(t, baseChain.Source("all").Post(t.Context(), anchor.Op(), 0))
	require.NoError(t, baseChain.Mine(t.Context()))
}

// learnOfAnchor shows the node heads until it has judged an anchor that is ahead of it.
func (h *host) learnOfAnchor(story *chaintest.Story) {
	h.cluster.until("it has judged the anchor", func() bool {
		require.NoError(h.cluster.t, h.Tracker().Show(story.Heads()))
		return h.Tracker().View().Goal == story.Height()
	})
}

func TestANodeThatStartsBelowAnAnchorIsNotCaughtUp(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, story, baseChain := newStoried(t)
		postAnchor(t, baseChain, story.Anchor(2))
		signer := c.signers[0]
		signer.start()
		signer.learnOfAnchor(story)
		time.Sleep(time.Second)
		require.Equal(t, tenure.CatchingUp, signer.State().Phase)
	})
}

// A searchCounter counts the calls that name a hash.
type searchCounter struct {
	peer.Network
	hash  ledger.Hash
	calls *atomic.Int64
}

func (s searchCounter) Call(ctx context.Context, to ledger.Key, request []byte, maxReplyBytes int) ([]byte, error) {
	if bytes.Contains(request, s.hash[:]) {
		s.calls.Add(1)
	}
	return s.Network.Call(ctx, to, request, maxReplyBytes)
}

// Retired keys can name a new block at every moment, and the search for those would leave no calls for catching up.
func TestANodeThatIsCatchingUpToAnAnchorLooksForNoBlockThatItsOldSignersName(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, story, baseChain := newStoried(t)
		c.gateway.start()
		c.until("it has accounts", func() bool { return !c.gateway.Chain().NeedsSnapshot() })
		story.Tell(c.gateway.Chain(), 1)
		c.gateway.stop()
		story.Switch()
		postAnchor(t, baseChain, story.Anchor(story.Height()))
		n, pledge := c.gateway, ledger.Statement{Kind: ledger.KindPledge, Height: 2, Hash: ledger.Hash{1, 2, 3}}
		if story.Genesis.Settings.Has(ledger.HeightWindow) { // a pledge is then cast on a head, and promises no block
			pledge.Kind = ledger.KindLock
		}
		var calls atomic.Int64
		n.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			return searchCounter{c.plug(n.key(), handler), pledge.Hash, &calls}, nil
		}
		var down atomic.Bool
		down.Store(true)
		n.config.Source = downSource{n.config.Source, &down}
		c.signers[0].start()
		n.start()
		proof := &tenure.Proof{Statement: pledge, Certificate: story.Signers[0].Certify(story.Genesis.ChainID(), pledge)}
		n.inbox.post(tenure.Received{From: c.signers[0].key(), Message: proof})
		time.Sleep(5 * time.Second)
		require.Zero(t, calls.Load(), "before it has read the base chain")
		down.Store(false)
		n.learnOfAnchor(story)
		time.Sleep(5 * time.Second)
		require.Zero(t, calls.Load(), "below the anchor")
		time.Sleep(2 * time.Minute)
		require.Zero(t, calls.Load(), "for a block that the anchor rules out")
		_, err := baseChain.Reorg(t.Context(), 1)
		require.NoError(t, err)
		c.until("it looks after all, since the base chain has dropped the anchor", func() bool { return calls.Load() > 0 })
	})
}

// The signers have been replaced, and the node reaches only the retired ones. It may or may not have the heads that show it.
func TestRetiredKeysCannotFillTheDiskOfANodeThatIsBehindWithValidBlocks(t *testing.T) {
	for _, hasHeads := range []bool{false, true} {
		oldAndNew(t, func(t *testing.T) {
			c, story, baseChain := newStoried(t)
			n, retired := c.gateway, c.signers[0]
			withoutAnchor, err := simchain.Open(simchain.Config{Genesis: story.Genesis})
			require.NoError(t, err)
			retired.config.Source = withoutAnchor.Source("all")
			retired.start()
			n.start()
			c.until("it has caught up", n.caughtUp)
			postAnchor(t, baseChain, story.Switch().Anchor(story.Height()))
			for range 2 * ledger.FinalDepth {
				require.NoError(t, baseChain.Mine(t.Context()))
			}
			if hasHeads {
				n.learnOfAnchor(story)
			}
			time.Sleep(time.Second)

			var forged []ledger.Hash
			for transfers := range 10 {
				block := story.Branch(0).Add(transfers, func(*ledger.Block) {}).Blocks[1]
				require.NoError(t, retired.Chain().Hold(block, nil))
				pledge := ledger.Statement{Kind: ledger.KindPledge, Height: 1, Hash: block.Hash()}
				proof := &tenure.Proof{Statement: pledge, Certificate: story.Signers[0].Certify(story.Genesis.ChainID(), pledge)}
				n.inbox.post(tenure.Received{From: retired.key(), Message: proof})
				forged = append(forged, block.Hash())
				time.Sleep(time.Second)
			}
			time.Sleep(2 * time.Minute)
			written := slices.DeleteFunc(forged, func(hash ledger.Hash) bool { return n.Chain().Held(hash) == nil })
			require.Zero(t, len(written), "forged blocks on its disk")
		})
	}
}

// takeProposed gives the rules the last block that was proposed, as a fetch does that began while the tracker still admitted it.
func (h *host) takeProposed(producer *wiretap) {
	proposals := tapped[*tenure.Proposal](producer)
	head := proposals[len(proposals)-1].Head
	checked, err := h.assembler.Obtain(h.cluster.t.Context(), tenure.Obtain{Height: head.Height, Hash: head.Hash(), From: head.Producer})
	require.NoError(h.cluster.t, err)
	require.True(h.cluster.t, checked.(tenure.Checked).Valid)
	h.inbox.post(checked)
	time.Sleep(time.Second)
}

func TestBelowAnAnchorANodeNeitherVotesNorCommitsAnotherBlock(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, story, baseChain := newStoried(t)
		signer := c.signers[0]
		tap := signer.tap()
		signer.start()
		c.until("it has caught up", signer.caughtUp)
		postAnchor(t, baseChain, story.Anchor(2))
		signer.learnOfAnchor(story)

		withoutAnchor, err := simchain.Open(simchain.Config{Genesis: story.Genesis})
		require.NoError(t, err)
		c.producer.config.Source = withoutAnchor.Source("all")
		producerTap := c.producer.tap()
		c.producer.start()
		c.until("a block is proposed", func() bool { return len(tapped[*tenure.Proposal](producerTap)) > 0 })
		time.Sleep(time.Second)
		signer.takeProposed(producerTap)
		require.Empty(t, tapped[*tenure.Vote](tap))

		rival := story.Branch(0).Grow(1)
		require.NoError(t, signer.Chain().Hold(rival.Blocks[1], nil))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, signer.commit(ctx, tenure.Commit{Height: 1, Hash: rival.Hash(1), Certificate: rival.Anchor(1).Certificate}))
		require.Zero(t, signer.Chain().Tip().Height)
	})
}

func TestAPeersRivalTipHaltsASigner(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, rival, _ := newStoried(t)
		signer := c.signers[0]
		tap, producerTap := signer.tap(), c.producer.tap()
		c.start()
		c.until("it has signed two blocks", func() bool { return signer.Chain().Tip().Height == 2 })
		(*handler)(signer.Node).Receive(c.gateway.key(), tenure.Encode(&tenure.Status{Tip: rival.Anchor(2)}))
		c.until("it halts", func() bool {
			require.NoError(t, signer.Tracker().Show(rival.Heads()))
			return signer.Tracker().View().Halted
		})
		c.until("the next block is proposed", func() bool {
			return slices.ContainsFunc(tapped[*tenure.Proposal](producerTap), func(p *tenure.Proposal) bool { return p.Head.Height == 3 })
		})
		time.Sleep(time.Second)
		signer.takeProposed(producerTap)
		time.Sleep(aWhile)
		require.False(t, tap.voted(ledger.KindPledge, 3))
	})
}

func TestOldTipsAreComparedAwayFromTheRulesAndAtALimitedRate(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, rival, _ := newStoried(t)
		signer := c.signers[0]
		c.start()
		c.until("the tip is far on", func() bool { return signer.Chain().Tip().Height > 2+nearTipBlocks })
		for range 10 * oldTipsQueued {
			signer.compareTips(tenure.Compare{Peer: c.gateway.key(), Tip: rival.Anchor(2)})
		}
		synctest.Wait()
		require.GreaterOrEqual(t, len(signer.oldTips), oldTipsQueued-1)
		c.until("it halts", func() bool {
			require.NoError(t, signer.Tracker().Show(rival.Heads()))
			return signer.Tracker().View().Halted
		})
	})
}

func TestAMandateThatContradictsItsBaseBlockIsKeptAsEvidence(t *testing.T) {
	for name, change := range map[string]func(*ledger.Mandate){
		"":        func(*ledger.Mandate) {},
		"ranking": func(m *ledger.Mandate) { m.Ranking = ledger.Ranking{{Key: ledger.Key{9}}} },
		"work":    func(m *ledger.Mandate) { m.Turn.Work = m.Turn.Work.Add(ledger.WorkOf(1)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			c.start()
			c.until("a turn is open", func() bool { return c.gateway.State().Mandate != nil })
			require.NoError(t, c.baseChain.Mine(t.Context())) // the first turn may be a hand-off, which names no base block
			c.until("its winner's turn is open", func() bool { return c.gateway.State().Mandate.Turn.Base == c.baseChain.Tip().Hash })
			mandate := *c.gateway.State().Mandate
			mandate.Turn.Attempt++
			change(&mandate)
			mandate.Certificate = c.keys.Certify(c.genesis.ChainID(), mandate.Statement())
			(*handler)(c.gateway.Node).Receive(c.producer.key(), tenure.Encode(&tenure.Status{Mandate: &mandate}))
			time.Sleep(time.Second)
			require.Equal(t, name != "", len(c.gateway.FalseMandates()) > 0, name)
		})
	}
}

func TestAJournalThatCannotBeReadCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newCluster(t, 1).signers[0].config
		v, err := openVotes(config)
		require.NoError(t, err)
		require.False(t, v.record.Lost)
		require.NoError(t, v.journal.Save([]byte("not a record")))
		require.NoError(t, v.Close())
		for range 2 { // and it stays so
			v, err = openVotes(config)
			require.NoError(t, err)
			require.True(t, v.record.Lost)
			require.NoError(t, v.Close())
		}
	})
}

func TestASwitchThatAQuorumDidNotApproveIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.start()
		c.confirm(0)
		forged := c.keys.Approve(c.genesis.ChainID(), 1, ledgertest.NewSigners(1, 1).Set, &c.genesis.Settings, 0)
		for _, h := range c.hosts() {
			require.Error(t, h.OfferSwitch(forged))
			require.Empty(t, h.offers.Pending())
		}
	})
}
