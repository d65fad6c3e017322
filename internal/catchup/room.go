package catchup

import (
	"context"
	"errors"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// keepUpFor leaves a full signer the time to note its new epoch, which it does only while it is not behind the anchors.
const keepUpFor = 2 * time.Second

// scouting is how a full signer finds out that the others have made a switch.
type scouting struct {
	head      *ledger.Tip // the last that it has checked; it stops at a switch
	found     bool        // a switch, and the signer has not caught up with the anchors since
	keepUntil time.Time
}

var errNoRoom = errors.New("the disk has no room for more blocks")

// hasNoRoom reports whether a signer must stay behind. One that is Full keeps the rest of its room for when a change of
// gateways waits: the others may be too few to sign that without it. It also catches up after each switch, or it could
// neither approve the next nor check its approvals.
func (s *Syncer) hasNoRoom() bool {
	room, k := s.chain.Room(), &s.scouting
	if k.found && !s.switchIsAhead() && s.chain.Tip().Height >= s.tracker.View().Needed {
		k.found, k.keepUntil = false, time.Now().Add(keepUpFor)
	}
	keepsUp := k.found || time.Now().Before(k.keepUntil)
	return room == chain.Spent || room == chain.Full && !keepsUp && (s.gatewaysChange == nil || !s.gatewaysChange())
}

// hasRoomForOld reports whether a signer may fetch more of the history that it skipped, of which it has so many bytes already.
// That never takes the room that it needs in order to vote: it leaves as much for new blocks, besides twice the reserve.
func (s *Syncer) hasRoomForOld(takenBytes uint64) bool {
	free, total := s.chain.DiskSpace()
	reserve := s.chain.Reserve(total)
	return reserve == 0 || free >= 2*reserve+takenBytes
}

// fetchedOld returns the bytes of the old blocks that a signer has fetched since the keepers last took any.
func (s *Syncer) fetchedOld() uint64 {
	h := &s.hold
	if released := s.chain.Released(); released > h.fetchedAt {
		h.fetchedBytes, h.fetchedAt = 0, released
	}
	return h.fetchedBytes
}

func (s *Syncer) switchIsAhead() bool {
	return s.scouting.head != nil && s.scouting.head.Switch != nil && s.scouting.head.Height > s.chain.Tip().Height && s.tracker.Admits(s.scouting.head.Height, s.scouting.head.Hash)
}

// scout checks the heads above the tip as far as the next switch, and saves none.
func (s *Syncer) scout(ctx context.Context) {
	if tip := s.chain.Tip(); s.scouting.head == nil || s.scouting.head.Height <= tip.Height || !s.tracker.Admits(s.scouting.head.Height, s.scouting.head.Hash) {
		s.scouting.head = tip
	}
	for !s.switchIsAhead() && s.scouting.head.Height < s.target(s.tracker.View()) && s.hasNoRoom() {
		tips, _, err := s.fetchHeads(ctx, s.scouting.head, s.checkHeads)
		if err != nil {
			return // the next try goes on from here
		}
		for i := 0; i < len(tips) && !s.switchIsAhead(); i++ {
			s.scouting.head = tips[i]
		}
		s.scouting.found = s.scouting.found || s.switchIsAhead()
	}
}

// advanceWithNoRoom stays behind, and spends none of the room that is left, until the other signers have dropped blocks
// above this one's tip. They have then unlisted the gateways that it is waiting for, which it learns by a snapshot.
// That takes the place of one of its own.
func (s *Syncer) advanceWithNoRoom(ctx context.Context) error {
	err := errNoRoom
	if archived, _ := s.askSigners(ctx); archived > s.chain.Tip().Height {
		err = s.jump(ctx, anyBacking, func(offer) bool { return true })
	}
	if err != nil {
		s.scout(ctx)
		wait.For(ctx, time.Second) // each try asks every signer
	}
	return err
}
