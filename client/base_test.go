package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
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
