package pool

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// Accounts are read before the lock is taken, so this has real goroutines race: wallets that spend what they were
// just paid, send twins and let transfers expire; a producer that drafts ahead and abandons drafts; and late news of blocks.
func TestNothingIsLostOrLeftWaitingWhenWalletsAndBlocksRace(t *testing.T) {
	const wallets, batchesEach = 4, 150
	l := newLedger(t, genesis)
	defer l.Close()
	l.settings.Load().Reserve = rand.Uint64N(3)
	config := Config{Genesis: genesis, Ledger: l, Network: nowhere{}}
	pool, outbox := NewPool(config), NewOutbox(config)

	var paying, following sync.WaitGroup
	var accepted [wallets][]ledger.Transfer
	paid := make(chan struct{}, 1)
	for wallet := range accepted {
		paying.Go(func() {
			for range batchesEach {
				batch := make([]ledger.Transfer, 1+rand.N(8))
				for i := range batch {
					from := key(rand.N(2 * funded))
					account, height := l.Account(from)
					amount, until := []uint64{1, 2, account.Balance/2 + 1, account.Balance*9/10 + 1}, []uint64{0, 0, height + 2, height + 9}
					batch[i] = unsigned(from, key(rand.N(2*funded)), amount[rand.N(4)], account.Nonce+rand.Uint64N(4), until[rand.N(4)])
				}
				for i, err := range outbox.add(batch, make([]Client, len(batch))) {
					if err == nil {
						accepted[wallet] = append(accepted[wallet], batch[i])
					}
				}
				pool.add(ledger.Key{'g', byte(wallet % 2)}, rand.N(2) == 0, batch)
				paid <- struct{}{}
			}
		})
	}
	following.Go(func() { paying.Wait(); close(paid) })
	news := make(chan *ledger.Block, 2)
	following.Go(func() {
		for block := range news {
			pool.Committed(block)
			runtime.Gosched()
			outbox.Committed(block)
		}
	})
	draft, taken := l.Draft(), []ledger.Transfer(nil)
	for range paid {
		taken = append(taken, take(pool, draft, rand.N(6))...)
		switch rand.N(8) {
		case 0:
			pool.Rewind()
			draft, taken = l.Draft(), nil
		case 1, 2, 3:
			_, err := draft.Finish(ledger.Key{})
			require.NoError(t, err)
			draft = draft.Next(draft.Settings())
			ahead := take(pool, draft, rand.N(6))
			news <- l.commit(t, taken...)
			taken = ahead
		}
	}
	close(news)
	following.Wait()

	take(pool, draft, ample)
	for s := range pool.pending.senders.all {
		for _, e := range s.all() {
			if checkPrice(l, new(accounts.RulesOf(genesis, draft.Settings())), e.transfer(), false) == nil { // or it waits until the block that opens its receiver is signed
				require.Error(t, draft.Apply(e.transfer()), "it was left out")
			}
		}
	}
	for _, set := range []*pendingSet{pool.pending, outbox.pending} {
		checkPendingSet(t, set)
		checkRuns(t, set)
	}
	missing := map[string]bool{}
	for _, transfers := range accepted {
		for _, transfer := range transfers {
			account, height := l.Account(transfer.From())
			if transfer.SignedNonce() < account.Nonce || transfer.ExpiredAt(height+1) {
				require.Nil(t, outbox.pending.find(transfer), "it is decided")
			} else if outbox.pending.find(transfer) == nil {
				missing[string(transfer)] = true
			}
		}
	}
	require.LessOrEqual(t, uint64(len(missing)), outbox.pending.left[fateEvicted], "only a fifth twin may push one out")
	require.Greater(t, outbox.pending.left[fateConfirmed], uint64(10))
}
