package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tallyport/quillway/ledger"
)

// fileRows is where a Parquet file is cut, at the next block's boundary. That makes files of some 20 MB.
const fileRows = 1 << 18

// cachedRows are written at a time, which is few enough to stay in the processor's cache.
const cachedRows = 1024

// A row is a transfer as SQL engines see it. No answer rests on these: they are a copy, without signatures.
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
	Ref         []byte   `parquet:"ref,uncompressed"` // with one, the nonce is only the sender's after the block since
	Since       uint64   `parquet:"since"`
	DeadlineMs  uint64   `parquet:"deadline_ms"`
}

// A parquetWriter cuts a segment's transfers into files, each within one day. The cuts and the names
// depend only on the chain, so a segment that is written twice leaves no row twice.
type parquetWriter struct {
	*uploader
	off    bool
	checks bool // it compares each file with the bucket's, in place of writing it
	writer *parquet.GenericWriter[row]
	file   bytes.Buffer
	rows   []row

	date  string
	first uint64 // height
	count int
}

func (a *Archive) newParquetWriter() *parquetWriter {
	return &parquetWriter{uploader: a.newUploader(1), off: a.config.NoParquet}
}

// newTableChecker returns a writer that fails with ErrDamaged unless the bucket has its files already.
func (a *Archive) newTableChecker() *parquetWriter {
	return &parquetWriter{uploader: a.newUploader(1), off: a.config.NoParquet, checks: true}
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
		w.writer = parquet.NewGenericWriter[row](&w.file, parquet.Compression(&w.archive.tableCodec))
	}
	for i, t := range b.Transfers {
		w.rows = append(w.rows, row{
			Height: b.Height, Position: uint32(i), Time: int64(b.TimeMillis), ID: ids[i], Sender: t.From(), Receiver: t.To(),
			Kind: t.Kind().String(), Currency: uint64(t.Currency()), Amount: t.Amount(), Fee: t.Fee(), Nonce: t.SignedNonce(), ValidUntil: t.ValidUntil(), Memo: t.Memo(), Tag: t.Tag(),
			Refund: t.IsRefund(), HoldSeconds: t.HoldSeconds(), Ref: refOf(t), Since: t.Since(), DeadlineMs: t.DeadlineMillis(),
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

func refOf(t ledger.Transfer) []byte {
	if !t.HasRef() {
		return nil
	}
	ref := t.Ref()
	return ref[:]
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
	if w.checks {
		return w.archive.checkTableFile(ctx, tableFile(w.date, w.first), file)
	}
	return w.put(ctx, tableFile(w.date, w.first), file)
}

// checkTableFile compares bytes, so that nothing from the bucket is ever parsed as Parquet. Another release writes the same
// rows at another length, and under another footer. Such a file cannot be checked, so it is replaced, with no alarm.
func (a *Archive) checkTableFile(ctx context.Context, name string, want []byte) error {
	const slackBytes = 64 << 10
	found, err := a.get(ctx, name, 0, 2*int64(len(want))+slackBytes)
	if err != nil || bytes.Equal(found, want) {
		return err
	}
	if footer := footerOf(found); footer == nil || len(found) == len(want) || bytes.Equal(footer, footerOf(want)) {
		return damaged(name)
	}
	if a.trustsAnyone { // and so writes nothing
		return nil
	}
	a.log.Info("a file for SQL is not as this release writes it, and is being written again", "object", name)
	return a.put(ctx, name, want)
}

// parquetMagic ends every Parquet file.
const parquetMagic = "PAR1"

// footerOf returns the part of a Parquet file that describes the rest, or nil if it does not end as one does.
func footerOf(file []byte) []byte {
	const lengthBytes = 4
	rest, whole := bytes.CutSuffix(file, []byte(parquetMagic))
	end := len(rest) - lengthBytes
	if !whole || end < 0 {
		return nil
	}
	length := int(binary.LittleEndian.Uint32(rest[end:]))
	if length > end {
		return nil
	}
	return rest[end-length : end]
}

// emptyTableFile is a file with no rows, which queries pass over.
func emptyTableFile() []byte {
	var file bytes.Buffer
	_ = parquet.Write[row](&file, nil) // a buffer takes every write
	return file.Bytes()
}

const tableFolder = "transfers"

func tableFile(date string, first uint64) string {
	return fmt.Sprintf("%s/date=%s/%012d.parquet", tableFolder, date, first)
}

// tableFiles names the files that a parquetWriter writes for a segment.
func tableFiles(m *manifest) (names []string) {
	var day string
	var rows int
	for _, b := range m.blocks {
		if date := b.Time().UTC().Format(time.DateOnly); b.Count > 0 && (date != day || rows >= fileRows) {
			names, day, rows = append(names, tableFile(date, b.Height)), date, 0
		}
		rows += int(b.Count)
	}
	return names
}

// findTable fails with ErrDamaged if one of a whole segment's files is missing or cut short.
func (a *Archive) findTable(ctx context.Context, m *manifest) error {
	for _, name := range tableFiles(m) {
		if end, err := a.get(ctx, name, -int64(len(parquetMagic)), int64(len(parquetMagic))); err != nil {
			return err
		} else if string(end) != parquetMagic {
			return damaged(name)
		}
	}
	return nil
}

// completeTable writes a whole segment's files unless they are there. An operator may have copied only its folder.
func (a *Archive) completeTable(ctx context.Context, segment uint64) error {
	m, err := a.readSegment(ctx, segment, 0)
	if err != nil {
		return err
	}
	if err := a.findTable(ctx, m); !errors.Is(err, ErrDamaged) {
		return err
	}
	return a.fillTable(ctx, a.newParquetWriter(), m)
}

// fillTable gives a writer the blocks of a whole segment that is in the bucket.
func (a *Archive) fillTable(ctx context.Context, table *parquetWriter, m *manifest) (err error) {
	if a.config.NoParquet {
		return nil
	}
	return a.readInto(ctx, table, m)
}

// readInto reads every block that a manifest names from the bucket, and gives it to a writer unless that is off.
func (a *Archive) readInto(ctx context.Context, table *parquetWriter, m *manifest) (err error) {
	defer func() { err = cmp.Or(err, table.finish()) }()
	for i := range m.blocks {
		block, err := m.blocks[i].read(ctx, a)
		if err == nil && !table.off {
			err = table.add(ctx, block, a.idsOf(block))
		}
		if err != nil {
			return err
		}
	}
	return table.flush(ctx)
}
