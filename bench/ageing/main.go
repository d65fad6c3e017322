// Command ageing ages one gateway, and measures its disk, memory, look-ups and start against age.
//
// The gateway's chain, tracker, index, archive and HTTP server are the real ones, on a real disk. In place of
// signers and peers, this program makes blocks of transfers, dated 2 s apart, as fast as the gateway
// takes them. Each stage is a new process, so that no cache of the last one's helps. Each prints a line of JSON.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	dir            = flag.String("dir", "", "an empty folder to work in; it needs 300 bytes for each transfer")
	accountCount   = flag.Uint64("accounts", 3_000_000, "accounts")
	stages         = flag.Int("stages", 16, "how many times to measure")
	stageBlocks    = flag.Uint64("blocks", 2100, "blocks in each stage")
	blockTransfers = flag.Int("transfers", 10_000, "transfers in each block; fewer give a year's number of indexes sooner")
	bucketDelay    = flag.Duration("bucket-delay", 30*time.Millisecond, "added to each read of the bucket while measuring")
	windowBytes    = flag.Uint64("window", 2<<30, "the gateway's window, in bytes")
	// These two together cut the run's disk from 90 GB to 40; neither was measured alone. They are off because the bucket
	// is then smaller than a real one. Turn them on to measure look-ups and starts on a small disk, and never to size a
	// bucket. See "Ageing" in journal/archive.md.
	noParquet  = flag.Bool("no-parquet", false, "leave out the Parquet files")
	blank      = flag.Bool("blank-signatures", false, "make signatures zeros, which spares the bucket 64 bytes of each transfer")
	s3         = flag.String("bucket", "", "an S3 URL, in place of a folder in -dir")
	limit      = flag.Duration("for", time.Hour, "begin no stage after this long")
	spareBytes = flag.Uint64("spare", 15e9, "begin no stage with fewer bytes free on the disk")
	child      = flag.String("child", "", "age or measure, for this program's own use")
)

// A row is what is known of the gateway at one age. Sizes are in MB.
type row struct {
	Transfers  uint64  `json:"transfers"`
	PerSecond  float64 `json:"per_second"`
	BusyMemory float64 `json:"busy_memory_mb"` // the most that was resident while it aged

	Bodies  float64 `json:"bodies_mb"`
	Index   float64 `json:"index_mb"`
	Rest    float64 `json:"rest_mb"` // heads, snapshots and the base chain
	Bucket  float64 `json:"bucket_mb"`
	Parquet float64 `json:"parquet_mb"` // of the bucket's

	Indexes      int     `json:"indexes"`
	StartMs      float64 `json:"start_ms"`   // from the process's start until it serves its oldest transfer
	CatalogMs    float64 `json:"catalog_ms"` // of that, to learn what the bucket holds; an empty gateway does the same
	CatalogReads float64 `json:"catalog_reads"`
	IdleMemory   float64 `json:"idle_memory_mb"` // the most that was resident through the start and the look-ups

	Transfer, Receipt, Unknown, History lookUps

	// With crowdClients asking at once, each from an address of its own, for an ordinary account's newest transfers.
	HistoriesPerSecond float64 `json:"histories_per_second"`
	CrowdP99Ms         float64 `json:"crowd_p99_ms"`
	// The slowest of a shop's statements since the genesis, by the Go client.
	StatementMs        float64 `json:"statement_ms"`
	StatementMovements int     `json:"statement_movements"`
}

// lookUps sums up one kind of request.
type lookUps struct {
	P50Ms     float64 `json:"p50_ms"`
	P99Ms     float64 `json:"p99_ms"`
	MeanReads float64 `json:"mean_reads"`
	MostReads float64 `json:"most_reads"`
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "ageing:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if *dir == "" {
		return errors.New("name a folder with -dir")
	}
	if *child != "" {
		return runChild(ctx)
	}
	if err := found(); err != nil {
		return err
	}
	for stage, began := 0, time.Now(); stage < *stages && time.Since(began) < *limit; stage++ {
		if usage, err := vfs.Default.GetDiskUsage(*dir); err != nil || usage.AvailBytes < *spareBytes {
			return errors.Join(errors.New("the disk is nearly full"), err)
		}
		var r row
		for _, task := range []string{"age", "measure"} {
			if err := inChild(ctx, task, &r); err != nil {
				return fmt.Errorf("%s: %w", task, err)
			}
		}
		r.Bodies, r.Index = megabytesIn("data/chain/bodies"), megabytesIn("data/gateway")
		r.Rest, r.Bucket, r.Parquet = megabytesIn("data")-r.Bodies-r.Index, megabytesIn("bucket"), megabytesIn("bucket/transfers")
		if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
			return err
		}
	}
	return nil
}

// inChild runs a stage in a new process, which adds its figures to a row.
func inChild(ctx context.Context, task string, r *row) error {
	process := exec.CommandContext(ctx, os.Args[0], append(os.Args[1:], "-child", task)...)
	process.Stderr = os.Stderr
	output, err := process.Output()
	if err != nil {
		return err
	}
	before := *r
	if err := json.Unmarshal(output, r); err != nil {
		return err
	}
	usage, _ := process.ProcessState.SysUsage().(*syscall.Rusage)
	if resident := math.Round(float64(usage.Maxrss) * 1024 / 1e6); task == "age" {
		r.BusyMemory = resident
	} else {
		r.PerSecond, r.BusyMemory, r.IdleMemory = before.PerSecond, before.BusyMemory, resident
	}
	return nil
}

func runChild(ctx context.Context) (err error) {
	began := time.Now()
	s, err := open(ctx)
	if err != nil {
		return err
	}
	var r row
	if *child == "age" {
		err = s.age(ctx, &r)
	} else {
		err = s.measure(ctx, began, &r)
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(r) // and the process ends as in a crash
}

func megabytesIn(folder string) float64 {
	var bytes int64
	_ = filepath.WalkDir(filepath.Join(*dir, folder), func(_ string, entry fs.DirEntry, err error) error { // a missing folder is empty
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil && !entry.IsDir() {
			bytes += info.Size()
		}
		return err
	})
	return math.Round(float64(bytes) / 1e6)
}
