package founding

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxFaults are reported at once, since a large file takes minutes to read again.
	maxFaults     = 20
	rowsPerReport = 1 << 16
)

// Progress is told how many rows have been read, and what share of the file that is.
type Progress func(rows uint64, share float64)

// Balances names a CSV of opening balances, in rows of address and amount, in any form that package sheet reads.
type Balances struct {
	CSV      string
	Progress Progress // may be nil
}

// convert reads the CSV, and replaces the balances file at out if accept agrees to the opening.
func (b Balances) convert(ctx context.Context, out string, accept func(ledger.Opening) error) error {
	builder, err := accounts.NewBuilder()
	if err != nil {
		return err
	}
	defer builder.Close()
	return writeWhole(out, func(w io.Writer) error {
		if err := b.Read(ctx, builder.Add); err != nil {
			return err
		}
		opening, err := builder.Finish(w)
		if err != nil {
			return err
		}
		return accept(opening)
	})
}

// Read calls open with each row. Its error names the lines that could not be read, or that open refused.
func (b Balances) Read(ctx context.Context, open func(ledger.Key, uint64) error) error {
	file, err := os.Open(b.CSV)
	if err != nil {
		return fmt.Errorf("%w; name a CSV of address,amount with --balances", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	t := table{open: open}
	err = t.read(ctx, file, func(offset int64) {
		if b.Progress != nil {
			b.Progress(t.rows, float64(offset)/float64(max(info.Size(), offset, 1)))
		}
	})
	if err != nil {
		return fmt.Errorf("%s:\n%w", b.CSV, err)
	}
	return nil
}

// A table passes rows to open, and remembers which line each came from.
type table struct {
	open func(ledger.Key, uint64) error
	rows uint64
	runs []run
}

// A run is rows on consecutive lines, named by its first. Most files are one run.
type run struct{ row, line uint64 }

func (t *table) read(ctx context.Context, text io.Reader, progress func(offset int64)) error {
	reader, err := sheet.NewReader(text, sheet.Column{"address", "account"}, sheet.Column{"amount", "balance"})
	if err != nil {
		return err
	}
	var faults []error
	for count := 0; len(faults) < maxFaults && ctx.Err() == nil; count++ {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			progress(reader.Offset())
			return errors.Join(faults...)
		} else if _, ofOneRow := errors.AsType[*sheet.RowError](err); ofOneRow {
			faults = append(faults, err)
		} else if err != nil {
			return errors.Join(append(faults, err)...)
		} else if err := t.add(uint64(row.Line), row.Cells[0], row.Cells[1]); err != nil {
			faults = append(faults, &sheet.RowError{Line: row.Line, Err: err})
		}
		if count%rowsPerReport == 0 {
			progress(reader.Offset())
		}
	}
	return errors.Join(append(faults, ctx.Err(), errors.New("the rest was not read"))...)
}

func (t *table) add(line uint64, address, balance string) error {
	key, err := sheet.Address(address)
	if err != nil {
		return err
	}
	amount, err := sheet.Amount(balance)
	if err != nil {
		return err
	}
	if err := t.open(key, amount); err != nil {
		if duplicate, ok := errors.AsType[*accounts.DuplicateError](err); ok {
			return fmt.Errorf("%w, on line %d; keep one of the two", err, t.lineOf(duplicate.Row))
		}
		return err
	}
	if len(t.runs) == 0 || t.runs[len(t.runs)-1].lineOf(t.rows) != line {
		t.runs = append(t.runs, run{t.rows, line})
	}
	t.rows++
	return nil
}

func (t *table) lineOf(row uint64) uint64 {
	after := sort.Search(len(t.runs), func(i int) bool { return t.runs[i].row > row })
	return t.runs[after-1].lineOf(row)
}

func (r run) lineOf(row uint64) uint64 { return r.line + row - r.row }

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
