package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallyport/quillway/ledger/codec"
)

// MaxFollowers bounds Privacy.Followers.
const MaxFollowers = 256

// Privacy says who may read a network's ledger. The zero value lets anyone.
type Privacy struct {
	// Private is fixed by the genesis, since it decides how accounts are hashed: see hiddenleaf.go.
	Private bool
	// Followers may read everything, as the members may. Their keys rise.
	Followers []Key
}

// Code implements codec.Value.
func (p *Privacy) Code(c *codec.Codec) {
	c.Bool(&p.Private)
	codec.List(c, &p.Followers, MaxFollowers)
}

func (p Privacy) validate() error {
	if len(p.Followers) > 0 && !p.Private {
		return errors.New("anyone may follow an open network, so it lists no followers")
	}
	for i, key := range p.Followers {
		if key.HasPolicy() {
			return fmt.Errorf("the follower %s is the address of a policy, and a follower is one key", key.Address())
		} else if i > 0 && compareKeys(p.Followers[i-1], key) >= 0 {
			return errors.New("the keys of the followers must rise")
		}
	}
	return nil
}

// Private reports whether reads need a Pass.
func (s *Settings) Private() bool { return s.Has(PrivateReads) && s.Additions().Privacy.Private }

// SetPrivacy replaces the setting. It puts the followers in order.
func (s *Settings) SetPrivacy(p Privacy) {
	a := s.Additions()
	p.Followers = slices.Compact(slices.SortedFunc(slices.Values(p.Followers), compareKeys))
	a.Privacy = p
	s.setAdditions(a)
}

func (s *Settings) checkPrivacyOf(next *Settings) error {
	if s.Private() != next.Private() {
		return errors.New("only its genesis says whether a network is private; to change that, found another from its last balances")
	}
	return nil
}

// MemberKeys returns those of the signers, the standing producers and the listed gateways.
func MemberKeys(signers *SignerSet, settings *Settings) []Key {
	keys := slices.Concat(settings.Standing.Keys(), settings.Gateways.Keys())
	for _, signer := range signers.Signers {
		keys = append(keys, signer.Key)
	}
	return keys
}

// DropFollowers is for members that leave. Each that joined after the founding was listed as a follower first, in order to
// catch up, and would otherwise go on reading as one.
func (s *Settings) DropFollowers(leavers []Key) {
	privacy := s.Additions().Privacy
	stay := slices.DeleteFunc(slices.Clone(privacy.Followers), func(key Key) bool { return slices.Contains(leavers, key) })
	if len(stay) < len(privacy.Followers) {
		s.SetPrivacy(Privacy{Private: privacy.Private, Followers: stay})
	}
}

// Readers returns the keys that may read all of a private network after this block: the members, the nodes that a notice
// names, and the followers.
func (t *Tip) Readers() map[Key]bool {
	additions, readers := t.Settings.Additions(), map[Key]bool{}
	for _, key := range slices.Concat(MemberKeys(t.Signers, t.Settings), additions.Joining, additions.Privacy.Followers) {
		readers[key] = true
	}
	return readers
}

// A Readership answers from Tip.Readers, which it works out once for each epoch. It is safe for concurrent use.
type Readership struct{ last atomic.Pointer[epochReaders] }

type epochReaders struct {
	signers, settings Hash
	keys              map[Key]bool
}

// Has reports whether a key is among the tip's Readers.
func (r *Readership) Has(tip *Tip, key Key) bool {
	last := r.last.Load()
	if last == nil || last.signers != tip.NextSigners || last.settings != tip.NextSettings {
		last = &epochReaders{tip.NextSigners, tip.NextSettings, tip.Readers()}
		r.last.Store(last)
	}
	return last.keys[key]
}
