package drill

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// playScene plays a drill that only the tests have, in simulated time, where a missed target fails the test.
func playScene(t *testing.T, d *Drill) {
	devnettest.Simulate(t, func(t *testing.T) {
		seed, _ := seeds(t, d)
		require.Empty(t, keepsThePromises(t, d, simulated(t, d, seed)).Missed)
	})
}

// A deafPeer ignores all that it is told, and has nothing.
type deafPeer struct{}

func (deafPeer) Up(ledger.Key)                                             {}
func (deafPeer) Down(ledger.Key)                                           {}
func (deafPeer) Receive(ledger.Key, []byte)                                {}
func (deafPeer) Serve(context.Context, ledger.Key, []byte) ([]byte, error) { return nil, nil }

// A dismissed rival's anchor stays on the base chain, where anybody can copy it.
func TestInSimulatedTimeAStrangerWhoRepeatsADismissedAnchorStopsNothing(t *testing.T) {
	d := &Drill{Name: "repeated-rival", RaisesAlarms: true, Script: func(r *Run) {
		r.AwaitBlocks(4)
		awaitFinality(r)
		r.AwaitBlocks(2)
		awaitFinality(r)
		before := r.Status()
		f := r.forge(r.named("signer"), before.FinalHeight-1, before.Height+forgedLead)
		campaign := r.press(f.Press)
		top := f.Tip().Anchor()
		r.anchor(f, top.Height)
		r.awaitVerdict(f, top.Height, finality.ContradictsFinal.String())
		r.Must(campaign.Close())
		r.Prove(r.Status().Height+2 < top.Height, "the forger left too late")

		_, key, err := ed25519.GenerateKey(nil)
		r.Must(err)
		stranger, err := peer.Listen(peer.Config{Key: key, ChainID: r.Net.Genesis.ChainID(), Sockets: wan.Loopback()}, deafPeer{})
		r.Must(err)
		var nodes []peer.Member
		for _, node := range r.serving() {
			nodes = append(nodes, peer.Member{Key: r.keyOf(node.Name), Address: node.Address})
		}
		stranger.Want(nodes)
		for end := time.Now().Add(30 * time.Second); time.Now().Before(end) && wait.For(r.ctx, 250*time.Millisecond); {
			for _, node := range stranger.Connected() {
				stranger.Send(node, peer.Votes, tenure.Encode(&tenure.Status{Tip: top}))
			}
		}
		r.Must(stranger.Close())
		r.Say("the stranger has left, at block %d", r.Status().Height)
		r.Await("the real chain to outgrow the dismissed anchor", func() bool { return r.Status().Height > top.Height })
		r.requireNoAlarm()
	}}
	playScene(t, d)
}
