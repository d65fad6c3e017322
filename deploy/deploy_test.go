package deploy

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// run skips the test if the tool is not installed, unless the environment insists.
func run(t *testing.T, what, tool string, args ...string) string {
	if _, err := exec.LookPath(tool); err != nil && os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skipf("%s not tested, because %s is not installed", what, tool)
	}
	output, err := exec.CommandContext(t.Context(), tool, args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func read(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestAlertsFireWhenTheyShouldAndOnlyThen(t *testing.T) {
	run(t, "the alert rules were", "promtool", "check", "config", "prometheus.yml")
	run(t, "the alert rules were", "promtool", "test", "rules", "alerts_test.yml")
}

func TestEveryAlertHasATest(t *testing.T) {
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, "alerts.yml"), -1)
	require.NotEmpty(t, alerts)
	for _, alert := range alerts {
		require.Contains(t, read(t, "alerts_test.yml"), "- alertname: "+alert[1]+"\n")
	}
}

func TestPrometheusTakesEveryQueryOfTheDashboard(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(read(t, "dashboard.json")), &dashboard))
	var rules []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, fmt.Sprintf("{record: q%d, expr: %q}", len(rules), strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")))
		}
	}
	require.NotEmpty(t, rules)
	file := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(file, []byte("groups: [{name: dashboard, rules: ["+strings.Join(rules, ", ")+"]}]"), 0o644))
	run(t, "the dashboard was", "promtool", "check", "rules", file)
}

func TestSystemdTakesTheUnitWithoutComplaint(t *testing.T) {
	// It insists that the program exists, so this test's own stands in.
	program, err := os.Executable()
	require.NoError(t, err)
	unit := filepath.Join(t.TempDir(), "quillway@signer.service")
	require.NoError(t, os.WriteFile(unit, []byte(strings.Replace(read(t, "quillway@.service"), "/usr/bin/quillway", program, 1)), 0o644))
	// A setting that it does not know is only a warning.
	require.NotContains(t, run(t, "the systemd unit was", "systemd-analyze", "verify", unit), "quillway@")
}

func TestTheUnitWaitsForTheClockOnlyJustAfterABoot(t *testing.T) {
	script := regexp.MustCompile(`ExecStartPre=-/bin/sh -c '(.*)'`).FindStringSubmatch(read(t, "quillway@.service"))[1]
	// The machine's uptime is a file, to which each sleep adds a second.
	const machine = `sleep() { echo "$((up + 1)).25 9.75" >uptime; }; timedatectl() { [ "$up" -ge "$set_at" ] && echo yes || echo no; }; `
	script = machine + strings.NewReplacer("$$", "$", "/proc/uptime", "uptime").Replace(script)
	for _, c := range []struct{ began, clockSet, ends int }{{5, 0, 5}, {5, 20, 20}, {5, 9999, 90}, {500, 9999, 500}} {
		command := exec.CommandContext(t.Context(), "sh", "-c", fmt.Sprintf("echo %d.25 9.75 >uptime; set_at=%d; %s; echo $up", c.began, c.clockSet, script))
		command.Dir = t.TempDir()
		output, err := command.CombinedOutput()
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintln(c.ends), string(output))
	}
}
