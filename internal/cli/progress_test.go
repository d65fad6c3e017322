package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tools/sheet"
)

func TestALongFoundingShowsABarAndAQuickOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shown := func(takes time.Duration) string {
			var out strings.Builder
			var unit sheet.Unit
			cmd := new(cobra.Command)
			cmd.SetErr(&out)
			balances := withProgress(cmd, "balances.csv", unit)
			for percent := 1; percent <= 100; percent++ {
				time.Sleep(takes / 100)
				balances.Progress("reading", float64(percent)/100)
			}
			return out.String()
		}
		require.Empty(t, shown(time.Second))
		require.Regexp(t, `^\[#+ +\]  4\d% reading\n\[#+ +\]  8\d% reading\n\[#+\] 100% reading\n$`, shown(12*time.Second))
	})
}
