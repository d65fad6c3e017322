package cli

import (
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func TestNothingIsPaidAgainUnaskedOnARefoundedNetwork(t *testing.T) {
	home, network := t.TempDir(), clienttest.NewUnder(ledger.FirstRuleVersion, nil)
	t.Setenv("QUILLWAY_HOME", home)
	send := func(f sendFlags, amount uint64, out io.Writer) error {
		gateway := httptest.NewServer(network)
		defer gateway.Close()
		c, err := client.New(client.Config{Gateways: []string{gateway.URL}, Genesis: network.Genesis})
		require.NoError(t, err)
		f.from, f.wait, f.maxFee = "dev:1", client.Confirmed, "100"
		p, err := f.openNamed(t.Context(), c)
		require.NoError(t, err)
		defer p.store.Close()
		f.narrowChecks(p)
		cmd, payment := new(cobra.Command), client.Payment{Ref: f.ref, To: ledger.Key{1}, Amount: amount, EvenIfFrozen: true}
		cmd.SetOut(out)
		cmd.SetErr(io.Discard)
		if f.csv != "" {
			return f.sendFile(t.Context(), cmd, p, []byte(payees.Replace("BOB,9\n")), payment)
		}
		return f.sendOne(t.Context(), cmd, p, payment)
	}
	_, closed := io.Pipe()
	require.NoError(t, closed.Close())
	require.ErrorContains(t, send(sendFlags{}, 5, closed), "closed pipe")
	require.NoError(t, send(sendFlags{}, 6, io.Discard))
	require.NoError(t, send(sendFlags{ref: "rent"}, 7, io.Discard))

	require.NoError(t, os.Rename(filepath.Join(home, "chains", network.Genesis.ChainID().String()), filepath.Join(home, "chains", ledger.Hash{1}.String())))
	network = clienttest.NewUnder(ledger.FirstRuleVersion, nil)
	for _, f := range []sendFlags{{ref: "wage"}, {}, {csv: "pay.csv"}, {csv: "pay.csv", dryRun: true}} {
		require.ErrorContains(t, send(f, 6, io.Discard), `ends with the ref "rent"`)
	}
	require.NoError(t, send(sendFlags{csv: "pay.csv", dryRun: true, recordChecked: true}, 0, io.Discard))
	require.ErrorContains(t, send(sendFlags{ref: "rent", recordChecked: true}, 7, io.Discard), "has signed the ref")
	require.NoError(t, send(sendFlags{ref: "wage", recordChecked: true}, 8, io.Discard))
	require.ErrorContains(t, send(sendFlags{}, 5, io.Discard), "did not finish")
	require.NoError(t, send(sendFlags{}, 6, io.Discard))
	require.NoError(t, send(sendFlags{trials: trials{onlyOther}}, 5, io.Discard))
	paid, _ := network.Account(ledger.Key{1})
	require.EqualValues(t, 8+6+5, paid)
}

func TestReconcileNotesNoFirstRefUntilTheEarlierNetworksRecordIsChecked(t *testing.T) {
	home, network := t.TempDir(), clienttest.NewUnder(ledger.FirstRuleVersion, nil)
	t.Setenv("QUILLWAY_HOME", home)
	open := func() *payer {
		gateway := httptest.NewServer(network)
		t.Cleanup(gateway.Close)
		c, err := client.New(client.Config{Gateways: []string{gateway.URL}, Genesis: network.Genesis})
		require.NoError(t, err)
		p, err := (&payerFlags{from: "dev:1"}).openNamed(t.Context(), c)
		require.NoError(t, err)
		return p
	}
	chain := network.Genesis.ChainID()
	transfer := ledger.Payment{To: ledger.Key{1}, Amount: 5}.Sign(chain, ledger.DevKey(1))
	p := open()
	require.NoError(t, p.store.Save([]client.Record{{Ref: "first", Transfer: transfer}}))
	require.NoError(t, p.store.Close())
	require.NoError(t, os.Rename(filepath.Join(home, "chains", chain.String()), filepath.Join(home, "chains", ledger.Hash{1}.String())))

	network.Seal(transfer)
	p = open()
	defer p.store.Close()
	cmd, f := newReconcileCommand(), reconcileFlags{paid: []string{transfer.ID(chain).String() + "=rent"}}
	cmd.SetOut(io.Discard)
	require.NoError(t, cmd.Flags().Set("accept", "0"))
	require.ErrorContains(t, f.reconcile(t.Context(), cmd, p), `ends with the ref "first"`)
	require.Empty(t, p.store.ByRef())
	p.isRecordChecked = true
	require.NoError(t, f.reconcile(t.Context(), cmd, p))
	require.Len(t, p.store.ByRef(), 1)
}

func TestAnOrderThatMayBePaidIsNotDraftedAgainOnARefoundedNetwork(t *testing.T) {
	home, network := t.TempDir(), clienttest.NewUnder(ledger.FirstRuleVersion, nil)
	t.Setenv("QUILLWAY_HOME", home)
	c, err := client.New(client.Config{Gateways: []string{network.Gateway(nil).URL}, Genesis: network.Genesis, HTTP: network.HTTP()})
	require.NoError(t, err)
	draft := func(amount uint64, flags ...string) error {
		f, cmd := new(sendFlags), quietCommand()
		f.bindTerms(cmd)
		require.NoError(t, cmd.ParseFlags(append(flags, "--order", filepath.Join(t.TempDir(), "order"))))
		return f.writeOrder(t.Context(), cmd, c, source{account: account{address: ledger.KeyOf(ledger.DevKey(1))}}, client.Payment{To: ledger.Key{1}, Amount: amount})
	}
	require.NoError(t, draft(5))
	require.NoError(t, os.Rename(filepath.Join(home, "chains", network.Genesis.ChainID().String()), filepath.Join(home, "chains", ledger.Hash{1}.String())))

	require.ErrorContains(t, draft(5), "may have been paid on the network "+ledger.Hash{1}.String())
	require.NoError(t, draft(6))
	require.ErrorContains(t, draft(5), "add --nonce 0")
	require.NoError(t, draft(5, "--nonce", "0"))
	require.NoError(t, draft(5), "it asks only once")
}
