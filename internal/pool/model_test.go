package pool

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A model is a gateway, a second one that may send anything signed, and an honest producer. A mob sends them transfers while prices and
// the size of blocks change. Whatever it does, no step may panic or spin, every batch is answered, nothing is tried again without
// cause, a bystander is paid in the next block that has room, and no transfer keeps its clock through two such blocks.
type model struct {
	mob
	nowhere
	outbox *Outbox
	pool   *Pool
	acks   int

	draft   *triedDraft
	taken   []ledger.Transfer
	unheard []*ledger.Block
	passed  map[*entry]moment // the clocks that ran through the last block
}

// heaviest is more than any of a mob's transfers weighs.
const heaviest = 160

func TestNothingThatClientsSendJamsAnOutboxOrAPool(t *testing.T) {
	seeds := uint64(100)
	if testing.Short() {
		seeds = 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playModel(t, seed, scriptOf(seed)) })
	}
}

func FuzzNothingThatClientsSendJamsAnOutboxOrAPool(f *testing.F) {
	f.Add(uint64(1000), scriptOf(1000))
	f.Fuzz(func(t *testing.T, seed uint64, script []byte) { playModel(t, seed, script[:min(len(script), 400)]) })
}

func scriptOf(seed uint64) []byte {
	script := make([]byte, 150)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(script)
	return script
}

// playModel takes a step for each byte of the script. The seed chooses the transfers.
func playModel(t *testing.T, seed uint64, script []byte) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, seed)
		defer m.Close()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go m.outbox.checker.run(ctx)
		submit := func() {
			transfers := m.draw()
			m.outbox.SubmitFrom(ctx, transfers, slices.Repeat([]Client{{ID: 1 + m.dice.Uint64N(3)}}, len(transfers)))
		}
		steps := []func(){
			submit, submit, submit, submit, submit, submit, m.otherGatewaySends, m.otherGatewaySends, m.forward, m.hearSome,
			m.takeSome, m.abandonDraft, m.signOthersBlock, m.signOthersBlock, m.changeSettings, m.sendJunk, func() { m.signFullBlock(ctx) },
		}
		for _, choice := range script {
			m.outbox.pending.steps, m.pool.pending.steps = 0, 0
			steps[int(choice)%len(steps)]()
			m.check(m.outbox.pending)
			m.check(m.pool.pending)
		}
	})
}

func newModel(t *testing.T, seed uint64) *model {
	opening := ledger.DevOpening{Keyed: payee + 1, Balance: balance, Money: true}
	state, err := accounts.Derive(opening.Owned(), opening)
	require.NoError(t, err)
	m := &model{mob: mob{testLedger: ledgerOn(state, genesis), t: t, dice: rand.New(rand.NewPCG(seed, 0))}}
	m.settings.Load().SetCurrencies(currencies)
	m.shrinkWindow(4)
	m.commit(t)
	config := Config{Genesis: genesis, Self: benchGateway, Ledger: m.testLedger, Network: m, MaxTransfers: oneOf(m.dice, 0, 0, 0, 150)}
	m.outbox, m.pool = NewOutbox(config), NewPool(config)
	m.beginDraft()
	m.outbox.Direct(ledger.Turn{}, ledger.Key{'p'})
	for _, set := range []*pendingSet{m.outbox.pending, m.pool.pending} {
		set.mu = spinCatcher{set.mu, set}
	}
	return m
}

func (m *model) isTight() bool { return m.pool.config.MaxTransfers > 0 }

// A spinCatcher ends a step that has gone on far longer than the few entries of a model can need.
type spinCatcher struct {
	sync.Locker
	set *pendingSet
}

func (c spinCatcher) Lock() {
	if c.Locker.Lock(); c.set.steps > 64*pieceSteps {
		panic("the pending set spins")
	}
}

