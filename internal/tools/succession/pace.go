package succession

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// PaceEdits change the block interval and the slack. What is nil stays as it is.
type PaceEdits struct{ Interval, Slack *time.Duration }

// Apply changes the pace of a network that has this genesis. It leaves a value that would hold anyway out of the
// settings, so that one pace has one hash.
func (e PaceEdits) Apply(s *ledger.Settings, genesis *ledger.Genesis) error {
	pace := s.Additions().Pace
	err := errors.Join(
		setMillis(&pace.IntervalMillis, "--block-interval", e.Interval, genesis.BlockInterval(), ledger.MinBlockInterval, ledger.MaxBlockInterval),
		setMillis(&pace.SlackMillis, "--slack", e.Slack, ledger.DefaultSlack, ledger.MinSlack, ledger.MaxSlack))
	switch {
	case err != nil || pace == s.Additions().Pace:
		return err
	case !s.Has(ledger.MoreSettings):
		return errors.New("the block interval and the slack are settings only from rule version 2; add --rule-version 2")
	}
	s.SetPace(pace)
	return nil
}

func setMillis(millis *uint32, flag string, wanted *time.Duration, usual, least, most time.Duration) error {
	switch {
	case wanted == nil:
	case *wanted == usual:
		*millis = 0
	case *wanted < least || *wanted > most || *wanted%time.Millisecond != 0:
		return fmt.Errorf("%s must be whole milliseconds from %s to %s, not %s", flag, least, most, *wanted)
	default:
		*millis = uint32(wanted.Milliseconds())
	}
	return nil
}

// describePace says what a new interval or slack would mean for operators and wallets.
func describePace(old, next *ledger.Settings, genesis *ledger.Genesis) (text string) {
	if from, to := old.BlockInterval(genesis), next.BlockInterval(genesis); from != to {

		text += fmt.Sprintf("\nThere would be %d blocks an hour, in place of %d. A transfer that is valid until some height would expire by the new pace.\n", time.Hour/to, time.Hour/from)
	}
	if next.Slack() < old.Slack() {
		text += fmt.Sprintf("\nSigners would replace a producer that is silent for %s, or whose block is not signed %s after it is due.\n"+
			"Keep the slack at four times the time to sign, or more.\n", next.Slack()/2, next.Slack())
	}
	return text
}
