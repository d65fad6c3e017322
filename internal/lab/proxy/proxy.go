// Package proxy runs HAProxy in front of a devnet's gateways, with the config that deploy ships.
package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/tallyport/quillway/deploy"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// Address is where the proxy calls gateways from. They must trust it.
const Address = "127.0.0.2"

// ErrNotInstalled may be ignored unless Required.
var ErrNotInstalled = errors.New("haproxy is not installed")

// Required reports whether the environment insists on the tools that tests can otherwise do without.
func Required() bool { return os.Getenv("QUILLWAY_REQUIRE_TOOLS") != "" }

// A Proxy is a running HAProxy.
type Proxy struct {
	URL string

	command *exec.Cmd
	claim   *ports.Claim
	exited  chan struct{}
	output  bytes.Buffer
}

// Start returns once the proxy answers. It serves the first and the last of some gateways,
// each of which takes maxConnections, and keeps its files in dir.
func Start(ctx context.Context, dir string, gateways []string, maxConnections int) (*Proxy, error) {
	program, err := exec.LookPath("haproxy")
	if err != nil {
		return nil, ErrNotInstalled
	}
	first, firstErr := url.Parse(gateways[0])
	last, lastErr := url.Parse(gateways[len(gateways)-1])
	config := filepath.Join(dir, "haproxy.cfg")
	err = errors.Join(firstErr, lastErr, os.WriteFile(config, deploy.HAProxy, 0o644))
	if err != nil {
		return nil, err
	}
	serves := map[string]string{"http": "cleartext", "https": "tls"}[first.Scheme]
	p := &Proxy{command: exec.Command(program, "-db", "-f", config), exited: make(chan struct{})}
	p.claim, err = ports.Find(1)
	if err != nil {
		return nil, err
	}
	p.URL, p.command.Stdout, p.command.Stderr = first.Scheme+"://"+p.claim.Address(0), &p.output, &p.output
	p.command.Env = append(os.Environ(), "QUILLWAY_BIND="+p.claim.Address(0), "QUILLWAY_GATEWAYS_SERVE="+serves, "QUILLWAY_SOURCE="+Address,
		"QUILLWAY_GATEWAY_1="+first.Host, "QUILLWAY_GATEWAY_2="+last.Host, "QUILLWAY_MAXCONN="+strconv.Itoa(3*maxConnections))
	err = child.Start(p.command)
	if err != nil {
		return nil, errors.Join(err, p.claim.Close())
	}
	go func() {
		defer close(p.exited)
		_ = p.command.Wait() // its output says why
	}()
	err = p.awaitAnswer(ctx)
	if err != nil {
		err = errors.Join(err, p.Stop())
		return nil, fmt.Errorf("HAProxy did not answer: %w: %s", err, &p.output)
	}
	return p, nil
}

func (p *Proxy) awaitAnswer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		_, err := web.Fetch(ctx, p.URL+"/healthz", nil)
		select {
		case <-p.exited:
			return err
		default:
		}
		if err == nil || !wait.For(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

// Stop ends the proxy at once.
func (p *Proxy) Stop() error {
	_ = p.command.Process.Kill() // it may have ended already
	<-p.exited
	return p.claim.Close()
}
