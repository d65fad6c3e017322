// Package evidence keeps the proofs of lying that a node has seen.
//
// The file `evidence` is `SHA-256(0x00 | body)` and then the body: a list of evidence, and a list of the mandates that
// contradict their base blocks. One that is damaged or cannot be read is renamed to `evidence.N.unread` before the next is
// written, with `N` counting from 1. The node tries those files at each start, and every 10 s while one fails. It adds
// whatever proofs they give.
package evidence

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	maxKeptEvidence  = 4 * ledger.MaxSigners
	maxFalseMandates = 64
	maxFileBytes     = 4 << 20
	// rereadPeriod is the time between tries of a file that could not be read.
	rereadPeriod = 10 * time.Second
)

// Store keeps proofs of lying. Peers repeat evidence for ever, so it is written in the
// background. A file that cannot be read whole is set aside and never written over, since the failure may pass.
type Store struct {
	disk  vfs.FS
	dir   string
	dirty chan struct{}
	// unread says that the file at path could not be read, and failing says so of that or one that was set aside.
	unread, failing bool

	mu sync.Mutex
	proofs
}

// proofs is what a Store saves.
type proofs struct {
	evidence []ledger.Evidence
	mandates []ledger.Mandate // that contradict their base blocks
}

func (k *proofs) Code(c *codec.Codec) {
	codec.List(c, &k.evidence, maxKeptEvidence)
	codec.List(c, &k.mandates, maxFalseMandates)
}

// path names the file, which holds a hash of the encoded proofs, and then the proofs.
func (s *Store) path() string { return s.disk.PathJoin(s.dir, "evidence") }

// asidePath names a file that was set aside. Serials count from 1.
func (s *Store) asidePath(serial int) string {
	return fmt.Sprintf("%s.%d.unread", s.path(), serial)
}

// Open loads what was saved in a folder.
func Open(disk vfs.FS, dir string) *Store {
	s := &Store{disk: disk, dir: dir}
	s.proofs, s.unread = s.read(s.path())
	s.load()
	s.dirty = make(chan struct{}, 1) // only now, since what was loaded needs no write
	return s
}

// load adds the proofs of the files that were set aside, and of the present one if it is still unread.
func (s *Store) load() {
	s.unread = s.unread && s.add(s.path())
	count, err := s.countAside()
	s.failing = s.unread || err != nil
	for serial := 1; serial <= count; serial++ {
		s.failing = s.add(s.asidePath(serial)) || s.failing
	}
}

func (s *Store) countAside() (count int, err error) {
	for ; ; count++ {
		if _, err := s.disk.Stat(s.asidePath(count + 1)); errors.Is(err, fs.ErrNotExist) {
			return count, nil
		} else if err != nil {
			return count, err
		}
	}
}

// read returns no proofs, and no failure, for a file that is missing.
func (s *Store) read(path string) (saved proofs, failed bool) {
	file, err := s.disk.Open(path)
	if err != nil {
		return proofs{}, !errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	const sumBytes = len(ledger.Hash{})
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	if err != nil || len(data) < sumBytes || ledger.Hash(data) != ledger.LeafHash(data[sumBytes:]) || codec.Decode(data[sumBytes:], &saved) != nil {
		return proofs{}, true
	}
	return saved, false
}

func (s *Store) add(path string) (failed bool) {
	saved, failed := s.read(path)
	for _, e := range saved.evidence {
		s.Keep(e)
	}
	for _, m := range saved.mandates {
		s.keepMandate(m)
	}
	return failed
}

// Keep stores a proof that an author equivocated.
func (s *Store) Keep(e ledger.Evidence) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The rules bound these and repeat none, unless they started without the file.
	repeats := func(kept ledger.Evidence) bool {
		return kept.Author == e.Author && kept.Statement.Kind == e.Statement.Kind
	}
	if len(s.evidence) == maxKeptEvidence || slices.ContainsFunc(s.evidence, repeats) {
		return
	}
	s.evidence = append(s.evidence, e)
	s.touch()
}

// keepMandate stores a false mandate, and reports whether it is new.
func (s *Store) keepMandate(m ledger.Mandate) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mandates) == maxFalseMandates || slices.ContainsFunc(s.mandates, func(kept ledger.Mandate) bool { return kept.Turn == m.Turn }) {
		return false
	}
	s.mandates = append(s.mandates, m)
	s.touch()
	return true
}

func (s *Store) touch() {
	select {
	case s.dirty <- struct{}{}:
	default:
	}
}

// Run saves new proofs until ctx ends, or a write fails.
func (s *Store) Run(ctx context.Context) error {
	for {
		var reread <-chan time.Time
		if s.failing {
			reread = time.After(rereadPeriod)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-reread:
			s.load()
		case <-s.dirty:
			if err := s.write(); err != nil {
				return fmt.Errorf("saving evidence: %w", err)
			}
		}
	}
}

func (s *Store) write() error {
	if s.unread {
		count, err := s.countAside()
		if err == nil {
			err = s.disk.Rename(s.path(), s.asidePath(count+1))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.unread = false
	}
	s.mu.Lock()
	data := codec.Encode(&s.proofs)
	s.mu.Unlock()
	sum := ledger.LeafHash(data)
	return durable.WriteFile(s.disk, s.path(), append(sum[:], data...))
}

// Evidence returns a proof against each author known to have equivocated.
func (s *Store) Evidence() []ledger.Evidence {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.evidence)
}

// FalseMandates returns the mandates whose rankings contradict their base blocks. Each convicts
// all who signed it.
func (s *Store) FalseMandates() []ledger.Mandate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.mandates)
}
