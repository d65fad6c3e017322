package succession

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	askEvery = 250 * time.Millisecond
	// maxLagBlocks is how far behind a signer may be and still count as following.
	maxLagBlocks = 3
)

// A Roll says which signers of a set are running and following the chain.
type Roll struct {
	set       *ledger.SignerSet
	following ledger.Bitmap
	Notes     []string // on each signer, for people
}

// CallRoll asks each signer of a set, at its address, how far it has got, as a
// node does when it starts. It returns when all have reached height, or ctx ends.
func CallRoll(ctx context.Context, chainID ledger.Hash, set *ledger.SignerSet, height uint64) (*Roll, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	listener := answers{set: set, heard: make(chan answer, len(set.Signers))}
	rand.Read(listener.nonce[:])
	mesh, err := peer.Listen(peer.Config{ChainID: chainID, Key: key}, listener)
	if err != nil {
		return nil, err
	}
	roll := &Roll{set: set, following: ledger.NewBitmap(len(set.Signers))}
	var members []peer.Member
	for _, signer := range set.Signers {
		members, roll.Notes = append(members, peer.Member{Key: signer.Key, Address: signer.Address}), append(roll.Notes, "no answer")
	}
	mesh.Want(members)
	query, ticker := tenure.Encode(&tenure.Query{Nonce: listener.nonce}), time.NewTicker(askEvery)
	defer ticker.Stop()
	for ctx.Err() == nil && set.Weight(roll.following) < set.Total() {
		select {
		case a := <-listener.heard:
			roll.note(a, height)
		case <-ticker.C:
			for i, signer := range set.Signers {
				if !roll.following.Has(i) {
					mesh.Send(signer.Key, peer.Votes, query)
				}
			}
		case <-ctx.Done():
		}
	}
	return roll, mesh.Close()
}

func (r *Roll) note(a answer, height uint64) {
	if r.Notes[a.signer] = fmt.Sprintf("behind, at block %d", a.height); a.height+maxLagBlocks >= height {
		r.following.Set(a.signer)
	}
	if r.following.Has(a.signer) {
		r.Notes[a.signer] = "following"
	}
}

// Share says how much of the set's weight is following.
func (r *Roll) Share() string { return percent(r.set.Weight(r.following), r.set) }

// Err is nil if those who follow are a quorum. Nobody but a set itself can
// replace it, so a switch to one that never signs stops the chain for good.
func (r *Roll) Err() error {
	if r.set.IsQuorum(r.set.Weight(r.following)) {
		return nil
	}
	return fmt.Errorf("%s of signer set %d is following the chain, and no block would be signed until 70%% is; not following are %s",
		r.Share(), r.set.Epoch, absent(r.set, r.following))
}

type answer struct {
	signer int
	height uint64
}

// answers is a peer.Handler that wants nothing but replies to one nonce.
type answers struct {
	set   *ledger.SignerSet
	nonce ledger.Hash
	heard chan answer
}

func (answers) Up(ledger.Key)   {}
func (answers) Down(ledger.Key) {}

func (answers) Serve(context.Context, ledger.Key, []byte) ([]byte, error) {
	return nil, errors.New("this is not a node")
}

func (h answers) Receive(from ledger.Key, frame []byte) {
	message, _ := tenure.Decode(frame) // most frames are of no interest
	signer, member := h.set.Index(from)
	if a, ok := message.(*tenure.Answer); ok && member && a.Nonce == h.nonce {
		select {
		case h.heard <- answer{signer, a.Status.Tip.Height}:
		default: // it is asked again
		}
	}
}
