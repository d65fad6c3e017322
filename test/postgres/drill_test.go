package postgres_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

var (
	rate    = flag.Int("rate", 500, "the benchmark's orders a second")
	seconds = flag.Int("seconds", 2, "how long the benchmark orders")
)

// A service is eight replicas on a devnet. Order number n has the ref "n", and pays the shop 1 + n%7.
type service struct {
	*database
	client   *client.Client
	network  *devnet.Devnet
	programs [][]string // which the replicas take in turn
	env      []string
	logs     *os.File
	replicas [8]*replica

	mu      sync.Mutex
	dueAt   map[string]time.Time
	waits   []time.Duration
	answers map[string]string
	refused []string
}

func newService(t testing.TB, options devnet.Options, receives bool, languages ...string) *service {
	devnettest.Program(t)
	s := &service{database: newDatabase(t), dueAt: map[string]time.Time{}, answers: map[string]string{}}
	for _, language := range languages {
		s.programs = append(s.programs, programOf(t, language))
	}
	s.network = devnettest.Start(t, options)
	gateways := s.network.Manifest().Gateways
	s.client = must(client.New(client.Config{Gateways: gateways, Genesis: s.network.Genesis, Readers: []client.Reader{{Signer: ledger.DevKey(ledger.DevFollower)}}}))
	s.env = []string{
		"DATABASE_URL=" + s.URL("postgres"), "GATEWAYS=" + strings.Join(gateways, ","), "GENESIS=" + filepath.Join(s.network.Dir, "genesis.json"),
		fmt.Sprint("PAYER=", payer), fmt.Sprint("SHOP=", shop),
	}
	if receives {
		account := must(postgres.Open(t.Context(), s.pool, s.client, dev(shop)))
		s.env = append(s.env, "PLAN="+must(account.AddCursor(t.Context(), "deposits", client.Cursor{})))
	}
	s.logs = must(os.Create(filepath.Join(s.network.Dir, "replicas.log")))
	t.Cleanup(func() { require.NoError(t, s.logs.Close()) })
	for i := range s.replicas {
		s.start(i)
	}
	return s
}

// start names the replica to the server, so that a test can see which one has the lease.
func (s *service) start(i int) {
	s.replicas[i] = startReplica(s, s.programs[i%len(s.programs)], append(slices.Clip(s.env), fmt.Sprint("PGAPPNAME=", i)), s.logs, func(ref, status, id string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if status != "confirmed" {
			id = "-"
		}
		if status == "error" { // apart, since another replica's answer to the ref's own order may come later
			s.refused = append(s.refused, ref)
			return
		}
		if earlier, ok := s.answers[ref]; ok {
			assert.Equal(s, earlier, status+" "+id, "two replicas' answers for order %s", ref)
		} else {
			s.waits = append(s.waits, time.Since(s.dueAt[ref]))
		}
		s.answers[ref] = status + " " + id
	})
}

func (s *service) order(n int, due time.Time, replicas ...int) {
	s.mu.Lock()
	if ref := fmt.Sprint(n); s.dueAt[ref].IsZero() {
		s.dueAt[ref] = due
	}
	s.mu.Unlock()
	for _, i := range replicas {
		s.replicas[i%len(s.replicas)].orders <- fmt.Sprintln(n, 1+n%7)
	}
}

func (s *service) answer(ref string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.answers[ref]
}

func (s *service) refusals() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.refused)
}

func (s *service) awaitAnswers(count int) {
	s.Helper()
	require.Eventually(s, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.answers) >= count
	}, patience, 10*time.Millisecond)
}

// checkPaidOnce holds the answers to the chain. The last order is made after all others were answered, so every transfer that was
// ever signed has been confirmed by then.
func (s *service) checkPaidOnce(orders int) {
	s.order(orders, time.Now(), 0)
	s.awaitAnswers(orders + 1)
	require.Empty(s, s.refusals())
	var sum uint64
	for n := range orders + 1 {
		require.Contains(s, s.answer(fmt.Sprint(n)), "confirmed")
		sum += uint64(1 + n%7)
	}
	paid, tip := map[string]bool{}, must(s.client.Tip(s.Context()))
	for block, err := range s.client.Blocks(s.Context(), client.BlockCursor{}, client.Confirmed) {
		require.NoError(s, err)
		for _, t := range block.Transfers {
			ref := string(t.Memo())
			if t.To() == t.From() && strings.HasPrefix(ref, "round to ") {
				continue
			}
			require.False(s, paid[ref], "order %s was paid twice", ref)
			require.Equal(s, "confirmed "+t.ID(s.network.Genesis.ChainID()).String(), s.answer(ref))
			paid[ref], sum = true, sum-t.Amount()
		}
		if len(paid) > orders && block.Height+1 >= tip.Height {
			break
		}
	}
	require.Zero(s, sum)
	for i, r := range s.replicas {
		select {
		case <-r.exited:
			s.Fatalf("replica %d has ended by itself", i)
		default:
		}
	}
}

