// Package offers holds the approved switches of signers or settings that no block has carried yet. It passes them on, saves
// them, and says when a block should carry one. It casts no vote on a block.
//
// Approvals are public, so anyone can offer an approved switch at any time. But only a signer set can replace
// itself, so a switch to one that cannot sign would stop the chain for good. Hence:
//
//   - each signer keeps asking the next set whether it could sign, and vouches to the producers while it could;
//   - a producer includes the switch only while a quorum vouches, and a signer misses it only while it vouches
//     itself, so no quorum ever ends turns for a switch that producers are right to leave out;
//   - a signer asks once more before it pledges, since the producer may be hostile.
//
// A switch that adds members waits in the same way until its notice is final: see ledger.Notices.
//
// A node checks each saved switch again when it starts, and ignores a damaged file.
package offers

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// The first bytes of this package's frames.
const (
	// FrameSwitch is followed by a switch. It takes the bulk lane, to signers and producers.
	FrameSwitch = frames.Switch
	// FrameVouch is followed by the hash that a switch's approvals sign. It takes the votes' lane, from a signer to producers.
	FrameVouch = frames.Vouch
)

const (
	VouchEvery = 500 * time.Millisecond
	vouchLasts = VouchEvery + nextSetPatience + time.Second

	// A switch is passed on after each of this many blocks, and then after one in as many but no more often than passOnEvery, since it may wait for ever.
	passOnBlocks = 16
	passOnEvery  = 4 * time.Second
	// It is also passed on when it is offered, but no more often than this, since anyone can offer it again.
	PassOnPause = time.Second
	// While no block comes it is passed on this often, since it may be what the next block needs.
	passOnInAStall = 8 * time.Second

	// Each offer takes a quorum's approval, so there are few. But at a node that is behind, retired keys can approve any number.
	MaxHeld = 8
)

// An offer is an approved switch that no block has carried yet.
type offer struct {
	change  *ledger.Switch
	hash    ledger.Hash
	since   uint64              // the height of the tip when it came
	next    *ledger.SignerSet   // see whoMustRun
	oneOf   []ledger.Members    // likewise
	readers map[ledger.Key]bool // of a private network, after the switch
	adds    bool                // it adds members, and so waits until its notice is final

	passedAt     time.Time                // when an offer of it was last passed on
	introducedAt time.Time                // see introduce
	answered     atomic.Bool              // at a signer: the next set could sign, when it was last asked
	vouched      map[ledger.Key]time.Time // at a producer: when each signer last said so
	failed       bool                     // at a producer: a turn of its own has ended while its builder had this
}

// waits reports whether the switch needs vouching.
func (o *offer) waits() bool { return o.next != nil || len(o.oneOf) > 0 || o.adds }

// isPossible reports, at a signer, whether a block could carry the switch now.
func (o *offer) isPossible() bool { return !o.waits() || o.answered.Load() }

// Config connects a Book to its node.
type Config struct {
	Role    tenure.Role
	FS      vfs.FS
	Dir     string
	Chain   *chain.Chain
	Tracker *finality.Tracker
	Network peer.Network
	Roll    *rollcall.Roll

	Producers func() ledger.Ranking // those that may have a turn soon
	Post      func(tenure.Event)    // to the rules
	Redial    func()                // is called when ToAsk may have changed
	Include   func(*ledger.Switch)  // gives a producer's builder the switch for its next block, or nil

	SimulatorsTime func() (reached time.Time, known bool)
}

// New returns a Book with no offers. Keep loads those that were saved.
func New(config Config) *Book { return &Book{Config: config} }

// A Book holds a node's offers. It holds several, so that one that must wait keeps no other out.
type Book struct {
	Config

	approvals approvals
	includes  atomic.Bool // see Includes

	mu       sync.Mutex
	list     []*offer
	early    []*offer    // see holdUntilDue
	included *offer      // at a producer: the one that its builder has
	failedOn ledger.Hash // the tip on which its turn last ended while its builder had a switch that needs vouching
	resumeAt time.Time   // if that one had failed before: until when it includes none that has failed
}

// pendingOffers returns those that begin the next epoch, and forgets the rest. The caller holds b.mu.
func (b *Book) pendingOffers() []*offer {
	next := b.Chain.Tip().NextEpochNumber() + 1
	b.list = slices.DeleteFunc(b.list, func(o *offer) bool { return o.change.Epoch != next })
	return b.list
}

// lookAtOffers returns the pending offers, for their fields that never change.
func (b *Book) lookAtOffers() []*offer {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.pendingOffers())
}

func (b *Book) findOffer(hash ledger.Hash) *offer {
	for _, o := range b.lookAtOffers() {
		if o.hash == hash {
			return o
		}
	}
	return nil
}

