package founding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// shortestRowBytes is an address, a separator, a digit and the line's end.
const shortestRowBytes = 64

// A Stage is a part of the work that takes minutes for a country's accounts.
type Stage string

// The stages, in order.
const (
	Reading Stage = "reading the balances"
	Writing Stage = "writing " + BalancesFile
)

// Progress is told what share of a stage is done.
type Progress func(stage Stage, share float64)

// Balances names a CSV of opening balances, in rows of address and amount, in any form that package sheet reads.
type Balances struct {
	CSV      string
	Progress Progress // may be nil
}

// convert reads the CSV, and replaces the balances file at out if accept agrees to the opening.
func (b Balances) convert(ctx context.Context, out string, accept func(ledger.Opening) error) error {
	var expectedRows uint64
	if info, err := os.Stat(b.CSV); err == nil {
		expectedRows = uint64(info.Size()) / shortestRowBytes
	}
	builder, err := accounts.NewBuilder(expectedRows)
	if err != nil {
		return err
	}
	defer builder.Close()
	return writeWhole(out, func(w io.Writer) error {
		t := &table{open: builder.Add, expect: builder.Expect}
		if err := b.readInto(ctx, t); err != nil {
			return err
		}
		var written int64
		opening, err := builder.Finish(writerFunc(func(piece []byte) (int, error) {
			n, err := w.Write(piece)
			written += int64(n)
			b.report(Writing, written, int64(t.rows)*ledger.AccountBytes)
			return n, cmp.Or(err, ctx.Err())
		}))
		if err != nil {
			return err
		}
		return accept(opening)
	})
}

// Read calls open with each row. Its error names the lines that could not be read, or that open refused.
func (b Balances) Read(ctx context.Context, open func(ledger.Key, uint64) error) error {
	return b.readInto(ctx, &table{open: open})
}

func (b Balances) readInto(ctx context.Context, t *table) error {
	file, err := os.Open(b.CSV)
	if err != nil {
		return fmt.Errorf("%w; name a CSV of address,amount with --balances", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := t.read(ctx, file, func(offset int64) { b.report(Reading, offset, info.Size()) }); err != nil {
		return fmt.Errorf("%s:\n%w", b.CSV, err)
	}
	return nil
}

// report says nothing of a pipe, whose size is unknown.
func (b Balances) report(stage Stage, doneBytes, totalBytes int64) {
	if b.Progress != nil && totalBytes > 0 {
		b.Progress(stage, min(float64(doneBytes)/float64(totalBytes), 1))
	}
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

// writeWhole makes a public file that appears complete, or not at all.
func writeWhole(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".unfinished-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Chmod(0o644), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(vfs.Default, filepath.Dir(path)), durable.SyncParents(vfs.Default, filepath.Dir(path)))
}
