package accounts_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// This is a model of one account, its ledger and its wallets, as docs/protocol/refs.md has them, with no cryptography or funds.
//
// An adversary keeps every signed transfer for ever, and offers any of them to any block. It shows wallets old proofs, leaves
// out or repeats receipts, and puts back old copies of their books. Each rule is then dropped in turn, to show that the search
// can find a second payment, and that the rule is needed.

var onceRuns = flag.Uint64("once-runs", 3000, "how many runs of the model of refs must keep its invariant")

type rule string

const (
	stubIsUnused        rule = "the stub is not in the window"
	sinceIsRemembered   rule = "since is not below the floor"
	fenceRefusesTags    rule = "the fence refuses tags"
	blockMeetsDeadlines rule = "no block is dated after a deadline"
	sinceWaitsForFence  rule = "since is 0 before the fence"
	receiptsMatchNonce  rule = "receipts match the nonce"
	receiptsAreDistinct rule = "receipts are distinct"
	unknownTagStops     rule = "an unknown tag stops the wallet"
	rejectionNeedsClose rule = "a named ref is rejected only by a confirmed close"
	onlyUnnamedExpire   rule = "only an unnamed ref is rejected by its deadline"
	noncesAreCarried    rule = "last balances keep nonces"
	rowsRaiseNonce      rule = "each row of a bulk transfer raises the nonce"
	rowsEnterWindow     rule = "a paid row's ref enters the window"
	usedRowIsSkipped    rule = "a row whose stub is in the window is skipped"
	claimCoversRows     rule = "a bulk transfer's claim holds for each of its rows"
	partsNeedTheirLead  rule = "a later part of a payout waits for its lead"
	leadIsRemembered    rule = "that lead is in the window"
	leadIsExact         rule = "a lead has its exact nonce"
	onlyLeadIsFollowed  rule = "no later part stands in for the lead"
	followingIsNeeded   rule = "a later part cannot go by its claim alone"
	oldKeysAreRefused   rule = "a transfer from before a change of keys is refused"
	keysLeaveNonce      rule = "a change of keys leaves the nonce as it is"
	onlyUnnamedEnd      rule = "only an unnamed ref is rejected by a change of keys"
)

const windowStubs, windowBlocks, namedRefs, oldRefs = 3, 4, 6, 3

type signed struct {
	chain, ref, nonce, since, deadline int
	generation                         int
	tagged, closes, unnamed            bool // a tagged transfer is an earlier release's, and only its store knows its ref

	rows     [3]int // the refs of a bulk transfer's rows, which may repeat
	rowCount int
	isRow    bool

	payout  int // above 0 in each part of one
	follows bool
}

type proof struct {
	height, date, nonce int
	generation          int
	fenced              bool
}

type network struct {
	id, floor int
	blocks    [][]signed
	proofs    []proof

	remembersRows bool
}

// A book has every transfer that the account made up to a proof, in the order of the chain.
type book struct {
	chain   int
	at      proof
	entries []signed
	stopped bool
}

type world struct {
	*rand.Rand
	t        *testing.T
	without  rule
	net      network
	signed   []signed
	history  []signed // confirmed, on this network and those before it
	books    []book   // every copy that was ever made
	oldStore map[signed]bool
	marked   map[int]proof // refs that carry a proof from before they were drawn, on this network
	refs     int
	unnamed  int // those are numbered from -1 down
	rejected map[int]bool
}

func (w *world) has(r rule) bool { return w.without != r }

func (n *network) stubsAbove(height int) []signed {
	return slices.DeleteFunc(slices.Concat(n.blocks[height+1:]...), func(t signed) bool { return t.tagged || t.isRow && !n.remembersRows })
}

// isInPlace is the ledger's rule, but for the stub and the date.
func (w *world) isInPlace(t signed, account proof, height int) bool {
	if t.tagged {
		return t.nonce == account.nonce && (!account.fenced || !w.has(fenceRefusesTags))
	}
	if t.follows && (w.has(followingIsNeeded) || w.hasLead(t)) {
		return t.nonce < account.nonce && t.since < height && w.hasLead(t)
	}
	isRemembered := t.since > 0 && (t.since >= w.net.floor || !w.has(sinceIsRemembered))
	return t.nonce <= account.nonce && t.since < height && (t.nonce == account.nonce || isRemembered)
}

