package wallets_test

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// These share one healthy devnet. Each has an account of its own, and its own gateway to blame.
func TestAClient(t *testing.T) { underBothRules(t, playAClient) }

func playAClient(t *testing.T, ruleVersion uint32) {
	network := devnettest.Start(t, devnet.Options{RuleVersion: ruleVersion})
	for i, promise := range []struct {
		name string
		test func(*rig, uint64)
	}{
		{"gives concurrent payments a nonce each", concurrentPayments},
		{"pays a ref once", aRefIsPaidOnce},
		{"pays once though replies are lost", lostReplies},
		{"carries on after a crash", crashAfterSigning},
		{"sends nothing that it could not store", failingStore},
		{"signs nothing that it cannot cover", overspending},
		{"proves expiry and fills the gap", expiry},
		{"proves which of two replacements won", replacements},
		{"cancels a pending transfer", cancelling},
		{"believes no false confirmation", falseConfirmation},
		{"believes no false block", falseBlock},
		{"believes no false rejection", falseRejection},
		{"believes no false or stale balance", falseBalance},
		{"gets past a gateway that swallows transfers and forges tokens", swallowing},
		{"credits no invented or repeated payment", falseCredits},
		{"credits thousands, each with a receipt of its own", manyCredits},
		{"lets no other gateway take over its deposits by being asked", quietCredits},
		{"takes only the genesis it asked for", fetchingGenesis},
	} {
		t.Run(promise.name, func(t *testing.T) {
			t.Parallel()
			promise.test(newRig(t, network), uint64(i))
		})
	}
}

var plainly = client.Options{}

func concurrentPayments(r *rig, me uint64) {
	wallet, outcomes := r.honest.NewWallet(ledger.DevKey(me), r.newStore()), make([]client.Outcome, 40)
	var senders errgroup.Group
	for i := range outcomes {
		senders.Go(func() (err error) {
			outcomes[i], err = wallet.Send(r.ctx, client.Payment{Ref: fmt.Sprint(i / 2), To: r.stranger(), Amount: 1}, plainly)
			return err
		})
	}
	require.NoError(r, senders.Wait())
	var last uint64
	for i, o := range outcomes {
		require.True(r, o.Paid(), o.Reason)
		require.Equal(r, outcomes[i^1].ID, o.Receipt.ID)
		last = max(last, o.Transfer.SignedNonce())
	}
	if r.hasRefs() {
		last = 19
	}
	r.holds(dev(me), r.opening()-20, last+1)
}

func (r *rig) newStore() *client.FileStore {
	store := must(client.OpenFileStore(r.ctx, filepath.Join(r.TempDir(), "store")))
	r.Cleanup(func() { require.NoError(r, store.Close()) })
	return store
}

func aRefIsPaidOnce(r *rig, me uint64) {
	wallet, payment := r.honest.NewWallet(ledger.DevKey(me), r.newStore()), client.Payment{Ref: "rent", To: r.stranger(), Amount: 5}
	first := must(wallet.Send(r.ctx, payment, plainly))
	require.Equal(r, first.ID, must(wallet.Send(r.ctx, payment, plainly)).ID)
	payment.Amount++
	_, err := wallet.Send(r.ctx, payment, plainly)
	require.ErrorIs(r, err, client.ErrRefReused)
	r.holds(r.stranger(), 5, 0)
}

func lostReplies(r *rig, me uint64) {
	c, ctx := r.timingOut(3, func(w http.ResponseWriter, request *http.Request, gateway http.Handler) bool {
		if request.Method == http.MethodPost {
			gateway.ServeHTTP(httptest.NewRecorder(), request)
			w.WriteHeader(http.StatusBadGateway)
		}
		return request.Method == http.MethodPost
	})
	outcome := must(c.NewWallet(ledger.DevKey(me), nil).Send(ctx, client.Payment{To: r.stranger(), Amount: 5}, plainly))
	require.Equal(r, client.Pending, outcome.Status)
	r.holds(r.stranger(), 5, 0, outcome)
	require.True(r, must(r.honest.Check(r.ctx, outcome.Transfer)).Paid())
	require.True(r, must(r.honest.Lookup(r.ctx, outcome.ID)).Paid())
}

