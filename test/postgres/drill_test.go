package postgres_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
)

var (
	orderRate = flag.Int("rate", 20, "orders a second")
	calm      = flag.Bool("calm", false, "play no faults, to measure")
	seed      = flag.Uint64("seed", 1, "chooses the replicas that get each order and each fault")
)

const (
	replicas   = 8
	faultEvery = 1500 * time.Millisecond
	frozenFor  = 5 * time.Second // longer than the lease
)

// Every order goes to two replicas at once, as from a queue that delivers twice. All eight also credit the shop's deposits.
func TestEightReplicasPayEachOrderOnceThroughKillsOfReplicasAndOfTheDatabase(t *testing.T) {
	lab := newLab(t)
	for _, language := range []string{goLanguage, typeScript} {
		t.Run(language, func(t *testing.T) {
			server := startServer(t)
			d := &drill{service: lab.newService(t, server), language: language, random: rand.New(rand.NewPCG(*seed, 0)), orders: map[string]*order{}}
			d.play(server)
		})
	}
}

type drill struct {
	*service
	language string

	mu      sync.Mutex
	random  *rand.Rand
	members [replicas]*member
	orders  map[string]*order
	counts  map[string]int
	over    bool
	readers sync.WaitGroup
}

// A member is a replica, with the orders that it has yet to answer.
type member struct {
	*replica
	owes  map[string]int
	ready bool
}

type order struct {
	given time.Time
	wait  time.Duration   // until a replica first said that it was paid
	ids   map[string]bool // that replicas gave for it
}

func (d *drill) play(server *labpostgres.Server) {
	d.counts = map[string]int{}
	for i := range replicas {
		d.replace(i)
	}
	d.Cleanup(d.end)
	d.until("all were ready", func() bool {
		return d.check(func() bool { return !slices.ContainsFunc(d.members[:], func(m *member) bool { return !m.ready }) })
	})
	stop, began := make(chan struct{}), time.Now()
	var ordering sync.WaitGroup
	ordering.Go(func() { d.giveOrders(stop) })
	stopOrders := sync.OnceFunc(func() { close(stop); ordering.Wait() })
	defer stopOrders()
	d.playFaults(server)
	stopOrders()
	took := time.Since(began)
	d.until("every order was answered", func() bool {
		return d.check(func() bool {
			return !slices.ContainsFunc(d.members[:], func(m *member) bool { return len(m.owes) > 0 }) &&
				!slices.ContainsFunc(slices.Collect(maps.Values(d.orders)), func(o *order) bool { return o.wait == 0 })
		})
	})

	ids, inOrder := d.paidOnce(slices.Collect(maps.Keys(d.orders))...)
	d.creditedOnce(inOrder...)
	d.end()
	var waits []time.Duration
	for ref, o := range d.orders {
		require.Equal(d, map[string]bool{ids[ref]: true}, o.ids, "what replicas said of %s", ref)
		waits = append(waits, o.wait.Round(time.Millisecond))
	}
	slices.Sort(waits)
	d.Logf("%d orders in %.0f s waited %s at the median, %s at p99 and %s at most; %v",
		len(waits), took.Seconds(), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1], d.counts)
	if !*calm {
		require.GreaterOrEqual(d, d.counts["traps sprung"], 4, "too few faults found their place")
	}
}

func (d *drill) check(condition func() bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return condition()
}

func (d *drill) end() {
	d.mu.Lock()
	d.over = true
	for _, m := range d.members {
		m.signal(syscall.SIGKILL)
	}
	d.mu.Unlock()
	d.readers.Wait()
}

func (d *drill) playFaults(server *labpostgres.Server) {
	const database, anywhere = "database", "anywhere"
	round := []trap{
		{signing, syscall.SIGKILL}, {saved, syscall.SIGSTOP}, {anywhere, syscall.SIGKILL}, {At: database}, {crediting, syscall.SIGKILL},
		{signing, syscall.SIGSTOP}, {saved, syscall.SIGKILL}, {At: database}, {anywhere, syscall.SIGSTOP}, {crediting, syscall.SIGSTOP},
	}
	for _, fault := range slices.Repeat(round, 2) {
		time.Sleep(faultEvery)
		if *calm {
			continue
		}
		if fault.At == database {
			server.Kill()
			require.NoError(d, server.Restart(d.ctx))
		}
		d.mu.Lock()
		switch victim := d.members[d.random.IntN(replicas)]; fault.At {
		case database:
			d.counts["kills of the database"]++
		case anywhere:
			victim.signal(fault.Signal)
			time.AfterFunc(frozenFor, func() { victim.signal(syscall.SIGCONT) })
		default:
			victim.tell(command{Trap: &fault})
		}
		d.mu.Unlock()
	}
}

func (d *drill) giveOrders(stop <-chan struct{}) {
	began := time.Now()
	for i := 0; ; i++ {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*orderRate))
		select {
		case <-stop:
			return
		case <-time.After(time.Until(due)):
		}
		ref := fmt.Sprint("order ", i)
		d.mu.Lock()
		d.orders[ref] = &order{given: due, ids: map[string]bool{}}
		for _, chosen := range d.random.Perm(replicas)[:2] {
			d.members[chosen].give(ref)
		}
		d.mu.Unlock()
	}
}

// give does not wait, since a frozen replica reads nothing. The caller holds the drill's lock.
func (m *member) give(ref string) {
	m.owes[ref]++
	go m.tell(command{Pay: []string{ref}})
}

// giveAgain gives an order to any replica after a moment, as a queue would. It does so even if the order is known to be paid.
func (d *drill) giveAgain(ref string) {
	d.counts["orders given again"]++
	time.AfterFunc(100*time.Millisecond, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.members[d.random.IntN(replicas)].give(ref)
	})
}

// replace starts the replica for a place, and another whenever that one dies.
func (d *drill) replace(i int) {
	m := &member{replica: d.launch(d.language, i, ""), owes: map[string]int{}}
	m.tell(command{Receive: true})
	d.members[i] = m
	d.readers.Go(func() {
		for answer := range m.replies {
			d.hear(m, answer)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.over || d.Failed() {
			return
		}
		d.counts["deaths"]++
		d.replace(i)
		for ref := range m.owes {
			d.giveAgain(ref)
		}
	})
}

func (d *drill) hear(m *member, answer reply) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch answer.Event {
	case "ready":
		m.ready = true
		return
	case "trapped":
		d.counts["traps sprung"]++
		time.AfterFunc(frozenFor, func() { m.signal(syscall.SIGCONT) })
		return
	}
	if m.owes[answer.Ref]--; m.owes[answer.Ref] == 0 {
		delete(m.owes, answer.Ref)
	}
	assert.NotEqual(d, client.Rejected, answer.Status, "two payments had one nonce: %s", answer.Ref)
	assert.NotContains(d, answer.Error, "the account is stopped")
	o := d.orders[answer.Ref]
	if answer.Status != client.Confirmed {
		d.giveAgain(answer.Ref)
		return
	}
	o.ids[answer.ID] = true
	if o.wait == 0 {
		o.wait = time.Since(o.given)
	}
}
