package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// A bucket has the files that the network was founded on.
const (
	genesisObject = "genesis.json"
	// maxGenesisBytes has room for the most signers, producers and gateways.
	maxGenesisBytes = 2 << 20
	// The opening balances are cut into objects of balancesPieces, since one upload is held in memory.
	balancesObject = "balances.bin"
	balancesPieces = 16
	// They are compared with the gateway's own at each start, and then again after balancesRest for each piece.
	balancesRest = time.Minute
)

func balancesName(part uint32) string {
	if part == 0 {
		return balancesObject
	}
	return fmt.Sprintf("%s.%05d", balancesObject, part)
}

func (a *Archive) genesisFile() []byte {
	data, _ := json.MarshalIndent(a.config.Genesis, "", "  ") // every field can be encoded
	return append(data, '\n')
}

// checkGenesis returns ErrDamaged if the bucket has no genesis, and another error if it has another network's.
func (a *Archive) checkGenesis(ctx context.Context) error {
	data, err := a.get(ctx, genesisObject, 0, maxGenesisBytes)
	if err != nil || bytes.Equal(data, a.genesisFile()) { // parsing checks every signer's key
		return err
	}
	switch found, err := ledger.ParseGenesis(data); {
	case err != nil:
		return damaged(genesisObject)
	case found.ChainID() != a.chainID:
		return otherChain(genesisObject, found.ChainID())
	}
	return nil
}

func otherChain(object string, chainID ledger.Hash) error {
	return fmt.Errorf("%s is of chain %s; give each network a bucket or a prefix of its own", object, chainID.Short())
}

func (w *snapshotWriter) writeGenesis(ctx context.Context) error {
	if err := w.checkGenesis(ctx); !errors.Is(err, ErrDamaged) {
		return err
	}
	return w.put(ctx, genesisObject, w.genesisFile())
}

// writeBalances writes each object that differs from the gateway's file. The first comes last, since it stands for all.
func (w *snapshotWriter) writeBalances(ctx context.Context) error {
	epoch, pieces := w.table.currentEpoch(), accounts.Pieces(w.config.Genesis.Opening.Accounts)
	if epoch == w.balancesEpoch && time.Now().Before(w.balancesDue) {
		return nil
	}
	var first, object []byte
	var index uint32
	err := w.config.Node.ReadSnapshot(0, func(piece []byte) (err error) {
		object, index = append(object, piece...), index+1
		if part := (index - 1) / balancesPieces; part == 0 {
			first = object
		} else if index%balancesPieces == 0 || index == pieces {
			err = w.putUnlessSame(ctx, balancesName(part), object)
		}
		if index%balancesPieces == 0 {
			object = nil
		}
		return err
	})
	if err == nil {
		err = w.putUnlessSame(ctx, balancesObject, first)
	} else if isNotOnDisk(err) {
		err = w.checkOthersBalances(ctx)
	}
	if err == nil {
		w.balancesEpoch, w.balancesDue = epoch, time.Now().Add(time.Duration(max(pieces, 1))*balancesRest)
	}
	return err
}

func (w *snapshotWriter) putUnlessSame(ctx context.Context, name string, data []byte) error {
	switch found, err := w.get(ctx, name, 0, int64(len(data))+1); {
	case err == nil && bytes.Equal(found, data):
		return nil
	case err == nil:
		w.foundDamaged.Inc()
		w.log.Warn("the opening balances in the bucket are damaged, and are being written again", "object", name)
	case !errors.Is(err, ErrDamaged):
		return err
	}
	return w.put(ctx, name, data)
}

// checkOthersBalances is for a gateway with no sound file of its own, which can tell of damage and cannot mend it.
func (w *snapshotWriter) checkOthersBalances(ctx context.Context) (err error) {
	for _, s := range *w.backup.snapshots.Load() {
		for index := 0; s.Height == 0 && index < len(s.pieceBytes) && err == nil; index++ {
			err = w.backup.checkPiece(ctx, &s, uint32(index))
		}
	}
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("its %s is damaged; give this gateway a sound one, and restart it", balancesObject)
	}
	return err
}
