package rollcall

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestAnEarlierReleaseCountsAsHavingTheLinksThatItDoesNotDeny(t *testing.T) {
	producer, gateway := ledger.Key{1}, ledger.Key{2}
	for reply, has := range map[string][2]bool{
		"":             {true, true}, // it does not know the call
		"\x00":         {true, true},
		"\x01":         {true, false},
		"\x00\x00\x01": {false, true},
		"\x00\x01\x00": {true, false},
		"\x01\x01\x01": {true, true}, // the gateway is not listed yet
	} {
		reach := readReach([]byte(reply), []ledger.Key{producer, gateway})
		require.Equal(t, has, [2]bool{reach.HasAny(producer), reach.HasGateway(gateway)}, "%q", reply)
	}
}
