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
	Bulk         int     // if not 0, bulk senders put so many payments under one signature
	NervousShare float64 // of single transfers: sent again while their wallet waits
	RivalShare   float64 // of single transfers: race another for the same nonce, or the same ref

	HotSenderRate    int     // of Rate: one sender's, out of order and across gateways
	HotReceiverShare float64 // go to one account
	NewAccountShare  float64 // go to accounts that do not exist yet
	HotGatewayShare  float64 // of clients: use the first gateway, if that is more than an even share

	Senders Senders
	Surge   Surge
}

// Senders says who pays. Where senders differ, every person pays once before any pays again, and receivers and reads
// are spread evenly too. No cache of accounts then helps a node.
type Senders int

// The choices of senders.
const (
	FewAreBusy   Senders = iota // a few people are far busier than the rest, and each batch has one sender
	PeopleDiffer                // each single payment is from another person
	AllDiffer                   // and so is each transfer of a batch
)

// A Surge multiplies the rate of transfers for a time. Reads, junk and the hot sender go on as they were.
type Surge struct {
	Factor float64       // 0 or 1 for none
	At     time.Duration // after the warm-up
}

// A surge takes surgeRise to reach its height, and stays there for surgeLength.
const surgeRise, surgeLength = 3 * time.Second, time.Minute

// extra is the share by which a surge raises the second that ends at a time.
func (s Surge) extra(end time.Duration) float64 {
	since := end - s.At
	if s.Factor == 0 || since <= 0 || since >= surgeRise+surgeLength {
		return 0
	}
	return (s.Factor - 1) * min(since.Seconds()/surgeRise.Seconds(), 1)
}

// DefaultTraffic is the usual mix at a rate.
func DefaultTraffic(rate int, duration time.Duration) Traffic {
	return Traffic{
		Rate: rate, Duration: duration,
		ReadRate: -1, Clients: 1000,
		SingleShare: 0.3, NervousShare: 0.02, RivalShare: 0.002,
	}
}

// CountryRate is the transfers a second of one large country.
const CountryRate = 30_000

// CountryTraffic is a country's mix at a rate. Three quarters of the transfers are single payments. At CountryRate, one
// payer sends 5,000 a second.
func CountryTraffic(rate int) Traffic {
	t := DefaultTraffic(rate, 90*time.Second)
	t.SingleShare, t.Senders = 0.7, PeopleDiffer
	t.HotSenderRate, t.HotReceiverShare, t.HotGatewayShare = rate/6, 0.1, 0.25
	t.Surge = Surge{Factor: 2, At: 10 * time.Second}
	return t
}

// The groups whose waits are reported apart.
const (
	GroupPlain       = "plain"
	GroupBulk        = "bulk_sender"
	GroupHotSender   = "hot_sender"
	GroupHotReceiver = "hot_receiver"
	GroupNewAccount  = "new_account"

	// With the shipped clients, these take the place of GroupPlain.
	GroupProven = "proven_wallet"
	GroupNew    = "new_wallet"
)

