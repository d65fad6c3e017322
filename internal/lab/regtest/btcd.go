package regtest

import (
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/tallyport/quillway/internal/base/bitcoin"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/gotool"
	"github.com/tallyport/quillway/internal/lab/ports"
)

// btcd is a tool dependency in a module file of its own, so that the product does not inherit its
// requirements. To update it, run here: go get -modfile btcd.mod -tool github.com/btcsuite/btcd@VERSION
var (
	//go:embed btcd.mod
	btcdMod []byte
	//go:embed btcd.sum
	btcdSum []byte
)

const (
	startTimeout = time.Minute
	pollInterval = 50 * time.Millisecond
)

var btcdTool = gotool.Tool{Name: "btcd", Mod: btcdMod, Sum: btcdSum}

// Build returns the path of btcd in Go's build cache. The first call downloads and compiles it.
func Build(ctx context.Context) (string, error) { return btcdTool.Build(ctx) }

// btcd is a running node. It implements simchain.Backend.
type btcd struct {
	url     string
	port    *ports.Claim
	rpc     *bitcoin.RPC
	process *os.Process
	exited  chan struct{}
	logPath string
}

// startBtcd starts a node with an empty chain: on regtest, btcd forgets everything when it stops.
func startBtcd(ctx context.Context, dir string) (_ *btcd, err error) {
	binary, err := Build(ctx)
	if err != nil {
		return nil, err
	}
	port, err := ports.Find(1)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = port.Close() // err says more
		}
	}()
	address := port.Address(0)
	password, configPath := rand.Text(), filepath.Join(dir, "btcd.conf")
	config := fmt.Sprintf("[Application Options]\nrpclisten=%s\nrpcuser=lab\nrpcpass=%s\nrpcmaxclients=4096\n", address, password)
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700), os.WriteFile(configPath, []byte(config), 0o600)); err != nil {
		return nil, err
	}
	b := &btcd{url: "http://lab:" + password + "@" + address, port: port, exited: make(chan struct{}), logPath: filepath.Join(dir, "output.log")}
	b.rpc = bitcoin.NewRPC(b.url)
	output, err := os.Create(b.logPath)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := exec.Command(binary, "--regtest", "--nolisten", "--notls", "--nocfilters", "--configfile", configPath, "--datadir", dir, "--logdir", dir)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "HOME="+dir), output, output
	if err := child.Start(command); err != nil {
		return nil, err
	}
	b.process = command.Process
	go func() {
		_ = command.Wait() // its output says why
		close(b.exited)
	}()
	if err := b.awaitRPC(ctx); err != nil {
		b.stop()
		return nil, err
	}
	return b, nil
}

func (b *btcd) awaitRPC(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for b.rpc.Call(ctx, new(uint64), "getblockcount") != nil {
		select {
		case <-ctx.Done():
			return fmt.Errorf("btcd did not answer; see %s: %w", b.logPath, ctx.Err())
		case <-b.exited:
			return b.exitError()
		case <-time.After(pollInterval):
		}
	}
	return nil
}

func (b *btcd) exitError() error {
	const tailBytes = 500
	output, _ := os.ReadFile(b.logPath) // the path is of use even so
	return fmt.Errorf("btcd has stopped; %s ends:\n%s", b.logPath, output[max(len(output)-tailBytes, 0):])
}

func (b *btcd) stop() {
	_ = b.process.Kill() // it may have exited
	<-b.exited
	_ = b.port.Close() // its sockets hold no data
}

// Publish has btcd check a block by all of Bitcoin's rules, and switch to it if its fork is heavier.
func (b *btcd) Publish(ctx context.Context, raw []byte) error {
	var rejection string
	if err := b.rpc.Call(ctx, &rejection, "submitblock", hex.EncodeToString(raw)); err != nil || rejection == "" {
		return err
	}
	return fmt.Errorf("btcd refused a block: %s", rejection)
}

// Waiting returns btcd's mempool, parents first.
func (b *btcd) Waiting(ctx context.Context) ([]*wire.MsgTx, error) {
	mempool, err := b.rpc.Mempool(ctx, nil)
	if err != nil {
		return nil, err
	}
	var ordered []*wire.MsgTx
	var take func(id string)
	take = func(id string) {
		if tx := mempool[id]; tx != nil {
			delete(mempool, id)
			for _, input := range tx.TxIn {
				take(input.PreviousOutPoint.Hash.String())
			}
			ordered = append(ordered, tx)
		}
	}
	for id := range mempool {
		take(id)
	}
	return ordered, nil
}
