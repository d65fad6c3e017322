// Package seaweed runs SeaweedFS, a real S3 server, on this machine's loopback.
package seaweed

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/gotool"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// To update it, run here: go get -modfile weed.mod -tool github.com/seaweedfs/seaweedfs/weed@VERSION
var (
	//go:embed weed.mod
	weedMod []byte
	//go:embed weed.sum
	weedSum []byte

	weed = gotool.Tool{Name: "weed", Mod: weedMod, Sum: weedSum}
)

const (
	startTimeout = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
)

// Credentials are the variables that a client needs, and what Start sets them to if they are not set.
var Credentials = [][2]string{{"AWS_ACCESS_KEY_ID", "quillway"}, {"AWS_SECRET_ACCESS_KEY", "quillway-lab"}}

// A Server has one bucket, and takes only signed requests.
type Server struct {
	URL string // as archive.bucket takes it

	ports   *ports.Claim
	process *os.Process
	exited  chan struct{}
}

// Build returns the server's path. The first call on a machine compiles it, which takes about 13 minutes of processor time.
func Build(ctx context.Context) (string, error) { return weed.Build(ctx) }

// Start builds the server, and serves the objects in a folder, on a free port unless one is given.
func Start(ctx context.Context, dir, port string) (_ *Server, err error) {
	program, err := Build(ctx)
	if err != nil {
		return nil, err
	}
	for _, variable := range Credentials {
		if os.Getenv(variable[0]) == "" {
			err = errors.Join(err, os.Setenv(variable[0], variable[1]))
		}
	}
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	logPath := filepath.Join(dir, "output.log")
	output, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	s := &Server{exited: make(chan struct{})}
	command, err := s.command(program, dir, port)
	if err != nil {
		return nil, err
	}
	command.Dir, command.Stdout, command.Stderr = dir, output, output
	if err := child.Start(command); err != nil {
		return nil, errors.Join(err, s.ports.Close())
	}
	s.process = command.Process
	go func() {
		defer close(s.exited)
		_ = command.Wait() // its log says why
	}()
	if err := s.awaitBucket(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("SeaweedFS did not start; see %s: %w", logPath, err), s.Stop())
	}
	return s, nil
}

func (s *Server) command(program, dir, s3Port string) (_ *exec.Cmd, err error) {
	listeners := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	s.ports, err = ports.Find(len(listeners))
	if err != nil {
		return nil, err
	}
	args := []string{
		"-logtostderr", "server", "-s3", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-s3.port.iceberg=0", "-s3.port.lance=0", "-master.volumeSizeLimitMB=1024", "-volume.max=1000",
	}
	for i, name := range listeners {
		_, port, _ := net.SplitHostPort(s.ports.Address(i))
		if i == 0 && s3Port != "" {
			port = s3Port
		}
		if i == 0 {
			s.URL = "s3://history?region=us-east-1&endpoint=http://127.0.0.1:" + port
		}
		args = append(args, "-"+name+"="+port)
	}
	return exec.Command(program, args...), nil //nolint:noctx // Stop ends it
}

func (s *Server) awaitBucket(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	client, err := bucket.OpenS3(s.URL)
	if err != nil {
		return err
	}
	for {
		err = client.Create(ctx)
		if err == nil {
			err = client.Put(ctx, "ready", []byte("yes"))
		}
		if err == nil || !wait.Unless(ctx, pollInterval, s.exited) {
			return err
		}
	}
}

// Freeze leaves every request hanging, until Thaw.
func (s *Server) Freeze() error { return child.Freeze(s.process) }

// Thaw undoes Freeze.
func (s *Server) Thaw() error { return s.process.Signal(syscall.SIGCONT) }

// Stop kills the server. Its folder stays.
func (s *Server) Stop() error {
	_ = s.process.Kill() // it may have exited
	<-s.exited
	return s.ports.Close()
}
