package docs_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyThePerformancePageNamesCommits(t *testing.T) {
	for _, page := range append(pages(t), "README.md") {
		if page != "docs/performance.md" {
			assert.Empty(t, commits(read(t, page)), "%s should describe the product as it is; put its history in the journal", page)
		}
	}
}

func TestCommitsAreToldFromNumbersWordsAndShortenedHashes(t *testing.T) {
	const text = "On 82e19f7 (and `11c79563`). 3000000 defaced ed25519 a2bc018bd1bb... 892838f3... on chain a2bc018b, up to 59b8f94. [Why](../journal/bugs/bug-72e50e95-rules-1.md)."
	assert.Equal(t, []string{"82e19f7", "11c79563", "59b8f94"}, commits(text))
}

// The tests of the wallets' examples find their pages through the index, so a page that it lacked would go untested.
func TestTheIndexListsEveryPageOnce(t *testing.T) {
	listed := []string{"docs/README.md"}
	for _, link := range links(read(t, "docs/README.md")) {
		if !strings.HasPrefix(link, "../") {
			listed = append(listed, "docs/"+link)
		}
	}
	assert.ElementsMatch(t, pages(t), listed)
}

func TestTheGeneratedListsAreUpToDate(t *testing.T) {
	check := exec.CommandContext(t.Context(), "go", "run", "./internal/lab/pages", "-check")
	check.Dir = ".."
	output, err := check.CombinedOutput()
	assert.NoError(t, err, "%s", output)
}

func pages(t *testing.T) (found []string) {
	for _, document := range documents(t, repository) {
		if strings.HasPrefix(document, "docs/") && !strings.HasPrefix(document, "docs/known-issues/") { // those are one page's items
			found = append(found, document)
		}
	}
	return found
}

// The examples shorten a chain's id after the word "chain", and any other hash with an ellipsis.
var shortHex = regexp.MustCompile(`(?:chain )?\b([0-9a-f]{7,9}|[0-9a-f]{40})\b(?:\.\.\.)?`)

// The journal's files are named for the commit that had the bug.
var linkTarget = regexp.MustCompile(`\]\([^)]*\)`)

// commits returns what looks like a commit's id. One with only digits, or only letters, passes for a number or a word.
func commits(text string) (ids []string) {
	for _, match := range shortHex.FindAllStringSubmatch(linkTarget.ReplaceAllString(text, "]"), -1) {
		if id := match[1]; id == match[0] && id != "ed25519" && strings.ContainsAny(id, "abcdef") && strings.ContainsAny(id, "0123456789") {
			ids = append(ids, id)
		}
	}
	return ids
}
