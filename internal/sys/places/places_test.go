package places

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryKeyIsFoundAtItsFirstPlace(t *testing.T) {
	for _, count := range []int{0, 1, 2, 3, 255, 256, 257, 100_000} {
		keys := make([][]byte, count)
		distinct := count - count/3
		for i := range keys {
			keys[i] = strconv.AppendInt(nil, int64(i%distinct), 10)
		}
		table := New(count, func(i int) []byte { return keys[i] })
		find := func(key []byte) []int {
			return slices.DeleteFunc(slices.Collect(table.Candidates(key)), func(i int) bool { return !bytes.Equal(keys[i], key) })
		}
		for i, key := range keys {
			require.Equal(t, []int{i % distinct}, find(key))
		}
		require.Empty(t, find([]byte("absent")))
	}
}
