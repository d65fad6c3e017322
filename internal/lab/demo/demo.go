// Package demo tells Quillway's story in about a minute, on a real devnet.
// Whatever it says has happened, it has read from a gateway like any wallet.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	baseInterval  = 5 * time.Second
	blockInterval = time.Second
	crowdRate     = 200 // transfers a second, by everyone but the cast
	castAccounts  = 10
	finalDepth    = 6
	// sceneTimeout turns a network that is stuck into an error.
	sceneTimeout = 3 * time.Minute
)

// Config says where the demo is shown.
type Config struct {
	Out  io.Writer
	Live bool // Out is a terminal, so use colour and keep a live line
}

type demo struct {
	screen  *screen
	network *devnet.Devnet
	wallet  *wallet
	crowd   *crowd
	saved   api.Result // the payment that lives through the reorg
}

// Run plays the demo. However it ends, it leaves no process and no file behind.
func Run(ctx context.Context, config Config) (err error) {
	dir, err := os.MkdirTemp("", "quillway-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	d := &demo{screen: newScreen(config.Out, config.Live)}
	d.screen.title("Quillway: confirmed in seconds, settled on a slow base chain")
	d.screen.note("Starting 7 signers, 3 producers, 2 gateways and a base chain, each in its own process.")
	d.network, err = devnet.Start(ctx, devnet.Options{Dir: dir, BaseInterval: baseInterval, BlockInterval: blockInterval, Money: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.network.Stop()) }()
	return d.play(ctx)
}

func (d *demo) play(ctx context.Context) (err error) {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	d.wallet = &wallet{gateway: d.network.Manifest().Gateways[0], genesis: d.network.Genesis}
	d.crowd, err = startCrowd(ctx, d.network.Dir, &background)
	if err != nil {
		return err
	}
	background.Go(func() { d.keepLiveLine(ctx) })
	d.screen.note("Fast blocks come every %s and base blocks every %s, in place of 2 s and ten minutes.", blockInterval, baseInterval)
	d.screen.note("A crowd sends %d transfers a second throughout. The explorer is at %s", crowdRate, d.wallet.gateway)

	for i, scene := range []struct {
		title string
		play  func(context.Context) error
	}{
		{"Dollars in, pesos out", d.remittance},
		{"The producer loses power", d.handOff},
		{"The base chain rewrites its last three blocks", d.reorg},
		{"Finality", d.finality},
		{"The audit", d.audit},
	} {
		d.screen.title("%d. %s", i+1, scene.title)
		ctx, cancel := context.WithTimeout(ctx, sceneTimeout)
		err := scene.play(ctx)
		cancel()
		if err != nil {
			return fmt.Errorf("%s: %w", scene.title, err)
		}
	}
	d.screen.title("Next: `quillway devnet --money` runs a network of your own, and `quillway fault` breaks it.")
	return nil
}

// pay tells of one payment, up to its confirmation.
func (d *demo) pay(ctx context.Context, p payment) (api.Result, error) {
	story := fmt.Sprintf("%s pays %s %s", p.from.name, p.to.name, d.wallet.currency(p).Format(p.amount))
	if p.memo != "" {
		story += fmt.Sprintf(", with the memo %q", p.memo)
	}
	d.screen.event(plain, "sent", "%s", story)
	began := time.Now()
	result, err := d.wallet.pay(ctx, p)
	if err != nil {
		return result, err
	}
	took := time.Since(began)
	block, err := d.wallet.block(ctx, result.Height)
	if err == nil {
		d.screen.event(yellow, api.Confirmed, "after %.1f s, in block %d (%.8s) by %s, signed by %d of 7",
			took.Seconds(), block.Height, block.Hash, d.nameOf(block.Producer), len(block.Certificate.Signers))
	}
	return result, err
}

func (d *demo) awaitAnchor(ctx context.Context, height uint64) (api.Anchor, error) {
	block, err := d.wallet.awaitBlock(ctx, height, func(b api.Block) bool { return b.Anchor != nil })
	if err != nil {
		return api.Anchor{}, err
	}
	d.screen.event(cyan, api.Anchored, "base block %d (%.8s) now holds a certificate that covers block %d", block.Anchor.Base.Height, block.Anchor.Base.Hash, height)
	return *block.Anchor, nil
}

func (d *demo) remittance(ctx context.Context) error {
	const cents, centavosPerDollar, quote = 250_00, 18_40, "quote 7"
	d.screen.note("Alice sends money home to Bob, at %s to the dollar.", d.network.Genesis.Settings.Currencies().Of(ledger.DevMXN).Format(centavosPerDollar))
	d.screen.note("A transfer is saved once signers with 70%% of the weight have signed its block.")
	if _, err := d.pay(ctx, payment{alice, desk, ledger.DevUSD, cents, quote}); err != nil {
		return err
	}
	result, err := d.pay(ctx, payment{desk, bob, ledger.DevMXN, cents * centavosPerDollar / 100, quote})
	if err == nil {
		_, err = d.awaitAnchor(ctx, result.Height)
	}
	return err
}

func (d *demo) handOff(ctx context.Context) error {
	d.screen.note("The signers pass the turn to the next producer that the base chain ranked.")
	killed, err := d.network.Inject(ctx, fault.Spec{Kind: "kill", Role: "producer", Pick: "current"})
	if err != nil {
		return err
	}
	d.screen.event(red, "killed", "%s, in the middle of its tenure", killed.Victims[0])
	result, err := d.pay(ctx, payment{from: bob, to: carol, currency: ledger.DevMXN, amount: 1200_00})
	if err != nil {
		return err
	}
	if _, err := d.network.Inject(ctx, fault.Spec{Kind: "heal", ID: killed.ID}); err != nil {
		return err
	}
	if err := d.network.AwaitReady(ctx); err != nil {
		return err
	}
	d.screen.event(plain, "restarted", "%s has caught up", killed.Victims[0])
	_, err = d.awaitAnchor(ctx, result.Height)
	return err
}

func (d *demo) reorg(ctx context.Context) (err error) {
	d.screen.note("A reorg takes away tenures and anchors, but never a signed block.")
	d.saved, err = d.pay(ctx, payment{from: carol, to: alice, currency: ledger.DevUSD, amount: 12_50})
	if err != nil {
		return err
	}
	dropped, err := d.awaitAnchor(ctx, d.saved.Height)
	if err != nil {
		return err
	}
	if _, err := d.wallet.awaitBlock(ctx, d.saved.Height, func(b api.Block) bool { return b.Depth >= 2 }); err != nil {
		return err
	}
	report, err := d.network.Inject(ctx, fault.Spec{Kind: "reorg", Depth: 3})
	if err != nil {
		return err
	}
	d.screen.event(red, "reorg", "%d base blocks and their %d anchors are gone", report.Counts["base_blocks_orphaned"], report.Counts["anchors_dropped"])
	block, err := d.wallet.awaitBlock(ctx, d.saved.Height, func(b api.Block) bool { return b.Anchor == nil || b.Anchor.Base != dropped.Base })
	if err != nil {
		return err
	}
	if block.Hash != d.saved.BlockHash {
		return fmt.Errorf("block %d changed from %s to %s", block.Height, d.saved.BlockHash, block.Hash)
	}
	d.screen.event(yellow, block.Status, "Carol's payment lost its anchor, and is still in block %d (%.8s)", block.Height, block.Hash)
	if err := d.adoption(ctx); err != nil {
		return err
	}
	_, err = d.awaitAnchor(ctx, d.saved.Height)
	return err
}

func (d *demo) adoption(ctx context.Context) error {
	var adopted, blocks uint64
	_, err := await(ctx, d.wallet, "/v1/tenures", func(list api.Tenures) bool {
		adopted, blocks = 0, 0
		for _, tenure := range list.Tenures {
			if tenure.Orphaned && !tenure.Adopted {
				return false
			} else if tenure.Adopted {
				adopted, blocks = adopted+1, blocks+tenure.Blocks
			}
		}
		return adopted > 0
	})
	if err == nil {
		d.screen.event(plain, "adopted", "the winning fork has built on all %d blocks of the %d orphaned tenures", blocks, adopted)
	}
	return err
}

func (d *demo) finality(ctx context.Context) error {
	d.screen.note("Under %d base blocks, nothing short of rewriting the base chain can undo it.", finalDepth)
	for depth := uint64(1); ; {
		block, err := d.wallet.awaitBlock(ctx, d.saved.Height, func(b api.Block) bool { return b.Depth > depth })
		if err != nil {
			return err
		}
		depth = block.Depth
		if block.Status == api.Final {
			d.screen.event(green, block.Status, "%s  Carol's payment, and every block up to %d", gauge(depth), block.Height)
			return nil
		}
		d.screen.event(cyan, block.Status, "%s  %d deep", gauge(depth), depth)
	}
}

func (d *demo) audit(ctx context.Context) error {
	d.screen.note("It replays the chain without the nodes' code, and checks all that the crowd was told.")
	result, err := d.crowd.finish()
	if err != nil {
		return err
	}
	d.screen.event(plain, "crowd", "%d of %d transfers confirmed; half within %.1f s, all within %.1f s",
		result.Confirmed, result.Sent, result.P50Ms/1000, result.MaxMs/1000)
	config, err := devnet.AuditConfig(d.network.Dir)
	if err != nil {
		return err
	}
	config.Histories = []string{d.crowd.history}
	report, err := audit.Run(ctx, config)
	if err != nil {
		return err
	}
	if report.Err() != nil {
		report.Print(d.screen.out)
		return report.Err()
	}
	for _, total := range report.Totals {
		d.screen.event(plain, "adds up", "%d accounts hold the whole supply of %s; fees took %s", total.Accounts, total.Currency.Code, total.Currency.Format(total.Fees))
	}
	d.screen.event(green, "clean", "no promise was broken, and the %d transfers of orphaned tenures are all there", report.AdoptedTransfers)
	return nil
}

func (d *demo) nameOf(key string) string {
	for _, node := range d.network.Manifest().Nodes {
		if node.Key == key {
			return node.Name
		}
	}
	return "nobody"
}

func (d *demo) keepLiveLine(ctx context.Context) {
	defer d.screen.setLiveLine("")
	for d.screen.live && wait.For(ctx, 4*pollInterval) {
		if status, err := get[api.Status](ctx, d.wallet, "/v1/status?allow_stale=true"); err == nil {
			d.screen.setLiveLine(d.screen.chainStrip(status, d.nameOf(status.Producer)))
		}
	}
}

// A crowd is the load that runs behind the story.
type crowd struct {
	history string
	stop    chan struct{}
	done    chan struct{}
	result  *load.Result
	err     error
}

func startCrowd(ctx context.Context, dir string, background *sync.WaitGroup) (*crowd, error) {
	config, err := load.OnDevnet(dir)
	if err != nil {
		return nil, err
	}
	c := &crowd{history: filepath.Join(dir, "history.jsonl"), stop: make(chan struct{}), done: make(chan struct{})}
	config.Traffic = load.DefaultTraffic(crowdRate, time.Hour)
	config.Traffic.FirstAccount, config.Traffic.ReadRate = castAccounts, crowdRate
	config.History, config.Stop, config.Subscribers = c.history, c.stop, 1
	background.Go(func() {
		defer close(c.done)
		c.result, c.err = load.Run(ctx, config)
	})
	return c, nil
}

func (c *crowd) finish() (*load.Result, error) {
	close(c.stop)
	<-c.done
	return c.result, c.err
}
