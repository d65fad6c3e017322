package wallets_test

import (
	"context"
	"encoding/hex"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A fullBase is a base node that has every block that it is asked about.
type fullBase struct{}

func (fullBase) Holds(context.Context, ledger.Hash) (bool, error) { return true, nil }

// buryingAnchors gives each receipt an anchor of its own block, at the final depth.
func buryingAnchors(genesis *ledger.Genesis) clienttest.Trick {
	return clienttest.Editing("/receipt", func(reply *api.Receipt) {
		receipt, bits := must(ledger.ParseReceipt(must(hex.DecodeString(reply.Receipt)))), genesis.Base.EasiestBits
		anchor := ledger.Anchor{Height: receipt.Header.Height, Hash: receipt.Header.Hash(), Certificate: receipt.Certificate}
		s := &ledger.Settlement{Transaction: ledgertest.Carrier(anchor.Op(), nil), Position: 1, BaseTip: genesis.Base.Header.Hash()}
		root, path := ledger.BaseMerkle([]ledger.Hash{{1}, ledger.BaseHash(s.Transaction)}, 1)
		for range ledger.FinalDepth {
			header := ledger.NewBaseHeader(s.BaseTip, root, genesis.Base.Header.Time(), bits)
			for nonce := uint32(0); header.CheckWork(bits) != nil; nonce++ {
				header.SetNonce(nonce)
			}
			s.BaseHeaders, s.BaseTip = append(s.BaseHeaders, header), header.Hash()
		}
		s.Path, receipt.Settlement = path, s
		reply.Receipt = hex.EncodeToString(receipt.Bytes())
	})
}

// The base chain takes any anchor, so a rival's is buried as deep as the one that came first.
func TestARivalOfAFinalBlockIsNotFinalThoughItsAnchorIsBuried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		network := clienttest.New(nil)
		network.Seal()
		fork, shown, chainID := network.Fork(1), network, network.Genesis.ChainID()
		gateway := network.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if !buryingAnchors(network.Genesis)(w, request, shown) {
				shown.ServeHTTP(w, request)
			}
			return true
		})
		c := must(client.New(client.Config{Gateways: []string{gateway.URL}, Genesis: network.Genesis, HTTP: network.HTTP(), Base: fullBase{}}))
		isFinal := func(to ledger.Key) bool {
			transfer := ledger.Payment{To: to, Amount: 250}.Sign(chainID, ledger.DevKey(0))
			shown.Seal(transfer)
			receipt, err := c.Receipt(ctx, transfer.ID(chainID), "")
			return err == nil && receipt.Status() == api.Final
		}
		require.True(t, isFinal(dev(1)))
		synctest.Wait()
		shown = fork
		require.False(t, isFinal(dev(2)), "the rival passed for final")
	})
}
