package node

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
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	maxKeptEvidence       = 4 * ledger.MaxSigners
	maxFalseMandates      = 64
	maxEvidenceStoreBytes = 4 << 20
	// evidenceRereads are made, a second apart, before a file that cannot be read counts as damaged.
	evidenceRereads = 60
)

// evidenceStore keeps proofs of lying. Peers repeat evidence for ever, so it is written in the
// background, and a damaged file is simply started again.
type evidenceStore struct {
	disk  vfs.FS
	dir   string
	dirty chan struct{}
	// unread says that the file could not be read at the start.
	unread bool

	mu sync.Mutex
	proofs
}

// proofs is what an evidenceStore saves.
type proofs struct {
	evidence []ledger.Evidence
	mandates []ledger.Mandate // that contradict their base blocks
}

func (k *proofs) Code(c *codec.Codec) {
	codec.List(c, &k.evidence, maxKeptEvidence)
	codec.List(c, &k.mandates, maxFalseMandates)
}

// path names the file, which holds a hash of the encoded proofs, and then the proofs.
func (s *evidenceStore) path() string { return s.disk.PathJoin(s.dir, "evidence") }

func openEvidenceStore(disk vfs.FS, dir string) *evidenceStore {
	s := &evidenceStore{disk: disk, dir: dir, dirty: make(chan struct{}, 1)}
	s.proofs, s.unread = s.read()
	return s
}

// read returns no proofs for a file that is missing or damaged.
func (s *evidenceStore) read() (saved proofs, failed bool) {
	file, err := s.disk.Open(s.path())
	if err != nil {
		return proofs{}, !errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	const sumBytes = len(ledger.Hash{})
	data, err := io.ReadAll(io.LimitReader(file, maxEvidenceStoreBytes))
	if err != nil || len(data) < sumBytes || ledger.Hash(data) != ledger.LeafHash(data[sumBytes:]) || codec.Decode(data[sumBytes:], &saved) != nil {
		return proofs{}, err != nil
	}
	return saved, false
}

// reread comes before the first write, since the disk may only have been away.
func (s *evidenceStore) reread(ctx context.Context) {
	for try := 0; s.unread && try < evidenceRereads && wait.For(ctx, time.Second); try++ {
		var saved proofs
		saved, s.unread = s.read()
		for _, e := range saved.evidence {
			s.keepEvidence(e)
		}
		for _, m := range saved.mandates {
			s.keepMandate(m)
		}
	}
}

func (s *evidenceStore) keepEvidence(e ledger.Evidence) {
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
func (s *evidenceStore) keepMandate(m ledger.Mandate) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mandates) == maxFalseMandates || slices.ContainsFunc(s.mandates, func(kept ledger.Mandate) bool { return kept.Turn == m.Turn }) {
		return false
	}
	s.mandates = append(s.mandates, m)
	s.touch()
	return true
}

func (s *evidenceStore) touch() {
	select {
	case s.dirty <- struct{}{}:
	default:
	}
}

func (s *evidenceStore) run(ctx context.Context) error {
	s.reread(ctx)
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-s.dirty:
		}
		if err := s.write(); err != nil {
			return fmt.Errorf("saving evidence: %w", err)
		}
	}
	return nil
}

func (s *evidenceStore) write() error {
	s.mu.Lock()
	data := codec.Encode(&s.proofs)
	s.mu.Unlock()
	sum := ledger.LeafHash(data)
	return durable.WriteFile(s.disk, s.path(), append(sum[:], data...))
}

// Evidence returns a proof against each author known to have equivocated.
func (n *Node) Evidence() []ledger.Evidence {
	n.evidence.mu.Lock()
	defer n.evidence.mu.Unlock()
	return slices.Clone(n.evidence.evidence)
}

// FalseMandates returns the mandates whose rankings contradict their base blocks. Each convicts
// all who signed it.
func (n *Node) FalseMandates() []ledger.Mandate {
	n.evidence.mu.Lock()
	defer n.evidence.mu.Unlock()
	return slices.Clone(n.evidence.mandates)
}
