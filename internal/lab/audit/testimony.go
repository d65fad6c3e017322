package audit

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

// A source is where a claim comes from: a line of a history, or a node.
type source struct {
	name string
	line int
}

func (s source) String() string {
	if s.line == 0 {
		return s.name
	}
	return fmt.Sprintf("%s:%d", s.name, s.line)
}

// A testimony is what is kept of the histories, for the checks that no single
// line can settle. It grows with clients, blocks and rejections, not with transfers or reads.
type testimony struct {
	lastConfirmed atomic.Uint64
	clients       sync.Map // clientName -> *client
	subscribers   sync.Map // clientName -> *subscriber

	mu       sync.Mutex
	statuses []status
	final    uint64 // the highest block that was called final
	finalBy  source
	// shallow is the highest that was called final at too little depth, after Beyond.RewrittenAt.
	shallow   uint64
	shallowBy source

	rejectedAtUs map[question][]int64
	fruitless    map[question][]fruitlessWait
}

// A clientName is unique among all histories.
type clientName struct{ history, name string }

// A status is a claim about anchors, with the base tip that it rests on.
type status struct {
	from   source
	client *client // nil if it had no token
	history.Try
}

func newTestimony() *testimony {
	return &testimony{rejectedAtUs: map[question][]int64{}, fruitless: map[question][]fruitlessWait{}}
}

func (t *testimony) toldConfirmed(height uint64) {
	for last := t.lastConfirmed.Load(); height > last && !t.lastConfirmed.CompareAndSwap(last, height); {
		last = t.lastConfirmed.Load()
	}
}

func (t *testimony) toldFinal(from source, height uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if height > t.final {
		t.final, t.finalBy = height, from
	}
}

func (t *testimony) toldShallow(from source, height uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if height > t.shallow {
		t.shallow, t.shallowBy = height, from
	}
}

// entryOf returns the entry of a sync.Map, which it makes if need be.
func entryOf[V any](m *sync.Map, name clientName) *V {
	entry, ok := m.Load(name)
	if !ok {
		entry, _ = m.LoadOrStore(name, new(V))
	}
	return entry.(*V)
}

