package growing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRivalsNeverShareAnItemAndOneLineIsSeldomCopied(t *testing.T) {
	var list, want []int
	var room Room
	copies := 0
	for i := range 1000 {
		next, nextRoom := Append(list, room, i)
		rival, _ := Append(list, room, -1)
		if len(list) > 0 && &next[0] != &list[0] {
			copies++
		}
		list, room, want = next, nextRoom, append(want, i)
		require.Equal(t, want, list)
		require.Equal(t, -1, rival[i])
	}
	require.Less(t, copies, 40)
}
