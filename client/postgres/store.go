package postgres

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const undefinedFunction = "42883"

var errOtherSchema = errors.New("the database no longer has this release's tables, as after a restore from an older backup; open the account again")

// unlessOtherSchema explains the failure of a statement whose function a restore has taken away.
func unlessOtherSchema(err error) error {
	if hasCode(err, undefinedFunction) && !errors.As(err, new(*creditError)) {
		return errOtherSchema
	}
	return err
}

// WithStore gives work the wallet's store. Pay does this itself; call it to cancel an order or to reconcile. The context ends if
// the store fails. Below rule version 4 it first waits for the account's lease, so no replica may run Pay meanwhile.
func (a *Account) WithStore(ctx context.Context, work func(context.Context, client.Store) error) error {
	a.lookForRefs(ctx)
	if err := a.withLease(ctx, func(s *lease) error { return work(s.ctx, s) }); !errors.Is(err, errSwitched) {
		return err
	}
	return a.withSharedStore(ctx, func(s sharedStore) error { return work(s.ctx, lentStore{s}) })
}

// A store reads what the account has signed below rule version 4. It lasts for one term, in which nobody else adds to that.
type store struct {
	account *Account
	ctx     context.Context
	end     context.CancelCauseFunc
	term    string

	// Every statement names these counts, so that a server which lacks one of the term's writes refuses it.
	saved, decided atomic.Int64
	checkpoint     atomic.Pointer[uint64]

	mu sync.Mutex
	// known has the refs that are being paid, and their transfers or nil. Nobody else writes in this term, so it stays true.
	known map[string]ledger.Transfer
	// askedAt is when the wallet last looked a ref up, which it does just before it signs.
	askedAt time.Time
}

func (a *Account) newStore(ctx context.Context) *store {
	s := &store{account: a, known: map[string]ledger.Transfer{}}
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s
}

// fail ends the term, unless the error is nil.
func (s *store) fail(err error) error {
	if err != nil {
		s.end(err)
	}
	return err
}

// A sharedStore is the wallet's store under rule version 4. All replicas have one term, and write only to the book.
type sharedStore struct{ *store }

var (
	_ client.BookStore       = sharedStore{}
	_ client.CheckpointStore = sharedStore{}
	_ client.OrderStore      = sharedStore{}
)

func (s sharedStore) Book() client.Book { return book(s) }

func (sharedStore) Save([]client.Record) error {
	return errors.New("nothing is saved under rule version 4")
}

func (sharedStore) SetCheckpoint(uint64) {}

// A lentStore is for a wallet that may be given any ref, and not only the queue's.
type lentStore struct{ sharedStore }

func (s lentStore) Find(ref string) (ledger.Transfer, error) {
	if t, err := s.sharedStore.Find(ref); t != nil || err != nil {
		return t, err
	}
	return nil, s.account.exec(s.ctx, "SELECT quillway_check_undecided($1, $2)", []byte(ref))
}

// ByRef is for Publish. It has no way to fail, so a failure ends the term, and with it whatever the wallet reads next.
func (s lentStore) ByRef() map[string]ledger.Transfer {
	const sql = "SELECT name AS ref, transfer FROM quillway_transfers, unnest(ARRAY[ref, alias]) AS name " +
		"WHERE account = (SELECT quillway_in_term($1, $2, $3, $4)) AND name IS NOT NULL"
	found, err := s.readByRef(sql)
	_ = s.fail(err)
	return found
}

// RejectedRefs is for Publish. An order that was refused below rule version 4 is only a row.
func (s lentStore) RejectedRefs() (refs []string, _ error) {
	const sql = "SELECT name AS ref FROM quillway_orders, unnest(ARRAY[ref, alias]) AS name " +
		"WHERE account = (SELECT quillway_in_term($1, $2, $3, $4)) AND name IS NOT NULL AND status = 'rejected' AND origin <> 'refs'"
	var ref []byte
	err := s.account.query(s.ctx, sql, s.inTerm(), []any{&ref}, func() error {
		refs = append(refs, string(ref))
		return nil
	})
	return refs, err
}

func (a *Account) withSharedStore(ctx context.Context, work func(sharedStore) error) error {
	s := a.newStore(ctx)
	defer s.end(nil)
	var saved, version int64
	var checkpoint *uint64
	const sql = "SELECT term, saved, checkpoint, quillway_version() FROM quillway_share_term($1)"
	if err := a.query(ctx, sql, nil, []any{&s.term, &saved, &checkpoint, &version}, nil); err != nil {
		return unlessOtherSchema(err)
	} else if version < schemaVersion {
		return errOtherSchema
	}
	s.saved.Store(saved)
	s.checkpoint.Store(checkpoint)
	if s.fail(work(sharedStore{s})) != nil {
		return context.Cause(s.ctx)
	}
	return nil
}

// inTerm puts the parameters of quillway_in_term before others.
func (s *store) inTerm(args ...any) []any {
	return append([]any{s.term, s.saved.Load(), s.decided.Load()}, args...)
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
	return s.readByRef("SELECT * FROM quillway_find_transfers($1, $2, $3, $4, $5)", asBytes(refs))
}

func (s *store) readByRef(sql string, args ...any) (map[string]ledger.Transfer, error) {
	var ref, data []byte
	found := map[string]ledger.Transfer{}
	return found, s.account.query(s.ctx, sql, s.inTerm(args...), []any{&ref, &data}, func() (err error) {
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
