package peer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func speaking(release string, oldest, newest int) func(*node, *Config) {
	return func(_ *node, c *Config) { c.Release, c.versions = release, versions{oldest, newest} }
}

func TestReleasesThatShareAVersionAgreeOnTheNewest(t *testing.T) {
	old, next, other := start(t, 1, speaking("old", 4, 5)), start(t, 2, speaking("next", 4, 6)), start(t, 3, speaking("other", 5, 7))
	for agreed, pair := range map[string][2]*node{"quillway/5/": {old, next}, "quillway/6/": {other, next}} {
		connect(pair[0], pair[1])
		require.Contains(t, pair[0].link(pair[1].key).wires[Votes].ConnectionState().NegotiatedProtocol, agreed)
	}
}

func TestReleasesThatShareNoVersionMakeNoLinkAndNameEachOther(t *testing.T) {
	old, next := start(t, 1, speaking("v1", 4, 5)), start(t, 2, speaking("v3", 6, 7))
	old.Want([]Member{next.member()})
	next.Want([]Member{old.member()})
	says := func(n, of *node, words string) {
		n.await(words, func() bool { return n.ups > 0 || strings.Contains(fmt.Sprint(n.WhyAbsent(of.key)), words) })
	}
	says(old, next, `release "v3", which needs quillway/6, and this node speaks quillway/5`)
	says(next, old, `release "v1", which speaks quillway/5, and this node needs quillway/6`)
	require.Zero(t, old.timesUp()+next.timesUp())
}
