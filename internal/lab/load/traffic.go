package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tallyport/quillway/internal/lab/history"
)

// Traffic describes generated load. Start from DefaultTraffic.
type Traffic struct {
	Rate     int // transfers a second, all groups together
	Duration time.Duration
	Ramp     time.Duration // from the very start, over which all rates rise evenly from nothing
	Seed     uint64        // 0 picks a new one

	// The devnet accounts FirstAccount to FirstAccount+Accounts-1 take part.
	// Loads that share a network need ranges that do not overlap.
	FirstAccount uint64
	Accounts     uint64 // 0 means all the rest

	ReadRate int // a second; negative means readsPerWrite for each transfer
	JunkRate int // a second
	Clients  int // each keeps a token

	SingleShare  float64 // sent one at a time by people; the rest are bulk senders' batches
	NervousShare float64 // of single transfers: sent again while their wallet waits
	RivalShare   float64 // of single transfers: race another for the same nonce

	HotSenderRate    int     // of Rate: one sender's, out of order and across gateways
	HotReceiverShare float64 // go to one account
	NewAccountShare  float64 // go to accounts that do not exist yet
}

// DefaultTraffic is the usual mix at a rate.
func DefaultTraffic(rate int, duration time.Duration) Traffic {
	return Traffic{
		Rate: rate, Duration: duration,
		ReadRate: -1, Clients: 1000,
		SingleShare: 0.3, NervousShare: 0.02, RivalShare: 0.002,
	}
}

// The groups whose waits are reported apart.
const (
	GroupPlain       = "plain"
	GroupHotSender   = "hot_sender"
	GroupHotReceiver = "hot_receiver"
	GroupNewAccount  = "new_account"

	// With the shipped clients, these take the place of GroupPlain.
	GroupProven = "proven_wallet"
	GroupNew    = "new_wallet"
	GroupBulk   = "bulk_sender"
)

const (
	readsPerWrite = 4
	minAccounts   = 8
	// The busiest of 3 million people makes about 2.5% of their transfers.
	zipfExponent, zipfOffset = 1.05, 4
	// scatter is a prime that spreads the busy accounts over the range.
	scatter = 2654435761
	// burstShare of each second's single transfers come within burstUs.
	burstShare, burstUs = 0.2, 100_000
	// roamShare of reads go to another gateway than the client's own.
	roamShare = 0.05
	// The hot sender's nonces are shuffled in runs of shuffleRun.
	shuffleRun = 16
	// firstUnfunded begins the devnet indexes that no genesis funds.
	firstUnfunded = 1 << 62
)

// complete checks the traffic and fills in what was left open.
func (t Traffic) complete(keyedAccounts uint64) (Traffic, error) {
	if t.Accounts == 0 && t.FirstAccount < keyedAccounts {
		t.Accounts = keyedAccounts - t.FirstAccount
	}
	if t.ReadRate < 0 {
		t.ReadRate = readsPerWrite * t.Rate
	}
	for t.Seed == 0 {
		t.Seed = uint64(rand.Uint32())
	}
	shares := []float64{t.SingleShare, t.NervousShare, t.RivalShare, t.HotReceiverShare, t.NewAccountShare, t.HotReceiverShare + t.NewAccountShare}
	switch {
	case t.Rate < 0 || t.JunkRate < 0 || t.Rate+t.ReadRate+t.JunkRate == 0 || t.Duration <= 0:
		return t, errors.New("give a rate and a duration above 0, or a trace")
	case t.Accounts < minAccounts || t.FirstAccount+t.Accounts > keyedAccounts:
		return t, fmt.Errorf("choose at least %d accounts among the network's %d", minAccounts, keyedAccounts)
	case t.HotSenderRate < 0 || t.HotSenderRate > t.Rate:
		return t, errors.New("the hot sender's rate is part of the whole rate, so it cannot be higher")
	case t.Clients < 1:
		return t, errors.New("there must be at least one client")
	case slices.Min(shares) < 0 || slices.Max(shares) > 1:
		return t, errors.New("each share must be from 0 to 1, and so must those of the hot receiver and new accounts together")
	}
	return t, nil
}

// A shape is traffic on a given network. The same shape always makes the same
// operations, apart from the nonces at which its senders begin.
type shape struct {
	Traffic
	gateways int
	balance  uint64
	reserve  uint64
}

