package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// A block of 400,000 has some twenty pairs of accounts with the same 32 bits of hash.
func TestAccountsWithEqualHashesAreToldApart(t *testing.T) {
	hashOf := func(i int) uint32 { return -uint32(i % 7) } // some run round the table's end
	table, changes := newTouched(0), []change(nil)
	for i := range 100 {
		key := ledger.IdleAccount(uint64(i))
		require.EqualValues(t, -1, table.find(changes, &key, hashOf(i)))
		table, changes = table.add(hashOf(i), int32(i)), append(changes, change{key: key})
	}
	for i := range changes {
		require.EqualValues(t, i, table.find(changes, &changes[i].key, hashOf(i)))
	}
}