func (w *world) hasLead(part signed) bool {
	among := w.history
	if w.has(leadIsRemembered) {
		among = w.net.stubsAbove(w.net.floor)
	}
	return !w.has(partsNeedTheirLead) || slices.ContainsFunc(among, func(u signed) bool {
		return u.payout == part.payout && (!u.follows || !w.has(onlyLeadIsFollowed))
	})
}

// nodesAgree keeps the model in step with the code.
func (w *world) nodesAgree(t signed, account proof, height int, isInPlace bool) bool {
	p, sender := ledger.Payment{Amount: 1, Nonce: uint64(t.nonce), Tag: make([]byte, ledger.TagBytes)}, accounts.Account{Nonce: uint64(account.nonce), Fenced: account.fenced}
	if !t.tagged {
		p.Tag, p.Ref, p.Since = nil, ledger.Ref{1}, uint64(t.since)
	}
	order, err := p.Order(ledger.Hash{}, ledger.Key{}, ledger.Policy{})
	require.NoError(w.t, err)
	if t.tagged {
		return isInPlace == (t.nonce == account.nonce && accounts.CheckFence(order.Preview(), sender) == nil)
	} else if t.follows {
		return isInPlace == (accounts.CheckFollower(order.Preview(), sender, uint64(height), w.hasLead(t)) == nil)
	}
	return isInPlace == (accounts.CheckClaim(order.Preview(), sender, uint64(height), uint64(w.net.floor)) == nil)
}

func (w *world) block() {
	n := &w.net
	h, account := len(n.blocks), n.proofs[len(n.proofs)-1]
	n.blocks, account.height, account.date = append(n.blocks, nil), h, account.date+1+w.IntN(3)
	for tries := w.IntN(5); tries > 0 && len(w.signed) > 0; tries-- {
		t := w.signed[w.IntN(len(w.signed))]
		if w.IntN(2) == 0 {
			t = w.signed[len(w.signed)-1-w.IntN(min(len(w.signed), 4))]
		}
		isInPlace := w.isInPlace(t, account, h)
		if w.without == "" && !w.nodesAgree(t, account, h, isInPlace) {
			w.t.Fatalf("the nodes' rule differs for %+v, after %+v", t, account)
		}
		isUsed := !t.tagged && w.has(stubIsUnused) && slices.ContainsFunc(n.stubsAbove(n.floor), func(u signed) bool { return u.ref == t.ref })
		isLate := t.deadline != 0 && account.date > t.deadline && w.has(blockMeetsDeadlines)
		isEnded := t.generation != account.generation && w.has(oldKeysAreRefused)
		if isInPlace && !isUsed && !isLate && !isEnded && t.chain == n.id {
			account.nonce, account.fenced = account.nonce+1, account.fenced || !t.tagged
			n.blocks[h], w.history = append(n.blocks[h], t), append(w.history, t)
			w.payRows(t, &account)
		}
	}
	if w.IntN(25) == 0 { // a sponsor changes the keys
		if account.generation++; !w.has(keysLeaveNonce) {
			account.nonce = 0
		}
	}
	n.proofs = append(n.proofs, account)
	for height := n.floor + 1; height <= h; height++ {
		hasStubs := slices.ContainsFunc(n.blocks[height], func(t signed) bool { return !t.tagged })
		if hasStubs && (height+windowBlocks <= h || len(n.stubsAbove(height-1)) > windowStubs) {
			n.floor = height
		}
	}
}

// payRows follows a bulk transfer. A skipped row is a transfer too, and uses no ref that anyone has.
func (w *world) payRows(bulk signed, account *proof) {
	n := &w.net
	for _, ref := range bulk.rows[:bulk.rowCount] {
		row := signed{chain: n.id, ref: ref, isRow: true}
		if w.has(usedRowIsSkipped) && slices.ContainsFunc(n.stubsAbove(n.floor), func(u signed) bool { return u.ref == ref }) {
			w.unnamed--
			row.ref = w.unnamed
		}
		if w.has(rowsRaiseNonce) {
			account.nonce++
		}
		n.blocks[len(n.blocks)-1], w.history = append(n.blocks[len(n.blocks)-1], row), append(w.history, row)
	}
}

