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
