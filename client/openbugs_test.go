package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

func TestAnUnfreezeWithTheCallersRefUndoesNoLaterFreeze(t *testing.T) {
	const symptom = "the earlier unfreeze has undone the later freeze"
	if knownbug.Expect(t, symptom) {
		return
	}
	withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
		_, stale := r.givesUp([]client.Payment{{Kind: ledger.Unfreeze, To: ana.Address(), Ref: "case 7"}})
		r.paysAll(r.walletOf(freezer), setting(ledger.Freeze, ana))
		must(r.connect(r.honest).Submit(r.minute(), stale, client.Options{}))
		require.True(r, r.isFrozen(ana), symptom)
	})
}

func TestTwoMachinesPayANewPocketsReservesOnce(t *testing.T) {
	const symptom = "each has paid the reserves"
	if knownbug.Expect(t, symptom) {
		return
	}
	withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
		before, hold := r.balance(ana), holdIn(forBo, 10, time.Hour)
		slow := must(r.walletOf(ana, r.Gateway(losingPosts)).Send(r.within(time.Second), hold, client.Options{}))
		r.pays(r.walletOf(ana), hold)
		require.True(r, r.submit(r.connect(r.honest), slow.Transfer).Paid())
		require.EqualValues(r, 2*(10+2*pesoFee)+2*pesoReserve, before-r.balance(ana), symptom)
	})
}

func TestACursorIsRefusedIfAnotherDepositOfItsAmountHasTakenItsPlace(t *testing.T) {
	const symptom = "the new deposit was passed over in silence"
	if knownbug.Expect(t, symptom) {
		return
	}
	onPaper(t, func(r *rig) {
		before := r.Seal()
		r.Seal(r.sign(0, ledger.Payment{To: shop, Amount: 200}))
		_, cursor, _ := r.creditAll(r.connect(r.honest), shop, client.Cursor{}, "")

		r.Network = r.Fork(before)
		r.Seal(r.sign(1, ledger.Payment{To: shop, Amount: 200}))
		r.Stalled = false
		_, _, err := r.creditAll(r.connect(r.Gateway(nil)), shop, cursor, "")
		require.Error(r, err, symptom)
	})
}
