package upgrade_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/lab/postgres"
)

const replicaSource = "testdata/replica"

// replicas builds the user's replica with an earlier release's client, and with today's.
func replicas(t *testing.T, earlier release) (old, next string) {
	old, next = filepath.Join(t.TempDir(), "replica"), filepath.Join(t.TempDir(), "replica")
	require.NoError(t, os.CopyFS(filepath.Join(earlier.source, "cmd", "replica"), os.DirFS(replicaSource)))
	mustRun(t, "go", "-C", earlier.source, "build", "-buildvcs=false", "-o", old, "./cmd/replica")
	mustRun(t, "go", "build", "-o", next, "./"+replicaSource)
	return old, next
}

// newDatabase starts a server with the replica's own table.
func newDatabase(t *testing.T) (url string, _ *pgx.Conn) {
	claim, err := ports.Find(1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, claim.Close()) })
	_, port, err := net.SplitHostPort(claim.Address(0))
	require.NoError(t, err)
	server, err := postgres.Start(t.Context(), devnettest.Folder(t), port)
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	conn, err := pgx.Connect(t.Context(), server.URL("postgres"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close(context.Background())) })
	_, err = conn.Exec(t.Context(), "CREATE TABLE credits (number serial, ref text)")
	require.NoError(t, err)
	return server.URL("postgres"), conn
}

func TestReplicasGoOnFromTheTablesThatAnOldReleaseLeft(t *testing.T) {
	skipWithoutHistory(t, moneyRelease)
	if _, err := postgres.Program("postgres"); err != nil && os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skip(err)
	}
	next, old := today(t), released(t, moneyRelease)
	oldReplica, nextReplica := replicas(t, old)
	t.Parallel()
	n := found(t, old)
	database, conn := newDatabase(t)
	text := func(sql string) (text string) {
		require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&text))
		return text
	}

	t.Log("The old release pays two orders, credits one of them, and dies with a third signed.")
	ids := map[string][]byte{"credited": n.run(oldReplica, database, "pay", "credited")}
	n.run(oldReplica, database, "credit", "credited", "deposits")
	ids["paid"] = n.run(oldReplica, database, "pay", "paid")
	n.killAsItPosts(func(ctx context.Context, gateway string) *exec.Cmd {
		command := n.command(ctx, oldReplica, database, "pay", "signed")
		command.Env = append(command.Env, "QUILLWAY_GATEWAYS="+gateway)
		return command
	})
	require.Equal(t, "pending", text("SELECT status FROM quillway_orders JOIN quillway_transfers USING (account, ref) WHERE ref = 'signed'"))

	t.Log("Today's nodes and replicas finish all of it, by the plan that the upgrade has made.")
	n.keepPorts()
	n.stop()
	n.start(next)
	for ref, id := range ids {
		require.Equal(t, string(id), string(n.run(nextReplica, database, "pay", ref)), "the ref %q was paid again", ref)
	}
	n.run(nextReplica, database, "pay", "signed")
	n.run(nextReplica, database, "pay", "new")
	n.run(nextReplica, database, "credit", "new", text("SELECT plan::text FROM quillway_cursors"))
	require.Equal(t, "credited paid signed new", text("SELECT string_agg(ref, ' ' ORDER BY number) FROM credits"))
	require.Equal(t, fmt.Sprint(openingBalance+4*250), text("SELECT balance::text FROM quillway_cursors"))
}
