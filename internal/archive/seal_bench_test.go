package archive

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/lab/brief"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	sealSegments  = flag.Int("segments", 3, "that BenchmarkSeal seals; the merging of each four is timed too")
	sealTransfers = flag.Int("transfers", 60_000, "in each of its blocks; 600,000 is 300,000 a second, and takes 10 GB of disk for each segment")
	sealInBulk    = flag.Bool("bulk", false, "its transfers are rows with refs, 999 to a bulk transfer; -transfers must then be a multiple of 1,000")
)

// A busyDisk makes each large block when it is asked for, and hashes it as a chain that has read it would.
type busyDisk struct {
	disk
	pattern []byte // transfers among accounts that all differ, with random signatures
	count   int    // in a block
}

func newBusyDisk(segments, count int) *busyDisk {
	d := &busyDisk{pattern: make([]byte, 4*count*ledger.MinTransferBytes), count: count}
	_, _ = rand.NewChaCha8([32]byte{}).Read(d.pattern)
	for t := range slices.Chunk(d.pattern, ledger.MinTransferBytes) {
		clear(t[65:98])
		t[0] = 1
		binary.BigEndian.PutUint64(t[65:], 1+uint64(binary.BigEndian.Uint16(t[1:])))
	}
	d.story = chainOf(segments, func(_ *story, b *ledger.Block) {
		b.Count, b.TransferRoot = uint32(count), ledger.TransferRoot(d.transfers(b.Height))
	})
	return d
}

func (d *busyDisk) transfers(height uint64) []ledger.Transfer {
	first := rand.New(rand.NewPCG(height, 0)).IntN(3 * d.count)
	if *sealInBulk {
		return d.bulks(height, d.pattern[first*ledger.MinTransferBytes:])
	}
	data := slices.Clone(d.pattern[first*ledger.MinTransferBytes:][:d.count*ledger.MinTransferBytes])
	transfers, _ := ledger.SplitTransfers(make([]ledger.Transfer, 0, d.count), data)
	for _, t := range transfers {
		binary.BigEndian.PutUint64(t[81:], height+uint64(t[3]))
	}
	return transfers
}

// bulks are from 32 senders.
func (d *busyDisk) bulks(height uint64, noise []byte) (bulks []ledger.Transfer) {
	rows, outcome := make([]ledger.Row, 999), ledger.Outcome{Number: height}
	for range d.count / (1 + len(rows)) {
		for i := range rows {
			rows[i], noise = ledger.Row{To: ledger.Key(noise[1:]), Amount: 1 + uint64(noise[40]), Ref: ledger.Ref(noise[100:])}, noise[ledger.MinTransferBytes:]
			rows[i].Ref[0] = byte(height)
			outcome.SetPaid(i)
		}
		from := ledger.IdleAccount(uint64(noise[1] % 32))
		p, _ := ledger.Payment{Ref: ledger.Ref(noise[100:]), Since: height}.InBulk(ledger.Hash{}, from, rows)
		order, _ := p.Order(ledger.Hash{}, from, ledger.Policy{})
		bulk := order.Preview()
		clear(bulk[130:146]) // the salt
		bulk.SetOutcome(&outcome)
		bulks = append(bulks, bulk)
	}
	return ledger.WithRows(bulks)
}

func (d *busyDisk) Block(height uint64) (*ledger.Block, error) {
	b := &ledger.Block{Head: d.blocks[height].Head, Transfers: d.transfers(height)}
	if ledger.TransferRoot(b.Transfers) != b.TransferRoot {
		return nil, chain.ErrDamaged
	}
	return b, nil
}

// BenchmarkSeal seals segments into a folder. Each becomes final only when the last is sealed, as on a gateway that keeps up.
func BenchmarkSeal(b *testing.B) {
	d := newBusyDisk(*sealSegments, brief.Size(*sealTransfers))
	var a *Archive
	before := processorTime(b)
	for b.Loop() {
		a = New(Config{Options: Options{Bucket: bucket.Folder{FS: vfs.Default, Dir: b.TempDir()}},
			Genesis: d.genesis, Chain: d, Key: ledgertest.Key("a"), Alarms: alarm.NewBoard(nil, nil)})
		s, m := &sealer{Archive: a, waited: true}, &merger{Archive: a}
		for left := *sealSegments - 1; left >= 0; left-- {
			d.unsigned.Store(uint64(left * SegmentBlocks))
			_, err := s.step(b.Context())
			for worked := true; worked && err == nil; {
				worked, err = m.step(b.Context())
			}
			require.NoError(b, err)
		}
	}
	transfers := float64(d.count) * float64(d.last())
	b.ReportMetric(float64(b.N)*transfers/b.Elapsed().Seconds(), "transfers/s")
	b.ReportMetric(float64(processorTime(b)-before)/float64(b.N)/transfers, "cpu-ns/transfer")
	var written dto.Metric
	require.NoError(b, a.writtenBytes.Write(&written))
	b.ReportMetric(written.GetCounter().GetValue()/transfers, "B/transfer")

	require.Equal(b, d.last(), a.Through())
	for height := uint64(1); height <= d.last(); height += 31 {
		position, run := rand.IntN(d.count), a.catalog.Load().runAt(height/SegmentBlocks)
		want := d.transfers(height)[position]
		key := runs.IDKey(want.ID(a.chainID))
		entries, err := a.collect(b.Context(), run, runs.Entry{Key: key}, runs.Entry{Key: key + 1}, runs.Unlimited, false)
		require.NoError(b, err)
		require.Contains(b, entries, runs.Entry{Key: key, Place: chain.At(height, position)})
		segment, err := a.readSegment(b.Context(), height/SegmentBlocks, 0)
		require.NoError(b, err)
		pages, err := segment.blocks[height%SegmentBlocks].readPages(b.Context(), a, position/PageTransfers, position/PageTransfers+1)
		require.NoError(b, err)
		require.Equal(b, want, pages[0].Transfer(position))
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
