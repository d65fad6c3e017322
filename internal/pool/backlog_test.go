package pool

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

var backlogTenths = flag.Int("backlog-tenths", 1, "the size of the network that falls behind, in tenths of 250,000 a second")

const (
	regions         = 5
	regionsTick     = 10 * time.Millisecond
	regionsInterval = 2 * time.Second
	// regionsSigning is from a large block's seal until gateways have its room. What clients then send again misses the next block.
	regionsSigning = 1600 * time.Millisecond
)

// A payout is a batch of one sender's. Its client sends it to one gateway after another, whatever becomes of its other batches.
type payout struct {
	sender, via   int
	first, end    uint64        // nonces
	awaited       uint64        // the gateway answers once the account has reached this nonce
	sentAt, dueAt time.Duration // the second is when the client stops waiting
}

// A region has a gateway, at its own distance from the producer.
type region struct {
	*Outbox
	roundTrip time.Duration
}

// A spread is five regions, a producer and bulk senders at five addresses, on one goroutine. Nothing is signed, and work takes no time.
type spread struct {
	*testing.T
	testLedger
	rate    int
	regions [regions]region
	pool    *Pool
	draft   *accounts.Draft
	filling []ledger.Transfer
	random  *rand.Rand
	keys    []ledger.Key
	signed  []uint64 // each sender's next nonce
	payouts []*payout
	now     time.Duration
	later   map[time.Duration][]func()

	offered, checked, confirmed int
}

func newSpread(t *testing.T, tenths int) *spread {
	senders := 16 * tenths
	state, err := accounts.Derive(uint64(senders), ledger.DevOpening{Keyed: uint64(senders), Balance: ample})
	require.NoError(t, err)
	s := &spread{
		T: t, testLedger: ledgerOn(state, genesis), rate: 25_000 * tenths, random: rand.New(rand.NewPCG(1, 0)),
		signed: make([]uint64, senders), later: map[time.Duration][]func(){},
	}
	for i := range uint64(senders) {
		s.keys = append(s.keys, ledger.KeyOf(ledger.DevKey(i)))
	}
	settings := s.settings.Load()
	settings.Gateways, settings.MaxBlockBytes, settings.PromisedRate = nil, 125_000_000, 52_000
	whole := budget.Of(settings, genesis.BlockInterval())
	pool, outbox := whole.Pool(), whole.Gateway(ledger.Key{}).Outbox()
	settings.PromisedRate, settings.MaxBlockBytes = uint32(5200*tenths), uint64(12_500_000*tenths)
	config := Config{Genesis: genesis, Ledger: s.testLedger, Network: nowhere{}, MaxTransfers: pool * tenths / 10}
	s.pool, s.draft = NewPool(config), s.Draft()
	for i := range s.regions {
		config.Self, config.MaxTransfers = ledger.Key{'g', byte(i)}, outbox*tenths/10
		settings.Gateways = append(settings.Gateways, ledger.Member{Key: config.Self})
		s.regions[i] = region{NewOutbox(config), time.Duration(40+60*i) * time.Millisecond}
		s.regions[i].Direct(ledger.Turn{}, ledger.Key{'p'})
	}
	return s
}

func (s *spread) after(d time.Duration, do func()) { s.later[s.now+d] = append(s.later[s.now+d], do) }

// run fills blocks evenly, with at most so many transfers each. So a producer cannot make up for a time in which it had none.
func (s *spread) run(length time.Duration, blockSize int) {
	for range length / regionsTick {
		time.Sleep(regionsTick)
		s.now += regionsTick
		for _, do := range s.later[s.now] {
			do()
		}
		delete(s.later, s.now)
		s.pay()
		for _, r := range s.regions {
			s.forward(r)
		}
		s.fill(blockSize / int(regionsInterval/regionsTick))
		if s.now%regionsInterval == 0 {
			s.seal()
		}
	}
}

// fill keeps room for what is owed, as a builder does.
func (s *spread) fill(most int) {
	settings, untilSeal := s.settings.Load(), (regionsInterval-s.now%regionsInterval)%regionsInterval
	kept := budget.Of(settings, regionsInterval).KeptBytes(untilSeal)
	taken, _ := s.pool.Take(s.draft, Room{most, ample}, Room{most, int(settings.MaxBlockBytes) - kept - len(s.filling)*ledger.MinTransferBytes})
	s.filling = append(s.filling, taken...)
}

