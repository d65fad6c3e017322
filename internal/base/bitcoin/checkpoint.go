package bitcoin

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"os"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// A checkpoint has a wallet's coins as of a block that no reorg is likely to undo. Without one, a producer would read
// Bitcoin for about an hour for each year since its key was funded, at every start. It can always be made again, so one
// that is missing, damaged or another key's is ignored.
type checkpoint struct {
	Script       []byte
	FundedHeight uint64
	Height       uint64
	Hash         ledger.Hash
	Coins        []savedCoin
}

type savedCoin struct {
	At        wire.OutPoint
	Satoshis  int64
	Kind      string
	SpendFrom uint64
}

// save writes a checkpoint if more has been settled. A failure costs only time at the next start, and must not stop an anchor.
func (w *wallet) save() {
	if w.checkpoint == "" || w.settledAt.hash == w.savedAt {
		return
	}
	saved := checkpoint{Script: w.script, FundedHeight: w.fundedHeight, Height: w.settledAt.height, Hash: w.settledAt.hash}
	for _, c := range w.settled {
		saved.Coins = append(saved.Coins, savedCoin{c.at, c.satoshis, c.kind, c.spendFrom})
	}
	var body bytes.Buffer
	if gob.NewEncoder(&body).Encode(&saved) != nil {
		return
	}
	sum := sha256.Sum256(body.Bytes())
	if durable.WriteFile(vfs.Default, w.checkpoint, slices.Concat(sum[:], body.Bytes())) == nil {
		w.savedAt = saved.Hash
	}
}

func (w *wallet) load() {
	data, err := os.ReadFile(w.checkpoint)
	if err != nil || len(data) < sha256.Size || sha256.Sum256(data[sha256.Size:]) != [sha256.Size]byte(data) {
		return
	}
	var saved checkpoint
	err = gob.NewDecoder(bytes.NewReader(data[sha256.Size:])).Decode(&saved)
	if err != nil || !bytes.Equal(saved.Script, w.script) || saved.FundedHeight != w.fundedHeight {
		return
	}
	for _, c := range saved.Coins {
		w.settled[c.At] = coin{at: c.At, satoshis: c.Satoshis, kind: c.Kind, spendFrom: c.SpendFrom}
	}
	w.settledAt, w.savedAt, w.next = scanned{height: saved.Height, hash: saved.Hash}, saved.Hash, saved.Height+1
}
