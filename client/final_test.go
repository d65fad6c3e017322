package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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

// restarted returns a new client that has saved what it was shown.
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
		require.True(r, r.submit(s.Client, s.transfer).Paid())
		require.Less(r, time.Since(began), 5*time.Second)
	})
}

func TestANewPaymentWaitsForNoStatusWhateverATokenSays(t *testing.T) {
	onPaper(t, func(r *rig) {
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
		_, err := s.Check(r.minute(), s.transfer)
		require.ErrorContains(r, err, "let it catch up")
		require.True(r, r.submit(s.Client, s.transfer).Paid(), "a payment needs no base node")
		time.AfterFunc(10*time.Second, func() { s.old.Store(false) })
		require.Equal(r, client.Final, must(s.Check(r.minute(), s.transfer)).Status)
	})
}
