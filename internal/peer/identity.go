package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/tallyport/quillway/ledger"
)

// An identity proves this node's key and chain to others, and checks theirs.
type identity struct {
	key       ledger.Key
	private   ed25519.PrivateKey
	versions  versions
	passLabel string
	tls       *tls.Config // its ALPN names put the chain id under both sides' signatures
	exchange  []byte      // the node key as an X25519 scalar
}

func newIdentity(config Config) (*identity, error) {
	private, speaks := config.Key, cmp.Or(config.versions, spoken)
	if len(private) != ed25519.PrivateKeySize {
		return nil, errors.New("the node key is not an ed25519 private key")
	}
	// The certificate only carries the key and the card: nobody looks at its dates or issuer.
	own := card{release: config.Release, oldest: speaks.oldest}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: own.String()}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, fmt.Errorf("make a TLS certificate from the node key: %w", err)
	}
	return &identity{
		key:       ledger.KeyOf(private),
		private:   private,
		versions:  speaks,
		passLabel: protocolName(passVersion, config.ChainID),
		exchange:  x25519.EdPrivateKeyToX25519(voi.PrivateKey(private)),
		tls: &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
			NextProtos:                  speaks.names(config.ChainID),
			CurvePreferences:            []tls.CurveID{tls.X25519},
			ClientAuth:                  tls.RequireAnyClientCert,
			InsecureSkipVerify:          true, // TLS proves that the peer holds its key; secure checks which key
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true,
		},
	}, nil
}

// secure runs the TLS handshake, and succeeds only if the other end holds the key want and is on
// this chain, with a version in common.
func (id *identity) secure(ctx context.Context, conn *tls.Conn, want ledger.Key) error {
	if err := conn.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake (do both nodes have the same genesis?): %w", err)
	}
	state := conn.ConnectionState()
	if !slices.Contains(id.tls.NextProtos, state.NegotiatedProtocol) {
		return errors.New("the peer did not name this chain")
	}
	got, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok || ledger.Key(got) != want {
		return errors.New("the peer holds another key than expected; check its address")
	}
	// TLS accepts a key of small order, for which anyone can sign. One of them is the zero key, which stands for nobody.
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&want))
	if err != nil || point.IsSmallOrder() {
		return errors.New("anyone can sign for the peer's key")
	}
	return id.checkVersion(state)
}

// A pass is shown before TLS begins, so that a listener can tell a member from a non-member without
// spending anything. Only the two nodes can compute it. It buys a place in the members' queue for a
// handshake and proves nothing more.
type pass [16]byte

// passes are what this node shows to another, and what that one shows to it.
type passes struct{ ours, theirs pass }

func (id *identity) passes(other ledger.Key) (passes, error) {
	point, ok := x25519.EdPublicKeyToX25519(other[:])
	if !ok {
		return passes{}, errors.New("the key is not a point on the curve")
	}
	secret, err := x25519.X25519(id.exchange, point)
	if err != nil {
		return passes{}, fmt.Errorf("the key has small order: %w", err)
	}
	shownBy := func(key ledger.Key) pass {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(id.passLabel))
		mac.Write(key[:])
		return pass(mac.Sum(nil))
	}
	return passes{ours: shownBy(id.key), theirs: shownBy(other)}, nil
}
