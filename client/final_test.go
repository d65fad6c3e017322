package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// A shownFinal is a client that has proven a transfer final, with a base node whose answers can be changed.
type shownFinal struct {
	*client.Client
	transfer  ledger.Transfer
	height    uint64
	old, down atomic.Bool // the base node has none of the anchor's blocks; it does not answer
}

func (r *rig) showFinal() *shownFinal {
	s := new(shownFinal)
	watcher, receipt := r.withAnchors(func(context.Context) (bool, error) {
		if s.down.Load() {
			return false, errors.New("the base node is down")
		}
		return !s.old.Load(), nil
	})
	bare := ledger.BundledBlock{Header: receipt.Header, Certificate: receipt.Certificate}
	bare.Hashes = []ledger.Hash{receipt.Path[1], receipt.Path[0], receipt.Path[2]} // from left to right, for the third of five
	bare.Transfers = []ledger.Placed{{Position: receipt.Position, Transfer: receipt.Transfer}}
	config := watcher.Config()
	config.HTTP = &http.Client{Transport: sharedTrick{r.Network, func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		w.Header().Set(api.SeenHeader, fmt.Sprintf("%016x-ff", receipt.Header.Height))
		if request.Method == http.MethodPost { // as a gateway does, it attaches a proof that has no anchor
			bundle := &ledger.Bundle{Blocks: []ledger.BundledBlock{bare}, Switches: receipt.Switches}
			clienttest.Reply(w, api.BatchReply{Results: []api.Result{{Status: api.Confirmed}}, Bundle: toHex(bundle)})
		} else {
			clienttest.Reply(w, api.Receipt{Receipt: toHex(receipt)})
		}
		return true
	}}}
	s.Client, s.transfer, s.height = must(client.New(config)), receipt.Transfer, receipt.Header.Height
	require.Equal(r, client.Final, must(s.Check(r.minute(), s.transfer)).Status)
	return s
}

// restarted returns a new client that has saved its token and height, and has no cache.
func (s *shownFinal) restarted() *client.Client {
	config := s.Config()
	config.Token, config.Height = s.Token(), s.height
	return must(client.New(config))
}

func TestATransferThatIsSentAgainIsStillFinal(t *testing.T) {
	onPaper(t, func(r *rig) {
		s := r.showFinal()
		require.Equal(r, client.Final, r.submit(s.Client, s.transfer).Status)
		require.Equal(r, client.Final, r.submit(s.restarted(), s.transfer).Status)

		s.down.Store(true)
		began := time.Now()
		require.Equal(r, client.Final, r.submit(s.Client, s.transfer).Status)
		require.Equal(r, client.Pending, r.submit(s.restarted(), s.transfer).Status, "it was called less than final")
		require.Less(r, time.Since(began), 5*time.Second)
	})
}

func TestANewPaymentWaitsForNoStatusWhateverATokenSays(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		config := r.config(r.honest)
		config.Base, config.Token = baseFunc(holdsAll), "00000000ffffffff-ff"
		r.pays(must(client.New(config)).NewWallet(ledger.DevKey(0), nil), five)
		for _, heard := range r.honest.Heard() {
			require.NotContains(r, heard.URL.Path, "/receipt")
		}
	})
}

func TestABaseNodeOnAnOldDiskTakesNoFinalBack(t *testing.T) {
	onPaper(t, func(r *rig) {
		s := r.showFinal()
		s.old.Store(true)
		require.Equal(r, client.Final, must(s.Check(r.minute(), s.transfer)).Status)
		require.Equal(r, client.Final, r.submit(s.Client, s.transfer).Status)
	})
}

// finalReceipts puts a final anchor of its own block into every receipt.
func (r *rig) finalReceipts() clienttest.Trick {
	return clienttest.Editing("/receipt", func(reply *api.Receipt) {
		receipt := must(fromHex(reply.Receipt, ledger.ParseReceipt))
		signed := ledger.Signed{Head: ledger.Head{Header: receipt.Header}, Certificate: receipt.Certificate}
		receipt.Settlement = new(ledger.Settlement)
		(&paperChain{genesis: r.Genesis}).bury(receipt.Settlement, signed.Anchor(), 6, r.Genesis.Base.EasiestBits)
		reply.Receipt = toHex(receipt)
	})
}

