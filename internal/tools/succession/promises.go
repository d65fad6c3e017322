package succession

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// surge is how many times the peak a block has room for, if any block can be that large.
const surge = 2

// Promises say what a network must carry. The zero value changes nothing.
type Promises struct {
	Rates []string // GATEWAY=RATE, by name or key, for those that take an unusual share
	Peak  uint32   // of the whole network, in transfers a second
}

// Apply sets the gateways' own rates. Given a peak, it then chooses the others' rate and makes blocks large enough.
func (p Promises) Apply(s *ledger.Settings, interval time.Duration) error {
	var changes []ledger.GatewayRate
	for _, text := range p.Rates {
		who, number, _ := strings.Cut(text, "=")
		rate, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return fmt.Errorf("%.80q is not GATEWAY=RATE, with a whole number of transfers a second", text)
		}
		i, err := findMember("listed gateway", s.Gateways, who)
		if err != nil {
			return err
		}
		changes = append(changes, ledger.GatewayRate{Gateway: s.Gateways[i].Key, Rate: uint32(rate)})
	}
	if len(changes) > 0 && !s.Has(ledger.MoreSettings) {
		return errors.New("a gateway can have its own rate only from rule version 2; add --rule-version 2")
	}
	if len(changes)+len(s.Additions().Rates) > 0 {
		s.SetRates(changes...)
	}
	if p.Peak == 0 || len(s.Gateways) == 0 { // CheckPromises reports the second
		return nil
	}
	return fitPeak(s, int(p.Peak), interval)
}

// fitPeak promises no more than it must, since signers have to be able to check all that is promised.
func fitPeak(s *ledger.Settings, peak int, interval time.Duration) error {
	leastRateWhere := func(holds func() bool) uint32 {
		return uint32(1 + sort.Search(peak, func(i int) bool { s.PromisedRate = uint32(i + 1); return holds() }))
	}
	enough := leastRateWhere(func() bool { return withoutARegion(s) >= peak })
	tooMuch := leastRateWhere(func() bool { return s.PromisedPerBlock(interval)*ledger.WeightBytes > ledger.MaxBlockBytes })
	s.PromisedRate = max(1, min(enough, tooMuch-1))
	switch {
	case int(enough) > peak:
		return fmt.Errorf("the gateways' own rates do not cover a peak of %d a second once a third of the gateways are lost; raise them", peak)
	case s.PromisedPerBlock(time.Second) < peak:
		return fmt.Errorf("no block can hold %s of a peak of %d a second; lower --peak", interval, peak)
	}
	transfers := max(s.PromisedPerBlock(interval), int(surge*float64(peak)*interval.Seconds()))
	s.MaxBlockBytes = max(s.MaxBlockBytes, uint64(min(transfers*ledger.WeightBytes, ledger.MaxBlockBytes)))
	return nil
}

// withoutARegion is the sum of the promises that are left when a region is lost. The settings name no regions, so that is
// taken to be the third of the gateways that are promised most, but never the only gateway.
func withoutARegion(s *ledger.Settings) (sum int) {
	rates := slices.Sorted(slices.Values(s.Rates()))
	for _, rate := range rates[:max(2*len(rates)/3, min(len(rates), 1))] {
		sum += int(rate)
	}
	return sum
}

// DescribePromises gives the sum of the promises to the listed gateways, which signers must be able to check.
func DescribePromises(s *ledger.Settings, interval time.Duration) string {
	perBlock := s.PromisedPerBlock(interval)
	text := fmt.Sprintf("The promises to the listed gateways add up to %d transfers a second: %d in each block, or %.0f%% of the largest.\n"+
		"The slowest quorum of signers must be able to check that many, with time to spare.\n",
		s.PromisedPerBlock(time.Second), perBlock, 100*float64(perBlock*ledger.WeightBytes)/float64(s.MaxBlockBytes))
	if len(s.Gateways) > 1 {
		text += fmt.Sprintf("If a third of the gateways are lost, the rest are promised at least %d a second.\n", withoutARegion(s))
	}
	return text
}

// ownRates gives each gateway's key too, since two may have one name.
func ownRates(s *ledger.Settings) string {
	var each []string
	for _, own := range s.Additions().Rates {
		if i := slices.Index(s.Gateways.Keys(), own.Gateway); i >= 0 {
			each = append(each, fmt.Sprintf("%d for %s (%s)", own.Rate, Printable(s.Gateways[i].Name), own.Gateway.Short()))
		}
	}
	return cmp.Or(strings.Join(each, ", "), None)
}
