package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

var errOutOfDate = errors.New("its lists are out of date; run `make pages`")

var (
	// A list stands between two comments. The first names a folder, from the page's own, and what the list shows of
	// each file there: its whole text, or its title if the rest of the page has no link to that file.
	list  = regexp.MustCompile(`(?s)(<!-- (texts|titles) of (\S+); edit those files, and run make pages -->\n).*?(<!-- end -->)`)
	link  = regexp.MustCompile(`\]\(([^\s:)#]+)([#)])`)
	title = regexp.MustCompile(`\A# (.+)`)
)

// fill returns the text of a page with its lists made anew.
func fill(tree fs.FS, page, text string) (string, error) {
	var failed error
	rest := list.ReplaceAllString(text, "")
	filled := list.ReplaceAllStringFunc(text, func(old string) string {
		parts := list.FindStringSubmatch(old)
		opening, shows, folder, closing := parts[1], parts[2], parts[3], parts[4]
		files, err := fs.Glob(tree, path.Join(path.Dir(page), folder, "*.md"))
		failed = errors.Join(failed, err)
		var items strings.Builder
		for _, file := range files {
			target := relative(page, file)
			if shows == "titles" && (file == page || strings.Contains(rest, "]("+target+")")) {
				continue
			}
			item, err := itemOf(tree, page, file, shows)
			failed = errors.Join(failed, err)
			items.WriteString("- " + item + "\n")
		}
		if items.Len() == 0 {
			items.WriteString("None.\n")
		}
		return opening + "\n" + items.String() + "\n" + closing
	})
	return filled, failed
}

func itemOf(tree fs.FS, page, file, shows string) (string, error) {
	data, err := fs.ReadFile(tree, file)
	if err != nil {
		return "", err
	}
	text := strings.TrimSpace(string(data))
	if shows == "titles" {
		heading := title.FindStringSubmatch(text)
		if heading == nil {
			return "", fmt.Errorf("%s must begin with a title, as in `# Title`", file)
		}
		return fmt.Sprintf("[%s](%s)", heading[1], relative(page, file)), nil
	}
	text = link.ReplaceAllStringFunc(text, func(old string) string {
		parts := link.FindStringSubmatch(old)
		return "](" + relative(page, path.Join(path.Dir(file), parts[1])) + parts[2]
	})
	return strings.ReplaceAll(strings.ReplaceAll(text, "\n", "\n  "), "\n  \n", "\n\n"), nil
}

// relative returns the link that leads from a page to a file. Both are named from the repository's root.
func relative(page, file string) string {
	target, _ := filepath.Rel(path.Dir(page), file) // it fails only if one name is absolute
	return filepath.ToSlash(target)
}
