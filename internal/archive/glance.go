package archive

import (
	"context"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/ledger"
)

// A Glance reads what a cold start asks of a bucket, for a gateway that has yet to open its chain. It writes nothing.
type Glance struct {
	options Options
	backup  *Backup
}

// NewGlance reads nothing yet.
func NewGlance(options Options, genesis *ledger.Genesis) *Glance {
	return &Glance{options, newBackup(&bucket.Limited{Bucket: options.Bucket}, genesis)}
}

// Take returns what Archive's Backup and Identity would. It fails for a bucket with no name, since only an Archive can give it one.
func (g *Glance) Take(ctx context.Context) (*Backup, Identity, error) {
	name, err := g.backup.archive.getExactly(ctx, nameObject, 0, int64(len(ledger.Hash{})))
	if err != nil {
		return nil, Identity{}, err
	}
	return g.backup, g.options.identity(ledger.Hash(name)), g.backup.Refresh(ctx)
}
