package postgres_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
)

// A pair is a primary and its synchronous standby, which twins reach through a pooler.
type pair struct {
	*paper
	standby *database
	pooler  *labpostgres.Pooler
}

func newPair(p *paper) *pair {
	if testing.Short() {
		p.Skip("it runs two servers and a pooler")
	}
	_, err := labpostgres.PoolerProgram()
	needs(p, err)
	dir := devnettest.Folder(p)
	standby := &database{TB: p.TB, Server: must(p.StartStandby(p.ctx, dir, freePort(p)))}
	standby.connect(standby.URL("postgres"))
	p.Cleanup(func() {
		standby.pool.Close()
		standby.Kill()
		require.NoError(p, os.RemoveAll(dir+"/data"))
	})
	p.nameStandby("*")
	p.await("SELECT count(*) = 1 FROM pg_stat_replication WHERE sync_state = 'sync'")
	pooler := must(p.StartPooler(p.ctx, freePort(p)))
	p.Cleanup(pooler.Kill)
	p.url = pooler.URL("postgres") + "&default_query_exec_mode=exec" // for the test's own credits, which pgx would prepare
	return &pair{p, standby, pooler}
}

func (p *pair) cutStandbyOff() {
	p.standby.exec("ALTER SYSTEM SET primary_conninfo = ''")
	p.standby.exec("SELECT pg_reload_conf()")
	p.await("SELECT count(*) = 0 FROM pg_stat_replication")
}

// failOver does as an operator would. PAUSE waits for the commits that hang, so those are cancelled, and then pass for successes.
func (p *pair) failOver() {
	paused, _ := p.background(func(ctx context.Context) error { return p.pooler.Tell(ctx, "PAUSE") })
	require.Eventually(p, p.pooler.IsPausing, patience, 10*time.Millisecond)
	require.Eventually(p, func() bool {
		_, _ = p.text("SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") // it is tried again
		return len(paused) > 0
	}, patience, 10*time.Millisecond)
	require.NoError(p, <-paused)
	p.Kill()
	require.Equal(p, "true", must(p.standby.text("SELECT pg_promote(true, 180)")))
	p.connect(p.standby.URL("postgres"))
	require.NoError(p, p.pooler.PointAt(p.ctx, p.standby.Server))
	require.NoError(p, p.pooler.Tell(p.ctx, "RESUME"))
}

func TestAnOrderIsPaidAndCreditedOnceWhicheverCommitAFailoverLoses(t *testing.T) {
	t.Parallel()
	for lost, change := range map[string]string{
		"order": "INSERT ON quillway_orders", "transfer": "INSERT ON quillway_transfers", "decision": "UPDATE ON quillway_orders", "credit": "INSERT ON credits",
	} {
		t.Run(lost, func(t *testing.T) {
			inBothLanguages(t, func(paper *paper, language string) {
				p := newPair(paper)
				awaitCaught, release := p.trap(change)
				w := p.startTwin(language, p.receiving())
				w.orders <- "a 7\n"
				awaitCaught()
				p.cutStandbyOff()
				release()
				p.await("SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
				p.failOver()

				require.Equal(p, "a confirmed", w.answer())
				p.credited("a")
				w.sends("b", 10, "confirmed")
				p.credited("ab")
				require.EqualValues(p, 17, p.received())
			})
		})
	}
}

func TestARejectionThatAFailoverLosesWasNeverTold(t *testing.T) {
	t.Parallel()
	for _, level := range []string{"on", "local"} {
		t.Run(level, func(t *testing.T) {
			inBothLanguages(t, func(paper *paper, language string) {
				paper.exec("ALTER DATABASE postgres SET synchronous_commit = '" + level + "'")
				p := newPair(paper)
				w := p.startTwin(language, "KEYLESS=1")
				w.orders <- "a 7\n"
				p.await("SELECT count(*) = 1 FROM quillway_orders")
				p.standby.await("SELECT count(*) = 1 FROM quillway_orders")
				p.cutStandbyOff()
				p.rejectOnPrimary()
				require.Eventually(p, func() bool { return len(w.answers) > 0 || p.waitsForStandby("quillway_find_orders") != "" }, patience, 10*time.Millisecond)
				p.failOver()

				p.pay(p.open(payer))
				require.Equal(p, "a confirmed", w.answer())
				require.EqualValues(p, 7, p.received())
			})
		})
	}
}
