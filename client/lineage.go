package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A SignerCache keeps, across restarts, the changes of signers that a client has checked. The client then neither
// fetches nor checks them again, and goes on refusing the keys that it has seen retire. Whoever can write to the
// cache can make the client believe anything, so guard it as you do the genesis.
//
// All in it can be learnt again, so a client carries on without a cache that fails or is damaged. Clients may share
// one: each reads it again before it saves, and never replaces what another has learnt with less.
type SignerCache interface {
	Load() ([]byte, error)
	Save([]byte) error
}

// A SignerFile is the path of a SignerCache on disk.
type SignerFile string

// Load implements SignerCache.
func (f SignerFile) Load() ([]byte, error) { return os.ReadFile(string(f)) }

// Save implements SignerCache. A crash leaves the old file or the new.
func (f SignerFile) Save(data []byte) error {
	folder := filepath.Dir(string(f))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(folder, filepath.Base(string(f))+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), string(f))
}

// Final implements FinalCache.
func (f SignerFile) Final() SignerCache { return f + ".final" }

// Lock keeps processes that read the file and then replace it from doing so in the wrong order. It gives up after a second,
// since one that is frozen must not hold up the others.
func (f SignerFile) Lock() (unlock func()) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	lock := flock.New(string(f) + ".lock")
	_, _ = lock.TryLockContext(ctx, 5*time.Millisecond)
	return func() { _ = lock.Close() }
}

// NewVerifier returns the verifier that a client with this config starts with. It needs no gateway, so it
// also checks saved proofs offline.
func (config Config) NewVerifier() (*ledger.Verifier, error) {
	if config.Verifier != nil {
		return config.Verifier, nil
	}
	cache := config.SignerCache
	if cache == nil {
		return config.restore(nil)
	}
	saved, _ := cache.Load() // see SignerCache
	verifier, err := config.restore(saved)
	if err != nil {
		return nil, err
	}
	verifier.Save = func(knowledge []byte) {
		if saved, _ := cache.Load(); config.supersedes(knowledge, saved) {
			_ = cache.Save(knowledge)
		}
	}
	return verifier, nil
}

// restore returns a verifier that knows the trusted signers, and as much of some saved knowledge as it can use.
func (config Config) restore(saved []byte) (*ledger.Verifier, error) {
	verifier := ledger.NewVerifier(config.Genesis)
	if config.TrustedSigners != nil {
		if err := verifier.Trust(config.TrustedSigners); err != nil {
			return nil, fmt.Errorf("the trusted signers: %w", err)
		}
	}
	_ = verifier.Restore(saved)
	return verifier, nil
}

// supersedes reports whether some knowledge may replace what is saved: it has a conflict, or all that is saved.
// Otherwise a client that started before a switch could make later ones forget it.
func (config Config) supersedes(knowledge, saved []byte) bool {
	ours, _ := config.restore(knowledge) // NewVerifier has checked the trusted signers
	theirs, _ := config.restore(saved)
	known := ours.Lineage()
	return ours.Err() != nil || theirs.Err() == nil && known[:min(len(known), len(theirs.Lineage()))].ID() == theirs.KnownSigners()
}

// Verifier returns what checks the client's proofs, and knows all that they have shown. Use it for saved
// proofs too.
func (c *Client) Verifier() *ledger.Verifier { return c.verifier }

// proving marks a request whose reply is a proof.
func (c *Client) proving(r request) request {
	r.proves = true
	return r.withKnownSigners()
}

// withKnownSigners has a request's proof leave out the changes of signers that the client knows when it is sent.
func (r request) withKnownSigners() request {
	r.carriesSwitches = true
	return r
}

var lineagePage = request{path: "/v1/lineage", tokenless: true}.withKnownSigners().allowingStale()

// fetchLineage learns a gateway's changes of signers page by page. It goes on only after a whole page that is new and true,
// so a liar can keep it no longer than a slow link would. What it has learnt stays, even if it fails.
func (c *Client) fetchLineage(ctx context.Context, gateway string) error {
	r := c.doubled(lineagePage, 2) // for a link of 1.5 Mbit/s
	for {
		before := len(c.verifier.Lineage())
		var reply api.Lineage
		if _, err := c.exchange(ctx, gateway, r, &reply); err != nil {
			return err
		}
		page, err := fromHex(reply.Switches, ledger.ParseLineage)
		if err != nil {
			return err
		}
		if err := c.verifier.Learn(page); err != nil || len(c.verifier.Lineage()) < before+api.LineagePage {
			return err
		}
	}
}

// mustStop reports whether a proof has shown something that no other gateway, and no waiting, could mend.
func mustStop(err error) bool {
	return errors.Is(err, ledger.ErrConflict) || errors.Is(err, ledger.ErrUnknownRules)
}

// checkReceipt checks a receipt in hex. Its Proof is whole, whatever the gateway was told to leave out.
func (c *Client) checkReceipt(text string) (*Receipt, error) {
	proof, err := fromHex(text, ledger.ParseReceipt)
	if err != nil {
		return nil, err
	}
	proven, err := c.verifier.Receipt(proof)
	if err != nil {
		return nil, err
	}
	proof.Switches = proven.Switches
	return &Receipt{Proven: proven, Proof: proof, chainID: c.config.Genesis.ChainID()}, nil
}

// checkHeader checks the proof of a header, in hex.
func (c *Client) checkHeader(text string) (*ledger.Header, error) {
	proof, err := fromHex(text, ledger.ParseHeaderProof)
	if err != nil {
		return nil, err
	}
	return &proof.Header, c.verifier.Header(proof)
}
