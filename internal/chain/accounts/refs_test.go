package accounts

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func withWindow(blocks, stubs uint32) *ledger.Settings {
	settings := &ledger.Settings{RuleVersion: ledger.RefTransfers.Since()}
	settings.SetRefWindow(ledger.RefWindow{Blocks: blocks, Stubs: stubs})
	return settings
}

var withRefs = withWindow(0, 0)

// optional adds one of the fields that follow the memo to a payment that has none.
func optional(t ledger.Transfer, flag byte, words ...uint64) ledger.Transfer {
	t = slices.Clone(t[:len(t)-len(ledger.Signature{})])
	for _, word := range words {
		t = binary.BigEndian.AppendUint64(t, word)
	}
	t[0] |= flag
	return append(t, make([]byte, len(ledger.Signature{}))...)
}

func claimed(t ledger.Transfer, ref, since uint64) ledger.Transfer {
	return optional(t, 0x40, 1, ref, since)
}
func tagged(t ledger.Transfer) ledger.Transfer             { return optional(t, 0x80, 1) }
func due(t ledger.Transfer, millis uint64) ledger.Transfer { return optional(t, 0x20, millis) }

func payRef(from ledger.Key, nonce, ref, since uint64) ledger.Transfer {
	return claimed(pay(from, account(9), 1, 0, nonce, 0), ref, since)
}

// pieces is a snapshot, by index.
type pieces map[uint32][]byte