// A generator makes a shape's operations. Its range of accounts holds, in order:
// the hot sender, the hot receiver, bulk senders, people, and one account that
// only sends junk, so that junk left in a pool never takes an honest nonce.
type generator struct {
	shape
	source  rand.PCG
	random  *rand.Rand
	zipf    *rand.Zipf
	bulk    uint64 // how many bulk senders there are
	people  uint64
	clients []string
	nonces  map[uint64]uint64 // the next of each sender
	ops     []op
}

// plan makes the operations. It takes over nonces, in which a missing sender is at 0.
func (s shape) plan(nonces map[uint64]uint64) plan {
	return func(yield func(second, error) bool) {
		g := &generator{shape: s, nonces: nonces}
		g.random = rand.New(&g.source)
		g.bulk = min(max(s.Accounts/50, 1), 32)
		g.people = s.Accounts - g.bulk - 3
		g.zipf = rand.NewZipf(g.random, zipfExponent, zipfOffset, g.people-1)
		for i := range s.Clients {
			g.clients = append(g.clients, strconv.Itoa(i))
		}
		for fromUs, endUs := int64(0), s.Duration.Microseconds(); fromUs < endUs; fromUs += secondUs {
			if !yield(g.second(fromUs, min(secondUs, endUs-fromUs)), nil) {
				return
			}
		}
	}
}

// senders returns the accounts that the plan will send from.
func (s shape) senders() map[uint64]uint64 {
	senders := map[uint64]uint64{s.junkSender(): 0}
	s.ReadRate, s.JunkRate = 0, 0
	for range s.plan(senders) { // running the plan fills in senders
	}
	return senders
}

func (s shape) junkSender() uint64 { return s.FirstAccount + s.Accounts - 1 }

func (g *generator) second(fromUs, lengthUs int64) second {
	share := min(float64(fromUs+lengthUs)/float64(max(g.Ramp.Microseconds(), 1)), 1)
	count := func(rate int) int { return int(float64(int64(rate)*lengthUs/secondUs) * share) }
	hot := count(g.HotSenderRate)
	rest := count(g.Rate) - hot
	singles := int(math.Round(float64(rest) * g.SingleShare))

	// Each second draws afresh, and transfers first, so that leaving out reads
	// and junk changes no transfer.
	g.source.Seed(g.Seed, g.FirstAccount<<24+uint64(fromUs/secondUs))
	g.ops = make([]op, 0, count(g.Rate+g.ReadRate+g.JunkRate)+singles/16)
	g.addSingles(singles, lengthUs)
	g.addPayouts(rest-singles, lengthUs)
	g.sortOps()
	g.numberTransfers()
	g.addHotSender(hot, lengthUs)
	g.addReads(count(g.ReadRate), lengthUs)
	g.addJunk(count(g.JunkRate), lengthUs)
	g.sortOps()
	for i := range g.ops {
		g.ops[i].atUs += fromUs
	}
	return second{ops: g.ops, endUs: fromUs + lengthUs}
}

// sortOps sorts by time, keeping the order of equals. It moves each op once,
// since they are large.
func (g *generator) sortOps() {
	type place struct {
		atUs  int64
		index int
	}
	places := make([]place, len(g.ops))
	for i := range g.ops {
		places[i] = place{g.ops[i].atUs, i}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.atUs, b.atUs), a.index-b.index) })
	sorted := make([]op, len(places), cap(g.ops))
	for i, p := range places {
		sorted[i] = g.ops[p.index]
	}
	g.ops = sorted
}

func (g *generator) addSingles(n int, lengthUs int64) {
	widthUs := min(burstUs, lengthUs)
	burstAtUs := g.random.Int64N(lengthUs - widthUs + 1)
	for range n {
		atUs := g.random.Int64N(lengthUs)
		if g.chance(burstShare) {
			atUs = burstAtUs + g.random.Int64N(widthUs)
		}
		o := g.transfer(g.person(), atUs)
		o.rival = g.chance(g.RivalShare)
		if g.chance(g.NervousShare) {
			o.resendAfterUs = 200_000 + g.random.Int64N(2*secondUs)
		}
		g.ops = append(g.ops, o)
	}
}

