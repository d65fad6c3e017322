// Screenshot takes the explorer's picture for the documents: a real devnet under load, just after a
// hand-off and a reorg. It takes about three minutes. Run it with `make screenshot`.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/go-rod/rod"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/lab/browser"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/load"
)

const (
	transfersPerSecond = 5000
	waitTimeout        = 8 * time.Minute
)

// The scenes are timed by what the page shows, so that all of them end up in view. A reorg draws
// four more base blocks, and the one after those anchors what was adopted.
var (
	scenes = []struct {
		when  string
		fault fault.Spec
	}{
		{midTenure(5), fault.Spec{Kind: "silence_producer", ForMs: 5000}},
		{midTenure(8), fault.Spec{Kind: "reorg", Depth: 3}},
	}
	lastScene = midTenure(13) + ":has(.handoff):has(.adoption.done)"
)

// midTenure selects the picture once it has this many base blocks, and five fast blocks with no anchor.
func midTenure(baseBlocks int) string {
	return fmt.Sprintf(".picture:has(.base:nth-child(%d)):has(.bar.confirmed:nth-last-child(5))", baseBlocks)
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: screenshot QUILLWAY_PROGRAM PNG_FILE")
	}
	if err := run(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func run(program, file string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	chromium, err := browser.Find()
	if err != nil {
		return err
	}
	program, err = filepath.Abs(program)
	if err != nil {
		return err
	}
	network, err := devnet.Start(ctx, devnet.Options{Program: program})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Stop(), os.RemoveAll(network.Dir)) }()
	page, quit, err := browser.Open(ctx, chromium)
	if err != nil {
		return err
	}
	defer quit()

	wallets, err := load.OnDevnet(network.Dir)
	if err != nil {
		return err
	}
	taken := make(chan struct{})
	wallets.Traffic, wallets.Stop = load.DefaultTraffic(transfersPerSecond, waitTimeout), taken
	wallets.Traffic.ReadRate = 0
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		_, err := load.Run(ctx, wallets)
		return err
	})
	group.Go(func() error {
		defer close(taken)
		return stage(ctx, network, page.Context(ctx), file)
	})
	return group.Wait()
}

func stage(ctx context.Context, network *devnet.Devnet, page *rod.Page, file string) error {
	screen := browser.Screen{Width: 1400, Height: 1116, Scale: 1.5}
	if err := errors.Join(screen.Show(page), page.Navigate(network.Manifest().Gateways[0])); err != nil {
		return err
	}
	for _, scene := range scenes {
		if _, err := page.Element(scene.when); err != nil {
			return fmt.Errorf("waiting for the moment of %s: %w", scene.fault.Kind, err)
		}
		report, err := network.Inject(ctx, scene.fault)
		if err != nil {
			return err
		}
		log.Printf("%s: %s", scene.fault.Kind, report.Summary)
	}
	if _, err := page.Element(lastScene); err != nil {
		return fmt.Errorf("waiting for the adoption: %w", err)
	}
	if _, err := page.Eval(`() => document.getAnimations().forEach(animation => animation.finish())`); err != nil {
		return err
	}
	image, err := page.Screenshot(false, nil)
	if err != nil {
		return err
	}
	return os.WriteFile(file, image, 0o644)
}
