package client_test

import (
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// noOpening plays a gateway that lacks the file of opening balances.
var noOpening = clienttest.Saying(map[string]any{"/opening": api.NewProblem(api.CodeNotFound, "no")})

// firstBlockLost, with a cursor at afterFirstBlock, leaves a client no balance to start from.
var (
	firstBlockLost  = lacking(api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true})
	afterFirstBlock = client.Cursor{Height: 2}
)

// A sharedTrick is played by every gateway, before its own.
type sharedTrick struct {
	*clienttest.Network
	trick clienttest.Trick
}

func (s sharedTrick) RoundTrip(request *http.Request) (*http.Response, error) {
	if w := httptest.NewRecorder(); s.trick(w, request, s.Network) {
		return w.Result(), nil
	}
	return s.Network.RoundTrip(request)
}

// allPlaying returns a client whose gateways all play one more trick.
func (r *rig) allPlaying(trick clienttest.Trick, gateways ...*clienttest.Gateway) *client.Client {
	config := r.config(gateways...)
	config.HTTP = &http.Client{Transport: sharedTrick{r.Network, trick}}
	return must(client.New(config))
}

func TestAnAccountOfTheGenesisIsHeldToItsProvenOpeningBalance(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 500, 3)
		r.SetSigners(ledgertest.NewSigners(1, 1)) // the genesis is never retired
		for _, from := range []client.Cursor{{}, {Height: 1}, {Height: 2}} {
			amounts, _, err := r.creditAll(r.connect(r.omitting(max(from.Height, 1))), shop, from, "")
			require.ErrorIs(r, err, client.ErrOmission)
			require.Empty(r, amounts)
		}
		_, err := r.connect(r.omitting(1)).Statement(r.minute(), shop, client.Period{})
		require.ErrorIs(r, err, client.ErrOmission)
		amounts, _, err := r.creditAll(r.connect(r.honest), shop, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{500, 3}, nil}, []any{amounts, err})
	})
}

func TestNoFalseOpeningBalanceHidesAPaymentOrStopsCredits(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 500)
		later := must(r.connect(r.honest).Account(r.minute(), shop))
		r.payEach(shop, 3)
		for name, lie := range map[string]clienttest.Trick{
			"none":          noOpening,
			"no proof":      clienttest.Saying(map[string]any{"/opening": api.Opening{Balance: later.Balance}}),
			"a later proof": clienttest.Saying(map[string]any{"/opening": api.Opening{Proof: hex.EncodeToString(must(later.Proof.Account.MarshalBinary()))}}),
			"beside it":     clienttest.Editing("/opening", func(reply *api.Opening) { reply.Balance += 500 }),
		} {
			liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "from_height=1&", "from_height=2&", 1)
				return lie(w, request, honest)
			})
			amounts, _, _ := r.creditAll(r.connect(liar), shop, client.Cursor{}, "")
			require.Empty(r, amounts, name)

			busy := r.saying(map[string]any{"/opening": api.NewProblem(api.CodeOverloaded, "not now")})
			time.AfterFunc(10*time.Second, func() { busy.Play(nil) })
			amounts, _, err := r.creditAll(r.connect(liar, busy), shop, client.Cursor{}, "")
			require.Equal(r, []any{[]uint64{500, 3}, nil}, []any{amounts, err}, name)
		}
	})
}

func TestWithNoProofOfAnOpeningBalanceTheAnswerSaysSo(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 500, 3)
		lacks := r.Gateway(noOpening)
		_, _, err := r.creditAll(r.connect(lacks), shop, client.Cursor{}, "")
		require.ErrorIs(r, err, client.ErrNoOpening)
		require.Equal(r, []uint64{500, 3}, r.credits(r.connect(lacks), client.Cursor{Height: 1, Known: true, Balance: clienttest.Opening}, 2))
		s := must(r.connect(lacks, r.Gateway(always(hanging))).Statement(r.minute(), shop, client.Period{}))
		require.Equal(r, []any{2, false}, []any{len(s.Movements), s.Complete})
		unreadable := r.saying(map[string]any{"/opening": api.NewProblem(api.CodeUnavailable, "it cannot read its disk")})
		require.False(r, must(r.connect(unreadable).Statement(r.minute(), shop, client.Period{})).Complete)
	})
}

func TestGatewaysThatLackTheGenesissBalancesAreNotWaitedForWithoutEnd(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 500, 3)
		problem := api.NewProblem(api.CodeUnavailable, "no balances.bin")
		problem.Hole = new(api.Hole)
		lacks := r.saying(map[string]any{"/opening": problem})
		_, _, err := r.creditAll(r.connect(lacks), shop, client.Cursor{}, "")
		require.ErrorIs(r, err, client.ErrNoOpening)
		amounts, _, err := r.creditAll(r.connect(lacks, r.honest), shop, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{500, 3}, nil}, []any{amounts, err})
	})
}