// addPayouts adds batches whose sizes are spread evenly on a log scale.
func (g *generator) addPayouts(n int, lengthUs int64) {
	largest := float64(min(max(g.Rate/10, 10), 2000))
	for n > 0 {
		size := min(n, int(10*math.Pow(largest/10, g.random.Float64())))
		from := g.FirstAccount + 2 + g.random.Uint64N(g.bulk)
		atUs := g.random.Int64N(lengthUs)
		for range size {
			o := g.transfer(from, atUs)
			o.batched = true
			g.ops = append(g.ops, o)
		}
		n -= size
	}
}

// numberTransfers hands out nonces in the order of time, and adds the rivals.
func (g *generator) numberTransfers() {
	for i := range len(g.ops) {
		o := &g.ops[i]
		o.nonce = g.takeNonce(o.from)
		if o.rival {
			twin := *o
			twin.amount++
			twin.via++
			g.ops = append(g.ops, twin)
		}
	}
}

func (g *generator) addHotSender(n int, lengthUs int64) {
	first := len(g.ops)
	for i := range n {
		o := g.transfer(g.FirstAccount, int64(i)*lengthUs/int64(n))
		o.group, o.via, o.nonce = GroupHotSender, g.random.IntN(g.gateways), g.takeNonce(o.from)
		g.ops = append(g.ops, o)
	}
	// A run spans at most 10 ms, so the shuffle itself adds little to any wait.
	for run := range slices.Chunk(g.ops[first:], min(max(g.HotSenderRate/100, 1), shuffleRun)) {
		g.random.Shuffle(len(run), func(i, j int) { run[i].nonce, run[j].nonce = run[j].nonce, run[i].nonce })
	}
}

func (g *generator) addReads(n int, lengthUs int64) {
	for range n {
		o := op{kind: history.OpRead, atUs: g.random.Int64N(lengthUs), from: g.person()}
		o.client, o.via = g.home(o.from)
		if g.chance(roamShare) {
			o.via += 1 + g.random.IntN(max(g.gateways-1, 1))
		}
		g.ops = append(g.ops, o)
	}
}

func (g *generator) addJunk(n int, lengthUs int64) {
	for range n {
		o := op{kind: history.OpJunk, atUs: g.random.Int64N(lengthUs), via: g.random.IntN(g.gateways), amount: 1}
		o.name = junkMix[g.random.IntN(len(junkMix))]
		o.from, o.to = g.junkSender(), g.unfunded()
		switch {
		case g.chance(slowShare):
			o.name = junkSlow
		case o.name == junkUnfundable:
			o.from = g.unfunded()
		case o.name == junkFutureNonce:
			o.nonce = g.takeNonce(o.from) + 1 // the first is never sent
		case o.name == junkBadSignature:
			o.from = g.person()
			o.nonce = g.nonces[o.from] // as likely as any to get in the way
		}
		g.ops = append(g.ops, o)
	}
}

func (g *generator) transfer(from uint64, atUs int64) op {
	// Amounts are small enough that the busiest sender cannot run dry.
	o := op{kind: history.OpTransfer, atUs: atUs, from: from, amount: 1 + g.random.Uint64N(min(g.balance/1e8+1, 1000))}
	o.client, o.via = g.home(from)
	switch draw := g.random.Float64(); {
	case draw < g.HotReceiverShare:
		o.to, o.group = g.FirstAccount+1, GroupHotReceiver
	case draw < g.HotReceiverShare+g.NewAccountShare:
		o.to, o.group, o.amount = g.unfunded(), GroupNewAccount, o.amount+g.reserve
	default:
		o.to = g.person()
	}
	return o
}

// home returns the client that an account's owner uses, and its gateway.
func (g *generator) home(account uint64) (client string, via int) {
	i := int(account % uint64(len(g.clients)))
	return g.clients[i], i % g.gateways
}

func (g *generator) person() uint64 {
	return g.FirstAccount + 2 + g.bulk + (g.zipf.Uint64()*scatter+g.Seed%g.people)%g.people
}

func (g *generator) unfunded() uint64 { return firstUnfunded + g.random.Uint64N(firstUnfunded) }

func (g *generator) chance(p float64) bool { return g.random.Float64() < p }

func (g *generator) takeNonce(sender uint64) uint64 {
	nonce := g.nonces[sender]
	g.nonces[sender] = nonce + 1
	return nonce
}
