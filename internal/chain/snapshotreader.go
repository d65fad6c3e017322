package chain

import (
	"errors"
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
)

// ReadSnapshot gives every piece of one of Snapshots to a function, in order and checked. Height 0 is the balances file. The
// files stay open meanwhile, so a reading that takes long outlasts the snapshot's deletion.
func (c *Chain) ReadSnapshot(height uint64, take func(piece []byte) error) error {
	known := c.snapshots.list()
	if c.config.Balances != "" {
		known = slices.Insert(known, 0, c.opening())
	}
	i := slices.IndexFunc(known, func(s Snapshot) bool { return s.Height == height })
	if i < 0 {
		return ErrNotFound
	}
	file, err := c.openPieces(known[i])
	if err != nil {
		return errors.Join(ErrNotFound, err)
	}
	defer file.Close()
	for index := range known[i].Pieces {
		piece, _, err := accounts.ReadPiece(file, index, known[i].root)
		if err == nil {
			err = take(piece)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
