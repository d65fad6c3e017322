package pool

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATableAgreesWithAMap(t *testing.T) {
	const names = 5000
	table, model := newTable(func(name *[32]byte) [32]byte { return *name }), map[[32]byte]*[32]byte{}
	for range 40 * names {
		name := new([32]byte)
		binary.BigEndian.PutUint64(name[:], rand.Uint64N(names))
		held := model[*name]
		if table.get(*name) != held {
			require.Fail(t, "the table has lost a value, or kept one")
		}
		if table.remove(name); held == nil {
			table.add(name)
			model[*name] = name
		} else {
			table.remove(held)
			delete(model, *name)
		}
	}
	for name := range table.all {
		require.Same(t, model[*name], name)
		table.remove(name)
		delete(model, *name)
	}
	require.Empty(t, slices.AppendSeq(slices.Collect(table.all), maps.Values(model)))
}
