// Package devnet runs a whole network on one machine, each node in a process
// of its own on real sockets and a real disk, and carries out faults on it.
// After wan.Simulate, the same nodes run inside this process instead, in simulated time.
//
// A node that dies of no fault stays down and is reported: starting it again
// would hide a bug.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/lab/control"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// startTimeout is generous: a busy machine may have to load tens of
	// millions of accounts many times over.
	startTimeout = 10 * time.Minute
	stopTimeout  = 10 * time.Second
	pollInterval = 50 * time.Millisecond
)

// A Devnet is a running network.
type Devnet struct {
	Dir     string // absolute
	Genesis *ledger.Genesis

	program      string
	linkMbit     int
	producerMbit int
	log          *slog.Logger
	roll         atomic.Pointer[[]*member] // replaced, under mu, when a node is added

	lifetime context.Context // ends at Stop
	end      context.CancelFunc
	tasks    sync.WaitGroup
	stop     sync.Once

	mu         wait.Mutex
	plan       *plan
	held       []io.Closer // the folder's lock and the ports
	generation uint64      // of the signer set that the weights are from
	ready      bool
	faults     []*injection // by rising id
	lastID     int
	crashes    []error
}

// A member is a node and its process. Its Weight, Retired, and the fields but Node are under Devnet.mu.
type member struct {
	Node
	process    *process // nil while it is down
	paused     bool
	waiting    bool       // for its first start
	died       bool       // of itself; it stays down until a fault's end starts it
	starved    *injection // the last fault that filled its disk
	unsynced   *injection // the last fault that failed its syncs
	conditions []byte     // as last written
}

// Start runs the devnet in options.Dir, founding it first if there is none, and
// returns once it confirms transfers. ctx bounds only the start: call Stop.
func Start(ctx context.Context, options Options) (_ *Devnet, err error) {
	d := &Devnet{program: options.Program, linkMbit: options.LinkMbit, producerMbit: options.ProducerMbit, log: cmp.Or(options.Log, slog.New(slog.DiscardHandler))}
	d.roll.Store(new([]*member))
	d.lifetime, d.end = context.WithCancel(context.WithoutCancel(ctx))
	defer func() {
		if err != nil {
			_ = d.Stop() // err already says what Stop would
		}
	}()
	if err := d.open(ctx, options); err != nil {
		return nil, err
	}
	if err := d.change(func() error { return nil }); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := d.AwaitReady(ctx); err != nil {
		return nil, err
	}
	if err := d.serve(); err != nil {
		return nil, err
	}
	return d, d.change(func() error { d.ready = true; return nil })
}

func (d *Devnet) open(ctx context.Context, options Options) (err error) {
	if d.program == "" {
		d.program, err = os.Executable()
		if err != nil {
			return err
		}
	}
	if options.Dir == "" {
		options.Dir, err = os.MkdirTemp("", "quillway-devnet-")
		if err != nil {
			return err
		}
	}
	d.Dir, err = filepath.Abs(options.Dir)
	if err != nil {
		return err
	}
	lock, err := service.LockFolder(vfs.Default, filepath.Join(d.Dir, labFolder))
	if err != nil {
		return fmt.Errorf("is a devnet already running in %s? %w", d.Dir, err)
	}
	d.held = append(d.held, lock)
	if err := d.withdrawManifest(); err != nil {
		return err
	}
	if err := d.openPlan(ctx, options); err != nil {
		return err
	}
	TrustCertificate(d.Dir)
	for _, node := range d.plan.Nodes {
		if err := d.enrol(node); err != nil {
			return err
		}
	}
	past, err := fault.ReadLog(d.Dir)
	for _, report := range past {
		d.lastID = max(d.lastID, report.ID)
	}
	if err != nil {
		return err
	}
	d.Genesis, err = service.LoadGenesis(GenesisFile(d.Dir))
	return errors.Join(err, os.MkdirAll(filepath.Join(d.Dir, logFolder), 0o755))
}

