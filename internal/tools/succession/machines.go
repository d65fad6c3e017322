package succession

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/ledger"
)

// What things cost, rounded up. journal/one-number.md says where each figure is from.
const (
	checkMicros   = 25 // of a transfer, at any node
	produceMicros = 15 // more, at the producer
	requestMicros = 90
	requestsEach  = 5    // a payment, and four proven reads
	replyBytes    = 3600 // with its proof, in JSON
	waitingBytes  = 800  // of a transfer in a pool or an outbox
	snapshotBytes = 100  // for each account, while one snapshot replaces another
	slack         = 1.5
)

// DescribeMachines estimates what each role needs if every promise is used. The gateway is the one that is promised most, and
// its wallets pay one at a time. Disks hold a day at the peak, for when nothing can be dropped.
func DescribeMachines(signers *ledger.SignerSet, s *ledger.Settings, interval time.Duration, accounts uint64) string {
	if len(s.Gateways) == 0 {
		return ""
	}
	const gigabyte, ownBytes, blocksHeld, windowBytes, connectionsBytes = 1e9, 3e9, 16, 32 << 30, 4e9
	rates, limits := s.Rates(), budget.Of(s, interval)
	busiest := slices.Index(rates, slices.Max(rates))
	sum, requests := float64(s.PromisedPerBlock(time.Second)), requestsEach*float64(rates[busiest])
	memory := ownBytes + float64(accounts*accountMemoryBytes+blocksHeld*s.MaxBlockBytes)
	disk := float64(accounts*snapshotBytes) + float64(withoutARegion(s)*ledger.WeightBytes)*(24*time.Hour).Seconds()
	copyBytes := sum * float64(ledger.WeightBytes) // a second
	row := func(role string, micros, moreMemory, sentBytes, leastMbit, moreDisk float64) []string {
		return []string{
			role,
			fmt.Sprintf("%.0f cores", 1+math.Ceil(slack*(sum*checkMicros+micros)/1e6)),
			fmt.Sprintf("%.0f GB of memory", math.Ceil((memory+moreMemory)/gigabyte)),
			fmt.Sprintf("%.0f Mbit/s up", max(leastMbit, math.Ceil(slack*sentBytes*8/1e6))),
			fmt.Sprintf("%.0f GB of disk", math.Ceil((disk+moreDisk)/gigabyte)),
		}
	}
	outbox := limits.Gateway(s.Gateways[busiest].Key).Outbox()
	return fmt.Sprintf("\nFor those promises and %d accounts, each role needs about:\n", accounts) + tabulate([][]string{
		row("heaviest signer", 0, 0, mostCopies(signers, s)*copyBytes, 100, 0),
		row("producer", sum*produceMicros, float64(limits.Pool()*waitingBytes), 2*copyBytes, 250, 0),
		row("busiest gateway", requests*requestMicros, connectionsBytes+float64(outbox*waitingBytes), requests*replyBytes, 100, windowBytes),
	})
}
