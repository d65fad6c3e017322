package gateway

import (
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/nosy"
	"github.com/tallyport/quillway/ledger"
)

const employer, alice, bob, follower, nobody = 0, 1, 2, 500, 501

func private(g *ledger.Genesis) {
	g.Settings.SetPrivacy(ledger.Privacy{Private: true, Followers: []ledger.Key{key(follower)}})
}

// pass signs a wide one for an hour, which edits may change. It returns the query that shows it.
func (w *world) pass(account uint64, edits ...func(*ledger.Pass)) string {
	p := ledger.Pass{Account: key(account), ExpiresMillis: uint64(time.Now().Add(time.Hour).UnixMilli()), Wide: true}
	for _, edit := range edits {
		edit(&p)
	}
	signed, err := p.SignedBy(w.genesis.ChainID(), ledger.DevKey(account))
	require.NoError(w.t, err)
	return "pass=" + signed.String()
}

const bobsWage, bobsMemo = 777_777, "bob's wage"

// payroll pays Alice and Bob in one block. Their records share a leaf.
func payroll(t *testing.T) (_ *world, _ *site, toAlice, toBob ledger.Transfer) {
	w := newWorld(t, private)
	s := w.open()
	toAlice = w.pay(employer, alice, 0)
	toBob = w.pay(employer, bob, 1, memo(bobsMemo), func(p *ledger.Payment) { p.Amount, p.Ref = bobsWage, ledger.NamedRef(key(employer), "bob") })
	w.seal(toAlice, toBob)
	w.anchor(1)
	return w, s.settle(), toAlice, toBob
}

func TestNoRouteOfAPrivateNetworkShowsAnotherCustomer(t *testing.T) {
	t.Parallel()
	w, s, toAlice, toBob := payroll(t)
	w.seal()
	walk := nosy.Walk{
		Gateway: s.settle().url, Timeout: time.Minute, Height: 1, Ref: toBob.Ref().String(), IDs: []string{w.id(toBob), w.id(toAlice)},
		Accounts: []string{key(bob).String(), key(employer).String(), key(alice).String()},
		Secrets:  []string{key(bob).String(), key(bob).Address(), w.id(toBob), hex.EncodeToString([]byte(bobsMemo)), toBob.Ref().String()},
	}
	for _, amount := range []uint64{bobsWage, openingBalance + bobsWage} {
		walk.Secrets = append(walk.Secrets, fmt.Sprintf("%016x", amount), fmt.Sprintf(`"%d"`, amount))
	}
	operations, err := walk.Operations(t.Context())
	require.NoError(t, err)
	for _, op := range operations {
		require.Contains(t, audiences, op.OperationID, "say in access.go who may make this call")
	}
	leaks := func(query string) map[string]string {
		found, err := walk.With(t.Context(), strings.TrimPrefix(query, "pass="))
		require.NoError(t, err)
		return found
	}
	require.Empty(t, leaks(w.pass(alice)))
	require.Subset(t, slices.Collect(maps.Keys(leaks(w.pass(follower)))), []string{
		"getAccount", "getBlock", "getHistory", "getReceipt", "getRef", "getTransfer", "listBlockTransfers", "listReceipts", "streamEvents", "streamEventsOfMany",
	}, "the walk must be able to see a leak")
	walk.Secrets = append(walk.Secrets, key(alice).String(), key(employer).String())
	require.Empty(t, leaks(""))
	require.Empty(t, leaks(w.pass(nobody)))
}

