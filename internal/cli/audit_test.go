package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheAuditTakesItsGatewaysFromTheEnvironmentUnlessAFlagNamesOthers(t *testing.T) {
	d, asked := newDesk(t), make(chan string, 8)
	gateway := func(name string) string { return d.serve(func() any { asked <- name; return nil }) }
	t.Setenv("QUILLWAY_GATEWAYS", gateway("first")+","+gateway("second"))
	t.Setenv("QUILLWAY_GENESIS", "")
	for _, args := range [][]string{{"audit"}, {"audit", "--gateways", gateway("flagged")}} {
		_, err := d.run(args...)
		require.ErrorContains(t, err, "no gateway gave the genesis")
	}
	require.Len(t, asked, 3)
	require.Equal(t, []string{"first", "second", "flagged"}, []string{<-asked, <-asked, <-asked})
}
