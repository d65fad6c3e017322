package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATestThatShowsItsBugPasses(t *testing.T) {
	if Expect(t, "two and two made five") {
		return
	}
	t.Fatal("two and two made five")
}

func TestOnlyTheBugsOwnFailureIsExcused(t *testing.T) {
	failed := errors.New("exit status 1")
	require.Empty(t, judge("TestSum", "made five", "two and two made five\n--- FAIL: TestSum (0.00s)", failed))
	require.Contains(t, judge("TestSum", "made five", "never made five\n--- PASS: TestSum (0.00s)", nil), "passes")
	require.Contains(t, judge("TestSum", "made five", "--- SKIP: TestSum (0.00s)", nil), "skipped")
	require.Contains(t, judge("TestSum", "made five", "no disk\n--- FAIL: TestSum (0.00s)", failed), "but not with")
}
