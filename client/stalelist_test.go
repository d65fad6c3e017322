package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSwitchesOfAStoppedChainAreGivenOnlyOnRequest(t *testing.T) {
	onPaper(t, func(r *rig) {
		c := r.connect(r.Gateway(unvouched(r.Fork(r.Seal()))))
		_, err := c.NewestSwitches(r.minute())
		require.Error(r, err)
		_, err = c.LastKnownSwitches(r.minute())
		require.NoError(r, err)
	})
}
