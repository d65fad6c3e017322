// Package postgres_test tries both clients' PostgreSQL stores, with real replicas, a real server and a real devnet.
package postgres_test

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/ports"
	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
	"github.com/tallyport/quillway/ledger"
)

var blockInterval = flag.Duration("block-interval", 2*time.Second, "the devnet's")

const (
	sdk             = "../../sdk/typescript"
	goLanguage      = "Go"
	typeScript      = "TypeScript"
	replicaVariable = "QUILLWAY_REPLICA"
)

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
func needs(t *testing.T, missing error) {
	t.Helper()
	if missing != nil && os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skipf("the PostgreSQL stores were not tested, because: %v", missing)
	}
	require.NoError(t, missing)
}

// A lab is a devnet, and the programs of the replicas.
type lab struct {
	network  *devnet.Devnet
	programs map[string][]string
	accounts atomic.Uint64
}

func newLab(t *testing.T) *lab {
	if testing.Short() {
		t.Skip("it starts processes")
	}
	_, err := labpostgres.Program("postgres")
	needs(t, err)
	_, err = exec.LookPath("node")
	needs(t, err)
	_, err = os.Stat(filepath.Join(sdk, "node_modules", "pg"))
	needs(t, err)
	script := bundle(t, `import "./test/replica.ts"`)
	return &lab{
		network:  devnettest.Start(t, devnet.Options{BlockInterval: *blockInterval, BaseInterval: 10 * *blockInterval}),
		programs: map[string][]string{goLanguage: {must(os.Executable())}, typeScript: {"node", script}},
	}
}

// bundle compiles TypeScript as if it lay in the SDK's folder, and returns the script. That is put where it can find pg,
// and apart from what the SDK's own tests are building.
func bundle(t *testing.T, source string) string {
	folder := must(os.MkdirTemp(must(filepath.Abs(filepath.Join(sdk, "node_modules"))), ".bundle-"))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(folder)) })
	script := filepath.Join(folder, "script.mjs")
	esbuild := exec.Command("npx", "--no", "--", "esbuild", "--loader=ts", "--bundle", "--ignore-annotations", "--platform=node", "--format=esm", "--packages=external", "--outfile="+script)
	esbuild.Dir, esbuild.Stdin = sdk, strings.NewReader(source)
	output, err := esbuild.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return script
}

// startServer sets the two defaults that are most dangerous to a store, which must override them.
func startServer(t *testing.T) *labpostgres.Server {
	claim := must(ports.Find(1))
	_, port, _ := net.SplitHostPort(claim.Address(0))
	server, err := labpostgres.Start(t.Context(), devnettest.Folder(t), port,
		"synchronous_commit=off", "wal_writer_delay=10s", "default_transaction_isolation=repeatable read", "max_connections=300")
	require.NoError(t, err)
	t.Cleanup(func() {
		server.Stop()
		require.NoError(t, claim.Close())
	})
	return server
}

// A service is one test's database, payer and shop.
type service struct {
	*testing.T
	*lab
	ctx         context.Context
	url         string
	payer, shop uint64
	client      *client.Client
	logs        string
	patience    time.Duration // of the replicas that it starts, or 0 for the default
}

func (l *lab) newService(t *testing.T, server *labpostgres.Server) *service {
	ctx, cancel := context.WithTimeout(t.Context(), 2*devnettest.Timeout)
	t.Cleanup(cancel)
	payer := l.accounts.Add(2)
	s := &service{T: t, lab: l, ctx: ctx, url: server.URL("postgres"), payer: payer, shop: payer + 1, logs: devnettest.Folder(t)}
	s.client = must(client.New(client.Config{Gateways: l.network.Manifest().Gateways, Genesis: l.network.Genesis}))
	database := fmt.Sprint("service_", payer)
	s.sql("CREATE DATABASE " + database)
	s.url = server.URL(database)
	s.sql("SET synchronous_commit = on; CREATE TABLE credits (position serial, memo text)") // nothing here stops a second credit
	return s
}

// sql runs statements on a new connection, and returns the first column of the last one's rows.
func (s *service) sql(statements string) (column []string) {
	s.Helper()
	conn, err := pgx.Connect(s.ctx, s.url)
	require.NoError(s, err)
	defer conn.Close(s.ctx)
	results, err := conn.PgConn().Exec(s.ctx, statements).ReadAll()
	require.NoError(s, err)
	for _, row := range results[len(results)-1].Rows {
		column = append(column, string(row[0]))
	}
	return column
}

func (s *service) until(what string, condition func() bool) {
	s.Helper()
	for deadline := time.Now().Add(devnettest.Timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(s, time.Now().Before(deadline), "it never came about that %s", what)
	}
}

