package once_test

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// found starts a network that charges nothing, from a file of balances.
func found(t *testing.T, balances string) (*rig, *devnettest.Founded) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*devnettest.Timeout)
	t.Cleanup(cancel)
	network := devnettest.Found(t, balances, "--min-fee 0 --reserve 0")
	r := &rig{t, ctx, network.Dir, network.GenesisFile, []string{network.Gateway}}
	r.awaitBlocks(1)
	return r, network
}

func TestOnARefoundedNetworkAWholeRecordGoesOnAndAnOldOrEmptyOneStops(t *testing.T) {
	devnettest.Program(t)
	t.Parallel()
	keys, whole, old := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	key, balances := filepath.Join(keys, "shop.key"), filepath.Join(keys, "balances.csv")
	require.NoError(t, os.WriteFile(key, []byte(hex.EncodeToString(ledger.DevKey(0).Seed())), 0o600))
	require.NoError(t, os.WriteFile(balances, []byte(dev(0).Address()+",1000\n"), 0o600))
	rent, payroll := fmt.Sprintf("send %s 100 --from %s --ref rent", dev(1).Address(), key), "send --csv pay.csv --ref march --from "+key
	row := func(n uint64) string { return dev(n).Address() + ",10\n" }

	first, network := found(t, balances)
	paid := first.outcome(0, whole, rent)
	first.write(whole, "pay.csv", row(2)+row(3))
	require.NoError(t, os.CopyFS(old, os.DirFS(whole)))
	first.run(0, whole, payroll)
	first.awaitBlocks(2)
	network.StopNodes()

	second, _ := found(t, devnettest.LastBalances(t, network.NodeDirs, ""))
	require.Contains(t, second.run(1, t.TempDir(), rent), "quillway reconcile")
	require.Contains(t, second.run(1, old, payroll), "quillway reconcile")
	require.Equal(t, paid.ID, second.outcome(0, whole, rent).ID)
	second.write(whole, "pay.csv", row(2)+row(3)+row(4))
	require.Contains(t, second.run(0, whole, payroll), "3 paid")
	require.Len(t, second.confirmed(), 1)
	var account api.Account
	second.get("/v1/accounts/"+dev(0).String(), &account)
	require.Equal(t, []uint64{1000 - 100 - 30, 4}, []uint64{account.Balance, account.Nonce})
}

func TestAnUnfinishedPaymentWithNoRefIsMadeOnceAfterARefounding(t *testing.T) {
	devnettest.Program(t)
	t.Parallel()
	home, balances := t.TempDir(), filepath.Join(t.TempDir(), "balances.csv")
	require.NoError(t, os.WriteFile(balances, []byte(dev(0).Address()+",1000\n"), 0o600))
	const paid, unpaid = "send dev:1 100 --from dev:0", "send dev:1 7 --from dev:0"

	first, network := found(t, balances)
	killAtPost := func(line string, isPassedOn bool) {
		doomed, kill := context.WithCancel(first.ctx)
		defer kill()
		killer := first.front(func(_ http.ResponseWriter, request *http.Request) bool {
			var batch api.BatchRequest
			if request.Method != http.MethodPost {
				return false
			} else if json.NewDecoder(request.Body).Decode(&batch) == nil && isPassedOn {
				first.replay(batch.Transfers)
			}
			kill()
			<-request.Context().Done()
			return true
		})
		require.Error(t, first.command(doomed, home, line+" --gateways "+killer).Run())
	}
	killAtPost(paid, true)
	for account := new(api.Account); account.Nonce == 0; first.awaitBlocks(1) {
		first.get("/v1/accounts/"+dev(0).String(), account)
	}
	first.run(0, home, "send dev:1 1 --from dev:0 --ref last") // which makes the book whole
	killAtPost(unpaid, false)
	network.StopNodes()

	second, _ := found(t, devnettest.LastBalances(t, network.NodeDirs, ""))
	second.run(0, home, paid)
	second.run(0, home, unpaid)
	var account api.Account
	second.get("/v1/accounts/"+dev(1).String(), &account)
	require.EqualValues(t, 100+1+7, account.Balance)
}
