// Package control carries the lab's orders between processes: JSON over a unix
// socket that only its owner may open. Nothing in the lab takes orders from
// the network.
package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/lab/wan"
)

const (
	maxMessageBytes = 16 << 20
	// maxSocketPathBytes is the smallest limit among the platforms.
	maxSocketPathBytes = 100
)

// ErrNobodyListens means that the process behind a socket is not running.
var ErrNobodyListens = errors.New("nobody listens")

// Listen opens the socket at path, in place of any that a dead process left.
func Listen(path string) (net.Listener, error) {
	if wan.Simulated() != nil {
		return wan.Loopback().Listen(path)
	}
	// The folder keeps others out until the socket has its own permissions.
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := byShortPath(path, func(short string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: short})
	})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// Serve answers on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Handle makes Call reach do under the given name.
func Handle[Request, Reply any](mux *http.ServeMux, name string, do func(context.Context, Request) (Reply, error)) {
	mux.HandleFunc("POST /"+name, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMessageBytes)).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := do(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		_ = json.NewEncoder(w).Encode(reply) // the caller notices a broken reply
	})
}

// Call gives an order to the process that listens at path.
func Call[Reply any](ctx context.Context, path, name string, request any) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://control/"+name, bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	response, err := Transport(path).RoundTrip(post)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
	if err != nil {
		return reply, err
	}
	if response.StatusCode != http.StatusOK {
		return reply, errors.New(strings.TrimSpace(string(body)))
	}
	return reply, json.Unmarshal(body, &reply)
}

// Transport sends every request to the socket at path, whatever its URL.
func Transport(path string) http.RoundTripper {
	return &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := byShortPath(path, func(short string) (net.Conn, error) {
				return wan.Dial(ctx, "unix", short)
			})
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrNobodyListens, err)
			}
			return conn, nil
		},
	}
}

// byShortPath calls use with a name for path that fits a socket address,
// through a passing symbolic link if need be.
func byShortPath[T any](path string, use func(string) (T, error)) (result T, err error) {
	if len(path) <= maxSocketPathBytes || wan.Simulated() != nil {
		return use(path)
	}
	path, err = filepath.Abs(path)
	if err != nil {
		return result, err
	}
	folder, err := os.MkdirTemp("/tmp", "quillway-link-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(folder)
	link := filepath.Join(folder, "to")
	if err := os.Symlink(filepath.Dir(path), link); err != nil {
		return result, err
	}
	return use(filepath.Join(link, filepath.Base(path)))
}
