package drill

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/lab/seaweed"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func init() {
	register(&Drill{
		Name: "archive-gap", About: "A gateway comes back with an empty disk and bucket while the only other is frozen, and must fill the gap behind its snapshot",
		Script: archiveGap, Tune: func(config *Config) {
			quickChain(config)
			config.Network.Window = "1MB" // so that the gap is filled from the other's bucket
		},
	}, &Drill{
		Name: "lost-gateways", About: "Every gateway's disk is destroyed, and all history comes back from an S3 bucket; then the bucket hangs",
		Script: lostGateways, RealTime: true, NeedsS3: true, Tune: func(config *Config) {
			quickChain(config)
			config.Network.RuleVersion = ledger.FirstRuleVersion // the last under which signers rely on one bucket
		},
	})
}

// quickChain is a Tune for a script that waits for hundreds of blocks.
func quickChain(config *Config) {
	config.Network.BlockInterval, config.Network.BaseInterval = 250*time.Millisecond, 2*time.Second
}

func archiveGap(r *Run) {
	r.Prove(r.Network.Gateways == 2, "the gap needs exactly one other gateway; give --gateways 2")
	r.Prove(r.Network.Bucket == "" && !r.Network.BucketsInData, "the drill erases the devnet's own buckets; give it no others")
	empty, holder := r.node("gateway-1"), r.node("gateway-0")
	r.awaitSignersDropping()
	if r.Network.Window != "" {
		r.Await(holder.Name+" to drop them too", func() bool { return r.counter(holder.URL, "quillway_chain_first_body_height") > 1 })
	}
	r.Scene("the only archive is away", Outage, func() {
		wipe := r.Inject("wipe nodes=%s %s", empty.Name, untilHealed)
		r.eraseBucket(empty.Name)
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
		r.eraseBucket(holder.Name)
		r.requireAllServed(empty.URL, r.Status().FinalHeight, everyReceipt)
		r.Restart(wipe)
		r.awaitWhole(holder.URL)
	})
}

// eraseBucket is for a gateway that is down.
func (r *Run) eraseBucket(gateway string) {
	folder := filepath.Join(r.Net.Dir, "buckets", gateway)
	_, err := os.Stat(filepath.Join(folder, "segments"))
	r.Prove(err == nil, "%s has archived nothing: %v", gateway, err)
	r.Must(os.RemoveAll(folder))
}