func TestAPassReadsItsOwnAccountUntilItExpires(t *testing.T) {
	t.Parallel()
	w, s, toAlice, _ := payroll(t)
	account := "/v1/accounts/" + key(alice).String()
	for range 2 { // the second time its signature is remembered
		proof, err := ledger.ParseBalanceProof(unhex(t, as[api.Account](s.get(account+"?proof=true&"+w.pass(alice))).Proof))
		require.NoError(t, err)
		balance, _, err := proof.Verify(w.genesis, key(alice))
		require.NoError(t, err)
		require.EqualValues(t, openingBalance+10, balance)
	}
	require.Len(t, as[api.History](s.get(account+"/transfers?"+w.pass(alice))).Transfers, 1)
	as[api.Receipt](s.about(toAlice, "/receipt?"+w.pass(alice)))

	forged := strings.Replace(w.pass(bob), key(bob).String(), key(alice).String(), 1)
	ownPolicy := func(p *ledger.Pass) {
		p.Account, p.Policy = key(alice), ledger.Policy{Needed: 1, Keys: []ledger.Key{key(bob)}}
	}
	for name, pass := range map[string]string{
		"none": "", "another's": w.pass(bob), "forged": forged, "under the thief's policy": w.pass(bob, ownPolicy), "garbage": "pass=00",
		"expired":             w.pass(alice, func(p *ledger.Pass) { p.ExpiresMillis = 1 }),
		"of a later key":      w.pass(alice, func(p *ledger.Pass) { p.Generation = 1 }),
		"a follower's narrow": w.pass(follower, func(p *ledger.Pass) { p.Wide = false }),
	} {
		for _, path := range []string{account, account, account + "/transfers", account + "/receipts"} {
			require.Equal(t, api.CodeNeedsPass, s.get(path+"?"+pass).Code, "%s at %s", name, path)
		}
	}
}

func TestAnotherCustomersTransferLooksLikeNone(t *testing.T) {
	t.Parallel()
	w, s, _, toBob := payroll(t)
	pending, unknown := w.pay(employer, bob, 2), w.pay(employer, bob, 9)
	require.Equal(t, api.Pending, as[api.Result](s.send(pending, "")).Status)
	for _, query := range []string{"?", "/receipt?", "?wait=confirmed&timeout=10ms&", "?account=" + key(alice).String() + "&"} {
		absent := s.about(unknown, query+w.pass(alice))
		require.Equal(t, map[bool]string{false: api.CodeNotYours, true: api.CodeNotFound}[strings.Contains(query, "account")], absent.Code)
		require.Equal(t, absent.Problem, s.about(toBob, query+w.pass(alice)).Problem)
		require.Equal(t, absent.Problem, s.about(pending, query+w.pass(alice)).Problem)
	}
	require.Equal(t, api.Pending, as[api.Transfer](s.about(pending, "?"+w.pass(bob))).Status)
	require.Equal(t, api.CodeNotFound, s.about(unknown, "?"+w.pass(follower)).Code)
	require.Equal(t, api.CodeNeedsPass, s.about(unknown, "?account="+key(bob).String()+"&"+w.pass(alice)).Code, "not_found would say that Bob was not paid")
}

func TestAForgerLearnsNothingFromRefusals(t *testing.T) {
	t.Parallel()
	w, s, _, _ := payroll(t)
	for _, nonce := range []uint64{0, 2, 1 << 40} {
		for _, amount := range []uint64{1, 1 << 40} {
			forged := w.pay(employer, bob, nonce, func(p *ledger.Payment) { p.Amount = amount })
			forged[len(forged)-40] ^= 1
			require.Equal(t, api.CodeBadSignature, s.send(forged, "").Code)
			require.Equal(t, api.CodeBadSignature, as[api.BatchReply](s.post("/v1/transfers/batch", api.BatchRequest{Transfers: []string{hex.EncodeToString(forged)}})).Results[0].Code)
			if amount > 1 || nonce != 2 {
				seizure, err := ledger.Payment{Kind: ledger.Seize, To: key(alice), Amount: amount, Fee: 1, Nonce: nonce}.
					SignAs(w.genesis.ChainID(), key(employer), ledger.Policy{Needed: 1, Keys: []ledger.Key{key(alice)}}, ledger.DevKey(alice))
				require.NoError(t, err)
				require.Equal(t, api.CodeNotAllowed, s.send(seizure, "").Code)
			}
		}
	}
	pocket := ledger.Pocket{Home: key(employer), Payee: key(bob), Takers: ledger.Policy{Needed: 1, Keys: []ledger.Key{key(bob)}}}
	require.Equal(t, errOwnReturns.Detail, s.send(ledger.NewReturn(pocket.Address(), pocket.Home, ledger.Account{Balance: 5}), "").Detail)
}

