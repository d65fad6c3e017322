package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// The files named legacy pay below rule version 4, where only the tables know which refs are paid.

const (
	// renewEvery is a sixth of the lease in the schema.
	renewEvery = 500 * time.Millisecond
	// leaseIsOver is the code of schema.sql for an account that some replica has seen under rule version 4.
	leaseIsOver = "QW002"
	// lookForRefsEvery is how often the holder of the lease asks whether the network has switched.
	lookForRefsEvery = 2 * time.Second
)

var errSwitched = errors.New("the network has switched to rule version 4")

// lookForRefs reports whether the network is known to have switched.
func (a *Account) lookForRefs(ctx context.Context) bool {
	if a.hasRefs.Load() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if settings, err := a.client.Settings(ctx); err == nil && settings.Has(ledger.RefTransfers) {
		a.hasRefs.Store(true)
	}
	return a.hasRefs.Load()
}

// A lease is one term in which a replica alone may write. Its first failed write ends it: that write may yet be committed, but not
// after the next claim. So the next wallet reads all that was ever signed.
type lease struct {
	*store
	onSaved func(records []client.Record, signing time.Duration)
	writing sync.Mutex
}

var (
	_ client.CheckpointStore = (*lease)(nil)
	_ client.OrderStore      = (*lease)(nil)
)

func (a *Account) withLease(ctx context.Context, work func(*lease) error) error {
	if a.hasRefs.Load() {
		return errSwitched
	}
	s := &lease{store: a.newStore(ctx), onSaved: func([]client.Record, time.Duration) {}}
	s.term = rand.Text()
	defer s.end(nil)
	if err := s.claim(); err != nil {
		return err
	}
	var keeping sync.WaitGroup
	defer keeping.Wait()
	keeping.Go(s.keep)
	err := work(s)
	if s.end(err); err != nil {
		return context.Cause(s.ctx)
	}
	return nil
}

func (s *lease) claim() error {
	for {
		var claimed bool
		var saved, decided, version int64
		var checkpoint *uint64
		const sql = "SELECT saved, decided, checkpoint, quillway_version() FROM quillway_claim_lease($1, $2)"
		err := s.account.query(s.ctx, sql, []any{s.term}, []any{&saved, &decided, &checkpoint, &version}, func() error {
			claimed = true
			s.saved.Store(saved)
			s.decided.Store(decided)
			s.checkpoint.Store(checkpoint)
			return nil
		})
		if hasCode(err, leaseIsOver) {
			s.account.hasRefs.Store(true)
			return errSwitched
		} else if claimed && version < schemaVersion {
			return errOtherSchema
		} else if err != nil || claimed {
			return unlessOtherSchema(err)
		}
		sleep(s.ctx, retryEvery)
	}
}

// keep gives the lease up as soon as the term ends, even if the wallet's signer hangs.
func (s *lease) keep() {
	for sleep(s.ctx, renewEvery) {
		_ = s.write(0, 0, "SELECT quillway_hold($1, $2, $3, $4, $5)") // a failure ends the term
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), time.Second)
	defer cancel()
	_ = s.account.exec(ctx, "SELECT quillway_release($1, $2)", s.term) // or else it runs out
}

// write runs a function that begins with quillway_hold, and that adds so much to the counts.
func (s *lease) write(saved, decided int, sql string, args ...any) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.account.exec(s.ctx, sql, append(s.inTerm(s.checkpoint.Load()), args...)...)
	if err != nil {
		s.end(err)
		return context.Cause(s.ctx)
	}
	s.saved.Add(int64(saved))
	s.decided.Add(int64(decided))
	return nil
}

func (s *lease) Save(records []client.Record) error {
	signedAt := time.Now()
	nonces, refs, transfers := make([]uint64, len(records)), make([]string, len(records)), make([][]byte, len(records))
	for i, r := range records {
		nonces[i], refs[i], transfers[i] = r.Transfer.SignedNonce(), r.Ref, r.Transfer
	}
	if err := s.write(len(records), 0, "SELECT quillway_save($1, $2, $3, $4, $5, $6, $7, $8)", nonces, asBytes(refs), transfers); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range records {
		if _, ok := s.known[r.Ref]; ok {
			s.known[r.Ref] = r.Transfer
		}
	}
	s.onSaved(records, signedAt.Sub(s.askedAt))
	return nil
}

// SetCheckpoint leaves it to the next write.
func (s *lease) SetCheckpoint(nonce uint64) { s.checkpoint.Store(&nonce) }
