package succession

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// SettingsEdits turn the settings into the next. What is nil stays as it is.
type SettingsEdits struct {
	RuleVersion, PromisedRate      *uint32
	MaxBlockBytes, MinFee, Reserve *uint64
	Standing, Gateways             MemberEdits

	Keepers     []string     // all of them, by name or key; or None
	NoBucket    []ledger.Key // the added gateways that could not be keepers
	Buckets     BucketEdits
	Followers   FollowerEdits
	SelfUpgrade *time.Duration
	Simulator   *ledger.Key
	Promises    Promises
	Pace        PaceEdits
	Currencies  CurrencyEdits
}

// MemberEdits change a list of members. One that is removed and added again has moved or been renamed.
type MemberEdits struct {
	Remove []string // names or keys
	Add    []ledger.Member
}

func (e SettingsEdits) apply(settings ledger.Settings, genesis *ledger.Genesis) (*ledger.Settings, error) {
	usual := e.usualKeepers(&settings)
	settings.DropNotice()
	replace(&settings.RuleVersion, e.RuleVersion)
	replace(&settings.MaxBlockBytes, e.MaxBlockBytes)
	replace(&settings.PromisedRate, e.PromisedRate)
	replace(&settings.MinFee, e.MinFee)
	replace(&settings.Reserve, e.Reserve)
	if err := e.Currencies.Apply(&settings, genesis.Opening, []string{"decimals"}, []string{"decimals", "min-fee", "reserve", "supply", "issuer"}); err != nil {
		return nil, err
	}
	if first := settings.Currencies()[0]; first.Decimals > 0 && (e.MinFee != nil || e.Reserve != nil) {
		return nil, fmt.Errorf("--min-fee and --reserve do not say what they count; write them as --currency %s,min-fee=%s", first.Code, first.Number(first.MinFee))
	}
	var standingErr, gatewaysErr error
	settings.Standing, standingErr = e.Standing.apply("standing producer", settings.Standing)
	settings.Gateways, gatewaysErr = e.Gateways.apply("listed gateway", settings.Gateways)
	if e.Simulator != nil {
		if !settings.Has(ledger.NamedKeepers) {
			return nil, errors.New("only settings of rule version 2 or later name the simulator's key; add --rule-version 2")
		}
		settings.SetSimulator(*e.Simulator)
	}
	if e.SelfUpgrade != nil {
		if err := settings.SetSelfUpgrade(*e.SelfUpgrade); err != nil {
			return nil, fmt.Errorf("--self-upgrade: %w", err)
		}
	}
	paceErr := e.Pace.Apply(&settings, genesis)
	interval := settings.BlockInterval(genesis)
	return &settings, errors.Join(standingErr, gatewaysErr, paceErr, ChooseKeepers(&settings, e.Keepers, usual), e.Buckets.Apply(&settings), e.Followers.Apply(&settings),
		e.Promises.Apply(&settings, interval))
}

func replace[T any](value, with *T) {
	if with != nil {
		*value = *with
	}
}

func (e MemberEdits) apply(role string, members ledger.Members) (ledger.Members, error) {
	members = append(ledger.Members{}, members...)
	for _, who := range e.Remove {
		i, err := findMember(role, members, who)
		if err != nil {
			return nil, err
		}
		members = slices.Delete(members, i, i+1)
	}
	return append(members, e.Add...), nil
}

func findMember(role string, members ledger.Members, who string) (int, error) {
	var found []int
	var names []string
	for i, m := range members {
		if names = append(names, Printable(m.Name)); m.Name == who || m.Key.String() == who {
			found = append(found, i)
		}
	}
	if len(found) != 1 {
		return 0, fmt.Errorf("%d of the %ss have the name or key %.80q; their names are: %s", len(found), role, who, strings.Join(names, ", "))
	}
	return found[0], nil
}

// checkSettings is stricter than the chain: it also refuses valid settings that must be a mistake.
func (p *Proposal) checkSettings() error {
	if p.Settings == nil {
		return errors.New("it holds no settings")
	}
	err := p.Settings.Validate()
	if err != nil {
		return fmt.Errorf("no network could run on the new settings: %w", err)
	}
	if len(p.Settings.Additions().Joining) > 0 {
		return errors.New("its settings name nodes as joining, which only a notice may; propose the change that adds them")
	}
	for _, signer := range p.Next.Signers {
		if p.Settings.Standing.Has(signer.Key) || p.Settings.Gateways.Has(signer.Key) {
			return fmt.Errorf("the signer %q has the key of a standing producer or a listed gateway; each node needs its own", signer.Name)
		}
	}
	if err := p.CurrentSettings.CheckSuccessor(p.Settings, p.opening); err != nil {
		return err
	}
	if err := p.Settings.CheckClosedPrices(p.CurrentSettings); err != nil {
		return err
	}
	for _, c := range p.Settings.CurrenciesOn(p.opening) {
		if slices.Contains(p.CurrentSettings.CurrenciesOn(p.opening), c) && c.MinFee == 0 && c.Reserve == 0 {
			continue // a genesis may list a free currency that has no money yet
		}
		if c.MinFee >= c.Supply || c.Reserve >= c.Supply-c.MinFee {
			return fmt.Errorf("nobody could ever pay: the least fee and the reserve add up to the whole supply of %s", c.Format(c.Supply))
		}
	}
	if p.changesPromises() {
		return p.Settings.CheckPromises(p.interval())
	}
	return nil
}