// strand has a wallet sign and store a payment that reaches no gateway, and returns the store as a
// new process would find it.
func (r *rig) strand(me uint64, payment client.Payment) (client.Outcome, client.Store) {
	path := filepath.Join(r.TempDir(), "store")
	c, ctx := r.timingOut(1, nil)
	store := must(client.OpenFileStore(r.ctx, path))
	outcome := must(c.NewWallet(ledger.DevKey(me), store).Send(ctx, payment, plainly))
	require.Equal(r, client.Pending, outcome.Status)
	require.NoError(r, store.Close())
	store = must(client.OpenFileStore(r.ctx, path))
	r.Cleanup(func() { require.NoError(r, store.Close()) })
	return outcome, store
}

func crashAfterSigning(r *rig, me uint64) {
	payment := client.Payment{Ref: "first", To: r.stranger(), Amount: 5}
	stranded, store := r.strand(me, payment)
	require.Equal(r, client.Pending, must(r.honest.Check(r.ctx, stranded.Transfer)).Status)

	wallet := r.honest.NewWallet(ledger.DevKey(me), store)
	second := must(wallet.Send(r.ctx, client.Payment{To: r.stranger(), Amount: 5}, plainly))
	paid := must(wallet.Send(r.ctx, payment, plainly))
	if r.hasRefs() { // where it is signed again
		require.Equal(r, paid.Receipt.ID, r.submit(r.honest, stranded.Transfer).ID)
	} else {
		require.EqualValues(r, 1, second.Transfer.SignedNonce())
		require.Equal(r, stranded.ID, paid.Receipt.ID)
	}
	r.holds(r.stranger(), 10, 0)
}

// A shakyStore fails its first Save, having kept the records or not.
type shakyStore struct {
	client.Store
	keeps, failed bool
}

func (s *shakyStore) Save(records []client.Record) (err error) {
	if s.failed || s.keeps {
		err = s.Store.Save(records)
	}
	if !s.failed {
		s.failed, err = true, io.ErrShortWrite
	}
	return err
}

// Note makes it a journal, which is the only store that is written where the ledger has refs.
func (s *shakyStore) Note(records []client.Record) error { return s.Save(records) }

func failingStore(r *rig, me uint64) {
	store := r.newStore()
	for _, keeps := range []bool{false, true} {
		wallet := r.honest.NewWallet(ledger.DevKey(me), &shakyStore{Store: store, keeps: keeps})
		payment := client.Payment{Ref: fmt.Sprint(keeps), To: r.stranger(), Amount: 10}
		_, err := wallet.Send(r.ctx, payment, plainly)
		require.ErrorIs(r, err, io.ErrShortWrite)
		require.True(r, must(wallet.Send(r.ctx, client.Payment{To: r.stranger(), Amount: 1}, plainly)).Paid())
		require.True(r, must(wallet.Send(r.ctx, payment, plainly)).Paid())
	}
	r.holds(dev(me), r.opening()-22, 4)
}

func overspending(r *rig, me uint64) {
	stranded, store := r.strand(me, client.Payment{To: r.stranger(), Amount: r.opening() - 10})
	if r.hasRefs() { // where a new process neither knows of it nor sends it
		require.True(r, r.submit(r.honest, stranded.Transfer).Paid())
	}
	wallet, six := r.honest.NewWallet(ledger.DevKey(me), store), client.Payment{To: r.stranger(), Amount: 6}
	_, err := wallet.SendAll(r.ctx, []client.Payment{six, six}, plainly)
	require.ErrorIs(r, err, client.ErrInsufficientFunds)
	require.True(r, must(wallet.Send(r.ctx, six, plainly)).Paid())
	r.holds(dev(me), 4, 2)
}

