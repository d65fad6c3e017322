package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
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
