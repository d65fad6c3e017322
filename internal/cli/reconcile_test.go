package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func restoredHome(s *shell) {
	home, backup := s.TempDir(), filepath.Join(s.TempDir(), "backup")
	s.env = append(s.env, "HOME="+home)
	const rent, payroll = "send dev:87 250 --from dev:86 --ref rent", "send --csv payroll.csv --ref march --from dev:86"
	row := ledger.KeyOf(ledger.DevKey(87)).Address() + ",10\n"
	s.quillway(0, "send dev:87 1 --from dev:86")
	require.NoError(s, os.CopyFS(backup, os.DirFS(home)))
	s.quillway(0, rent)
	s.write("payroll.csv", row+row)
	s.quillway(0, payroll)

	s.env = append(s.env, "HOME="+backup)
	s.write("payroll.csv", row+row+row)
	if s.hasRefs() {
		require.Contains(s, s.quillway(0, payroll+" --dry-run"), "An earlier run signed 2 of them, which leaves 10 to pay")
		require.Contains(s, s.quillway(1, "send --csv payroll.csv --from dev:86"), "may repeat 3 payments whose refs this machine has no record of")
		s.quillway(0, rent)
		s.quillway(0, payroll)
		s.quillway(0, "reconcile --from dev:86")
		s.spent("dev:86", 281, 5)

		s.env = append(s.env, "HOME="+home) // which lacks the third row
		s.write("payroll.csv", row)
		named := strings.Replace(payroll, "march", "april", 1)
		s.quillway(1, named)
		s.quillway(0, named+" --record-checked")
		s.quillway(0, strings.Replace(payroll, "march", "may", 1))
		s.spent("dev:86", 301, 8)
		return
	}
	require.Contains(s, s.quillway(1, rent), "quillway reconcile --from dev:86")
	s.quillway(1, payroll)
	require.Contains(s, s.quillway(1, payroll+" --dry-run"), "quillway reconcile")
	require.Contains(s, s.quillway(exitUndecided, "reconcile --from dev:86 --csv payroll.csv --ref march"), "may have been another payout")
	var report reconcileReport
	s.json(exitUndecided, "reconcile --from dev:86", &report)
	require.Equal(s, []any{3 + int(s.head()), uint64(4)}, []any{len(report.Missing), *report.Accept})
	naming := fmt.Sprintf("reconcile --from dev:86 --paid %s=rent --csv payroll.csv --ref march --nonces 2-99", report.Missing[0].ID)
	require.Contains(s, s.quillway(exitUndecided, naming), "add --accept 4")
	s.quillway(1, naming+" --accept 5")
	s.quillway(1, naming+" --accept 4 --paid 00=tea")
	s.quillway(1, rent)

	s.quillway(0, naming+" --accept 4")
	s.quillway(0, rent)
	s.quillway(0, payroll)
	s.spent("dev:86", 281, 5+s.head())

	s.env = append(s.env, "HOME="+home)
	s.quillway(1, "send dev:87 1 --from dev:86")
	s.quillway(0, "send dev:87 1 --from dev:86 --shared-key")
}
