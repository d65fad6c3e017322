package once_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/internal/once"
)

// The TypeScript client plays the same table.
func TestEveryScriptedVerdict(t *testing.T) {
	var table struct {
		About    string
		Subjects map[string]once.Subject
		Cases    []struct {
			Name     string
			Evidence once.Evidence
			Verdicts map[string]string
		}
	}
	data, err := os.ReadFile("testdata/verdicts.json")
	require.NoError(t, err)
	decode(t, data, &table)
	for _, c := range table.Cases {
		for name, want := range c.Verdicts {
			require.Contains(t, table.Subjects, name)
			verdict := once.Judge(table.Subjects[name], c.Evidence)
			require.Equal(t, want, strings.TrimSpace(string(verdict.Do)+" "+verdict.Reason), "%s: %s", name, c.Name)
		}
	}
}
