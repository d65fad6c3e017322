package once_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/internal/once"
)

func TestEveryScriptedSource(t *testing.T) {
	var all struct {
		Unexplained []struct {
			Name    string
			Sources once.Sources
			Want    []once.Range
		}
		Accepts []struct {
			Name    string
			Sources once.Sources
			Told    once.Range
			Want    []once.Note
		}
		Closes []struct {
			Memo     string
			Inherits bool
			Want     uint64
		}
	}
	data, err := os.ReadFile("testdata/sources.json")
	require.NoError(t, err)
	decode(t, data, &all)
	for _, c := range all.Unexplained {
		require.Equal(t, c.Want, append([]once.Range{}, c.Sources.Unexplained()...), c.Name)
	}
	for _, c := range all.Accepts {
		require.Equal(t, c.Want, c.Sources.Accept(c.Told), c.Name)
		require.Equal(t, c.Want[0], once.ParseNote(c.Want[0].String()))
	}
	for _, c := range all.Closes {
		require.Equal(t, c.Want, once.SettledBy(c.Memo, c.Inherits), c.Memo)
	}
}
