package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger/codec"
)

func FuzzCondition(f *testing.F) {
	f.Add(codec.Encode(&Condition{Phase: tenure.Active}))
	f.Add(codec.Encode(&Condition{Phase: tenure.Active + 1}))
	f.Fuzz(func(_ *testing.T, reply []byte) {
		if condition := new(Condition); codec.Decode(reply, condition) == nil {
			_ = condition.Phase.String()
		}
	})
}

func TestBlocksFlowUnderAnAlarmWhileTheirDatesWaitForRealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead = time.Minute
		c := newClusterDated(t, time.Now().Add(ahead), 1, 1, 1, 1)
		began, signer := time.Now(), c.signers[0]
		c.start()
		c.confirm(0)
		require.Less(t, time.Since(began), 10*time.Second)
		time.Sleep(time.Second)
		require.True(t, signer.Flowing())
		require.True(t, signer.Alarms().Raised(alarm.FutureTip))

		c.producer.stop()
		time.Sleep(12 * time.Second)
		require.False(t, signer.Flowing(), "though its tip is still dated in the future")
		c.producer.start()

		time.Sleep(ahead)
		require.False(t, signer.Alarms().Raised(alarm.FutureTip))
		require.WithinDuration(t, time.Now(), signer.Chain().Tip().Time(), c.genesis.BlockInterval())
	})
}
