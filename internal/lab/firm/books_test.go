package firm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func TestTheBooksNameEveryWayToPayWrongly(t *testing.T) {
	var chainID ledger.Hash
	shop := ledger.KeyOf(ledger.DevKey(1))
	pay := func(nonce, amount uint64, memo string) ledger.Transfer {
		return ledger.Payment{To: shop, Amount: amount, Nonce: nonce, Memo: []byte(memo)}.Sign(chainID, ledger.DevKey(0))
	}
	first, second := pay(0, 1, "order-1"), pay(1, 1, "order-1")
	for want, c := range map[string]struct {
		told  client.Status
		chain []ledger.Transfer
	}{
		"":                   {client.Confirmed, []ledger.Transfer{first}},
		"paid 2 times":       {client.Confirmed, []ledger.Transfer{first, second}},
		"no block has it":    {client.Final, nil},
		"paid order-1, but":  {client.Confirmed, []ledger.Transfer{second}},
		"never be paid":      {client.Rejected, []ledger.Transfer{first}},
		"no definite end":    {client.Pending, []ledger.Transfer{first}},
		"on other terms":     {client.Confirmed, []ledger.Transfer{pay(0, 2, "order-1")}},
		"nobody ordered the": {client.Confirmed, []ledger.Transfer{first, pay(1, 1, "gift")}},
	} {
		books := &Books{Account: first.From(), Receiver: shop}
		books.told("a machine", books.add(""), c.told, first.ID(chainID))
		if _, broken := books.Check(chainID, c.chain); want == "" {
			require.Empty(t, broken)
		} else {
			require.NotEmpty(t, broken, want)
			require.Contains(t, broken[0], want)
		}
	}
}

func TestOnlyUnderEarlierRulesDoesARestoreUndoARejection(t *testing.T) {
	books := new(Books)
	books.told("a machine", books.add(""), client.Rejected, ledger.Hash{})
	books.RefsAreOnTheChain()
	books.told("a machine", books.add(""), client.Rejected, ledger.Hash{})
	books.restored()
	_, broken := books.Check(ledger.Hash{}, nil)
	require.Equal(t, []string{"order-1 has no definite end"}, broken)
}
