package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestLinksBetweenDocumentsLeadSomewhere(t *testing.T) { checkLinks(t, repository) }

func TestLinksInAReleasesDocumentsLeadSomewhere(t *testing.T) {
	folder := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "../deploy/documents", folder).CombinedOutput()
	require.NoError(t, err, "%s", output)
	checkLinks(t, os.DirFS(folder))
	guide, err := os.ReadFile(path.Join(folder, "docs/operate/install.md"))
	require.NoError(t, err)
	require.Contains(t, string(guide), "the Containerfile (`Containerfile` in the source)")
	require.Contains(t, string(guide), "](../../deploy/quillway@.service)")
}

func checkLinks(t *testing.T, tree fs.FS) {
	read := func(name string) string {
		data, err := fs.ReadFile(tree, name)
		require.NoError(t, err)
		return string(data)
	}
	for _, document := range documents(t, tree) {
		for _, link := range links(read(document)) {
			target, heading, _ := strings.Cut(link, "#")
			file := document
			if target != "" {
				file = path.Join(path.Dir(document), target)
			}
			_, err := fs.Stat(tree, file)
			if err != nil {
				t.Errorf("%s links to %s, which does not exist", document, link)
			} else if heading != "" && !slices.Contains(headings(read(file)), heading) {
				t.Errorf("%s links to %s, but %s has no such heading", document, link, file)
			}
		}
	}
}

func TestLinksAndHeadingsAreReadAsMarkdownDoes(t *testing.T) {
	const text = "# 5. Retire the `old` keys\n[a](b.md#c) `d[e](f)` [g](https://h)\n" +
		"```sh\n# i [j](k)\n```\n## Again\n![l\nm](n.png)\n## Again\n"
	assert.Equal(t, []string{"b.md#c", "n.png"}, links(text))
	assert.Equal(t, []string{"5-retire-the-old-keys", "again", "again-1"}, headings(text))
}

// documents lists the project's own Markdown files.
func documents(t *testing.T, tree fs.FS) (found []string) {
	require.NoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // other tests and devnets make and remove folders meanwhile
		}
		if name != "." && entry.IsDir() && (entry.Name() == "node_modules" || entry.Name()[0] == '.') {
			return fs.SkipDir
		}
		if path.Ext(name) == ".md" {
			found = append(found, name)
		}
		return nil
	}))
	require.Contains(t, found, "README.md")
	return found
}

// links returns the targets of those that stay within the repository.
func links(text string) []string {
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(text, ""), "")
	return matches(prose, `\]\(([^\s:)]+)\)`)
}

// headings returns the names by which links refer to them. A repeated one is numbered.
func headings(text string) (names []string) {
	seen := map[string]int{}
	for _, title := range matches(codeBlock.ReplaceAllString(text, ""), `(?m)^#+ (.+)$`) {
		name := strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
		repeats := seen[name]
		seen[name]++
		if repeats > 0 {
			name = fmt.Sprintf("%s-%d", name, repeats)
		}
		names = append(names, name)
	}
	return names
}
