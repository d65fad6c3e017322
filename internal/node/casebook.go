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
	maxKeptEvidence  = 4 * ledger.MaxSigners
	maxFalseMandates = 64
	maxCasebookBytes = 4 << 20
)

// casebook keeps proofs of lying. Peers repeat evidence for ever, so it is written in the
// background, and a damaged file is simply started again.
type casebook struct {
	disk  vfs.FS
	dir   string
	dirty chan struct{}

	mu sync.Mutex
	cases
}

type cases struct {
	evidence []ledger.Evidence
	mandates []ledger.Mandate // that contradict their base blocks
}

func (k *cases) Code(c *codec.Codec) {
	codec.List(c, &k.evidence, maxKeptEvidence)
	codec.List(c, &k.mandates, maxFalseMandates)
}

// The file is a hash of the cases, and then the cases.
func (b *casebook) path() string { return b.disk.PathJoin(b.dir, "evidence") }

func openCasebook(disk vfs.FS, dir string) *casebook {
	b := &casebook{disk: disk, dir: dir, dirty: make(chan struct{}, 1)}
	file, err := disk.Open(b.path())
	if err != nil {
		return b
	}
	defer file.Close()
	const sumBytes = len(ledger.Hash{})
	data, err := io.ReadAll(io.LimitReader(file, maxCasebookBytes))
	if err != nil || len(data) < sumBytes || ledger.Hash(data) != ledger.LeafHash(data[sumBytes:]) || codec.Decode(data[sumBytes:], &b.cases) != nil {
		b.cases = cases{}
	}
	return b
}

func (b *casebook) keepEvidence(e ledger.Evidence) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.evidence = append(b.evidence, e) // the rules bound these
	b.touch()
}

// keepMandate reports whether the mandate is news.
func (b *casebook) keepMandate(m ledger.Mandate) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.mandates) == maxFalseMandates || slices.ContainsFunc(b.mandates, func(kept ledger.Mandate) bool { return kept.Turn == m.Turn }) {
		return false
	}
	b.mandates = append(b.mandates, m)
	b.touch()
	return true
}

func (b *casebook) touch() {
	select {
	case b.dirty <- struct{}{}:
	default:
	}
}

func (b *casebook) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-b.dirty:
		}
		if err := b.write(); err != nil {
			return fmt.Errorf("saving evidence: %w", err)
		}
	}
}

func (b *casebook) write() error {
	b.mu.Lock()
	data := codec.Encode(&b.cases)
	b.mu.Unlock()
	sum := ledger.LeafHash(data)
	return durable.WriteFile(b.disk, b.path(), append(sum[:], data...))
}

// Evidence returns a proof against each author known to have equivocated.
func (n *Node) Evidence() []ledger.Evidence {
	n.cases.mu.Lock()
	defer n.cases.mu.Unlock()
	return slices.Clone(n.cases.evidence)
}

// FalseMandates returns the mandates whose rankings contradict their base blocks. Each convicts
// all who signed it.
func (n *Node) FalseMandates() []ledger.Mandate {
	n.cases.mu.Lock()
	defer n.cases.mu.Unlock()
	return slices.Clone(n.cases.mandates)
}
