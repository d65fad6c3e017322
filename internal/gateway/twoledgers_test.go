package gateway

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/nosy"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const fund, onlooker, sponsor = 3, 7, 8

// approve signs a change of the fund's keys.
func (w *world) approve(master uint64, change ledger.KeyChange) ledger.Approval {
	change.Account = key(fund)
	order, err := change.Order(w.genesis.ChainID(), sole(master))
	require.NoError(w.t, err)
	require.NoError(w.t, order.Sign(ledger.DevKey(master)))
	approval, err := order.Finish()
	require.NoError(w.t, err)
	return approval
}

func (w *world) sponsored(nonce uint64, approval ledger.Approval) ledger.Transfer {
	return w.pay(sponsor, fund, nonce, func(p *ledger.Payment) { p.Kind, p.Amount, p.Approval = ledger.Rekey, 0, approval })
}

func (w *world) market() ledgertest.Market {
	return ledgertest.Market{ChainID: w.genesis.ChainID(), Currencies: w.genesis.Settings.Currencies(), Read: func(key ledger.Key) (ledger.Account, uint64) {
		account, height := w.chain.Account(key)
		return account, height + 1
	}}
}

// affairs makes one of two ledgers that have the same heads but for their hashes. It adds all that could be guessed of it to a walk.
func affairs(t *testing.T, which uint64, walk *nosy.Walk) *site {
	w := newWorld(t, private)
	s, purse := w.open(), ledgertest.NewPurse(0, uint8(which))
	spender, master := sole(10+which), 20+which
	second := ledger.KeyChange{Generation: 2, Spender: spender}
	if which == 1 {
		second.Master = sole(master)
	}
	block := []ledger.Transfer{
		w.sponsored(0, w.approve(fund, ledger.KeyChange{Generation: 1, Spender: spender, Master: sole(master)})),
		w.pay(30+which, 40+which, 0, memo(fmt.Sprint(which)), func(p *ledger.Payment) { p.Ref = ledger.NamedRef(key(30+which), "rent") }),
		w.market().Hold(purse, 100+which, 3600),
	}
	w.seal(block...)
	w.seal(w.sponsored(1, w.approve(master, second)))

	walk.Ref, walk.More[api.PocketParam] = block[1].Ref().String(), append(walk.More[api.PocketParam], purse.Pocket.String())
	addresses := []ledger.Key{key(30 + which), purse.Address(), ledger.HomeRecordOf(purse.Address())}
	for _, of := range []api.KeysOf{{Generation: 1, Policy: spender}, {Generation: 2, Policy: sole(master)}} {
		addresses = append(addresses, ledger.SpenderRecordOf(key(fund), of.Generation, of.Policy), ledger.MasterRecordOf(key(fund), of.Generation, of.Policy))
		of.Account = key(fund)
		walk.More[api.KeysOfParam] = append(walk.More[api.KeysOfParam], of.String())
	}
	for _, address := range addresses {
		walk.Accounts = append(walk.Accounts, address.String())
	}
	for _, transfer := range block {
		walk.IDs = append(walk.IDs, w.id(transfer))
	}
	forged := w.approve(master, ledger.KeyChange{Generation: 3, Spender: spender}).Bytes()
	forged[len(forged)-40] ^= 1
	walk.More[api.ApprovalParam] = append(walk.More[api.ApprovalParam], hex.EncodeToString(forged))
	return s.settle()
}

var (
	hashes = regexp.MustCompile(`[0-9a-f]{16,}`)
	clocks = regexp.MustCompile(`"\w+_ms":\d+`)
)

