package pool

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A pocket's transfers depend on more than their sender's nonce and balance: a deadline passes with no transfer, and a hold
// depends on its receiver. So a pending set watches each pocket that one of its entries names, and looks at those entries
// again when a block touches the pocket or reaches its deadline.

// A watch is what a pending set holds for one pocket.
type watch struct {
	pocket    ledger.Key
	entries   int
	holds     map[*entry]bool // all are from its home
	hasParked bool            // one of those may wait by ref for a change in the pocket
	returns   []*entry
	alarm     uint64 // the deadline under which it is in watches.alarms
}

type watches struct {
	byPocket map[ledger.Key]*watch
	alarms   map[uint64]map[*watch]bool
	// stirred has those that the block being settled concerns. It is true if somebody other than the takers sent from the pocket.
	stirred map[*watch]bool
}

func newWatches() watches {
	return watches{map[ledger.Key]*watch{}, map[uint64]map[*watch]bool{}, map[*watch]bool{}}
}

// watch follows the adding of an entry of a pocket's kind.
func (set *pendingSet) watch(e *entry) {
	t := e.transfer()
	w := set.watches.byPocket[t.PocketAddress()]
	if w == nil {
		w = &watch{pocket: t.PocketAddress()}
		set.watches.byPocket[w.pocket] = w
		set.watches.setAlarm(w, set.read(w.pocket).Deadline)
	}
	w.entries++
	switch kind := t.Kind(); {
	case kind == ledger.Exchange:
		set.pairs.add(e)
	case kind == ledger.Return:
		w.returns = append(w.returns, e)
	case kind == ledger.Hold:
		if w.holds == nil {
			w.holds = map[*entry]bool{}
		}
		w.holds[e] = true
	}
}

// unwatch undoes watch.
func (set *pendingSet) unwatch(e *entry) {
	w := set.watches.byPocket[e.transfer().PocketAddress()]
	delete(w.holds, e)
	w.returns = slices.DeleteFunc(w.returns, func(other *entry) bool { return other == e })
	set.pairs.remove(e)
	if w.entries--; w.entries == 0 {
		set.watches.setAlarm(w, 0)
		delete(set.watches.byPocket, w.pocket)
		delete(set.watches.stirred, w)
	}
}

func (ws *watches) setAlarm(w *watch, deadline uint64) {
	if delete(ws.alarms[w.alarm], w); len(ws.alarms[w.alarm]) == 0 {
		delete(ws.alarms, w.alarm)
	}
	if w.alarm = deadline; deadline == 0 {
		return
	}
	if ws.alarms[deadline] == nil {
		ws.alarms[deadline] = map[*watch]bool{}
	}
	ws.alarms[deadline][w] = true
}

// stir takes note of a transfer in the block being settled.
func (ws *watches) stir(t ledger.Transfer) {
	if w := ws.byPocket[t.PocketAddress()]; w != nil {
		ws.stirred[w] = ws.stirred[w] || t.Kind() == ledger.Return || t.Kind() == ledger.Seize
	}
}

// reviewPockets cuts the runs that a block's pockets no longer allow, and touches every sender that depends on one of them.
// It may let go of the lock.
func (set *pendingSet) reviewPockets(block *ledger.Block, touch func(*sender)) {
	ws := &set.watches
	if block.Height > set.height+1 || block.Switch != nil { // a switch may move deadlines
		for _, w := range ws.byPocket {
			set.review(w, false, touch)
		}
	}
	for w := range ws.alarms[block.Height] {
		set.review(w, false, touch)
	}
	for w, emptied := range ws.stirred {
		set.review(w, emptied, touch)
	}
	clear(ws.stirred)
}

// review cuts every run if the pocket was emptied. The ledger may be ahead, and then hides that the producer was held up
// while the pocket was due.
func (set *pendingSet) review(w *watch, emptied bool, touch func(*sender)) {
	defer set.yield()
	pocket := set.read(w.pocket)
	if pocket.Deadline != w.alarm {
		set.watches.setAlarm(w, pocket.Deadline)
	}
	cutIfSpoilt := func(e *entry) {
		if e != nil && e.executable && (emptied || checkPrice(set.ledger, set.rules, e.transfer(), e.sender.account.Frozen) != nil) {
			set.uncount(e)
		}
	}
	if s := set.senders.get(w.pocket); s != nil {
		cutIfSpoilt(s.counted(s.account.Nonce)) // the whole run needs the pocket in one state
		touch(s)
	}
	takesAnyHold := !emptied && pocket.Height < pocket.Deadline && pocket.Nonce < ledger.MaxPocketUses
	hadParked := w.hasParked
	w.hasParked = false
	for e := range w.holds {
		if touch(e.sender); takesAnyHold && !hadParked {
			break
		} else if e.ref.stage == stageParked {
			set.doubt(e)
		}
		cutIfSpoilt(e)
		set.yield()
	}
}

// maxReturns bounds one gateway's returns for one pocket. A return needs no key, so a lying gateway
// could otherwise fill anybody's pocket's queue. An honest one may be a block ahead for any number of pockets, so the
// bound is for each.
const maxReturns = maxReplacements

// admitsReturn applies maxReturns.
func (p *Pool) admitsReturn(t ledger.Transfer, g *gateway) bool {
	w, own := p.pending.watches.byPocket[t.From()], 0
	if w == nil {
		return true
	}
	for _, e := range w.returns {
		if p.chargeTo(e, g.owed, g.spare) != nil {
			own++
		}
	}
	return own < maxReturns
}

// RoomForReturns is how many more transfers a client may add, if it is to keep two blocks' worth of the promised rate waiting.
func (o *Outbox) RoomForReturns(client Client) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return max(o.promised(2*o.limits().interval), 1) - o.holderOf(client).executables()
}
