package offers

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// saveOffersEvery also bounds the writes that a stranger can cause by offering approved switches in turn.
const saveOffersEvery = 500 * time.Millisecond

// savedOffers needs no checksum, since each switch carries its approval.
type savedOffers []ledger.Switch

// Code implements codec.Value.
func (s *savedOffers) Code(c *codec.Codec) { codec.List(c, (*[]ledger.Switch)(s), 2*MaxHeld) }

// Keep keeps the offers through a restart, since a switch may wait for longer than any node runs.
// Other nodes hold them too, so a disk that fails or is full here stops nothing. It also looks out for an approval that an operator leaves.
func (b *Book) Keep(ctx context.Context) error {
	path := b.FS.PathJoin(b.Dir, "changes")
	var saved []*offer
	changes := b.readOffers(path)
	for i := range changes {
		if changes[i].Epoch > b.Chain.Tip().NextEpochNumber()+1 { // it awaits its notice, or damage has set the chain back
			b.holdUntilDue(&changes[i])
			continue
		}
		if b.Offer(&changes[i]) != nil {
			continue // another has cancelled it, or it is damaged
		}
		if o := b.findOffer(changes[i].Statement().Hash); o != nil {
			saved = append(saved, o)
		}
	}
	for running := true; running; {
		running = wait.For(ctx, saveOffersEvery)
		if b.Role == tenure.Signer {
			b.Roll.HoldApproval(b.read(b.FS.PathJoin(b.Dir, rollcall.ApprovalFile)))
		}
		early := b.offerEarly()
		if held := append(b.lookAtOffers(), early...); !slices.Equal(held, saved) && b.writeOffers(path, held) == nil {
			saved = held
		}
	}
	return nil
}

// read returns nothing for a file that it cannot read.
func (b *Book) read(path string) []byte {
	file, err := b.FS.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil
	}
	return data
}

func (b *Book) readOffers(path string) (changes savedOffers) {
	if codec.Decode(b.read(path), &changes) != nil {
		return nil
	}
	return changes
}

func (b *Book) writeOffers(path string, held []*offer) error {
	var changes savedOffers
	for _, o := range held {
		changes = append(changes, *o.change)
	}
	return durable.WriteFile(b.FS, path, codec.Encode(&changes))
}
