package postgres_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
	"github.com/tallyport/quillway/ledger"
)

// mostHoldUp bounds what a dead or frozen replica may add to another's payment: the lease of 2 s, and slack for a busy
// machine. The wait for a block is not in it.
const mostHoldUp = 5 * time.Second

func TestBothClientsHaveOneSchema(t *testing.T) {
	require.Contains(t, string(must(os.ReadFile(sdk+"/src/schema.ts"))), "`"+postgres.Schema+"`", "run `npm run generate` in %s", sdk)
}

// In each of these, a replica in one language meets a fault at an exact place, and one in the other language carries on.
func TestAReplica(t *testing.T) {
	lab := newLab(t)
	server := startServer(t)
	for name, test := range map[string]func(s *service, language, other string){
		"killed while signing":      trapped(trap{signing, syscall.SIGKILL}),
		"frozen while signing":      trapped(trap{signing, syscall.SIGSTOP}),
		"killed before sending":     trapped(trap{saved, syscall.SIGKILL}),
		"frozen before sending":     trapped(trap{saved, syscall.SIGSTOP}),
		"killed while crediting":    trappedCrediting(syscall.SIGKILL),
		"frozen while crediting":    trappedCrediting(syscall.SIGSTOP),
		"frozen while reading":      frozenWhileReading,
		"cut off while saving":      cutOffWhileSaving,
		"never told of its commit":  lostCommit,
		"slow to sign a payout":     slowPayout,
		"running through a restore": runningThroughARestore,
		"started after a restore":   startedAfterARestore,
	} {
		for language, other := range map[string]string{goLanguage: typeScript, typeScript: goLanguage} {
			t.Run(name+"/"+language, func(t *testing.T) {
				t.Parallel()
				test(lab.newService(t, server), language, other)
			})
		}
	}
}

// paysSoon bounds the time until a replica has saved its payment, and the time from then until that is confirmed.
func (r *replica) paysSoon(ref string) {
	s, began := r.service, time.Now()
	s.Helper()
	r.tell(command{Pay: []string{ref}})
	s.until("it was saved", func() bool { return len(s.sql("SELECT 1 FROM quillway_transfers WHERE ref = '"+ref+"'")) > 0 })
	toSave := time.Since(began)
	require.Equal(s, client.Confirmed, r.next().Status)
	s.Logf("the other replica saved its payment after %.2f s, and had it confirmed after %.2f s", toSave.Seconds(), time.Since(began).Seconds())
	require.Less(s, toSave, mostHoldUp)
	require.Less(s, time.Since(began)-toSave, *blockInterval+mostHoldUp)
}

func trapped(at trap) func(*service, string, string) {
	return func(s *service, language, other string) {
		s.patience = 20 * time.Second // so that the survivor is too late if it sends the victim's transfer only once it is stuck
		victim, survivor := s.start(language, 0, ""), s.start(other, 1, "")
		survivor.pays("before")
		victim.tell(command{Trap: &at, Pay: []string{"caught"}})
		require.Equal(s, "trapped", victim.next().Event)
		survivor.paysSoon("after")
		if at.At == saved {
			s.paidOnce("before", "caught", "after") // though nobody has been given the order again
		}
		paid := survivor.pays("caught")
		if at.Signal == syscall.SIGSTOP {
			victim.signal(syscall.SIGCONT)
			if woken := victim.next(); at.At == signing {
				require.NotEmpty(s, woken.Error, "it saved after its lease had ended")
			}
			require.Equal(s, paid, victim.pays("caught"))
		}
		s.paidOnce("before", "caught", "after")
	}
}

func trappedCrediting(signal syscall.Signal) func(*service, string, string) {
	return func(s *service, language, other string) {
		victim, survivor := s.start(language, 0, ""), s.start(other, 1, "")
		victim.tell(command{Trap: &trap{crediting, signal}, Receive: true})
		survivor.pays("a")
		require.Equal(s, "trapped", victim.next().Event)
		survivor.tell(command{Receive: true})
		s.creditedOnce("a")
		victim.signal(syscall.SIGCONT)
		survivor.pays("b")
		s.creditedOnce("a", "b")
	}
}

// The replica gets the lock while it is frozen, with more to read than its socket holds. The server is then not idle.
func frozenWhileReading(s *service, language, _ string) {
	victim := s.start(language, 0, "")
	victim.pays("a")
	holder := must(pgx.Connect(s.ctx, s.url))
	defer holder.Close(s.ctx)
	must(holder.Exec(s.ctx, `BEGIN; SELECT FROM quillway_accounts FOR UPDATE; INSERT INTO quillway_transfers (chain, account, nonce, transfer)
		SELECT chain, account, 1, transfer FROM quillway_transfers, generate_series(1, 50000)`))
	victim.tell(command{Pay: []string{"b"}})
	waitsFor := func(event string) func() bool {
		return func() bool {
			return len(s.sql("SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = '"+event+"'")) > 0
		}
	}
	s.until("it waited for the lock", waitsFor("transactionid"))
	victim.signal(syscall.SIGSTOP)
	must(holder.Exec(s.ctx, "COMMIT"))
	s.until("the server waited for it to read", waitsFor("ClientWrite"))
	began := time.Now()
	lock, _, err := s.store().Lock(s.ctx, 2, nil)
	require.NoError(s, err)
	lock.Unlock()
	s.Logf("the lock was free after %.2f s", time.Since(began).Seconds())
	require.Less(s, time.Since(began), mostHoldUp)
}

func (s *service) store() *postgres.Store {
	pool := must(pgxpool.New(s.ctx, s.url))
	s.Cleanup(pool.Close)
	return must(postgres.Open(s.ctx, pool, s.network.Genesis.ChainID(), dev(s.payer)))
}

