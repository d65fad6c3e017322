package founding_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/ports"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

const guide = "../../../docs/operate/*.md"

// step returns the guide's commands that follow a comment.
func step(t *testing.T, comment string) string {
	found := regexp.MustCompile("(?s)```sh\n# " + regexp.QuoteMeta(comment) + "\n(.*?)```").FindStringSubmatch(contents(t, guide))
	require.NotNil(t, found, "the guide has no step %q", comment)
	return found[1]
}

// contents joins the files that a pattern matches.
func contents(t *testing.T, pattern string) (text string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "there is no %s", pattern)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		text += string(data)
	}
	return text
}

// A machine is one operator's folder and shell. It sees no other's files.
type machine struct {
	t       *testing.T
	home    string
	vars    map[string]string
	process *exec.Cmd
}

func newMachine(t *testing.T, role, name, baseURL string) *machine {
	claim, err := ports.Find(3)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, claim.Close()) })
	m := &machine{t: t, home: t.TempDir()}
	m.vars = map[string]string{
		"PATH": filepath.Dir(devnettest.Program(t)) + ":" + os.Getenv("PATH"), "HOME": m.home, "GORACE": os.Getenv("GORACE"),
		"ROLE": role, "DIR": role, "NAME": name, "WEIGHT": "100", "BASE_URL": baseURL, "HISTORY": "history",
		"ADDRESS": claim.Address(0), "ADMIN": claim.Address(1), "API": claim.Address(2),
	}
	t.Cleanup(func() {
		m.signal(syscall.SIGKILL)
		if log, err := os.ReadFile(m.path("log")); t.Failed() && err == nil {
			t.Logf("the log of %s:\n%s", name, log)
		}
	})
	return m
}

func (m *machine) path(names ...string) string { return filepath.Join(m.home, filepath.Join(names...)) }

// file names something in the node's folder.
func (m *machine) file(name string) string { return m.path(m.vars["DIR"], name) }

func (m *machine) shell(script string) *exec.Cmd {
	command := exec.Command("sh", "-euc", script)
	command.Dir = m.home
	for name, value := range m.vars {
		command.Env = append(command.Env, name+"="+value)
	}
	return command
}

func (m *machine) try(script string) (string, error) {
	output, err := m.shell(script).CombinedOutput()
	return string(output), err
}

func (m *machine) run(script string) string {
	m.t.Helper()
	output, err := m.try(script)
	require.NoError(m.t, err, "%s\n%s", script, output)
	return output
}

func (m *machine) follow(comment string) string { return m.run(step(m.t, comment)) }

func (m *machine) start() {
	m.process = m.shell("exec 2>>log\nexec " + step(m.t, "Start the node."))
	require.NoError(m.t, m.process.Start())
}

func (m *machine) signal(signal syscall.Signal) {
	if m.process == nil {
		return
	}
	require.NoError(m.t, m.process.Process.Signal(signal))
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
		err := m.process.Wait()
		m.process = nil
		require.False(m.t, signal == syscall.SIGTERM && err != nil, "it did not stop cleanly: %v", err)
	}
}

// hears waits for the doctor to say all of these, and to find the node working or not.
func (m *machine) hears(working bool, phrases ...string) {
	m.t.Helper()
	script := step(m.t, "Ask the doctor.")
	require.EventuallyWithT(m.t, func(t *assert.CollectT) {
		output, err := m.try(script)
		require.Equal(t, working, err == nil, output)
		for _, phrase := range phrases {
			require.Regexp(t, phrase, output)
		}
	}, devnettest.Timeout, 250*time.Millisecond)
}

// get returns a status of 0 if there is no reply.
func (m *machine) get(address, path string) (status int, body string) {
	reply, err := (&http.Client{Timeout: devnettest.Timeout}).Get("http://" + m.vars[address] + path)
	if err != nil {
		return 0, ""
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return reply.StatusCode, string(text)
}

func (m *machine) metric(name string) (value float64) {
	_, text := m.get("ADMIN", "/metrics")
	if _, rest, ok := strings.Cut(text, "\n"+name+" "); ok {
		_, _ = fmt.Sscan(rest, &value)
	}
	return value
}

func (m *machine) awaitRise(name string, by float64) {
	m.t.Helper()
	goal := m.metric(name) + by
	require.Eventually(m.t, func() bool { return m.metric(name) >= goal }, devnettest.Timeout, 100*time.Millisecond, name)
}

// send stands for whatever way operators have of passing on a public file.
func send(t *testing.T, from, to string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(to), 0o700))
	require.NoError(t, os.WriteFile(to, []byte(contents(t, from)), 0o644))
}
