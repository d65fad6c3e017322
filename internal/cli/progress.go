package cli

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/sheet"
)

// withProgress has a file of balances show a bar while it is read. Off a terminal, it adds a line now and then.
func withProgress(cmd *cobra.Command, csv string, unit sheet.Unit) founding.Balances {
	const barWidth, overLastLine = 40, "\x1b[F\x1b[K"
	out, sometimes := cmd.ErrOrStderr(), rate.Sometimes{Interval: 5 * time.Second}
	var redraw string
	if file, ok := out.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		redraw, sometimes.Interval = overLastLine, 500*time.Millisecond
	}
	sometimes.Do(func() {})       // a file that is read at once needs no progress
	var unfinished founding.Stage // whose bar is on the last line
	return founding.Balances{CSV: csv, Unit: unit, Progress: func(stage founding.Stage, share float64) {
		draw := func() {
			if stage == unfinished {
				fmt.Fprint(out, redraw)
			}
			fmt.Fprintf(out, "[%-*s] %3d%% %s\n", barWidth, strings.Repeat("#", int(share*barWidth)), int(100*share), stage)
			unfinished = stage
		}
		if share < 1 {
			sometimes.Do(draw)
		} else if stage == unfinished {
			draw()
			unfinished = ""
		}
	}}
}
