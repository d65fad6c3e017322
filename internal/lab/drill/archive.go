package drill

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/alarm"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/lab/seaweed"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/wait"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "archive-gap", About: "A gateway comes back empty while the only other is frozen, and must fill the gap behind its snapshot",
		Script: archiveGap, Tune: func(config *Config) {
			quickChain(config)
			config.Network.BucketsInData = true
			config.Network.Window = "1MB" // so that the gap is filled from the other's bucket
		},
	}, &Drill{
		Name: "lost-gateways", About: "Every gateway's disk is destroyed, and all history comes back from an S3 bucket; then the bucket hangs",
		Script: lostGateways, Tune: quickChain, NeedsS3: true,
	})
}

// quickChain is a Tune for a script that waits for hundreds of blocks.
func quickChain(config *Config) {
	config.Network.BlockInterval, config.Network.BaseInterval = 250*time.Millisecond, 2*time.Second
}

func archiveGap(r *Run) {
	r.Prove(r.Network.Gateways == 2, "the gap needs exactly one other gateway; give --gateways 2")
	empty, holder := r.node("gateway-1"), r.node("gateway-0")
	r.awaitSignersDropping()
	if r.Network.Window != "" {
		r.Await(holder.Name+" to drop them too", func() bool { return r.counter(holder.URL, "quillway_chain_first_body_height") > 1 })
	}
	r.Scene("the only archive is away", Outage, func() {
		wipe := r.Inject("wipe nodes=%s %s", empty.Name, untilHealed)
		pause := r.Inject("pause nodes=%s %s", holder.Name, untilHealed)
		r.skipOldHeads(empty.Name)
		r.Heal(wipe)
		r.Await("the empty gateway to raise "+string(alarm.HistoryGap), func() bool { return r.alarmed(empty.URL, alarm.HistoryGap) })
		_, notReady := web.Fetch(r.ctx, empty.URL+"/readyz", nil)
		r.Require(notReady != nil, "%s lacks history, and says that it is ready", empty.Name)
		r.requireCode(empty.URL+"/v1/transfers/"+ledger.Hash{}.String(), api.CodeUnavailable)
		r.AwaitBlocks(missedBlocks)
		r.Heal(pause)
		r.awaitWhole(empty.URL)
	})
	r.Scene("its disk is replaced", GatewayLost, func() {
		wipe := r.Inject("wipe nodes=%s %s", holder.Name, untilHealed)
		r.requireAllServed(empty.URL, r.Status().FinalHeight)
		r.Restart(wipe)
		r.awaitWhole(holder.URL)
	})
}

func (r *Run) startS3() (stop func(), err error) {
	dir, err := os.MkdirTemp("", "quillway-s3-")
	if err != nil {
		return nil, err
	}
	r.Say("starting SeaweedFS; building it takes minutes the first time")
	if r.s3, err = seaweed.Start(r.ctx, dir, ""); err != nil {
		return nil, err
	}
	r.Network.Bucket = r.s3.URL
	return func() { _ = errors.Join(r.s3.Stop(), os.RemoveAll(dir)) }, nil // neither bears on the promises
}

func lostGateways(r *Run) {
	var reliant string // a gateway that has the first blocks only in the bucket
	signer := r.node("signer-0").URL
	r.awaitSignersDropping()
	r.Scene("every gateway's disk", Outage, func() {
		shown := r.Status().Height
		wipe := r.Inject("wipe nodes=%s %s", strings.Join(r.named("gateway"), ","), untilHealed)
		r.Prove(wipe.Counts["files_erased"] > 0, "there were no files to erase")
		// By the second snapshot, signers that waited for nobody would drop what the bucket does not have yet.
		for snapshot, left := float64(shown), 2; left > 0; left-- {
			r.Await("a signer's next snapshot", func() bool { return r.counter(signer, "quillway_chain_snapshot_height") > snapshot })
			snapshot = r.counter(signer, "quillway_chain_snapshot_height")
		}
		for _, name := range wipe.Victims {
			r.skipOldHeads(name)
		}
		r.Restart(wipe)
		for _, gateway := range r.Net.Manifest().Gateways {
			r.awaitWhole(gateway)
			// One that comes back later may fill its disk from the first one's bucket.
			if r.counter(gateway, "quillway_chain_first_body_height") > 1 {
				reliant = gateway
			}
		}
		r.Prove(reliant != "", "every gateway got every block from peers, and none needs the bucket")
	})
	if r.s3 != nil {
		r.Scene("the bucket hangs", Unnoticed, func() { r.hangBucket(reliant) })
	}
	r.Scene("every transfer", Targets{}, func() {
		last := r.Status().Height
		awaitFinality(r)
		r.Await(reliant+" to know that too", func() bool {
			var status api.Status
			return call(r.ctx, reliant+"/v1/status", nil, &status) == nil && status.FinalHeight >= last
		})
		r.requireAllServed(reliant, last)
	})
}