func (p *Proposal) changesPromises() bool {
	old, next := p.CurrentSettings, p.Settings
	return p.interval() != old.BlockInterval(p.genesis) ||
		next.PromisedRate != old.PromisedRate || !slices.Equal(next.Rates(), old.Rates()) || next.MaxBlockBytes != old.MaxBlockBytes
}

// describeSettings says every way in which the two settings differ.
func (p *Proposal) describeSettings() string {
	old, next := p.CurrentSettings, p.Settings
	if old.Hash() == next.Hash() {
		return "The settings would not change.\n"
	}
	text := "The settings would change:\n\n" + details(numbersOf(old, p.genesis), numbersOf(next, p.genesis)) +
		describeMembers("standing producer", old.Standing, next.Standing) + describeMembers("listed gateway", old.Gateways, next.Gateways) +
		describeMembers("keeper", old.Keepers(), next.Keepers()) + describePace(old, next, p.genesis)
	before, after := old.CurrenciesOn(p.opening), next.CurrenciesOn(p.opening)
	text += describeCurrencies(before, after) + describeOpeners(old.Openers(), next.Openers(), after)
	if !old.Has(ledger.NamedKeepers) && next.RuleVersion > old.RuleVersion {
		text += "\nAny money at an address that is marked for another currency, which nobody can spend, would go to the network's account.\n"
	}
	if next.RuleVersion != old.RuleVersion {
		text += fmt.Sprintf("\nEvery node that does not know rule version %d would stop. This program knows up to %d.\n", next.RuleVersion, ledger.NewestRuleVersion)
	}
	if ledger.StopsWallets(old.RuleVersion, next.RuleVersion) {
		text += "So would every wallet that was built for an earlier one, so release those first.\n"
	} else if next.RuleVersion != old.RuleVersion {
		text += "Wallets would go on as they are.\n"
	}
	if !bytes.Equal(next.More, old.More) && !bytes.Equal(next.More, next.Additions().More()) {
		text += fmt.Sprintf("\nSettings that this program cannot read would change, to %x.\n", []byte(next.More))
	}
	if DescribeKeepers(next) != DescribeKeepers(old) || !slices.Equal(next.Gateways, old.Gateways) {
		text += "\n" + DescribeKeepers(next)
	}
	if p.changesPromises() {
		text += "\n" + DescribePromises(next, p.interval()) + DescribeMachines(p.Next, next, p.interval(), p.opening.Accounts)
	}
	if !slices.Equal(before, after) {
		text += "\n" + DescribeBounds(p.opening, next)
	}
	return text
}

// DescribeRefounding compares the settings that a chain handed on with those of the genesis that follows it. Neither names a node.
func DescribeRefounding(last, next *ledger.Settings, genesis *ledger.Genesis) string {
	changes := details(numbersOf(last, genesis), numbersOf(next, genesis)) +
		describeCurrencies(last.Currencies(), next.Currencies()) + describeOpeners(last.Openers(), next.Openers(), next.Currencies())
	if changes == "" {
		return "The settings are those of the earlier network.\n"
	}
	return "The founder has changed these settings of the earlier network:\n\n" + changes
}

func numbersOf(s *ledger.Settings, genesis *ledger.Genesis) []field {
	simulator := None
	if key := s.Additions().Simulator; key != (ledger.Key{}) {
		simulator = key.String()
	}
	joining := None
	if keys := s.Additions().Joining; len(keys) > 0 {
		joining = strings.Trim(fmt.Sprint(keys), "[]")
	}
	window := None
	if s.Has(ledger.RefTransfers) {
		window = fmt.Sprintf("%d blocks, %d refs", s.RefWindow().Blocks, s.RefWindow().Stubs)
	}
	copies := "every keeper"
	if s.Copies() > 0 {
		copies = fmt.Sprint(s.Copies())
	}
	selfUpgrade := "off"
	if s.SelfUpgrade() > 0 {
		selfUpgrade = fmt.Sprint("after ", s.SelfUpgrade())
	}
	earlier := None
	if e := s.Additions().Earlier; e != (ledger.EarlierChain{}) {
		earlier = fmt.Sprintf("%s, after block %d", e.ChainID, e.Height)
	}
	return []field{
		{"rule version", fmt.Sprint(s.RuleVersion)},
		{"block interval", s.BlockInterval(genesis).String()},
		{"slack", s.Slack().String()},
		{"largest block", fmt.Sprintf("%d bytes", s.MaxBlockBytes)},
		{"least fee", s.Currencies().Format(0, s.MinFee)},
		{"reserve", s.Currencies().Format(0, s.Reserve)},
		{"promised rate", fmt.Sprintf("%d a second", s.PromisedRate)},
		{"own rates", ownRates(s)},
		{"simulator key", simulator},
		{"joining", joining},
		{"window of refs", window},
		{"earlier chain", earlier},
		{"copies", copies},
		{"stand-ins", map[bool]string{false: "off", true: "on"}[s.StandIns()]},
		{"self-upgrade", selfUpgrade},
		{"readers", describeReaders(s)},
	}
}