// openPlan takes the ports of the devnet in d.Dir, or founds one on free ports.
func (d *Devnet) openPlan(ctx context.Context, options Options) error {
	var saved plan
	err := readJSON(planFile(d.Dir), &saved)
	if errors.Is(err, fs.ErrNotExist) {
		options = options.WithDefaults()
		if err := options.check(); err != nil {
			return err
		}
		claim, err := ports.Find(options.ports())
		if err != nil {
			return err
		}
		d.held, options.Dir = append(d.held, claim), d.Dir
		if _, err := Layout(ctx, options, Placement{FirstPort: claim.First}); err != nil {
			return err
		}
		return readJSON(planFile(d.Dir), &d.plan)
	} else if err != nil {
		return err
	}
	if saved.Ports == 0 {
		return fmt.Errorf("%s was laid out for several machines; run each node from its own folder, or choose another --dir", d.Dir)
	}
	claim, err := ports.Reclaim(saved.FirstPort, saved.Ports)
	if err != nil {
		return fmt.Errorf("the genesis in %s names ports that are now taken (%w); stop what holds them, or choose another --dir", d.Dir, err)
	}
	d.held, d.plan = append(d.held, claim), &saved
	d.log.Info("carrying on with the network that this folder holds, whatever the flags say; for a new one, choose another --dir", "dir", d.Dir)
	for _, first := range saved.AddedPorts {
		claim, err = ports.Reclaim(first, portsPerNode)
		if err != nil {
			return fmt.Errorf("a node that was added to %s needs ports that are now taken (%w); stop what holds them", d.Dir, err)
		}
		d.held = append(d.held, claim)
	}
	return nil
}

// KeepPorts saves the devnet's ports for its next run, until the results are closed.
func (d *Devnet) KeepPorts() (kept []io.Closer, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, held := range d.held {
		if claim, ok := held.(*ports.Claim); ok {
			claim, err = claim.Keep()
			if err != nil {
				break
			}
			kept = append(kept, claim)
		}
	}
	return kept, err
}

func (d *Devnet) serve() error {
	listener, err := control.Listen(fault.Socket(d.Dir))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	control.Handle(mux, "inject", d.Inject)
	control.Handle(mux, "await", d.Await)
	control.Handle(mux, "add", d.Add)
	control.Handle(mux, "retire", d.Retire)
	d.tasks.Go(func() {
		for wait.For(d.lifetime, time.Second) {
			d.reweigh(d.lifetime)
		}
	})
	d.tasks.Go(func() {
		if err := control.Serve(d.lifetime, listener, mux); err != nil {
			d.log.Error("the devnet can take no more faults", "error", err)
		}
	})
	return nil
}

// Stop ends every fault and every node, and returns Err.
func (d *Devnet) Stop() error {
	d.stop.Do(func() {
		d.mu.Lock()
		d.end()
		d.mu.Unlock()
		d.tasks.Wait()

		d.mu.Lock()
		defer d.mu.Unlock()
		if d.ready {
			d.crashes = append(d.crashes, d.withdrawManifest())
		}
		d.stopProcesses()
		for _, held := range d.held {
			d.crashes = append(d.crashes, held.Close())
		}
	})
	return d.Err()
}

// stopProcesses stops the base chain last, so that no node has cause to complain of it.
func (d *Devnet) stopProcesses() {
	for _, base := range []bool{false, true} {
		var stopping sync.WaitGroup
		for _, m := range d.members() {
			if p := m.process; p != nil && (m.Role == "base") == base {
				m.process = nil
				stopping.Go(func() { d.stopProcess(m.Name, p) })
			}
		}
		stopping.Wait()
	}
}

func (d *Devnet) stopProcess(name string, p *process) {
	p.signal(syscall.SIGTERM)
	p.signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		d.log.Warn("killing a node that is slow to stop", "node", name)
		p.signal(syscall.SIGKILL)
		<-p.exited
	}
}

// Err names every node that has died of no fault, with the end of its log.
func (d *Devnet) Err() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return errors.Join(d.crashes...)
}

// Manifest describes the devnet as it is now.
func (d *Devnet) Manifest() *Manifest {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.manifest()
}

