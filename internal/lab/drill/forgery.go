package drill

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/forger"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A forgery is a rival history, and the height of its first false block.
type forgery struct {
	*forger.History
	from uint64
}

// forge takes the keys of the named signers, and makes false blocks for these heights.
func (r *Run) forge(thieves []string, from, to uint64) forgery {
	var keys []*service.Keys
	for _, name := range thieves {
		stolen, err := r.node(name).Keys()
		r.Must(err)
		keys = append(keys, stolen)
	}
	history, err := forger.New(r.Net.Genesis, keys)
	r.Must(err)
	r.atEnd(history.Close)
	for height := uint64(1); height < from; height++ {
		r.Must(history.Copy(r.wholeBlock(height)))
	}
	r.Must(history.Forge(to))
	r.beyond.Forged = append(r.beyond.Forged, history.Forged()...)
	r.Say("forged blocks %d to %d with the keys of %d signers", from, to, len(keys))
	return forgery{history, from}
}

func (r *Run) wholeBlock(height uint64) (*ledger.Block, ledger.Certificate) {
	var served api.Block
	r.Get(fmt.Sprintf("/v1/blocks/%d?transfers=true", height), &served)
	unhex := func(text string) []byte {
		data, err := hex.DecodeString(text)
		r.Must(err)
		return data
	}
	var signed ledger.Signed
	r.Must(codec.Decode(unhex(served.Signed), &signed))
	block := &ledger.Block{Head: signed.Head}
	for _, transfer := range served.Transfers {
		block.Transfers = append(block.Transfers, unhex(transfer))
	}
	return block, signed.Certificate
}

// press starts one of a history's campaigns against every node, and returns once all have heard it.
func (r *Run) press(start func([]peer.Member) (*forger.Campaign, error)) *forger.Campaign {
	var members []peer.Member
	for _, node := range r.serving() {
		members = append(members, peer.Member{Key: r.keyOf(node.Name), Address: node.Address})
	}
	campaign, err := start(members)
	r.Must(err)
	r.atEnd(campaign.Close)
	r.Await("the forger to reach every running node", func() bool {
		for name := range r.Net.Statuses(r.ctx) {
			if campaign.Deeds(r.keyOf(name)).Told == 0 {
				return false
			}
		}
		return true
	})
	return campaign
}

// anchor puts the anchors of some of a forgery's blocks into the next base block, and mines that.
func (r *Run) anchor(f forgery, heights ...uint64) {
	for _, height := range heights {
		anchor, err := f.Anchor(height)
		r.Must(err)
		r.post(anchor)
	}
	r.mine()
	last, _ := f.Anchor(slices.Max(heights))
	r.Await("the forged anchor to land", func() bool {
		return slices.ContainsFunc(r.baseBlocks(), func(b api.BaseBlock) bool {
			return slices.ContainsFunc(b.Anchors, func(a api.Anchor) bool { return a.Hash == last.Hash.String() })
		})
	})
	r.Say("anchored forged blocks %v", heights)
}

// post outbids the producers, whose anchors burn nothing, and could otherwise fill a base block's open places first.
func (r *Run) post(anchor ledger.Anchor) {
	r.Prove(!r.Net.Manifest().Bitcoin, "the forger has no bitcoin to post anchors with; leave out --base")
	r.Must(r.Net.BaseClient("forger").Post(r.ctx, anchor.Op(), 1))
}

func (r *Run) mine() {
	r.Must(r.Net.ControlBase(func(base simchain.Controller) error { return base.Mine(r.ctx) }))
}

// awaitVerdict returns once every gateway keeps a forged block as evidence.
func (r *Run) awaitVerdict(f forgery, height uint64, verdict string) {
	anchor, err := f.Anchor(height)
	r.Must(err)
	for _, gateway := range r.Net.Manifest().Gateways {
		r.Await(fmt.Sprintf("the verdict %s on forged block %d at %s", verdict, height, gateway), func() bool {
			var list api.EvidenceList
			return call(r.ctx, gateway+"/v1/evidence", nil, &list) == nil && slices.ContainsFunc(list.Evidence, func(e api.Evidence) bool {
				return e.Verdict == verdict && e.Hashes[0] == anchor.Hash.String()
			})
		})
	}
}

// refuse waits until nodes that can hear only forgers have each given up on the forged history.
func (r *Run) refuse(campaign *forger.Campaign, names ...string) {
	for _, name := range names {
		r.Await(name+" to say that it lacks what the base chain names", func() bool {
			node, running := r.Net.Statuses(r.ctx, name)[name]
			if running && (node.CaughtUp || node.Hash.String() != r.Block(node.Height).Hash) {
				r.Require(false, "%s believed a forger: it is %s at block %d (%s)", name, node.Phase, node.Height, node.Hash.Short())
				r.Must(fmt.Errorf("%s will never be at the tip", name))
			}
			return len(node.Alarms) > 0 && campaign.Deeds(r.keyOf(name)).Told > 0
		})
		if node := r.node(name); node.Role == "gateway" {
			r.Require(call(r.ctx, node.URL+"/v1/status?allow_stale=true", nil, new(any)) != nil, "%s answers clients, and has not caught up", name)
		}
		r.Say("%s refused the forger, which did %+v", name, campaign.Deeds(r.keyOf(name)))
	}
}

// addAlone starts a brand-new node that reaches the base chain, and no other node until the fault is healed.
func (r *Run) addAlone(role service.Role) (name string, heal func()) {
	node, err := r.Net.Prepare(role)
	r.Must(err)
	cut := r.Inject("partition nodes=%s", node.Name)
	r.Must(r.Net.Launch(node.Name))
	return node.Name, func() { r.Heal(cut) }
}

// serving lists the nodes that follow the chain and have not retired.
func (r *Run) serving() []devnet.Node {
	return slices.DeleteFunc(r.Net.Manifest().Nodes, func(n devnet.Node) bool { return n.Role == "base" || n.Retired })
}

func (r *Run) keyOf(name string) ledger.Key {
	key, err := ledger.ParseAddress(r.key(name))
	r.Must(err)
	return key
}
