package gateway

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// trade seals blocks of payments to, from and past account 0, and returns the ids of its own.
func (w *world) trade(blocks int) (ids []string) {
	for range blocks {
		nonce := w.chain.Tip().Height
		own := []ledger.Transfer{w.pay(1, 0, nonce, memo("rent")), w.pay(0, 0, 2*nonce), w.pay(0, 1, 2*nonce+1, memo("tip"))}
		w.seal(own[0], w.pay(2, 3, nonce, memo("rent")), own[1], own[2])
		ids = append(ids, w.id(own[0]), w.id(own[1]), w.id(own[2]))
	}
	return ids
}

func TestHistoryPagesMissNothingAcrossGateways(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	sites := []*site{w.open(), w.open()}
	want := w.trade(history.RecentBlocks + 6)
	read := func(query string) (ids []string) {
		for page, cursor := 0, ""; page == 0 || cursor != ""; page++ {
			history := as[api.History](sites[page%2].settle().get("/v1/accounts/" + key(0).Address() + "/transfers?limit=7&cursor=" + cursor + query))
			for _, transfer := range history.Transfers {
				ids = append(ids, transfer.ID)
			}
			cursor = history.Next
		}
		return ids
	}
	require.Equal(t, want, read("&order=oldest"))
	slices.Reverse(want)
	require.Equal(t, want, read(""))
	var rent []string
	for three := range slices.Chunk(want, 3) {
		rent = append(rent, three[2])
	}
	require.Equal(t, rent, read("&memo="+hex.EncodeToString([]byte("rent"))))
}

type event struct{ id, name, data string }

// listen returns a function that gives the stream's next event with a name, and one that closes it.
func (s *site) listen(query, lastID string) (next func(name string) event, hangUp func()) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute) // or a missing event would hang the test
	s.t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/v1/events"+query, nil)
	require.NoError(s.t, err)
	request.Header.Set("Last-Event-ID", lastID)
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // hangUp closes it
	require.NoError(s.t, err)
	require.Equal(s.t, "text/event-stream", response.Header.Get("Content-Type"))
	lines := bufio.NewScanner(response.Body)
	return func(name string) (e event) {
		for e.name != name || e.data == "" {
			require.True(s.t, lines.Scan(), "the stream ended before a %s event", name)
			switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
			case "id":
				e = event{id: value}
			case "event":
				e.name = value
			case "data":
				e.data = value
			}
		}
		return e
	}, func() { _ = response.Body.Close() }
}

func dataOf[T any](t *testing.T, e event) (data T) {
	require.NoError(t, json.Unmarshal([]byte(e.data), &data))
	return data
}

func TestAStreamResumesAnywhereWithNoTransferMissedOrRepeated(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	sites := []*site{w.open(), w.open()}
	w.trade(1)
	query := fmt.Sprintf("?account=%s,%s", key(0), key(1).Address())
	next, hangUp := sites[0].listen(query, "")
	last := next(api.EventBlock).id
	hangUp()
	for i, want := range w.trade(5) {
		next, hangUp := sites[i%2].settle().listen(query, last)
		e := next(api.EventTransfer)
		require.Equal(t, want, dataOf[api.Transfer](t, e).ID)
		last = e.id
		hangUp()
	}
	next, _ = sites[0].listen(query, last)
	for _, want := range w.trade(2) {
		require.Equal(t, want, dataOf[api.Transfer](t, next(api.EventTransfer)).ID)
	}
}

func TestAReorgAndItsAdoptionShowInEventsAndTenures(t *testing.T) {
	t.Parallel()
	s := newWorld(t, ownReadings).open()
	next, _ := s.listen("", "")
	s.trade(1)
	s.anchor(1)
	// Read now, since a stream that lags sends all its blocks before their anchors.
	require.EqualValues(t, 1, dataOf[api.Anchor](t, next(api.EventAnchor)).Height)
	s.trade(2)
	s.anchor(1)
	require.EqualValues(t, 2, dataOf[api.Tenure](t, next(api.EventTenure)).FirstHeight)
	before := next(api.EventAnchor)

	s.reorg(2)
	resumed, _ := s.listen("", before.id)
	for _, e := range []event{next(api.EventReorg), resumed(api.EventReorg)} {
		reorg := dataOf[api.Reorg](t, e)
		require.Equal(t, []uint64{2, 0}, []uint64{reorg.Depth, reorg.AnchoredHeight})
	}
	tenures := func(query string) (lines []string) {
		for _, x := range as[api.Tenures](s.settle().get("/v1/tenures" + query)).Tenures {
			lines = append(lines, fmt.Sprintf("%d-%d orphaned=%t adopted=%t", x.FirstHeight, x.LastHeight, x.Orphaned, x.Adopted))
		}
		return lines
	}
	require.Equal(t, []string{"2-3 orphaned=true adopted=false", "1-1 orphaned=false adopted=false"}, tenures(""))
	require.Equal(t, api.Confirmed, as[api.Block](s.get("/v1/blocks/3")).Status)

	s.trade(1)
	s.anchor(6)
	require.Equal(t, []string{"2-3 orphaned=true adopted=true"}, tenures("?before=3&limit=1"))
	require.EqualValues(t, 4, dataOf[api.Anchor](t, next(api.EventFinal)).Height)
	forks := as[api.Base](s.get("/v1/base")).Blocks
	require.Len(t, slices.DeleteFunc(forks, func(b api.BaseBlock) bool { return !b.Orphaned }), 2)
}