func (p pieces) ReadAt(into []byte, offset int64) (int, error) {
	piece := p[uint32(offset/PieceBytes)]
	n := copy(into, piece[min(int(offset%PieceBytes), len(piece)):])
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

// piecesOf takes each piece apart and joins it again, as a disk does.
func piecesOf(t testing.TB, f *Frozen) pieces {
	defer f.Release()
	all := pieces{}
	for {
		piece, err := f.NextPiece(nil)
		if errors.Is(err, io.EOF) {
			require.Len(t, all, int(f.Pieces()))
			return all
		}
		require.NoError(t, err)
		keys, values := Split(nil, nil, piece)
		require.LessOrEqual(t, len(values), MaxPieceValueBytes)
		all[HeaderOf(piece).Index] = Join(nil, keys, values)
	}
}

func reloaded(t testing.TB, s *State) *State {
	_, height := s.Window(nil, nil)
	loaded, err := Load(piecesOf(t, s.Freeze()), height, s.Root())
	require.NoError(t, err)
	t.Cleanup(loaded.Close)
	return loaded
}

// A refModel is the rules for refs as docs/protocol/refs.md words them, on plain lists.
type refModel struct {
	most   ledger.RefWindow
	blocks [][]ledger.Stub // by height; the last is open
	floor  uint64
	nonces map[ledger.Key]uint64
	fenced map[ledger.Key]bool
}

func (m *refModel) remembers(stub ledger.Stub) bool {
	return slices.Contains(slices.Concat(m.blocks[m.floor+1:]...), stub)
}

func (m *refModel) apply(t ledger.Transfer) bool {
	height, nonce := uint64(len(m.blocks)-1), m.nonces[t.From()]
	valid := t.SignedNonce() == nonce && !m.fenced[t.From()]
	if t.HasRef() {
		valid = !m.remembers(t.Stub()) && t.SignedNonce() <= nonce && t.Since() < height && (t.SignedNonce() == nonce || t.Since() > 0 && t.Since() >= m.floor)
	}
	if valid {
		if m.nonces[t.From()]++; t.HasRef() {
			m.blocks[height], m.fenced[t.From()] = append(m.blocks[height], t.Stub()), true
		}
	}
	return valid
}

func (m *refModel) endBlock() {
	height := uint64(len(m.blocks) - 1)
	for h := m.floor + 1; h <= height; h++ {
		if len(m.blocks[h]) > 0 && (h+uint64(m.most.Blocks) <= height || len(slices.Concat(m.blocks[h:]...)) > int(m.most.Stubs)) {
			m.floor = h
		}
	}
}

// Old transfers are offered again for ever. One state drafts each block before its parent is committed, and another
// executes whole blocks, and is now and then loaded from its own snapshot.
func TestTheWindowAgreesWithPlainLists(t *testing.T) {
	verdicts := map[error]int{}
	for seed := range uint64(30) {
		random, settings := rand.New(rand.NewPCG(seed, 1)), withWindow(6, 16)
		ahead, plain := newState(t, 40), newState(t, 40)
		m := &refModel{most: settings.RefWindow(), blocks: [][]ledger.Stub{nil}, nonces: map[ledger.Key]uint64{}, fenced: map[ledger.Key]bool{}}
		var offered []ledger.Transfer
		var uncommitted []*Draft
		confirmed := map[string]bool{}
		for h, d := uint64(1), ahead.Draft(genesis, settings); h < 60; h++ {
			m.blocks = append(m.blocks, nil)
			var taken []ledger.Transfer
			for range random.IntN(1 << random.IntN(7)) {
				from := account(random.Uint64N(3))
				nonce := m.nonces[from] + 1 - min(random.Uint64N(4), m.nonces[from]+1)
				x := payRef(from, nonce, random.Uint64N(30), h-min(random.Uint64N(9), h))
				if kind := random.IntN(10); kind == 0 {
					x = tagged(pay(from, account(9), 1, 0, nonce, 0))
				} else if kind < 4 && offered != nil {
					x = offered[random.IntN(len(offered))]
				}
				offered = append(offered, x)
				err := d.Apply(x)
				verdicts[err]++
				require.Equal(t, m.apply(x), err == nil, "seed %d, block %d: %v", seed, h, err)
				if err == nil {
					require.False(t, confirmed[string(x)], "the same bytes were confirmed twice")
					confirmed[string(x)], taken = true, append(taken, x)
				}
			}
			m.endBlock()
			root, err := d.Finish(producer)
			require.NoError(t, err)
			uncommitted, d = append(uncommitted, d), d.Next(settings)
			for left := random.IntN(1 + int(seed)); len(uncommitted) > left; uncommitted = uncommitted[1:] {
				require.NoError(t, ahead.Commit(uncommitted[0], nil))
			}

			other := plain.Draft(genesis, settings)
			_, err = other.ApplyAll(taken)
			require.NoError(t, err)
			require.Equal(t, root, commit(t, plain, other))
			if random.IntN(10) == 0 {
				plain = reloaded(t, plain)
			}
			requireWindow(t, plain, m, offered[max(0, len(offered)-40):])
		}
	}
	for _, verdict := range []error{nil, ErrRefUsed, ErrLapsed, ErrFenced, ErrNonceAhead, ErrNonceUsed} {
		require.Greater(t, verdicts[verdict], 20, verdict)
	}
}

func requireWindow(t *testing.T, s *State, m *refModel, some []ledger.Transfer) {
	stubs, used := make([]ledger.Stub, len(some)), make([]bool, len(some))
	for i, x := range some {
		stubs[i] = x.Stub()
	}
	floor, _ := s.Window(stubs, used)
	require.Equal(t, m.floor, floor)
	for i, stub := range stubs {
		require.Equal(t, m.remembers(stub), used[i])
	}
	proof, _, err := s.Prove(account(0))
	require.NoError(t, err)
	_, nonce, err := proof.Check(s.Root(), account(0))
	require.NoError(t, err)
	require.Equal(t, m.nonces[account(0)], nonce)
	require.Equal(t, m.fenced[account(0)], proof.Claim().Fenced)
}

func TestTheStateRootCoversTheWindowAsTheFormatsSay(t *testing.T) {
	s := newState(t, 10)
	before := s.Root()
	require.Equal(t, before, commit(t, s, s.Draft(genesis, withRefs)), "until the first ref, roots are as they were")
	d, transfer := s.Draft(genesis, withRefs), payRef(account(0), 0, 7, 0)
	require.NoError(t, d.Apply(transfer))
	commit(t, s, d)

	stub := transfer.Stub()
	stubs := sha256.Sum256(stub[:])
	const floor, oneRun, height, oneStub = "\x00\x00\x00\x00\x00\x00\x00\x00", "\x00\x00\x00\x01", "\x00\x00\x00\x00\x00\x00\x00\x02", "\x00\x00\x00\x01"
	proof, _, err := s.Prove(account(0))
	require.NoError(t, err)
	require.EqualValues(t, sha256.Sum256([]byte("quillway/window/v1"+floor+oneRun+height+oneStub+string(stubs[:]))), proof.Path[ledger.StateDepth-1])
}

func TestACloseUsesARefUpAtTheLeastFeeAndMaySpendTheReserve(t *testing.T) {
	s, settings, me := newState(t, 10), withWindow(0, 0), account(0)
	settings.MinFee, settings.Reserve = 5, rich
	d := s.Draft(genesis, settings)
	closeOf := func(from ledger.Key, fee uint64) ledger.Transfer { return claimed(pay(from, from, 0, fee, 0, 0), 7, 0) }
	require.ErrorIs(t, d.Apply(claimed(pay(me, me, 1, 5, 0, 0), 7, 0)), ErrSpendsReserve)
	require.ErrorIs(t, d.Apply(closeOf(me, 4)), ErrFeeTooLow)
	require.ErrorIs(t, d.Apply(closeOf(me, 6)), ErrFeeNotLeast)
	require.NoError(t, d.Apply(closeOf(me, 5)))
	require.Equal(t, Account{Balance: rich - 5, Nonce: 1, Fenced: true}, d.Account(me))
	require.ErrorIs(t, d.Apply(claimed(pay(me, account(1), 1, 5, 1, 0), 7, 0)), ErrRefUsed)

	d = s.Draft(genesis, withRefs)
	require.ErrorIs(t, d.Apply(closeOf(account(99), 0)), ErrOpensBelowReserve, "or anyone could add accounts for nothing")
	require.ErrorIs(t, s.Draft(genesis, &ledger.Settings{RuleVersion: ledger.RefTransfers.Since() - 1}).Apply(closeOf(me, 0)), ledger.ErrNeedsVersion4)
}

func TestTheFenceStopsOnlyTheOwnersTagsAndAFrozenAccountCannotClose(t *testing.T) {
	b := newBank(t)
	from := func(p ledger.Payment) error { return b.Apply(b.transfer(ana.Policy, ana.Address(), p)) }
	require.NoError(t, from(ledger.Payment{To: ben.Address(), Amount: 1, Tag: ledger.NewTag()}))
	require.NoError(t, from(ledger.Payment{To: ben.Address(), Amount: 1, Ref: ledger.NewUnnamedRef()}))
	require.ErrorIs(t, from(ledger.Payment{To: ben.Address(), Amount: 1, Tag: ledger.NewTag()}), ErrFenced)
	require.NoError(t, from(ledger.Payment{To: ben.Address(), Amount: 1}))

	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ana, 0))
	b.seal(producer, nil)
	require.ErrorIs(t, from(ledger.Payment{To: ana.Address(), Ref: ledger.NewUnnamedRef()}), ErrFrozen)
	require.NoError(t, b.Apply(b.transfer(seizer.Policy, ana.Address(), ledger.Payment{Kind: ledger.Seize, To: ben.Address(), Amount: 1, Tag: ledger.NewTag()})))
	require.True(t, b.Account(ana.Address()).Fenced)
}

