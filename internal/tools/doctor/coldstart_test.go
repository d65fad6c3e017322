package doctor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestInAColdStartTheMissingTheCommandAndWhoMustRunItAreNamed(t *testing.T) {
	c := stopped(10, 20, 15, 30, 25)
	c.Gateways = ledger.Members{{Name: "east", Key: ledger.Key{8}}, {Name: "west", Key: ledger.Key{9}}}
	c.Signers[0].Key = ledger.Key{1} // it tells the doctor that it is active, and answers no signer
	for _, s := range c.Signers[1:] {
		s.Condition.Phase, s.Condition.Awaited = tenure.Wary, []ledger.Key{{1}, {9}}
	}
	require.Contains(t, say(c), "Waiting for: signer s0, gateway west.")
	require.Contains(t, say(c), "quillway signer stop-waiting")
	require.Contains(t, say(c), "These would be enough: s3.")
	c.Signers[0].Connected, c.Signers[0].Condition = false, nil
	require.Contains(t, say(c), "These would be enough: s3, s4.")
	c.Signers[3].Condition.Awaited, c.Signers[4].Condition.Awaited = nil, nil
	require.Contains(t, say(c), "run it at those too: s1, s2.")
}

func TestAColdStartIsForeseenOnceThirtyPercentOrLessIsActive(t *testing.T) {
	for active, cold := range map[uint64]bool{30: true, 31: false} {
		c := stopped(active, 25, 25, 50-active)
		for i := 1; i < 4; i++ {
			c.Signers[i].Connected, c.Signers[i].Condition = false, nil
		}
		if cold {
			require.NotContains(t, say(c), "by themselves")
			require.Contains(t, say(c), "every listed gateway, and every signer: s1, s2, s3.")
			require.Contains(t, say(c), "stop-waiting")
		} else {
			require.Contains(t, say(c), "by themselves when enough signers are back. These would be enough: s1, s2.")
		}
	}
}
