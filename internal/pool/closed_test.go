package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const unopened, admitter = funded + 1, 2

// closeCurrency leaves its least fee and reserve at 0.
func (r *rig) closeCurrency(openers ...ledger.Key) {
	r.change(func(s *ledger.Settings) {
		s.SetCurrencies(ledger.Currencies{{Code: "USD", Freezer: key(admitter), Closed: true}})
		s.SetOpeners(0, openers)
	})
	r.blockOf()
}

func (r *rig) sponsoredByUnopened(edit func(*ledger.Payment)) ledger.Transfer {
	p := r.rekey(unopened, 1, phone).Payment()
	edit(&p)
	return p.Sign(genesis.ChainID(), devKeys[unopened])
}

func TestAnAccountOfAClosedCurrencySendsNothingUntilItIsAdmitted(t *testing.T) {
	for name, form := range map[string]func(*ledger.Payment){"by ref": machine(0), "by nonce": exactNonce} {
		t.Run(name, func(t *testing.T) {
			withRefs(t, options{}, func(r *rig) {
				r.setPrices(0, 0) // or an account with nothing could send nothing anyway
				free := r.sponsoredByUnopened(form)
				r.submit(0, free)
				r.closeCurrency()
				require.ErrorIs(r, r.gateways[1].Submit(r.Context(), []ledger.Transfer{free})[0], ErrFrozen)
				r.claim(0, free)
				r.requireNobodyIsBlamed()
				r.blockOf(r.order(1, "first", to(unopened)))
				r.requireNobodyIsBlamed()
				require.Equal(r, WaitUnfreeze, r.waitOf(free))
				r.blockOf(r.order(admitter, "admit", to(unopened), amount(0), func(p *ledger.Payment) { p.Kind = ledger.Admit }))
				require.Equal(r, []ledger.Transfer{free}, r.block())
			})
		})
	}
}

func TestAnOpenerThatIsBornFrozenWhileItsTransferWaitsBlamesNobody(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.closeCurrency(key(1), key(unopened))
		r.submit(0, r.sponsoredByUnopened(exactNonce))
		r.blockOf(r.order(1, "first", to(unopened)))
		r.requireNobodyIsBlamed()
	})
}

func TestASwitchThatChangesNoPriceStillUnfreezesAFreezersTransfers(t *testing.T) {
	withRig(t, options{money: true}, func(r *rig) {
		waiting := anaPays(1, 0)
		r.submit(0, waiting)
		r.blockOf(freezing(ledger.Freeze, 0))
		r.change(func(s *ledger.Settings) {
			list := s.Currencies()
			list[ledger.DevMXN].Freezer = ana.Address()
			s.SetCurrencies(list)
		})
		r.blockOf()
		require.Equal(r, WaitUnfreeze, r.waitOf(waiting))
		r.switchPesos(func(*ledger.Currency) {})
		require.Equal(r, WaitBlock, r.waitOf(waiting))
	})
}
