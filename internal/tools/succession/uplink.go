package succession

import (
	"fmt"
	"math"
	"time"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
)

// DescribeUplink says how fast the heaviest signer must send in order to spread blocks. The more of the weight a few
// signers hold, the more they send.
func DescribeUplink(signers *ledger.SignerSet, s *ledger.Settings, interval time.Duration) string {
	copies := mostCopies(signers, s)
	mbit := func(blockBytes float64) float64 { return math.Ceil(copies * blockBytes * 8 / 1e6 / interval.Seconds()) }
	return fmt.Sprintf("The heaviest signer sends %.1f copies of each block. Its uplink must carry %.0f Mbit/s for the promises,\n"+
		"and %.0f Mbit/s for the largest blocks.\n",
		copies, mbit(float64(s.PromisedPerBlock(interval)*ledger.WeightBytes)), mbit(float64(s.MaxBlockBytes)))
}

func mostCopies(signers *ledger.SignerSet, s *ledger.Settings) float64 {
	followers := len(s.Gateways) + len(s.Standing) - 1 // the acting producer is sent nothing
	return relay.CodeOf(signers).MostCopies(followers)
}
