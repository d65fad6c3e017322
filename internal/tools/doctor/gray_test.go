package doctor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
)

func TestSignersThatAnswerButMakeNoProgressAreMissing(t *testing.T) {
	c := stopped(1, 1, 1, 1)
	c.Signers[0].Condition.DiskWaitMillis, c.Signers[0].Condition.StepMillis = 40_000, 40_000
	c.Signers[1].Condition.StepMillis = 40_000
	require.Contains(t, say(c), "50.0% of the weight is ready")
	require.Regexp(t, "s0 .* has a disk that hangs", say(c))
	require.Regexp(t, "s1 .* is stuck", say(c))
	require.NotContains(t, say(c), "This node's disk hangs")
	c.DiskWaitMillis = 40_000
	require.Contains(t, say(c), "This node's disk hangs")
}

func TestSlowDisksAreTheCauseOnlyIfEveryBlockNeedsOne(t *testing.T) {
	const cause = "wait for slow disks"
	c := stopped(1, 1, 1, 1)
	c.Signers[0].Condition.SlowestDiskMillis = 1500
	require.Contains(t, say(c), "s0 takes 1.5s")
	require.NotContains(t, say(c), cause)
	c.Signers[1].Connected = false
	require.Contains(t, say(c), cause)

	c = stopped(1, 1, 1, 1)
	c.Producers[0].Condition.SlowestDiskMillis = 1500
	require.Contains(t, say(c), cause)
}

func TestAPeerOfAnotherVersionIsNotBlamedOnTheFirewall(t *testing.T) {
	c := stopped(1, 1)
	c.Producers[0].Connected, c.Signers[0].Connected, c.Signers[1].Connected = false, false, false
	c.Signers[1].DialError = "lookup s1.example: no such host"
	require.Contains(t, say(c), "firewall")
	require.Contains(t, say(c), "cannot be reached (lookup s1.example: no such host)")
	c.Signers[0].OtherVersion, c.Signers[0].DialError = true, "it speaks quillway/4"
	require.NotContains(t, say(c), "firewall")
	require.Contains(t, say(c), "One is s0: it speaks quillway/4.")
}

func TestSignersThatDoNotReachEachOtherAreNotJustWaitedFor(t *testing.T) {
	c := stopped(1, 1, 1, 1)
	c.Signers[0].Condition.Phase, c.Signers[1].Condition.Phase = tenure.Asking, tenure.Asking
	require.Contains(t, say(c), "New addresses")
	require.NotContains(t, say(c), "by themselves")
}