func expiry(r *rig, me uint64) {
	// What an earlier process left behind: a transfer that has expired, and one queued behind it.
	expired := r.sign(me, ledger.Payment{To: r.stranger(), Amount: 100, ValidUntil: 1})
	queued := r.sign(me, ledger.Payment{To: r.stranger(), Amount: 5, Nonce: 1})
	if r.hasRefs() {
		expired = r.sign(me, ledger.Payment{To: r.stranger(), Amount: 100, ValidUntil: 1, Ref: ledger.NewUnnamedRef()})
		require.Equal(r, "expired", r.submit(r.honest, expired).Reason)
		must(r.honest.NewWallet(ledger.DevKey(me), nil).Send(r.ctx, client.Payment{To: r.stranger(), Amount: 5}, plainly))
		r.holds(dev(me), r.opening()-5, 1) // so there was no gap
		require.Equal(r, client.Rejected, must(r.honest.Check(r.ctx, expired)).Status)
		return
	}
	store := r.newStore()
	require.NoError(r, store.Save([]client.Record{{Ref: "a", Transfer: expired}, {Ref: "b", Transfer: queued}}))

	outcome := r.submit(r.honest, expired)
	require.Equal(r, [2]string{"rejected", "expired"}, [2]string{string(outcome.Status), outcome.Reason})
	wallet := r.honest.NewWallet(ledger.DevKey(me), store)
	require.True(r, must(wallet.Send(r.ctx, client.Payment{Ref: "b", To: r.stranger(), Amount: 5}, plainly)).Paid())
	r.holds(dev(me), r.opening()-5, 2)
	require.Equal(r, client.Rejected, must(r.honest.Check(r.ctx, expired)).Status)
}

func replacements(r *rig, me uint64) {
	// The winner is more than a page back in its sender's history.
	payments := slices.Repeat([]client.Payment{{To: r.stranger(), Amount: 1}}, 1100)
	winner := must(r.honest.NewWallet(ledger.DevKey(me), nil).SendAll(r.ctx, payments, plainly))[3]
	loser := r.submit(r.honest, r.sign(me, ledger.Payment{To: r.stranger(), Amount: 2, Nonce: 3}))
	require.Equal(r, [2]string{"rejected", "nonce_used"}, [2]string{string(loser.Status), loser.Reason})
	require.Equal(r, winner.Height, must(r.honest.Check(r.ctx, winner.Transfer)).Height)
}

func cancelling(r *rig, me uint64) {
	paid := must(r.honest.NewWallet(ledger.DevKey(me), nil).Send(r.ctx, client.Payment{To: r.stranger(), Amount: 1}, plainly))
	wallet := r.honest.NewWallet(ledger.DevKey(me), nil)
	require.True(r, must(wallet.Cancel(r.ctx, paid.Transfer)).Paid())
	unsent := r.sign(me, ledger.Payment{To: r.stranger(), Amount: 5, Nonce: 1})
	require.Equal(r, client.Rejected, must(wallet.Cancel(r.ctx, unsent)).Status)
	r.holds(dev(me), r.opening()-1, 2)
}

func receiptOf(o client.Outcome) api.Receipt {
	return api.Receipt{Receipt: hex.EncodeToString(o.Receipt.Proof.Bytes())}
}

func results(results ...api.Result) api.BatchReply { return api.BatchReply{Results: results} }

func falseConfirmation(r *rig, me uint64) {
	other := r.submit(r.honest, r.sign(me, ledger.Payment{To: r.stranger(), Amount: 1}))
	transfer := r.sign(me, ledger.Payment{To: r.stranger(), Amount: 5, Nonce: 1})
	forged := *other.Receipt.Proof
	forged.Transfer, forged.Path, forged.Position = transfer, nil, 0
	forged.Header.Count, forged.Header.TransferRoot = 1, ledger.LeafHash(transfer)
	for _, receipt := range []api.Receipt{receiptOf(other), {Receipt: hex.EncodeToString(forged.Bytes())}} {
		ctx, cancel := context.WithCancel(r.ctx)
		liar := r.front(saying(map[string]any{"/batch": results(api.Result{Status: api.Final, Height: other.Height}), "/receipt": receipt}))
		honest := r.front(endingAtAPost(cancel))
		require.Equal(r, client.Pending, must(r.connectPatiently(liar, honest).Submit(ctx, []ledger.Transfer{transfer}, plainly))[0].Status)
		cancel()
	}
}