// Send is the pool's way to the outbox.
func (m *model) Send(to ledger.Key, _ peer.Lane, frame []byte) {
	if m.acks++; to == benchGateway {
		m.outbox.Receive(ledger.Key{'p'}, frame)
	}
}

func (m *model) deliver(from ledger.Key, frame []byte) {
	before := m.acks
	m.pool.Receive(from, frame)
	m.pool.admit(m.pool.fairQueue.take())
	require.Equal(m.t, before+1, m.acks, "a batch was not answered")
}

func (m *model) forward() {
	m.outbox.review()
	for _, batch := m.outbox.nextBatch(false); len(batch.transfers) > 0; _, batch = m.outbox.nextBatch(false) {
		m.deliver(benchGateway, batch.encode())
	}
}

func (m *model) otherGatewaySends() {
	frame := message{kind: kindBatch, owed: m.dice.IntN(2) == 0, transfers: slices.DeleteFunc(m.draw(), ledger.Transfer.IsRow)}.encode()
	if m.dice.IntN(10) == 0 && len(frame) > ledger.MinTransferBytes {
		frame = frame[:len(frame)-1]
	}
	m.deliver(ledger.Key{'s'}, frame)
}

func (m *model) hear() {
	for _, block := range m.unheard {
		m.pool.Committed(block)
		m.outbox.Committed(block)
	}
	m.unheard = nil
}

// hearSome may skip blocks, as a node that has fallen behind does.
func (m *model) hearSome() {
	m.unheard = m.unheard[m.dice.IntN(max(len(m.unheard), 1)):]
	m.hear()
}

func (m *model) roomLeft() (bytes int) {
	bytes = int(m.settings.Load().MaxBlockBytes)
	for _, t := range m.taken {
		bytes -= t.BlockBytes()
	}
	return bytes
}

// fill reports whether the block is full.
func (m *model) fill(weight int) bool {
	room := Room{weight, m.roomLeft()}
	taken, full := m.pool.Take(m.draft, room, room)
	m.taken = append(m.taken, taken...)
	require.GreaterOrEqual(m.t, m.roomLeft(), 0)
	return full
}

func (m *model) takeSome() { m.fill(m.dice.IntN(4)) }

func (m *model) beginDraft() {
	m.draft, m.taken = &triedDraft{Draft: m.Draft(), t: m.t, refused: map[string]bool{}}, nil
}

func (m *model) abandonDraft() {
	m.pool.Rewind()
	m.beginDraft()
}

func (m *model) sign(transfers []ledger.Transfer) {
	time.Sleep(2 * time.Second)
	block := m.commit(m.t, transfers...)
	m.unheard, m.seen = append(m.unheard, block), append(m.seen, block.Transfers[:min(len(block.Transfers), 4)]...)
	for i, r := range Read(m, block.Transfers) {
		require.Error(m.t, r.Spent(block.Transfers[i]), "a confirmed transfer is said to be in no block")
	}
}

// signOthersBlock is another producer's turn, in which it has transfers that this one may lack.
func (m *model) signOthersBlock() {
	d := m.Draft()
	m.sign(slices.DeleteFunc(slices.Concat(m.draw(), m.draw()), func(t ledger.Transfer) bool {
		return t.Kind() == ledger.Exchange || t.PlacedRows() > 0 || d.Apply(t) != nil
	}))
	m.abandonDraft()
}

func (m *model) changeSettings() {
	m.change(func(s *ledger.Settings) {
		s.MinFee, s.Reserve = oneOf[uint64](m.dice, 1, 1, 2, 5), oneOf[uint64](m.dice, 100, 100, 103, balance/8)
		s.MaxBlockBytes = oneOf[uint64](m.dice, 8_000, 1<<20, 1<<20)
	})
	m.sign(nil)
	m.abandonDraft()
}

// A triedDraft counts the refused transfers that it is again asked to apply at once, which is how a pool tries what it doubts.
type triedDraft struct {
	*accounts.Draft
	t       require.TestingT
	refused map[string]bool
	retries int
}

