package postgres

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// renewEvery is a sixth of the lease in the schema.
const renewEvery = 500 * time.Millisecond

// WithStore waits for the account's lease, and gives work the wallet's store. Pay does this itself; call it to cancel a
// transfer or to reconcile, while no replica runs Pay. The context ends if the lease is lost, and the store then fails.
func (a *Account) WithStore(ctx context.Context, work func(context.Context, client.Store) error) error {
	return a.withLease(ctx, func(s *store) error { return work(s.ctx, s) })
}

// A store is one term of the lease. Its first failed write ends it: that write may yet be committed, but not after the next claim.
// So the next wallet reads all that was ever signed.
type store struct {
	account *Account
	ctx     context.Context
	end     context.CancelCauseFunc
	term    string

	writing    sync.Mutex
	saved      int64
	checkpoint atomic.Pointer[uint64]

	mu sync.Mutex
	// known has the refs that are being paid, and their transfers or nil. Nobody else writes in this term, so it stays true.
	known map[string]ledger.Transfer
}

var _ client.CheckpointStore = (*store)(nil)

func (a *Account) withLease(ctx context.Context, work func(*store) error) error {
	s := &store{account: a, term: rand.Text(), known: map[string]ledger.Transfer{}}
	s.ctx, s.end = context.WithCancelCause(ctx)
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

func (s *store) claim() error {
	for {
		var claimed bool
		var checkpoint *uint64
		err := s.account.query(s.ctx, "SELECT * FROM quillway_claim($1, $2)", []any{s.term}, []any{&s.saved, &checkpoint}, func() error {
			claimed = true
			return nil
		})
		if s.checkpoint.Store(checkpoint); err != nil {
			return err
		} else if claimed {
			return s.account.awaitStandby(s.ctx) // this term will send what earlier ones saved
		}
		sleep(s.ctx, retryEvery)
	}
}

// keep gives the lease up as soon as the term ends, even if the wallet's signer hangs.
func (s *store) keep() {
	for sleep(s.ctx, renewEvery) {
		_ = s.write(0, "SELECT quillway_hold($1, $2, $3, $4)") // a failure ends the term
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), time.Second)
	defer cancel()
	_ = s.account.exec(ctx, "SELECT quillway_release($1, $2)", s.term) // or else it runs out
}

// write runs a function that begins with quillway_hold, and that saves so many transfers.
func (s *store) write(transfers int, sql string, args ...any) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.account.exec(s.ctx, sql, append([]any{s.term, s.saved, s.checkpoint.Load()}, args...)...)
	if err == nil && transfers > 0 {
		err = s.account.awaitStandby(s.ctx)
	}
	if err != nil {
		s.end(err)
		return context.Cause(s.ctx)
	}
	s.saved += int64(transfers)
	return nil
}

func (s *store) Save(records []client.Record) error {
	nonces, refs, transfers := make([]uint64, len(records)), make([]string, len(records)), make([][]byte, len(records))
	for i, r := range records {
		nonces[i], refs[i], transfers[i] = r.Transfer.Nonce(), r.Ref, r.Transfer
	}
	if err := s.write(len(records), "SELECT quillway_save($1, $2, $3, $4, $5, $6, $7)", nonces, refs, transfers); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range records {
		if _, ok := s.known[r.Ref]; ok {
			s.known[r.Ref] = r.Transfer
		}
	}
	return nil
}

func (s *store) Find(ref string) (ledger.Transfer, error) {
	s.mu.Lock()
	t, ok := s.known[ref]
	s.mu.Unlock()
	if ok {
		return t, nil
	}
	found, err := s.findAll([]string{ref})
	return found[ref], err
}

func (s *store) findAll(refs []string) (map[string]ledger.Transfer, error) {
	var ref string
	var data []byte
	found := map[string]ledger.Transfer{}
	return found, s.account.query(s.ctx, "SELECT * FROM quillway_find_transfers($1, $2)", []any{refs}, []any{&ref, &data}, func() (err error) {
		found[ref], err = ledger.ParseTransfer(data)
		return err
	})
}

// remember reads many refs at once, since a wallet asks for one at a time. For a ref that has a transfer, the wallet also asks
// for the one under which Reconcile would have saved another. It returns a function that forgets them all.
func (s *store) remember(refs []string) (forget func(), _ error) {
	found, err := s.findAll(refs)
	if err != nil {
		return nil, err
	}
	var others []string
	for _, t := range found {
		others = append(others, "instead of "+t.ID(s.account.client.Genesis().ChainID()).String())
	}
	if refs = append(refs, others...); others != nil {
		if found, err = s.findAll(refs); err != nil {
			return nil, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ref := range refs {
		s.known[ref] = found[ref]
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, ref := range refs {
			delete(s.known, ref)
		}
	}, nil
}

func (s *store) Since(nonce uint64) (transfers []ledger.Transfer, _ error) {
	var data []byte
	const sql = "SELECT transfer FROM quillway_transfers WHERE account = $1 AND nonce >= $2 ORDER BY position"
	err := s.account.query(s.ctx, sql, []any{nonce}, []any{&data}, func() error {
		t, err := ledger.ParseTransfer(data)
		transfers = append(transfers, t)
		return err
	})
	if err != nil {
		return nil, err
	}
	return transfers, nil
}

func (s *store) Checkpoint() (nonce uint64, ok bool) {
	if checkpoint := s.checkpoint.Load(); checkpoint != nil {
		return *checkpoint, true
	}
	return 0, false
}

// SetCheckpoint leaves it to the next write.
func (s *store) SetCheckpoint(nonce uint64) { s.checkpoint.Store(&nonce) }
