package once_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/ledger"
)

var nodeRoles = []string{"signer", "producer", "gateway"}

// found starts a network of one node for each role from a file of balances, with the commands that its operators would use.
func found(t *testing.T, balances string) (r *rig, stopNodes func()) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*devnettest.Timeout)
	t.Cleanup(cancel)
	claim, dir := must(ports.Find(8)), devnettest.Folder(t)
	t.Cleanup(func() { require.NoError(t, claim.Close()) })
	r = &rig{t, ctx, dir, filepath.Join(dir, "genesis.json"), []string{"http://" + claim.Address(1)}}
	r.run(0, dir, "init base --api "+claim.Address(0))
	own := []string{"--name only", "", "--history data --api " + claim.Address(1)}
	for i, role := range nodeRoles {
		r.run(0, dir, fmt.Sprintf("init %s %s --address %s --listen %[3]s --admin %s --base-url http://%s", role, own[i], claim.Address(2+2*i), claim.Address(3+2*i), claim.Address(0)))
	}
	r.run(0, dir, fmt.Sprint("genesis --name test --min-fee 0 --reserve 0 --block-interval 250ms --base-interval 2s --rule-version ", ledger.NewestRuleVersion,
		" --balances ", balances, " base/base.json signer/signer.json producer/producer.json gateway/gateway.toml"))
	var stops []func()
	for _, role := range append([]string{"base"}, nodeRoles...) {
		for _, file := range []string{"genesis.json", "balances.bin"} {
			r.write(filepath.Join(dir, role), file, string(must(os.ReadFile(filepath.Join(dir, file)))))
		}
		command := exec.Command(devnettest.Program(t), role, "--config", filepath.Join(dir, role, "config.toml"))
		command.Stderr = must(os.Create(filepath.Join(dir, role+".log")))
		require.NoError(t, child.Start(command))
		stops = append(stops, sync.OnceFunc(func() {
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
		}))
		t.Cleanup(stops[len(stops)-1])
	}
	r.awaitBlocks(1)
	return r, func() {
		for _, stop := range stops[1:] {
			stop()
		}
	}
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

	first, stopNodes := found(t, balances)
	paid := first.outcome(0, whole, rent)
	first.write(whole, "pay.csv", row(2)+row(3))
	require.NoError(t, os.CopyFS(old, os.DirFS(whole)))
	first.run(0, whole, payroll)
	first.awaitBlocks(2)
	stopNodes()
	var tips []string
	for _, role := range nodeRoles {
		first.run(0, first.dir, fmt.Sprintf("last-balances tip --config %s/config.toml --out %[1]s.tip", role))
		tips = append(tips, role+".tip")
	}
	first.run(0, first.dir, "last-balances write --config signer/config.toml --out last.csv "+strings.Join(tips, " "))

	second, _ := found(t, filepath.Join(first.dir, "last.csv"))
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
