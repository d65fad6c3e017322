package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// The routes come from the API's description, so a new one is walked too. The gateway lacks block 2, or the base block of its anchor.
func TestEveryReadIsTrueRefusedOrMarkedInEveryState(t *testing.T) {
	t.Parallel()
	for state, c := range map[string]struct {
		enter func(*site)
		// A token may rest on the signers' last round, so it gets an old answer from a gateway that has yet to notice.
		tokenSuffices bool
	}{
		"current": {enter: func(s *site) {
			s.catchUp()
			s.settle().eventually(func() bool { return s.now().mark == s.world.chain.Tip().Mark })
		}},
		"just woken":      {enter: func(s *site) { s.woken.Store(true) }, tokenSuffices: true},
		"not vouched for": {enter: func(s *site) { s.unsure.Store(true) }},
		"in a stall":      {enter: func(s *site) { s.unsure.Store(true); s.level.Store(true) }},
		"cut off":         {enter: func(s *site) { s.unsure.Store(true); s.isolate(true) }},
		"lagging":         {enter: func(s *site) { s.unsure.Store(true); s.certified.Store(3); s.lagging.Store(true); s.isolate(true) }},
		"no base node":    {enter: func(s *site) { s.catchUp(); s.settle().impatient() }},
		"restarted": {enter: func(s *site) {
			s.behind.Store(true)
			s.changed <- struct{}{}
			s.eventually(func() bool { return !s.now().caughtUp })
		}},
	} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s, current, paid := w.open(), w.open(), w.pay(0, 1, 1, forInvoice(0, 1))
			w.seal(w.pay(0, 1, 0))
			earlier := s.settle().get("/v1/status").seen
			if s.cutOff(); state == "no base node" {
				s.stopBase()
			}
			w.seal(paid)
			w.anchor(ledger.FinalDepth)
			newest := current.settle().get("/v1/status").seen
			c.enter(s)

			reads := s.everyRead(paid)
			// No block changes the first two, and no two gateways need give the same for the others.
			for _, id := range []string{"getGenesis", "getOpening", "streamEvents", "getPresent", "listEvidence", "listHandOffs"} {
				require.Contains(t, reads, id)
				delete(reads, id)
			}
			var checks []func()
			for _, path := range reads {
				truth := current.get(path)
				for _, seen := range []string{"", earlier, newest} {
					for _, asked := range []string{path, path + "&allow_stale=true"} {
						reply := later(func() answer { return s.get(asked, seen) })
						checks = append(checks, func() {
							got, what := reply(), fmt.Sprintf("%s with the token %q", asked, seen)
							assert.GreaterOrEqual(t, api.HeightOf(got.seen), api.HeightOf(seen), what)
							switch {
							case got.Retry:
								assert.NotEqual(t, "current", state, "%s: %s", what, got.body)
							case got.header.Get(api.StaleHeader) != "":
								assert.NotEqual(t, path, asked, "%s is old, though that was not allowed", what)
							case c.tokenSuffices && seen == earlier && got.Code == "":
							default:
								assert.Equal(t, string(truth.body), string(got.body), what)
							}
						})
					}
				}
			}
			for _, check := range checks {
				check()
			}
		})
	}
}
