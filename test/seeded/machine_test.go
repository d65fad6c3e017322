package seeded_test

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// A machine is a home folder with the firm's keys. It has the command's records, and the store of a program that uses the library.
type machine struct {
	*firm
	name, home string
	backups    []string // the first has only the keys
	memory     *memory
}

// A memory stands for one machine's records from one restore to the next. What "this machine has ordered" is what its memory has.
type memory struct {
	mu        sync.Mutex
	transfers []ledger.Hash // that its commands have posted, drafted or signed
}

func (m *memory) add(ids ...ledger.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.transfers = append(m.transfers, ids...)
}

func (m *memory) all() []ledger.Hash {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.transfers[:len(m.transfers):len(m.transfers)]
}

func (m *machine) backUp() {
	backup := must(os.MkdirTemp(m.dir, m.name+"-backup-"))
	require.NoError(m.t, os.CopyFS(backup, os.DirFS(m.home)))
	m.backups = append(m.backups, backup)
	m.log("%s is backed up in %s", m.name, filepath.Base(backup))
}

func (m *machine) restore(random *rand.Rand) {
	backup := pick(random, m.backups)
	require.NoError(m.t, os.RemoveAll(m.home))
	require.NoError(m.t, os.CopyFS(m.home, os.DirFS(backup)))
	m.memory = new(memory)
	m.log("%s is restored from %s", m.name, filepath.Base(backup))
}

// loseBooks deletes each book, or cuts it short. A book is only a cache, so the machine keeps its memory.
func (m *machine) loseBooks(random *rand.Rand) {
	kept := max(0, 2*random.Float64()-1)
	require.NoError(m.t, filepath.WalkDir(m.home, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || !strings.HasSuffix(path, ".book"):
			return err
		case kept == 0:
			return os.Remove(path)
		}
		return os.Truncate(path, int64(kept*float64(must(entry.Info()).Size())))
	}))
	m.log("%s keeps %.0f%% of its books", m.name, 100*kept)
}
