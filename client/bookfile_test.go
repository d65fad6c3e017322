package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func TestABookThatCannotBeWrittenGoesOnInMemory(t *testing.T) {
	withRefs(t, func(r *rig) {
		device := r.device()
		require.NoError(r, os.Symlink(filepath.Join(r.TempDir(), "absent", "book"), device.path+".book"))
		wallet := device.start(r.honest)
		first := r.pays(wallet, invoice(1))
		r.turnWindow()
		require.Equal(r, first.ID, r.paysAll(wallet, invoices(1, 2))[0].ID)
		r.requirePaidOnce(1, 2)
		named := []client.Entry{{Transfer: first.Transfer}}
		require.ErrorContains(r, device.store.Book().Advance(r.Context(), 0, client.Checkpoint{}, named), "cannot be saved", "a person's word")
	})
}

func TestAPersonsWordThatAPaymentWasMadeFailsIfTheBookCannotKeepIt(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		office := r.device()
		r.pays(office.start(r.honest), invoice(1))
		r.pays(office.start(r.honest), invoice(2))
		r.refounded(r.Seal())
		r.SetSettings(func(s *ledger.Settings) { // which may have had seizures, so the store proves no payment
			s.SetCurrencies(ledger.Currencies{{Code: "USD", MinFee: s.MinFee, Reserve: s.Reserve, Supply: r.Genesis.Opening.Supply}})
		})
		require.NoError(r, os.Symlink(filepath.Join(r.TempDir(), "absent", "book"), office.path+".book"))
		wallet := office.start(r.honest)
		require.ErrorContains(r, wallet.PaidBeforeRefounding(r.minute(), must(wallet.Unheard(r.minute()))), "cannot be saved")
	})
}
