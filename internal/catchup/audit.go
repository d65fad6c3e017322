package catchup

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Where signers go on without some keepers, they audit the others: each asks each keeper for one run of a random block that the
// keeper claims, read from its bucket. That finds accidents, such as a rule that expires old objects. It does not find liars,
// who can borrow the run. A keeper that cannot read a run hands its segment to the repairer.
const (
	auditInterval = time.Minute
	auditLimit    = 20 * time.Second
	// maxAuditMisses in a row count as a wrong reply does.
	maxAuditMisses = 3
)

// A sample is a keeper's reply to an audit.
type sample struct {
	givenUp bool // its operator has given the block up, so it claims nothing of it
	header  ledger.Header
	run     transferRun // empty if the block is
}

// Code implements codec.Value.
func (a *sample) Code(c *codec.Codec) {
	if c.Bool(&a.givenUp); !a.givenUp {
		a.header.Code(c)
		a.run.Code(c)
	}
}

func (a *sample) answers(r request) bool {
	if a.givenUp {
		return true
	}
	runs := runsIn(&a.header)
	return a.header.Hash() == r.hash && (runs == 0 || a.run.check(&a.header, r.number%runs) == nil)
}

// serveAudit never reads the disk.
func (s *Syncer) serveAudit(ctx context.Context, from ledger.Key, r request) ([]byte, error) {
	if s.archive == nil || r.height == 0 || r.height > s.archive.Through() {
		return nil, nil
	}
	return s.archiveQueue.serve(ctx, from, func() ([]byte, int) {
		var a sample
		signed, err := s.archive.Signed(ctx, r.height)
		if err == nil {
			if a.header = signed.Header; a.header.Count > 0 {
				a.run.path, a.run.transfers, err = s.archive.TransferRun(ctx, r.height, r.hash, r.number%runsIn(&a.header))
			}
		}
		if hole := chain.HoleIn(err); hole != nil && hole.Cause == chain.GivenUp {
			a.givenUp = true
		} else if err != nil {
			return nil, 0
		}
		return codec.Encode(&a), ledger.TransferBytes(a.run.transfers) / 2
	})
}

// An audit is what a signer knows of one keeper's.
type audit struct {
	claimed uint64  // the keeper last said that its bucket has every block below this height
	owed    request // that it has failed, if misses is above 0; it is asked for nothing else until it gives this
	misses  int
}

// audits are those of the present keepers. They are not saved, so a restart forgives every keeper until its next failure.
type audits struct {
	mu sync.Mutex
	of map[ledger.Key]*audit
}

// noteClaims forgets all but these keepers, and reports which of them are failing.
func (all *audits) noteClaims(keepers []ledger.Key, claims []custody) (failing []bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	before := all.of
	all.of = map[ledger.Key]*audit{}
	for i, key := range keepers {
		a := before[key]
		if a == nil {
			a = new(audit)
		}
		if a.claimed = 0; claims[i].keepsAll {
			a.claimed = claims[i].archived
		}
		all.of[key], failing = a, append(failing, a.misses >= maxAuditMisses)
	}
	return failing
}

// auditKeepers begins at a random moment, so that signers that started together do not all ask together.
func (s *Syncer) auditKeepers(ctx context.Context) error {
	for pause := rand.N(auditInterval); wait.For(ctx, pause); pause = auditInterval {
		if s.chain.Tip().Settings.Copies() > 0 {
			s.auditOnce(ctx)
		}
	}
	return nil
}

func (s *Syncer) auditOnce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, auditLimit)
	defer cancel()
	var askers sync.WaitGroup
	defer askers.Wait()
	all := &s.hold.audits
	all.mu.Lock()
	defer all.mu.Unlock()
	for key, a := range all.of {
		before := *a
		askers.Go(func() {
			after := s.audit(ctx, key, before)
			all.mu.Lock()
			defer all.mu.Unlock()
			a.owed, a.misses = after.owed, after.misses
		})
	}
}

// audit puts one question to a keeper. One that claims nothing is away, or has just started, and counts for no block anyway.
func (s *Syncer) audit(ctx context.Context, keeper ledger.Key, a audit) audit {
	end := min(a.claimed, s.chain.Tip().Height+1)
	if a.claimed == 0 || a.misses == 0 && end <= 1 {
		return a
	}
	if a.misses == 0 {
		height := 1 + rand.N(end-1)
		hash, err := s.chain.HashAt(height)
		if err != nil { // a new disk fetches old hashes in the background
			return a
		}
		a.owed = request{kind: kindAudit, height: height, hash: hash, number: rand.Uint64()}
	}
	var given sample
	wasFailing := a.misses >= maxAuditMisses
	switch reply, err := s.call(ctx, keeper, a.owed); {
	case err != nil || len(reply) == 0:
		a.misses = min(a.misses+1, maxAuditMisses)
	case codec.Decode(reply, &given) != nil || !given.answers(a.owed):
		a.misses = maxAuditMisses
	default:
		a.misses = 0
	}
	if a.misses >= maxAuditMisses && !wasFailing {
		s.log.Warn("a keeper cannot give a block that it claims, and counts as no copy until it does", "keeper", keeper.Short(), "height", a.owed.height)
	}
	return a
}
