package front

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// replies reads until so many streams have ended, and returns their ids.
func (c *rawClient) replies(count int) (ids []uint32) {
	for len(ids) < count {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if data, ok := frame.(*http2.DataFrame); ok && data.StreamEnded() {
			ids = append(ids, data.StreamID)
		}
	}
	return ids
}

func TestRepliesThatAreQueuedTogetherSurviveOneThatLeavesOrBlocks(t *testing.T) {
	s := open(t, Config{})
	conn := s.dial(1)
	c, slots := s.speakHTTP2(conn), s.starve(Replies)
	c.get("/reply", 2)
	c.get("/reply?blocks", 1)
	c.get("/reply", 2)
	s.await(func(u Usage) bool { return u.Waits == 5 })
	s.news.Fire()
	require.Equal(t, 1, s.Usage().Queued)
	require.NoError(t, c.WriteRSTStream(3, http2.ErrCodeCancel))
	s.await(func(u Usage) bool { return u.Waits == 4 })
	slots.release()
	require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	require.Equal(t, []uint32{1, 7, 9}, c.replies(3))
}