// leaseHolder waits for a replica that has lately written as the payer.
func (s *service) leaseHolder() (i int) {
	const sql = `SELECT application_name FROM pg_stat_activity WHERE query ~ '^SELECT quillway_(hold|save|decide)\(|FROM quillway_(pending|queue)'
		AND application_name <> '' ORDER BY query_start DESC LIMIT 1`
	require.Eventually(s, func() bool {
		name, _ := s.text(sql)
		_, err := fmt.Sscan(name, &i)
		return err == nil
	}, patience, 10*time.Millisecond)
	return i
}

func TestEightReplicasPayEachOrderOnceAndCreditEachDepositOnceThroughKills(t *testing.T) {
	const lastWithLease = 3
	for _, c := range []struct {
		ruleVersion uint32
		languages   []string
		private     string
	}{
		{lastWithLease, []string{"Go"}, ""}, {lastWithLease, []string{"TypeScript"}, ""}, {lastWithLease, []string{"Go", "TypeScript"}, ""},
		{ledger.NewestRuleVersion, []string{"Go", "TypeScript"}, ""}, {ledger.NewestRuleVersion, []string{"Go", "TypeScript"}, " in private"},
	} {
		t.Run(fmt.Sprintf("%s under %d%s", strings.Join(c.languages, "+"), c.ruleVersion, c.private), func(t *testing.T) {
			s := newService(t, devnet.Options{RuleVersion: c.ruleVersion, Private: c.private != ""}, true, c.languages...)
			var orders int
			// flow gives each order to two replicas, until the database has confirmed some of the new ones.
			flow := func() {
				first, deadline := orders, time.Now().Add(patience)
				for paid := ""; paid != "true"; time.Sleep(20 * time.Millisecond) {
					s.order(orders, time.Now(), orders, orders+3)
					orders++
					paid, _ = s.text(fmt.Sprintf("SELECT count(*) >= 10 FROM quillway_orders WHERE status = 'confirmed' AND encode(ref, 'escape')::int >= %d", first))
					require.True(t, time.Now().Before(deadline), "no replica pays")
				}
			}
			flow()
			for round := range 2 {
				holder := s.leaseHolder()
				s.replicas[holder].kill()
				s.replicas[(holder+1+round)%8].kill()
				flow()
				s.start(holder)
				s.start((holder + 1 + round) % 8)

				frozen := s.replicas[s.leaseHolder()]
				require.NoError(t, frozen.Signal(syscall.SIGSTOP))
				flow()
				require.NoError(t, frozen.Signal(syscall.SIGCONT))
				flow()

				s.crash()
				flow()
			}
			for n := range orders { // as a caller would that had lost all its answers
				s.order(n, time.Now(), n+5)
			}
			s.awaitAnswers(orders)
			s.checkPaidOnce(orders)
			s.await(fmt.Sprintf("SELECT count(DISTINCT ref) = %d FROM credits", orders+1))
			require.Equal(t, fmt.Sprint(orders+1), must(s.text("SELECT count(*) FROM credits")))
			account := must(s.client.Account(t.Context(), dev(shop)))
			require.Equal(t, fmt.Sprint(account.Balance, " 0"), must(s.text("SELECT balance || ' ' || nonce FROM quillway_cursors")))
			t.Logf("%d orders; the longest wait was %s", orders, slices.Max(s.waits))

			for i := range 2 { // one in each language
				s.replicas[i].orders <- fmt.Sprintf("dear%d 900000000000000\n%[1]d 99\n", i)
				require.Eventually(t, func() bool {
					return s.answer(fmt.Sprint("dear", i)) == "rejected -" && slices.Contains(s.refusals(), fmt.Sprint(i))
				}, patience, 10*time.Millisecond)
			}
		})
	}
}

// BenchmarkOrders spreads single orders over eight replicas, open loop, with 2 s blocks. A wait runs from when the order was due.
//
//	go test ./test/postgres -run '^$' -bench Orders -benchtime 1x -rate 5000 -seconds 60
func BenchmarkOrders(b *testing.B) {
	for _, language := range []string{"Go", "TypeScript"} {
		b.Run(language, func(b *testing.B) {
			s := newService(b, devnet.Options{RuleVersion: ledger.NewestRuleVersion, BlockInterval: 2 * time.Second, BaseInterval: 20 * time.Second}, false, language)
			const warming = 8
			for n := range warming {
				s.order(n, time.Now(), n)
			}
			s.awaitAnswers(warming)
			orders, began := *rate**seconds, time.Now()
			for n := range orders {
				due := began.Add(time.Duration(n) * time.Second / time.Duration(*rate))
				time.Sleep(time.Until(due))
				s.order(warming+n, due, n)
			}
			s.awaitAnswers(warming + orders)
			b.ReportMetric(float64(orders)/time.Since(began).Seconds(), "orders/s")
			waits := slices.Sorted(slices.Values(s.waits[warming:]))
			for name, wait := range map[string]time.Duration{"p50-s": waits[orders/2], "p99-s": waits[orders*99/100], "max-s": waits[orders-1]} {
				b.ReportMetric(wait.Seconds(), name)
			}
			s.checkPaidOnce(warming + orders)
		})
	}
}
