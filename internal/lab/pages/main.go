// Pages fills in the lists of the known issues, the changelog and the journal's indexes. Each item of those lists is
// a file of its own, so that two changes do not edit the same lines. Run it from the repository's root.
package main

import (
	"flag"
	"fmt"
	"os"
)

// listPages are the pages that have lists to fill in.
var listPages = []string{"CHANGELOG.md", "docs/known-issues.md", "journal/README.md", "journal/bugs/README.md"}

func main() {
	check := flag.Bool("check", false, "change nothing, and fail if a page is out of date")
	flag.Parse()
	for _, page := range listPages {
		if err := update(page, *check); err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", page, err)
			os.Exit(1)
		}
	}
}

func update(page string, check bool) error {
	old, err := os.ReadFile(page)
	if err != nil {
		return err
	}
	text, err := fill(os.DirFS("."), page, string(old))
	switch {
	case err != nil || text == string(old):
		return err
	case check:
		return errOutOfDate
	}
	return os.WriteFile(page, []byte(text), 0o644) //nolint:gosec // a document, which anybody may read
}
