package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

const maxJoining = MaxSigners + MaxListedGateways

func compareKeys(a, b Key) int { return bytes.Compare(a[:], b[:]) }

// Newcomers returns the keys, in rising order, of a switch's signers and listed gateways that are neither at present.
func (t *Tip) Newcomers(change *Switch) []Key {
	keys := change.Settings.Gateways.Keys()
	if change.Signers != nil {
		for _, signer := range change.Signers.Signers {
			keys = append(keys, signer.Key)
		}
	}
	slices.SortFunc(keys, compareKeys)
	return slices.DeleteFunc(slices.Compact(keys), func(key Key) bool {
		_, signs := t.Signers.Index(key)
		return signs || t.Settings.Gateways.Has(key)
	})
}

// NeedsNotice reports whether a switch adds members under rules that demand a notice, whether or not one has been given.
func (t *Tip) NeedsNotice(change *Switch) bool {
	return t.Settings.Has(Notices) && len(t.Newcomers(change)) > 0
}

// NoticeFor returns the notice, without its approval, that must still come before a switch. It is nil if none must.
func (t *Tip) NoticeFor(change *Switch) *Switch {
	settings, additions, newcomers := *t.Settings, t.Settings.Additions(), t.Newcomers(change)
	unannounced := func(key Key) bool { return !slices.Contains(additions.Joining, key) }
	if !t.NeedsNotice(change) || !slices.ContainsFunc(newcomers, unannounced) {
		return nil
	}
	additions.Joining = newcomers
	settings.More = additions.More()
	return &Switch{Epoch: t.NextEpochNumber() + 1, Settings: &settings}
}

// Tie returns a notice and its change, without approvals, with a NoticeID that no other pair has. The change is approved two
// epochs ahead, so without that it could follow any notice of its newcomers, though the signers had given it up.
func Tie(notice, change *Switch) (tiedNotice, tiedChange *Switch) {
	untied := Switch{Epoch: notice.Epoch + 1, Signers: change.Signers, Settings: change.Settings}
	mark := func(s Switch) *Switch {
		additions := s.Settings.Additions()
		additions.NoticeID, s.Settings = untied.Statement().Hash, new(*s.Settings)
		s.Settings.setAdditions(additions)
		return &s
	}
	return mark(Switch{Epoch: notice.Epoch, Settings: notice.Settings}), mark(untied)
}

// AwaitsOwnNotice reports whether the present signers have approved a change that is tied to a notice which has yet to come.
func (t *Tip) AwaitsOwnNotice(change *Switch) bool {
	if change.Epoch != t.NextEpochNumber()+2 || change.Verify(t.Genesis.ChainID(), change.Epoch-1, t.Signers) != nil {
		return false
	}
	id := change.Settings.Additions().NoticeID
	return id != Hash{} && id != t.Settings.Additions().NoticeID
}

// checkNotice fails if a switch does not follow the notice that it needs. Only a notice may bring a new NoticeID.
func (t *Tip) checkNotice(change *Switch) error {
	if t.NoticeFor(change) != nil {
		return errors.New("the switch adds a signer or listed gateway that no notice has named")
	}
	if next := change.Settings.Additions(); len(next.Joining) == 0 && next.NoticeID != (Hash{}) &&
		t.Settings.Has(Notices) && next.NoticeID != t.Settings.Additions().NoticeID {
		return errors.New("the switch was approved to follow another notice")
	}
	return nil
}

// DropNotice has the settings name nobody as joining.
func (s *Settings) DropNotice() {
	if a := s.Additions(); len(a.Joining) > 0 {
		a.Joining = nil
		s.More = a.More()
	}
}

func (s *Settings) validateJoining() error {
	joining := s.Additions().Joining
	if (len(joining) > 0 || s.Additions().NoticeID != Hash{}) && !s.Has(Notices) {
		return fmt.Errorf("only settings of rule version %d or later name a notice, or who is joining", Notices.Since())
	}
	for i := 1; i < len(joining); i++ {
		if compareKeys(joining[i-1], joining[i]) >= 0 {
			return errors.New("the keys of those who are joining must rise")
		}
	}
	return nil
}