func (d *Devnet) manifest() *Manifest {
	manifest := d.plan.Manifest
	manifest.Nodes = nil
	for _, m := range d.members() {
		node := m.Node
		if m.process != nil {
			node.PID = m.process.pid
		}
		manifest.Nodes = append(manifest.Nodes, node)
	}
	return &manifest
}

func (d *Devnet) withdrawManifest() error {
	if err := os.Remove(ManifestFile(d.Dir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *Devnet) member(name string) *member {
	members := d.members()
	return members[slices.IndexFunc(members, func(m *member) bool { return m.Name == name })]
}

func (d *Devnet) members() []*member { return *d.roll.Load() }

// start runs a member in a process of its own, or in this one if that simulates its network.
func (d *Devnet) start(m *member) (*process, error) {
	if network := wan.Simulated(); network != nil {
		return d.simulate(m, network)
	}
	command := exec.Command(d.program, "devnet", "node", "--config", filepath.Join(m.Dir, configFile), "--supervised")
	command.Env = os.Environ()
	if os.Getenv("GOMAXPROCS") == "" {
		command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(d.threadsOf(m)))
	}
	return startProcess(command, LogFile(d.Dir, m.Name))
}

// launch starts a member's process. The caller holds d.mu.
func (d *Devnet) launch(m *member) error {
	p, err := d.start(m)
	if err != nil {
		return fmt.Errorf("starting %s: %w", m.Name, err)
	}
	m.process = p
	d.tasks.Go(func() {
		select {
		case <-p.exited:
			d.mu.Lock()
			defer d.mu.Unlock()
			d.noticeExit(m, p)
			if d.lifetime.Err() != nil {
				return
			}
			if err := errors.Join(d.launchMissing(), d.publish()); err != nil {
				d.log.Error("a node could not be started again", "node", m.Name, "error", err)
			}
		case <-d.lifetime.Done():
		}
	})
	return nil
}

// threadsOf gives each node twice its share of the cores. If each of 200 signers ran a thread for every core, their idle threads
// and garbage collectors would use up the machine. A gateway that did would take in payments with the time that blocks need.
func (d *Devnet) threadsOf(m *member) int {
	const leastOfOthers = 8 // cores, which is what a country's gateways and producers have
	cores := runtime.GOMAXPROCS(0)
	if m.Role != "signer" {
		return min(max(2*cores/len(d.members()), leastOfOthers), cores)
	}
	return min(max(2*cores/len(d.Genesis.Signers.Signers), 2), cores)
}

// noticeExit records an exit that the devnet did not bring about. The caller holds d.mu.
func (d *Devnet) noticeExit(m *member, p *process) {
	if m.process != p {
		return
	}
	m.process, m.paused, m.died = nil, false, true
	log := LogFile(d.Dir, m.Name)
	if f := m.starved; f != nil && p.status == 1 && strings.Contains(logTail(log, 12), syscall.ENOSPC.Error()) {
		f.count("stopped_cleanly", 1)
		// Stopping takes a while, in which the disk may have been given room again.
		m.died = d.faultOn(m, "full_disk", "fill_disk") != nil
	} else if f := m.unsynced; f != nil && p.status == 1 && strings.Contains(logTail(log, 12), syscall.EIO.Error()) {
		f.count("stopped_cleanly", 1)
		m.died = d.faultOn(m, "failed_sync") != nil
	} else if p.status == service.OutdatedStatus {
		d.log.Warn("a node stopped for a rule version that it does not know; `quillway fault upgrade` starts it as the next release", "node", m.Name, "log", log)
	} else {
		d.crashes = append(d.crashes, fmt.Errorf("%s died (%s); %s ends:\n%s", m.Name, p.how, log, logTail(log, 12)))
		d.log.Error("a node died; `quillway fault heal` starts it again", "node", m.Name, "how", p.how, "log", log)
	}
	if err := d.publish(); err != nil {
		d.log.Error("devnet.json is out of date", "error", err)
	}
}

func (d *Devnet) publish() error {
	if !d.ready {
		return nil
	}
	return writeJSON(ManifestFile(d.Dir), d.manifest())
}
