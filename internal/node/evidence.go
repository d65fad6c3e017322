package node

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	maxKeptEvidence       = 4 * ledger.MaxSigners
	maxFalseMandates      = 64
	maxEvidenceStoreBytes = 4 << 20
)

// evidenceStore keeps proofs of lying. Peers repeat evidence for ever, so it is written in the
// background, and a damaged file is simply started again.
type evidenceStore struct {
	disk  vfs.FS
	dir   string
	dirty chan struct{}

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
	file, err := disk.Open(s.path())
	if err != nil {
		return s
	}
	defer file.Close()
	const sumBytes = len(ledger.Hash{})
	data, err := io.ReadAll(io.LimitReader(file, maxEvidenceStoreBytes))
	if err != nil || len(data) < sumBytes || ledger.Hash(data) != ledger.LeafHash(data[sumBytes:]) || codec.Decode(data[sumBytes:], &s.proofs) != nil {
		s.proofs = proofs{}
	}
	return s
}

func (s *evidenceStore) keepEvidence(e ledger.Evidence) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.evidence = append(s.evidence, e) // the rules bound these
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
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.dirty:
		}
		if err := s.write(); err != nil {
			return fmt.Errorf("saving evidence: %w", err)
		}
	}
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
