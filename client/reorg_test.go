package client_test

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// viewsOf returns a header file and a base node that have these blocks as their heaviest fork.
func (r *rig) viewsOf(fork []ledger.BaseHeader) []ledger.BaseChain {
	var file []byte
	results := map[ledger.Hash]map[string]any{}
	for i, h := range fork {
		file = append(file, h[:]...)
		results[h.Hash()] = map[string]any{"confirmations": len(fork) - i, "time": h.Time().Unix(), "previousblockhash": h.Parent().Reversed()}
		if i > 0 {
			results[h.Parent()]["nextblockhash"] = h.Hash().Reversed()
		}
	}
	node := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		var call struct{ Params [1]ledger.Hash }
		must(0, json.NewDecoder(request.Body).Decode(&call))
		result, held := results[call.Params[0].Reversed()]
		if !held {
			result = map[string]any{"confirmations": -1}
		}
		clienttest.Reply(w, map[string]any{"result": result})
		return true
	})
	return []ledger.BaseChain{must(ledger.ParseHeaderFile(file)), client.BaseNode{URL: node.URL, HTTP: r.HTTP()}}
}

func TestASavedReceiptOutlastsAReorgAboveItsAnchor(t *testing.T) {
	var all vectors
	must(0, json.Unmarshal(must(os.ReadFile(vectorsFile)), &all))
	vector := all.Proofs[slices.IndexFunc(all.Proofs, func(p proofVector) bool {
		return p.Name == "final on the base chain before the retirement that it shows"
	})]
	saved, verifier := must(ledger.ParseReceipt(vector.Proof)), ledger.NewVerifier(must(ledger.ParseGenesis(all.Genesis)))
	reorg := func(kept int, later time.Duration) []ledger.BaseHeader {
		fork := slices.Clone(saved.Settlement.BaseHeaders)
		parent := fork[kept].Parent()
		for i := kept; i < len(fork); i++ {
			fork[i] = ledger.NewBaseHeader(parent, ledger.Hash{9}, fork[i].Time().Add(later), 0)
			parent = fork[i].Hash()
		}
		return fork
	}
	onPaper(t, func(r *rig) {
		for kept := 1; kept < ledger.FinalDepth; kept++ {
			fork := reorg(kept, 0)
			for i, base := range r.viewsOf(fork) {
				proven, err := verifier.SavedReceipt(r.minute(), saved, base)
				require.NoError(r, err)
				require.NoError(r, proven.CheckBase(r.minute(), base))
				require.Equal(r, []any{"final", fork[5].Hash(), ""}, []any{proven.Status(), proven.DeepAt, proven.Unproven()})
				require.NoError(r, proven.CheckBase(r.minute(), r.viewsOf(fork[:5])[i]))
				require.Equal(r, "anchored", proven.Status())
			}
		}
		for name, fork := range map[string][]ledger.BaseHeader{
			"its anchor is orphaned": reorg(0, 0), "it is five deep": reorg(3, 0)[:5], "it was buried after the retirement": reorg(3, 24*time.Hour),
		} {
			for _, base := range r.viewsOf(fork) {
				_, err := verifier.SavedReceipt(r.minute(), saved, base)
				require.ErrorIs(r, err, ledger.ErrRetired, name)
			}
		}
	})
}
