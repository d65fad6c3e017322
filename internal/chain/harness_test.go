package chain

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const (
	keyedAccounts = 4
	watched       = 6 // accounts whose balances a story records
	storyBlocks   = 210
	every         = minBlocksPerSnapshot
	timeout       = time.Minute
)

// A story is a chain made once, for tests to tell to other chains.
type story struct {
	genesis  *ledger.Genesis
	balances []byte
	signers  []*ledgertest.Signers // by height: who signs it
	blocks   []*ledger.Block
	signed   []*ledger.Signed
	accounts [][watched]accounts.Account
}

var (
	storyOnce   sync.Once
	sharedStory *story
	devKeys     = sync.OnceValue(func() (keys [watched]ledger.Key) {
		for i := range keys {
			keys[i] = ledger.KeyOf(ledger.DevKey(uint64(i)))
		}
		return keys
	})
)

// theStory has a few transfers in each block, and switches signers at 10 and 100.
func theStory(t testing.TB) *story {
	storyOnce.Do(func() { sharedStory = newStory(t, 20, true, storyBlocks, 10, 100) })
	require.NotNil(t, sharedStory)
	return sharedStory
}

func newStory(t testing.TB, opening uint64, dev bool, blocks uint64, switches ...uint64) *story {
	return newStoryOf(t, func(*ledger.Settings) {}, draftBlock, opening, dev, blocks, switches...)
}

type drafter func(testing.TB, *Chain, *ledgertest.Signers, *rand.Rand) *ledger.Block

func newStoryOf(t testing.TB, settle func(*ledger.Settings), draftBlock drafter, opening uint64, dev bool, blocks uint64, switches ...uint64) *story {
	signers := ledgertest.NewSigners(0, 1)
	s := &story{genesis: signers.Founding(ledger.NewestRuleVersion)}
	settle(&s.genesis.Settings)
	var file bytes.Buffer
	var err error
	s.genesis.Opening, err = accounts.DevOpening(opening, ledger.DevOpening{Keyed: keyedAccounts, Balance: 1 << 30}, &file)
	require.NoError(t, err)
	s.balances = file.Bytes()
	if !dev {
		s.genesis.Opening.Dev = nil
	}
	c, random := s.openWithBalances(t), rand.New(rand.NewPCG(1, 1))
	s.record(c, signers, nil)
	for height := uint64(1); height <= blocks; height++ {
		b, next := draftBlock(t, c, signers, random), signers
		if len(switches) > 0 && switches[0] == height {
			switches, next = switches[1:], ledgertest.NewSigners(signers.Set.Generation+1, 1)
			signers.SwitchTo(s.genesis.ChainID(), &b.Head, next.Set)
		}
		require.NoError(t, c.Hold(b, nil))
		require.NoError(t, c.Commit(b.Hash(), signers.Sign(s.genesis.ChainID(), b.Head).Certificate))
		s.record(c, signers, b)
		signers = next
	}
	return s
}

func (s *story) record(c *Chain, signers *ledgertest.Signers, b *ledger.Block) {
	s.signers, s.blocks, s.signed = append(s.signers, signers), append(s.blocks, b), append(s.signed, &c.Tip().Signed)
	s.accounts = append(s.accounts, watchedAccounts(c))
}

func watchedAccounts(c *Chain) (all [watched]accounts.Account) {
	for i, key := range devKeys() {
		all[i], _ = c.Account(key)
	}
	return all
}

// draftBlock makes a valid next block with one to three transfers.
func draftBlock(t testing.TB, c *Chain, signers *ledgertest.Signers, random *rand.Rand) *ledger.Block {
	tip, history, draft := c.Next()
	var transfers []ledger.Transfer
	for range 1 + random.IntN(3) {
		from := random.Uint64N(keyedAccounts)
		payment := ledger.Payment{To: devKeys()[random.IntN(watched)], Amount: 1 + random.Uint64N(999), Fee: 1, Nonce: draft.Account(devKeys()[from]).Nonce}
		transfers = append(transfers, payment.Sign(tip.Genesis.ChainID(), ledger.DevKey(from)))
		require.NoError(t, draft.Apply(transfers[len(transfers)-1]))
	}
	b := signers.Next(tip, transfers...)
	root, err := draft.Finish(b.Producer)
	require.NoError(t, err)
	b.StateRoot, b.History = root, history
	return b
}

func (s *story) open(t testing.TB, fs vfs.FS, options ...func(*Config)) *Chain {
	config := Config{FS: fs, Dir: "chain", Genesis: s.genesis}
	for _, option := range options {
		option(&config)
	}
	c, err := Open(config)
	require.NoError(t, err)
	return c
}

func keepBodies(config *Config) { config.KeepBodies = true }

func (s *story) openWithBalances(t testing.TB) *Chain {
	fs := vfs.NewMem()
	require.NoError(t, durable.WriteFile(fs, "balances", s.balances))
	return s.open(t, fs, func(config *Config) { config.Balances = "balances" })
}

// step commits the next block, and then does what Run would do in the background.
func (s *story) step(c *Chain) error {
	height := c.Tip().Height + 1
	if err := c.Hold(s.blocks[height], nil); err != nil {
		return err
	}
	if err := c.Commit(s.blocks[height].Hash(), s.signed[height].Certificate); err != nil {
		return err
	}
	if err := c.writeWaiting(context.Background()); err != nil {
		return err
	}
	return c.dropBodies()
}

func (s *story) tell(t testing.TB, c *Chain, upTo uint64) *Chain {
	for c.Tip().Height < upTo {
		require.NoError(t, s.step(c))
	}
	return c
}

// requireTrue checks that all that a chain says is part of the story. It may say
// that something is damaged or pruned.
func (s *story) requireTrue(t testing.TB, c *Chain) {
	tip := c.Tip()
	require.Equal(t, s.signed[tip.Height].Hash(), tip.Hash)
	require.Equal(t, s.accounts[tip.Height], watchedAccounts(c))
	for height := uint64(1); height <= tip.Height; height++ {
		if signed, err := c.Signed(height); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		} else if signed.Header != s.signed[height].Header || signed.Certificate.Signature != s.signed[height].Certificate.Signature {
			t.Fatalf("head %d is wrong", height)
		}
		if b, err := c.Block(height); err == nil && (b.Header != s.blocks[height].Header || !b.MatchesRoot()) {
			t.Fatalf("block %d is wrong", height)
		}
	}
}

// run runs a chain until the test ends.
func run(t testing.TB, c *Chain) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- c.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-done)
	})
}

func heightsOf(snapshots []Snapshot) (heights []uint64) {
	for _, s := range snapshots {
		heights = append(heights, s.Height)
	}
	return heights
}

// install does what a node that is far behind does.
func (s *story) install(c, from *Chain, height uint64) error {
	if err := c.AddHeads(s.signed[c.LastHead().Height+1 : height+1]); err != nil {
		return err
	}
	in, err := c.BeginInstall(height)
	if err != nil {
		return err
	}
	defer in.Abort()
	for missing := in.Missing(); len(missing) > 0; missing = in.Missing() {
		index := missing[len(missing)-1]
		piece, err := from.SnapshotPiece(height, index)
		if err != nil {
			return err
		}
		if err := in.Put(index, piece); err != nil {
			return err
		}
	}
	return in.Finish()
}

func rewrite(t testing.TB, fs vfs.FS, path string, change func([]byte) []byte) {
	file, err := fs.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, durable.WriteFile(fs, path, change(data)))
}
