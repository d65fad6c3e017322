package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// passOver signs empty blocks for some time.
func (r *rig) passOver(length time.Duration, producer ledger.Key) {
	for range length / r.interval {
		r.pass(r.interval)
		block := r.commit(r)
		block.Producer = producer
		r.pool.Committed(block)
		r.gateways[0].Committed(block)
	}
}

func TestOnlyBlocksThatLongPassOverOneTransferShowStarvation(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		starved := func() []bool { return []bool{r.gateways[0].Starved(), r.pool.Starved()} }
		r.submit(0, pay(1, 5))
		r.passOver(2*starvedAfter, r.producer)
		require.Equal(r, []bool{false, false}, starved(), "it cannot execute")
		r.submit(0, pay(0, 0))
		r.passOver(r.interval, r.producer)
		r.pass(time.Hour)
		r.passOver(starvedAfter/2, r.producer)
		require.Equal(r, []bool{false, false}, starved(), "an outage is another matter")
		r.passOver(starvedAfter, ledger.Key{'q'})
		require.Equal(r, []bool{true, false}, starved(), "another producer may lack it")
		r.passOver(starvedAfter, r.producer)
		require.Equal(r, []bool{true, true}, starved())
		require.Len(r, r.block(), 1)
		require.Equal(r, []bool{false, false}, starved())
	})
}

func TestTransfersThatAreAlwaysReplacedShowNoStarvation(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for nonce := range uint64(2 * starvedAfter / r.interval) {
			r.submit(0, pay(0, nonce), pay(0, nonce+1))
			r.pass(r.interval)
			r.blockOf(sign(0, ledger.Payment{Nonce: nonce, Amount: 2}))
			require.False(r, r.gateways[0].Starved())
		}
	})
}

func TestAnOutboxThatAPanicHasLeftHalfChangedEnds(t *testing.T) {
	l := newLedger(t, genesis)
	defer l.Close()
	o := NewOutbox(Config{Genesis: genesis, Ledger: l, Network: nowhere{}})
	ended := make(chan error)
	go func() { ended <- o.Run(t.Context()) }()
	o.mu.Lock()
	o.holders = nil // which fails once the entry is in the pending set
	o.mu.Unlock()
	require.Panics(t, func() { o.Submit(t.Context(), payments(0, 0, 1)) })
	require.ErrorIs(t, <-ended, errTorn)
}