func (r *Run) hangBucket(gateway string) {
	r.Must(r.s3.Freeze())
	defer func() { r.Must(r.s3.Thaw()) }()
	r.requireCode(gateway+"/v1/transfers/"+ledger.Hash{0x80}.String(), api.CodeUnavailable)
	r.AwaitBlocks(archive.SegmentBlocks / 2)
	r.Must(r.s3.Thaw())
	r.awaitWhole(gateway)
}

// awaitSignersDropping returns once the first blocks are held by gateways alone.
func (r *Run) awaitSignersDropping() {
	for _, name := range slices.Concat(r.named("signer"), r.named("producer")) {
		r.Await(name+" to drop the first blocks", func() bool { return r.counter(r.node(name).URL, "quillway_chain_first_body_height") > 1 })
	}
}

func (r *Run) alarmed(gateway string, kind alarm.Kind) bool {
	var status api.Status
	return call(r.ctx, gateway+"/v1/status", nil, &status) == nil &&
		slices.ContainsFunc(status.Alarms, func(a api.Alarm) bool { return a.Kind == string(kind) })
}

// awaitWhole returns once a gateway has no alarm, and can tell that a transfer never existed.
func (r *Run) awaitWhole(gateway string) {
	r.Await(gateway+" to have all history", func() bool {
		var status api.Status
		return call(r.ctx, gateway+"/v1/status", nil, &status) == nil && len(status.Alarms) == 0 &&
			r.codeOf(gateway+"/v1/transfers/"+ledger.Hash{}.String()) == api.CodeNotFound
	})
}

func (r *Run) requireCode(url, want string) {
	code := r.codeOf(url)
	r.Require(code == want, "%s gave %q, not %s", url, code, want)
}

// requireAllServed has one gateway serve every transfer up to a final height, with a receipt that proves it.
func (r *Run) requireAllServed(gateway string, through uint64) {
	var served atomic.Uint64
	var askers errgroup.Group
	askers.SetLimit(8)
	verifier := ledger.NewVerifier(r.Net.Genesis)
	for height := uint64(1); height <= through; height++ {
		askers.Go(func() error {
			var block api.Block
			if err := r.insist(fmt.Sprintf("%s/v1/blocks/%d?transfers=true", gateway, height), &block); err != nil {
				return err
			}
			for _, text := range block.Transfers {
				if err := r.checkReceipt(gateway, verifier, text, height); err != nil {
					return fmt.Errorf("block %d: %w", height, err)
				}
				served.Add(1)
			}
			return nil
		})
	}
	err := askers.Wait()
	r.Require(err == nil, "%s has lost history: %v", gateway, err)
	r.Prove(err != nil || served.Load() > 0, "there were no final transfers to lose")
	r.Figure("transfers_served_with_receipts", float64(served.Load()), "", 0)
}

func (r *Run) checkReceipt(gateway string, verifier *ledger.Verifier, text string, height uint64) error {
	transfer, err := hex.DecodeString(text)
	if err != nil {
		return err
	}
	id := ledger.Transfer(transfer).ID(r.Net.Genesis.ChainID())
	var reply api.Receipt
	if err := r.insist(gateway+"/v1/transfers/"+id.String()+"/receipt", &reply); err != nil {
		return err
	}
	data, err := hex.DecodeString(reply.Receipt)
	if err != nil {
		return err
	}
	receipt, err := ledger.ParseReceipt(data)
	if err != nil {
		return err
	}
	proven, err := verifier.Receipt(receipt)
	if err == nil && (proven.ID != id || proven.Height != height || len(proven.BaseBlocks) < ledger.FinalDepth) {
		err = fmt.Errorf("the receipt of %s proves %s in block %d, at depth %d", id, proven.ID, proven.Height, len(proven.BaseBlocks))
	}
	return err
}

// insist asks again only while the gateway is too busy.
func (r *Run) insist(url string, reply any) error {
	for deadline := time.Now().Add(patience); ; {
		err := call(r.ctx, url, nil, reply)
		if !errors.Is(err, web.ErrOverloaded) || time.Now().After(deadline) || !wait.For(r.ctx, pollEvery) {
			return err
		}
	}
}

// codeOf returns the code with which a gateway refuses a request, if it does.
func (r *Run) codeOf(url string) string {
	if problem, ok := errors.AsType[*api.Problem](r.insist(url, new(any))); ok {
		return problem.Code
	}
	return ""
}
