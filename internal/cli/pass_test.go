package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

// The guides name devnet keys, which are in no keyring. So a command that names none of its own is told whose machine it is on.
func TestTheGuidesToMoneyWorkOnAPrivateNetworkWithNoFollowersKey(t *testing.T) {
	t.Parallel()
	for page, readers := range map[string]map[string]string{
		"money.md":      {"issue.json|submit ana.json": "dev:201", "seizure.json|submit signed.json": "dev:206"},
		"remittance.md": {"order quote|submit deal": "dev:51", "order take|submit take1|pocket refund": "dev:52"},
	} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			s := newShell(t, devnettest.Start(t, devnet.Options{Private: true, Money: true, Accounts: 300, Signers: 1, BlockInterval: 500 * time.Millisecond}))
			script := s.examples("sh", page)
			for words, key := range readers {
				script = regexp.MustCompile(`(?m)(quillway .*(`+words+`))`).ReplaceAllString(script, "QUILLWAY_AS="+key+" $1")
			}
			s.printsAsItSays(script, s.command(s.Context(), "sh", "-ec", script))
		})
	}
}

func TestAFileOfPassesIsReadHoweverItWasSavedOrTheCauseIsNamed(t *testing.T) {
	t.Parallel()
	s := newShell(t, devnettest.Start(t, devnet.Options{Private: true, Signers: 1}))
	pass, balance := s.quillway(0, "pass dev:1"), "balance "+s.address("dev:1")
	require.Contains(t, s.quillway(1, balance), "--pass")
	for content, complaint := range map[string]string{
		pass: "", "\ufeff" + pass[:len(pass)-1] + "\r\n\r\n": "", s.quillway(0, "pass dev:2") + pass: "",
		"": "is empty", "\xff\xfe0\x00": "UTF-8", pass[2:]: "not a pass", "ff" + pass[2:]: "another network, or has been changed",
	} {
		s.write("p", content)
		require.Contains(t, s.quillway(min(len(complaint), 1), balance+" --pass p"), complaint)
	}
	require.NotContains(t, s.quillway(1, balance+" --pass "+pass), pass[:100], "a pass is a secret")
	require.Contains(t, s.quillway(1, "pass "+s.address("dev:1")), "you hold no key")
}

func TestNotifyFollowsAPrivateNetworkWithAFollowersKeyAndPassesNoBlockWithout(t *testing.T) {
	t.Parallel()
	s := newShell(t, devnettest.Start(t, devnet.Options{Private: true, Signers: 1, Gateways: 1}))
	var heard atomic.Bool
	endpoint := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { heard.Store(true) }))
	defer endpoint.Close()
	s.write("accounts.csv", s.address("dev:9")+"\n")
	s.write("secret", "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n")
	s.quillway(0, "notify add accounts.csv --state state --create")
	s.quillway(0, "send dev:9 5 --from dev:1")
	line := "notify --secret secret --state state --from 1 --admin 127.0.0.1:0 --url " + endpoint.URL
	require.Contains(t, s.quillway(1, line+" --as dev:9"), "follower's pass")

	command := s.command(t.Context(), devnettest.Program(t), strings.Fields(fmt.Sprint(line, " --as dev:", ledger.DevFollower))...)
	log, err := os.Create(filepath.Join(s.dir, "log"))
	require.NoError(t, err)
	defer log.Close()
	command.Stderr = log
	require.NoError(t, child.Start(command))
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	require.Eventually(t, heard.Load, devnettest.Timeout, 25*time.Millisecond)
	logged, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	admin := "http://" + string(regexp.MustCompile(`address=(\S+)`).FindSubmatch(logged)[1])
	require.Eventually(t, func() bool {
		_, err := web.Fetch(t.Context(), admin+"/readyz", nil)
		return err == nil
	}, devnettest.Timeout, 25*time.Millisecond)
}
