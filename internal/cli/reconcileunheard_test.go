package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// refoundUnheard moves to a new network as if this machine had never heard what the old one paid.
func (o *office) refoundUnheard() {
	o.loseBook()
	o.moveTo(o.Refound(o.Seal()))
}

func (o *office) loseBook() {
	for _, suffix := range []string{"*.book", "*.checkpoint"} {
		files, _ := filepath.Glob(filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains", "*", suffix))
		for _, file := range files {
			require.NoError(o, os.Remove(file))
		}
	}
}

func TestAPersonDecidesTheRowsThatWereSignedAsTheirNetworkDied(t *testing.T) {
	const rows = "ANN,5,inv-1\nANN,7,inv-2\n"
	for _, version := range []uint32{3, 4} {
		o := newOffice(t)
		o.moveTo(clienttest.NewUnder(version, nil))
		require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
		paid := o.Sent(ledger.KeyOf(ledger.DevKey(0)))[0].ID(o.Genesis.ChainID()).String()
		o.strand(rows, "")
		o.Seal(ledger.Payment{To: ledger.Key{2}, Amount: 1, Nonce: 1}.Sign(o.Genesis.ChainID(), ledger.DevKey(0))) // another machine's
		o.refoundUnheard()
		require.NoError(t, o.run("reconcile --accept 1"))

		require.ErrorContains(t, o.run("reconcile --was-paid "+ledger.Hash{1}.String()+" --never-paid rest"), "not the id")
		require.ErrorContains(t, o.run("reconcile --was-paid rest --never-paid rest"), "given to both")
		require.NoError(t, o.run("reconcile --was-paid "+paid))
		require.Error(t, o.pay(rows, "--timeout 1s")) // the other is still in doubt
		o.annHas(5)
		require.NoError(t, o.run("reconcile --never-paid rest"))
		require.NoError(t, o.pay(rows, ""))
		o.annHas(12)
	}
}

func TestAWalletThatLosesItsBookAtTwoRefoundingsKnowsItsStore(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	o.refoundUnheard()
	require.NoError(t, o.run("reconcile --accept 0"))
	require.NoError(t, o.run("reconcile --was-paid rest"))
	require.NoError(t, o.pay("ANN,5,inv-1\nANN,7,inv-2\n", ""))
	o.refoundUnheard()
	require.NoError(t, o.run("reconcile --accept 1"))
	require.Error(t, o.pay("ANN,5,inv-1\nANN,7,inv-2\n", "--timeout 1s"), "both are in doubt")
	require.NoError(t, o.run("reconcile --was-paid rest"))
	require.NoError(t, o.pay("ANN,5,inv-1\nANN,7,inv-2\nANN,1,inv-3\n", ""))
	o.annHas(13)
}

func TestWhatOneNetworkNeverPaidIsInDoubtAgainAfterTheNextRefounding(t *testing.T) {
	o := newOffice(t)
	o.strand("ANN,5,inv-1\n", "")
	require.NoError(t, o.run("send "+ledger.Key{2}.Address()+" 1 --ref other"))
	o.refoundUnheard()
	require.NoError(t, o.run("reconcile --accept 0"))
	require.NoError(t, o.run("reconcile --never-paid rest"))
	books, _ := filepath.Glob(filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains", o.Genesis.ChainID().String(), "*.book"))
	before, err := os.ReadFile(books[0])
	require.NoError(t, err)
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	require.NoError(t, os.WriteFile(books[0], before, 0o600)) // as if the run had never heard
	o.moveTo(o.Refound(o.Seal()))
	require.NoError(t, o.run("reconcile --accept 1"))
	require.Error(t, o.pay("ANN,5,inv-1\n", "--timeout 1s"))
	require.NoError(t, o.run("reconcile --was-paid rest"))
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	o.annHas(5)
}

// loseHistory loses the book, and moves to a gateway that has given up all blocks so far.
func (o *office) loseHistory() {
	o.loseBook()
	last := o.Seal()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, _ := strconv.ParseUint(r.URL.Query().Get("from_height"), 10, 64)
		if !strings.HasSuffix(r.URL.Path, "/receipts") || from > last {
			o.ServeHTTP(w, r)
			return
		}
		problem := api.NewProblem(api.CodeUnavailable, "lost")
		problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: last, Lost: true}
		clienttest.Reply(w, problem)
	}))
	o.Cleanup(gateway.Close)
	o.flags = " --from dev:0 --gateways " + gateway.URL + " --genesis " + o.Genesis.ChainID().String()
}

func TestWhatOneHoleNeverPaidIsInDoubtAgainAfterTheNext(t *testing.T) {
	o := newOffice(t)
	o.strand("ANN,5,inv-1\n", "")
	require.NoError(t, o.run("send "+ledger.Key{2}.Address()+" 1 --ref other"))
	for accept, word := range []string{"--never-paid", "--was-paid"} {
		o.loseHistory()
		require.NoError(t, o.run("reconcile --accept "+strconv.Itoa(accept)))
		require.Contains(t, o.said.String(), `"inv-1"`)
		require.NoError(t, o.run("reconcile "+word+" rest"))
		require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
		o.annHas(5)
	}
}

func TestABookThatCannotBeSavedIsToldOf(t *testing.T) {
	o := newOffice(t)
	folder := keyring.Keyring(os.Getenv("QUILLWAY_HOME")).Account(o.Genesis.ChainID(), ledger.KeyOf(ledger.DevKey(0)))
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	o.loseBook()
	require.NoError(t, os.Symlink(filepath.Join(o.dir, "absent", "book"), folder.StorePath()+".book"))
	require.NoError(t, o.pay("ANN,5,inv-1\nANN,7,inv-2\n", ""))
	require.Equal(t, 1, strings.Count(o.said.String(), "the book cannot be saved"), o.said.String())
	o.annHas(12)
}
