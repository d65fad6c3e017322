package blocks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
)

// A pipeline is a builder of quick blocks with an endless backlog, and signers across the world that check so many a second.
type pipeline struct {
	*Builder
	tip    ledger.Tip
	speed  float64
	lies   bool      // a quorum reports each block as it comes
	freeAt time.Time // when the signers will have checked all that is sealed
	flying []flyingBlock
}

type flyingBlock struct {
	stream              relay.Stream
	transfers           int
	sealedAt, checkedAt time.Time
}

const pipelineTrip, pipelineLoad = 100 * time.Millisecond, 30_000

func newPipeline(t *testing.T, speed float64) *pipeline {
	story := quickStory(t, 0)
	p := &pipeline{Builder: NewBuilder(story.Open(vfs.NewMem()), nil, nil, nil), tip: *story.Genesis.Tip().After(*story.Signed[1]), speed: speed}
	settings := *p.tip.Settings
	settings.SetPace(ledger.Pace{IntervalMillis: 50, SlackMillis: 1000})
	settings.Gateways, p.tip.Settings = nil, &settings
	p.window.pace, p.window.pacedAt, p.window.roundTrip = pipelineLoad, time.Now(), 2*pipelineTrip
	p.open = &filling{height: p.tip.Height + 1, parentAt: time.Now()}
	return p
}

// run returns how many transfers were signed in each second, the largest block, and the longest that one took.
func (p *pipeline) run(length time.Duration, owed bool) (perSecond float64, largest int, longest time.Duration) {
	interval := p.tip.BlockInterval()
	for range length / interval {
		time.Sleep(interval)
		now := time.Now()
		for _, b := range p.flying {
			if now.Sub(b.checkedAt) >= pipelineTrip || p.lies && now.Sub(b.sealedAt) >= 3*pipelineTrip {
				for _, signer := range p.tip.Signers.Signers {
					p.window.hear(signer.Key, Progress{b.stream, uint32(b.transfers)})
				}
			}
		}
		for ; len(p.flying) > 0 && now.Sub(p.flying[0].checkedAt) >= 2*pipelineTrip; p.flying = p.flying[1:] {
			b := p.flying[0]
			if span, ended := p.signed.add(b.transfers, now.Sub(p.signedAt), interval); ended {
				p.window.shown(span.weight, max(span.elapsed, span.intervals), now)
			}
			p.tip.Height, p.signedAt = b.stream.Height, now
			perSecond, longest = perSecond+float64(b.transfers)/length.Seconds(), max(longest, now.Sub(b.sealedAt))
		}
		if p.open.height > p.tip.Height+p.tip.Window() {
			continue
		}
		stream := relay.Stream{Height: p.open.height}
		limit, spareLimit := p.limits(stream, &p.tip)
		if !owed {
			limit = min(limit, spareLimit)
		}
		limit = max(limit, 0)
		if arrival := now.Add(2 * pipelineTrip); arrival.After(p.freeAt) {
			p.freeAt = arrival
		}
		p.freeAt = p.freeAt.Add(time.Duration(float64(limit) / p.speed * float64(time.Second)))
		p.flying, largest = append(p.flying, flyingBlock{stream, limit, now, p.freeAt}), max(largest, limit)
		p.window.seal(stream.Height, limit, 0, p.tip.Slack(), now)
		p.open = &filling{height: stream.Height + 1, parentAt: now}
	}
	return perSecond, largest, longest
}

func TestQuickBlocksTakeABacklogAsFastAsFarSignersCheckIt(t *testing.T) {
	for _, owed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p := newPipeline(t, 3*pipelineLoad)
			_, largest, _ := p.run(500*time.Millisecond, owed)
			require.Equal(t, moderateBlock, largest)
			p.run(2*time.Second, owed)
			perSecond, _, longest := p.run(10*time.Second, owed)
			require.Greater(t, perSecond, p.speed*0.9)
			require.Less(t, longest, p.tip.Slack()*5/4)
		})
	}
}

func TestQuickBlocksThatAreSpacedOutCarryMoreThanThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeline(t, pipelineLoad)
		time.Sleep(300 * time.Millisecond)
		limit, _ := p.limits(relay.Stream{}, &p.tip)
		require.InEpsilon(t, mostGain*0.3*pipelineLoad, limit, 0.05)
	})
}

func TestFalseReportsDoNotSwellACautiousProducersQuickBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeline(t, 2*pipelineLoad)
		p.lies, p.window.cautious = true, true
		p.run(5*time.Second, false)
		perSecond, _, longest := p.run(10*time.Second, false)
		require.Greater(t, perSecond, p.speed*0.9)
		require.Less(t, longest, p.tip.Slack()*5/4)
	})
}
