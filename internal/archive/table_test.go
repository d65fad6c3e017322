package archive

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// checked waits for as long as the doctor would.
func (x *site) checked() *site {
	x.t.Helper()
	for began := time.Now(); x.Verdict().Checking; time.Sleep(time.Millisecond) {
		require.Less(x.t, time.Since(began), scrubInterval/2)
	}
	return x
}

// warns reports whether the gateway has either alarm: that of damage, or that of a hole.
func (x *site) warns() bool {
	return x.config.Alarms.Raised(alarm.ArchiveDamaged) || len(x.Sought()) > 0
}

type returningPeers struct {
	*story
	back atomic.Bool
}

func (p *returningPeers) FetchBody(ctx context.Context, head *ledger.Head) (*ledger.Block, error) {
	if !p.back.Load() {
		return nil, errNobodyHasIt
	}
	return p.story.FetchBody(ctx, head)
}

func TestDamageThatWasFoundOutlastsARestart(t *testing.T) {
	for name, c := range map[string]struct {
		segment                            uint64
		losesData, refusesList, spoilsList bool
	}{
		"under a merged index":                {segment: 1},
		"in a segment that is not merged":     {segment: 4},
		"and the loss of the disk":            {segment: 1, losesData: true},
		"in a bucket that took no list of it": {segment: 1, refusesList: true},
		"and damage to the only list":         {segment: 1, losesData: true, spoilsList: true},
	} {
		t.Run(name, func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in := tell(6, 1), newBucket()
				in.onPut = func(name string) (bool, error) {
					if c.refusesList && strings.HasPrefix(name, "damaged-") {
						return false, errors.New("it is full")
					}
					return false, nil
				}
				before := s.open(t, in, "a").settle().emptied().settle()
				before.config.Notes = bucket.Folder{FS: vfs.NewMem(), Dir: "data"}
				in.spoil(t, in.named(span{c.segment, 1}.folder() + "/blocks")[0])
				require.Equal(t, []uint64{c.segment}, before.lost())
				before.repair(noPeers{})
				require.True(t, before.warns())
				if c.spoilsList {
					in.spoil(t, before.findingsName())
				}
				restart := func(peers Peers) *site {
					x := before.emptied()
					if !c.losesData {
						x.config.Notes = before.config.Notes
					}
					return x.run(peers).checked()
				}

				peers := &returningPeers{story: s}
				x := restart(peers)
				require.True(t, x.warns())
				peers.back.Store(true)
				time.Sleep(10 * time.Second)
				_, err := x.verifySegment(t.Context(), c.segment, 0)
				require.NoError(t, err)
				require.False(t, x.warns())
				require.False(t, restart(noPeers{}).warns())
			})
		})
	}
}
