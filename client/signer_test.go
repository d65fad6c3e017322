package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// A module keeps its key to itself, and can be made to fail.
type module struct {
	crypto.Signer
	unplugged, faulty bool
}

func (m *module) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if m.unplugged {
		return nil, errors.New("unplugged")
	}
	if m.faulty {
		message = message[1:]
	}
	return m.Signer.Sign(random, message, options)
}

func TestASignerThatFailsCostsNoNonceOrRef(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, devnet.Options{}))
	signer := &module{Signer: ledger.DevKey(0), unplugged: true}
	wallet, payment := r.honest.NewWallet(signer, nil), client.Payment{Ref: "rent", To: r.stranger(), Amount: 5}
	_, err := wallet.Send(r.ctx, payment, client.Options{})
	require.ErrorContains(t, err, "unplugged")
	signer.unplugged, signer.faulty = false, true
	_, err = wallet.Send(r.ctx, payment, client.Options{})
	require.ErrorContains(t, err, "does not match")
	signer.faulty = false
	r.holds(wallet.Key(), r.opening()-5, 1, must(wallet.Send(r.ctx, payment, client.Options{})))

	_, err = r.honest.NewWallet(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), nil).Send(r.ctx, payment, client.Options{})
	require.ErrorContains(t, err, "ed25519")
}
