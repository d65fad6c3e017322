package main

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func between(shows, folder, items string) string {
	return "<!-- " + shows + " of " + folder + "; edit those files, and run make pages -->\n\n" + items + "\n<!-- end -->\n"
}

func TestAListHasEachFilesTextWithLinksThatStillLeadThere(t *testing.T) {
	tree := fstest.MapFS{
		"docs/bugs/lost/b.md": {Data: []byte("See [why](../../../journal/b.md#cause), or [this](https://example.com/x).\n")},
		"docs/bugs/lost/a.md": {Data: []byte("Two\nlines of [a guide](../../guide.md).\n")},
	}
	text, err := fill(tree, "docs/bugs.md", "Before\n"+between("texts", "bugs/lost", "- Gone\n")+"Between\n"+between("texts", "bugs/wrong", "- Gone\n"))
	require.NoError(t, err)
	require.Equal(t, "Before\n"+between("texts", "bugs/lost",
		"- Two\n  lines of [a guide](guide.md).\n- See [why](../journal/b.md#cause), or [this](https://example.com/x).\n")+
		"Between\n"+between("texts", "bugs/wrong", "None.\n"), text)
}

func TestAnIndexListsOnlyWhatItDoesNotNameElsewhere(t *testing.T) {
	tree := fstest.MapFS{
		"journal/README.md": {Data: []byte("# Index\n")},
		"journal/named.md":  {Data: []byte("# Named\n")},
		"journal/new.md":    {Data: []byte("# A new one\n\nText.\n")},
	}
	page := "[Named](named.md)\n" + between("titles", ".", "- [A new one](new.md)\n")
	text, err := fill(tree, "journal/README.md", page)
	require.NoError(t, err)
	require.Equal(t, page, text)

	tree["journal/untitled.md"] = &fstest.MapFile{Data: []byte("Text.\n")}
	_, err = fill(tree, "journal/README.md", page)
	require.ErrorContains(t, err, "journal/untitled.md must begin with a title")
}