// paidOnce requires that the chain holds one payment for each order, and nothing else from the payer. It returns the
// payments' ids by ref, and the refs in the chain's order.
func (s *service) paidOnce(refs ...string) (ids map[string]string, inOrder []string) {
	s.Helper()
	ids = map[string]string{}
	for receipt, err := range s.client.Incoming(s.ctx, dev(s.shop), client.Cursor{}, client.Confirmed) {
		require.NoError(s, err)
		ref := string(receipt.Transfer.Memo())
		require.Empty(s, ids[ref], "%s was paid twice", ref)
		ids[ref], inOrder = receipt.ID.String(), append(inOrder, ref)
		if len(ids) == len(refs) {
			break
		}
	}
	require.Equal(s, slices.Sorted(slices.Values(refs)), slices.Sorted(slices.Values(inOrder)))
	payer, shop := must(s.client.Account(s.ctx, dev(s.payer))), must(s.client.Account(s.ctx, dev(s.shop)))
	require.EqualValues(s, len(refs), payer.Nonce)
	require.EqualValues(s, 2*amount*len(refs), shop.Balance-payer.Balance)
	require.Empty(s, s.sql(fmt.Sprint("SELECT ref FROM quillway_transfers WHERE nonce >= ", payer.Nonce)), "more may yet be paid")
	return ids, inOrder
}

// creditedOnce requires that the table of credits comes to hold these refs, in this order.
func (s *service) creditedOnce(refs ...string) {
	s.Helper()
	var credits []string
	s.until("the last deposit was credited", func() bool {
		credits = s.sql("SELECT memo FROM credits ORDER BY position")
		return slices.Contains(credits, refs[len(refs)-1])
	})
	require.Equal(s, refs, credits)
}

// A replica is the test's end of one process.
type replica struct {
	service *service
	process *os.Process
	replies chan reply // closed once the process has ended

	writing sync.Mutex
	input   io.Writer
}

// launch starts a replica, which prefers one of the gateways. It uses the service's database unless given a URL.
func (s *service) launch(language string, gateway int, url string) *replica {
	gateways := s.network.Manifest().Gateways
	gateway %= len(gateways)
	command := exec.Command(s.programs[language][0], s.programs[language][1:]...)
	command.Env = append(os.Environ(), replicaVariable+"=1", "DATABASE_URL="+cmp.Or(url, s.url), "GENESIS="+devnet.GenesisFile(s.network.Dir),
		"GATEWAYS="+strings.Join(slices.Concat(gateways[gateway:], gateways[:gateway]), ","), fmt.Sprint("PAYER=", s.payer), fmt.Sprint("SHOP=", s.shop),
		fmt.Sprint("PATIENCE_MS=", s.patience.Milliseconds()))
	log := must(os.CreateTemp(s.logs, language+"-*.log"))
	defer log.Close()
	command.Stderr = log
	r, output := &replica{service: s, replies: make(chan reply, 100_000), input: must(command.StdinPipe())}, must(command.StdoutPipe())
	require.NoError(s, child.Start(command))
	r.process = command.Process
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for lines := json.NewDecoder(output); ; {
			var next reply
			if lines.Decode(&next) != nil {
				break
			}
			r.replies <- next
		}
		_ = command.Wait() // the next line looks at how it ended
		if command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			s.Errorf("a replica died of no fault, with %s: %s", command.ProcessState, must(os.ReadFile(log.Name())))
		}
		close(r.replies)
	}()
	s.Cleanup(func() {
		r.signal(syscall.SIGKILL)
		<-ended
	})
	return r
}

// start is launch, and then waits until the replica is ready.
func (s *service) start(language string, gateway int, url string) *replica {
	s.Helper()
	r := s.launch(language, gateway, url)
	require.Equal(s, "ready", r.next().Event)
	return r
}

// Neither tell nor signal minds that the process has ended.
func (r *replica) signal(signal syscall.Signal) { _ = r.process.Signal(signal) }

func (r *replica) tell(c command) {
	r.writing.Lock()
	defer r.writing.Unlock()
	_ = json.NewEncoder(r.input).Encode(c)
}

func (r *replica) next() reply {
	r.service.Helper()
	select {
	case next := <-r.replies:
		return next
	case <-r.service.ctx.Done():
		require.FailNow(r.service, "a replica never replied")
		return reply{}
	}
}

func (r *replica) try(ref string) reply {
	r.service.Helper()
	r.tell(command{Pay: []string{ref}})
	return r.next()
}

func (r *replica) pays(ref string) reply {
	r.service.Helper()
	answer := r.try(ref)
	require.Equal(r.service, reply{Ref: ref, Status: client.Confirmed, ID: answer.ID}, answer)
	return answer
}