// meddle returns the URL of a proxy of the database, which gives the first message that saves a transfer to a function.
// It passes on nothing more of that connection.
func (s *service) meddle(with func(message []byte, replica, server net.Conn)) string {
	listener, through := must(net.Listen("tcp", "127.0.0.1:0")), must(url.Parse(s.url))
	s.Cleanup(func() { require.NoError(s, listener.Close()) })
	var meddled atomic.Bool
	go func(address string) {
		for replica, err := listener.Accept(); err == nil; replica, err = listener.Accept() {
			server := must(net.Dial("tcp", address))
			go io.Copy(replica, server) //nolint:errcheck // the other direction closes both
			go func() {
				defer server.Close()
				defer replica.Close()
				for buffer := make([]byte, 1<<16); ; {
					n, err := replica.Read(buffer)
					if bytes.Contains(buffer[:n], []byte("INSERT INTO quillway_transfers")) && !meddled.Swap(true) {
						with(buffer[:n], replica, server)
						return
					}
					if _, failed := server.Write(buffer[:n]); err != nil || failed != nil {
						return
					}
				}
			}()
		}
	}(through.Host)
	through.Host = listener.Addr().String()
	return through.String()
}

// The replica's machine vanishes in the middle of a message, and its connection stays open.
func cutOffWhileSaving(s *service, language, other string) {
	cut := make(chan struct{})
	victim := s.start(language, 0, s.meddle(func(message []byte, _, server net.Conn) {
		must(server.Write(message[:len(message)-20]))
		close(cut)
		<-s.ctx.Done()
	}))
	survivor := s.start(other, 1, "")
	survivor.pays("before")
	victim.tell(command{Pay: []string{"caught"}})
	<-cut
	survivor.paysSoon("after")
	require.NotEmpty(s, victim.next().Error)
	victim.pays("caught")
	s.paidOnce("before", "caught", "after")
}

func lostCommit(s *service, language, _ string) {
	victim := s.start(language, 0, s.meddle(func(message []byte, replica, server net.Conn) {
		must(0, replica.Close())
		must(server.Write(message))
		<-s.ctx.Done()
	}))
	require.Contains(s, victim.try("caught").Error, "may have been stored")
	victim.paysSoon("after")
	s.paidOnce("caught", "after")
	victim.pays("caught")
	s.paidOnce("caught", "after")
}

// Signing takes longer than the lease, and than the other replica's lock_timeout.
func slowPayout(s *service, language, other string) {
	slow, quick := s.start(language, 0, ""), s.start(other, 1, "")
	quick.pays("before")
	var payout []string
	for i := range 110 {
		payout = append(payout, fmt.Sprint("row ", i))
	}
	slow.tell(command{SigningMs: 100, Trap: &trap{signing, syscall.SIGCONT}, Pay: payout})
	require.Equal(s, "trapped", slow.next().Event)
	quick.pays("after")
	for range payout {
		require.Equal(s, client.Confirmed, slow.next().Status)
	}
	s.paidOnce(append(payout, "before", "after")...)
}

// backUp returns a function that puts the database back as it is now.
func (s *service) backUp() (restore func()) {
	dump, err := exec.CommandContext(s.ctx, must(labpostgres.Program("pg_dump")), "--clean", s.url).Output()
	require.NoError(s, err)
	return func() {
		psql := exec.CommandContext(s.ctx, must(labpostgres.Program("psql")), "--single-transaction", "--set=ON_ERROR_STOP=1", s.url)
		psql.Stdin = bytes.NewReader(dump)
		output, err := psql.CombinedOutput()
		require.NoError(s, err, "%s", output)
	}
}

func runningThroughARestore(s *service, language, other string) {
	witness, bystander := s.start(language, 0, ""), s.start(other, 1, "")
	witness.tell(command{Receive: true})
	bystander.pays("kept")
	s.creditedOnce("kept")
	restore := s.backUp()
	witness.pays("lost")
	s.creditedOnce("kept", "lost")
	restore()
	require.Contains(s, witness.try("lost").Error, "is now gone")
	require.Contains(s, bystander.try("lost").Error, "the account is stopped") // which has seen nothing that is gone
	witness.pays("kept")

	stranger := s.client.NewWallet(ledger.DevKey(s.payer+500), nil)
	require.True(s, must(stranger.Send(s.ctx, client.Payment{To: dev(s.shop), Amount: 1, Memo: []byte("later")}, client.Options{})).Paid())
	s.creditedOnce("kept", "lost", "later")
}

func startedAfterARestore(s *service, language, other string) {
	first := s.start(other, 0, "")
	first.pays("kept")
	restore := s.backUp()
	lost := first.pays("lost")
	first.signal(syscall.SIGKILL)
	restore()
	second := s.start(language, 0, "")
	require.Contains(s, second.try("lost").Error, "the chain has used nonce 1, and the database ends at 0")

	// The guide's repair.
	var id ledger.Hash
	require.NoError(s, id.UnmarshalText([]byte(lost.ID)))
	require.NoError(s, s.store().Save([]client.Record{{Ref: "lost", Transfer: must(s.client.Lookup(s.ctx, id)).Transfer}}))
	require.Contains(s, second.try("new").Error, "the account is stopped")
	s.sql(strings.NewReplacer("NEXT_NONCE", "2", "HEX", dev(s.payer).String()).Replace(examples("sql")))
	require.Equal(s, lost, second.pays("lost"))
	second.pays("new")
	s.paidOnce("kept", "lost", "new")
}
