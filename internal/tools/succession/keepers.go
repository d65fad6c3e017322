package succession

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// None stands, on the command line, for no keepers or for no key of a simulator.
const None = "none"

// ChooseKeepers makes keepers of the listed gateways that are wanted, by name or key. If nobody said which, it takes
// those that have one of the usual keys, or none if they are too few.
func ChooseKeepers(s *ledger.Settings, wanted []string, usual []ledger.Key) error {
	var keys []ledger.Key
	switch {
	case !s.NamesKeepers() && wanted != nil:
		return errors.New("only settings of rule version 2 or later name keepers; add --rule-version 2")
	case !s.NamesKeepers():
		return nil
	case wanted == nil:
		keys = slices.DeleteFunc(s.Gateways.Keys(), func(key ledger.Key) bool { return !slices.Contains(usual, key) })
		if len(keys) < ledger.MinKeepers {
			keys = nil
		}
	case len(wanted) == 0:
		return fmt.Errorf("--keepers is empty; give the names of listed gateways, or %s", None)
	case !slices.Equal(wanted, []string{None}):
		for _, who := range wanted {
			i, err := findMember("listed gateway", s.Gateways, strings.TrimSpace(who))
			if err != nil {
				return fmt.Errorf("a keeper must be a listed gateway: %w", err)
			}
			keys = append(keys, s.Gateways[i].Key)
		}
	}
	s.SetKeepers(keys)
	return nil
}

// usualKeepers returns who keeps history after the edits, unless the proposer says otherwise: those who did before, and
// the gateways that join with a bucket. A network that has no keepers gets none unasked.
func (e SettingsEdits) usualKeepers(old *ledger.Settings) []ledger.Key {
	keys := old.Keepers().Keys()
	if !old.NamesKeepers() {
		keys = old.Gateways.Keys()
	}
	for _, m := range e.Gateways.Add {
		if len(keys) > 0 && !old.Gateways.Has(m.Key) && !slices.Contains(e.NoBucket, m.Key) {
			keys = append(keys, m.Key)
		}
	}
	return keys
}

// BucketEdits change what the network relies on its keepers' buckets for. What is nil stays as it is.
type BucketEdits struct {
	Copies   *uint8 // 0 needs every keeper
	StandIns *bool
}

// Apply follows ChooseKeepers.
func (e BucketEdits) Apply(s *ledger.Settings) error {
	if e.StandIns != nil {
		s.SetStandIns(*e.StandIns)
	}
	keepers := len(s.Keepers())
	if e.Copies != nil {
		s.SetCopies(*e.Copies)
	} else if keepers == 0 {
		s.SetCopies(0)
	}
	switch copies := s.Copies(); {
	case copies > 0 && !s.Has(ledger.KeeperQuorum):
		return fmt.Errorf("only rule version %d or later has spare keepers; add --rule-version %[1]d", ledger.KeeperQuorum.Since())
	case copies > 0 && (copies < ledger.MinKeepers || copies > keepers):
		return fmt.Errorf("%d keepers cannot be asked for %d copies; give --copies from %d to the number of keepers, or 0 to need them all", keepers, copies, ledger.MinKeepers)
	case s.StandIns() && !s.Has(ledger.StandIns):
		return fmt.Errorf("only rule version %d or later has stand-ins; add --rule-version %[1]d", ledger.StandIns.Since())
	case s.StandIns() && keepers == 0:
		return errors.New("stand-ins are the keepers' buckets, and there would be no keepers; name some with --keepers, or give --stand-ins=false")
	}
	return nil
}

// DescribeKeepers says when signers drop old blocks, and whether buckets stand in for dead members.
func DescribeKeepers(s *ledger.Settings) string {
	if !s.StandIns() {
		return describeDropping(s)
	}
	return describeDropping(s) + fmt.Sprintf("A cold start goes on without dead members once %d keepers have read buckets that are in S3, or on another device than their data. "+
		"If signers' disks were rolled back, that can lose a block of the last seconds which only a dead member has.\n", len(s.Keepers())/2+1)
}

func describeDropping(s *ledger.Settings) string {
	switch keepers := s.Keepers(); {
	case !s.NamesKeepers():
		return "Signers drop an old block once every listed gateway that has a bucket has archived it, even if that leaves one copy. Rule version 2 demands two.\n"
	case len(keepers) == 0:
		return "There are no keepers, so signers keep every block that they have not dropped yet, and their disks grow without end. Name two gateways with separate buckets, with --keepers.\n"
	case s.Copies() == len(keepers):
		return fmt.Sprintf("Signers drop an old block once all %d keepers have archived it, in separate buckets. One more keeper would be a spare, so that a dead one fills no disk.\n", len(keepers))
	case s.Copies() > 0:
		return fmt.Sprintf("Signers drop an old block once %d of the %d keepers have archived it in separate buckets, and the rest have had a day or half of the disk. "+
			"So %d may be dead, and history is safe while fewer than %[1]d lie.\n", s.Copies(), len(keepers), len(keepers)-s.Copies())
	default:
		return fmt.Sprintf("Signers drop an old block once all %d keepers have archived it, in at least two separate buckets. "+
			"So a dead one fills their disks; from rule version %d, --copies makes some spare.\n", len(keepers), ledger.KeeperQuorum.Since())
	}
}

// changedKeepers returns the proposal's keepers, unless they are those of today and need no more buckets.
func (p *Proposal) changedKeepers() ledger.Members {
	old, next := p.CurrentSettings.Keepers(), p.Settings.Keepers()
	if len(old) == len(next) && p.Settings.Copies() <= p.CurrentSettings.Copies() && !slices.ContainsFunc(next, func(m ledger.Member) bool { return !old.Has(m.Key) }) {
		return nil
	}
	return next
}

// askBucket returns once a keeper has said where it keeps history, or ctx ends.
func (r *Roll) askBucket(ctx context.Context, network peer.Network, key ledger.Key) {
	for wait.For(ctx, askEvery) {
		if bucket, err := catchup.AskBucket(ctx, network, key); err == nil && (!bucket.Apart || bucket.Name != ledger.Hash{}) {
			r.noteBucket(key, bucket)
			return
		}
	}
}

func (r *Roll) noteBucket(key ledger.Key, bucket catchup.Bucket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.buckets[key] = bucket
}

// bucketsErr refuses a change to keepers whose own word shows that signers could never drop a block. To take one away may
// leave no second bucket. A keeper that lies cannot stand in the way of a change, since --force overrides this.
func (r *Roll) bucketsErr() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	keepers := r.proposal.changedKeepers()
	names, unheard := map[ledger.Hash]bool{}, 0
	for _, m := range keepers {
		switch bucket, heard := r.buckets[m.Key]; {
		case heard && !bucket.Apart:
			return fmt.Errorf("%s would be a keeper, but has no bucket apart from its data; set its archive.bucket, or propose other --keepers", Printable(m.Name))
		case heard && !slices.ContainsFunc(keepers, func(other ledger.Member) bool { return r.buckets[other.Key].Name != bucket.Name }):
			return errors.New("the keepers all share one bucket, which is one copy of history; give one of them another, or propose other --keepers")
		case heard:
			names[bucket.Name] = true
		default:
			unheard++
		}
	}
	if copies := r.proposal.Settings.Copies(); len(keepers) > 0 && len(names)+unheard < copies {
		return fmt.Errorf("some keepers share a bucket, so there could never be %d copies; give them separate ones, or propose fewer --copies", copies)
	}
	return nil
}
