package peer

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestALostRegionIsOneShortLineInTheLog(t *testing.T) {
	region := absence{}
	for i := range 200 {
		region[ledger.Key{byte(i)}] = fmt.Sprint("signer ", i)
	}
	var text strings.Builder
	var before absence
	for _, now := range []absence{{}, region, region, {ledger.Key{7}: "signer 7"}, {}, {}} {
		now.report(slog.New(slog.NewTextHandler(&text, nil)), before)
		before = now
	}
	lines := strings.Split(strings.TrimSpace(text.String()), "\n")
	require.Len(t, lines, 2)
	require.Contains(t, lines[0], "count=200")
	require.Less(t, len(lines[0]), 300)
	require.Contains(t, lines[1], "within reach again")
}