// follow takes a book to a later proof, if the gateway's receipts show that it is whole.
func (w *world) follow(b book) book {
	to := w.net.proofs[max(b.at.height, len(w.net.proofs)-1-w.IntN(1+w.IntN(6)))]
	given, isDistinct := slices.Concat(w.net.blocks[b.at.height+1:to.height+1]...), true
	if len(given) > 0 && w.IntN(4) == 0 {
		i := w.IntN(len(given))
		if given = slices.Delete(given, i, i+1); len(given) > 0 && w.IntN(2) == 0 {
			given, isDistinct = append(given, given[0]), false
		}
	}
	counted := slices.DeleteFunc(slices.Clone(given), func(t signed) bool { return t.isRow && !w.has(rowsRaiseNonce) })
	if len(counted) != to.nonce-b.at.nonce && w.has(receiptsMatchNonce) || !isDistinct && w.has(receiptsAreDistinct) {
		return b
	}
	b.at, b.entries = to, slices.Concat(b.entries, given)
	return b
}

// open gives any copy of any book, or an empty one, and carries it over if it is of the earlier network.
func (w *world) open() book {
	opening, b := w.net.proofs[0], book{chain: -1}
	if len(w.books) > 0 && w.IntN(5) > 0 {
		b = w.books[len(w.books)-1-w.IntN(1+w.IntN(len(w.books)))]
	}
	if b.chain != w.net.id {
		kept := b.entries[:min(len(b.entries), opening.nonce)]
		b = book{chain: w.net.id, at: opening, entries: kept, stopped: len(kept) < opening.nonce || b.stopped}
	}
	return b
}

func (w *world) order() {
	var b book
	ref := w.IntN(w.refs)
	if w.IntN(8) == 0 {
		w.unnamed--
		ref = w.unnamed
	}
	start, isMarked := w.marked[ref]
	if isMarked { // a machine with no store at all
		if b = (book{at: start}); w.IntN(2) == 0 {
			b = w.follow(b)
		}
	} else if b = w.follow(w.open()); b.stopped {
		return
	} else {
		w.books = append(w.books, b)
	}
	for _, t := range b.entries {
		switch isKnown := !t.tagged || w.oldStore[t]; {
		case !isKnown && !isMarked && w.has(unknownTagStops):
			return
		case isKnown && t.ref == ref:
			w.rejected[ref] = w.rejected[ref] || t.closes
			return
		}
	}
	t := signed{chain: w.net.id, ref: ref, nonce: b.at.nonce, since: b.at.height, generation: b.at.generation, closes: w.IntN(4) == 0, unnamed: ref < 0}
	if w.IntN(3) == 0 {
		t.deadline = b.at.date + 1 + w.IntN(12)
	}
	if !b.at.fenced && !isMarked && w.has(sinceWaitsForFence) {
		t.since = 0
	}
	if t.closes && !w.has(rejectionNeedsClose) {
		w.rejected[ref] = true
	}
	switch form := w.IntN(6); {
	case t.closes || isMarked || form > 2:
		w.signed = append(w.signed, t)
	case form > 0 || b.at.height == 0:
		w.signed = append(w.signed, w.inBulk(t, b))
	default:
		w.signParts(t, b)
	}
}

// signParts makes a payout of a payment and others. The account need not have its fence.
func (w *world) signParts(t signed, b book) {
	if t.payout = len(w.signed) + 1; w.has(leadIsExact) {
		t.since = 0
	}
	w.signed = append(w.signed, w.inBulk(t, b))
	for range 1 + w.IntN(3) {
		if t.ref, t.since, t.follows = w.IntN(w.refs), b.at.height, true; !b.has(t.ref) {
			w.signed = append(w.signed, w.inBulk(t, b))
		}
	}
}

func (b book) has(ref int) bool {
	return slices.ContainsFunc(b.entries, func(u signed) bool { return u.ref == ref })
}

