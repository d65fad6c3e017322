package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestANodeThatHasLostItsBlocksKeepsTheChangeThatItHadSaved(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		a := newAdmission(t, Gateway, orNewest(t, ledger.Notices.Since()))
		a.giveNotice()
		require.NoError(t, a.gateway.OfferSwitch(a.change))
		time.Sleep(time.Second)
		a.gateway.stop()
		require.NoError(t, a.gateway.config.FS.RemoveAll("data/chain"))

		stopAll(append(a.founders, a.newcomer)...) // so that it reads the change before it has the notice again
		a.gateway.start()
		time.Sleep(time.Second)
		require.Zero(t, a.epoch())
		startAll(a.signers[0], a.signers[1], a.producer, a.newcomer)
		a.until("it holds the change again", func() bool { return a.gateway.holdsOffer(a.change.Statement().Hash) })
	})
}
