package drill

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAGatewayCannotHideLostTransfersFromTheDrills(t *testing.T) {
	t.Parallel()
	signers := ledgertest.NewSigners(0, 1, 1, 1)
	genesis := signers.Genesis()
	payment := ledger.Payment{Amount: 1, Fee: 1}
	transfer := payment.Sign(genesis.ChainID(), ledger.DevKey(0))
	after := func(tip *ledger.Tip, transfers ...ledger.Transfer) *ledger.Tip {
		return tip.After(signers.Sign(genesis.ChainID(), signers.Next(tip, transfers...).Head))
	}
	start := genesis.Tip()
	full, emptied := after(start, transfer), after(start)
	last := after(full)

	served := api.Block{Signed: hex.EncodeToString(codec.Encode(&full.Signed))}
	_, err := wholeBlock(served, new(ledger.Signed))
	require.Error(t, err, "a transfer is left out")
	served.Transfers = []string{hex.EncodeToString(transfer)}
	_, err = wholeBlock(served, new(ledger.Signed))
	require.NoError(t, err)

	require.NoError(t, checkLine(genesis, []ledger.Signed{start.Signed, full.Signed, last.Signed}))
	require.Error(t, checkLine(genesis, []ledger.Signed{start.Signed, emptied.Signed, last.Signed}), "an empty block stands in for it")
	emptied.Certificate = full.Certificate
	require.Error(t, checkLine(genesis, []ledger.Signed{start.Signed, emptied.Signed}), "nobody signed the last")
}
