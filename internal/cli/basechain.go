package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const baseAdvice = "name base blocks that you trust, with --base, --base-headers or --base-checkpoint"

// baseFlags name the source that is trusted to say which blocks are on the base chain.
type baseFlags struct {
	node        string
	headers     string
	checkpoints []string
}

func (f *baseFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.node, "base", "", "the `URL` of your own base node, which proves anchored and final (default: $QUILLWAY_BASE"+forLab(", or the devnet's)", ")"))
	flags.StringVar(&f.headers, "base-headers", "", "in place of --base: a `file` of base headers that you trust, 80 bytes each, end to end or in hex")
	flags.StringSliceVar(&f.checkpoints, "base-checkpoint", nil, "in place of --base: the `hash` of a base block that you trust; add @HEIGHT for a receipt whose signers have retired")
	cmd.MarkFlagsMutuallyExclusive("base", "base-headers")
	cmd.MarkFlagsMutuallyExclusive("base", "base-checkpoint")
}

// trusted returns nil if the user named nothing, and there is no devnet.
func (f *baseFlags) trusted(local localDevnet) (ledger.BaseChain, error) {
	if f.headers != "" || len(f.checkpoints) > 0 {
		return f.readCheckpoints()
	}
	url := cmp.Or(f.node, local.base, os.Getenv("QUILLWAY_BASE"))
	if url == "" {
		return nil, nil
	}
	return client.BaseNode{URL: url, HTTP: local.http}, nil
}

func (f *baseFlags) readCheckpoints() (ledger.BaseChain, error) {
	known := ledger.BaseHeights{}
	for _, hash := range f.checkpoints {
		if err := known.Add(hash); err != nil {
			return nil, err
		}
	}
	if f.headers == "" {
		return known, nil
	}
	file, err := os.ReadFile(f.headers)
	if err != nil {
		return nil, err
	}
	headers, err := ledger.ParseHeaderFile(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.headers, err)
	}
	return headersAndCheckpoints{headers, known}, nil
}

type headersAndCheckpoints struct {
	*ledger.HeaderFile
	checkpoints ledger.BaseHeights
}

func (b headersAndCheckpoints) Holds(ctx context.Context, block ledger.Hash) (bool, error) {
	held, err := b.HeaderFile.Holds(ctx, block)
	_, named := b.checkpoints[block]
	return held || named, err
}

// anyBaseBlock is a base chain that accepts every block. It lets a command wait for a receipt that claims
// a status, and proves nothing.
type anyBaseBlock struct{}

func (anyBaseBlock) Holds(context.Context, ledger.Hash) (bool, error) { return true, nil }

// fetchReceipt waits for a status. With no base chain to trust it settles for a receipt that claims
// the status, which its holder can prove later.
func fetchReceipt(ctx context.Context, config client.Config, id ledger.Hash, wait client.Status) (*client.Receipt, error) {
	c, err := client.New(config)
	if err != nil {
		return nil, err
	} else if config.Base != nil || !wait.Reached(client.Anchored) {
		return c.Receipt(ctx, id, wait)
	}
	config.Base, config.SignerCache = anyBaseBlock{}, nil // what it calls final must not be saved; config.Verifier keeps the signers
	blind, err := client.New(config)
	if err != nil {
		return nil, err
	}
	claiming, err := blind.Receipt(ctx, id, wait)
	if err != nil {
		return nil, err
	}
	// Only the client with the cache knows which blocks have been proven final.
	if known, err := c.Receipt(ctx, id, ""); err != nil || client.Status(known.Claimed()).Reached(wait) {
		return known, err
	}
	claiming.Depth = 0
	return claiming, nil
}

func (b headersAndCheckpoints) HeightOf(ctx context.Context, block ledger.Hash, landmarks ledger.BaseHeights) (uint64, error) {
	for hash, height := range b.checkpoints {
		if height > 0 {
			landmarks[hash] = height
		}
	}
	height, err := b.HeaderFile.HeightOf(ctx, block, landmarks)
	return cmp.Or(b.checkpoints[block], height), err
}