func TestACursorWithAWrongBalanceIsHeldToTheAccountsBeginningOrRefused(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 1, 500, 3)
		wrong := client.Cursor{Height: 1, Known: true, Balance: 2 * clienttest.Opening}
		_, _, err := r.creditAll(r.connect(r.omitting(2)), shop, wrong, "")
		require.ErrorIs(r, err, client.ErrOmission)
		amounts, _, err := r.creditAll(r.connect(r.honest), shop, wrong, "")
		require.Equal(r, []any{[]uint64{1, 500, 3}, nil}, []any{amounts, err})

		r.Log("At any later place, blocks before it may have been replaced by others with deposits.")
		wrong.Height = 2
		for _, gateway := range []*clienttest.Gateway{r.honest, r.omitting(2), r.Gateway(firstBlockLost)} {
			amounts, _, err = r.creditAll(r.connect(gateway), shop, wrong, "")
			require.ErrorIs(r, err, client.ErrFalseCursor)
			require.Empty(r, amounts)
		}
	})
}

func TestACursorIsRefusedThoughTheBlocksThatReplacedItsOwnHaveBroughtAsMuch(t *testing.T) {
	onPaper(t, func(r *rig) {
		before := r.Seal()
		r.Seal()
		r.Seal(r.sign(0, ledger.Payment{To: shop, Amount: 200}))
		_, cursor, _ := r.creditAll(r.connect(r.honest), shop, client.Cursor{}, "")
		cursor = asStoredEarlier(cursor)
		r.Seal(r.sign(1, ledger.Payment{To: shop, Amount: 1}))
		amounts, _, err := r.creditAll(r.connect(r.omitting(cursor.Height), r.honest), shop, cursor, "")
		require.Equal(r, []any{[]uint64{1}, nil}, []any{amounts, err}, "one gateway's word stops nothing")

		r.Network = r.Fork(before)
		r.Seal(r.sign(1, ledger.Payment{To: shop, Amount: 200}))
		r.Seal()
		r.Stalled = false
		_, _, err = r.creditAll(r.connect(r.Gateway(nil), r.Gateway(nil)), shop, cursor, "")
		require.ErrorContains(r, err, "blocks have been replaced")
		down := r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
		_, _, err = r.creditAll(r.connect(r.Gateway(nil), down), shop, cursor, "")
		require.ErrorContains(r, err, "blocks have been replaced", "one that is down turns nothing off")
	})
}

func TestALongBacklogAfterAHoleHasAllThatAnyGatewayProves(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Stalled = true // no empty block may shift the heights
		r.payEach(shop, 7, 1, 500, 3, 4, 5)
		liar := r.misreading(func(_ *string, query url.Values) {
			query.Set("limit", "1")
			if query.Get("from_height") == "3" {
				query.Set("from_height", "4")
			}
		})
		for _, gateways := range [][]*clienttest.Gateway{{liar, r.honest}, {r.honest, liar}} { // the hole moves the feed on by one
			amounts, cursor, err := r.creditAccepting(r.allPlaying(firstBlockLost, gateways...).HoldAtMost(2), shop, afterFirstBlock, "")
			require.Equal(r, []any{[]uint64{1, 500, 3, 4, 5}, uint64(7), nil}, []any{amounts, cursor.Gap.Height, err})
		}
	})
}

func TestAnEmptyAccountOfTheGenesisEarnsNoFeesBelowTheReserve(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal()
		producer := must(r.connect(r.honest).Account(r.minute(), shop)).Proof.Header.Producer
		r.Network = clienttest.New(nil, producer)
		r.SetPrices(2, 50)
		for nonce, fee := range []uint64{9, 62, 5} {
			r.Seal(r.sign(0, ledger.Payment{To: shop, Amount: 1, Fee: fee, Nonce: uint64(nonce)}))
		}
		s, err := r.connect(r.Gateway(nil)).Statement(r.minute(), producer, client.Period{})
		require.NoError(r, err)
		require.Equal(r, []any{uint64(0), uint64(60 + 3), true}, []any{s.Opening, s.Closing, s.Complete})
	})
}

// A devnet's nodes may have no file of balances.
func TestADevnetsOpeningBalanceIsReadFromItsGenesis(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 500)
		r.Genesis.Opening.Dev = &ledger.DevOpening{Keyed: clienttest.Funded, Balance: clienttest.Opening}
		require.True(r, must(r.connect(r.Gateway(noOpening)).Statement(r.minute(), shop, client.Period{})).Complete)
	})
}

func TestALiarBesideADeadGatewayCannotSayThatBlocksWereReplaced(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal()
		r.Seal(r.sign(0, ledger.Payment{To: shop, Amount: 200}))
		_, named, _ := r.creditAll(r.connect(r.honest), shop, client.Cursor{}, "")
		r.Seal(r.sign(1, ledger.Payment{To: shop, Amount: 1}))
		down := r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
		for _, cursor := range []client.Cursor{named, asStoredEarlier(named)} {
			amounts, _, err := r.creditAll(r.connect(r.omitting(cursor.Height), down), shop, cursor, "")
			require.Equal(r, []any{[]uint64{1}, nil}, []any{amounts, err})
		}
	})
}

func asStoredEarlier(cursor client.Cursor) client.Cursor {
	cursor.Block = ledger.Hash{}
	return cursor
}