// inBulk puts a payment into a bulk transfer, with others whose refs the book lacks. A ref that came with a proof is for later
// blocks only, so a whole book serves for it too.
func (w *world) inBulk(t signed, b book) signed {
	w.unnamed--
	t.rows[0], t.rowCount, t.ref, t.unnamed = t.ref, 1, w.unnamed, true
	for range w.IntN(len(t.rows)) {
		ref := w.IntN(w.refs)
		if !w.has(claimCoversRows) || !b.has(ref) {
			t.rows[t.rowCount], t.rowCount = ref, t.rowCount+1
		}
	}
	return t
}

// expire calls a transfer's ref rejected if a whole book lacks it at a date that has reached its deadline, or after a change of keys.
func (w *world) expire() {
	if len(w.signed) == 0 {
		return
	}
	t, b := w.signed[w.IntN(len(w.signed))], w.follow(w.open())
	isLate := t.deadline != 0 && b.at.date >= t.deadline && (t.unnamed || !w.has(onlyUnnamedExpire))
	isEnded := b.at.generation > t.generation && (t.unnamed || !w.has(onlyUnnamedEnd))
	if !b.stopped && t.chain == b.chain && (isLate || isEnded) && !b.has(t.ref) {
		w.rejected[t.ref] = true
	}
}

func (w *world) refound() {
	last := w.net.proofs[len(w.net.proofs)-1]
	if last.height = 0; !w.has(noncesAreCarried) {
		last = proof{}
	}
	w.net, w.marked = network{id: w.net.id + 1, blocks: [][]signed{nil}, proofs: []proof{last}, remembersRows: w.has(rowsEnterWindow)}, map[int]proof{}
}

// play reports whether no ref was paid twice, or both paid and called rejected.
func play(t *testing.T, seed uint64, without rule) (isSafe bool, confirmed int) {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 7)), t: t, without: without, refs: namedRefs, net: network{blocks: [][]signed{nil}, proofs: []proof{{}}},
		oldStore: map[signed]bool{}, marked: map[int]proof{}, rejected: map[int]bool{},
	}
	w.net.remembersRows = w.has(rowsEnterWindow)
	for ref := range w.IntN(oldRefs + 1) { // an earlier release left these pending, and its store may have lost them
		old := signed{ref: ref, nonce: ref, tagged: true}
		w.signed, w.oldStore[old] = append(w.signed, old), w.IntN(3) > 0
	}
	for range 150 {
		switch step := w.IntN(100); {
		case step < 38:
			w.block()
		case step < 88:
			w.order()
		case step < 95:
			w.expire()
		case step < 99:
			w.marked[w.refs] = w.net.proofs[w.IntN(len(w.net.proofs))]
			w.refs++
		case w.net.id == 0:
			w.refound()
		}
	}
	paid := map[int]bool{}
	for _, t := range w.history {
		if !t.closes && (paid[t.ref] || w.rejected[t.ref]) {
			return false, len(w.history)
		}
		paid[t.ref] = paid[t.ref] || !t.closes
	}
	return true, len(w.history)
}

func TestNoRestoreOrLyingGatewayPaysARefTwiceInTheModel(t *testing.T) {
	t.Parallel()
	var transfers int
	for seed := range *onceRuns {
		isSafe, confirmed := play(t, seed, "")
		require.True(t, isSafe, "seed %d", seed)
		transfers += confirmed
	}
	require.Greater(t, transfers, 3*int(*onceRuns))
}

func TestTheModelNeedsEachOfItsRules(t *testing.T) {
	t.Parallel()
	for _, without := range []rule{
		stubIsUnused, sinceIsRemembered, fenceRefusesTags, blockMeetsDeadlines, sinceWaitsForFence, receiptsMatchNonce, receiptsAreDistinct,
		unknownTagStops, rejectionNeedsClose, onlyUnnamedExpire, noncesAreCarried, rowsRaiseNonce, rowsEnterWindow, usedRowIsSkipped, claimCoversRows,
		oldKeysAreRefused, keysLeaveNonce, onlyUnnamedEnd, partsNeedTheirLead, leadIsRemembered, leadIsExact, onlyLeadIsFollowed, followingIsNeeded,
	} {
		isSafe := true
		for seed := uint64(0); isSafe && seed < 20_000; seed++ {
			isSafe, _ = play(t, seed, without)
		}
		require.False(t, isSafe, "nothing goes wrong without the rule that %s", without)
	}
}
