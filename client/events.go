package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

const (
	// streamSilence is how long a stream may go without an event before it counts as broken. A gateway
	// that is following the chain sends one for each block.
	streamSilence = 15 * time.Second
	maxEventBytes = 4 << 20 // a switch block of the largest signer set, in hex, with room to spare
	// maxAccountsInURL keeps a query under the 2 kB that the strictest of the usual proxies takes.
	maxAccountsInURL = 24
	maxEventIDBytes  = 256
)

// A Subscription says which events to stream.
type Subscription struct {
	Accounts []ledger.Key // whose transfers to include; up to 1,000
	From     uint64       // the height to start at; zero means the newest block
	After    string       // the ID of the last event handled; it overrides From
}

// An Event is news from a gateway. Nothing in it is proven.
type Event struct {
	ID   string
	Name string          // api.EventBlock and so on
	Data json.RawMessage // its type is given beside the name
}

// shows returns the status that an event gives a block, if any.
func (e Event) shows() (Status, uint64) {
	var data struct {
		Status Status
		Height uint64
	}
	_ = json.Unmarshal(e.Data, &data) // the caller cannot read it either
	return cmp.Or(map[string]Status{api.EventAnchor: Anchored, api.EventFinal: Final}[e.Name], data.Status), data.Height
}

// Events streams until the context ends or the gateways refuse the subscription, and yields that
// error last. They also refuse it at a hole that all have given up, and the *api.Problem then names the hole that ends first.
// When a gateway fails it resumes on the next, with no transfer missed or repeated.
// No read after an event is answered from an older state.
func (c *Client) Events(ctx context.Context, s Subscription) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		count := uint64(len(c.config.Gateways))
		var failures uint64
		refusers := map[uint64]error{} // since the last other answer. A gateway that is resting is skipped, so another can refuse twice.
		notBefore := make([]time.Time, count)
		c.restoreToken(api.TokenOf(s.After))
		doubt, before := c.newTokenDoubt(), s // before the last gateway that gave events
		for i := c.preferred.Load(); ctx.Err() == nil; i++ {
			if time.Now().Before(notBefore[i%count]) {
				c.pause(ctx, 0)
				continue
			}
			gateway, from, delivered, stopped := c.config.Gateways[i%count], s, false, false
			own := doubt.test(ctx, gateway)
			token := doubt.tokenAfter(gateway, own)
			if _, place, ok := strings.Cut(s.After, "."); ok && own != "" {
				from.After = token + "." + place // the id's own token may be from the future too
			}
			err := c.stream(ctx, gateway, from, token, func(event Event) bool {
				c.keepToken(api.TokenOf(event.ID))
				c.noteShown(event.shows())
				s.After, failures, delivered = event.ID, 0, true
				clear(refusers)
				stopped = !yield(event, nil)
				return !stopped
			})
			if stopped {
				return
			}
			switch {
			case delivered:
				doubt, before = c.newTokenDoubt(), from
			case isBelow(own, api.HeightOf(s.After)) && isBehind(err):
				// A current gateway lacks the last event's block, so that does not exist. The refusal alone would not
				// show it: behind a load balancer, it may be another gateway's.
				s = before
			default:
				if doubt.refused[gateway] = isBehind(err); doubt.refused[gateway] {
					doubt.recall(gateway) // another false token may have taken the place of the one that the stream began with
				}
			}
			notBefore[i%count] = retryAt(c.report(ctx, gateway, err))
			refusers[i%count] = err
			if !isRefusal(err) && !isDenied(err) && !isLost(err) {
				clear(refusers)
			} else if uint64(len(refusers)) == count {
				for _, other := range refusers {
					if lostThrough(other) < lostThrough(err) {
						err = other // or the caller would skip blocks that this gateway has
					}
				}
				yield(Event{}, err)
				return
			}
			c.pause(ctx, int(failures/count))
			failures++
		}
		yield(Event{}, ctx.Err())
	}
}

func isLost(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Hole != nil && problem.Hole.Lost
}

// lostThrough returns the last height of a lost hole, and the greatest of all heights for any other error.
func lostThrough(err error) uint64 {
	if problem, _ := errors.AsType[*api.Problem](err); isLost(err) {
		return problem.Hole.LastHeight
	}
	return math.MaxUint64
}

// path leaves out the accounts if they go in a body.
func (s Subscription) path(withAccounts bool) string {
	query := url.Values{}
	if withAccounts {
		query["account"] = s.addresses()
	}
	if s.After != "" {
		query.Set("last_event_id", s.After)
	} else if s.From > 0 {
		query.Set("from", strconv.FormatUint(s.From, 10))
	}
	return "/v1/events?" + query.Encode()
}

func (s Subscription) addresses() (addresses []string) {
	for _, account := range s.Accounts {
		addresses = append(addresses, account.String())
	}
	return addresses
}

// openStream posts a long list of accounts, which no proxy would take in a URL. If that is refused too, as by a gateway of an
// earlier release, the URL is all that is left.
func (c *Client) openStream(ctx context.Context, gateway string, s Subscription, token string) (*http.Response, error) {
	if len(s.Accounts) > maxAccountsInURL {
		body, _ := json.Marshal(api.EventsRequest{Accounts: s.addresses()}) // it has only strings
		response, err := c.open(ctx, gateway, request{path: s.path(false), body: body, token: token, reads: s.Accounts})
		if problem, _ := errors.AsType[*api.Problem](err); refusedStatus(err)/100 != 4 && (problem == nil || problem.Code != api.CodeNotFound) {
			return response, err
		}
	}
	return c.open(ctx, gateway, request{path: s.path(true), token: token, reads: s.Accounts})
}

// stream reads one connection until it ends or falls silent, or deliver says to stop.
func (c *Client) stream(ctx context.Context, gateway string, s Subscription, token string, deliver func(Event) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(c.config.Patience, cancel)
	defer watchdog.Stop()
	response, err := c.openStream(ctx, gateway, s, token)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	c.keepToken(response.Header.Get(api.SeenHeader))
	silence := max(streamSilence, 3*c.config.Genesis.BlockInterval())
	watchdog.Reset(silence)
	return readEvents(response.Body, func(event Event) bool {
		watchdog.Stop()
		defer watchdog.Reset(silence)
		return deliver(event)
	})
}

// readEvents parses server-sent events as gateways write them. Only a blank line completes one, so
// an event that a broken connection cut short is not delivered.
func readEvents(r io.Reader, deliver func(Event) bool) error {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxEventBytes)
	for event := (Event{}); lines.Scan(); {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "id" && len(value) > maxEventIDBytes: // no other gateway could be asked to resume from it
			return errors.New("an event's id is too long")
		case field == "id":
			event.ID = value
		case field == "event":
			event.Name = value
		case field == "data":
			event.Data = json.RawMessage(value)
		case len(lines.Bytes()) == 0:
			if event.ID != "" && event.Data != nil && !deliver(event) {
				return nil
			}
			event = Event{}
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}
