package devnet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A deafPeer ignores all that it is told, and has nothing.
type deafPeer struct{}

func (deafPeer) Up(ledger.Key)                                             {}
func (deafPeer) Down(ledger.Key)                                           {}
func (deafPeer) Receive(ledger.Key, []byte)                                {}
func (deafPeer) Serve(context.Context, ledger.Key, []byte) ([]byte, error) { return nil, nil }

func TestOnlyAnOpenNetworkTellsAStrangerAnAdvertisedAddress(t *testing.T) {
	for _, private := range []bool{false, true} {
		t.Run(fmt.Sprint("private ", private), func(t *testing.T) {
			genesis := devnettest.Start(t, devnet.Options{Private: private, Signers: 1, Producers: 1, Gateways: 1}).Genesis
			signer, producer := genesis.Signers.Signers[0], genesis.Ranking[0]
			stranger, err := peer.Listen(peer.Config{ChainID: genesis.ChainID(), Key: ledger.DevKey(7)}, deafPeer{})
			require.NoError(t, err)
			defer stranger.Close()
			stranger.Want([]peer.Member{{Key: signer.Key, Address: signer.Address}})
			request := slices.Concat([]byte{frames.CallAddresses, 0, 0, 0, 0, 1}, producer.Key[:])
			var reply []byte
			require.Eventually(t, func() bool {
				reply, err = stranger.Call(t.Context(), signer.Key, request, 1<<10)
				return errors.Is(err, peer.ErrRefused) || bytes.Contains(reply, []byte(producer.Address))
			}, devnettest.Timeout, time.Second/2)
			if private {
				require.ErrorContains(t, err, "this network is private")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
