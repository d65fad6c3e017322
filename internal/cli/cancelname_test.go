package cli

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// strand runs a payout through a gateway that loses what is posted to it, and stops the run once that has happened.
func (o *office) strand(rows, flags string) {
	o.Helper()
	ctx, stop := context.WithCancel(o.Context())
	defer stop()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && strings.Contains(request.URL.Path, "/transfers") {
			stop()
			http.Error(w, "lost", http.StatusServiceUnavailable)
		} else {
			o.ServeHTTP(w, request)
		}
	}))
	defer gateway.Close()
	lossy := *o
	lossy.flags, lossy.ctx = " --from dev:0 --gateways "+gateway.URL+" --genesis "+o.Genesis.ChainID().String(), ctx
	o.exits(exitUndecided, lossy.pay(rows, flags))
}

func (o *office) exits(status int, err error) {
	o.Helper()
	exit, _ := errors.AsType[exitError](err)
	require.Equal(o, status, exit.status, "%v", err)
}

func TestCancellingAPayoutByItsNameEndsEachOfItsRowsAndNoOthers(t *testing.T) {
	for _, rows := range []string{"ANN,5,inv-1\nANN,7,inv-2\n", "ANN,5,\nANN,7,\n", "ANN,5,inv-1\nANN,7,\n"} {
		o := newOffice(t)
		o.strand(rows, "--ref january")
		o.strand("BOB,100,inv-3\n", "--ref february")
		for range 2 {
			require.NoError(t, o.run("cancel --ref january"))
			o.exits(exitRejected, o.pay(rows, "--ref january"))
		}
		require.ErrorContains(t, o.pay(rows+"ANN,9,inv-4\n", "--ref january"), "was cancelled")
		require.NoError(t, o.pay("BOB,100,inv-3\n", "--ref february"))
		o.annHas(0)
	}
}

func TestCancellingAPayoutSaysWhichRowsWerePaid(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", "--ref january"))
	o.strand("ANN,5,inv-1\nANN,7,inv-2\n", "--ref january")
	require.ErrorContains(t, o.run("cancel --ref january"), "too late")
	o.exits(exitRejected, o.pay("ANN,5,inv-1\nANN,7,inv-2\n", "--ref january"))

	require.NoError(t, o.pay("ANN,9,\n", "--ref february"))
	o.loseRecord()
	require.ErrorContains(t, o.run("cancel --ref february"), "too late")
	require.ErrorContains(t, o.pay("ANN,9,\nBOB,3,\n", "--ref february"), "was cancelled", "the name is closed, though all its rows were paid")
	o.annHas(5 + 9)
}

func TestAPayoutThatWasCancelledBeforeItWasRunPaysNoRow(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.run("cancel --ref january"))
	for _, rows := range []string{"ANN,5,inv-1\n", "ANN,5,\n"} {
		require.ErrorContains(t, o.pay(rows, "--ref january"), "was cancelled")
		o.loseRecord()
	}
	o.annHas(0)
}

func TestCancelRefusesANameWhoseRowsItCannotEnd(t *testing.T) {
	o := newOffice(t)
	o.strand("ANN,5,inv-1\n", "--ref january")
	o.strand("BOB,6,\n", "--ref february")
	require.NoError(t, o.run("send "+ledger.Key{2}.Address()+" 1 --ref february"))
	require.ErrorContains(t, o.run("cancel --ref february"), "and also the payment")

	own := o.flags
	o.flags = strings.Replace(own, "dev:0", "dev:1", 1)
	require.ErrorContains(t, o.run("cancel --ref january"), "name that with --from")
	require.NoError(t, o.run("cancel --ref january --separate-refs"))

	o.flags = own
	rosters, _ := filepath.Glob(filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains", "*", "*.payouts"))
	require.NoError(t, os.RemoveAll(rosters[0]))
	require.ErrorContains(t, o.run("cancel --ref january"), "use --all")
}

func TestCancelDoesNotRejectWhatAnotherNetworkMayHavePaid(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", "--ref january"))
	earlier := o.Network
	o.moveTo(clienttest.New(nil, ledger.Key{9}))
	for _, name := range []string{"inv-1", "january"} {
		require.ErrorContains(t, o.run("cancel --ref "+name), "may have paid it there")
	}
	require.NoError(t, o.run("cancel --ref inv-1 --separate-network"))

	o.moveTo(earlier.Refound(earlier.Seal()))
	for _, name := range []string{"inv-1", "january"} {
		require.ErrorContains(t, o.run("cancel --ref "+name), "too late")
	}
}