func describeMembers(role string, old, next ledger.Members) (text string) {
	fields := func(m ledger.Member) []field {
		return []field{{"name", Printable(m.Name)}, {"address", Printable(m.Address)}, {"key", m.Key.String()}}
	}
	var stayed, staying []ledger.Key // in the old order, and in the new
	for _, m := range old {
		if next.Has(m.Key) {
			stayed = append(stayed, m.Key)
		} else {
			text += fmt.Sprintf("  - %s %s leaves\n%s", role, Printable(m.Name), details(fields(m), nil))
		}
	}
	for _, m := range next {
		i := slices.IndexFunc(old, func(other ledger.Member) bool { return other.Key == m.Key })
		if i < 0 {
			text += fmt.Sprintf("  + %s %s joins\n%s", role, Printable(m.Name), details(fields(m), nil))
			continue
		}
		staying = append(staying, m.Key)
		if old[i] != m {
			text += fmt.Sprintf("  ~ %s %s changes\n%s", role, Printable(old[i].Name), details(fields(old[i]), fields(m)))
		}
	}
	if !slices.Equal(stayed, staying) {
		text += fmt.Sprintf("  ~ the %ss change their order\n", role)
	}
	return text
}

// ListSettings shows settings as a table.
func ListSettings(s *ledger.Settings, genesis *ledger.Genesis) string {
	var text strings.Builder
	for _, f := range numbersOf(s, genesis) {
		fmt.Fprintf(&text, "  %-14s %s\n", f.name, f.value)
	}
	return text.String() + listCurrencies(s.CurrenciesOn(genesis.Opening), s.Openers()) + "\n" + listMembers(s, nil)
}

// listMembers has a last column for each member that has a note.
func listMembers(s *ledger.Settings, notes map[ledger.Key]string) string {
	var rows [][]string
	for _, m := range s.Standing {
		rows = append(rows, []string{"standing producer", Printable(m.Name), Printable(m.Address), m.Key.String(), notes[m.Key]})
	}
	for _, m := range s.Gateways {
		role := "listed gateway"
		if s.Keepers().Has(m.Key) {
			role += ", keeper"
		}
		rows = append(rows, []string{role, Printable(m.Name), Printable(m.Address), m.Key.String(), notes[m.Key]})
	}
	return tabulate(rows)
}

// accountMemoryBytes is an account's record, with its share of the index and of the state tree.
const accountMemoryBytes = 64

// DescribeBounds says how far the prices let somebody who held every currency's whole supply grow every node. Nodes keep
// all currencies in one table, so the bound that matters is their sum.
func DescribeBounds(opening ledger.Opening, s *ledger.Settings) (text string) {
	const gigabyte = 1e9
	list, all := s.CurrenciesOn(opening), opening.Accounts
	memory := func(accounts uint64) string {
		return fmt.Sprintf("allows at most %d accounts, besides any opened under a lower one: %.1f GB of every node's memory.\n", accounts, float64(accounts)*accountMemoryBytes/gigabyte)
	}
	for number, c := range list {
		most, in := uint64(ledger.MaxAccounts), strings.TrimSuffix(" in "+c.Code, " in ")
		if c.Reserve > 0 {
			most = min(c.Supply/c.Reserve, most)
		}
		switch all = min(all+most, ledger.MaxAccounts); {
		case c.Reserve == 0 && len(s.Openers().Of(uint8(number))) > 0:
			text += fmt.Sprintf("There is no reserve%s, and only the openers can open accounts. They alone bound every node's memory.\n", in)
		case c.Reserve == 0:
			text += fmt.Sprintf("With no reserve%s, anybody can open accounts until every node runs out of memory.\n", in)
		case len(list) == 1:
			text += fmt.Sprintf("A reserve of %s %s", c.Format(c.Reserve), memory(all))
		default:
			text += fmt.Sprintf("A reserve of %s allows %d new accounts.\n", c.Format(c.Reserve), most)
		}
		if c.MinFee == 0 {
			text += fmt.Sprintf("With no least fee%s, anybody can fill every block, and the archives, for nothing.\n", in)
			continue
		}
		cost := math.Round(min(float64(c.MinFee)*gigabyte/float64(ledger.WeightBytes), 1<<63))
		text += fmt.Sprintf("At a least fee of %s, a gigabyte of history costs at least %s of the supply of %s.\n", c.Format(c.MinFee), c.Format(uint64(cost)), c.Format(c.Supply))
	}
	if len(list) > 1 {
		text += "For all currencies together, that " + memory(all)
	}
	return text
}