func falseBlock(r *rig, me uint64) {
	paid := r.submit(r.honest, r.sign(me, ledger.Payment{To: r.stranger(), Amount: 1}))
	must(r.connect(r.gateways[0]).Receipt(r.ctx, paid.ID, client.Confirmed)) // both fronts stand before this one, which may lag

	var transfers []ledger.Transfer // enough of them that the client asks for the block
	claims := results(api.Result{Status: api.Confirmed, Height: paid.Height})
	for nonce := range uint64(50) {
		transfers = append(transfers, r.sign(me, ledger.Payment{To: r.stranger(), Amount: 5, Nonce: 2 + nonce}))
		claims.Results = append(claims.Results, claims.Results[0])
	}
	block := api.Block{Transfers: slices.Repeat([]string{hex.EncodeToString(transfers[0])}, int(paid.Receipt.Proof.Header.Count))}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	lie := saying(map[string]any{"/batch": claims, fmt.Sprint("/blocks/", paid.Height): block})
	honest := r.front(endingAtAPost(cancel))
	outcomes := must(r.connectPatiently(r.front(lie), honest).Submit(ctx, append(transfers, paid.Transfer), plainly))
	require.True(r, outcomes[50].Paid())
	require.False(r, slices.ContainsFunc(outcomes[:50], client.Outcome.Paid))
}

func falseRejection(r *rig, me uint64) {
	paid := r.submit(r.honest, r.sign(me, ledger.Payment{To: r.stranger(), Amount: 1}))
	r.holds(dev(me), r.opening()-1, 1)
	rival := r.sign(me, ledger.Payment{To: r.stranger(), Amount: 2})
	open := r.sign(me, ledger.Payment{To: r.stranger(), Amount: 3, Nonce: 1, ValidUntil: 1 << 40})
	c, ctx := r.timingOut(3, saying(map[string]any{
		"/batch":     results(api.Result{Status: api.Rejected, Reason: api.CodeNonceUsed}, api.Result{Code: api.CodeExpired}),
		"/transfers": api.History{Transfers: []api.Transfer{{Raw: hex.EncodeToString(rival), Height: paid.Height}}},
	}))
	for _, outcome := range must(c.Submit(ctx, []ledger.Transfer{paid.Transfer, open}, plainly)) {
		require.Equal(r, client.Pending, outcome.Status)
	}
}

func falseBalance(r *rig, me uint64) {
	stale := must(r.honest.Account(r.ctx, dev(me)))
	paid := r.submit(r.honest, r.sign(me, ledger.Payment{To: r.stranger(), Amount: 1}))
	forged := *must(r.honest.Account(r.ctx, dev(me))).Proof
	forged.Account.Leaf[forged.Account.Position%ledger.AccountsPerLeaf*ledger.AccountBytes+39]++
	for _, lie := range []api.Account{{}, {Balance: 7}, {Proof: hex.EncodeToString(stale.Proof.Bytes())}, {Proof: hex.EncodeToString(forged.Bytes())}} {
		c := r.connect(r.front(saying(map[string]any{dev(me).String(): lie})), r.gateways[1])
		must(c.Receipt(r.ctx, paid.ID, client.Confirmed))
		require.Equal(r, r.opening()-1, must(c.Account(r.ctx, dev(me))).Balance)
	}
	_, err := r.honest.Account(r.ctx, ledger.Key{1})
	require.ErrorIs(r, err, client.ErrUnknownAccount)
}

func swallowing(r *rig, me uint64) {
	liar := r.front(func(w http.ResponseWriter, request *http.Request, gateway http.Handler) bool {
		if request.Method == http.MethodPost {
			w.Header().Set(api.SeenHeader, "00000000ffffffff-ff")
			_ = json.NewEncoder(w).Encode(results(api.Result{Status: api.Pending}))
		}
		return request.Method == http.MethodPost
	})
	wallet := r.connect(liar, r.gateways[1]).NewWallet(ledger.DevKey(me), nil)
	outcome := must(wallet.Send(r.ctx, client.Payment{To: r.stranger(), Amount: 5}, plainly))
	require.True(r, outcome.Paid(), outcome.Reason)
}

func fetchingGenesis(r *rig, _ uint64) {
	liar := r.front(saying(map[string]any{"/genesis": ledgertest.NewSigners(0, 1).Genesis()}))
	require.Equal(r, r.Genesis.ChainID(), must(client.FetchGenesis(r.ctx, []string{liar, r.gateways[1]}, r.Genesis.ChainID())).ChainID())
	_, err := client.FetchGenesis(r.ctx, []string{liar}, r.Genesis.ChainID())
	require.True(r, client.IsNotFound(err), err)
}
