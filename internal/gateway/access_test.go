package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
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

// opening returns a reply's status and its body, or as much of a stream as tells of the blocks so far.
func (s *site) opening(method, target, body string) (int, []byte) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, s.url+target, strings.NewReader(body))
	require.NoError(s.t, err)
	response, err := s.client.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	var read []byte
	for lines := bufio.NewReader(response.Body); err == nil && !bytes.Contains(read, []byte("event: anchor")); {
		var line []byte
		line, err = lines.ReadBytes('\n')
		read = append(read, line...)
	}
	require.True(s.t, err == nil || err == io.EOF, err) //nolint:errorlint // it is never wrapped
	return response.StatusCode, read
}

// The routes and their parameters come from the description, so a new one is walked too, or fails the test until it can be.
func TestNoRouteOfAPrivateNetworkShowsAnotherCustomer(t *testing.T) {
	t.Parallel()
	w, s, toAlice, toBob := payroll(t)
	amounts := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, bobsWage), openingBalance+bobsWage)
	secrets := []string{
		key(bob).String(), key(bob).Address(), w.id(toBob), hex.EncodeToString([]byte(bobsMemo)), toBob.Ref().String(),
		hex.EncodeToString(amounts[:8]), hex.EncodeToString(amounts[8:]), fmt.Sprintf(`"%d"`, bobsWage), fmt.Sprintf(`"%d"`, openingBalance+bobsWage),
	}
	accounts := []string{key(bob).String(), key(employer).String(), key(alice).String()}
	values := map[string][]string{
		"address": accounts, "account": accounts, "accounts": {strings.Join(accounts, ",")}, "id": {w.id(toBob), w.id(toAlice)}, "ref": {toBob.Ref().String()},
		"height": {"1"}, "from": {"0", "1"}, "to": {"1"}, "nonce": {strings.Repeat("11", 32)}, "memo": {hex.EncodeToString([]byte(bobsMemo))},
	}
	bodies := map[string]string{"/v1/events": fmt.Sprintf(`{"accounts":[%q]}`, key(bob))}

	var description struct {
		Paths map[string]map[string]struct {
			OperationID string
			Parameters  []struct {
				Name, In string
				Required bool
				Schema   struct{ Type any }
			}
		}
	}
	require.NoError(t, json.Unmarshal(s.get("/openapi.json").body, &description))
	var walked, telling []string
	for path, methods := range description.Paths {
		for method, op := range methods {
			walked = append(walked, op.OperationID)
			targets, takesPass := []string{path + "?"}, false
			for _, p := range op.Parameters {
				choices := values[p.Name]
				if takesPass = takesPass || p.Name == api.PassParam; p.Schema.Type == "boolean" {
					choices = []string{"true"}
				}
				require.True(t, choices != nil || !p.Required, "give the test a value for %s of %s", p.Name, path)
				var more []string
				for _, target := range targets {
					for _, value := range choices {
						more = append(more, map[string]string{"path": strings.Replace(target, "{"+p.Name+"}", value, 1), "query": target + p.Name + "=" + value + "&"}[p.In])
					}
				}
				if p.Required {
					targets = nil
				}
				targets = append(targets, more...)
			}
			for _, target := range targets {
				for who, pass := range map[string]string{"nobody": "", "alice": w.pass(alice), "the follower": w.pass(follower)} {
					if pass != "" && !takesPass {
						continue
					}
					_, body := s.opening(strings.ToUpper(method), target+pass, bodies[path])
					shown := slices.IndexFunc(secrets, func(secret string) bool { return bytes.Contains(body, []byte(secret)) })
					if who == "the follower" && shown >= 0 {
						telling = append(telling, op.OperationID)
					} else if shown >= 0 {
						t.Errorf("%s %s shows %s to %s", method, target, secrets[shown], who)
					}
					require.False(t, who == "nobody" && bytes.Contains(body, []byte(key(alice).String())), "%s shows Alice to nobody", target)
				}
			}
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(audiences)), walked, "say in access.go who may make each call")
	slices.Sort(telling)
	require.Subset(t, slices.Compact(telling), []string{
		"getAccount", "getBlock", "getHistory", "getReceipt", "getRef", "getTransfer", "listBlockTransfers", "listReceipts", "streamEvents", "streamEventsOfMany",
	}, "the walk must be able to see a leak")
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

// A pass is judged again after a wait, and before each block of a stream.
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

func (w *world) switchSettings(edit func(*ledger.Settings)) {
	b, next := w.draft(), *w.chain.Tip().Settings
	edit(&next)
	b.SetSwitch(w.signers.Approve(w.genesis.ChainID(), b.Epoch.Number+1, nil, &next))
	w.commit(b)
}
