package once_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/internal/once"
)

// The TypeScript client plays the same table.
func TestEveryScriptedReading(t *testing.T) {
	var table struct {
		About string
		Dates []struct {
			Name    string
			Reading once.Reading
			Want    int64
		}
		Yields []struct {
			Name       string
			Reading    once.Reading
			DateMillis int64 `json:"date_ms"`
			IsNewest   bool  `json:"is_newest"`
			Want       bool
		}
	}
	data, err := os.ReadFile("testdata/readings.json")
	require.NoError(t, err)
	decode(t, data, &table)
	for _, c := range table.Dates {
		require.Equal(t, c.Want, c.Reading.Millis(), c.Name)
	}
	for _, c := range table.Yields {
		require.Equal(t, c.Want, c.Reading.YieldsTo(c.DateMillis, c.IsNewest), c.Name)
	}
}
