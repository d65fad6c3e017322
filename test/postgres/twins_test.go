package postgres_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func inBothLanguages(t *testing.T, test func(p *paper, language string)) {
	t.Parallel()
	for _, language := range []string{"Go", "TypeScript"} {
		t.Run(language, func(t *testing.T) { test(onPaper(t), language) })
	}
}

// byRefs is inBothLanguages under the newest rules.
func byRefs(t *testing.T, test func(p *paper, language string)) {
	t.Parallel()
	for _, language := range []string{"Go", "TypeScript"} {
		t.Run(language+"ByRefs", func(t *testing.T) { test(onPaperUnder(t, ledger.NewestRuleVersion), language) })
	}
}

// inBothWays is both inBothLanguages and byRefs.
func inBothWays(t *testing.T, test func(p *paper, language string)) {
	byRefs(t, test)
	for _, language := range []string{"Go", "TypeScript"} {
		t.Run(language+"ByLease", func(t *testing.T) { test(onPaper(t), language) })
	}
}

// A twin is a replica's process, in either language, that uses a network on paper.
type twin struct {
	*replica
	paper   *paper
	answers chan string

	mu     sync.Mutex
	logged strings.Builder
}

func (p *paper) startTwin(language string, env ...string) *twin {
	return p.startTwinAt(p.Network, language, env...)
}

func (p *paper) startTwinAt(network http.Handler, language string, env ...string) *twin {
	genesis, gateway := filepath.Join(p.TempDir(), "genesis.json"), httptest.NewServer(network)
	p.Cleanup(gateway.Close)
	require.NoError(p, os.WriteFile(genesis, must(json.Marshal(p.Genesis)), 0o600))
	usual := []string{"DATABASE_URL=" + p.url, "GATEWAYS=" + gateway.URL, "GENESIS=" + genesis, fmt.Sprint("PAYER=", payer), fmt.Sprint("SHOP=", shop), "PGAPPNAME=twin"}
	w := &twin{paper: p, answers: make(chan string, 1<<16)}
	p.Cleanup(func() {
		if p.Failed() {
			p.Logf("the %s replica said:\n%.4000s", language, w.log())
		}
	})
	w.replica = startReplica(p, programOf(p, language), append(usual, env...), w, func(ref, status, _ string) { w.answers <- ref + " " + status })
	return w
}

func (w *twin) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.logged.Write(text)
}

func (w *twin) log() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.logged.String()
}

func (w *twin) awaitLog(text string) {
	w.paper.Helper()
	require.Eventually(w.paper, func() bool { return strings.Contains(w.log(), text) }, patience, 10*time.Millisecond, "it never said %q", text)
}

// answer waits for the next "REF STATUS".
func (w *twin) answer() string {
	select {
	case answer := <-w.answers:
		return answer
	case <-w.exited:
		return "it has exited"
	case <-w.paper.ctx.Done():
		return "no answer"
	}
}

// sends gives an order, and checks its status.
func (w *twin) sends(ref string, amount int, status string) {
	w.paper.Helper()
	w.orders <- fmt.Sprintln(ref, amount)
	require.Equal(w.paper, ref+" "+status, w.answer())
}

// trap holds up each statement that makes a change, such as "INSERT ON credits". Its first function waits until one is caught.
func (p *paper) trap(change string) (await, release func()) {
	p.exec(`SET LOCAL synchronous_commit = on; CREATE FUNCTION trap() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END $$;
		CREATE TRIGGER trap AFTER ` + change + " FOR EACH ROW EXECUTE FUNCTION trap()")
	holder := must(p.pool.Acquire(p.ctx)).Hijack()
	must(holder.Exec(p.ctx, "SELECT pg_advisory_lock(1)"))
	release = func() { _ = holder.Close(p.ctx) } // the socket is closed in any case
	p.Cleanup(release)
	return func() {
		p.await("SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'advisory' AND objid = 1 AND classid = 0 AND NOT granted")
	}, release
}

// moveTo goes on in a new and empty database with an encoding.
func (p *paper) moveTo(encoding string) {
	name := strings.ToLower(encoding)
	p.exec(fmt.Sprintf("CREATE DATABASE %s ENCODING '%s' TEMPLATE template0", name, encoding))
	p.url = p.URL(name)
	p.connect(p.url)
	p.exec("CREATE TABLE credits (number serial, ref text)")
}