func (d *triedDraft) Apply(t ledger.Transfer) error {
	if d.refused[string(t)] {
		d.retries++
	}
	err := d.Draft.Apply(t)
	d.refused[string(t)] = err != nil
	if err != nil && t.RowCount() >= 100 {
		again := func() { _ = d.Draft.Apply(t) }
		require.Less(d.t, min(allocatedBy(again), allocatedBy(again)), uint64(len(t)), "a refusal has read the rows")
	}
	return err
}

func allocatedBy(work func()) (bytes uint64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// sendJunk has transfers come that no block can have, once the draft has been offered everything else. The first is not judged,
// since the pool reads its sender's account for it, and may so learn of a change.
func (m *model) sendJunk() {
	m.hear()
	from, d := m.dice.IntN(unruly), m.draft
	for ahead := range uint64(2) {
		if m.fill(ample) || m.isTight() { // an eviction can hand an entry to another gateway, in whose line it is tried
			return
		}
		junk := m.signed(from, ledger.Payment{To: key(payee), Amount: 1, Nonce: d.Account(key(from)).Nonce + 10_000 + ahead, ValidUntil: d.Height()})
		m.deliver(ledger.Key{'s'}, message{kind: kindBatch, transfers: []ledger.Transfer{junk}}.encode())
	}
	d.retries = 0
	m.fill(ample)
	require.Zero(m.t, d.retries, "what the draft has refused was tried again, though nothing had changed")
}

func (m *model) signFullBlock(ctx context.Context) {
	m.hear()
	account, height := m.Account(key(bystander))
	payment := m.signed(bystander, ledger.Payment{To: key(payee), Amount: 1, Fee: m.prices().MinFee, Nonce: account.Nonce, Since: height, Ref: ledger.NewUnnamedRef()})
	refusal := m.outbox.Submit(ctx, []ledger.Transfer{payment})[0]
	require.True(m.t, refusal == nil || m.isTight() && errors.Is(refusal, ErrOverloaded), "the bystander was refused: %v", refusal)
	m.forward()
	clocks := map[*entry]moment{}
	for e := range m.outbox.pending.executables.all {
		clocks[e] = e.since
	}
	full := m.fill(ample)
	require.False(m.t, full && m.roomLeft() > int(m.settings.Load().MaxBlockBytes)/2, "one entry holds up a block that has room")
	require.True(m.t, full || refusal != nil || slices.ContainsFunc(m.taken, payment.SameID), "the bystander was not paid")
	m.sign(m.taken)
	m.hear()
	m.beginDraft()
	for e := range m.outbox.pending.executables.all {
		since, ran := m.passed[e]
		require.False(m.t, !full && ran && since == e.since, "the producer would be blamed for a %s", e.transfer().Kind())
	}
	if m.passed = clocks; full {
		m.passed = nil
	}
	m.checkRunsExecute(m.outbox.pending)
	m.checkRunsExecute(m.pool.pending)
}

func (m *model) check(set *pendingSet) {
	checkPendingSetWithin(m.t, set, set.capacity+heaviest) // the last to come may overrun the room
	checkPairs(m.t, set)
	require.Empty(m.t, set.unfinished)
	for s := range set.senders.all {
		for _, e := range s.everyEntry() {
			requireAsSigned(m.t, e.transfer())
		}
	}
}

// checkRunsExecute needs a set that has been shown the last block.
func (m *model) checkRunsExecute(set *pendingSet) {
	for s := range set.senders.all {
		for run, _ := m.Account(s.key); run.Nonce < s.end; run.Nonce++ {
			counted := s.counted(run.Nonce).transfer()
			require.NoError(m.t, obstacle(m, set.rules, counted, run.Frozen, run.Balance), "a run counts on what cannot execute")
			run.Balance -= counted.Cost()
		}
	}
}
