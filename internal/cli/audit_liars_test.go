package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestTheAuditIsToldOfLiarsByTheirKeysAndStillSaysThatItHasNoVotes(t *testing.T) {
	liar := ledger.KeyOf(ledger.DevKey(1))
	record, err := labRecord(nil, []string{liar.String()})
	require.NoError(t, err)
	require.Equal(t, []ledger.Key{liar}, record.Liars)
	require.NotEmpty(t, record.Missing)

	_, err = labRecord(nil, []string{"signer-3"})
	require.ErrorContains(t, err, "--liars")
}
