package pool

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// bulk signs a bulk transfer of equal rows, and claims the present state.
func (r *rig) bulk(from int, name any, rows, memoBytes int, edits ...func(*ledger.Payment)) ledger.Transfer {
	list := slices.Repeat([]ledger.Row{{To: key(funded - 1), Amount: 1, Memo: make([]byte, memoBytes)}}, rows)
	p, err := r.order(from, name, edits...).Payment().InBulk(genesis.ChainID(), key(from), list)
	require.NoError(r, err)
	return p.Sign(genesis.ChainID(), devKeys[from])
}

func atNonce(n uint64) func(*ledger.Payment) {
	return func(p *ledger.Payment) { p.Nonce, p.Since = n, 0 }
}

func TestAnOutcomeChangesNothingOutsideABlock(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		for _, rows := range []int{1, 2, 3, 8, 100, ledger.MaxBulkRows} {
			for _, memoBytes := range []int{0, 1, ledger.MaxMemoBytes} {
				signed := r.bulk(0, [2]int{rows, memoBytes}, rows, memoBytes)
				filled, outcome := slices.Clone(signed), ledger.Outcome{Number: uint64(memoBytes % 2)}
				outcome.SetPaid(rows - 1)
				filled.SetOutcome(&outcome)
				sent := slices.Clone(filled)
				r.inject(0, sent)
				r.submit(0, sent)
				require.True(r, bytes.Equal(filled, sent), "the caller's bytes were changed")
				require.Equal(r, []int{signed.Weight(), signed.Weight()}, []int{r.gateways[0].Len(), r.pool.Len()})
				require.Equal(r, []ledger.Transfer{signed}, r.block())
			}
		}
	})
}

func TestABatchThatCannotBeReadIsStillAnswered(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.setTamper(func(frame []byte) []byte {
			if m, _ := decode(frame); len(m.transfers) > 0 && m.transfers[0].From() == key(0) {
				return frame[:len(frame)-1]
			}
			return frame
		})
		r.submit(0, pay(0, 0))
		r.pass(2 * ackWait)
		r.submit(0, pay(1, 0))
		r.settle()
		require.Equal(r, payments(1, 0, 1), take(r.pool, r.Draft(), ample))
	})
}

func TestOnlyTheClosesThatEndARunMaySpendTheReserve(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.setPrices(1, 100)
		run := []ledger.Transfer{
			r.cancel(0, 0, atNonce(0), fee(1)), r.order(0, 1, atNonce(1), fee(1), amount(balance-102)),
			r.cancel(0, 2, atNonce(2), fee(1)), r.cancel(0, 3, atNonce(3), fee(1)),
		}
		r.submit(0, run...)
		r.blockOf(run[0])
		require.Equal(r, 3, r.gateways[0].pending.executables.length)
		r.setPrices(1, 101)
		require.Zero(r, r.gateways[0].pending.executables.length)
		r.setPrices(1, 100)
		require.Equal(r, run[1:], r.block())
		r.requireNothingWaits()
	})
}

func TestOnlyTheClosesThatEndARunMaySpendTheReserveAfterAReplacement(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.setPrices(1, 100)
		r.submit(0, r.cancel(0, 0, atNonce(0), fee(1)), r.cancel(0, 1, atNonce(1), fee(1)),
			r.order(0, 2, atNonce(2), fee(1), amount(balance-103)), r.cancel(0, 3, atNonce(3), fee(1)))
		r.blockOf(r.order(0, "dearer", atNonce(0), fee(1)))
		require.Equal(r, 1, r.gateways[0].pending.executables.length)
	})
}

func TestASenderThatCannotBeReconciledHoldsUpNoBlock(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.submit(0, pay(0, 0), pay(1, 0))
		o := r.gateways[0]
		o.mu.Lock()
		s := o.pending.senders.get(key(0))
		s.cutEnd = 1 << 62 // as if by a bug
		o.pending.reconcile(s, o.pending.now())
		o.mu.Unlock()
		require.Len(r, r.block(), 2)
		r.requireNothingWaits()
	})
}

