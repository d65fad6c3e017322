package python_test

import (
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

const killedBeforeItsProof = "quillway.Network.receipt = lambda *_: os.kill(os.getpid(), 9)"

var (
	shop     = ledger.Key{7}
	withheld = clienttest.Saying(map[string]any{"/v1/transfers": api.NewProblem(api.CodeNotFound, "no")})
)

// A till runs the client on one machine, to pay the shop 250.
type till struct {
	*testing.T
	python, home string
	network      *clienttest.Network
}

func newTill(t *testing.T, python string, ruleVersion uint32) till {
	return till{t, python, t.TempDir(), clienttest.NewUnder(ruleVersion, nil)}
}

// pay checks the exit status, and what the shop has got in all. A nil trick is none.
func (s till) pay(setUp string, trick clienttest.Trick, wantStatus int, wantPaid uint64) string {
	s.Helper()
	if trick == nil {
		trick = clienttest.Saying(nil)
	}
	status, output := payAt(s.T, s.home, s.python, s.network, setUp, trick)
	paid, _ := s.network.Account(shop)
	require.Equal(s, []any{wantStatus, wantPaid}, []any{status, paid}, output)
	return output
}

func (s till) client() *client.Client {
	gateway := httptest.NewServer(s.network)
	s.Cleanup(gateway.Close)
	c, err := client.New(client.Config{Gateways: []string{gateway.URL}, Genesis: s.network.Genesis})
	require.NoError(s, err)
	return c
}

func (s till) sentIn(output string) ledger.Transfer {
	sent, err := hex.DecodeString(regexp.MustCompile(`Its bytes: (\w+)`).FindStringSubmatch(output)[1])
	require.NoError(s, err)
	return sent
}

// payOthers has another machine pay so many refs, each in a block of its own.
func (s till) payOthers(count int) {
	wallet := s.client().NewWallet(ledger.DevKey(1), nil)
	for range count {
		outcome, err := wallet.Send(s.Context(), client.Payment{To: ledger.Key{8}, Amount: 1}, client.Options{})
		require.NoError(s, err)
		require.True(s, outcome.Paid())
	}
}

func (s till) switchToRefs() {
	s.network.SetSettings(func(settings *ledger.Settings) { settings.RuleVersion = ledger.RefTransfers.Since() })
}

func withRef(name string) string { return "sys.argv += ['--ref', " + strconv.Quote(name) + "]" }

func TestThePythonClientPaysARefOnce(t *testing.T) {
	python := python(t)
	t.Run("on any machine, and as the Go wallet does", func(t *testing.T) {
		s := newTill(t, python, ledger.NewestRuleVersion)
		first := s.sentIn(s.pay(withRef("año 1")+"; "+killedBeforeItsProof, nil, -1, 250))
		s.payOthers(2)
		s.home = t.TempDir()
		id := first.ID(s.network.Genesis.ChainID())
		require.Contains(t, s.pay(withRef("año 1"), withheld, 0, 250), id.String())
		require.Contains(t, s.pay(withRef("año 1")+"; sys.argv[-3] = '251'", nil, 1, 250), "other terms")

		wallet := s.client().NewWallet(ledger.DevKey(1), nil)
		outcomes, err := wallet.SendAll(t.Context(), []client.Payment{
			{Ref: "año 1", To: shop, Amount: 250}, {Ref: "a", To: shop, Amount: 250}, {Ref: "b", To: shop, Amount: 250}, {Ref: "c", To: shop, Amount: 250},
		}, client.Options{})
		require.NoError(t, err)
		require.Equal(t, id, outcomes[0].ID)
		s.pay(withRef("b"), nil, 0, 1000)
		_, err = wallet.CloseRefs(t.Context(), client.ReasonRefused, "closed")
		require.NoError(t, err)
		require.Contains(t, s.pay(withRef("closed"), nil, 3, 1000), "refused")
		s.pay(withRef("new"), nil, 0, 1250)
		s.pay(withRef(""), nil, 1, 1250)
	})
	t.Run("though a gateway hides its receipt", func(t *testing.T) {
		s := newTill(t, python, ledger.NewestRuleVersion)
		s.pay(withRef("rent"), nil, 0, 250)
		after := s.network.Seal()
		s.payOthers(1)
		output := s.pay(withRef("rent"), func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "from_height=1&", "from_height="+strconv.FormatUint(after, 10)+"&", 1)
			return false
		}, 1, 250)
		require.Contains(t, output, "are missing")
	})
	t.Run("past a hole, unless that hides one of its own transfers", func(t *testing.T) {
		s := newTill(t, python, ledger.NewestRuleVersion)
		holed := func(last uint64) clienttest.Trick {
			return func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
				isInHole := strings.Contains(r.URL.RawQuery, "from_height=1&")
				if problem := api.NewProblem(api.CodeUnavailable, "lost"); isInHole {
					problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: last, Lost: true}
					clienttest.Reply(w, problem)
				}
				return isInHole
			}
		}
		harmless := s.network.Seal()
		s.pay(withRef("rent"), nil, 0, 250)
		require.Contains(t, s.pay(withRef("rent"), holed(s.network.Seal()), 1, 250), "are missing")
		s.pay(withRef("food"), holed(harmless), 0, 500)
	})
	t.Run("though another machine pays it first", func(t *testing.T) {
		s := newTill(t, python, ledger.NewestRuleVersion)
		rival := s.sentIn(s.pay(withRef("rent"), withheld, 2, 0))
		s.network.Seal()
		output := s.pay(withRef("rent"), func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			if r.Method == http.MethodPost {
				s.network.Seal(rival)
			}
			return false
		}, 0, 250)
		require.Contains(t, output, `"id": "`+rival.ID(s.network.Genesis.ChainID()).String())
	})
	t.Run("and stops for what only an old store knows, until that is published", func(t *testing.T) {
		s := newTill(t, python, ledger.RefTransfers.Since()-1)
		store, err := client.OpenFileStore(t.Context(), t.TempDir()+"/store")
		require.NoError(t, err)
		defer store.Close()
		wallet := s.client().NewWallet(ledger.DevKey(1), store)
		old, err := wallet.Send(t.Context(), client.Payment{Ref: "rent", To: shop, Amount: 250}, client.Options{})
		require.NoError(t, err)
		require.Contains(t, s.pay(withRef("rent"), nil, 1, 250), "needs rule version 4")
		s.switchToRefs()
		require.Contains(t, s.pay(withRef("rent"), nil, 1, 250), "--publish")

		ref, err := s.client().NewWallet(ledger.DevKey(1), nil).NewRef(t.Context())
		require.NoError(t, err)
		s.pay(withRef(ref), nil, 0, 500)
		s.pay(withRef(ref), nil, 0, 500)
		_, err = wallet.Publish(t.Context())
		require.NoError(t, err)
		require.Contains(t, s.pay(withRef("rent"), nil, 0, 500), old.ID.String())
		s.pay(withRef("food"), nil, 0, 750)
	})
	t.Run("and needs its exact nonce until the account has a fence", func(t *testing.T) {
		s := newTill(t, python, ledger.RefTransfers.Since()-1)
		s.switchToRefs()
		require.Zero(t, s.sentIn(s.pay(withRef("a"), nil, 0, 250)).Since())
		require.NotZero(t, s.sentIn(s.pay(withRef("b"), nil, 0, 500)).Since())
	})
}