// Offer checks an approved change of signers or settings, and passes it on until a block includes it.
// Signers get it too, and end the turn of a producer that leaves it out.
func (b *Book) Offer(change *ledger.Switch) error {
	tip := b.Chain.Tip()
	if tip.TookEffect(change) {
		return nil
	}
	if b.holdEarly(tip, change) {
		return nil
	}
	if err := tip.CheckSwitch(change); err != nil {
		return err
	}
	o := b.holdSwitch(tip, change)
	if b.Role != tenure.Producer && b.mayPassOn(o) {
		b.passOn(o)
	}
	b.Choose()
	if !o.waits() {
		b.Post(tenure.Approved{Epoch: change.Epoch})
	}
	return nil
}

// whoMustRun returns those that must be ready before a switch takes effect: a quorum of a set, and one of each list that
// may lose the only member that works. Without a standing producer there may be no block, and without a listed gateway
// nobody can pay. The set is nil if the signers and their rules stay.
func whoMustRun(tip *ledger.Tip, change *ledger.Switch) (set *ledger.SignerSet, oneOf []ledger.Members) {
	newRules := change.Settings.RuleVersion != tip.Settings.RuleVersion
	consider := func(now, next ledger.Members) {
		if len(next) > 0 && (newRules || loses(now, next)) {
			oneOf = append(oneOf, next)
		}
	}
	consider(tip.Settings.Standing, change.Settings.Standing)
	consider(tip.Settings.Gateways, change.Settings.Gateways)
	if change.Signers == nil && newRules {
		return tip.Signers, oneOf
	}
	return change.Signers, oneOf
}

// asks reports whether this node dials and asks those that offers wait for. It does not while the base chain shows it to be
// behind, or retired keys could make any number of strangers its members.
func (b *Book) asks() bool {
	return b.Role == tenure.Signer && b.isUpToDate()
}

func (b *Book) isUpToDate() bool {
	view := b.Tracker.View()
	return view.Settled && b.Chain.Tip().Height >= view.Needed
}

// holdSwitch returns the offer of a switch that has been checked against the tip.
func (b *Book) holdSwitch(tip *ledger.Tip, change *ledger.Switch) *offer {
	o := &offer{change: change, hash: change.Statement().Hash, since: tip.Height, vouched: map[ledger.Key]time.Time{}}
	o.next, o.oneOf = whoMustRun(tip, change)
	o.adds = tip.NeedsNotice(change)
	if tip.Settings.Private() {
		o.readers = (&ledger.Tip{Signers: cmp.Or(change.Signers, tip.Signers), Settings: change.Settings}).Readers()
	}
	defer b.Redial()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, held := range b.pendingOffers() {
		if held.hash == o.hash {
			return held
		}
	}
	b.list = append(b.list[max(0, len(b.list)+1-MaxHeld):], o)
	return o
}

// Admits reports whether a pending switch would let a key read a private network. None does at a node that is behind, where
// retired keys can approve any.
func (b *Book) Admits(key ledger.Key) bool {
	return slices.ContainsFunc(b.lookAtOffers(), func(o *offer) bool { return o.readers[key] }) && b.isUpToDate()
}

// Admitted returns all the keys that it Admits.
func (b *Book) Admitted() map[ledger.Key]bool {
	keys := map[ledger.Key]bool{}
	for _, o := range b.lookAtOffers() {
		if b.isUpToDate() {
			maps.Copy(keys, o.readers)
		}
	}
	return keys
}

// A Held is an offer as others may see it.
type Held struct {
	*ledger.Switch
	Included bool // this producer's builder has it
	Failed   bool // a turn of this producer's has ended while its builder had it
}

// Pending returns the offers that would begin the next epoch.
func (b *Book) Pending() (held []Held) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, o := range b.pendingOffers() {
		held = append(held, Held{o.change, o == b.included, o.failed})
	}
	return held
}

// Prompt returns the pending offers that wait for nothing but one of the gateways that they list.
// Any other may have waited for long, for a notice or for its next signers or producers.
func (b *Book) Prompt() (changes []*ledger.Switch) {
	for _, o := range b.lookAtOffers() {
		isOthers := func(members ledger.Members) bool { return !slices.Equal(members, o.change.Settings.Gateways) }
		if o.next == nil && !o.adds && !slices.ContainsFunc(o.oneOf, isOthers) {
			changes = append(changes, o.change)
		}
	}
	return changes
}

// ToAsk returns the nodes that this signer must stay connected to, in order to ask whether they are ready.
func (b *Book) ToAsk() (members []peer.Member) {
	// The next signers must have a listed gateway before the switch, and cannot dial one that does not listen.
	isListed := b.Chain.Tip().Settings.Gateways.Has(b.Roll.Self)
	for _, o := range b.lookAtOffers() {
		// A next standing producer dials the next gateways, which cannot know of it yet.
		if hasPart := isListed || o.change.Settings.Standing.Has(b.Roll.Self); !b.asks() && (!hasPart || !b.isUpToDate()) {
			continue
		}
		if o.next != nil {
			for _, signer := range o.next.Signers {
				members = append(members, peer.Member{Key: signer.Key, Address: signer.Address})
			}
		}
		for _, m := range slices.Concat(o.oneOf...) {
			members = append(members, peer.Member{Key: m.Key, Address: m.Address})
		}
	}
	return members
}