func TestAClientCanFollowBlocksAndSignersFromTheGenesis(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.trade(1)
	head := ledger.Head{Header: ledger.Header{Epoch: s.genesis.Tip().NextEpoch()}}
	s.signers.SwitchTo(s.genesis.ChainID(), &head, ledgertest.NewSigners(1, 1, 1).Set)
	offer := api.SwitchRequest{Switch: raw(head.Switch)}
	require.EqualValues(t, 1, as[api.SwitchReply](s.post("/v1/signers/switch", offer)).Epoch)
	require.Equal(t, head.NextSigners, s.offered.Load().Signers.Hash())
	head.Switch.Signers.Signers[0].Weight++
	require.Equal(t, api.CodeBadSignature, s.post("/v1/signers/switch", api.SwitchRequest{Switch: raw(head.Switch)}).Code)
	s.switchSigners()
	s.seal()
	require.Empty(t, s.post("/v1/signers/switch", offer).Code, "offering it again is safe")

	tip := s.genesis.Tip()
	for tip.Height < 3 {
		reply := as[api.Block](s.get(fmt.Sprintf("/v1/blocks/%d?transfers=true", tip.Height+1)))
		var signed ledger.Signed
		require.NoError(t, codec.Decode(unhex(t, reply.Signed), &signed))
		block := ledger.Block{Head: signed.Head}
		require.NotNil(t, reply.Transfers)
		for _, transfer := range reply.Transfers {
			block.Transfers = append(block.Transfers, unhex(t, transfer))
		}
		require.True(t, block.MatchesRoot())
		var err error
		tip, err = tip.Extend(signed)
		require.NoError(t, err)
	}
	require.Equal(t, api.CodeNotFound, s.get("/v1/blocks/4").Code)
	require.Len(t, as[api.Blocks](s.get("/v1/blocks")).Blocks, 4)

	signers := as[api.Signers](s.get("/v1/signers"))
	switches := make([]ledger.Signed, 1)
	require.NoError(t, codec.Decode(unhex(t, signers.Switches[0].Signed), &switches[0]))
	followed, err := ledger.NewVerifier(s.genesis).Follow(switches)
	require.NoError(t, err)
	require.Equal(t, followed.Signers.Hash().String(), signers.Hash)
	require.Equal(t, s.genesis.Signers.Hash().String(), as[api.Signers](s.get("/v1/signers?height=2")).Hash)
}

func TestHistoryCanBeAskedForByTimeAndByHeight(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	times := []uint64{0}
	for nonce := range uint64(6) {
		s.seal(s.pay(0, 1, nonce))
		times = append(times, s.world.chain.Tip().TimeMillis)
	}
	date := func(millis uint64, later time.Duration) string {
		return time.UnixMilli(int64(millis)).Add(later).UTC().Format(time.RFC3339Nano)
	}
	for query, want := range map[string][]uint64{
		fmt.Sprintf("since=%d&until=%d", times[2], times[5]):     {2, 3, 4},
		fmt.Sprintf("since=%d&until=%d", times[2]+1, times[5]+1): {3, 4, 5},
		"since=" + date(times[4], time.Microsecond):              {5, 6},
		"from_height=2&to_height=3":                              {2, 3},
		"from_height=5&to_height=18446744073709551615":           {5, 6},
		"from_height=18446744073709551615":                       nil,
		"since=2999-01-01":                                       nil,
		"until=1970-01-01":                                       nil,
	} {
		var heights []uint64
		for cursor := "0"; cursor != ""; {
			page := as[api.History](s.get("/v1/accounts/" + key(1).String() + "/transfers?limit=2&cursor=" + cursor + "&" + query))
			for _, transfer := range page.Transfers {
				require.Equal(t, times[transfer.Height], transfer.TimeMs)
				heights = slices.Insert(heights, 0, transfer.Height)
			}
			require.Len(t, want, max(0, int(page.ToHeight+1-page.FromHeight)), query)
			cursor = page.Next
		}
		require.Equal(t, want, heights, query)
	}
	require.Equal(t, api.CodeMalformed, s.get("/v1/accounts/"+key(1).String()+"/transfers?since=yesterday").Code)
}

