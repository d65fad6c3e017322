package devnet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/node/service"
)

// simulatedPID says that a node is up, and is the id of no real process.
const simulatedPID = math.MaxInt32

// A simulatedNode is goroutines of this process that take signals as a node's own process would.
type simulatedNode struct {
	dir, image string // its folder, and where its disk is kept as it was when the power failed
	host       *wan.Host
	stop       context.CancelCauseFunc

	mu            sync.Mutex
	killed, ended bool
	err           error // in making the image
}

// simulate starts a member inside this process. The caller holds d.mu.
func (d *Devnet) simulate(m *member, network *wan.Memory) (*process, error) {
	config, err := service.LoadConfig(m.ConfigFile())
	if err != nil {
		return nil, err
	}
	log, err := openLog(LogFile(d.Dir, m.Name))
	if err != nil {
		return nil, err
	}
	index, folder := slices.Index(d.members(), m), RigFolder(d.Dir, m.Name)
	mbit := d.linkMbit
	if m.Role == "producer" {
		mbit = max(mbit, d.producerMbit)
	}
	ctx, stop := context.WithCancelCause(context.Background())
	n := &simulatedNode{
		dir: m.Dir, image: filepath.Join(folder, "power-loss"), stop: stop,
		host: network.Host(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), 1}), mbit),
	}
	p := &process{pid: simulatedPID, send: n.signal, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		defer log.Close()
		err := n.end(rig.Simulate(ctx, service.ThisRelease("simulated"), config, folder, explorerControls(d.Dir), n.host, log))
		if err != nil {
			_, _ = fmt.Fprintln(log, "quillway:", err)
			p.status = 1
		}
		if _, outdated := errors.AsType[*chain.UnknownRulesError](err); outdated {
			p.status = service.OutdatedStatus
		}
		p.how = fmt.Sprint("exit status ", p.status)
	}()
	return p, nil
}

// signal imitates what cannot be done to goroutines. A frozen node's clocks run on, but it hears nothing
// and nobody hears it. A killed one loses its network, and is then stopped; end undoes all that it wrote
// while stopping.
func (n *simulatedNode) signal(signal os.Signal) error {
	switch signal {
	case syscall.SIGSTOP, syscall.SIGCONT:
		n.host.Freeze(signal == syscall.SIGSTOP)
	case syscall.SIGKILL:
		n.host.Kill()
		time.Sleep(time.Nanosecond) // returns once every other goroutine waits, so that the disk is at rest
		n.mu.Lock()
		defer n.mu.Unlock()
		if !n.ended {
			n.killed = true
			_, n.err = copyDisk(n.image, n.dir)
		}
		n.stop(service.ErrKilled)
	default:
		n.stop(nil)
	}
	return nil
}

// end does what the kernel would once the node has returned err.
func (n *simulatedNode) end(err error) error {
	n.stop(nil)
	n.host.Kill()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ended = true
	if !n.killed {
		return err
	}
	_, err = copyDisk(n.dir, n.image)
	if err := errors.Join(n.err, err); err != nil {
		panic(fmt.Errorf("a power loss could not be simulated: %w", err)) // nobody asks how a killed node ended
	}
	return nil
}
