package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	checksPerSecond = 100_000
	overwork        = 2 * checksPerSecond
)

func (o *observer) signsOf(count uint32) {
	m, head := o.State().Mandate, o.signers.Next(o.config.Tip).Head
	head.Turn, head.Producer, head.Mandate, head.Count = m.Turn, m.Producer().Key, m, count
	o.step(tenure.Checked{Head: head, Valid: true, Speed: checksPerSecond})
	o.advance(head)
}

// lateLap has gateways complain of each standing producer's first block, which comes too late to accuse it, and of one more.
func (o *observer) lateLap(first uint32, gateways ...ledger.Key) {
	o.enter(0)
	o.signsOwn()
	o.complainOf(waitLimit, gateways...)
	count := first
	for range len(standing) + 1 {
		o.passes(waitLimit)
		o.handOff()
		o.signsOf(count)
		o.complainOf(waitLimit, gateways...)
		count = overwork
	}
}

func TestASignerTakesItForAnOverloadOnlyIfEveryProducerOverworksIt(t *testing.T) {
	for name, c := range map[string]struct {
		first    uint32
		gateways []ledger.Key
		cause    string
	}{
		"every block is large":  {overwork, listed, ""},
		"one producer's is not": {checksPerSecond, listed, "backlog"},
		"one gateway says so":   {overwork, listed[:1], "backlog"},
	} {
		o := newObserver(t)
		o.lateLap(c.first, c.gateways...)
		require.Equal(t, c.cause, o.cause(), name)
	}
}

func TestOverworkExcusesNoProducerForGood(t *testing.T) {
	for name, c := range map[string]struct {
		count    uint32
		gateways []ledger.Key
		kept     time.Duration
	}{
		"it goes on":           {overwork, listed, 8 * tenure.DefaultTiming.Slack},
		"a block is small":     {overwork / 10, listed, blockInterval},
		"one gateway is quiet": {overwork, listed[:1], tenure.DefaultTiming.Drain + blockInterval},
	} {
		o := newObserver(t)
		o.lateLap(overwork, listed...)
		began := o.now
		for o.cause() == "" && o.now.Sub(began) < time.Minute {
			o.passes(blockInterval)
			o.signsOf(c.count)
			o.complainOf(waitLimit, c.gateways...)
		}
		require.Equal(t, c.kept, o.now.Sub(began), name)
	}
}

func TestAnOverworkedSignerGivesABlockTwiceTheSlack(t *testing.T) {
	o := newObserver(t)
	o.lateLap(overwork, listed...)
	o.hear(o.signer(1), o.proof(ledger.KindLock, o.handOffs(), o.block(o.handOffs())))
	o.passes(blockInterval + 2*tenure.DefaultTiming.Slack)
	require.Empty(t, o.cause())
	o.passes(time.Millisecond)
	require.Equal(t, "stuck", o.cause())
}
