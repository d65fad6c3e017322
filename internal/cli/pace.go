package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/tallyport/quillway/ledger"
)

const slackUsage = "how long a block may be overdue before its producer is replaced; the other timeouts follow it. Go by the signers' distance, not by the interval"

// bindPace adds the flags that set the block interval and the slack. What those two hold now is their default.
func bindPace(flags *pflag.FlagSet, interval, slack *time.Duration) {
	flags.DurationVar(interval, "block-interval", *interval, fmt.Sprintf("the time between blocks, from %s to %s", ledger.MinBlockInterval, ledger.MaxBlockInterval))
	flags.DurationVar(slack, "slack", *slack, slackUsage)
	// This takes about 2 s off a payment's wait. It is off because ten blocks a second cost signers processor time and history, with
	// or without payments. Turn it on where people wait at a till. See journal/one-choice-of-pace.md.
	usage := fmt.Sprintf("confirm in under a second: a block every %s and a slack of %s, unless you give either", ledger.QuickInterval, ledger.QuickSlack)
	flags.BoolFunc("quick", usage, func(text string) error {
		isQuick, err := strconv.ParseBool(text)
		for name, value := range map[string]time.Duration{"block-interval": ledger.QuickInterval, "slack": ledger.QuickSlack} {
			if isQuick && err == nil && !flags.Changed(name) { // one that is given later is set later
				err = flags.Set(name, value.String())
			}
		}
		return err
	})
}
