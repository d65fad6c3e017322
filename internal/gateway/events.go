package gateway

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/gateway/index"
	"github.com/tallyport/quillway/ledger"
)

const (
	maxStreamAccounts = 1000
	// streamStride is how many of a block's positions a stream reads at once, which bounds its memory.
	streamStride = 4096
	keepAlive    = 10 * time.Second
)

const eventsOverview = `For each block, in order: a tenure event if it starts one, a transfer event for each transfer of the given accounts, and then the block event. Between blocks come reorg, anchor and final events. A stream opens with the present anchor and final events, so one of those may repeat.

Sending the last id as Last-Event-ID, to any gateway, resumes with no transfer missed or repeated, and never from an older state. Sending an id as Quillway-Seen keeps any other request from being answered from a state older than its event.`

// events serves the stream by hand, since it must be able to refuse with a problem document.
func (r router) events(mux *http.ServeMux) {
	schemaOf := func(v any) *huma.Schema {
		return r.api.OpenAPI().Components.Schemas.Schema(reflect.TypeOf(v), true, "")
	}
	text, events := &huma.Schema{Type: huma.TypeString}, &huma.Schema{}
	texts := &huma.Schema{Type: huma.TypeArray, Items: text}
	for _, event := range []struct {
		name string
		data any
	}{
		{api.EventBlock, api.Block{}}, {api.EventTransfer, api.Transfer{}}, {api.EventTenure, api.Tenure{}},
		{api.EventAnchor, api.Anchor{}}, {api.EventFinal, api.Anchor{}}, {api.EventReorg, api.Reorg{}},
	} {
		events.OneOf = append(events.OneOf, &huma.Schema{
			Type: huma.TypeObject, Required: []string{"id", "event", "data"},
			Properties: map[string]*huma.Schema{"id": text, "event": {Type: huma.TypeString, Enum: []any{event.name}}, "data": schemaOf(event.data)},
		})
	}
	op := &huma.Operation{
		Method: http.MethodGet, Path: "/v1/events", OperationID: "streamEvents", Summary: "Server-sent events.", Description: eventsOverview,
		Parameters: []*huma.Param{
			{Name: "account", In: "query", Schema: texts, Description: "Up to 1,000 addresses whose transfers to send: repeat it, or separate them with commas."},
			{Name: "accounts", In: "query", Schema: texts, Description: "Another name for account."},
			{Name: "from", In: "query", Schema: &huma.Schema{Type: huma.TypeInteger}, Description: "The height to start at. By default a stream opens with the newest block's event, and its transfers start after it."},
			{Name: "last_event_id", In: "query", Schema: text, Description: "Last-Event-ID, for clients that cannot set a header."},
			{Name: "Last-Event-ID", In: "header", Schema: text},
			{Name: api.SeenHeader, In: "header", Schema: text},
		},
		Responses: map[string]*huma.Response{
			"200":     {Description: "OK", Content: map[string]*huma.MediaType{"text/event-stream": {Schema: events}}},
			"default": {Description: "Error", Content: map[string]*huma.MediaType{"application/problem+json": {Schema: schemaOf(api.Problem{})}}},
		},
	}
	r.api.OpenAPI().AddOperation(op)
	mux.HandleFunc("GET /v1/events", func(w http.ResponseWriter, request *http.Request) {
		refusal := checkQuery(op, request.URL.RawQuery)
		if refusal != nil {
			writeProblem(w, refusal)
			return
		}
		err := r.gateway.streamEvents(w, request)
		if err != nil {
			writeProblem(w, problem(err))
		}
	})
}

// A stream reads the chain for one client, at that client's pace. Nothing is queued for it, so a
// slow one costs no memory and misses nothing. The id of every event is the token of all that
// the client has been shown, then the next place and the base tip, with dots between them.
type stream struct {
	*call
	w        http.ResponseWriter
	accounts []ledger.Key
	next     index.Place // every transfer before it has been sent; 0 to start at the tip
	baseTip  ledger.Hash // the last that the client was told about
	written  time.Time
	err      error // of the first write that failed
}

