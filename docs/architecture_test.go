// Package docs_test keeps the documents true to the repository.
package docs_test

import (
	"go/build"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "github.com/tallyport/quillway/"

var repository = os.DirFS("..")

func TestImportsPointDownTheTableOfFolders(t *testing.T) {
	table, _, _ := strings.Cut(read(t, "docs/architecture.md"), "\n## A transfer")
	rows := matches(table, "(?m)^\\| `(.+?)` \\|")
	rowOf := func(folder string) int {
		row := -1
		for within := folder; row < 0 && within != "."; within = path.Dir(within) {
			row = slices.Index(rows, within)
		}
		require.NotEqual(t, -1, row, "add %s to the table in docs/architecture.md", folder)
		return row
	}
	for _, folder := range sourceFolders(t) {
		p, err := build.ImportDir(path.Join("..", folder), 0)
		require.NoError(t, err)
		row := rowOf(folder)
		for _, imported := range p.Imports {
			if other, ours := strings.CutPrefix(imported, module); ours {
				require.GreaterOrEqual(t, rowOf(other), row, "%s imports %s, which is above it", folder, other)
			}
		}
	}
}

func TestTheFilesThatTheArchitectureNamesExist(t *testing.T) {
	for _, name := range matches(read(t, "docs/architecture.md"), "`((?:internal|client|cmd|ledger)/.+?)`") {
		_, err := fs.Stat(repository, name)
		require.NoError(t, err)
	}
}

func read(t *testing.T, name string) string {
	data, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(data)
}

// matches returns what the pattern's one group captures.
func matches(text, pattern string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

// sourceFolders lists those with Go code other than tests.
func sourceFolders(t *testing.T) (folders []string) {
	for _, top := range []string{"bench", "client", "cmd", "internal", "ledger"} {
		require.NoError(t, fs.WalkDir(repository, top, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") && !slices.Contains(folders, path.Dir(name)) {
				folders = append(folders, path.Dir(name))
			}
			return err
		}))
	}
	return folders
}
