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
	block := ledger.BundledBlock{
		Transfers: []ledger.Placed{{Position: receipt.Position, Transfer: receipt.Transfer}},
		Header:    receipt.Header, Certificate: receipt.Certificate, Settlement: receipt.Settlement,
	}
	// A bundle has the path's hashes from left to right, and the path has them from the smallest subtree up.
	subtrees := ledger.OtherSubtrees(int(block.Header.Count), block.Transfers)
	distance := func(s [2]int) int { return max(s[1]-1-int(receipt.Position), int(receipt.Position)-s[0]) }
	upward := slices.SortedFunc(slices.Values(subtrees), func(a, b [2]int) int { return distance(a) - distance(b) })
	for _, subtree := range subtrees {
		block.Hashes = append(block.Hashes, receipt.Path[slices.Index(upward, subtree)])
	}
	config := r.config(r.saying(map[string]any{
		"/receipt": api.Receipt{Receipt: text}, "/receipts": api.Bundle{Bundle: toHex(&ledger.Bundle{Blocks: []ledger.BundledBlock{block}})},
	}))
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
			for _, err := range watcher.Incoming(r.minute(), receipt.Transfer.To(), client.Cursor{}, client.Final) {
				require.Equal(r, c.want == api.Final, err == nil, "%s: %v", name, err)
				break
			}
		})
	}
}
