package client_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

const vectorsFile = "testdata/vectors.json"

var update = flag.Bool("update", false, "write the files of vectors anew")

// vectors are what every client must agree on. sdk/typescript/test/vectors.test.ts reads them too.
type vectors struct {
	Genesis      json.RawMessage  `json:"genesis"`
	ChainID      ledger.Hash      `json:"chain_id"`
	Keys         []keyVector      `json:"keys"`
	BadAddresses []string         `json:"bad_addresses"`
	Payments     []paymentVector  `json:"payments"`
	Transfers    []transferVector `json:"transfers"`
	Tokens       [][3]string      `json:"tokens"` // two tokens, and the one to keep
	Proofs       []proofVector    `json:"proofs"`
	Bundles      []bundleVector   `json:"bundles"`
	// These are a verifier's, once it has seen the proof "after two switches".
	KnownSigners string          `json:"known_signers"`
	Knowledge    hexBytes        `json:"knowledge"`
	Carriers     []carrierVector `json:"carriers"`
}

// A carrierVector holds every client to the nodes' reading of all base transactions near this one.
type carrierVector struct {
	Transaction hexBytes `json:"transaction"`
	// Readings is the SHA-256 of what is read as each byte in turn takes each value: the hash, the
	// bitmap and the signature of an anchor, or else one zero byte.
	Readings ledger.Hash `json:"readings"`
}

type keyVector struct {
	Dev     uint64     `json:"dev"`
	Seed    hexBytes   `json:"seed"`
	Key     ledger.Key `json:"key"`
	Address string     `json:"address"`
}

type paymentVector struct {
	From       uint64      `json:"from_dev"`
	To         ledger.Key  `json:"to"`
	Amount     uint64      `json:"amount,string"`
	Fee        uint64      `json:"fee,string"`
	Nonce      uint64      `json:"nonce"`
	ValidUntil uint64      `json:"valid_until"`
	Memo       hexBytes    `json:"memo"`
	Tag        hexBytes    `json:"tag"`
	Transfer   hexBytes    `json:"transfer"`
	ID         ledger.Hash `json:"id"`
}

func (p paymentVector) sign(chainID ledger.Hash) ledger.Transfer {
	return ledger.Payment{To: p.To, Amount: p.Amount, Fee: p.Fee, Nonce: p.Nonce, ValidUntil: p.ValidUntil, Memo: p.Memo, Tag: p.Tag}.Sign(chainID, ledger.DevKey(p.From))
}

type transferVector struct {
	Name     string   `json:"name"`
	Transfer hexBytes `json:"transfer"`
	Verdict  string   `json:"verdict"` // valid, malformed or bad_signature
}

// A proofVector is a receipt, or else a balance proof for Account.
type proofVector struct {
	Name    string      `json:"name"`
	After   string      `json:"after,omitempty"` // the name of a proof that the same verifier is shown first
	Account ledger.Key  `json:"account,omitzero"`
	Trusted ledger.Hash `json:"trusted,omitzero"` // the one base block that the verifier trusts
	Proof   hexBytes    `json:"proof"`
	Proves  *facts      `json:"proves"`            // null if it must fail
	Verdict string      `json:"verdict,omitempty"` // of one that fails and is not simply false
}

type bundleVector struct {
	Name     string     `json:"name"`
	Bundle   hexBytes   `json:"bundle"`
	Receipts []hexBytes `json:"receipts"` // that it stands for; null if it must fail
}

// open returns the receipts in a bundle, or nil.
func (b bundleVector) open(verifier *ledger.Verifier) (receipts []hexBytes) {
	bundle, err := ledger.ParseBundle(b.Bundle)
	if err != nil {
		return nil
	}
	blocks, _ := verifier.Bundle(bundle)
	for _, receipt := range slices.Concat(blocks...) {
		receipts = append(receipts, receipt.Proof.Bytes())
	}
	return receipts
}

