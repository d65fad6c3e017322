package offers

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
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
// Other nodes hold them too, so a disk that fails or is full here stops nothing.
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
		early := b.offerEarly()
		if held := append(b.lookAtOffers(), early...); !slices.Equal(held, saved) && b.writeOffers(path, held) == nil {
			saved = held
		}
	}
	return nil
}

func (b *Book) readOffers(path string) (changes savedOffers) {
	file, err := b.FS.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	if data, err := io.ReadAll(file); err != nil || codec.Decode(data, &changes) != nil {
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
