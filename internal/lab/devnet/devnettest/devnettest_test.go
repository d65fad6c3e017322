package devnettest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyMachineExcusesASlowSimulatedSecond(t *testing.T) {
	for name, c := range map[string]struct {
		beats  int64
		worked time.Duration
		want   string
	}{
		"it runs":             {beats: beatsPerSecond, worked: Timeout},
		"the machine is busy": {beats: 2, worked: Timeout / 20},
		"a node spins":        {beats: 1, worked: Timeout, want: "hardly ever sleeps"},
		"it has stopped":      {want: "has stopped"},
	} {
		var watch clockWatch
		var err error
		for look := int64(0); look < 100 && err == nil; look++ {
			err = watch.look(look*c.beats, time.Duration(look)*c.worked)
		}
		if c.want == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, c.want, name)
		}
	}
}
