package succession

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// FollowerEdits change who may read all of a private network, besides its members.
type FollowerEdits struct{ Add, Remove []ledger.Key }

// Apply edits the settings.
func (e FollowerEdits) Apply(settings *ledger.Settings) error {
	if len(e.Add)+len(e.Remove) == 0 {
		return nil
	} else if !settings.Private() {
		return errors.New("anyone may follow an open network, so it lists no followers; only its genesis can make a network private")
	}
	privacy := settings.Additions().Privacy
	for _, key := range e.Remove {
		i := slices.Index(privacy.Followers, key)
		if i < 0 {
			return fmt.Errorf("%s is not a follower; `quillway settings show` lists them", key)
		}
		privacy.Followers = slices.Delete(privacy.Followers, i, i+1)
	}
	if privacy.Followers = append(privacy.Followers, e.Add...); len(privacy.Followers) > ledger.MaxFollowers {
		return fmt.Errorf("a network lists at most %d followers", ledger.MaxFollowers)
	}
	settings.SetPrivacy(privacy)
	return nil
}

func describeReaders(s *ledger.Settings) string {
	if !s.Private() {
		return "anyone"
	}
	text := "private: the members, and each account's own keys"
	for _, key := range s.Additions().Privacy.Followers {
		text += ", and the follower " + key.String()
	}
	return text
}

// leavers returns the keys of the members that would have no role left.
func (p *Proposal) leavers() []ledger.Key {
	return without(ledger.MemberKeys(p.Current, p.CurrentSettings), ledger.MemberKeys(p.Next, p.Settings))
}

func without(keys, others []ledger.Key) []ledger.Key {
	return slices.DeleteFunc(keys, func(key ledger.Key) bool { return slices.Contains(others, key) })
}

// describeLeavingReaders names what an approver would miss, since the list of followers need not change for it.
func (p *Proposal) describeLeavingReaders() (text string) {
	for _, key := range p.leavers() {
		if slices.Contains(p.Settings.Additions().Privacy.Followers, key) {
			text += fmt.Sprintf("The member with the key %s leaves, and would still read the whole ledger as a follower. If that is not meant, propose the change again.\n\n", key)
		}
	}
	return text
}
