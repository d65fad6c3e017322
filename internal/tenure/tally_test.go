package tenure

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// counter is a gateway that is sent the signatures of 20 equal signers, of whom 14 are a quorum.
type counter struct {
	*Machine
	t       *testing.T
	signers *ledgertest.Signers
	checks  *pairings
}

func newCounter(t *testing.T) *counter {
	signers := ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, 20)...)
	m, checks := evidencePoolOf(signers)
	return &counter{m, t, signers, checks}
}

func (c *counter) statement() ledger.Statement { return ledger.Signing(c.tip.Height+1, ledger.Hash{1}) }

func (c *counter) hear(signer int, said, signed ledger.Statement) Output {
	vote := &Vote{Statement: said, Signature: c.signers.Secrets[signer].Vote(c.tip.Genesis.ChainID(), signed)}
	return c.Step(c.now, Received{c.signers.Set.Signers[signer].Key, vote})
}

func (c *counter) vote(from, to int) {
	for signer := from; signer < to; signer++ {
		c.hear(signer, c.statement(), c.statement())
	}
}

func (c *counter) forge(from, to int) {
	for signer := from; signer < to; signer++ {
		c.hear(signer, c.statement(), ledger.Statement{})
	}
}

// finish requires a true certificate, and returns what the height cost. It lets all distrust run out.
func (c *counter) finish() (checks int) {
	c.t.Helper()
	signed := c.window.lastSettled()
	require.NotNil(c.t, signed)
	require.NoError(c.t, c.signers.Set.Verify(c.tip.Genesis.ChainID(), c.statement(), signed.certified.Certificate))
	tip := *c.tip
	tip.Height++
	c.Step(c.now.Add(c.timing.Distrust<<maxOffences), Advanced{&tip})
	checks, c.checks.count = c.checks.count, 0
	return checks
}

func TestForgersCostOneSearchHoweverTheyBehaveAfterwards(t *testing.T) {
	c := newCounter(t)
	c.forge(0, 6)
	c.vote(6, 20)
	require.Less(t, c.finish(), 2*20)

	for _, liars := range []func(from, to int){c.forge, c.vote, c.forge} {
		liars(0, 6)
		c.vote(6, 20)
		require.Equal(t, 1, c.finish())
	}
}

func TestForgersThatTakeTurnsEachCostOneShortSearch(t *testing.T) {
	c := newCounter(t)
	for liar := range 6 {
		c.forge(0, liar+1)
		c.vote(liar+1, 20)
		require.LessOrEqual(t, c.finish(), 1+2*4+1) // the sum, halving 14, and the vote that fills the gap
	}
}

func TestAForgerIsClearedOnlyIfItIsNeededAndGenuine(t *testing.T) {
	c := newCounter(t)
	c.forge(0, 3)
	c.vote(3, 20)
	c.finish()

	c.forge(0, 1)
	c.vote(1, 16)
	require.Zero(t, c.checks.count)
	c.Step(c.now.Add(c.timing.Grace), Tick{})
	require.Equal(t, 3, c.finish()) // the thirteen, the forgery, and the first that is genuine
	for signer, s := range c.signers.Set.Signers {
		require.Equal(t, signer == 0 || signer == 2, c.evidencePool.hasForged(s.Key), "signer %d", signer)
	}
}

func TestManyDoubleVotesAreAllTriedButNotAtOnce(t *testing.T) {
	c := newCounter(t)
	const liars = maxVerifications + 4
	c.vote(0, liars)
	for signer := range liars {
		double := ledger.Signing(1, ledger.Hash{2})
		c.hear(signer, double, double)
	}
	require.Equal(t, 2*maxVerifications, c.checks.count)
	for range liars - maxVerifications {
		c.Step(c.now.Add(c.timing.Heartbeat), Tick{})
	}
	require.Len(t, c.evidencePool.evidence, liars)
}

func TestFalseAccusationsCannotCrowdOutADoubleVote(t *testing.T) {
	c := newCounter(t)
	liar, junk := c.signers.Set.Signers[1].Key, signedTwice(c.Machine, c.signers.Secrets[1])
	for i := range maxVerifications + maxPending {
		c.Step(c.now, Received{ledger.Key{byte(i), byte(i >> 8)}, junk})
	}
	c.Step(c.now, Received{liar, junk})

	c.vote(1, 2)
	double := ledger.Signing(1, ledger.Hash{2})
	c.hear(1, double, double)
	for range 2 {
		c.Step(c.now.Add(c.timing.Heartbeat), Tick{})
	}
	require.True(t, c.evidencePool.convicted[liar])
}