type facts struct {
	Height     uint64      `json:"height"`
	ID         ledger.Hash `json:"id,omitzero"`
	TimeMs     int64       `json:"time_ms,omitempty"`
	BlockHash  ledger.Hash `json:"block_hash,omitzero"`
	Status     string      `json:"status,omitempty"`
	Generation uint64      `json:"generation,omitempty"`
	Weight     uint64      `json:"weight,omitempty"`
	Depth      uint64      `json:"depth,omitempty"`
	Balance    uint64      `json:"balance,string,omitempty"`
	Nonce      uint64      `json:"nonce,omitempty"`
}

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// check returns what a proof proves.
func (p proofVector) check(verifier *ledger.Verifier) (*facts, error) {
	if p.Account != (ledger.Key{}) {
		proof, err := ledger.ParseBalanceProof(p.Proof)
		if err != nil {
			return nil, err
		}
		balance, nonce, err := verifier.Balance(proof, p.Account)
		if err != nil {
			return nil, err
		}
		return &facts{Height: proof.Header.Height, Balance: balance, Nonce: nonce}, nil
	}
	receipt, err := ledger.ParseReceipt(p.Proof)
	if err != nil {
		return nil, err
	}
	trusted := ledger.Checkpoints{p.Trusted: true}
	r, err := verifier.SavedReceipt(context.Background(), receipt, trusted)
	if err != nil {
		return nil, err
	}
	if err := r.CheckBase(context.Background(), trusted); err != nil {
		return nil, err
	}
	return &facts{
		Height: r.Height, ID: r.ID, TimeMs: r.Time.UnixMilli(), BlockHash: r.BlockHash, Status: r.Status(),
		Generation: r.Signers.Generation, Weight: r.Weight, Depth: r.Depth,
	}, nil
}

// requireSaved returns a file of vectors, which must hold those that this program makes.
func requireSaved(t *testing.T, path string, vectors any) []byte {
	made, err := json.MarshalIndent(vectors, "", " ")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(path, append(made, '\n'), 0o644))
	}
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(made, bytes.TrimSpace(data)), "a format has changed; if that is meant, run `go test ./client -run VectorsPass$ -update`")
	return data
}

func checkTransfers(t *testing.T, chainID ledger.Hash, transfers []transferVector) {
	for _, x := range transfers {
		verdict := "valid"
		if transfer, err := ledger.ParseTransfer(x.Transfer); err != nil {
			verdict = "malformed"
		} else if !transfer.Verify(chainID) {
			verdict = "bad_signature"
		}
		require.Equal(t, x.Verdict, verdict, x.Name)
	}
}

func TestTheSharedVectorsPass(t *testing.T) {
	data := requireSaved(t, vectorsFile, makeVectors(t))
	var v vectors
	require.NoError(t, json.Unmarshal(data, &v))
	genesis, err := ledger.ParseGenesis(v.Genesis)
	require.NoError(t, err)
	require.Equal(t, v.ChainID, genesis.ChainID())
	for _, k := range v.Keys {
		key, err := ledger.ParseAddress(k.Address)
		require.NoError(t, err)
		require.Equal(t, k.Key, key)
	}
	for _, address := range v.BadAddresses {
		_, err := ledger.ParseAddress(address)
		require.Error(t, err, address)
	}
	checkTransfers(t, v.ChainID, v.Transfers)
	for _, tokens := range v.Tokens {
		require.Equal(t, tokens[2], api.Newer(tokens[0], tokens[1]))
		require.Equal(t, tokens[2], api.Newer(tokens[1], tokens[0]))
	}
	for _, b := range v.Bundles {
		require.Equal(t, b.Receipts, b.open(ledger.NewVerifier(genesis)), b.Name)
	}
	byName := map[string]proofVector{}
	for _, p := range v.Proofs {
		verifier := ledger.NewVerifier(genesis)
		byName[p.Name] = p
		if p.After != "" {
			_, err := byName[p.After].check(verifier)
			require.NoError(t, err, p.Name)
		}
		proves, err := p.check(verifier)
		require.Equal(t, p.Proves, proves, "%s: %v", p.Name, err)
		for verdict, is := range map[string]error{"retired": ledger.ErrRetired, "conflict": ledger.ErrConflict, "unknown_rules": ledger.ErrUnknownRules} {
			require.Equal(t, p.Verdict == verdict, errors.Is(err, is), "%s: %v", p.Name, err)
		}
	}
}
