package succession

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAProposalShowsWhatConcentratedWeightAsksOfAnUplink(t *testing.T) {
	settings := &ledger.Settings{MaxBlockBytes: 25_000_000, PromisedRate: 1000, Gateways: make(ledger.Members, 5), Standing: make(ledger.Members, 1)}
	light := slices.Repeat([]uint64{1}, 30)
	even, lopsided := ledgertest.NewSigners(0, light...).Set, ledgertest.NewSigners(1, append(light, 35, 35)...).Set
	require.Contains(t, DescribeUplink(even, settings, 2*time.Second), "1.9 copies")

	p := &Proposal{Current: even, CurrentSettings: settings, Next: lopsided, Settings: settings, genesis: &ledger.Genesis{BlockIntervalMillis: 2000}}
	p.tip = &ledger.Tip{Signers: even, Settings: settings}
	require.Contains(t, p.Describe(), "33.6 copies of each block. Its uplink must carry 315 Mbit/s for the promises,\nand 3361 Mbit/s for the largest")
}
