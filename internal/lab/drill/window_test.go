package drill

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/liar"
	"github.com/tallyport/quillway/ledger"
)

func (r *Run) hasLogged(name, words string) bool {
	log, err := os.ReadFile(devnet.LogFile(r.Network.Dir, name))
	r.Must(err)
	return strings.Contains(string(log), words)
}

// The liar pays from the last account, so the load must leave that alone.
func withRefsAndSpareAccounts(config *Config) {
	config.Network.RuleVersion, config.Load.Traffic.Accounts = ledger.NewestRuleVersion, 900
}

const firstSnapshot = 64

var refsFromASnapshot = &Drill{
	Name: "refs-from-a-snapshot", Weights: quarters, MinSigners: 4,
	Script: func(r *Run) {
		key := ledger.DevKey(r.Network.Accounts - 1)
		first := ledger.Payment{To: ledger.Key{1}, Amount: 1, Ref: ledger.NamedRef(ledger.KeyOf(key), liar.RepeatedRef)}.Sign(r.Net.Genesis.ChainID(), key)
		r.requirePaid(first)
		for r.Status().Height < firstSnapshot {
			r.AwaitBlocks(1)
		}
		r.Await("an anchor, without which an empty node takes no snapshot", func() bool { return r.Status().AnchoredHeight > firstSnapshot })
		for _, name := range r.named("signer") {
			r.Await(name+" to save its snapshot", func() bool {
				saved, _ := filepath.Glob(filepath.Join(r.node(name).Dir, "data", "*", "snapshots", "*.accounts"))
				return len(saved) > 0
			})
		}
		wiped, _ := r.damage("wipe role=signer count=1", "files_erased")
		signer := wiped.Victims[0]
		r.Prove(r.hasLogged(signer, "installed a snapshot"), "%s replayed every block", signer)

		lie := r.awaitDeed(r.Inject("bad_block flaw=repeated_ref"), "bad_blocks")
		r.Await(signer+" to refuse the block for its ref", func() bool { return r.hasLogged(signer, "already paid or closed this ref") })
		r.Heal(lie)
		r.awaitSignature(signer)

		var winner api.Receipt
		r.Get(fmt.Sprint("/v1/accounts/", first.From(), "/refs/", first.Ref()), &winner)
		r.Require(winner.ID == first.ID(r.Net.Genesis.ChainID()).String(), "the ref was paid again, by %s", winner.ID)
	},
}

func TestASignerWithAnEmptyDiskRefusesABlockThatRepeatsARefFromBeforeItsSnapshot(t *testing.T) {
	t.Parallel()
	config := small(t, refsFromASnapshot)
	withRefsAndSpareAccounts(&config)
	config.Network.BlockInterval = 200 * time.Millisecond
	require.Positive(t, keepsThePromises(t, refsFromASnapshot, config).Refs.Paid)
}

// The liar's block is valid: it is dated just after its parent, and so is its payment's deadline. But that is 4 s ago.
func TestInSimulatedTimeAProducerThatHoldsItsDateBackGetsNoLatePaymentSigned(t *testing.T) {
	d := &Drill{Name: "late-payment", Script: func(r *Run) {
		halt := r.Steady()
		lie := r.Inject("bad_block flaw=late_payment")
		r.Heal(r.replaced(r.awaitDeed(lie, "bad_blocks")))
		r.Heal(halt)
		r.AwaitBlocks(2)
		var victim api.Account
		r.Get("/v1/accounts/"+ledger.KeyOf(ledger.DevKey(r.Network.Accounts-1)).String(), &victim)
		r.Require(victim.Nonce == 0, "a payment was signed seconds after its deadline")
		r.Prove(!r.hasLogged(r.named("signer")[0], "refusing an invalid block"), "the block had another flaw")
	}}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		withRefsAndSpareAccounts(&config)
		config.Network.BlockInterval = 4 * time.Second
		keepsThePromises(t, d, config)
	})
}
