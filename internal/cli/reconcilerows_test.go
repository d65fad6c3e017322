package cli

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

func TestRowsThatASpareMachinePaidAreKnownAsPaidThoughThisOneSignedThemToo(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{RuleVersion: beforeRefs, Money: true, Accounts: 300, Signers: 1, BlockInterval: 200 * time.Millisecond})
	for i, nonces := range []string{"the same", "later", "later and cancelled"} {
		t.Run(nonces, func(t *testing.T) {
			s, from, bob := newShell(t, network), fmt.Sprint(" --from dev:", 60+i), fmt.Sprint("dev:", 70+i)
			spare, wages, had := *s, " --csv wages.csv --ref jan"+from, s.account(bob).Balance
			spare.env = append(slices.Clip(s.env), "HOME="+s.TempDir())
			rows := s.address("dev:1") + ",50.00,,w1\n" + s.address(bob) + ",10.00,,\n"
			s.write("wages.csv", rows)
			if nonces != "the same" {
				s.cutShort(os.Kill, false, "send dev:2 7.00 --valid-for 0 --ref rent"+from)
			}
			s.cutShort(os.Kill, false, "send --valid-for 0"+wages)
			spare.quillway(0, "send"+wages)
			if nonces == "later and cancelled" {
				_, said := s.start("cancel --all" + from)(false)
				require.Greater(t, s.account(fmt.Sprint("dev:", 60+i)).Nonce, uint64(3), said)
			}
			require.Contains(t, s.quillway(0, "reconcile --accept 2 --nonces 0-2"+wages), "noted 2 refs")
			require.Contains(t, s.quillway(0, "send"+wages), "2 paid")
			require.Equal(t, had+1000, s.account(bob).Balance)

			s.write("wages.csv", "# "+rows)
			require.Contains(t, s.quillway(0, "send"+wages), "50.00 USD HAS been paid")
		})
	}
}