func TestNoBlockIsDatedAfterTheDeadlineOfOneOfItsTransfers(t *testing.T) {
	s := newState(t, 10)
	d := s.Draft(genesis, withRefs)
	d.DateAtLeast(5000)
	require.ErrorIs(t, d.Apply(due(payRef(account(0), 0, 1, 0), 4999)), ErrExpired)
	require.ErrorIs(t, d.Apply(due(pay(account(0), account(1), 1, 0, 0, 0), 4999)), ErrExpired)
	require.Zero(t, d.EarliestDeadline())
	for i, deadline := range []uint64{7000, 5000, 6000} {
		require.NoError(t, d.Apply(due(payRef(account(uint64(i)), 0, 1, 0), deadline)))
	}
	require.NoError(t, d.Apply(payRef(account(5), 0, 1, 0)))
	require.EqualValues(t, 5000, d.EarliestDeadline())
	finish := func(millis uint64) error {
		_, err := d.FinishAs(&ledger.Head{Header: ledger.Header{TimeMillis: millis}})
		return err
	}
	require.ErrorIs(t, finish(5001), ErrPastDeadline)
	require.NoError(t, finish(5000))
	require.ErrorIs(t, finish(5001), ErrPastDeadline, "a finished draft is not taken for a later block's")
}

// fill commits a block of so many ref transfers, whose refs count on from the sender's nonce.
func fill(t testing.TB, s *State, settings *ledger.Settings, count int) {
	d := s.Draft(genesis, settings)
	transfers := make([]ledger.Transfer, count)
	for i := range transfers {
		nonce := d.Account(account(0)).Nonce + uint64(i)
		transfers[i] = payRef(account(0), nonce, nonce, 0)
	}
	_, err := d.ApplyAll(transfers)
	require.NoError(t, err)
	commit(t, s, d)
}

func remembered(s *State, first, end uint64) (count int) {
	stubs, used := make([]ledger.Stub, end-first), make([]bool, end-first)
	for i := range stubs {
		stubs[i] = payRef(account(0), 0, first+uint64(i), 0).Stub()
	}
	s.Window(stubs, used)
	return len(slices.DeleteFunc(used, func(is bool) bool { return !is }))
}

