package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
)

func TestSignersThatAreSilentHungOrFarBehindAreMissing(t *testing.T) {
	r := newRig(t, 1, 1, 1, 1)
	r.commit(100)
	r.sayAll(vouching(100))
	r.run(time.Second)
	require.Empty(t, r.view.Missing.Indexes())

	hung := vouching(100)
	hung.Unfit = true
	delete(r.reports, r.signers[0])
	r.say(hung, 1)
	r.say(vouching(50), 2)
	r.run(missingAfter + time.Second)
	require.Equal(t, []int{0, 1, 2}, r.view.Missing.Indexes())

	r.sayAll(vouching(100))
	r.run(time.Second)
	require.Empty(t, r.view.Missing.Indexes())
}

func TestANodeIsReadyOnlyWhileItMakesProgress(t *testing.T) {
	for want, c := range map[Reason]Condition{
		DiskHung: {DiskWaitMillis: hungMillis, StepMillis: hungMillis},
		Stuck:    {StepMillis: hungMillis},
		Ready:    {StepMillis: hungMillis, SlowestDiskMillis: 3000}, // several slow syncs in one step
	} {
		c.Phase = tenure.Active
		require.Equal(t, want, Own{Condition: c}.Unready(time.Now()))
	}
}
