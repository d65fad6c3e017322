package ledger_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestAnOrdersFileHasNoFieldThatWouldLookAsIfItCounted(t *testing.T) {
	transfer := ledger.Payment{To: ledger.Key{1}, Amount: 5}.Sign(ledger.Hash{1}, ledger.DevKey(1))
	file := fmt.Sprintf(`{"chain_id":"%s","unsigned":"%x"}`, ledger.Hash{1}, transfer.Unsigned())
	require.NoError(t, json.Unmarshal([]byte(file), new(ledger.Order)))
	for _, field := range []string{`"amount":"1"`, `"unsigned":"00"`, `"Signatures":{}`} {
		require.Error(t, json.Unmarshal([]byte(strings.Replace(file, "{", "{"+field+",", 1)), new(ledger.Order)), field)
	}
	require.ErrorContains(t, json.Unmarshal([]byte(`{"legs":[],"rate":"17"}`), new(ledger.Trade)), `"rate"`)
}
