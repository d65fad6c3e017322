package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/sys/alarm"
)

func TestAGatewayThatIsStuckIsNotReady(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open().settle()
	s.alarms.Raise(alarm.NoProgress, "stuck")
	require.Equal(t, api.CodeUnavailable, s.get("/readyz").Code)
	s.alarms.Clear(alarm.NoProgress)
	require.Empty(t, s.get("/readyz").Code)
}
