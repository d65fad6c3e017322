package chain

import (
	"bufio"
	"context"
	"encoding/binary"
	"flag"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	benchAccounts  = flag.Uint64("accounts", 1_000_000, "accounts in BenchmarkFullSize")
	benchActive    = flag.Uint64("active", 300_000, "of which so many, spread evenly, send and receive")
	benchTransfers = flag.Int("transfers", 10_000, "transfers in each of its blocks")
	benchPause     = flag.Duration("pause", 0, "between its blocks")
)

// timings reports the median and the worst of each stage.
type timings map[string][]time.Duration

func (t timings) time(stage string, do func()) {
	began := time.Now()
	do()
	t[stage] = append(t[stage], time.Since(began))
}

func (t timings) report(b *testing.B) {
	for stage, took := range t {
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1000, stage+"-ms")
		if len(took) > 1 {
			b.ReportMetric(took[len(took)-1].Seconds()*1000, stage+"-max-ms")
		}
	}
}

// BenchmarkFullSize is a signer's life on a real disk, without signatures: it
// commits b.N blocks beside snapshots and a reader, restarts, and then has an empty
// node install its newest snapshot.
//
//	go test ./internal/chain -run - -bench FullSize -benchtime 360x -accounts 40000000 -active 3000000
func BenchmarkFullSize(b *testing.B) {
	if b.N == 1 {
		return // the testing package's trial run
	}
	signers, took := ledgertest.NewSigners(0, 1), timings{}
	config := Config{FS: vfs.Default, Dir: b.TempDir(), Genesis: signers.Genesis(), Balances: filepath.Join(b.TempDir(), "balances")}
	took.time("opening", func() { config.Genesis.Opening = writeBalances(b, config.Balances) })
	var c *Chain
	open := func() {
		var err error
		c, err = Open(config)
		require.NoError(b, err)
	}
	took.time("load", open)

	ctx, stop := context.WithCancel(context.Background())
	var background sync.WaitGroup
	var runErr error
	reads := timings{}
	background.Go(func() { runErr = c.Run(ctx) })
	background.Go(func() {
		for i := uint64(0); ctx.Err() == nil; i++ {
			key := ledger.IdleAccount(i % *benchAccounts)
			reads.time("read", func() { c.Account(key) })
			time.Sleep(time.Millisecond)
		}
	})
	for range b.N {
		benchBlock(b, c, signers, took)
		time.Sleep(*benchPause)
	}
	stop()
	background.Wait()
	require.NoError(b, runErr)
	require.NoError(b, c.Close())

	tip := c.Tip()
	b.ReportMetric(float64(c.snapshots.writtenBytes.Load())/1e6, "snapshots-MB")
	b.ReportMetric(float64(tip.Height-c.Snapshots()[0].Height), "replayed-blocks")
	c.view.Load().state.Close()
	took.time("restart", open)
	require.Equal(b, tip.Hash, c.Tip().Hash)
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/(1<<20), "peak-GiB") // Linux counts KiB
	benchInstall(b, c, took)
	took.report(b)
	reads.report(b)
}

func benchInstall(b *testing.B, from *Chain, took timings) {
	height, told := from.Snapshots()[0].Height, &story{genesis: from.config.Genesis}
	if height == 0 {
		return
	}
	for h := range height + 1 {
		signed, err := from.Signed(h)
		require.NoError(b, err)
		told.signed = append(told.signed, signed)
	}
	empty := told.open(b, vfs.Default, func(config *Config) { config.Dir = b.TempDir() })
	took.time("install", func() { require.NoError(b, told.install(empty, from, height)) })
}

func writeBalances(b *testing.B, path string) ledger.Opening {
	file, err := os.Create(path)
	require.NoError(b, err)
	w := bufio.NewWriter(file)
	opening, err := accounts.DevOpening(*benchAccounts, ledger.DevOpening{Balance: 1 << 30}, w)
	require.NoError(b, err)
	require.NoError(b, w.Flush())
	require.NoError(b, file.Sync())
	require.NoError(b, file.Close())
	return opening
}

func benchBlock(b *testing.B, c *Chain, signers *ledgertest.Signers, took timings) {
	active := func() ledger.Key {
		return ledger.IdleAccount(rand.Uint64N(*benchActive) * (*benchAccounts / *benchActive))
	}
	tip, history, producing := c.Next()
	transfers := make([]ledger.Transfer, *benchTransfers)
	for i := range transfers {
		from, to := active(), active()
		t := append(append(append(make([]byte, 0, ledger.MinTransferBytes), 1), from[:]...), to[:]...)
		for _, field := range []uint64{1, 0, producing.Account(from).Nonce} {
			t = binary.BigEndian.AppendUint64(t, field)
		}
		transfers[i] = t[:cap(t)]
		require.NoError(b, producing.Apply(transfers[i]))
	}
	block, checking := signers.Next(tip, transfers...), c.Draft()
	block.History = history
	took.time("finish", func() { block.StateRoot, _ = producing.Finish(block.Producer) })
	certificate := signers.Sign(tip.Genesis.ChainID(), block.Head).Certificate
	took.time("apply", func() { _, _ = checking.ApplyAll(transfers) })
	took.time("hold", func() { require.NoError(b, c.Hold(block, checking)) })
	took.time("commit", func() { require.NoError(b, c.Commit(block.Hash(), certificate)) })
}

// BenchmarkAYearOfQuickBlocks times what grows with the number of blocks, after a year at 50 ms.
func BenchmarkAYearOfQuickBlocks(b *testing.B) {
	const height = 365 * 86_400 * 20 / TileBlocks * TileBlocks
	genesis, took := ledgertest.NewSigners(0, 1).Genesis(), timings{}
	h := genesisHeadState(genesis)
	h.tip = h.tip.After(ledger.Signed{Head: ledger.Head{Header: ledger.Header{Height: height - 2}}})
	h.history = history{size: height - 1, peaks: make([]ledger.Hash, bits.OnesCount64(height-1)), upper: make([]ledger.Hash, 2*height/TileBlocks)}
	s, err := openSnapshots(vfs.Default, b.TempDir())
	require.NoError(b, err)
	for b.Loop() {
		took.time("end-a-tile", func() {
			next := h.history.with(ledger.Hash{})
			h.history.upper, h.history.room = next.upper, next.room
		})
		took.time("write-checkpoint", func() { require.NoError(b, s.writeCheckpoint(h, 1)) })
		took.time("read-checkpoint", func() { _, err = s.readCheckpoint(h.tip.Height, genesis) })
		require.NoError(b, err)
	}
	took.report(b)
}

// BenchmarkStore times the writing of a quick block at a country's load, as processor time. It spares the syncs.
func BenchmarkStore(b *testing.B) {
	block := &ledger.Block{Transfers: slices.Repeat([]ledger.Transfer{ledger.Payment{}.Sign(ledger.Hash{}, ledger.DevKey(0))}, 1500)}
	log, err := store.Open(discardingDisk{vfs.NewMem()}, "bodies", bodiesPerSegment)
	require.NoError(b, err)
	for b.ReportAllocs(); b.Loop(); block.Height++ {
		require.NoError(b, log.Append(store.LogRecord{Height: block.Height, Pieces: block.Pieces}))
	}
}

type discardingDisk struct{ vfs.FS }

type discardingFile struct{ vfs.File }

func (d discardingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return discardingFile{file}, err
}

func (discardingFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
