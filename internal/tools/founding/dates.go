package founding

import (
	"errors"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	clockSlack = time.Minute
	// baseSlack is how far ahead Bitcoin lets a block be dated.
	baseSlack = 2 * time.Hour
)

// CheckDates refuses a genesis from the future. Dates never fall, so every block would be misdated until that time had come.
func CheckDates(genesis *ledger.Genesis, now time.Time) error {
	if genesis.TimeMillis > uint64(now.Add(clockSlack).UnixMilli()) || genesis.Base.Header.Time().After(now.Add(baseSlack)) {
		return errors.New("the genesis is dated ahead of this machine's clock; if that clock is right, do not start on it, since payments would be misdated")
	}
	return nil
}
