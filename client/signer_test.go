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
	onBothPapers(t, func(r *rig) {
		signer := &module{Signer: ledger.DevKey(0), unplugged: true}
		wallet, payment := r.connect(r.honest).NewWallet(signer, r.store()), client.Payment{Ref: "rent", To: shop, Amount: 5}
		_, err := wallet.Send(r.minute(), payment, client.Options{})
		require.ErrorContains(r, err, "unplugged")
		signer.unplugged, signer.faulty = false, true
		_, err = wallet.Send(r.minute(), payment, client.Options{})
		require.ErrorContains(r, err, "does not match")
		signer.faulty = false
		require.Zero(r, r.pays(wallet, payment).Transfer.SignedNonce())

		_, err = r.connect(r.honest).NewWallet(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), nil).Send(r.minute(), payment, client.Options{})
		require.ErrorContains(r, err, "ed25519")
	})
}
