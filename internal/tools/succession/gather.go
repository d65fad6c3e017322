package succession

import (
	"context"
	"crypto/ed25519"
	"sync"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// dial connects to members under a key that is thrown away.
func dial(chainID ledger.Hash, sockets peer.Sockets, members []peer.Member, listener answers) (*peer.Mesh, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	mesh, err := peer.Listen(peer.Config{ChainID: chainID, Key: key, Sockets: sockets}, listener)
	if err == nil {
		mesh.Want(members)
	}
	return mesh, err
}

// Gather asks the present signers for the approvals that the tally lacks, until a quorum has approved or ctx ends.
// A signer that gives a false one is asked no more.
func (t *Tally) Gather(ctx context.Context) error {
	p := t.proposal
	if t.isQuorum() {
		return nil
	}
	var members []peer.Member
	for i, signer := range p.Current.Signers {
		if next, stays := p.Next.Index(signer.Key); stays { // the proposal may say that it has moved
			signer = p.Next.Signers[next]
		}
		if !t.signers.Has(i) {
			members = append(members, peer.Member{Key: signer.Key, Address: signer.Address})
		}
	}
	mesh, err := dial(p.chainID, p.Sockets, members, answers{})
	if err != nil {
		return err
	}
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	hash := p.Hash()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, m := range members {
		asking.Go(func() {
			var text []byte
			for len(text) == 0 && wait.For(ctx, askEvery) {
				text, _ = rollcall.AskApproval(ctx, mesh, m.Key, hash) // the tally names those that never answer
			}
			approval, err := ParseApproval(text)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && t.Add(approval) == nil && t.isQuorum() {
				enough()
			}
		})
	}
	asking.Wait()
	return mesh.Close()
}
