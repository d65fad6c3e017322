package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
)

func TestEveryRowThatAnotherAccountHasSignedIsNamed(t *testing.T) {
	t.Setenv("QUILLWAY_HOME", t.TempDir())
	network := clienttest.New(nil)
	c, err := client.New(client.Config{Gateways: []string{network.Gateway(nil).URL}, Genesis: network.Genesis, HTTP: network.HTTP()})
	require.NoError(t, err)
	send := func(from, rows string) error {
		f := sendFlags{csv: "pay.csv", wait: client.Confirmed, payerFlags: payerFlags{from: from, maxFee: "100"}}
		p, err := f.openNamed(t.Context(), c)
		require.NoError(t, err)
		defer p.store.Close()
		return f.sendFile(t.Context(), quietCommand(), p, []byte(payees.Replace(rows)), client.Payment{EvenIfFrozen: true})
	}
	require.NoError(t, send("dev:1", "BOB,3,,inv-1\nBOB,20,,inv-2\n"))
	require.NoError(t, send("dev:2", "ANN,7,,inv-3\n"))
	err = send("dev:3", "ANN,500,,inv-1\nBOB,20,,inv-2\nANN,7,,inv-3\n")
	for _, line := range []string{"1", "2", "3"} {
		require.ErrorContains(t, err, "line "+line+`: this wallet has signed the ref "inv-`+line)
	}
}
