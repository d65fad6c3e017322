package postgres

import (
	"context"
	"slices"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// bookBehind is the code of queue.sql for a checkpoint that would leave a gap.
	bookBehind = "QW003"
	// bookPage is how many entries quillway_book_page gives unless they are the last.
	bookPage = 20_000
	// bookBatch is how many one statement writes. That takes about 50 ms, so a very busy server still ends it within callTimeout.
	bookBatch = 2000
)

// A book is an account's part of quillway_book. Its statements last as long as the term and not the wallet's call, since to
// give one up costs its connection.
type book struct{ *store }

func (b book) Find(_ context.Context, refs []ledger.Ref) (*client.Checkpoint, []client.Entry, error) {
	wanted := make([][]byte, len(refs))
	for i := range refs {
		wanted[i] = refs[i][:]
	}
	return b.read("quillway_find_in_book($1, $2, $3)", wanted)
}

func (b book) From(_ context.Context, height uint64) (all []client.Entry, _ error) {
	for {
		_, page, err := b.read("quillway_book_page($1, $2, $3)", height)
		if all = append(all, page...); err != nil || len(page) < bookPage {
			return all, err
		}
		for _, e := range page {
			height = max(height, e.Height+1)
		}
	}
}

func (b book) read(from string, arg any) (newest *client.Checkpoint, entries []client.Entry, _ error) {
	const columns = "owner, ref, id, height, time_ms, transfer, block_hash, coalesce(nonce, 0), fenced IS TRUE, coalesce(unread, 0), coalesce(settled, 0)"
	var c client.Checkpoint
	var owner, ref, id, transfer, blockHash []byte
	into := []any{&owner, &ref, &id, &c.Height, &c.TimeMillis, &transfer, &blockHash, &c.Nonce, &c.Fenced, &c.Unread, &c.Settled}
	err := b.account.query(b.ctx, "SELECT "+columns+" FROM "+from, []any{b.account.earlierKey(), arg}, into, func() (err error) {
		if len(id) == 0 {
			copy(c.ChainID[:], owner)
			c.Account = b.account.address
			newest = new(c)
			return nil
		}
		e := client.Entry{Height: c.Height, Time: time.UnixMilli(int64(c.TimeMillis))}
		copy(e.Ref[:], ref)
		copy(e.ID[:], id)
		copy(e.BlockHash[:], blockHash)
		e.Transfer, err = ledger.ParseTransfer(transfer)
		entries = append(entries, e)
		return err
	})
	if err != nil {
		return nil, nil, b.fail(err)
	}
	return newest, entries, nil
}

func (b book) Add(_ context.Context, entries []client.Entry) error {
	for page := range slices.Chunk(entries, bookBatch) {
		if err := b.add(0, nil, page); err != nil {
			return err
		}
	}
	return nil
}

func (b book) Advance(ctx context.Context, from uint64, to client.Checkpoint, entries []client.Entry) error {
	if len(entries) <= bookBatch {
		return b.add(from, pointOf(to), entries)
	}
	if err := b.Add(ctx, entries); err != nil {
		return err
	}
	var passed int
	for _, e := range entries {
		if from < e.Height && e.Height <= to.Height {
			passed++
		}
	}
	return b.write("CALL quillway_advance_book($1, $2, $3, $4)", from, pointOf(to), passed)
}

func (b book) add(after uint64, point []uint64, entries []client.Entry) error {
	refs, ids, transfers, blockHashes, heights, times := [][]byte{}, [][]byte{}, [][]byte{}, [][]byte{}, []uint64{}, []int64{}
	for _, e := range entries {
		refs, ids, transfers, blockHashes = append(refs, e.Ref[:]), append(ids, e.ID[:]), append(transfers, e.Transfer), append(blockHashes, e.BlockHash[:])
		heights, times = append(heights, e.Height), append(times, max(e.Time.UnixMilli(), 0))
	}
	const sql = "CALL quillway_add_to_book($1, $2, $3, $4, $5, $6, $7, $8, $9)"
	return b.write(sql, after, point, refs, ids, heights, times, transfers, blockHashes)
}

func (b book) write(sql string, args ...any) error {
	err := b.account.exec(b.ctx, sql, args...)
	if hasCode(err, bookBehind) {
		return client.ErrBookBehind
	}
	return b.fail(err)
}

func (b book) Refound(_ context.Context, lastHeight uint64, opening client.Checkpoint) error {
	return b.fail(b.account.exec(b.ctx, "CALL quillway_refound_book($1, $2, $3, $4)", b.account.earlierKey(), lastHeight, pointOf(opening)))
}

func pointOf(c client.Checkpoint) []uint64 {
	var fenced uint64
	if c.Fenced {
		fenced = 1
	}
	return []uint64{c.Height, c.TimeMillis, c.Nonce, fenced, c.Unread, c.Settled}
}
