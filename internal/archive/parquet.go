package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/tallyport/quillway/ledger"
)

// fileRows is where a Parquet file is cut, at the next block's boundary. That makes files of some 20 MB.
const fileRows = 1 << 18

// cachedRows are written at a time, which is few enough to stay in the processor's cache.
const cachedRows = 1024

// A row is a transfer as SQL engines see it. Gateways never read these: they are a copy, without signatures.
type row struct {
	Height      uint64   `parquet:"height,delta"`
	Position    uint32   `parquet:"position,delta"`
	Time        int64    `parquet:"time,timestamp(millisecond),delta"`
	ID          [32]byte `parquet:"id,uncompressed"` // hashes do not compress
	Kind        string   `parquet:"kind,dict"`
	Currency    uint64   `parquet:"currency,dict"` // its number; amounts count its smallest unit
	Sender      [32]byte `parquet:"sender"`
	Receiver    [32]byte `parquet:"receiver"`
	Amount      uint64   `parquet:"amount"`
	Fee         uint64   `parquet:"fee"`
	Nonce       uint64   `parquet:"nonce"`
	ValidUntil  uint64   `parquet:"valid_until"`
	Memo        []byte   `parquet:"memo"`
	Tag         []byte   `parquet:"tag"`
	Refund      bool     `parquet:"refund"` // a pocket pays its own home, which is no deposit
	HoldSeconds uint32   `parquet:"hold_seconds"`
}

// A parquetWriter cuts a segment's transfers into files, each within one day. The cuts and the names
// depend only on the chain, so a segment that is written twice leaves no row twice.
type parquetWriter struct {
	*uploader
	off    bool
	writer *parquet.GenericWriter[row]
	codec  zstd.Codec
	file   bytes.Buffer
	rows   []row

	date  string
	first uint64 // height
	count int
}

// newParquetWriter puts one file at a time, since a segment's last file is taken as the sign that all are there.
func (a *Archive) newParquetWriter() *parquetWriter {
	return &parquetWriter{uploader: a.newUploader(1), off: a.config.NoParquet}
}

func (w *parquetWriter) add(ctx context.Context, b *ledger.Block, ids []ledger.Hash) error {
	if w.off || len(b.Transfers) == 0 {
		return nil
	}
	if date := b.Time().UTC().Format(time.DateOnly); date != w.date || w.count >= fileRows {
		if err := w.flush(ctx); err != nil {
			return err
		}
		w.date, w.first = date, b.Height
	}
	if w.writer == nil {
		w.writer = parquet.NewGenericWriter[row](&w.file, parquet.Compression(&w.codec))
	}
	for i, t := range b.Transfers {
		w.rows = append(w.rows, row{
			Height: b.Height, Position: uint32(i), Time: int64(b.TimeMillis), ID: ids[i], Sender: t.From(), Receiver: t.To(),
			Kind: t.Kind().String(), Currency: uint64(t.Currency()), Amount: t.Amount(), Fee: t.Fee(), Nonce: t.Nonce(), ValidUntil: t.ValidUntil(), Memo: t.Memo(), Tag: t.Tag(),
			Refund: t.IsRefund(), HoldSeconds: t.HoldSeconds(),
		})
		if len(w.rows) == cachedRows || i == len(b.Transfers)-1 {
			if _, err := w.writer.Write(w.rows); err != nil {
				return err
			}
			w.rows = w.rows[:0]
		}
	}
	w.count += len(b.Transfers)
	return nil
}

func (w *parquetWriter) flush(ctx context.Context) error {
	if w.off || w.count == 0 {
		return nil
	}
	w.count = 0
	if err := w.writer.Close(); err != nil {
		return err
	}
	file := bytes.Clone(w.file.Bytes())
	w.file.Reset()
	w.writer = nil
	return w.put(ctx, tableFile(w.date, w.first), file)
}

func tableFile(date string, first uint64) string {
	return fmt.Sprintf("transfers/date=%s/%012d.parquet", date, first)
}

// lastTableFile names the file that a parquetWriter writes last for a segment, or is empty if it writes none.
func lastTableFile(m *manifest) (name string) {
	var day string
	var rows int
	for _, b := range m.blocks {
		if date := b.Time().UTC().Format(time.DateOnly); b.Count > 0 && (date != day || rows >= fileRows) {
			name, day, rows = tableFile(date, b.Height), date, 0
		}
		rows += int(b.Count)
	}
	return name
}

// completeTable writes a whole segment's files unless they are there. An operator may have copied only its folder.
func (a *Archive) completeTable(ctx context.Context, segment uint64) error {
	m, err := a.readSegment(ctx, segment, 0)
	if err != nil || lastTableFile(m) == "" {
		return err
	}
	if _, err := a.get(ctx, lastTableFile(m), 0, 1); !errors.Is(err, ErrDamaged) {
		return err
	}
	return a.writeTable(ctx, m)
}

// writeTable writes the files of a whole segment that is in the bucket.
func (a *Archive) writeTable(ctx context.Context, m *manifest) (err error) {
	if a.config.NoParquet || !a.mayWrite() {
		return nil
	}
	table := a.newParquetWriter()
	defer func() { err = cmp.Or(err, table.finish()) }()
	for i := range m.blocks {
		block, err := m.blocks[i].read(ctx, a)
		if err != nil {
			return err
		}
		if err := table.add(ctx, block, a.idsOf(block)); err != nil {
			return err
		}
	}
	return table.flush(ctx)
}