// savedFinal seals three transfers in a block each, and has a client with a cache prove the last one final.
func (r *rig) savedFinal() (config client.Config, transfers []ledger.Transfer) {
	for nonce := range uint64(3) {
		transfers = append(transfers, r.paying(0, nonce))
		r.Seal(transfers[nonce])
	}
	config = r.config(r.Gateway(r.finalReceipts()))
	config.Base, config.SignerCache = baseFunc(holdsAll), client.SignerFile(filepath.Join(r.TempDir(), "signers"))
	late := must(client.New(config))
	require.Equal(r, client.Final, must(must(client.New(config)).Check(r.minute(), transfers[2])).Status)
	must(late.Check(r.minute(), transfers[0])) // it must not replace the saved block with a lower one
	config.Base = nil
	return config, transfers
}

func TestTheSavedFinalBlockKeepsEveryEarlierTransferFinal(t *testing.T) {
	for name, base := range map[string]ledger.BaseChain{
		"none":     nil,
		"old disk": ledger.Checkpoints{},
		"fails":    baseFunc(func(context.Context) (bool, error) { return false, errors.New("down") }),
		"hangs":    baseFunc(func(ctx context.Context) (bool, error) { <-ctx.Done(); return false, ctx.Err() }),
	} {
		onBothPapers(t, func(r *rig) {
			config, transfers := r.savedFinal()
			config.Base = base
			r.Age(0, 1, 1) // a change of signers takes nothing back either
			began, options := time.Now(), client.Options{}
			if base != nil {
				options.Wait = client.Final
			}
			for _, o := range must(must(client.New(config)).Submit(r.minute(), transfers, options)) {
				require.Equal(r, client.Final, o.Status, name)
			}
			require.Less(r, time.Since(began), 2*time.Second, name)
			c := must(client.New(config))
			require.Equal(r, api.Final, must(c.Receipt(r.minute(), transfers[0].ID(r.Genesis.ChainID()), "")).Status(), name)
			require.Equal(r, client.Final, must(c.NewWallet(ledger.DevKey(0), nil).Cancel(r.minute(), transfers[1])).Status, name)
			require.Equal(r, client.Confirmed, r.submit(c, r.paying(0, 3)).Status, name)
		})
	}
}

func TestARivalOfAFinalBlockIsNeitherFinalNorPaid(t *testing.T) {
	for _, parent := range []uint64{1, 2} {
		onPaper(t, func(r *rig) {
			config, _ := r.savedFinal()
			fork, rival := r.Fork(parent), r.paying(1, 0)
			fork.Seal(rival)
			fork.Seal()
			config.Gateways = []string{r.showing(fork).URL}
			outcome := r.submit(must(client.New(config)), rival)
			require.Equal(r, client.Pending, outcome.Status)
			require.Contains(r, outcome.Reason, "which is final")
		})
	}
}

func TestAGatewayCannotTakeFinalBackByLeavingOutTheAnchor(t *testing.T) {
	onPaper(t, func(r *rig) {
		config, transfers := r.savedFinal()
		config.Gateways = append([]string{r.honest.URL}, config.Gateways...) // the first gives no anchors
		receipt := must(must(client.New(config)).Receipt(r.minute(), transfers[0].ID(r.Genesis.ChainID()), ""))
		require.Equal(r, []string{api.Final, api.Final}, []string{receipt.Status(), receipt.Claimed()})
	})
}

func TestADamagedFinalBlockStopsNothing(t *testing.T) {
	onPaper(t, func(r *rig) {
		config, transfers := r.savedFinal()
		cache := config.SignerCache.(client.FinalCache).Final()
		data := must(cache.Load())
		data[0]++
		require.NoError(r, cache.Save(data))
		require.Equal(r, client.Confirmed, r.submit(must(client.New(config)), transfers[0]).Status)
	})
}

func TestAFinalBlockFromAboveItsSignersRetirementIsForgotten(t *testing.T) {
	onPaper(t, func(r *rig) {
		config, _ := r.savedFinal()
		truth, paid := r.Fork(0), r.paying(1, 0)
		truth.Age(0, 1, 1)
		truth.Seal(paid)
		config.Gateways = []string{r.showing(truth).URL}
		require.Equal(r, client.Confirmed, r.submit(must(client.New(config)), paid).Status)
	})
}
