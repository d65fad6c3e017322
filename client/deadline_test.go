package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func TestCallsWithShortDeadlinesGetPastAGatewayThatHangs(t *testing.T) {
	for name, call := range map[string]func(*rig, *client.Client) bool{
		"a read": func(r *rig, c *client.Client) bool {
			_, err := c.History(r.within(3*time.Second), shop, client.HistoryQuery{})
			return err == nil
		},
		"a read that ends before a second gateway is asked": func(r *rig, c *client.Client) bool {
			_, err := c.History(r.within(100*time.Millisecond), shop, client.HistoryQuery{})
			return err == nil
		},
		"a post": func(r *rig, c *client.Client) bool {
			return must(c.Submit(r.within(3*time.Second), []ledger.Transfer{r.paying(0, 0)}, client.Options{}))[0].Paid()
		},
	} {
		for _, every := range []time.Duration{4 * time.Second, time.Second} { // one after the other, and overlapping
			onPaper(t, func(r *rig) {
				c := r.connect(r.Gateway(always(hanging)), r.honest)
				var calls sync.WaitGroup
				var answered atomic.Int64
				for range 30 {
					calls.Go(func() {
						if call(r, c) {
							answered.Add(1)
						}
					})
					time.Sleep(every)
				}
				calls.Wait()
				require.GreaterOrEqual(r, answered.Load(), int64(15), "%s every %v", name, every)
			})
		}
	}
}
