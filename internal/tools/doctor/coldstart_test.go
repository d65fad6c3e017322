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
