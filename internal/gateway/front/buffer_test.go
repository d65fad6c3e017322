package front

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestAReplyThatWaitsForAWindowSurvivesItsBuffersNextUse(t *testing.T) {
	s := open(t, Config{})
	c := s.speakHTTP2(s.dial(1))
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	c.get("/buffered", 1)
	c.settle()
	copy(s.lent.Load().Body[:], "next")
	require.NoError(t, c.WriteWindowUpdate(c.lastID, 100))
	for {
		frame, err := c.ReadFrame()
		require.NoError(t, err)
		if data, ok := frame.(*http2.DataFrame); ok {
			require.Equal(t, "mine", string(data.Data()))
			return
		}
	}
}