func (r *Run) startS3() (stop func(), err error) {
	dir, err := os.MkdirTemp("", "quillway-s3-")
	if err != nil {
		return nil, err
	}
	r.Say("starting SeaweedFS; building it takes minutes the first time")
	r.s3, err = seaweed.Start(r.ctx, dir, "")
	if err != nil {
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
		// Wait for two snapshots. By then, a signer that did not wait for the archive would have dropped
		// blocks that the bucket lacks.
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
		for _, gateway := range r.Net.Manifest().Gateways {
			r.Await(gateway+" to know that too", func() bool {
				var status api.Status
				return call(r.ctx, gateway+"/v1/status", nil, &status) == nil && status.FinalHeight >= last
			})
			if gateway != reliant {
				r.requireAllServed(gateway, last, someReceipts)
			}
		}
		onDiskFrom := uint64(r.counter(reliant, "quillway_chain_first_body_height"))
		if heads := r.requireAllServed(reliant, last, everyReceipt); heads != nil {
			fromBucket := transfersIn(heads[:min(onDiskFrom, last+1)])
			r.Prove(fromBucket > 0, "the blocks that only the bucket has hold no transfers")
			r.Figure("transfers_served_from_bucket", float64(fromBucket), "", 0)
		}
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
func (r *Run) awaitSignersDropping() { r.awaitDropping(1) }

// awaitDropping returns once the blocks up to a height are held by gateways alone.
func (r *Run) awaitDropping(height uint64) {
	for _, name := range slices.Concat(r.named("signer"), r.named("producer")) {
		r.Await(fmt.Sprintf("%s to drop block %d", name, height), func() bool {
			return r.counter(r.node(name).URL, "quillway_chain_first_body_height") > float64(height)
		})
	}
}

func (r *Run) alarmed(gateway string, kind alarm.Kind) bool {
	raised, err := r.showsAlarm(gateway, kind)
	return err == nil && raised
}

// clearOf is not the opposite of alarmed: a gateway that gives no status is neither.
func (r *Run) clearOf(gateway string, kind alarm.Kind) bool {
	raised, err := r.showsAlarm(gateway, kind)
	return err == nil && !raised
}

func (r *Run) showsAlarm(gateway string, kind alarm.Kind) (bool, error) {
	var status api.Status
	err := call(r.ctx, gateway+"/v1/status", nil, &status)
	return slices.ContainsFunc(status.Alarms, func(a api.Alarm) bool { return a.Kind == string(kind) }), err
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

// A stride says which of a block's transfers have their receipts checked. Each costs some milliseconds.
type stride int

const (
	everyReceipt stride = 1
	someReceipts stride = 32
)

// requireAllServed has one gateway serve every transfer up to a final height, with receipts that prove them.
// It returns the heads by height, or nil. The gateway is not believed about what there was: each block must
// hold all that its header says, and the headers must lead from the genesis to one that the signers signed.
func (r *Run) requireAllServed(gateway string, through uint64, step stride) []ledger.Signed {
	var askers errgroup.Group
	askers.SetLimit(8)
	verifier, heads := ledger.NewVerifier(r.Net.Genesis), make([]ledger.Signed, through+1)
	heads[0] = r.Net.Genesis.Tip().Signed
	for height := uint64(1); height <= through; height++ {
		askers.Go(func() error {
			if err := r.checkBlock(gateway, verifier, height, step, &heads[height]); err != nil {
				return fmt.Errorf("block %d: %w", height, err)
			}
			return nil
		})
	}
	err := askers.Wait()
	if err == nil {
		err = checkLine(r.Net.Genesis, heads)
	}
	r.Require(err == nil, "%s has lost history: %v", gateway, err)
	if err != nil {
		return nil
	}
	r.Prove(transfersIn(heads) > 0, "there were no final transfers to lose")
	if step == everyReceipt {
		r.Figure("transfers_served_with_receipts", float64(transfersIn(heads)), "", 0)
	}
	return heads
}

func transfersIn(heads []ledger.Signed) (count uint64) {
	for i := range heads {
		count += uint64(heads[i].Count)
	}
	return count
}

// checkLine checks heads from the genesis on, of a chain whose signers have not changed.
func checkLine(genesis *ledger.Genesis, heads []ledger.Signed) error {
	hash := genesis.Tip().Hash
	for _, head := range heads[1:] {
		if head.Parent != hash {
			return fmt.Errorf("block %d does not follow the one that was served before it", head.Height)
		}
		hash = head.Hash()
	}
	last := heads[len(heads)-1]
	return genesis.Signers.Verify(genesis.ChainID(), ledger.Signing(last.Height, hash), last.Certificate)
}

// checkBlock fetches a block's head, and checks its transfers and their receipts.
func (r *Run) checkBlock(gateway string, verifier *ledger.Verifier, height uint64, step stride, head *ledger.Signed) error {
	var served api.Block
	if err := r.insist(fmt.Sprintf("%s/v1/blocks/%d?transfers=true", gateway, height), &served); err != nil {
		return err
	}
	transfers, err := wholeBlock(served, head)
	for i := 0; i < len(transfers) && err == nil; i += int(step) {
		err = r.checkReceipt(gateway, verifier, transfers[i], height)
	}
	return err
}

// wholeBlock decodes a block's head, and returns its transfers if they are all that the head names.
func wholeBlock(served api.Block, head *ledger.Signed) ([]ledger.Transfer, error) {
	data, err := hex.DecodeString(served.Signed)
	if err != nil {
		return nil, err
	}
	if err := codec.Decode(data, head); err != nil {
		return nil, err
	}
	block := ledger.Block{Head: head.Head}
	for _, text := range served.Transfers {
		transfer, err := hex.DecodeString(text)
		if err != nil {
			return nil, err
		}
		block.Transfers = append(block.Transfers, transfer)
	}
	if !block.MatchesRoot() {
		return nil, fmt.Errorf("the %d transfers served are not the %d of its header", len(block.Transfers), block.Count)
	}
	return block.Transfers, nil
}

func (r *Run) checkReceipt(gateway string, verifier *ledger.Verifier, transfer ledger.Transfer, height uint64) error {
	id := transfer.ID(r.Net.Genesis.ChainID())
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

// insist makes a request, and retries only while the gateway says that it is overloaded.
func (r *Run) insist(url string, reply any) error {
	for deadline := time.Now().Add(waitTimeout); ; {
		err := call(r.ctx, url, nil, reply)
		if !errors.Is(err, web.ErrOverloaded) || time.Now().After(deadline) || !wait.For(r.ctx, pollEvery) {
			return err
		}
	}
}

// refusalOf returns the problem with which a gateway refuses a request, if it does. In a stall a gateway must say
// `behind` before it says what it lacks, so that is outwaited.
func (r *Run) refusalOf(url string) *api.Problem {
	for deadline := time.Now().Add(waitTimeout); ; {
		err := r.insist(url, new(any))
		if !web.IsBehind(err) || time.Now().After(deadline) || !wait.For(r.ctx, pollEvery) {
			problem, _ := errors.AsType[*api.Problem](err)
			return problem
		}
	}
}

// codeOf returns the code with which a gateway refuses a request, if it does.
func (r *Run) codeOf(url string) string {
	if problem := r.refusalOf(url); problem != nil {
		return problem.Code
	}
	return ""
}