const (
	readsPerWrite = 4
	minAccounts   = 8
	maxSurge      = 100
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

// reads is how many there are each second.
func (t Traffic) reads() int {
	if t.ReadRate < 0 {
		return readsPerWrite * t.Rate
	}
	return t.ReadRate
}

// complete checks the traffic and fills in what was left open.
func (t Traffic) complete(keyedAccounts uint64) (Traffic, error) {
	if t.Accounts == 0 && t.FirstAccount < keyedAccounts {
		t.Accounts = keyedAccounts - t.FirstAccount
	}
	t.ReadRate = t.reads()
	for t.Seed == 0 {
		t.Seed = uint64(rand.Uint32())
	}
	shares := []float64{t.SingleShare, t.NervousShare, t.RivalShare, t.HotReceiverShare, t.NewAccountShare, t.HotGatewayShare, t.HotReceiverShare + t.NewAccountShare}
	switch {
	case t.Rate < 0 || t.JunkRate < 0 || t.Rate+t.ReadRate+t.JunkRate == 0 || t.Duration <= 0:
		return t, errors.New("give a rate and a duration above 0, or a trace")
	case t.Accounts < minAccounts || t.FirstAccount+t.Accounts > keyedAccounts:
		return t, fmt.Errorf("choose at least %d accounts among the network's %d", minAccounts, keyedAccounts)
	case t.HotSenderRate < 0 || t.HotSenderRate > t.Rate:
		return t, errors.New("the hot sender's rate is part of the whole rate, so it cannot be higher")
	case t.Surge.Factor != 0 && !(t.Surge.Factor >= 1 && t.Surge.Factor <= maxSurge) || t.Surge.At < 0:
		return t, fmt.Errorf("a surge multiplies the rate by 1 to %d, and cannot begin before the warm-up ends", maxSurge)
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
	payers  uint64 // how many have taken their turn, where senders differ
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
	rest := count(g.Rate+int(float64(g.Rate)*g.Surge.extra(time.Duration(fromUs+lengthUs)*time.Microsecond))) - hot
	singles := int(math.Round(float64(rest) * g.SingleShare))

	// Each second draws afresh, and transfers first, so that leaving out reads
	// and junk changes no transfer.
	g.source.Seed(g.Seed, g.FirstAccount<<24+uint64(fromUs/secondUs))
	g.ops = make([]op, 0, hot+singles+(rest-singles)/max(g.Bulk, 1)+count(g.ReadRate+g.JunkRate)+singles/16)
	g.addSingles(singles, lengthUs)
	if g.Bulk > 0 {
		g.addBulks(rest-singles, lengthUs)
	} else {
		g.addPayouts(rest-singles, lengthUs)
	}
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

// sortOps sorts by time, keeping the order of equals. Ops are large, so it sorts their places and then moves each once.
func (g *generator) sortOps() {
	const indexBits, moved = 32, math.MaxUint64
	places := make([]uint64, len(g.ops))
	for i := range g.ops {
		places[i] = uint64(g.ops[i].atUs)<<indexBits | uint64(i)
	}
	slices.Sort(places)
	for first := range places {
		held := g.ops[first]
		for to := first; places[to] != moved; {
			from := int(uint32(places[to]))
			if g.ops[to] = g.ops[from]; from == first {
				g.ops[to] = held
			}
			places[to], to = moved, from
		}
	}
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
			o.batched, o.submitter, o.group = true, from, cmp.Or(o.group, GroupBulk)
			g.ops = append(g.ops, o)
		}
		n -= size
	}
}

// numberTransfers hands out nonces, and senders that must differ, in the order of time. It also adds the rivals.
func (g *generator) numberTransfers() {
	for i := range len(g.ops) {
		o := &g.ops[i]
		if o.rows == 0 && (g.Senders == AllDiffer || g.Senders == PeopleDiffer && !o.batched) {
			o.from = g.personAt(g.payers % g.people)
			g.payers++
			if !o.batched {
				o.client, o.via = g.home(o.from)
			}
		}
		o.nonce = g.takeNonce(o.from)
		g.nonces[o.from] += uint64(o.rows)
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
		if g.HotGatewayShare > 0 {
			_, o.via = g.home(g.random.Uint64())
		}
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
	o := op{kind: history.OpTransfer, atUs: atUs, from: from}
	o.client, o.via = g.home(from)
	g.choosePayment(&o)
	return o
}

// choosePayment draws a receiver, and an amount that is small enough that the busiest sender cannot run dry.
func (g *generator) choosePayment(o *op) {
	o.amount = 1 + g.random.Uint64N(min(g.balance/1e8+1, 1000))
	switch draw := g.random.Float64(); {
	case draw < g.HotReceiverShare:
		o.to, o.group = g.FirstAccount+1, GroupHotReceiver
	case draw < g.HotReceiverShare+g.NewAccountShare:
		o.to, o.group, o.amount = g.unfunded(), GroupNewAccount, o.amount+g.reserve
	default:
		o.to = g.person()
	}
}

// home returns the client that an account's owner uses, and its gateway.
func (g *generator) home(account uint64) (client string, via int) {
	i := int(account % uint64(len(g.clients)))
	if g.HotGatewayShare*float64(g.gateways) <= 1 {
		return g.clients[i], i % g.gateways
	}
	hotBefore := int(float64(i) * g.HotGatewayShare) // the first gateway's clients are spaced evenly among the rest
	if int(float64(i+1)*g.HotGatewayShare) > hotBefore {
		return g.clients[i], 0
	}
	return g.clients[i], 1 + (i-hotBefore)%(g.gateways-1)
}

func (g *generator) person() uint64 {
	if g.Senders == FewAreBusy {
		return g.personAt(g.zipf.Uint64())
	}
	return g.personAt(g.random.Uint64N(g.people))
}

// personAt gives another account for each rank below the number of people.
func (g *generator) personAt(rank uint64) uint64 {
	return g.FirstAccount + 2 + g.bulk + (rank*scatter+g.Seed%g.people)%g.people
}

func (g *generator) unfunded() uint64 { return firstUnfunded + g.random.Uint64N(firstUnfunded) }

func (g *generator) chance(p float64) bool { return g.random.Float64() < p }

func (g *generator) takeNonce(sender uint64) uint64 {
	nonce := g.nonces[sender]
	g.nonces[sender] = nonce + 1
	return nonce
}
