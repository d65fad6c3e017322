package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func (s *shell) answersYes(line string) string {
	return s.expect(0, s.command(s.Context(), "sh", "-ec", "echo yes | quillway "+line))
}

func TestNoChangeOfKeysLeavesTheReplacedOnesAsMasterUnasked(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(*devnet.Options) {})
	account := s.address("dev:30")
	s.quillway(0, "rekey dev:30 --spender dev:31 --new-master dev:31 --leave-exposed")
	require.Contains(s, s.quillway(1, "rekey "+account+" --spender dev:32 --master dev:31"), "--keep-master")
	require.Contains(s, s.quillway(1, "rekey "+account+" --spender dev:32 --master dev:31 --order change.json"), "--keep-master")
	s.quillway(0, "rekey "+account+" --spender dev:32 --master dev:31 --keep-master")
	s.quillway(0, "rekey "+account+" --spender dev:33 --master dev:31") // it no longer spends

	t.Log("Of two changes with one number and one spender, the one that keeps the master loses.")
	s.quillway(0, "rekey "+account+" --spender dev:34 --master dev:31 --order keeps.json")
	s.answersYes("rekey sign keeps.json --key dev:31 --out signed.json")
	s.quillway(0, "rekey "+account+" --spender dev:34 --master dev:31 --new-master dev:35")
	require.NotContains(s, s.quillway(1, "rekey submit signed.json --from dev:20"), "confirmed")

	for _, role := range []string{"--keep-master --spender ", "--spender dev:41 --new-master "} {
		require.Contains(s, s.quillway(1, "rekey dev:40 "+role+ledger.Key{}.Address()), "nobody could sign")
	}
}

func TestOnAPrivateNetworkAChangeOfKeysIsSeenAnchoredAndItsLinkReads(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Private, o.BaseInterval = true, time.Second })
	require.Contains(s, s.quillway(0, "rekey dev:30 --leave-exposed --wait anchored --timeout 2m --spender "+s.address("dev:31")+" --new-master "+s.address("dev:32")), "in block")
	s.quillway(0, "keys link me "+s.address("dev:30")+" --spender dev:31")
	s.quillway(0, "balance "+s.address("dev:30")+" --as me --as dev:31") // the link has no address in pesos
}

func TestAFollowerWhoIsNamedByALinkIsItsSpender(t *testing.T) {
	t.Setenv("QUILLWAY_HOME", t.TempDir())
	ring, err := keyring.Default()
	require.NoError(t, err)
	stolen, present := ledger.KeyOf(ledger.DevKey(1)), ledger.KeyOf(ledger.DevKey(2))
	_, err = ring.SaveLink("auditor", ledger.SoleKey(present), stolen)
	require.NoError(t, err)
	keys, err := followerKeys([]string{"auditor"})
	require.NoError(t, err)
	require.Equal(t, []ledger.Key{present}, keys)
}

func TestWithOpenersAnUnopenedAccountCostsOnlyItsOwnRowOrHold(t *testing.T) {
	t.Parallel()
	s, stranger := withMoney(t, func(o *devnet.Options) { o.Openers = true }), ledger.KeyOf(ledger.DevKey(90_000)).Address()
	s.quillway(0, "keys policy freezer --needed 1 dev:104 dev:105")
	s.write("list.csv", s.address("dev:30")+"\n"+stranger+"\n"+s.address("dev:31")+"\n")
	for _, flag := range []string{" --dry-run", ""} {
		require.Contains(s, s.quillway(exitRejected, "freeze --csv list.csv --from freezer --key dev:104"+flag), "line 2: "+stranger)
	}
	for _, suspect := range []string{"dev:30", "dev:31"} {
		require.Contains(s, s.quillway(1, "send dev:20 1USD --from "+suspect), "frozen")
	}

	hold := "pocket hold " + stranger + " 5USD --for 1h --from dev:9 --takers dev:40"
	require.Contains(s, s.quillway(1, hold), "no take could pay it")
	s.quillway(0, "admit "+stranger+" --from dev:9")
	s.quillway(0, hold)

	t.Log("A freeze that is signed as an order names the pockets too.")
	s.quillway(0, "freeze dev:9 --from freezer --order freeze.json")
	s.answersYes("order sign freeze.json --key dev:104 --out signed.json")
	require.Contains(s, s.expect(0, s.command(s.Context(), "sh", "-ec", "quillway order submit signed.json 2>&1")), "NOT FROZEN")
}

func TestAChangeOfKeysNamesWhatTheReplacedOnesWouldKeep(t *testing.T) {
	t.Parallel()
	for _, isPrivate := range []bool{false, true} {
		s := withMoney(t, func(o *devnet.Options) { o.Private = isPrivate })
		s.quillway(0, "keys policy agent --needed 2 dev:30 dev:51")
		s.quillway(0, "pocket hold dev:51 5USD --for 1h --from dev:30 --takers agent")
		s.quillway(0, "pocket hold dev:52 5USD --for 1h --from dev:30 --takers dev:52")
		pocket, safe := s.quillway(0, "pocket address dev:30 dev:51 --takers agent"), s.quillway(0, "pocket address dev:30 dev:52 --takers dev:52")
		dollars, pesos := s.address("dev:30"), ledger.DevPesos(30).Address().Address()

		const change = " --spender dev:31 --new-master dev:32"
		for _, flags := range []string{"", " --order change.json"} {
			refusal := s.quillway(1, "rekey dev:30"+change+flags)
			require.Contains(t, refusal, pesos)
			require.Contains(t, refusal, strings.TrimSpace(pocket))
			require.NotContains(t, refusal, strings.TrimSpace(safe))
		}
		require.Contains(t, s.quillway(1, "rekey dev:30@MXN"+change), dollars)
		s.quillway(0, "rekey dev:30 --leave-exposed"+change)
		s.quillway(0, "rekey dev:30@MXN"+change)

		t.Log("A later change finds the spender that it replaces in the history.")
		s.quillway(0, "keys link me "+dollars+" "+pesos+" --spender dev:31")
		s.quillway(0, "pocket hold dev:53 5USD --for 1h --from me --takers dev:31 --key dev:31")
		refusal := s.quillway(1, "rekey "+dollars+" --spender dev:33 --master dev:32")
		require.Contains(t, refusal, strings.TrimSpace(s.quillway(0, "pocket address me dev:53 --takers dev:31")))
	}
}

func TestAChangeOfKeysNamesAReplacedKeyThatIsAFollower(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Private = true })
	follower := fmt.Sprint("dev:", ledger.DevFollower)
	s.quillway(0, "send "+follower+" 50USD --from dev:20")
	require.Contains(s, s.quillway(1, "rekey "+follower+" --spender dev:31 --new-master dev:31"), "--remove-follower "+s.address(follower))
}

func TestAChangeOfKeysNamesEveryFollowerThatMayBeASpenderWhichNoHistoryShows(t *testing.T) {
	settings, follower, staying := new(ledger.Settings), ledger.KeyOf(ledger.DevKey(1)), ledger.KeyOf(ledger.DevKey(2))
	settings.SetPrivacy(ledger.Privacy{Private: true, Followers: []ledger.Key{follower, staying}})
	exposed := replacement{isVague: true, staying: []ledger.Key{staying}}.followers(settings)
	require.Len(t, exposed, 1)
	require.Contains(t, exposed[0], follower.Address())
}
