package cli

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// An office runs commands in this process, for the first account of a network on paper.
type office struct {
	*testing.T
	*clienttest.Network
	flags, dir string
	ctx        context.Context  // of its commands
	said       *strings.Builder // by the last
}

func newOffice(t *testing.T) *office {
	o := &office{T: t, dir: t.TempDir(), ctx: t.Context(), said: new(strings.Builder)}
	t.Chdir(o.dir)
	t.Setenv("XDG_CACHE_HOME", o.dir)
	o.moveTo(clienttest.New(nil))
	o.loseRecord()
	return o
}

func (o *office) moveTo(network *clienttest.Network) {
	gateway := httptest.NewServer(network)
	o.Cleanup(gateway.Close)
	network.Seal()
	o.Network, o.flags = network, " --from dev:0 --gateways "+gateway.URL+" --genesis "+network.Genesis.ChainID().String()
}

func (o *office) loseRecord() { o.Setenv("QUILLWAY_HOME", o.TempDir()) }

func (o *office) run(line string) error {
	root := newRootCommand()
	o.said.Reset()
	root.SetOut(o.said)
	root.SetErr(o.said)
	root.SetArgs(strings.Fields(line + o.flags))
	return root.ExecuteContext(o.ctx)
}

func (o *office) pay(rows, flags string) error {
	require.NoError(o, os.WriteFile(filepath.Join(o.dir, "pay.csv"), []byte(payees.Replace("to,amount,ref\n"+rows)), 0o600))
	return o.run("send --csv pay.csv " + flags)
}

func (o *office) annHas(amount uint64) {
	o.Helper()
	balance, _ := o.Account(ledger.Key{1})
	require.Equal(o, amount, balance)
}

func TestAMachineWithNoRecordPaysNoRowAgainUnderAnotherRef(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,004471\nANN,7,\nANN,9,\n", "--ref january"))
	for rows, flags := range map[string]string{"ANN,5,4471\n": "--ref again", "ANN,7,\n": "", "ANN,9,\n": "--ref february --dry-run"} {
		o.loseRecord()
		require.ErrorContains(t, o.pay(rows, flags), "no record of")
	}
	require.ErrorContains(t, o.pay("ANN,5,4471\n", "--ref january"), `may repeat a payment of the payout "january"`)
	require.NoError(t, o.pay("ANN,9,\nANN,1,\nANN,7,\nANN,5,004471\n", "--ref january"), "it knows the rows, in any order")
	o.annHas(5 + 7 + 9 + 1)

	o.loseRecord()
	require.NoError(t, o.pay("ANN,7,\n", "--ref february --record-checked --dry-run"))
	require.Error(t, o.pay("ANN,7,\n", "--ref february"), "a dry run notes nothing")
	require.NoError(t, o.pay("ANN,7,\n", "--ref february --record-checked"))
	require.NoError(t, o.pay("ANN,7,\n", "--ref march"), "it asks only once about a payment")
	require.ErrorContains(t, o.pay("ANN,5,4471\n", "--ref april"), "no record of", "nobody was shown that one")
	o.annHas(22 + 7 + 7)
}

func TestARefoundedNetworkTakesOverTheRecordOfTheEarlierOne(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	height := o.Seal()
	require.NoError(t, o.pay("ANN,5,inv-1\nANN,7,inv-2\n", "")) // which the new network gives up
	for range 2 {
		o.moveTo(o.Refound(height))
		require.NoError(t, o.pay("ANN,5,inv-1\nANN,7,inv-2\n", ""))
		o.annHas(12)
		height = o.Seal()
	}
	o.loseRecord()
	require.ErrorContains(t, o.pay("ANN,5,inv-1\n", ""), "quillway reconcile")
	require.NoError(t, o.run("send "+ledger.Key{1}.Address()+" 1"), "a payment with no --ref needs no record")
}

func TestANetworkThatIsRefoundedFromOneWithNoRefsPaysNoneAgain(t *testing.T) {
	o := newOffice(t)
	o.moveTo(clienttest.NewUnder(ledger.RefTransfers.Since()-1, nil))
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	o.moveTo(o.Refound(o.Seal()))
	require.NoError(t, o.pay("ANN,5,inv-1\nANN,7,inv-2\n", ""))
	o.annHas(12)
	o.loseRecord()
	require.ErrorContains(t, o.pay("ANN,5,inv-1\n", ""), "quillway reconcile")
	o.annHas(12)
}

func TestARefThatWasCancelledBeforeItWasOrderedIsNeverPaid(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.run("cancel --ref inv-1"))
	o.loseRecord()
	exit, _ := errors.AsType[exitError](o.pay("ANN,5,inv-1\nANN,7,inv-2\n", ""))
	require.Equal(t, exitRejected, exit.status)
	require.ErrorContains(t, o.run("cancel --ref inv-2"), "too late")
	o.annHas(7)

	require.ErrorContains(t, o.run("cancel --all --ref inv-3"), "or else --ref or --all")
	require.ErrorContains(t, o.run("send dev:1 5 --expires 0s"), "must be above 0")
}

func TestCancelClosesNoRefThatNamesAPayoutOrAnotherAccountsPayment(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\nANN,7,\n", "--ref january"))
	require.ErrorContains(t, o.run("cancel --ref january"), "names a payout")
	o.flags = strings.Replace(o.flags, "dev:0", "dev:1", 1)
	require.ErrorContains(t, o.run("cancel --ref inv-1"), "name that with --from")
}

func TestARecordThatIsPutBackAfterARefoundingIsTakenOver(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	backup := os.Getenv("QUILLWAY_HOME")
	o.moveTo(o.Refound(o.Seal()))
	o.loseRecord()
	require.ErrorContains(t, o.pay("ANN,5,inv-1\n", ""), "quillway reconcile")
	require.NoError(t, os.CopyFS(filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains"), os.DirFS(filepath.Join(backup, "chains"))))
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	o.annHas(5)
}

func TestARowThatWasSignedAsItsNetworkDiedIsNotPaidAgain(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	books, _ := filepath.Glob(filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains", "*", "*.book"))
	require.NoError(t, os.Remove(books[0])) // as if the run had never heard
	o.moveTo(o.Refound(o.Seal()))
	require.NoError(t, o.run("reconcile --accept 0"))
	exit, _ := errors.AsType[exitError](o.pay("ANN,5,inv-1\nANN,7,inv-2\n", "--timeout 3s"))
	require.Equal(t, exitUndecided, exit.status)
	o.annHas(12)
}

func TestAGenesisIsFetchedOnceAndItsCacheIsNotTrusted(t *testing.T) {
	o, fetches := newOffice(t), new(atomic.Int64)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/genesis" {
			fetches.Add(1)
		}
		o.ServeHTTP(w, request)
	}))
	defer gateway.Close()
	chainID := o.Genesis.ChainID().String()
	o.flags = " --from dev:0 --gateways " + gateway.URL + " --genesis " + chainID
	for range 2 {
		require.NoError(t, o.run("ref"))
	}
	require.EqualValues(t, 1, fetches.Load())

	data, err := json.Marshal(clienttest.NewUnder(ledger.FirstRuleVersion, nil).Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(o.dir, "quillway", chainID+".genesis"), data, 0o600))
	require.NoError(t, o.run("ref"))
	require.EqualValues(t, 2, fetches.Load())
}