func TestOnlyACustomerLearnsWhetherAnAddressCanBePaid(t *testing.T) {
	t.Parallel()
	w, s, _, _ := payroll(t)
	payable := func(account uint64, pass string) answer {
		return s.get("/v1/accounts/" + key(account).String() + "/payable?" + pass)
	}
	require.True(t, as[api.Payable](payable(bob, w.pass(alice))).Open)
	require.False(t, as[api.Payable](payable(nobody, w.pass(alice))).Open)
	require.Equal(t, api.CodeNeedsPass, payable(bob, w.pass(nobody)).Code)
}

// A pass is judged again before each block of a stream.
func TestAFollowerThatIsRemovedReadsNothingOfLaterBlocks(t *testing.T) {
	t.Parallel()
	w, s, _, _ := payroll(t)
	response, err := s.client.Get(s.url + "/v1/events?account=" + key(bob).String() + "&" + w.pass(follower))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)

	w.switchSettings(func(next *ledger.Settings) { next.SetPrivacy(ledger.Privacy{Private: true}) })
	w.seal(w.pay(employer, bob, 2))
	rest, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NotContains(t, string(rest), "event: transfer")
	require.Equal(t, api.CodeNeedsPass, s.get("/v1/accounts/"+key(bob).String()+"?"+w.pass(follower)).Code)
}

func TestAChangeOfKeysEndsTheOldPassesForGood(t *testing.T) {
	t.Parallel()
	w, s, _, _ := payroll(t)
	under := func(generation uint32, spender uint64) string {
		return w.pass(spender, func(p *ledger.Pass) { p.Account, p.Generation, p.Policy = key(alice), generation, sole(spender) })
	}
	codes := func(passes ...string) (codes []string) {
		for _, pass := range passes {
			codes = append(codes, s.get("/v1/accounts/"+key(alice).String()+"?"+pass).Code)
		}
		return codes
	}
	first, second, third := w.pass(alice), under(1, nobody), under(2, alice)
	require.Equal(t, []string{"", api.CodeNeedsPass, api.CodeNeedsPass}, codes(first, second, third))
	for i, spender := range []uint64{nobody, alice} {
		w.seal(w.rekeyAlice(uint32(i+1), spender))
		want := slices.Repeat([]string{api.CodeNeedsPass}, 3)
		want[i+1] = ""
		require.Equal(t, want, codes(first, second, third))
		require.Equal(t, []string{api.CodeNeedsPass}, codes(under(uint32(i+1), bob)), "anyone can sign for the present generation")
	}
	require.Equal(t, api.CodeKeysChanged, s.send(w.pay(alice, bob, 0, func(p *ledger.Payment) { p.Amount = 1 << 40 }), "").Code, "the old key must not learn the balance")
}

func sole(account uint64) ledger.Policy {
	return ledger.Policy{Needed: 1, Keys: []ledger.Key{key(account)}}
}

// rekeyAlice is a transfer of Bob's, who must have sent one for each earlier change and no other.
func (w *world) rekeyAlice(generation uint32, spender uint64) ledger.Transfer {
	order, err := ledger.KeyChange{Account: key(alice), Generation: generation, Spender: sole(spender)}.Order(w.genesis.ChainID(), sole(alice))
	require.NoError(w.t, err)
	require.NoError(w.t, order.Sign(ledger.DevKey(alice)))
	approval, err := order.Finish()
	require.NoError(w.t, err)
	return w.pay(bob, alice, uint64(generation-1), func(p *ledger.Payment) { p.Kind, p.Amount, p.Approval = ledger.Rekey, 0, approval })
}

