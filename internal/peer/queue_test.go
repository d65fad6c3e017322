package peer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllButTheWriteThatIsUnderWayCanBeWithdrawn(t *testing.T) {
	q, junk := newQueue(maxQueuedBytes[Bulk]), make([]byte, flushBytes/2)
	wanted := []message{{kind: kindFrame, body: []byte{1}}, {kind: kindPing, body: make([]byte, pingBytes)}}
	for range 100 {
		q.push(message{kind: kindFrame, body: junk})
	}
	for _, m := range wanted {
		q.push(m)
	}
	writing := q.take()
	q.withdraw(func(frame []byte) bool { return frame[0] == 0 })
	require.Less(t, q.size(), 2*flushBytes)
	q.release(writing)
	rest := q.take()
	require.Equal(t, wanted, rest)
	q.release(rest)
	require.Zero(t, q.size())
}
