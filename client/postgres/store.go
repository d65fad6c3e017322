package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// renewEvery is a sixth of the lease in the schema.
	renewEvery        = 500 * time.Millisecond
	undefinedFunction = "42883"
)

var errOtherSchema = errors.New("the database no longer has this release's tables, as after a restore from an older backup; open the account again")

// unlessOtherSchema explains the failure of a statement whose function a restore has taken away.
func unlessOtherSchema(err error) error {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == undefinedFunction && !errors.As(err, new(*creditError)) {
		return errOtherSchema
	}
	return err
}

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
	onSaved func(records []client.Record, signing time.Duration)

	writing sync.Mutex
	// Every statement names these counts, so that a server which lacks one of the term's writes refuses it.
	saved, decided atomic.Int64
	checkpoint     atomic.Pointer[uint64]

	mu sync.Mutex
	// known has the refs that are being paid, and their transfers or nil. Nobody else writes in this term, so it stays true.
	known map[string]ledger.Transfer
	// askedAt is when the wallet last looked a ref up, which it does just before it signs.
	askedAt time.Time
}

var (
	_ client.CheckpointStore = (*store)(nil)
	_ client.OrderStore      = (*store)(nil)
)

func (a *Account) withLease(ctx context.Context, work func(*store) error) error {
	s := &store{account: a, term: rand.Text(), onSaved: func([]client.Record, time.Duration) {}, known: map[string]ledger.Transfer{}}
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
		if claimed && version < schemaVersion {
			return errOtherSchema
		} else if err != nil || claimed {
			return unlessOtherSchema(err)
		}
		sleep(s.ctx, retryEvery)
	}
}

// keep gives the lease up as soon as the term ends, even if the wallet's signer hangs.
func (s *store) keep() {
	for sleep(s.ctx, renewEvery) {
		_ = s.write(0, 0, "SELECT quillway_hold($1, $2, $3, $4, $5)") // a failure ends the term
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), time.Second)
	defer cancel()
	_ = s.account.exec(ctx, "SELECT quillway_release($1, $2)", s.term) // or else it runs out
}

// inTerm puts the parameters of quillway_in_term before others.
func (s *store) inTerm(args ...any) []any {
	return append([]any{s.term, s.saved.Load(), s.decided.Load()}, args...)
}

// write runs a function that begins with quillway_hold, and that adds so much to the counts.
func (s *store) write(saved, decided int, sql string, args ...any) error {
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

func (s *store) Save(records []client.Record) error {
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

func (s *store) Find(ref string) (ledger.Transfer, error) {
	s.mu.Lock()
	t, ok := s.known[ref]
	s.askedAt = time.Now()
	s.mu.Unlock()
	if ok {
		return t, nil
	}
	found, err := s.findAll([]string{ref})
	return found[ref], err
}

func (s *store) findAll(refs []string) (map[string]ledger.Transfer, error) {
	var ref, data []byte
	found := map[string]ledger.Transfer{}
	return found, s.account.query(s.ctx, "SELECT * FROM quillway_find_transfers($1, $2, $3, $4, $5)", s.inTerm(asBytes(refs)), []any{&ref, &data}, func() (err error) {
		found[string(ref)], err = ledger.ParseTransfer(data)
		return err
	})
}

// remember reads many refs at once, since a wallet asks for one at a time. For a ref that has a transfer, the wallet also asks
// for the one under which Reconcile would have saved another. It parts the payments by whether they have a transfer.
func (s *store) remember(payments []client.Payment) (signed, fresh []client.Payment, forget func(), _ error) {
	var refs []string
	for _, p := range payments {
		refs = append(refs, p.Ref)
	}
	found, err := s.findAll(refs)
	if err != nil {
		return nil, nil, nil, err
	}
	for _, p := range payments {
		if found[p.Ref] != nil {
			signed = append(signed, p)
		} else {
			fresh = append(fresh, p)
		}
	}
	var others []string
	for _, t := range found {
		others = append(others, "instead of "+t.ID(s.account.client.Genesis().ChainID()).String())
	}
	if refs = append(refs, others...); others != nil {
		if found, err = s.findAll(refs); err != nil {
			return nil, nil, nil, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ref := range refs {
		s.known[ref] = found[ref]
	}
	return signed, fresh, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, ref := range refs {
			delete(s.known, ref)
		}
	}, nil
}

func (s *store) Since(nonce uint64) (transfers []ledger.Transfer, _ error) {
	var data []byte
	err := s.account.query(s.ctx, "SELECT * FROM quillway_transfers_since($1, $2, $3, $4, $5)", s.inTerm(nonce), []any{&data}, func() error {
		t, err := ledger.ParseTransfer(data)
		transfers = append(transfers, t)
		return err
	})
	if err != nil {
		return nil, err
	}
	return transfers, nil
}

func (s *store) Unsigned() (orders []client.Payment, _ error) {
	err := s.account.readOrders(s.ctx, "quillway_unsigned($1, $2, $3, $4)", s.inTerm(), func(o placedOrder) { orders = append(orders, o.payment()) })
	return orders, err
}

func (s *store) Checkpoint() (nonce uint64, ok bool) {
	if checkpoint := s.checkpoint.Load(); checkpoint != nil {
		return *checkpoint, true
	}
	return 0, false
}

// SetCheckpoint leaves it to the next write.
func (s *store) SetCheckpoint(nonce uint64) { s.checkpoint.Store(&nonce) }