// streamStatus returns the HTTP status with which a stream opens.
func (s *site) streamStatus(query string) int {
	response, err := s.client.Get(s.url + "/v1/events" + query)
	require.NoError(s.t, err)
	require.NoError(s.t, response.Body.Close())
	return response.StatusCode
}

// eventsUntil returns the names of a stream's events, up to the first with a name.
func (s *site) eventsUntil(query, last string) (names []string) {
	response, err := s.client.Get(s.url + "/v1/events" + query)
	require.NoError(s.t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); !slices.Contains(names, last) && lines.Scan(); {
		if name, ok := strings.CutPrefix(lines.Text(), "event: "); ok {
			names = append(names, name)
		}
	}
	return names
}

func TestAResumedStreamHearsOfAReorgOnEveryGateway(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules func(*ledger.Genesis)) {
		w := newWorld(t, rules)
		first := w.open()
		w.seal()
		w.anchor(1)
		w.seal(w.pay(0, 1, 0))
		paid := w.chain.Tip().Height
		w.anchor(1)
		w.eventually(func() bool { return first.now().view.AnchoredHeight == paid })
		live, hangUp := first.listen("", "")
		defer hangUp()
		past, hangUp := first.listen("?from=1", "")
		defer hangUp()
		ids := []string{live(api.EventAnchor).id, past(api.EventBlock).id} // the second has yet to catch up
		for _, id := range ids {
			require.NotContains(t, first.eventsUntil("?last_event_id="+id, api.EventAnchor), api.EventReorg)
		}
		w.reorg(1)

		for _, s := range []*site{first, w.open()} { // which never saw the fork that lost
			for _, id := range ids {
				require.Equal(t, api.EventReorg, s.eventsUntil("?last_event_id="+id, api.EventAnchor)[0])
			}
		}
	})
}

// A slow client's stream passes over the states that come while it reads, so the test gives it each state by hand.
func TestAStreamThatLagsHearsOfTheReorgOfAnAnchorThatItShowed(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.eventually(func() bool { return s.now().caughtUp })
	live := &stream{request: s.newRequest(new(front.Request)), next: chain.At(1, 0), moved: true}
	read := func() (events string) {
		for now := s.now(); ; {
			part := live.advanceTo(now)
			require.NoError(t, live.err)
			if events += string(part.Body); part.Pending.Event != nil {
				return events
			}
		}
	}
	read()
	live.accounts = []ledger.Key{key(0)}
	var many []ledger.Transfer
	for nonce := range uint64(200) { // more than one part
		many = append(many, s.pay(0, 1, nonce))
	}
	s.seal(many...)
	s.anchor(1)
	s.eventually(func() bool { return s.now().view.AnchoredHeight == 1 })
	var shown string
	for !strings.Contains(shown, "event: transfer") {
		shown = string(live.advanceTo(s.now()).Body)
	}
	require.Contains(t, shown, `"status":"anchored"`)
	id, _, _ := strings.Cut(strings.TrimPrefix(shown, "id: "), "\n")

	s.reorg(1)
	require.Equal(t, 1, strings.Count(read(), "event: reorg"))
	require.Contains(t, s.eventsUntil("?last_event_id="+id, api.EventBlock), api.EventReorg)
}

func TestAStreamThatLagsHearsAgainOfAnAnchorWhoseForkCameBack(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules func(*ledger.Genesis)) {
		s := newWorld(t, rules).open()
		s.seal()
		s.anchor(1)
		s.eventually(func() bool { return s.now().caughtUp && s.now().view.AnchoredHeight == 1 })
		live := &stream{request: s.newRequest(new(front.Request)), next: chain.At(1, 0), moved: true, accounts: []ledger.Key{key(0)}}
		live.baseTip = s.now().view.Fork.Tip().Hash
		read := func(now *state) (events string) {
			for {
				part := live.advanceTo(now)
				require.NoError(t, live.err)
				if events += string(part.Body); part.Pending.Event != nil {
					return events
				}
			}
		}
		require.Contains(t, read(s.now()), "event: anchor")
		var many []ledger.Transfer
		for nonce := range uint64(200) { // more than one part
			many = append(many, s.pay(0, 1, nonce))
		}
		s.seal(many...)
		s.eventually(func() bool { return s.now().shownHeight() == s.blocks.Tip().Height })
		first := new(*s.now())
		first.view = new(*first.view) // a fork that returns comes in a new view, and never in one that the stream has told of
		s.reorg(1)
		newest := s.blocks.Tip().Height
		s.anchor(1)
		s.eventually(func() bool { return s.now().view.AnchoredHeight == newest })
		require.Contains(t, string(live.advanceTo(s.now()).Body), "event: reorg")

		_, after, _ := strings.Cut(read(first), "event: reorg") // the old state stands in for its fork's return
		require.Equal(t, 1, strings.Count(after, "event: anchor"))
		require.NotContains(t, read(first), "event: anchor")
	})
}
