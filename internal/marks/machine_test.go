package marks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var producerKey = ledger.KeyOf(ledgertest.Key("producer"))

// A net is some signers and a producer, which share a tip and a clock.
type net struct {
	t        testing.TB
	keys     *ledgertest.Signers
	tip      ledger.Tip
	now      time.Time
	signers  []*member
	producer *member
	lose     func(from, to *member, m Message) bool
	sent     int
}

type member struct {
	*Machine
	crypto  *counter
	own     []ledger.Mark
	leftOut bool
}

// A counter counts the checks that cost a pairing.
type counter struct {
	tenure.Keys
	pairings int
}

func (c *counter) VerifySum(set *ledger.SignerSet, s ledger.Statement, signers []int, sum ledger.VoteSignature) bool {
	c.pairings++
	return c.Keys.VerifySum(set, s, signers, sum)
}

func newNet(t testing.TB, weights ...uint64) *net {
	n := &net{t: t, keys: ledgertest.NewSigners(0, weights...), now: time.Unix(1e9, 0), lose: func(_, _ *member, _ Message) bool { return false }}
	n.tip = *n.keys.Genesis().Tip()
	n.tip.Height, n.tip.Producer = 10, producerKey
	for i, secret := range n.keys.Secrets {
		n.signers = append(n.signers, n.join(n.keys.Set.Signers[i].Key, secret))
	}
	n.producer = n.join(producerKey, nil)
	return n
}

func (n *net) join(key ledger.Key, secret *ledger.VoteSecret) *member {
	crypto := &counter{Keys: tenure.Keys{ChainID: n.tip.Genesis.ChainID(), Secret: secret}}
	return &member{Machine: New(Config{Self: key, Crypto: crypto}, new(n.tip)), crypto: crypto}
}

func markAt(baseHeight uint64, fork byte) ledger.Mark {
	return ledger.Mark{BaseHeight: baseHeight, BaseHash: ledger.Hash{fork}, Anchored: 5, Final: 1}
}

// read has some signers judge a fork, whose marks are given newest first.
func (n *net) read(signers []int, marks ...ledger.Mark) {
	for _, i := range signers {
		n.signers[i].own = marks
	}
	n.pass(Tick)
}

// pass steps every machine, tick by tick, and delivers what they send as frames.
func (n *net) pass(d time.Duration) {
	all := append(slices.Clone(n.signers), n.producer)
	for end := n.now.Add(d); n.now.Before(end); n.now = n.now.Add(Tick) {
		for _, from := range all {
			own := slices.DeleteFunc(slices.Clone(from.own), func(m ledger.Mark) bool { return !n.tip.TakesMark(m) })
			out := from.Step(n.now, Facts{Tip: new(n.tip), Own: own, Producers: []ledger.Key{producerKey}, Acting: producerKey})
			from.leftOut = from.leftOut || out.LeftOut
			for _, send := range out.Sends {
				message, err := Decode(Encode(send.Message))
				require.NoError(n.t, err)
				for _, to := range all {
					if slices.Contains(send.To, to.config.Self) && !n.lose(from, to, message) {
						n.sent++
						to.Receive(n.now, from.config.Self, message)
					}
				}
			}
		}
	}
}

// makeBlocks has an honest producer make blocks, or one that leaves marks out.
func (n *net) makeBlocks(count int, honest bool) {
	for range count {
		if newest := n.producer.Newest(); honest && newest != nil {
			n.tip.Mark = newest.Mark
		}
		n.tip.Height++
		n.pass(n.tip.BlockInterval())
	}
}

func (n *net) requireCertified(want ledger.Mark) {
	n.t.Helper()
	got := n.producer.Newest()
	require.NotNil(n.t, got)
	require.Equal(n.t, want, got.Mark)
	require.Equal(n.t, n.tip.Signers.Hash(), got.Signers)
	require.True(n.t, tenure.Certified(n.producer.crypto.Keys, n.tip.Signers, want.Statement(), got.Certificate))
}

