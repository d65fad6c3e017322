package node

import (
	"bytes"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestABlocksLineHasItsStagesAndWhoMadeTheQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		s := stages{
			seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stages"}, []string{"stage"}),
			log:     slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})), open: map[uint64]*passage{},
		}
		step := func(event tenure.Event, effects ...tenure.Effect) {
			s.observe(event, tenure.Output{Effects: effects})
			time.Sleep(time.Millisecond)
			for _, effect := range effects {
				s.carriedOut(effect)
			}
		}
		pledge := &tenure.Vote{Statement: ledger.Statement{Kind: ledger.KindPledge, Height: 7}}
		step(tenure.Tick{}, tenure.Obtain{Height: 7}, tenure.Send{Message: pledge})
		step(tenure.Tick{}, tenure.Send{Message: pledge}) // a repeat
		step(tenure.Received{From: ledger.Key{0xab}, Message: pledge}, tenure.Send{Message: &tenure.Proof{Statement: pledge.Statement}})
		step(tenure.Checked{Head: ledger.Head{Header: ledger.Header{Height: 7, Count: 30}}})
		tip := new(ledger.Tip)
		tip.Height = 7
		step(tenure.Advanced{Tip: tip})

		require.Regexp(t, `height=7 transfers=30 committed_us=\d+ proposed=4000 pledged=4000 pledge_out=3000 pledges=2000 checked=1000 last_pledge=ab000000\n$`, log.String())
		require.Empty(t, s.open)
	})
}