func (a *auditor) readHistories(ctx context.Context) error {
	if len(a.Histories) == 0 {
		a.skip("what clients were told: no history was given")
	}
	for _, path := range a.Histories {
		a.progress("reading %s", path)
		if err := a.readHistory(ctx, path); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) readHistory(ctx context.Context, path string) error {
	reader, err := history.Open(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.Run.ChainID != a.chainID.String() {
		return fmt.Errorf("%s was recorded on the chain %s, but this is %s", path, reader.Run.ChainID, a.chainID)
	}
	var ended atomic.Bool
	err = reader.Scan(ctx, func(line int, r *history.Record) {
		if r.Op == history.OpEnd {
			ended.Store(true)
		}
		a.hear(source{path, line}, r)
	})
	if err == nil && !ended.Load() {
		a.skip("the end of %s: it is cut short", path)
	}
	return err
}

// hear checks one record against the chain.
func (a *auditor) hear(from source, r *history.Record) {
	var c *client
	if r.Client != "" {
		c = entryOf[client](&a.said.clients, clientName{from.name, r.Client})
	}
	a.hearOfThePresent(from, r)
	switch r.Op {
	case history.OpTransfer, history.OpResend, history.OpLookup, history.OpJunk:
		for _, try := range r.Tries {
			a.hearOfTransfer(from, c, r, try)
			a.said.hearOfWait(from, r, try)
		}
	case history.OpRead:
		for _, try := range r.Tries {
			if try.Code == "" {
				c.saw(signedHeight, from, try, try.Height)
				a.checkBalance(from, ledger.Key(parseHash(r.Account)), try.Answer)
			}
		}
	case history.OpStatus:
		for _, try := range r.Tries {
			a.hearStatus(from, c, try)
		}
	case history.OpStream, history.OpEvent:
		a.hearSubscriber(from, c, r)
	case history.OpFault, history.OpEnd:
	default:
		a.skip("a record of %s with the unknown op %.20q", from.name, r.Op)
	}
}

// passingRefusals say that a transfer is not in the chain, and that a later state may take it.
var passingRefusals = []string{api.CodeFeeTooLow, api.CodeBelowReserve, api.CodeFrozen, api.CodeNotFrozen, api.CodeNotAllowed, api.CodeNotOpened}

func (a *auditor) hearOfTransfer(from source, c *client, r *history.Record, try history.Try) {
	where, inChain := a.chain.places.get(shorten(parseHash(r.ID)))
	switch {
	case try.Saved():
		a.checkSaved(from, r.ID, try.Answer)
		if skipped, _ := a.chain.skipped.get(shorten(parseHash(r.ID))); r.Rows > 0 && inChain {
			a.require(CheckSaved, skipped == try.Skipped, "%v: bulk transfer %s was said to have skipped %d rows, but it skipped %d", from, r.ID, try.Skipped, skipped)
		}
		c.sawAtLeast(signedHeight, from, try, try.Height)
		if try.Status == api.Final {
			c.sawAtLeast(finalHeight, from, try, try.Height)
		} else if r.Op == history.OpLookup {
			c.sawAtMost(finalHeight, from, try, try.Height-1)
		}
		if r.Op == history.OpLookup {
			a.checkDepth(from, try.Answer, try.AtUs)
		}
	case r.Op == history.OpJunk:
		// A forged copy has the real transfer's id, so its refusal says nothing of that.
	case try.Status == api.Pending, try.Code == api.CodeNotFound, try.Code == api.CodeInsufficientFunds, try.Code == api.CodeNonceTooFar,
		try.Retry && slices.Contains(passingRefusals, try.Code):
		if inChain {
			c.sawAtMost(signedHeight, from, try, where.height-1)
		}
	case try.Never():
		if a.require(CheckRejected, !inChain, "%v: transfer %s was refused for good, but it is in block %d", from, r.ID, where.height) {
			a.checkCannotSucceed(from, r, try.Answer)
		}
	}
}

// checkSaved checks an answer that puts a transfer in a block.
func (a *auditor) checkSaved(from source, id string, told history.Answer) {
	a.said.toldConfirmed(told.Height)
	if told.Status == api.Final {
		a.said.toldFinal(from, told.Height)
	}
	if !a.reaches(CheckSaved, from, told.Height) {
		return
	}
	where, inChain := a.chain.places.get(shorten(parseHash(id)))
	switch {
	case a.fails(CheckSaved, inChain):
		a.violate(CheckSaved, "%v: transfer %s was %s at height %d, but it is not in the chain", from, id, told.Status, told.Height)
	case where.height != told.Height || a.chain.blocks[where.height].hash != parseHash(told.Hash):
		a.violate(CheckSaved, "%v: transfer %s was %s in block %d (%s), but it is in block %d (%s)",
			from, id, told.Status, told.Height, told.Hash, where.height, a.chain.blocks[where.height].hash)
	}
}

// checkDepth checks that a status goes with the depth that came with it.
func (a *auditor) checkDepth(from source, told history.Answer, atUs int64) {
	early := told.Status == api.Final && told.Depth < finalDepth || told.Status == api.Anchored && told.Depth == 0
	if since := a.Beyond.RewrittenAt; early && told.Status == api.Final && !since.IsZero() && atUs >= since.UnixMicro() {
		a.said.toldShallow(from, told.Height)
		return
	}
	if a.fails(CheckDepth, !early) {
		a.violate(CheckDepth, "%v: block %d was called %s at depth %d", from, told.Height, told.Status, told.Depth)
	}
}

// checkCannotSucceed checks the reason for refusing a transfer for good. A
// wallet that is told so pays again, and would pay twice if it were wrong.
func (a *auditor) checkCannotSucceed(from source, r *history.Record, told history.Answer) {
	raw, _ := hex.DecodeString(r.Transfer)
	t, err := readTransfer(a.chainID, raw)
	if err != nil || a.chain.state == nil || a.chain.halted {
		return
	}
	if t.bulk != nil {
		_, t.bulk.isFollowed = t.listedRows() // as it would be in a block
	}
	if _, flaw := t.flaw(a.chain.settings.RuleVersion); flaw == "" && !a.chain.isRuledOut(&t) && allSigned(a.chainID, []transfer{t}) {
		a.violate(CheckRejected, "%v: transfer %s was refused for good (%s%s), but it can still be confirmed", from, r.ID, told.Status, told.Code)
	}
}

func (a *auditor) hearStatus(from source, c *client, try history.Try) {
	if try.Code != "" {
		return
	}
	a.checkHash(from, try.Height, try.Hash)
	a.said.toldFinal(from, try.FinalHeight)
	c.saw(signedHeight, from, try, try.Height)
	c.saw(finalHeight, from, try, try.FinalHeight)
	// With or without a token, one gateway never goes back: after a restart it catches up before it answers.
	itself := entryOf[client](&a.said.clients, clientName{from.name, fmt.Sprintf("(all clients of gateway %d)", try.Via)})
	itself.saw(signedHeight, from, try, try.Height)

	a.said.mu.Lock()
	defer a.said.mu.Unlock()
	a.said.statuses = append(a.said.statuses, status{from, c, try})
}
