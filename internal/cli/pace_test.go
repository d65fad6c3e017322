package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestQuickPicksWhateverOfThePaceIsNotGiven(t *testing.T) {
	for args, want := range map[string][2]time.Duration{
		"":                               {2 * time.Second, ledger.DefaultSlack},
		"--quick=false":                  {2 * time.Second, ledger.DefaultSlack},
		"--quick":                        {ledger.QuickInterval, ledger.QuickSlack},
		"--quick --block-interval 250ms": {250 * time.Millisecond, ledger.QuickSlack},
		"--slack 3s --quick":             {ledger.QuickInterval, 3 * time.Second},
	} {
		flags, got := pflag.NewFlagSet("", pflag.ContinueOnError), [2]time.Duration{2 * time.Second, ledger.DefaultSlack}
		bindPace(flags, &got[0], &got[1])
		require.NoError(t, flags.Parse(strings.Fields(args)))
		require.Equal(t, want, got, args)
	}
}

func TestAProposalOfQuickBlocksChangesTheIntervalAndTheSlack(t *testing.T) {
	var f settingsFlags
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	f.bind(flags)
	require.NoError(t, flags.Parse([]string{"--quick"}))
	edits, err := f.read()
	require.NoError(t, err)
	require.Equal(t, new(ledger.QuickInterval), edits.Pace.Interval)
	require.Equal(t, new(ledger.QuickSlack), edits.Pace.Slack)
}
