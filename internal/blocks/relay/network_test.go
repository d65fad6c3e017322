package relay

import (
	"bytes"
	"container/heap"
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// This file is a network in memory, for use on synctest's clock. It has the five regions, 1 ms
// within a region, and an uplink of limited speed for each node. Computing takes no time on it.

var roundTripMS = [5][5]time.Duration{
	{1, 70, 90, 190, 215},
	{70, 1, 145, 220, 170},
	{90, 145, 1, 125, 155},
	{190, 220, 125, 1, 60},
	{215, 170, 155, 60, 1},
}

type conduct int

const (
	honest  conduct = iota
	dead            // connected still, as far as anyone knows, but it sends nothing
	forging         // it damages every chunk that it sends
)

type network struct {
	signers        *ledger.SignerSet
	nodes          []*node // signers, followers, and last the producer
	producer       *node
	byKey          map[ledger.Key]*node
	bytesPerSecond float64

	mu      sync.Mutex
	flights flights
	posted  chan struct{}
}

type node struct {
	peer.Network // only for the methods that a Relay never calls
	*Relay
	net     *network
	private ed25519.PrivateKey
	key     ledger.Key
	region  int
	conduct conduct

	// These are guarded by net.mu.
	uplinkFree                               time.Time
	sentBytes, receivedBytes, receivedFrames int
	delivered                                map[Stream][][]byte
	lastDelivery                             time.Time
}

type shape struct {
	signers, followers, producerRegion int
	gigabits                           float64
}

const testStreamBytes = 32 << 20

var firstTurn = ledger.Turn{Work: ledger.WorkOf(1)}

func newNetwork(tb testing.TB, s shape) *network {
	w := &network{
		signers: &ledger.SignerSet{}, byKey: map[ledger.Key]*node{},
		bytesPerSecond: s.gigabits * 1e9 / 8, posted: make(chan struct{}, 1),
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	tb.Cleanup(func() { cancel(); running.Wait() })
	for i := range s.signers + s.followers + 1 {
		n := &node{net: w, private: ledgertest.Key(fmt.Sprint(i)), region: i % len(roundTripMS), delivered: map[Stream][][]byte{}}
		n.key = ledger.KeyOf(n.private)
		isMember := func(key ledger.Key) bool {
			_, signer := w.signers.Index(key)
			return signer || key == w.producer.key
		}
		n.Relay = New(Config{Key: n.private, Network: n, IsMember: isMember, MaxStreamBytes: func() int { return testStreamBytes }, Deliver: func(id Stream, index uint32, payload []byte) {
			w.mu.Lock()
			defer w.mu.Unlock()
			if int(index) != len(n.delivered[id]) {
				tb.Errorf("chunk %d was delivered after %d others", index, len(n.delivered[id]))
			}
			n.delivered[id], n.lastDelivery = append(n.delivered[id], payload), time.Now()
		}})
		if i < s.signers {
			w.signers.Signers = append(w.signers.Signers, ledger.Signer{Key: n.key, Weight: uint64(1e6 / math.Pow(float64(i+1), 0.8))})
		}
		w.nodes, w.byKey[n.key], w.producer = append(w.nodes, n), n, n
		running.Go(func() { _ = n.Run(ctx) })
	}
	w.producer.region = s.producerRegion
	running.Go(func() { w.carry(ctx) })
	return w
}

func (w *network) follow(turn ledger.Turn, tipHeight uint64) {
	for _, n := range w.nodes {
		n.Follow(turn, w.producer.key, w.signers, tipHeight)
	}
}

// fixLots has every node draw the same lots in each run.
func (w *network) fixLots(forRelays, forRepairs uint64) {
	for i, n := range w.nodes {
		seed := forRepairs
		if n == w.producer {
			seed = forRelays
		}
		n.mu.Lock()
		n.lots = rand.New(rand.NewPCG(uint64(i), seed))
		n.mu.Unlock()
	}
}

// spoil gives a share of the signers, by head count and drawn at random, these conducts in turn.
func (w *network) spoil(seed uint64, share float64, conducts ...conduct) {
	count := len(w.signers.Signers)
	for i, victim := range rand.New(rand.NewPCG(seed, 0)).Perm(count)[:int(share*float64(count))] {
		w.nodes[victim].conduct = conducts[i%len(conducts)]
	}
}

func (n *node) has(id Stream) [][]byte {
	n.net.mu.Lock()
	defer n.net.mu.Unlock()
	return n.delivered[id]
}

func (n *node) Connected() (keys []ledger.Key) {
	for _, other := range n.net.nodes {
		if other != n {
			keys = append(keys, other.key)
		}
	}
	return keys
}

func (*node) Origin(ledger.Key) netip.Prefix { return netip.Prefix{} }

func (n *node) RoundTrip(key ledger.Key) time.Duration {
	return roundTripMS[n.region][n.net.byKey[key].region] * time.Millisecond
}

func (n *node) Send(to ledger.Key, _ peer.Lane, frame []byte) {
	w := n.net
	if n.conduct == dead || w.byKey[to] == nil || to == n.key {
		return
	}
	if n.conduct == forging && frame[0] != kindAsk {
		frame = bytes.Clone(frame)
		frame[len(frame)-1] ^= 1
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); n.uplinkFree.Before(now) {
		n.uplinkFree = now
	}
	n.uplinkFree = n.uplinkFree.Add(time.Duration(float64(len(frame)) / w.bytesPerSecond * 1e9))
	n.sentBytes += len(frame)
	// Arrivals are rounded up, so that the clock takes fewer steps.
	const step = 100 * time.Microsecond
	heap.Push(&w.flights, flight{n.uplinkFree.Add(n.RoundTrip(to)/2 + step).Truncate(step), n, w.byKey[to], frame})
	select {
	case w.posted <- struct{}{}:
	default:
	}
}

func (w *network) carry(ctx context.Context) {
	for {
		f, wait := w.land()
		if f != nil {
			f.to.Receive(f.from.key, f.frame)
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-w.posted:
		case <-time.After(wait):
		}
	}
}

func (w *network) land() (*flight, time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.flights) == 0 {
		return nil, time.Hour
	}
	if wait := time.Until(w.flights[0].due); wait > 0 {
		return nil, wait
	}
	f := heap.Pop(&w.flights).(flight)
	f.to.receivedBytes += len(f.frame)
	f.to.receivedFrames++
	return &f, 0
}

type flight struct {
	due      time.Time
	from, to *node
	frame    []byte
}

type flights []flight

func (f flights) Len() int           { return len(f) }
func (f flights) Less(i, j int) bool { return f[i].due.Before(f[j].due) }
func (f flights) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *flights) Push(x any)        { *f = append(*f, x.(flight)) }
func (f *flights) Pop() any {
	last := (*f)[len(*f)-1]
	(*f)[len(*f)-1] = flight{}
	*f = (*f)[:len(*f)-1]
	return last
}
