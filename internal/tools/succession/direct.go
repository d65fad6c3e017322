package succession

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Direct reaches the chain through its signers, for what no gateway can tell. A private network that has lost its gateways lets
// no new one follow it until a change lists that. And while signers are full, no block comes to say that a notice is final.
//
// Switch blocks are checked against the genesis. Retired keys could still forge some, which approvers find out: see Follows.
type Direct struct {
	Genesis *ledger.Genesis
	Known   []ledger.Signed // switch blocks whose signers may be asked too, since the founders may be gone
	Sockets peer.Sockets    // nil means TCP
}

// A visit is some open links to signers, and the chain's switch blocks as far as those have shown them.
type visit struct {
	Direct
	mesh     *peer.Mesh
	switches []ledger.Signed
	signers  *ledger.SignerSet // after those
}

// Switches returns the switch blocks, once more signers than may lie have said that there are no more.
func (d Direct) Switches(ctx context.Context) (switches []ledger.Signed, err error) {
	err = d.visit(ctx, func(v *visit) error { switches = v.switches; return nil })
	return switches, err
}

// Offer hands an approved switch to the signers that answer. They pass it on.
func (d Direct) Offer(ctx context.Context, change *ledger.Switch) error {
	return d.visit(ctx, func(v *visit) error {
		frame := codec.Append([]byte{frames.Switch}, change)
		for _, signer := range v.signers.Signers {
			v.mesh.Send(signer.Key, peer.Bulk, frame)
		}
		wait.For(ctx, time.Second) // for the frames to leave; the caller offers it again until a block has it
		return nil
	})
}

// AwaitFinal returns once more signers than may lie have read an anchor of an epoch's switch block that is more than final.
// Where blocks flow, a gateway has said so by then.
func (d Direct) AwaitFinal(ctx context.Context, epoch uint64) error {
	return d.visit(ctx, func(v *visit) error {
		isDeep := func(b *catchup.SwitchBlock) bool { return b != nil && b.Depth > ledger.FinalDepth }
		for !v.includesHonest(v.ask(ctx, epoch), isDeep) {
			if !wait.For(ctx, max(askEvery, d.Genesis.BaseInterval()/10)) {
				return ctx.Err()
			}
		}
		return nil
	})
}

// visit dials the signers, follows their switch blocks to the last, and then does something with the links.
func (d Direct) visit(ctx context.Context, then func(*visit) error) error {
	mesh, err := dial(d.Genesis.ChainID(), d.Sockets, nil, answers{})
	if err != nil {
		return err
	}
	v := &visit{Direct: d, mesh: mesh, signers: d.Genesis.Signers}
	for err == nil {
		mesh.Want(v.members())
		said := v.ask(ctx, uint64(len(v.switches))+1)
		if v.takeNext(said) {
			continue
		}
		if v.includesHonest(said, func(b *catchup.SwitchBlock) bool { return b == nil }) {
			return errors.Join(then(v), mesh.Close())
		}
		wait.For(ctx, askEvery)
		err = ctx.Err()
	}
	return errors.Join(err, mesh.Close())
}

// members are the signers of every set that is known, at their newest addresses.
func (v *visit) members() (members []peer.Member) {
	sets := []*ledger.SignerSet{v.Genesis.Signers, v.signers}
	for _, block := range v.Known {
		if block.ChangesSigners() {
			sets = append(sets, block.Switch.Signers)
		}
	}
	slices.SortFunc(sets, func(a, b *ledger.SignerSet) int { return int(b.Generation) - int(a.Generation) })
	listed := map[ledger.Key]bool{}
	for _, set := range sets {
		for _, signer := range set.Signers {
			if !listed[signer.Key] {
				listed[signer.Key], members = true, append(members, peer.Member{Key: signer.Key, Address: signer.Address})
			}
		}
	}
	return members
}

// ask returns what each connected signer says of the block that began an epoch, if it answers.
func (v *visit) ask(ctx context.Context, epoch uint64) map[ledger.Key]*catchup.SwitchBlock {
	ctx, cancel := context.WithTimeout(ctx, rollcall.Patience)
	defer cancel()
	said := map[ledger.Key]*catchup.SwitchBlock{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, key := range v.mesh.Connected() {
		asking.Go(func() {
			block, err := catchup.AskSwitch(ctx, v.mesh, key, epoch)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				said[key] = block
			}
		})
	}
	asking.Wait()
	return said
}

// takeNext reports whether one of the answers is proven to be the next switch block.
func (v *visit) takeNext(said map[ledger.Key]*catchup.SwitchBlock) bool {
	for _, block := range said {
		if block == nil {
			continue
		}
		longer := append(slices.Clip(v.switches), block.Signed)
		if tip, err := ledger.NewVerifier(v.Genesis).Follow(longer); err == nil {
			v.switches, v.signers = longer, tip.Signers
			return true
		}
	}
	return false
}

func (v *visit) includesHonest(said map[ledger.Key]*catchup.SwitchBlock, holds func(*catchup.SwitchBlock) bool) bool {
	rest := v.signers.Total()
	for _, signer := range v.signers.Signers {
		if block, answered := said[signer.Key]; answered && holds(block) {
			rest -= signer.Weight
		}
	}
	return !v.signers.IsQuorum(rest)
}
