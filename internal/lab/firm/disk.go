package firm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
)

// What befalls a machine, for Books.Count.
const (
	Restored   = "restored"   // its disk went back to a backup, or was lost
	Reconciled = "reconciled" // its store was behind, and its operator named what it lacked
	Cancelled  = "cancelled"  // it withdrew an order, or gave one a deadline
)

// A disk is the folder of a machine's wallet, and its backups.
type disk struct {
	folder    string
	backups   []string
	neverLost bool
}

// befall does to a stopped machine's disk whatever chance has in store.
func (d *disk) befall(random *rand.Rand, books *Books) error {
	switch draw := random.IntN(10); {
	case draw < 3:
		d.backups = append(d.backups, fmt.Sprintf("%s.backup-%d", d.folder, len(d.backups)))
		return os.CopyFS(d.backups[len(d.backups)-1], os.DirFS(d.folder))
	case draw < 6 && len(d.backups) > 0:
		books.restored()
		return errors.Join(d.wipe(), os.CopyFS(d.folder, os.DirFS(d.backups[random.IntN(len(d.backups))])))
	case draw == 6 && !d.neverLost:
		books.restored()
		return d.wipe()
	}
	return nil
}

func (d *disk) wipe() error {
	return errors.Join(os.RemoveAll(d.folder), os.MkdirAll(d.folder, 0o700))
}
