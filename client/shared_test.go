package client_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// A paperStore is a SharedStore in memory. test/postgres has the tests on a real database.
type paperStore struct {
	client.Store // nil, since a wallet must use only the shared methods
	held         chan struct{}
	mu           sync.Mutex
	records      []client.Record
	read         int // transfers that Lock has returned
}

type paperLock struct{ *paperStore }

func (r *rig) replicas(gateways ...*clienttest.Gateway) (wallets []*client.Wallet, store *paperStore) {
	store = &paperStore{held: make(chan struct{}, 1)}
	for _, g := range gateways {
		wallets = append(wallets, r.connect(g).NewWallet(ledger.DevKey(0), store))
	}
	return wallets, store
}

func (s *paperStore) FindAll(_ context.Context, refs []string) (map[string]ledger.Transfer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := map[string]ledger.Transfer{}
	for _, record := range s.records {
		if slices.Contains(refs, record.Ref) {
			found[record.Ref] = record.Transfer
		}
	}
	return found, nil
}

func (s *paperStore) Lock(ctx context.Context, nonce uint64, last ledger.Transfer) (_ client.Lock, saved []ledger.Transfer, _ error) {
	select {
	case s.held <- struct{}{}:
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	seen := slices.IndexFunc(s.records, func(r client.Record) bool { return bytes.Equal(r.Transfer, last) })
	for _, record := range s.records[seen+1:] {
		if record.Transfer.Nonce() >= nonce {
			saved = append(saved, record.Transfer)
		}
	}
	s.read += len(saved)
	return paperLock{s}, saved, nil
}

func (l paperLock) FindAll(refs []string) (map[string]ledger.Transfer, error) {
	return l.paperStore.FindAll(context.Background(), refs)
}

func (l paperLock) Save(records []client.Record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records = append(l.records, records...)
	return nil
}

func (paperLock) Renew() error { return nil }
func (l paperLock) Unlock()    { <-l.held }

func TestReplicasPayEachOrderOnceAndEqualOrdersEach(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallets, _ := r.replicas(r.honest, r.honest, r.honest)
		var all sync.WaitGroup
		for i, wallet := range wallets {
			for _, ref := range []string{"given to all", fmt.Sprint("given to ", i)} {
				all.Go(func() {
					outcome, err := wallet.Send(r.minute(), order(ref, 500), client.Options{})
					assert.NoError(r, err)
					assert.True(r, outcome.Paid(), outcome.Reason)
				})
			}
		}
		all.Wait()
		require.EqualValues(r, 4*500, r.received())
	})
}

func TestReplicasDoNotSpendTheSameMoney(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallets, _ := r.replicas(r.Gateway(losingPosts), r.honest)
		require.NoError(r, wallets[1].Prepare(r.minute()))
		must(wallets[0].Send(r.within(time.Second), order("a", clienttest.Opening-10), client.Options{}))
		r.refuses(wallets[1], client.ErrInsufficientFunds.Error(), order("b", 11))
	})
}

func TestReplicasLoseNoTimeToATransferThatWasSavedAndNeverSent(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallets, _ := r.replicas(r.Gateway(losingPosts), r.honest)
		r.pays(wallets[1], order("a", 1))
		require.Equal(r, client.Pending, must(wallets[0].Send(r.within(time.Second), order("b", 10), client.Options{})).Status)
		began := time.Now()
		r.pays(wallets[1], order("c", 100))
		require.Less(r, time.Since(began), 3*time.Second, "it waited until its patience ran out")
		require.EqualValues(r, 111, r.received())
	})
}

func TestAReplicaSendsEachTransferOfOthersOnceAndNoneThatIsLongConfirmed(t *testing.T) {
	onPaper(t, func(r *rig) {
		own := r.Gateway(nil)
		wallets, _ := r.replicas(r.Gateway(losingPosts), r.honest, own)
		require.NoError(r, wallets[2].Prepare(r.minute()))
		r.pays(wallets[1], order("old", 1))
		time.Sleep(10 * time.Second)
		must(wallets[0].Send(r.within(time.Second), order("unsent", 2), client.Options{}))
		r.pays(wallets[2], order("a", 3))
		r.pays(wallets[2], order("b", 4))
		var amounts []uint64
		for _, post := range posts(own) {
			for _, t := range carried(post) {
				amounts = append(amounts, t.Amount())
			}
		}
		require.ElementsMatch(r, []uint64{2, 3, 4}, amounts)
	})
}

func TestAReplicaReadsEachTransferOfOthersOnceAndNoneOfItsOwn(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallets, store := r.replicas(r.Gateway(losingPosts), r.honest)
		must(wallets[0].Send(r.within(time.Second), order("unsent", 1), client.Options{}))
		r.refuses(wallets[1], client.ErrInsufficientFunds.Error(), order("too much", clienttest.Opening))
		r.pays(wallets[1], order("a", 2))
		r.pays(wallets[1], order("b", 3))
		require.Equal(r, 1, store.read)
	})
}

func TestAStoreThatHangsKeepsNoCallerPastItsDeadline(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallets, store := r.replicas(r.honest)
		store.held <- struct{}{}
		var patient sync.WaitGroup
		patient.Go(func() { assert.True(r, must(wallets[0].Send(r.minute(), five, client.Options{})).Paid()) })
		synctest.Wait()
		began := time.Now()
		_, err := wallets[0].Send(r.within(time.Second), five, client.Options{})
		require.ErrorIs(r, err, context.DeadlineExceeded)
		require.Equal(r, time.Second, time.Since(began))
		<-store.held
		patient.Wait()
	})
}
