package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

type baseFunc func(context.Context) (bool, error)

func (f baseFunc) Holds(ctx context.Context, _ ledger.Hash) (bool, error) { return f(ctx) }

// withAnchors returns a client of the shared vectors' chain, whose gateway has a receipt that claims to be final.
func (r *rig) withAnchors(base baseFunc) (*client.Client, *ledger.Receipt) {
	type proof struct{ Name, Proof string }
	var vectors struct {
		Genesis json.RawMessage
		Proofs  []proof
	}
	must(0, json.Unmarshal(must(os.ReadFile(vectorsFile)), &vectors))
	text := vectors.Proofs[slices.IndexFunc(vectors.Proofs, func(p proof) bool { return p.Name == "six base headers that nobody vouches for" })].Proof
	receipt := must(fromHex(text, ledger.ParseReceipt))
	config := r.config(r.saying(map[string]any{"/receipt": api.Receipt{Receipt: text}}))
	config.Genesis, config.Base = must(ledger.ParseGenesis(vectors.Genesis)), base
	return must(client.New(config)), receipt
}

func TestOnlyTheBaseChainRaisesAStatusAndOnlyAWaitForThatNeedsIt(t *testing.T) {
	for name, c := range map[string]struct {
		base baseFunc
		want string
	}{
		"holds it": {func(context.Context) (bool, error) { return true, nil }, api.Final},
		"does not": {func(context.Context) (bool, error) { return false, nil }, api.Confirmed},
		"fails":    {func(context.Context) (bool, error) { return true, errors.New("down") }, api.Confirmed},
		"hangs":    {func(ctx context.Context) (bool, error) { <-ctx.Done(); return true, ctx.Err() }, api.Confirmed},
	} {
		onPaper(t, func(r *rig) {
			watcher, receipt := r.withAnchors(c.base)
			id, began := receipt.Transfer.ID(watcher.Genesis().ChainID()), time.Now()
			require.Equal(r, c.want, must(watcher.Receipt(r.minute(), id, "")).Status(), name)
			require.LessOrEqual(r, time.Since(began), time.Second, name)
			_, err := watcher.Receipt(r.minute(), id, client.Final)
			require.Equal(r, c.want == api.Final, err == nil, name)
			r.payEach(shop, 5)
			for _, err := range r.withBase(c.base, r.anchoring(0)).Incoming(r.minute(), shop, client.Cursor{}, client.Final) {
				require.Equal(r, c.want == api.Final, err == nil, "%s: %v", name, err)
				break
			}
		})
	}
}

func TestABaseNodeThatIsDownTakesNoStatusBack(t *testing.T) {
	onPaper(t, func(r *rig) {
		var down atomic.Bool
		watcher, receipt := r.withAnchors(func(context.Context) (bool, error) {
			if down.Load() {
				return false, errors.New("the base node is down")
			}
			return true, nil
		})
		config := watcher.Config()
		config.HTTP = &http.Client{Transport: sharedTrick{r.Network, func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			w.Header().Set(api.SeenHeader, fmt.Sprintf("%016x-ff", receipt.Header.Height))
			if request.Method == http.MethodPost {
				eachResult(api.Result{Status: api.Confirmed})(w, request)
			} else {
				clienttest.Reply(w, api.Receipt{Receipt: toHex(receipt)})
			}
			return true
		}}}
		watcher = must(client.New(config))
		require.Equal(r, client.Final, must(watcher.Check(r.minute(), receipt.Transfer)).Status)
		config.Height = receipt.Header.Height
		down.Store(true)
		require.Equal(r, client.Final, must(watcher.Check(r.minute(), receipt.Transfer)).Status)
		c := must(client.New(config)) // restarted, with no cache
		_, err := c.Check(r.minute(), receipt.Transfer)
		require.ErrorContains(r, err, "the base node is down")
		require.True(r, r.submit(c, receipt.Transfer).Paid(), "a payment needs no base node")
		time.AfterFunc(10*time.Second, func() { down.Store(false) })
		require.Equal(r, client.Final, must(c.Check(r.minute(), receipt.Transfer)).Status)
	})
}

func TestABaseNodeThatCannotAnswerDeniesNoBlock(t *testing.T) {
	for failure, denies := range map[string]bool{
		`{"code":-28}`: false, `{"code":-32603}`: false, `{"code":503}`: false, `"it is down"`: false,
		`{"code":-32603,"message":"block 01 is not in the main chain"}`: true,
	} {
		onPaper(t, func(r *rig) {
			node := r.Gateway(clienttest.Saying(map[string]any{"": json.RawMessage(`{"result":null,"error":` + failure + `}`)}))
			_, err := client.BaseNode{URL: node.URL, HTTP: r.HTTP()}.Holds(r.minute(), ledger.Hash{1})
			require.Equal(r, denies, err == nil, failure)
		})
	}
}