// streamEvents returns an error only before the stream has begun. Later it just ends, and the
// client resumes.
func (g *Gateway) streamEvents(w http.ResponseWriter, r *http.Request) error {
	c, err := g.begin(r.Context(), r.Header.Get(api.SeenHeader))
	if err != nil {
		return err
	}
	st := &stream{call: c, w: w}
	if err := st.parse(r); err != nil {
		return err
	}
	if !g.limits.streams.take(1) {
		return errOverloaded
	}
	defer g.limits.streams.give(1)
	s, err := st.admit()
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no")
	st.write("retry: 1000\n\n")
	if r.Method != http.MethodHead {
		st.run(s)
	}
	return nil
}

func (st *stream) parse(r *http.Request) error {
	query := r.URL.Query()
	for _, list := range slices.Concat(query["account"], query["accounts"]) {
		for address := range strings.SplitSeq(list, ",") {
			key, err := ledger.ParseAddress(address)
			if err != nil {
				return malformed("%v", err)
			}
			if st.accounts = append(st.accounts, key); len(st.accounts) > maxStreamAccounts {
				return api.NewProblem(api.CodeTooLarge, fmt.Sprintf("a stream follows at most %d accounts; open another", maxStreamAccounts))
			}
		}
	}
	if id := cmp.Or(r.Header.Get("Last-Event-ID"), query.Get("last_event_id")); id != "" {
		if !st.resumeAfter(id) {
			return malformed("Last-Event-ID is not an id that a gateway gave")
		}
	} else if query.Has("from") {
		height, err := strconv.ParseUint(query.Get("from"), 10, 64)
		if err != nil || height > index.MaxHeight {
			return malformed("from must be a height")
		}
		st.next = index.At(max(height, 1), 0)
	}
	return nil
}

// resumeAfter reports whether the id of an event is well formed.
func (st *stream) resumeAfter(id string) bool {
	parts := strings.SplitN(id, ".", 3)
	if len(parts) != 3 {
		return false
	}
	shown, isToken := parseToken(parts[0])
	next, isPlace := parsePlace(parts[1])
	st.seen, st.next = st.seen.merge(shown), next
	return isToken && isPlace && next.Height() > 0 && st.baseTip.UnmarshalText([]byte(parts[2])) == nil
}

// admit refuses a stream that this gateway could not begin, so that its client tries another.
func (st *stream) admit() (*state, error) {
	if st.next > 0 {
		st.seen.height = max(st.seen.height, (st.next - 1).Height())
	}
	s, err := st.anchors()
	switch floor := st.index.Reach().Floor; {
	case err != nil:
		return nil, err
	case s.view.Halted && (st.next == 0 || st.next.Height() > s.finalHeight()):
		return nil, errHalted
	case len(st.accounts) > 0 && st.next > 0 && st.next.Height() <= floor:
		return nil, prunedThrough(floor)
	}
	return s, nil
}

func (st *stream) run(s *state) {
	st.seen = st.seen.merge(s.token)
	if st.next == 0 {
		st.baseTip = s.view.Fork.Tip().Hash
		st.sendBlockEvent(s, s.tip.Height)
	}
	for told := (*finality.View)(nil); st.alive() && s.caughtUp; s = st.now() {
		st.seen = st.seen.merge(s.token)
		for st.alive() && st.next.Height() <= s.shownHeight() {
			st.sendBlock(s)
		}
		if s.view.Halted {
			return
		}
		if told == nil {
			st.sendAnchors(s.view)
		} else if told != s.view {
			st.sendChange(told, s.view)
		}
		told = s.view
		st.fail(http.NewResponseController(st.w).Flush())
		if !st.sleep(s.replaced, keepAlive-time.Since(st.written)) && st.alive() {
			st.write(": no news\n\n")
		}
	}
}

func (st *stream) alive() bool {
	select {
	case <-st.stopped:
		return false
	default:
		return st.err == nil && st.ctx.Err() == nil
	}
}

