package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/lab/seaweed"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/alarm"
)

const (
	// longestLoad only bounds the plan: the script's end stops it.
	longestLoad = 12 * time.Hour
	// ownAccounts are the first devnet accounts. The load leaves them to scripts and liars.
	ownAccounts = 8
)

// A Run is one performance of a drill. Only the script's goroutine may use it.
type Run struct {
	Config
	Net    *devnet.Devnet
	Random *rand.Rand

	ctx        context.Context
	began      time.Time
	s3         *seaweed.Server // or nil
	watch      *watch
	report     *Report
	scene      string
	windowEnd  time.Time      // of the last scene
	ambush     []fault.Report // the faults that Before left in force
	intrusions int            // attacks on peer addresses so far
	// later works out the figures that need the load's result.
	later []func(*load.Result)
	// beyond tells the audit what the script did that no promise covers.
	beyond  audit.Beyond
	closers []func() error
	err     error // why the script was cut short
}

// Run performs the drill. An error means that it could not be carried out;
// broken promises are in the report, which is nil only if nothing was started.
// A temporary folder is removed unless something went wrong.
func (d *Drill) Run(ctx context.Context, config Config) (_ *Report, err error) {
	config.Network, err = d.weigh(config.Network)
	if err != nil {
		return nil, err
	}
	if dir := config.Network.Dir; dir != "" {
		if _, err := os.Stat(devnet.GenesisFile(dir)); err == nil {
			return nil, fmt.Errorf("%s already holds a network, and a drill needs a new one; choose another --dir", dir)
		}
	}
	traffic := &config.Load.Traffic
	traffic.Seed = cmp.Or(traffic.Seed, uint64(rand.Uint32())+1)
	traffic.FirstAccount = max(traffic.FirstAccount, ownAccounts)
	if traffic.JunkRate < 0 {
		traffic.JunkRate = junkPerTransfer * traffic.Rate
	}
	config.Progress = cmp.Or(config.Progress, io.Discard)
	r := &Run{
		Config: config, Random: rand.New(rand.NewPCG(traffic.Seed, 0)),
		ctx: ctx, began: time.Now(), report: &Report{Drill: d.Name, Figures: []*Figure{}, Missed: []string{}},
	}
	if d.NeedsS3 && config.Network.Bucket == "" {
		stop, err := r.startS3()
		if err != nil {
			return nil, err
		}
		defer stop()
		config.Network = r.Network
	}
	r.Say("starting %d signers, with seed %d", config.Network.Signers, traffic.Seed)
	r.Net, err = devnet.Start(ctx, config.Network)
	if err != nil {
		return nil, err
	}
	r.ctx = web.AsFollower(ctx, r.Net.Genesis)
	err = r.perform(d)
	err = errors.Join(err, r.Net.Stop())
	if config.Network.Dir == "" && (ctx.Err() != nil || err == nil && r.report.Err() == nil) {
		return r.report, errors.Join(err, os.RemoveAll(r.Net.Dir))
	}
	r.Say("the logs and the history are in %s", r.Net.Dir)
	return r.report, err
}

func (r *Run) perform(d *Drill) (err error) {
	r.Load.History = cmp.Or(r.Load.History, filepath.Join(r.Net.Dir, "history.jsonl.zst"))
	r.watch = startWatch(r.ctx, r.Net)
	defer r.watch.stop()
	if d.Before != nil {
		r.Load.WarmUp = 0
		r.play(d.Before)
	}
	if r.err != nil {
		return r.err
	}
	r.report.Result, err = r.underLoad(d.Script)
	if err != nil {
		return errors.Join(r.err, err)
	}
	r.figureLoad()
	scriptErr := r.err
	if scriptErr == nil {
		r.play(awaitFinality)
	}
	if r.err == nil && !d.RaisesAlarms && wan.Simulated() == nil {
		r.play(awaitHistories)
	}
	err = errors.Join(r.err, r.audit(!d.RaisesAlarms))
	r.report.Faults, _ = fault.ReadLog(r.Net.Dir) // the audit has read it too, and says if it is damaged
	return err
}

