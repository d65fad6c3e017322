package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

func TestANodeStartsWithTheAddressesThatItLastKnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &service{config: &Config{Data: "/"}, env: Env{FS: vfs.NewMem()}, book: peer.NewAddressBook(ledger.Hash{})}
		s.recallAddresses()
		require.NoError(t, durable.WriteFile(s.env.FS, "/"+addressesName, []byte(`{"torn.invalid":["127.0.0.1"],`)))
		s.recallAddresses()
		require.NotContains(t, dial.Known(), "torn.invalid")

		ctx, cancel := context.WithTimeout(t.Context(), addressSavingInterval+time.Second)
		defer cancel()
		s.saveAddresses(ctx, func() map[string][]string { return map[string][]string{"peer.invalid": {"127.0.0.2", "::1"}} })
		s.recallAddresses()
		require.Equal(t, []string{"127.0.0.2", "::1"}, dial.Known()["peer.invalid"])
	})
}
