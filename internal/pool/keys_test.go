package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// Account 0 changes its keys in these tests, and stays its own master. The phones are the keys of these accounts.
const phone, newPhone, firm = 5, 6, 1

// rekey is a sponsor's order that gives account 0 a spender.
func (r *rig) rekey(sponsor int, generation uint32, spender int) ledger.Transfer {
	order, err := ledger.KeyChange{Account: key(0), Generation: generation, Spender: ledger.SoleKey(key(spender))}.Order(genesis.ChainID(), ledger.SoleKey(key(0)))
	require.NoError(r, err)
	require.NoError(r, order.Sign(devKeys[0]))
	approval, err := order.Finish()
	require.NoError(r, err)
	return r.order(sponsor, approval.Change(), func(p *ledger.Payment) {
		p.Kind, p.To, p.Amount, p.Approval = ledger.Rekey, key(0), 0, approval
		p.Fee = r.settings.Load().Currencies().Of(0).RekeyFee(approval.Change())
	})
}

// by signs one of account 0's transfers again, with a key and for a generation.
func (r *rig) by(spender int, generation uint32, t ledger.Transfer) ledger.Transfer {
	p := t.Payment()
	p.Generation = generation
	signed, err := p.SignAs(genesis.ChainID(), key(0), ledger.SoleKey(key(spender)), devKeys[spender])
	require.NoError(r, err)
	return signed
}

func TestAChangeOfKeysEndsAllThatTheOldOnesSignedAndBlamesNobody(t *testing.T) {
	for generation := range uint32(2) {
		withRefs(t, options{}, func(r *rig) {
			if generation == 1 {
				r.blockOf(r.rekey(firm, 1, phone))
			}
			thiefs := []ledger.Transfer{r.order(0, "in time"), pay(0, 0), pay(0, 1), pay(0, 9), r.order(0, 1), r.order(0, 2, func(p *ledger.Payment) { p.Since += 99 })}
			for i := range thiefs[:int(generation)*len(thiefs)] {
				thiefs[i] = r.by(phone, 1, thiefs[i])
			}
			r.submit(0, thiefs...)
			r.settle()
			r.blockOf(r.rekey(firm, generation+1, phone), thiefs[0])

			require.False(r, r.isRejected(thiefs[0]), "the change takes effect at the end of its block")
			for _, ended := range thiefs[1:] {
				require.True(r, r.isRejected(ended))
				require.ErrorIs(r, r.refusal(ended), ErrKeysChanged)
			}
			r.requireNothingWaits()
			r.requireNobodyIsBlamed()
			anew := r.by(phone, generation+1, r.order(0, 1))
			r.submit(0, anew)
			require.Equal(r, []ledger.Transfer{anew}, r.block())
		})
	}
}

func TestAStrangersPolicyLearnsNothingOfAnAccountAndTakesNoRoom(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.blockOf(r.rekey(firm, 1, phone))
		r.blockOf(r.by(phone, 1, r.order(0, "rent")))
		open := r.by(phone, 1, r.order(0, "gas"))
		for _, guess := range []ledger.Transfer{r.order(0, "rent"), r.order(0, "other", amount(2*balance)), pay(0, 0), pay(0, 1), r.cancel(0, "gas")} {
			r.inject(0, r.by(newPhone, 1, guess), r.by(newPhone, 2, guess))
			require.ErrorIs(r, r.refusal(r.by(newPhone, 1, guess)), ErrWrongKeys)
			require.ErrorIs(r, r.refusal(r.by(newPhone, 2, guess)), ErrKeysAhead)
		}
		require.Zero(r, r.gateways[0].Len())
		r.submit(0, open)
		r.settle()
		require.False(r, r.pool.Cancels([]ledger.Transfer{open}), "a lying gateway's close")
		require.Equal(r, []ledger.Transfer{open}, r.block())
	})
}

func TestOfTwoChangesForOneGenerationOneIsConfirmedAndTheOtherLeaves(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		rivals := []ledger.Transfer{r.rekey(firm, 1, phone), r.rekey(2, 1, newPhone)}
		r.submit(0, rivals...)
		require.Equal(r, rivals[:1], r.block())
		require.True(r, r.isRejected(rivals[1]))
		require.ErrorIs(r, r.refusal(rivals[1]), ErrKeysChanged)
		r.requireNothingWaits()
		r.requireNobodyIsBlamed()
	})
}

func TestAProducerThatIsABlockBehindKeepsWhatTheNewKeysSigned(t *testing.T) {
	for form := range 3 {
		withRefs(t, options{}, func(r *rig) {
			early := []ledger.Transfer{r.by(phone, 1, pay(0, 0)), r.by(phone, 1, r.order(0, "rent")), r.rekey(2, 2, newPhone)}[form:][:1]
			r.claim(0, early...)
			r.blockOf(r.rekey(firm, 1, phone))
			require.Equal(r, 1, min(r.pool.pending.executables.length, 1))
			require.Equal(r, early, r.block())
		})
	}
}

func TestAChangeInABlockThatWasNeverShownEndsTheOldKeysTransfers(t *testing.T) {
	for _, hasRival := range []bool{false, true} {
		withRefs(t, options{}, func(r *rig) {
			paid := r.order(0, "paid")
			if r.submit(0, paid, r.order(0, "late"), pay(0, 5)); hasRival {
				r.submit(0, r.rekey(2, 1, newPhone))
			}
			r.settle()
			r.commit(r, paid, r.rekey(firm, 1, phone))
			r.blockOf()
			require.False(r, r.isRejected(paid), "only an index can tell")
			r.requireNothingWaits()
		})
	}
}

// changesMidway commits a block between the reading of a sender and that of its keys.
type changesMidway struct {
	Ledger
	commit func()
}

func (l *changesMidway) Account(key ledger.Key) (accounts.Account, uint64) {
	if key.IsKeyRecord() && l.commit != nil {
		l.commit()
		l.commit = nil
	}
	return l.Ledger.Account(key)
}

func TestASenderAndItsKeysAreReadAllAtOneHeight(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.blockOf(r.rekey(firm, 1, phone))
		payment := r.by(phone, 1, r.order(0, "rent"))
		reading := Read(&changesMidway{r.testLedger, func() { r.commit(r, payment, r.rekey(firm, 2, newPhone)) }}, []ledger.Transfer{payment})[0]
		require.Equal(r, r.Tip().Height, reading.Height, "or a gateway would not search the payment's own block")
	})
}

func TestAPaymentWaitsForAnOpenerAndBlamesNobody(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		waiting := []ledger.Transfer{r.order(0, "invoice", to(funded)), sign(2, ledger.Payment{To: key(funded)})}
		r.submit(0, waiting...)
		r.change(func(s *ledger.Settings) {
			s.Reserve = 0 // which openers take the place of
			s.SetOpeners(0, []ledger.Key{key(firm)})
		})
		r.blockOf()
		require.Equal(r, []Wait{WaitOpener, WaitOpener}, []Wait{r.waitOf(waiting[0]), r.waitOf(waiting[1])})
		require.ErrorIs(r, r.refusal(r.order(3, "gift", to(funded))), accounts.ErrNotOpened)
		r.requireNobodyIsBlamed()
		r.blockOf(r.order(firm, "sign-up", to(funded), amount(0), func(p *ledger.Payment) { p.Kind = ledger.Admit }))
		require.ElementsMatch(r, waiting, r.block())
	})
}
