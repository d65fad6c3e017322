// Package postgres_test tries both clients' PostgreSQL packages against a real server.
package postgres_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/ports"
	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
	"github.com/tallyport/quillway/ledger"
)

// patience bounds every wait. Only a test that fails uses it up.
const patience = 3 * time.Minute

// tick is how often a wait looks.
const tick = 10 * time.Millisecond

func TestMain(m *testing.M) {
	if os.Getenv(replicaVariable) != "" {
		runGoReplica()
		return
	}
	devnettest.Main(m)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func dev(i uint64) ledger.Key { return ledger.KeyOf(ledger.DevKey(i)) }

// needs skips a test for want of a tool, but fails it in CI.
func needs(t testing.TB, missing error) {
	t.Helper()
	if missing != nil && os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skipf("PostgreSQL was not tested, because: %v", missing)
	}
	require.NoError(t, missing)
}

func needsServer(t testing.TB) {
	_, err := labpostgres.Program("postgres")
	needs(t, err)
}

// A database is a server of the test's own.
type database struct {
	testing.TB
	*labpostgres.Server
	pool *pgxpool.Pool
	url  string // for replicas' processes
}

func freePort(t testing.TB) string {
	claim := must(ports.Find(1))
	t.Cleanup(func() { require.NoError(t, claim.Close()) })
	_, port, _ := net.SplitHostPort(claim.Address(0))
	return port
}

// connect replaces the test's own pool.
func (d *database) connect(url string) {
	if d.pool != nil {
		d.pool.Close()
	}
	d.pool = must(pgxpool.New(context.Background(), url+"&pool_max_conns=12"))
}

// newDatabase sets the two defaults that are most dangerous to a store. Its table credits takes a ref any number of times.
func newDatabase(t testing.TB) *database {
	needsServer(t)
	dir := devnettest.Folder(t)
	server, err := labpostgres.Start(t.Context(), dir, freePort(t),
		"synchronous_commit=off", "wal_writer_delay=10s", "default_transaction_isolation=repeatable read")
	require.NoError(t, err)
	d := &database{TB: t, Server: server, url: server.URL("postgres")}
	d.connect(d.url)
	t.Cleanup(func() {
		d.pool.Close()
		server.Stop()
		require.NoError(t, os.RemoveAll(dir+"/data")) // a test that fails keeps only the log
	})
	d.exec("SET LOCAL synchronous_commit = on; CREATE TABLE credits (number serial, ref text)")
	return d
}

func (d *database) exec(sql string) {
	d.Helper()
	_, err := d.pool.Exec(d.Context(), sql)
	require.NoError(d, err)
}

func (d *database) text(sql string) (text string, err error) {
	err = d.pool.QueryRow(d.Context(), fmt.Sprintf("SELECT coalesce((%s)::text, '')", sql)).Scan(&text)
	return text, err
}

// await waits until a query gives true.
func (d *database) await(sql string) {
	d.Helper()
	require.Eventually(d, func() bool {
		text, _ := d.text(sql)
		return text == "true"
	}, patience, 10*time.Millisecond, sql)
}

func (d *database) crash() {
	d.Kill()
	require.NoError(d, d.Restart(d.Context()))
	d.pool.Reset()
}
