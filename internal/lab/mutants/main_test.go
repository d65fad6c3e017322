package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMutantThatATestCatchesPasses(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "testdata"), 0o700))
	files := map[string]string{
		"go.mod": "module toy\n",
		"toy.go": "package toy\nfunc inRange(n int) bool { return n > 0 &&\n\tn < most }\nconst most = 9\n",
		"toy_test.go": `package toy
			import ("os"; "testing"; "time")
			func TestHangs(t *testing.T) { if inRange(0) { time.Sleep(time.Hour) } }
			func TestByChance(t *testing.T) { if os.Mkdir("failed once", 0o700) == nil { t.Fail() } }
			func TestUnsteady(t *testing.T) { if inRange(0) && os.Mkdir("missed once", 0o700) != nil { t.Fail() } }
			func TestLow(t *testing.T) { if inRange(0) { t.Fail() } }
			func TestHigh(t *testing.T) { if inRange(9) { t.Fail() } }
			func TestExotic(t *testing.T) { t.Skip("this processor has no abacus") }
			func TestSkipped(t *testing.T) { t.Skip("too slow") }
			func TestBroken(t *testing.T) { t.Fail() }`,
		tableName: "[toy.go]\n" +
			"tested\n  always n > 0\n  run TestLow\n" +
			"survivor\n  replace && n < most\n  run TestLow\n" +
			"tested apart\n  replace most = 9\n  with most = 10\n  run TestHigh\n" +
			"survivor apart\n  replace most = 9\n  with most = 10\n  run TestLow\n" +
			"excused\n  always n > 0\n  run TestExotic\n" +
			"skipped\n  always n > 0\n  run TestSkipped\n" +
			"lucky\n  always n > 0\n  run TestByChance\n" +
			"tested unsteadily\n  always n > 0\n  run TestUnsteady\n" +
			"orphan\n  always n > 0\n  run TestRenamed\n" +
			"stale\n  never n == 5\n" +
			"garbled\n  replace n > 0\n  with n >\n" +
			"uncontrolled\n  always n > 0\n  run TestBroken\n" +
			"spinning\n  always n > 0\n  run TestHangs\n",
	}
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	var out strings.Builder
	err := options{only: "spinning", parallel: 1, timeout: time.Second}.check(t.Context(), &out, []string{dir})
	require.ErrorContains(t, err, "spinning: its tests hang")
	table, _, _ := strings.Cut(files[tableName], "spinning")
	require.NoError(t, os.WriteFile(filepath.Join(dir, tableName), []byte(table), 0o600))

	err = options{parallel: 2, timeout: time.Minute}.check(t.Context(), &out, []string{dir})
	require.Contains(t, out.String(), "tested unsteadily (TestUnsteady missed it in 1 runs of 3)")
	require.NotContains(t, err.Error(), "tested")
	require.NotContains(t, err.Error(), "excused")
	for _, verdict := range []string{
		"survivor: it SURVIVED", "survivor apart: it SURVIVED", "skipped: it SURVIVED", "lucky: it SURVIVED",
		"orphan: no test matches",
		"stale: its text is in the file 0", "garbled: it did not compile", "uncontrolled: its tests fail with no bug",
	} {
		require.ErrorContains(t, err, verdict)
	}
}
