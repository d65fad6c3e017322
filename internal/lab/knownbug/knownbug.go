// Package knownbug marks the test of an open bug as expected to fail. docs/known-issues.md has a row for each such bug.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// showVariable, when it is set, lets the tests of open bugs fail as any other test does.
const showVariable = "QUILLWAY_SHOW_KNOWN_BUGS"

// Expect begins a top-level test that shows an open bug:
//
//	if knownbug.Expect(t, "has two certificates") {
//		return
//	}
//
// It runs the rest of the test in a process of its own, where it returns false. The test passes only if that run fails
// and prints the symptom. So a test that fails for another reason breaks the build, and so does one whose bug has been fixed.
func Expect(t *testing.T, symptom string) bool {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return false
	}
	run := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-test.short=", testing.Short()))
	run.Env = append(os.Environ(), showVariable+"=1")
	output, err := run.CombinedOutput()
	if problem := judge(t.Name(), symptom, string(output), err); problem != "" {
		t.Fatalf("%s\n%s", problem, output)
	}
	t.Logf("the bug is still there (%q); set %s=1 to see it", symptom, showVariable)
	return true
}

// judge says what is wrong with a run of the named test, or nothing if the run showed the bug.
func judge(name, symptom, output string, err error) string {
	switch {
	case strings.Contains(output, "--- SKIP: "+name+" "):
		return "the test skipped itself; skip before knownbug.Expect, not after it"
	case err == nil:
		return "the test passes; if its bug is fixed, remove knownbug.Expect and its row in docs/known-issues.md"
	case !strings.Contains(output, symptom):
		return fmt.Sprintf("the test fails, but not with %q: %v", symptom, err)
	}
	return ""
}