func (s *spread) seal() {
	draft, block := s.draft, &ledger.Block{Transfers: s.filling}
	block.Height = draft.Height()
	_, err := draft.Finish(block.Producer)
	require.NoError(s, err)
	s.draft, s.filling = draft.Next(s.settings.Load()), nil
	s.after(regionsSigning, func() { s.sign(block, draft) })
}

func (s *spread) sign(block *ledger.Block, draft *accounts.Draft) {
	require.NoError(s, s.Commit(draft, nil))
	s.pool.Committed(block)
	for _, r := range s.regions {
		r.Committed(block)
	}
	s.confirmed += len(block.Transfers)
	s.Logf("%v: block of %d, backlog %d, checked %d, queued in the pool %d", s.now, len(block.Transfers), s.offered-s.confirmed, s.checked, s.pool.pending.queued.length)
}

// pay sends new payouts of 10 to 2,000 transfers, and the old ones whose answers have come, at most once a second.
func (s *spread) pay() {
	for s.offered < int(float64(s.rate)*s.now.Seconds()) {
		from, size := s.random.IntN(len(s.keys)), uint64(10*math.Pow(200, s.random.Float64()))
		s.payouts = append(s.payouts, &payout{sender: from, via: from + from/regions, first: s.signed[from], end: s.signed[from] + size, sentAt: -time.Second})
		s.signed[from], s.offered = s.signed[from]+size, s.offered+int(size)
	}
	nonces := make([]uint64, len(s.keys))
	for i, key := range s.keys {
		account, _ := s.Account(key)
		nonces[i] = account.Nonce
	}
	s.payouts = slices.DeleteFunc(s.payouts, func(p *payout) bool {
		if p.first = max(p.first, nonces[p.sender]); p.first < p.end && s.now >= p.sentAt+time.Second && (p.first >= p.awaited || s.now >= p.dueAt) {
			s.send(p)
		}
		return p.first >= p.end
	})
}

// send does with a batch what a gateway does.
func (s *spread) send(p *payout) {
	o, client := s.regions[p.via%regions], Client{ID: uint64(1 + p.sender%regions)}
	p.via, p.awaited, p.sentAt, p.dueAt = p.via+1, 0, s.now, s.now+5*time.Second
	transfer := func(nonce uint64) ledger.Transfer { return unsigned(s.keys[p.sender], key(funded), 1, nonce, 0) }
	if o.Shedding() && o.Refuses(transfer(p.first), client) {
		return
	}
	var transfers []ledger.Transfer
	for nonce := p.first; nonce < p.end; nonce++ {
		transfers = append(transfers, transfer(nonce))
	}
	for piece := range slices.Chunk(transfers, pieceSteps) {
		from := slices.Repeat([]Client{client}, len(piece))
		fresh, _ := o.sift(piece, from, make([]error, len(piece)))
		s.checked += len(fresh)
		for i, err := range o.add(fresh, from) {
			if err == nil {
				p.awaited = fresh[i].SignedNonce() + 1
			}
		}
	}
	for _, t := range slices.Backward(transfers) {
		if o.pending.find(t) != nil {
			p.awaited = max(p.awaited, t.SignedNonce()+1)
			break
		}
	}
}

func (s *spread) forward(r region) {
	r.review()
	for to, batch := r.nextBatch(true); len(batch.transfers) > 0; to, batch = r.nextBatch(true) {
		s.after(r.roundTrip/2, func() {
			fresh, full := s.pool.sift(r.config.Self, batch.owed, []message{batch})
			full = !s.pool.add(r.config.Self, batch.owed, fresh) || full
			s.after(r.roundTrip/2, func() { r.Receive(to, message{kind: kindAck, serial: batch.serial, full: full}.encode()) })
		})
	}
}

// Once a sender's own gateway is full, its batches are scattered over all of them, and only the producer can put them in order.
func TestANetworkThatHasFallenBehindCatchesUpWhileTheLoadLasts(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes two million transfers")
	}
	synctest.Test(t, func(t *testing.T) {
		s := newSpread(t, *backlogTenths)
		defer s.Close()
		most := 3 * s.rate // half as much again as the load
		s.run(4*time.Second, most)
		s.run(24*time.Second, s.rate/2)
		require.Greater(t, s.offered-s.confirmed, 18*s.rate)
		s.run(50*time.Second, most) // full blocks would need 38 s
		require.Less(t, s.offered-s.confirmed, 3*s.rate)
		require.Less(t, s.checked, 2*s.offered, "signatures were checked for nothing")
	})
}
