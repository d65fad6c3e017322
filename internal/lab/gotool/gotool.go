// Package gotool builds the outside programs that the lab runs. Each is a tool dependency in a module
// file of its own, so that the product does not inherit its requirements.
package gotool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

const pollInterval = 50 * time.Millisecond

// A Tool is a program, and the go.mod and go.sum that name it.
type Tool struct {
	Name     string
	Mod, Sum []byte

	mu   sync.Mutex
	path string
}

// Build returns the tool's path in Go's build cache. The first call downloads and compiles it.
func (t *Tool) Build(ctx context.Context) (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.path != "" {
		return t.path, nil
	}
	lock, err := t.lock(ctx)
	if err != nil {
		return "", fmt.Errorf("building %s, which needs the go command: %w", t.Name, err)
	}
	defer lock.Close()
	t.path, err = t.build(ctx)
	return t.path, err
}

// lock makes processes take turns. Two that built a tool at once would do all the work twice, and one
// could still be writing the cached program when the other starts it.
func (t *Tool) lock(ctx context.Context) (*os.File, error) {
	cache, err := exec.CommandContext(ctx, "go", "env", "GOCACHE").Output()
	if err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(strings.TrimSpace(string(cache)), "quillway-"+t.Name+".lock"), os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	for errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		if !wait.For(ctx, pollInterval) {
			return nil, errors.Join(ctx.Err(), lock.Close())
		}
	}
	return lock, nil
}

func (t *Tool) build(ctx context.Context) (string, error) {
	dir, err := os.MkdirTemp("", "quillway-"+t.Name+"-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "go.mod"), t.Mod, 0o600), os.WriteFile(filepath.Join(dir, "go.sum"), t.Sum, 0o600)); err != nil {
		return "", err
	}
	var path []byte
	for range 2 { // a run that has to link names its own temporary file, and only the next one the cache's
		var complaints bytes.Buffer
		tool := exec.CommandContext(ctx, "go", "tool", "-n", t.Name)
		tool.Dir, tool.Env, tool.Stderr = dir, append(os.Environ(), "GOWORK=off"), &complaints
		path, err = tool.Output()
		if err != nil {
			return "", fmt.Errorf("building %s, which needs the go command and its module proxy: %w\n%s", t.Name, err, &complaints)
		}
	}
	return strings.TrimSpace(string(path)), nil
}