func TestThePythonClientFollowsItsRecordUnderRuleVersion4(t *testing.T) {
	python := python(t)
	t.Run("a run that is cut short is paid once, though others pay meanwhile", func(t *testing.T) {
		s := newTill(t, python, ledger.NewestRuleVersion)
		s.pay(killedBeforeItsProof, nil, -1, 250)
		require.Contains(t, s.pay(withRef("rent"), nil, 1, 250), "did not finish")
		s.pay("pass", nil, 0, 250)
		lost := s.sentIn(s.pay("pass", withheld, 2, 250))
		s.payOthers(2)
		s.pay("pass", nil, 0, 500)
		s.network.Seal(lost)
		s.pay("pass", nil, 0, 750)
	})
	t.Run("one from before the switch is paid once", func(t *testing.T) {
		for _, first := range []struct {
			setUp  string
			trick  clienttest.Trick
			status int
			paid   uint64
		}{{killedBeforeItsProof, nil, -1, 250}, {"pass", withheld, 2, 0}} {
			s := newTill(t, python, ledger.RefTransfers.Since()-1)
			old := s.sentIn(s.pay(first.setUp, first.trick, first.status, first.paid))
			s.switchToRefs()
			require.Equal(t, old, s.sentIn(s.pay("pass", nil, 0, 250)))
			require.True(t, s.sentIn(s.pay("pass", nil, 0, 500)).HasRef())
		}
	})
	t.Run("a payment that could be frozen ends at a time", func(t *testing.T) {
		s := newTill(t, python, ledger.NewestRuleVersion)
		s.network.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
			list[0].Freezer = ledger.DevFreezer(0).Address()
			return list
		})
		lost := s.sentIn(s.pay("pass", withheld, 2, 0))
		require.WithinDuration(t, time.Now().Add(client.DefaultLifetime), time.UnixMilli(int64(lost.DeadlineMillis())), 2*time.Minute)
		s.payOthers(1)
		for s.network.Seal() < lost.ValidUntil() {
		}
		require.Contains(t, s.pay("pass", nil, 1, 0), "expired unpaid")
		s.pay("pass", nil, 0, 250)
	})
}