func TestBulkTransfersThatEndUnpaidAreRememberedByTheirSize(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		var remembered rejections
		payment, bulk := pay(0, 0), r.bulk(0, 0, ledger.MaxBulkRows, ledger.MaxMemoBytes)
		remembered.add(ledger.Hash{}, payment)
		const many = 2000
		for i := range many {
			remembered.add(ledger.Hash{1, byte(i), byte(i >> 8)}, bulk)
		}
		require.Equal(r, 1+maxRejectedBytes/len(bulk), len(remembered.byID)) //nolint:testifylint // Len would print them all
		require.Equal(r, payment, remembered.get(ledger.Hash{}))
		require.NotNil(r, remembered.get(ledger.Hash{1, (many - 1) % 256, (many - 1) >> 8}))
	})
}

func TestABulkTransferThatNoBlockCanHoldAnyMoreHoldsUpNobody(t *testing.T) {
	for name, form := range map[string]func(*ledger.Payment){"by ref": machine(0), "by nonce": exactNonce} {
		t.Run(name, func(t *testing.T) {
			withRefs(t, options{}, func(r *rig) {
				bulk, room := r.bulk(0, 0, 100, 0, form), Room{ample, 4000}
				r.submit(0, bulk, pay(1, 0))
				r.settle()
				r.change(func(s *ledger.Settings) { s.MaxBlockBytes = uint64(room.Bytes) })
				require.Equal(r, payments(1, 0, 1), r.blockOf(r.takeWithin(r.Draft(), room, room)...))
				r.change(func(s *ledger.Settings) { s.MaxBlockBytes = 1 << 20 })
				r.blockOf()
				require.Equal(r, []ledger.Transfer{bulk}, r.block())
			})
		})
	}
}

// A wakingDraft has a sender woken whenever it refuses a transfer, as a stream of payments to that sender would.
type wakingDraft struct {
	Draft
	pool     *Pool
	refusals int
}

func (d *wakingDraft) Apply(ledger.Transfer) error {
	d.refusals++
	if other := d.pool.pending.senders.get(key(d.refusals % 2)); d.refusals < 4*mostRefusals {
		d.pool.wake(other)
	}
	return ErrInsufficientFunds
}

func TestRefusalsByNonceEndACallOfTake(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.inject(0, sign(0, ledger.Payment{Amount: 2 * balance}), sign(1, ledger.Payment{Amount: 2 * balance}))
		d := &wakingDraft{Draft: r.Draft(), pool: r.pool}
		require.Empty(r, take(r.pool, d, ample))
		require.InDelta(r, mostRefusals, d.refusals, takeSteps)
	})
}

func TestAQueueOfBulkTransfersIsDeepByItsWeight(t *testing.T) {
	withRefs(t, options{outbox: 4 * deepQueue}, func(r *rig) {
		r.submit(0, r.bulk(0, 0, 1023, 0), r.bulk(0, 1, 1023, 0), r.bulk(0, 2, 1023, 0))
		require.ErrorIs(r, r.refusal(r.bulk(0, 3, 1023, 0)), ErrOverloaded)
		r.submit(0, r.order(1, 0))
	})
}

func TestACloseThatCannotExecuteCancelsNothing(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.setPrices(1, 100)
		payment := []ledger.Transfer{r.order(0, 0, fee(1))}
		early := func(p *ledger.Payment) { p.Since += 1000 }
		r.inject(0, r.cancel(0, 0, fee(0)), r.cancel(0, 0, fee(2)), r.cancel(0, 0, fee(1), atNonce(50)), r.cancel(0, 0, fee(1), early))
		require.False(r, r.pool.Cancels(payment))
		r.inject(0, r.cancel(0, 0, fee(1)))
		require.True(r, r.pool.Cancels(payment))
	})
}

func TestTransfersThatMayWaitForEverLimitNoClient(t *testing.T) {
	for name, strand := range map[string]func(*rig){
		"for funds": func(r *rig) {
			r.offer(1, 0, 0, 50)
			r.blockOf(sign(0, ledger.Payment{Amount: spendable - 1}))
		},
		"for a nonce": func(r *rig) {
			r.offer(1, 0, 2, 50)
			r.blockOf()
			r.blockOf(pay(0, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withQuickBlocks(t, func(r *rig) {
				strand(r)
				for range 8 * time.Second / r.interval {
					r.block()
				}
				require.False(r, r.gateways[0].Shedding())
				for nonce := range uint64(100) {
					require.False(r, r.gateways[0].Refuses(pay(1, nonce), Client{ID: 1}))
					r.offer(1, 1, nonce, 1)
				}
			})
		})
	}
}