func (n *net) blamers() int {
	return len(slices.DeleteFunc(slices.Clone(n.signers), func(m *member) bool { return !m.leftOut }))
}

func (n *net) vote(signer int, mark, signed ledger.Mark) *Vote {
	return &Vote{Mark: mark, Signers: n.tip.Signers.Hash(), Signature: n.signers[signer].crypto.Vote(signed.Statement())}
}

func (n *net) tell(signer int, m Message) {
	n.producer.Receive(n.now, n.signers[signer].config.Self, m)
}

func TestAMarkTakesSeventyPercentOfTheWeight(t *testing.T) {
	n := newNet(t, 30, 39, 1, 30)
	n.read([]int{0, 1}, markAt(1, 0))
	n.makeBlocks(10, true)
	require.Zero(t, n.tip.Mark)
	require.Zero(t, n.blamers())
	n.read([]int{2}, markAt(1, 0))
	n.requireCertified(markAt(1, 0))
}

func TestACalmMarkCostsOneFrameASignerAndOnePairing(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	for height := range uint64(3) {
		n.read([]int{0, 1, 2, 3}, markAt(height+1, 0))
		n.makeBlocks(10, true)
		require.Equal(t, markAt(height+1, 0), n.tip.Mark)
	}
	require.Equal(t, []int{3 * 4, 3, 0, 0}, []int{n.sent, n.producer.crypto.pairings, n.signers[0].crypto.pairings, n.blamers()})
	require.Nil(t, n.producer.Newest())
}

func TestSignersWhoseForksDifferCertifyTheNewestBlockThatTheyShare(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	n.read([]int{0, 1}, markAt(3, 'a'), markAt(2, 0), markAt(1, 0))
	n.read([]int{2, 3}, markAt(3, 'b'), markAt(2, 0), markAt(1, 0))
	n.requireCertified(markAt(2, 0))
	n.read([]int{2}, markAt(4, 'a'), markAt(3, 'a'))
	n.requireCertified(markAt(3, 'a'))
}

func TestAForgedVoteKeepsNoMarkOutAndIsCheckedOnce(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	n.tell(3, n.vote(3, markAt(1, 0), markAt(9, 0)))
	n.read([]int{0, 1}, markAt(1, 0))
	require.Nil(t, n.producer.Newest())
	n.read([]int{2}, markAt(1, 0))
	n.requireCertified(markAt(1, 0))

	before := n.producer.crypto.pairings
	n.tell(3, n.vote(3, markAt(2, 0), markAt(9, 0)))
	n.read([]int{0, 1, 2}, markAt(2, 0))
	n.requireCertified(markAt(2, 0))
	require.Equal(t, before+1, n.producer.crypto.pairings)
}

func TestAProofCountsOnlyFromASignerAndWithAQuorumsVotes(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	proof := func(voters ...int) *Proof {
		mark := markAt(1, 0)
		return &Proof{ledger.CertifiedMark{Mark: mark, Signers: n.tip.Signers.Hash(), Certificate: n.keys.Certify(n.tip.Genesis.ChainID(), mark.Statement(), voters...)}}
	}
	n.producer.Receive(n.now, ledger.Key{1}, proof())
	n.tell(0, proof(0, 1))
	n.tell(0, proof())
	require.Nil(t, n.producer.Newest(), "one that has sent a false proof is not heard for a while")
	n.tell(1, proof(0, 1, 2))
	n.requireCertified(markAt(1, 0))
}

func TestALiarsVotesTakeBoundedRoom(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	vote := n.vote(3, markAt(1, 0), markAt(1, 0))
	for height := range uint64(1000) {
		n.tell(3, &Vote{Mark: markAt(height+1, 'x'), Signers: vote.Signers, Signature: vote.Signature})
	}
	require.Len(t, n.producer.tally.weights, maxBallots)
	for range 3 {
		n.tell(2, n.vote(2, markAt(1, 0), markAt(1, 0)))
	}
	require.EqualValues(t, 1, n.producer.tally.weights[markAt(1, 0)], "a vote counts once")
}

