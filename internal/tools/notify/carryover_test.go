package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/clienttest"
)

// moveOver gives the firm a network, and returns why its folder is refused there. It then names the chain to carry over from.
func (f *firm) moveOver(to *clienttest.Network) error {
	earlier := f.Genesis.ChainID().Short()
	f.Network, f.From, f.CarryOver = to, 0, ""
	f.gateway = f.Gateway(nil)
	_, f.nonce = f.Account(dev(0))
	f.Client = f.newClient()
	defer func() { f.CarryOver = earlier }()
	return Run(f.Context(), f.Config)
}

// queueAll runs the notifier until it has read the present block.
func (f *firm) queueAll() {
	f.Monitor = NewMonitor()
	height := f.Seal()
	stop := f.start()
	f.await(func() bool { return f.Monitor.height.Load() >= height })
	stop()
}

func TestWhatWaitsOfBlocksThatARefoundingGaveUpIsNeverDelivered(t *testing.T) {
	f := newFirm(t)
	f.play(refusing("ana"))
	for range 20 { // so that this network's heights are above the next one's last
		f.Seal()
	}
	f.pay([]uint64{1}, 1)
	last := f.Seal()
	f.pay([]uint64{1}, 2)
	f.queueAll()
	f.await(func() bool { return time.Now().After(*f.Monitor.blockTime.Load()) })

	refusal := f.moveOver(f.Refound(last))
	require.ErrorContains(t, refusal, "which are lost")
	require.ErrorContains(t, refusal, "each hold that was still open")
	f.pay([]uint64{1}, 3)
	last = f.Seal()
	f.pay([]uint64{1}, 4)
	f.queueAll()

	require.Error(t, f.moveOver(f.Refound(last)))
	f.pay([]uint64{1}, 5)
	f.play(nil)
	f.start()
	f.gets("ana", 1, 3, 5)
}

func TestAFolderIsNotCarriedToANetworkThatWasFoundedFromAnother(t *testing.T) {
	f := newFirm(t)
	f.queueAll()
	require.Error(t, f.moveOver(clienttest.NewUnder(2, nil).Refound(0)))
	require.ErrorContains(t, Run(t.Context(), f.Config), "which was founded from")
}
