package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const honestIsBlamed = "an honest producer is blamed"

// A lagging rig's producer has a ledger of its own, so it can be a block behind the first gateway.
type lagging struct {
	*rig
	behind testLedger
}

func withLaggingProducer(t *testing.T, test func(lagging, ledgertest.Market)) {
	withPurses(t, 600, func(r *rig, m ledgertest.Market) {
		behind := moneyLedger(r.T)
		defer behind.Close()
		behind.settings = r.settings
		own := (&rig{testLedger: behind}).market()
		behind.commit(r, own.Hold(dollars, 1000, 600), own.Hold(pesos, 1000, 600), own.Hold(morePesos, 1000, 600, ahead))
		for range marginBlocks {
			behind.commit(r)
		}
		config := r.config(r.producer, 0)
		config.Ledger = behind
		r.pool = NewPool(config)
		r.start(r.producer, r.pool.Receive, r.pool.Run)
		test(lagging{r, behind}, m)
	})
}

// signUnseen makes a block that the producer has yet to see.
func (r lagging) signUnseen(transfers ...ledger.Transfer) {
	block := r.commit(r, transfers...)
	block.Turn = r.turn
	r.gateways[0].Committed(block)
}

// requireNoBlameAfter shows the producer the block that it missed, and has it make more.
func (r lagging) requireNoBlameAfter(missed ...ledger.Transfer) {
	r.pool.Committed(r.behind.commit(r, missed...))
	for range 4 {
		r.pass(r.interval)
		require.Less(r, r.overdue(), waitLimit, honestIsBlamed)
		taken := take(r.pool, r.behind.Draft(), ample)
		r.pool.Committed(r.behind.commit(r, taken...))
		r.signUnseen(taken...)
	}
	require.Zero(r, r.gateways[0].pending.executables.length)
}

// The liar sends a leg first, so the producer holds it on the liar's account, and then sends replacements for it.
func TestALyingGatewayCannotPushOutWhatAnHonestOneIsOwed(t *testing.T) {
	withLaggingProducer(t, func(r lagging, m ledgertest.Market) {
		first, pair := m.Take(dollars, 1), m.Exchange(m.Leg(dollars, 10, ahead), m.Leg(pesos, 170))
		r.submit(0, m.Hold(dollars, 1, 600)) // so the liar's line is no longer than the honest one
		r.settle()
		r.claim(0, pair[0])
		r.signUnseen(first)
		r.submit(0, pair...)
		r.settle()
		for i := range uint64(maxSourceReplacements) {
			r.claim(0, m.Take(dollars, 5000+i))
		}
		r.requireNoBlameAfter(first)
	})
}

// The stranger uses up the promise with other takes, so the pair stays spare. Its rivals expire at the
// gateway a block sooner than at the producer, which leaves room for one more.
func TestAStrangerCannotPushASpareLegOutOfALaggingProducer(t *testing.T) {
	withLaggingProducer(t, func(r lagging, m ledgertest.Market) {
		r.promise(4)
		r.pass(r.interval)
		brief := func(p *ledger.Payment) { p.ValidUntil = r.Tip().Height + 1 }
		first, pair := m.Take(dollars, 1), m.Exchange(m.Leg(dollars, 10, ahead), m.Leg(pesos, 170))
		r.submit(0, first)
		r.submit(0, pair...)
		for i := range uint64(maxSourceReplacements - 1) {
			r.settle()
			r.submit(0, m.Exchange(m.Leg(dollars, 20+i, ahead, brief), m.Leg(pesos, 1, brief))...)
		}
		r.settle()
		r.submit(0, pair...)
		for i := range uint64(12) {
			r.submit(0, m.Take(morePesos, 1, func(p *ledger.Payment) { p.Nonce += i }))
		}
		r.signUnseen(first)
		r.settle()
		r.submit(0, m.Exchange(m.Leg(dollars, 99), m.Leg(pesos, 1, ahead))...)
		r.settle()
		r.requireNoBlameAfter(first)
	})
}

func TestAPairAndARefundGetThroughAPoolThatIsFullOfLoneLegs(t *testing.T) {
	withPurses(t, 600, func(r *rig, m ledgertest.Market) {
		const capacity = 60
		due := ledgertest.NewPurse(ledger.DevMXN, 2)
		r.blockOf(m.Hold(due, 1000, 1))
		r.passMargin()
		r.blockOf()
		r.restartProducer(capacity)
		for i := range uint64(200) {
			later := func(p *ledger.Payment) { p.Nonce += i / 8 }
			r.claim(byte(i%listed), m.Exchange(m.Leg(dollars, 1+i, later), m.Leg(pesos, 1, later))[i%2])
		}
		require.Greater(r, r.pool.Len(), capacity)
		honest := append(m.Exchange(m.Leg(dollars, 10), m.Leg(pesos, 170)), m.Return(due))
		r.submit(0, honest...)
		r.settle()
		require.ElementsMatch(r, honest, r.takeWithin(r.Draft(), Room{ample, ample}, Room{}))
	})
}
