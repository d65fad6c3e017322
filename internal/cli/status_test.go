package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

func TestStatusFailsWhileStatusesLagTheBaseChain(t *testing.T) {
	status := new(api.Status)
	require.Empty(t, findOutage(status, false, 0, time.Second))
	status.Alarms = []api.Alarm{{Kind: "finality_lags"}}
	require.Contains(t, findOutage(status, false, 0, time.Second), "behind the base chain")
}