func TestTwoLedgersThatDifferInOthersAffairsGiveTheSameAnswers(t *testing.T) {
	t.Parallel()
	walk := nosy.Walk{
		Timeout: time.Minute, Height: 1,
		Accounts: []string{key(fund).String(), ledger.KeysRecordOf(key(fund)).String(), ledger.NetworkAccount.String()},
		More:     map[string][]string{api.KeysOfParam: {key(fund).String(), key(onlooker).String()}},
	}
	sites := []*site{affairs(t, 0, &walk), affairs(t, 1, &walk)}
	for who, keys := range map[string][]uint64{"a stranger": nil, "a key with no account": {nobody}, "a customer": {onlooker}} {
		var answers [2]map[string]string
		for i, s := range sites {
			pass := ""
			for _, dev := range keys {
				pass = strings.TrimPrefix(s.pass(dev), "pass=")
			}
			walk.Gateway, answers[i] = s.url, map[string]string{}
			require.NoError(t, walk.Each(t.Context(), pass, func(op nosy.Operation, path string, reply []byte) {
				target := op.Method + " " + path
				if answers[i][target] = string(reply); !strings.HasPrefix(path, "/v1/accounts/") { // the heads are public
					answers[i][target] = clocks.ReplaceAllString(hashes.ReplaceAllString(string(reply), "HASH"), "")
				}
			}))
		}
		for target, answer := range answers[0] {
			require.Equal(t, answer, answers[1][target], "%s asks for %s", who, target)
		}
	}
}

func TestKeyRecordsAreReadAsTheirAccountIs(t *testing.T) {
	t.Parallel()
	s := affairs(t, 1, &nosy.Walk{More: map[string][]string{}})
	under := func(dev uint64) string {
		return "&" + s.pass(dev, func(p *ledger.Pass) { p.Account, p.Generation, p.Policy = key(fund), 2, sole(dev) })
	}
	keys := "/v1/accounts/" + ledger.KeysRecordOf(key(fund)).String() + "?keys_of=" + key(fund).String()
	of := api.KeysOf{Account: key(fund), Generation: 2, Policy: sole(11)}
	role := "/v1/accounts/" + ledger.SpenderRecordOf(key(fund), 2, sole(11)).String() + "?keys_of=" + of.String()
	for _, pass := range []string{under(11), under(21), "&" + s.pass(follower)} {
		for _, record := range []string{keys, role} {
			require.NotEmpty(t, as[api.Account](s.get(record+"&proof=true"+pass)).Proof)
			require.Equal(t, api.CodeNeedsPass, s.get(record+"&proof=true"+under(fund)).Code, "the first key has no role left")
		}
	}
	require.EqualValues(t, 2, as[api.Account](s.get(keys)).Nonce)

	asSponsor := func(master uint64, generation uint32) string {
		return s.get(keys + "&approval=" + hex.EncodeToString(s.approve(master, ledger.KeyChange{Generation: generation, Spender: sole(12)}).Bytes())).Code
	}
	require.Equal(t, []string{"", api.CodeNeedsPass, api.CodeNeedsPass}, []string{asSponsor(21, 3), asSponsor(11, 3), asSponsor(21, 2)})
}

func TestAPocketsPartiesFindItByItsAddressAfterAnyNumberOfAdmissions(t *testing.T) {
	t.Parallel()
	w := newWorld(t, private, func(g *ledger.Genesis) { g.Settings.SetOpeners(0, []ledger.Key{key(sponsor)}) })
	s, purse := w.open(), ledgertest.NewPurse(0, 0)
	path := "/v1/accounts/" + purse.Address().String()
	for nonce := range uint64(40) {
		w.seal(w.pay(sponsor, 0, nonce, func(p *ledger.Payment) { p.Kind, p.To, p.Amount = ledger.Admit, purse.Address(), 0 }))
	}
	for _, query := range []string{w.pass(sponsor), w.pass(employer) + "&pocket=" + purse.Pocket.String()} {
		require.True(t, as[api.Payable](s.settle().get(path+"/payable?"+query)).Open)
	}
	w.seal(w.market().Hold(purse, 100, 3600))
	require.EqualValues(t, 100, as[api.Account](s.settle().get(path+"?"+w.pass(alice))).Balance)
	require.True(t, as[api.Payable](s.get(path+"/payable?"+w.pass(alice))).Open)
	require.Equal(t, api.CodeNeedsPass, s.get(path+"?"+w.pass(sponsor)).Code)
}