// underLoad plays the script between the load's warm-up and its end.
func (r *Run) underLoad(script func(*Run)) (result *load.Result, err error) {
	target, err := load.OnDevnet(r.Net.Dir)
	if err != nil {
		return nil, err
	}
	config, started, stop := r.Load, make(chan time.Time, 1), make(chan struct{})
	config.Gateways, config.Genesis, config.SignerPIDs = target.Gateways, target.Genesis, target.SignerPIDs
	config.Gateways = config.Gateways[:max(len(config.Gateways)-r.IdleGateways, 1)]
	config.Traffic.Duration, config.Stop = longestLoad, stop
	config.Started = func(at time.Time) { started <- at }
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		result, err = load.Run(r.ctx, config)
	}()
	select {
	case at := <-started:
		r.play(func(r *Run) {
			r.SleepUntil(at.Add(config.WarmUp))
			script(r)
			r.SleepUntil(at.Add(config.WarmUp + r.Load.Traffic.Duration))
		})
	case <-ended:
	}
	close(stop)
	_, healErr := r.Net.Inject(r.ctx, fault.Spec{Kind: "heal"}) // whatever a script that was cut short left behind
	<-ended
	return result, errors.Join(err, healErr)
}

// play gives a script a goroutine of its own, which Must may end.
func (r *Run) play(script func(*Run)) {
	var playing sync.WaitGroup
	playing.Go(func() { script(r) })
	playing.Wait()
	for _, end := range slices.Backward(r.closers) {
		r.err = errors.Join(r.err, end())
	}
	r.closers = nil
	r.scene = ""
}

// atEnd closes something when the script ends, however it does.
func (r *Run) atEnd(end func() error) { r.closers = append(r.closers, end) }

// awaitFinality hurries the base chain, so that the audit can check every
// confirmation as final without waiting six base intervals.
func awaitFinality(r *Run) {
	const pace = 500 * time.Millisecond // enough for a producer to post an anchor
	for _, gateway := range r.Net.Manifest().Gateways {
		r.watch.poll(r.ctx, gateway) // the load may have heard of a block before the watch did
	}
	last, mined := r.Status().Height, time.Now()
	r.Await(fmt.Sprintf("block %d to be final", last), func() bool {
		if time.Since(mined) > pace {
			r.mine()
			mined = time.Now()
		}
		status := r.Status()
		return status.FinalHeight >= last || status.Halted
	})
}

// awaitHistories is for real time, where a busy machine can keep a gateway that began from a snapshot fetching older
// blocks until the audit. It rightly raises an alarm meanwhile. No other gateway is waited for, and in simulated time none is.
func awaitHistories(r *Run) {
	for _, name := range r.named("gateway") {
		log, err := os.ReadFile(devnet.LogFile(r.Net.Dir, name))
		r.Must(err)
		if bytes.Contains(log, []byte("installed a snapshot")) {
			began := time.Now()
			r.Await(name+" to have fetched its history", func() bool { return r.clearOf(r.node(name).URL, alarm.HistoryGap) })
			r.Time(name+"_history_whole", time.Since(began), 0)
		}
	}
}

func (r *Run) audit(forbidAlarms bool) error {
	config, err := devnet.AuditConfig(r.Net.Dir)
	if err != nil {
		return err
	}
	last := r.watch.latest()
	r.Say("auditing up to block %d, %s", last.Height, last.Hash)
	config.Histories, config.GatewayWait, config.Beyond = []string{r.Load.History}, waitTimeout, r.beyond
	found, err := audit.Run(r.ctx, config)
	if found == nil {
		return err
	}
	if forbidAlarms {
		r.Require(len(found.Alarms) == 0, "gateways raised alarms: %v", found.Alarms)
	}
	r.Require(err != nil || r.err != nil || found.FinalHeight >= found.LastConfirmedHeight,
		"block %d was confirmed, but the base chain makes only those up to %d final", found.LastConfirmedHeight, found.FinalHeight)
	r.report.addAudit(found)
	return err
}

// Say tells whoever is watching.
func (r *Run) Say(format string, args ...any) {
	_, _ = fmt.Fprintf(r.Progress, "%6.1fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}
