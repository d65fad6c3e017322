package docs_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testName = `\b((?:Test|Fuzz)[A-Z]\w+)`

// inTests returns what a pattern's group matches in all the tests' source.
func inTests(t *testing.T, pattern string) (found []string) {
	for _, top := range []string{"client", "cmd", "deploy", "docs", "internal", "ledger", "sdk/python", "test"} {
		require.NoError(t, fs.WalkDir(repository, top, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, "_test.go") {
				found = append(found, matches(read(t, name), pattern)...)
			}
			return err
		}))
	}
	return found
}

// A promise or a known issue must not lose its test unnoticed. A name may be the beginning of several tests' names.
func TestTheTestsThatTheGuaranteesNameExist(t *testing.T) {
	tests := strings.Join(inTests(t, `(?m)^(func (?:Test|Fuzz)\w+)`), "\n")
	for _, name := range matches(read(t, "test/promises.md")+read(t, "docs/known-issues.md"), testName) {
		require.True(t, strings.Contains(tests, "func "+name), "%s is gone", name)
	}
}

func TestEveryTestThatIsExpectedToFailHasAKnownIssue(t *testing.T) {
	named := matches(read(t, "docs/known-issues.md"), testName)
	expected := inTests(t, `(?m)^func (Test\w+)\(.*\n(?:\t.*\n)*?\tif .*knownbug\.Expect\(`)
	require.NotEmpty(t, expected)
	for _, test := range expected {
		isNamed := slices.ContainsFunc(named, func(name string) bool { return strings.HasPrefix(test, name) })
		assert.True(t, isNamed, "end its file under docs/known-issues with <!-- %s -->, and run make pages", test)
	}
}

type promise struct{ id, words, checks, mark string }

func promises(t *testing.T) (all []promise) {
	for _, row := range matches(read(t, "test/promises.md"), `(?m)^\| ([PFDEN]\d+ \| .*) \|$`) {
		cells := strings.Split(row, " | ")
		require.Len(t, cells, 4, row)
		all = append(all, promise{cells[0], cells[1], cells[2], cells[3]})
	}
	require.NotEmpty(t, all)
	return all
}

// test/promises.sum has a line for each promise, with the start of its words' hash.
func TestNoPromiseIsRewordedOrDropped(t *testing.T) {
	sums := map[string]string{}
	for _, p := range promises(t) {
		require.NotContains(t, sums, p.id, "two rows have this id")
		sums[p.id] = fmt.Sprintf("%.8x", sha256.Sum256([]byte(p.words)))
	}
	released := 0
	for line := range strings.Lines(read(t, "test/promises.sum")) {
		id, sum, _ := strings.Cut(strings.TrimSpace(line), " ")
		assert.Equal(t, sum, sums[id], "the words of %s have changed; the top of test/promises.md says when they may", id)
		released++
	}
	require.GreaterOrEqual(t, released, 520)
}

func TestEveryPromiseNamesACheckOfThisRepository(t *testing.T) {
	for _, p := range promises(t) {
		assert.Regexp(t, "`(Test|Fuzz|make |test/outside/)|[Dd]rills? `", p.checks, p.id)
	}
}

func TestAPromiseWithAKnownExceptionIsMarkedAsBroken(t *testing.T) {
	qualified := matches(read(t, "docs/guarantees.md"), `(?m)^\| ([PFDEN]\d[^|]*)\|`)
	named := matches(read(t, "docs/known-issues.md")+strings.Join(qualified, ""), `\b([PFDEN]\d+)\b`)
	require.NotEmpty(t, qualified)
	for _, p := range promises(t) {
		if slices.Contains(named, p.id) {
			assert.Contains(t, p.mark, "**broken**", "mark %s in test/promises.md", p.id)
		}
	}
}