func TestAPaidTransferIsNeverCalledEndedByALaterChangeOfKeys(t *testing.T) {
	t.Parallel()
	w := newWorld(t, private)
	s, paid := w.open(), w.pay(alice, bob, 0)
	w.seal(paid)
	w.seal(w.rekeyAlice(1, nobody))
	require.Equal(t, api.Confirmed, as[api.Result](s.settle().send(paid, "")).Status)
	s.cutOff()
	s.baseStuck.Store(true)
	w.anchor(1)
	s.catchUp()
	require.Equal(t, api.CodeBehind, s.impatient().send(paid, "").Code)
	require.Equal(t, api.CodeBehind, s.sendBatch("", paid).Results[0].Code)
	require.Equal(t, api.CodeKeysChanged, s.send(w.pay(alice, bob, 1), "").Code)
}

// The rival pays the transfer, and this gateway's own block changes its sender's keys.
func TestAHaltedPrivateGatewayEndsNoTransferByAChangeOfKeys(t *testing.T) {
	t.Parallel()
	s := newWorld(t, private).open()
	s.seal()
	s.anchor(ledger.FinalDepth)
	outrun := s.pay(alice, bob, 0)
	rival := s.signers.Sign(s.genesis.ChainID(), s.draft(outrun).Head)
	s.seal(s.rekeyAlice(1, nobody))
	s.halt(rival)
	require.Equal(t, api.CodeHalted, s.settle().send(outrun, "").Code)
}

func (w *world) switchSettings(edit func(*ledger.Settings)) {
	b, next := w.draft(), *w.chain.Tip().Settings
	edit(&next)
	b.SetSwitch(w.signers.Approve(w.genesis.ChainID(), b.Epoch.Number+1, nil, &next))
	w.commit(b)
}

// A token from the future holds a read up until that block comes.
func TestAPassIsJudgedAgainAfterItsReadHasWaited(t *testing.T) {
	t.Parallel()
	w, s, _, _ := payroll(t)
	account, pass := "/v1/accounts/"+key(bob).String(), w.pass(follower)
	as[api.Account](s.get(account + "?" + pass))
	ahead := token{height: w.chain.Tip().Height + 1}.String()
	var reads []func() answer
	for _, path := range []string{account, account + "/transfers"} {
		reads = append(reads, later(func() answer { return s.get(path+"?"+pass, ahead) }))
	}
	time.Sleep(catchUpTimeout / 4) // a read that begins later is refused too
	w.switchSettings(func(next *ledger.Settings) { next.SetPrivacy(ledger.Privacy{Private: true}) })
	for _, read := range reads {
		require.Contains(t, []string{api.CodeNeedsPass, api.CodeBehind}, read().Code)
	}
}

// Only a used nonce needs a search, so a stranger must get one answer whether or not the gateway can search.
func TestAStrangerWhoNamesEarlierKeysLearnsOfNoNonce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, private)
	s := w.open()
	w.seal(w.pay(alice, bob, 0))
	w.seal(w.rekeyAlice(1, nobody))
	w.seal(w.rekeyAlice(2, alice))
	under := func(dev, nonce uint64) ledger.Transfer {
		signed, err := ledger.Payment{To: key(bob), Amount: 10, Fee: 1, Nonce: nonce, Generation: 1}.SignAs(w.genesis.ChainID(), key(alice), sole(dev), ledger.DevKey(dev))
		require.NoError(t, err)
		return signed
	}
	require.Equal(t, api.CodeKeysChanged, s.settle().send(under(nobody, 1), "").Code)
	s.cutOff()
	s.baseStuck.Store(true)
	w.anchor(1)
	s.catchUp()
	for nonce := range uint64(2) {
		require.Equal(t, api.CodeWrongKeys, s.impatient().send(under(employer, nonce), "").Code)
	}
}
