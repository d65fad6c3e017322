package docs_test

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A promise must not lose its test unnoticed. A name may be the beginning of several tests' names.
func TestTheTestsThatTheGuaranteesNameExist(t *testing.T) {
	var tests strings.Builder
	for _, top := range []string{"client", "cmd", "deploy", "internal", "ledger", "test"} {
		require.NoError(t, fs.WalkDir(repository, top, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, "_test.go") {
				tests.WriteString(strings.Join(matches(read(t, name), `(?m)^(func (?:Test|Fuzz)\w+)`), "\n") + "\n")
			}
			return err
		}))
	}
	for _, name := range matches(read(t, "docs/reference/promises.md"), "`((?:Test|Fuzz)\\w+)`") {
		require.True(t, strings.Contains(tests.String(), "func "+name), "%s is gone", name)
	}
}
