//go:build unix

package index

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/lab/brief"
	"github.com/tallyport/quillway/ledger"
)

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPart fills one part of the default window, and counts all the processor time that this takes, in the
// background too. It then times checked reads. Half the transfers come from a thousand bulk senders, and a tenth
// have a memo. Use -benchtime 1x.
func BenchmarkPart(b *testing.B) {
	for _, blockTransfers := range []int{10_000, 400_000} {
		b.Run(fmt.Sprint("block=", blockTransfers), func(b *testing.B) {
			for b.Loop() {
				fillAndRead(b, brief.Size(blockTransfers))
			}
		})
	}
}

func fillAndRead(b *testing.B, blockTransfers int) {
	const accounts = 3_000_000
	total, distinct := brief.Size(24_000_000), brief.Size(4_000_000)
	random, dir := rand.New(rand.NewPCG(1, 0)), b.TempDir()
	bulk, transfers := rand.NewZipf(random, 1.2, 1, 999), make([]ledger.Transfer, distinct)
	for i := range transfers {
		t, from := make(ledger.Transfer, ledger.MinTransferBytes+i%10/9), [2]uint64{bulk.Uint64(), random.Uint64N(accounts)}
		t[0], t[97] = 1, byte(i%10/9)
		binary.BigEndian.PutUint64(t[1:], from[i%2])
		binary.BigEndian.PutUint64(t[33:], random.Uint64N(accounts))
		transfers[i] = t
	}
	blockAt := func(height uint64) []ledger.Transfer {
		return transfers[int(height-1)*blockTransfers%distinct:][:blockTransfers]
	}
	idAt := func(place chain.Place) (id ledger.Hash) {
		binary.BigEndian.PutUint64(id[:], rand.NewPCG(uint64(place), 1).Uint64())
		return id
	}
	x, ids, last := open(b, vfs.Default, dir), make([]ledger.Hash, blockTransfers), uint64(total/blockTransfers)
	x.partTransfers = uint64(total)
	began, slowest := processorTime(b), time.Duration(0)
	for height := uint64(1); height <= last; height++ {
		block := &ledger.Block{Transfers: blockAt(height)}
		block.Height, block.Count = height, uint32(blockTransfers)
		for i := range ids {
			ids[i] = idAt(chain.At(height, i))
		}
		added := time.Now()
		require.NoError(b, x.Add(block, ids))
		slowest = max(slowest, time.Since(added))
	}
	for before := began; processorTime(b)-before > 50*time.Millisecond; time.Sleep(time.Second) {
		before = processorTime(b)
	}
	b.ReportMetric(float64(processorTime(b)-began)/float64(total), "cpu-ns/transfer")
	b.ReportMetric(float64(slowest.Milliseconds()), "slowest-block-ms")
	var diskBytes int64
	require.NoError(b, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			diskBytes += info.Size()
		}
		return err
	}))
	b.ReportMetric(float64(diskBytes)/float64(total), "disk-B/transfer")

	for name, isRight := range map[string]func(chain.Place) bool{
		"id-us": func(place chain.Place) bool {
			places, err := x.Candidates(idAt(place), 0, last)
			return err == nil && slices.Contains(places, place)
		},
		"history-us": func(place chain.Place) bool {
			q := chain.Query{Account: blockAt(place.Height())[place.Position()].To(), High: place + 1, Backward: true, Limit: 100}
			places, _, err := x.History(q)
			return err == nil && places[0] == place
		},
		"page-us": func(place chain.Place) bool {
			page, err := x.Page(place)
			return err == nil && page.Bytes > 0
		},
	} {
		const reads = 20_000
		began = processorTime(b)
		for range reads {
			require.True(b, isRight(chain.At(1+random.Uint64N(last), random.IntN(blockTransfers))), name)
		}
		b.ReportMetric(float64((processorTime(b)-began).Microseconds())/reads, name)
	}
}
