package postgres_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
)

func (p *paper) nameStandby(name string) {
	p.exec("ALTER SYSTEM SET synchronous_standby_names = '" + name + "'")
	p.exec("SELECT pg_reload_conf()")
}

// waitsForStandby returns when the last query that does so began, or nothing.
func (p *paper) waitsForStandby(query string) string {
	return must(p.text("SELECT max(query_start) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ '" + query + "'"))
}

// loseStandby returns once commits wait for a standby that is away.
func (p *paper) loseStandby() {
	p.nameStandby("away")
	_, stopProbing := p.background(func(ctx context.Context) (err error) {
		for err == nil {
			_, err = p.pool.Exec(ctx, "SET LOCAL synchronous_commit = on; INSERT INTO credits DEFAULT VALUES")
		}
		return err
	})
	require.Eventually(p, func() bool { return p.waitsForStandby("credits") != "" }, patience, 10*time.Millisecond)
	stopProbing()
}

// rejectWithoutStandby rejects every order on the primary alone.
func (p *paper) rejectWithoutStandby() {
	p.loseStandby()
	p.rejectOnPrimary()
}

func (p *paper) rejectOnPrimary() {
	p.exec(`SET LOCAL synchronous_commit = on; UPDATE quillway_orders SET status = 'rejected';
		UPDATE quillway_accounts SET decided = decided + 1; SET LOCAL synchronous_commit = local`)
}

// A commit that the standby lacks can be read once its wait is cancelled, or the server has restarted. After a failover the order
// would be open again, and could be paid.
func TestARejectionIsNotToldUntilTheStandbyHasIt(t *testing.T) {
	p := onPaper(t)
	a := p.open(payer)
	var result postgres.Result
	answered, _ := p.background(func(ctx context.Context) (err error) { result, err = a.Send(ctx, order("a", 1)); return err })
	p.await("SELECT count(*) = 1 FROM quillway_orders")
	p.rejectWithoutStandby()
	require.Eventually(t, func() bool { return len(answered) > 0 || p.waitsForStandby("quillway_find_orders") != "" }, patience, 10*time.Millisecond)
	p.Kill() // the rows may have been sent before the commit
	require.Never(t, func() bool { return len(answered) > 0 }, 200*time.Millisecond, 10*time.Millisecond)

	require.NoError(t, p.Restart(p.ctx))
	p.pool.Reset()
	p.nameStandby("")
	require.NoError(t, <-answered)
	require.Equal(t, client.Rejected, result.Status)
}

// cancelWaits cancels each wait for the standby once, as an operator might. The server then reports the commit as a success.
func (p *paper) cancelWaits(until func(cancelled int) bool) {
	cancelled := map[string]bool{}
	require.Eventually(p, func() bool {
		if began := p.waitsForStandby("quillway_"); began != "" && !cancelled[began] {
			cancelled[began] = true
			p.exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query_start = '" + began + "'")
		}
		return until(len(cancelled))
	}, patience, 10*time.Millisecond)
}

func TestCancelledWaitsForTheStandbyTellOfNoRejection(t *testing.T) {
	for _, language := range []string{"Go", "TypeScript"} {
		t.Run(language, func(t *testing.T) {
			p, genesis, gateway := onPaper(t), filepath.Join(t.TempDir(), "genesis.json"), httptest.NewServer(http.NotFoundHandler())
			t.Cleanup(gateway.Close)
			require.NoError(t, os.WriteFile(genesis, must(json.Marshal(p.Genesis)), 0o600))
			p.exec("ALTER DATABASE postgres SET client_min_messages = error")
			env := []string{"KEYLESS=1", "DATABASE_URL=" + p.URL("postgres"), "GATEWAYS=" + gateway.URL, "GENESIS=" + genesis, fmt.Sprint("PAYER=", payer), fmt.Sprint("SHOP=", shop)}
			answers := make(chan string, 1)
			startReplica(t, programOf(t, language), env, io.Discard, func(_, status, _ string) { answers <- status }).orders <- "a 1\n"
			p.await("SELECT count(*) = 1 FROM quillway_orders")
			p.rejectWithoutStandby()
			p.cancelWaits(func(cancelled int) bool { return cancelled > 5 || len(answers) > 0 })
			require.Empty(t, answers, "the rejection was told")

			p.nameStandby("")
			require.Eventually(t, func() bool { return len(answers) > 0 }, patience, 10*time.Millisecond)
			require.Equal(t, "rejected", <-answers)
		})
	}
}

func TestCancelledWaitsForTheStandbyPassNoTransferForSaved(t *testing.T) {
	p := onPaper(t)
	err := p.open(payer).WithStore(p.ctx, func(_ context.Context, store client.Store) error {
		p.loseStandby()
		saved, _ := p.background(func(context.Context) error { return store.Save([]client.Record{{Ref: "a", Transfer: p.sign(0, "")}}) })
		p.cancelWaits(func(int) bool { return len(saved) > 0 })
		p.nameStandby("")
		return <-saved
	})
	require.Error(t, err, "it passed for saved")
}

// Such a pool ends a call that has run out of time by cancelling it. The server then stops waiting, and reports success.
func TestAWaitForTheStandbyThatThePoolCancelsIsNoSuccess(t *testing.T) {
	p := onPaper(t)
	config := p.pool.Config()
	config.ConnConfig.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: conn, DeadlineDelay: patience}
	}
	pool := must(pgxpool.NewWithConfig(p.ctx, config))
	t.Cleanup(pool.Close)
	a := must(postgres.Open(p.ctx, pool, p.client, dev(payer)))
	answered, _ := p.background(func(ctx context.Context) (err error) { _, err = a.Send(ctx, order("a", 1)); return err })
	p.await("SELECT count(*) = 1 FROM quillway_orders")
	p.rejectWithoutStandby()
	defer p.nameStandby("")
	reads := map[string]bool{}
	require.Eventually(t, func() bool {
		reads[p.waitsForStandby("quillway_find_orders")] = true
		delete(reads, "")
		return len(answered) > 0 || len(reads) > 1
	}, patience, 10*time.Millisecond)
	require.Empty(t, answered, "the rejection was told")
}