// sendBlock sends what is left of the block that holds the next place.
func (st *stream) sendBlock(s *state) {
	st.renew()
	height := st.next.Height()
	signed, err := st.chain.Signed(height)
	if st.fail(err); err != nil {
		return
	}
	if signed.Mandate != nil && st.next.Position() == 0 {
		st.send(api.EventTenure, st.describeTenure(s, signed.Mandate, height, height))
	}
	for end := index.At(height, int(signed.Count)); len(st.accounts) > 0 && st.err == nil && st.next < end; {
		st.sendTransfers(s, min(end, st.next+streamStride))
	}
	st.sendBlockEvent(s, height)
}

// sendTransfers sends the accounts' transfers from the next place up to but excluding another.
func (st *stream) sendTransfers(s *state, high index.Place) {
	var entries []*entry
	for _, account := range st.accounts {
		found, _, err := st.history(s, index.Query{Account: account, Low: st.next, High: high, Limit: streamStride})
		if st.fail(err); err != nil {
			return
		}
		entries = append(entries, found...)
	}
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.place, b.place) })
	for _, e := range entries {
		if e.place >= st.next { // not again, for the other of its two accounts
			st.next = e.place + 1
			st.send(api.EventTransfer, st.describeEntry(s, e))
		}
	}
	st.next = high
	st.renew()
}

func (st *stream) sendBlockEvent(s *state, height uint64) {
	block, err := st.describeBlock(s, height)
	st.fail(err)
	st.next = index.At(height+1, 0)
	st.send(api.EventBlock, block)
}

// sendAnchors opens with a reorg that the client missed while it was away, and how things stand.
func (st *stream) sendAnchors(view *finality.View) {
	tip, lookup := view.Fork.Tip(), st.node.Base().Lookup
	old := lookup(st.baseTip)
	st.baseTip = tip.Hash
	if old != nil && view.Orphaned(old.Turn()) {
		reorg := api.Reorg{Old: describeBaseTip(old), New: describeBaseTip(tip), AnchoredHeight: view.AnchoredHeight}
		for b := old; b != nil && !view.Fork.Contains(b.Hash); b = lookup(b.Header.Parent()) {
			reorg.Depth++
		}
		st.send(api.EventReorg, reorg)
	}
	if cover, ok := view.Cover(view.AnchoredHeight); ok {
		st.send(api.EventAnchor, describeCover(cover))
	}
	if cover, ok := view.Cover(view.FinalHeight); ok && cover.Depth >= ledger.FinalDepth {
		st.send(api.EventFinal, describeCover(cover))
	}
}

func (st *stream) sendChange(old, view *finality.View) {
	change := view.Since(old)
	st.baseTip = view.Fork.Tip().Hash
	if change.Dropped > 0 {
		st.send(api.EventReorg, api.Reorg{
			Depth: change.Dropped, Old: describeBaseTip(old.Fork.Tip()), New: describeBaseTip(view.Fork.Tip()), AnchoredHeight: change.KeptHeight,
		})
	}
	for _, cover := range change.Anchored {
		st.send(api.EventAnchor, describeCover(cover))
	}
	for _, cover := range change.Final {
		st.send(api.EventFinal, describeCover(cover))
	}
}

func (st *stream) send(name string, data any) {
	encoded, err := json.Marshal(data)
	st.fail(err)
	st.write("id: %s.%s.%s\nevent: %s\ndata: %s\n\n", st.seen, formatPlace(st.next), st.baseTip, name, encoded)
}

// write writes nothing after a failure, so no id can claim more than the client was sent.
func (st *stream) write(format string, args ...any) {
	if st.err == nil {
		st.written = time.Now()
		_ = http.NewResponseController(st.w).SetWriteDeadline(st.written.Add(writeTimeout)) // a recorder has no deadlines
		_, st.err = fmt.Fprintf(st.w, format, args...)
	}
}

func (st *stream) fail(err error) { st.err = cmp.Or(st.err, err) }