func TestVotesThatAreLostAreSentAgain(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	n.lose = func(_, _ *member, _ Message) bool { return true }
	n.read([]int{0, 1, 2}, markAt(1, 0))
	n.pass(time.Minute)
	n.lose = func(_, _ *member, _ Message) bool { return false }
	n.pass(longestPause)
	n.requireCertified(markAt(1, 0))
}

func TestAProducerIsNotBlamedForVotesThatWereKeptFromIt(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	n.lose = func(from, to *member, _ Message) bool { return from == n.signers[2] && to == n.producer }
	n.read([]int{0, 1, 2}, markAt(1, 0))
	n.makeBlocks(20, true)
	require.Equal(t, markAt(1, 0), n.tip.Mark)
	require.Zero(t, n.blamers())
}

func TestAProducerThatLeavesMarksOutIsBlamedThoughNewOnesKeepComing(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	var fork []ledger.Mark
	for height := range uint64(8) {
		fork = slices.Insert(fork, 0, markAt(height+1, 0))
		n.read([]int{0, 1, 2, 3}, fork[:min(len(fork), MaxOwn)]...)
		n.makeBlocks(1, false)
	}
	require.Equal(t, 4, n.blamers())
}

func TestAProducerIsNotBlamedForAMarkWhileItMakesNoBlocks(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	n.read([]int{0, 1, 2, 3}, markAt(1, 0))
	n.pass(time.Minute)
	n.makeBlocks(patienceBlocks-1, false)
	require.Zero(t, n.blamers())
}

func TestNewSignersCertifyAMarkAgain(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	n.read([]int{0, 1, 2}, markAt(1, 0))
	late := n.vote(0, markAt(1, 0), markAt(1, 0))
	n.keys = n.keys.Replacing(1)
	n.tip.Signers = n.keys.Set
	n.signers[0] = n.join(n.keys.Set.Signers[0].Key, n.keys.Secrets[0])
	n.pass(Tick)
	require.Nil(t, n.producer.Newest(), "no block of the new signers can carry the old certificate")
	n.tell(0, late)
	n.read([]int{0}, markAt(1, 0))
	n.pass(longestPause)
	n.requireCertified(markAt(1, 0))
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(&Vote{Mark: markAt(1, 0)}))
	f.Add(Encode(&Proof{ledger.CertifiedMark{Certificate: ledger.Certificate{Signers: ledger.NewBitmap(4)}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if message, err := Decode(frame); err == nil {
			require.Equal(t, frame, Encode(message))
		}
	})
}

// BenchmarkCertify is a producer's work for one mark.
func BenchmarkCertify(b *testing.B) {
	for _, count := range []int{4, 200} {
		b.Run(fmt.Sprint(count, "signers"), func(b *testing.B) {
			n := newNet(b, slices.Repeat([]uint64{1}, count)...)
			var votes []*Vote
			for i := range count {
				votes = append(votes, n.vote(i, markAt(1, 0), markAt(1, 0)))
			}
			for b.Loop() {
				n.producer = n.join(producerKey, nil)
				for i, vote := range votes {
					n.tell(i, vote)
				}
				n.producer.Step(n.now, Facts{Tip: &n.tip})
			}
			n.requireCertified(markAt(1, 0))
		})
	}
}

func TestAProducerIsNotBlamedForTheBlocksThatWereInFlightWhenItWasGivenAMark(t *testing.T) {
	n := newNet(t, 1, 1, 1, 1)
	n.tip.Settings.SetPace(ledger.Pace{IntervalMillis: 250})
	n.read([]int{0, 1, 2, 3}, markAt(1, 0))
	n.pass(time.Minute)
	n.makeBlocks(patienceBlocks+int(n.tip.Window())-2, false)
	require.Zero(t, n.blamers())
	n.makeBlocks(1, false)
	require.Equal(t, 4, n.blamers())
}
