package notify

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func TestNoFreezeOrUnfreezeOvertakesAnother(t *testing.T) {
	for name, refused := range map[string]client.ActivityType{"freeze": client.AccountFrozen, "unfreeze": client.AccountUnfrozen} {
		t.Run("a refused "+name, func(t *testing.T) {
			f := newFirm(t)
			f.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
				list[0].Code, list[0].Freezer = "USD", dev(0)
				return list
			})
			var heights, heard []uint64
			set := func(kinds ...ledger.TransferKind) {
				for _, kind := range kinds {
					heights = append(heights, f.Seal(ledger.Payment{Kind: kind, To: dev(1), Nonce: f.nonce}.Sign(f.Genesis.ChainID(), ledger.DevKey(0))))
					f.nonce++
				}
			}
			var isMended atomic.Bool
			f.play(answering(http.StatusBadRequest, func(_ *http.Request, p payload) bool {
				f.mu.Lock()
				defer f.mu.Unlock()
				refuses := p.Type == refused && !isMended.Load()
				if !refuses && p.Type != client.PaymentReceived && !slices.Contains(heard, p.Data.Height) {
					heard = append(heard, p.Data.Height)
				}
				return refuses
			}))
			isPaid := func(amount uint64) func() bool {
				return func() bool { return slices.Contains(f.taken["ana"], amount) }
			}
			set(ledger.Freeze, ledger.Unfreeze, ledger.Freeze)
			f.pay([]uint64{1}, 1)
			stop := f.start()
			f.await(isPaid(1))
			f.cutPower(stop)
			set(ledger.Unfreeze, ledger.Freeze)
			f.pay([]uint64{1}, 2)
			f.start()
			f.await(isPaid(2))
			isMended.Store(true)
			set(ledger.Unfreeze)
			f.await(func() bool { return len(heard) == len(heights) })
			f.mu.Lock()
			defer f.mu.Unlock()
			require.Equal(t, heights, heard)
		})
	}
}

func TestNoUnfreezeIsTriedAheadOfAFreezeThatWaitsBehindARefusedPayment(t *testing.T) {
	f := newFirm(t)
	f.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Code, list[0].Freezer = "USD", dev(0)
		return list
	})
	var heard []client.ActivityType
	hasFailed := false
	f.play(answering(http.StatusBadRequest, func(_ *http.Request, p payload) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		if p.Type == client.PaymentReceived {
			return true
		} else if p.Type == client.AccountFrozen && !hasFailed {
			hasFailed = true
			return true
		}
		heard = append(heard, p.Type)
		return false
	}))
	f.pay([]uint64{1}, 1)
	for _, kind := range []ledger.TransferKind{ledger.Freeze, ledger.Unfreeze} {
		f.Seal(ledger.Payment{Kind: kind, To: dev(1), Nonce: f.nonce}.Sign(f.Genesis.ChainID(), ledger.DevKey(0)))
		f.nonce++
	}
	f.start()
	f.await(func() bool { return slices.Contains(heard, client.AccountUnfrozen) })
	f.mu.Lock()
	defer f.mu.Unlock()
	require.Equal(t, []client.ActivityType{client.AccountFrozen, client.AccountUnfrozen}, slices.Compact(heard))
}
