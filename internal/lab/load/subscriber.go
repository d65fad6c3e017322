package load

import (
	"bufio"
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
)

const (
	// A subscriber follows the sender and receiver of this many transfers.
	sampledTransfers = 3
	// It leaves a gateway after at most maxStay, or maxStayEvents. Leaving by
	// count makes it resume from the middle of a block too.
	minStay, maxStay = time.Second, 8 * time.Second
	maxStayEvents    = 1000
	maxEventBytes    = 1 << 20
)

// A subscriber follows some accounts on the event stream, and keeps moving to
// the next gateway, resuming from the last event it got.
type subscriber struct {
	load       *run
	name       string
	accounts   []string
	via        int
	lastID     string
	askedAfter uint64 // the height that it last read; earlier blocks' events could show nothing
}

// newSubscriber draws its accounts from the first operations, so that they are
// as likely to be busy as the traffic makes them.
func (r *run) newSubscriber(index int, first []op) *subscriber {
	s := &subscriber{load: r, name: "subscriber-" + strconv.Itoa(index), via: index}
	left := sampledTransfers
	for _, i := range rand.Perm(len(first)) {
		if o := &first[i]; o.kind == history.OpTransfer && left > 0 {
			s.accounts = append(s.accounts, r.signer.key(o.from).String(), r.signer.key(o.to).String())
			left--
		}
	}
	slices.Sort(s.accounts)
	s.accounts = slices.Compact(s.accounts)
	return s
}

func (s *subscriber) run(ctx context.Context) {
	for ctx.Err() == nil {
		g, beganUs := s.load.gateways.pick(s.via), s.load.nowUs()
		if !s.stay(ctx, g) {
			s.load.sleepUntil(ctx, beganUs+retryGapUs)
		}
		s.via = g.index + 1
	}
}

// stay reads one gateway's stream for a while, and reports whether it had any event.
func (s *subscriber) stay(ctx context.Context, g *gateway) bool {
	ctx, leave := context.WithTimeout(ctx, minStay+rand.N(maxStay-minStay))
	defer leave()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+"/v1/events?"+url.Values{"account": s.accounts}.Encode(), nil)
	if err != nil {
		return false
	}
	if passes := s.load.passes; passes != nil {
		request.Header.Set(api.PassHeader, passes.follower)
	}
	if s.lastID != "" {
		request.Header.Set("Last-Event-ID", s.lastID)
	}
	record := &history.Record{Op: history.OpStream, DueUs: s.load.nowUs(), Client: s.name,
		Stream: &history.Stream{Via: g.index, Accounts: s.accounts, LastEventID: s.lastID}}
	response, err := g.streams.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return false
	}
	s.load.finish(record, s.load.nowUs())

	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, maxEventBytes)
	events := 0
	for limit := 1 + rand.IntN(maxStayEvents); events < limit; events++ {
		name, id, data, ok := nextEvent(lines)
		if !ok {
			break
		}
		s.load.caller(s.name).see(api.TokenOf(id))
		s.receive(ctx, g, name, data)
		if id != "" {
			s.lastID = id
		}
	}
	return events > 0
}

// nextEvent reads one server-sent event. One that is cut short does not count.
func nextEvent(lines *bufio.Scanner) (name, id, data string, ok bool) {
	for lines.Scan() {
		field, value, _ := strings.Cut(lines.Text(), ":")
		value = strings.TrimPrefix(value, " ")
		switch {
		case field == "event":
			name = value
		case field == "id":
			id = value
		case field == "data":
			data = value
		case lines.Text() == "" && (data != "" || id != ""):
			return name, id, data, true
		}
	}
	return "", "", "", false
}

func (s *subscriber) receive(ctx context.Context, g *gateway, name, data string) {
	// The fields of a Block, a Transfer and an Anchor that the audit needs.
	var event struct {
		ID        string      `json:"id"`
		Status    string      `json:"status"`
		Height    uint64      `json:"height"`
		Hash      string      `json:"hash"`
		BlockHash string      `json:"block_hash"`
		Depth     uint64      `json:"depth"`
		Base      api.BaseTip `json:"base"`
	}
	if json.Unmarshal([]byte(data), &event) != nil {
		return
	}
	record := &history.Record{Op: history.OpEvent, DueUs: s.load.nowUs(), Client: s.name, Kind: name, ID: event.ID, Event: &history.Answer{
		Status: event.Status, Height: event.Height, Hash: event.Hash + event.BlockHash,
		Depth: event.Depth, BaseHeight: event.Base.Height, BaseHash: event.Base.Hash,
	}}
	if name == api.EventFinal {
		// The event does not name the base tip that buries its anchor.
		record.Tries = []history.Try{s.load.askStatus(ctx, g, nil)}
	}
	s.load.record(record)
	if name == api.EventFinal || name == api.EventBlock && event.Height > s.askedAfter {
		s.askElsewhere(ctx, g)
	}
}

// askElsewhere asks another gateway for its status, with only the events' token to keep it from
// answering with less than they showed.
func (s *subscriber) askElsewhere(ctx context.Context, g *gateway) {
	try := s.load.askStatus(ctx, s.load.gateways.pick(g.index+1), s.load.caller(s.name))
	s.askedAfter = max(s.askedAfter, try.Height)
	s.load.recordTry(&history.Record{Op: history.OpStatus, Client: s.name}, try)
}