func TestASnapshotHasTheWindowOfItsHeightAndEachPieceIsCheckedAlone(t *testing.T) {
	s, settings := newState(t, 10), withWindow(3, 0)
	for _, count := range []int{5, 3, runStubs + 2, 7} {
		fill(t, s, settings, count)
	}
	root, frozen := s.Root(), s.Freeze()
	for range 4 {
		fill(t, s, settings, 9)
	}
	all := piecesOf(t, frozen)
	require.Len(t, all, 4, "a page; a short run; a whole one; and the last two")
	require.Equal(t, []uint32{2, 4}, []uint32{LeastPieces(all[0]), LeastPieces(all[2])})
	loaded, err := Load(all, 4, root)
	require.NoError(t, err)
	defer loaded.Close()
	require.Equal(t, []int{0, runStubs + 12}, []int{remembered(loaded, 0, 5), remembered(loaded, 5, runStubs+99)})
	require.EqualValues(t, 1, loaded.Floor())

	last := all[3]
	for i := range last {
		changed := bytes.Clone(last)
		changed[i] ^= 1
		_, err := CheckPiece(changed, root)
		require.ErrorIs(t, err, ErrBadPiece, "byte %d", i)
		_, err = CheckPiece(last[:i], root)
		require.ErrorIs(t, err, ErrBadPiece)
	}
	_, err = CheckPiece(append(bytes.Clone(last), make([]byte, stubBytes)...), root)
	require.ErrorIs(t, err, ErrBadPiece)
	for index := range uint32(4) {
		lacking := pieces{0: all[0], 1: all[1], 2: all[2], 3: all[3]}
		lacking[index] = all[(index+1)%4]
		_, err = Load(lacking, 4, root)
		require.ErrorIs(t, err, ErrBadPiece)
	}
	_, err = s.WriteTo(io.Discard)
	require.ErrorContains(t, err, "balances file")
}

func TestAnEmptyWindowKeepsItsFloorInASnapshot(t *testing.T) {
	s, settings := newState(t, 10), withWindow(0, 2)
	fill(t, s, settings, 1)
	fill(t, s, settings, 3)
	s = reloaded(t, s)
	require.Zero(t, s.Stubs())
	require.ErrorIs(t, s.Draft(genesis, settings).Apply(payRef(account(0), 1, 1, 1)), ErrLapsed)
}

func TestTheRingWrapsAndGivesBackOnlyWhatNobodyNeeds(t *testing.T) {
	const start = math.MaxUint32 + 1 - releasedLinks
	s, settings := newState(t, 10), withWindow(2, 0)
	s.window.first, s.window.end = math.MaxUint32-150, math.MaxUint32-150
	s.ring.end, s.ring.released = s.window.end, start
	fill(t, s, settings, 100)
	root, frozen := s.Root(), s.Freeze()
	for range 3 {
		fill(t, s, settings, 100)
	}
	require.Equal(t, []int{0, 200}, []int{remembered(s, 0, 200), remembered(s, 200, 500)})
	loaded, err := Load(piecesOf(t, frozen), 1, root)
	require.NoError(t, err)
	defer loaded.Close()
	require.Equal(t, 100, remembered(loaded, 0, 500))

	frozen = s.Freeze()
	fill(t, s, settings, 1)
	require.EqualValues(t, start+releasedLinks, s.ring.released)
	s.ring.end += ringLinks - 1000 // as if the snapshot had waited for so many
	s.ring.release(s.firstNeeded())
	_, err = frozen.NextPiece(nil)
	require.ErrorIs(t, err, ErrStale)
}

func TestTheWindowDropsAWholeBlockOrNoneOfIt(t *testing.T) {
	s, settings := newState(t, 10), withWindow(0, runStubs+2)
	fill(t, s, settings, runStubs+1)
	fill(t, s, settings, 2)
	require.EqualValues(t, []uint64{1, 2}, []uint64{s.Floor(), s.Stubs()})
}

func TestNoRefIsForgottenWhileASnapshotReadsTheWindow(t *testing.T) {
	const start = releasedLinks - 100 // so that the first block's stubs are in memory which could be given back
	s, settings := newState(t, 10), withWindow(100, 0)
	s.window.first, s.window.end, s.ring.end = start, start, start
	for range 3 {
		fill(t, s, settings, runStubs)
	}
	frozen := s.Freeze()
	for frozen.nextPart < len(frozen.parts) {
		_, err := frozen.NextPiece(nil)
		require.NoError(t, err)
		fill(t, s, settings, 1)
		require.Equal(t, 200, remembered(s, 0, 200), "after %d parts", frozen.nextPart)
	}
}
