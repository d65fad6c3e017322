package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/ledger"
)

const (
	// nonceReaders is how many accounts are read at once before a run.
	nonceReaders = 512
	// setupTries bounds the tries, a second apart, of each request before a run.
	setupTries = 10
)

// OnDevnet returns a Config for the devnet that runs in dir, with its gateways,
// genesis, faults and signers filled in.
func OnDevnet(dir string) (Config, error) {
	manifest, err := devnet.ReadManifest(dir)
	if err != nil {
		return Config{}, err
	}
	data, err := os.ReadFile(devnet.GenesisFile(dir))
	if err != nil {
		return Config{}, err
	}
	genesis, err := ledger.ParseGenesis(data)
	if err != nil {
		return Config{}, err
	}
	return Config{
		Gateways:   manifest.Gateways,
		Genesis:    genesis,
		SignerPIDs: func() []int { return signerPIDs(dir) },
		Fault: func(ctx context.Context, spec fault.Spec) error {
			_, err := fault.Inject(ctx, dir, spec)
			return err
		},
	}, nil
}

func signerPIDs(dir string) (pids []int) {
	manifest, err := devnet.ReadManifest(dir)
	if err != nil {
		return nil // the devnet has stopped, and its signers with it
	}
	for _, node := range manifest.Nodes {
		if node.Role == "signer" && node.PID != 0 {
			pids = append(pids, node.PID)
		}
	}
	return pids
}

// ask makes a request before the run, of any gateway that will answer. All of
// them share one token, so no answer is older than one before it.
func (r *run) ask(ctx context.Context, via int, path string, reply any) error {
	for tries := 1; ; tries++ {
		g := r.gateways.pick(via)
		try := r.try(ctx, g, request{lane: laneRead, client: r.caller("setup"), path: path}, reply)
		if try.Code == "" {
			return nil
		}
		if !try.Retry || tries == setupTries || !r.sleepUntil(ctx, try.SentUs+retryGapUs) {
			return errors.Join(fmt.Errorf("GET %s%s: %s; check that the network is up", g.url, path, try.Code), ctx.Err())
		}
		via = g.index + 1
	}
}

// checkChain returns the newest status among the gateways that answer.
func (r *run) checkChain(ctx context.Context) (newest api.Status, err error) {
	for via := range r.gateways {
		if err := r.ask(ctx, via, "/v1/status", &newest); err != nil {
			return newest, err
		}
		if newest.ChainID != r.chainID.String() {
			return newest, fmt.Errorf("a gateway serves the chain %s, but the genesis is that of %s", newest.ChainID, r.chainID)
		}
	}
	return newest, nil
}

// presentNonces reads the next nonce of every sender that the shape will use,
// which it finds by generating the traffic once without sending it.
func (r *run) presentNonces(ctx context.Context, s shape, height uint64) (map[uint64]uint64, error) {
	nonces := map[uint64]uint64{}
	var tip api.Block
	if err := r.ask(ctx, 0, fmt.Sprintf("/v1/blocks/%d", height), &tip); err != nil {
		return nil, err
	}
	if tip.StateRoot == r.Genesis.Opening.Root.String() {
		return nonces, nil // nothing has ever been sent
	}
	senders := s.senders()
	var mu sync.Mutex
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(nonceReaders)
	shown, started := time.Now(), 0
	for sender := range senders {
		if reading.Err() != nil {
			break
		}
		via := started % len(r.gateways)
		group.Go(func() error {
			var account api.Account
			err := r.ask(reading, via, "/v1/accounts/"+r.signer.key(sender).String(), &account)
			mu.Lock()
			defer mu.Unlock()
			nonces[sender] = account.Nonce
			return err
		})
		started++
		if r.Progress != nil && time.Since(shown) > progressEvery {
			_, _ = fmt.Fprintf(r.Progress, "reading the senders' nonces: %d of %d\n", started, len(senders))
			shown = time.Now()
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return nonces, ctx.Err()
}
