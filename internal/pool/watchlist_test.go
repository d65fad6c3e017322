package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// The clock in these tests is the bubble's, so their times are the protocol's and not the machine's.

func TestACensorIsBlamedInTimeForItsSuccessorToConfirmWithin20Seconds(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		withRig(t, options{}, func(r *rig) {
			r.interval = interval
			r.setDelay(120 * time.Millisecond)
			r.censor(0)
			start := time.Now()
			r.submit(0, pay(0, 0))
			for !r.censored {
				require.Less(r, time.Since(start), 14*time.Second)
				require.Empty(r, r.block())
			}
			r.Logf("blamed after %v with %v blocks", time.Since(start), interval)
			r.setTamper(nil)
			r.censored, r.interval = false, time.Second
			r.handOff(0)
			require.Len(r, r.block(), 1)
			require.False(r, r.censored)
		})
	}
}

func TestACensorCannotHideByBackdatingItsBlocks(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.show(0, pay(0, 0))
		blamed := false
		for range int(backdatingLimit/r.interval) + censorBlocks {
			r.pass(r.interval)
			block := r.commit(r)
			block.Turn, block.TimeMillis = r.turn, 0
			blamed = r.watchlist.Committed(block)
		}
		require.True(r, blamed)
	})
}

func TestNonMembersCannotHideACensor(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.censor(0)
		r.submit(0, pay(0, 0))
		for nonce := uint64(0); !r.censored; nonce++ {
			require.Less(r, nonce, uint64(7))
			for nonMember := range byte(255) {
				r.show(nonMember, pay(1+int(nonMember)%4, nonce)) // decoys, which the censor includes
			}
			r.block()
		}
	})
}

func TestAnHonestProducerIsNeverBlamed(t *testing.T) {
	complaints := map[string]func(r *rig) ledger.Transfer{
		"a forgery":        func(*rig) ledger.Transfer { return forged(pay(0, 0)) },
		"a future nonce":   func(*rig) ledger.Transfer { return pay(0, 1) },
		"no funds":         func(*rig) ledger.Transfer { return pay(funded, 0) },
		"never sent to it": func(*rig) ledger.Transfer { return pay(0, 0) },
		"it expires first": func(r *rig) ledger.Transfer {
			r.setDelay(500 * time.Millisecond)
			return sign(0, ledger.Payment{ValidUntil: 1})
		},
		"a replacement wins": func(r *rig) ledger.Transfer {
			r.setDelay(500 * time.Millisecond)
			r.inject(1, sign(0, ledger.Payment{Amount: 2}))
			return pay(0, 0)
		},
		"unfunded replacements fill its place": func(r *rig) ledger.Transfer {
			for i := range uint64(maxReplacements) {
				r.inject(1, sign(0, ledger.Payment{Amount: 2*balance + i}))
			}
			return pay(0, 0)
		},
		"a full pool and full blocks": func(r *rig) ledger.Transfer {
			r.restartProducer(200)
			r.inject(1, slices.Concat(payments(1, 0, 100), payments(2, 0, 100))...)
			r.blockSize = 1
			return pay(0, 0)
		},
		"a slow link": func(r *rig) ledger.Transfer {
			r.setDelay(2 * time.Second)
			return pay(0, 0)
		},
		"a lost inclusion request": func(r *rig) ledger.Transfer {
			lost := false
			r.setTamper(func(frame []byte) []byte {
				if !lost {
					frame, lost = nil, true
				}
				return frame
			})
			return pay(0, 0)
		},
		"no link": func(r *rig) ledger.Transfer {
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(r.receivers, r.producer)
			return pay(0, 0)
		},
	}
	for name, arrange := range complaints {
		for _, interval := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
			t.Run(name+", "+interval.String(), func(t *testing.T) {
				withRig(t, options{}, func(r *rig) {
					r.interval = interval
					r.show(0, arrange(r))
					for start := time.Now(); time.Since(start) < 2*backdatingLimit; {
						r.block()
					}
					require.False(r, r.censored)
				})
			})
		}
	}
}

func TestOnlyASignerCanJumpTheQueue(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		request := func(from ledger.Key, t ledger.Transfer) {
			r.pool.Receive(from, message{kind: kindInclusionRequest, transfers: []ledger.Transfer{t}}.encode())
		}
		r.inject(0, pay(0, 0))
		request(ledger.Key{'s'}, pay(1, 0))
		request(signers.Set.Signers[0].Key, forged(pay(0, 0)))
		r.pass(requestEvery)
		request(signers.Set.Signers[0].Key, pay(2, 0))
		require.Equal(r, []ledger.Transfer{pay(2, 0), pay(0, 0)}, r.block())
	})
}
