package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPeerThatOnlyLackedAnAnswerIsAskedBeforeOneThatWastedTime(t *testing.T) {
	t.Parallel()
	odds := func(rest time.Duration) float64 { return candidate{share: 1, rest: rest}.promise() }
	require.Greater(t, odds(0), 100*odds(restAfterLacking))
	require.Greater(t, odds(restAfterLacking), 100*odds(restAfterFailing))
}
