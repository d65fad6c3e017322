package notify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEarlierNetworksWebhookIsOlderThoughItsBlockIsHigher(t *testing.T) {
	inOrder := []string{
		`{"type":"payment.received","timestamp":"2027-01-31T09:00:02.000Z","data":{"account":"qw1","ref":"ana","height":900}}`,
		`{"type":"payment.received","timestamp":"2027-02-01T08:00:00.000Z","data":{"account":"qw1","ref":"bo","height":9}}`,
		`{"type":"payment.received","timestamp":"2027-02-01T08:00:00.000Z","data":{"account":"qw1","ref":"ana","height":10}}`,
	}
	for i, a := range inOrder {
		for j, b := range inOrder {
			require.Equal(t, i < j, isOlder([]byte(a), []byte(b)), "%d and %d", i, j)
		}
	}
}
