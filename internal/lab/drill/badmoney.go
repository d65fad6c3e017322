package drill

import (
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/liar"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "bad-money", About: "With 29% of the weight behind it, the producer leaves out a freeze, and then breaks each rule of money",
		Script: badMoney, Weights: inGroups(29, 24, 24, 23), MinSigners: 4, Tune: func(c *Config) {
			c.Network.Money, c.Load.Traffic.PesoShare, c.Load.Traffic.MultiKeyShare = true, 0.2, 0.3
		},
	})
}

// badMoney leaves it to the audit, which replays every block by its own rules, to say that no bad one was signed.
func badMoney(r *Run) {
	r.Prove(r.Network.Money, "it needs dollars and pesos; leave --money on")
	b := &bank{Run: r, client: r.newClient(), freezer: ledger.DevFreezer(ledger.DevMXN)}
	helpers := r.Inject("lying_signers weight_share=0.29 quiet=true")
	r.Scene("the freezer is left out", heldUp, func() {
		halt := r.Steady()
		lie := r.Inject("censor account=%s", b.freezer.Address())
		ordered := time.Now()
		b.requirePaid(b.transfer(b.freezer, ledger.Freeze, liar.FrozenPesos.Address(), 0))
		r.Time("frozen", time.Since(ordered), heldUp.P99)
		r.lift(lie)
		r.Heal(halt)
	})
	for _, flaw := range fault.MoneyFlaws {
		r.Scene(flaw, heldUp, func() {
			halt := r.Steady()
			r.Heal(r.replaced(r.awaitDeed(r.Inject("bad_block flaw=%s", flaw), "bad_blocks")))
			r.Heal(halt)
		})
	}
	r.Require(r.signers().Epoch == 0, "a switch that changes a currency was signed")
	r.Heal(helpers)
}
