package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger/codec"
)

// MinKeepers is the fewest keepers that settings may name, unless they name none. With fewer, one lost bucket would
// lose history.
const MinKeepers = 2

// Additions are the settings that rule versions after the first add. They travel in Settings.More.
//
// To add one, give it a field here, and a line of fields with its tag. Its zero value must mean what held before it was added,
// since settings that are already in a chain lack it.
type Additions struct {
	// NonKeepers are the listed gateways that signers do not wait for, in the order in which they are listed. The others
	// are keepers, which is the safe meaning for a gateway that nobody thought about. See Settings.Keepers.
	NonKeepers []Key
	// Simulator is the key with which the simulated base chain signs. If it is zero, nodes believe any simulator.
	Simulator Key
	// Rates are promised to these listed gateways in place of Settings.PromisedRate. They are in the order of their listing.
	Rates []GatewayRate
	// Pace replaces the interval of the genesis, and the default slack.
	Pace Pace
	// Currencies leave out the prices of currency 0. Read them with Settings.Currencies.
	Currencies Currencies
	// Joining are the nodes that the next switch may make signers or listed gateways. See Notices.
	Joining []Key
	// NoticeID tells one proposal's notice from another's. Its change carries the same, and can follow no other notice.
	NoticeID Hash
	// Earlier names the last balances that this network opened with, if it did.
	Earlier EarlierChain
	// RefWindow shrinks the window of refs. Read it with Settings.RefWindow.
	RefWindow RefWindow
	// Copies is read with Settings.Copies.
	Copies uint8
	// StandIns is read with Settings.StandIns.
	StandIns bool
	// SelfUpgradeSeconds is read with Settings.SelfUpgrade.
	SelfUpgradeSeconds uint32
	// Privacy says who may read the ledger.
	Privacy Privacy
	// Openers are read with Settings.Openers.
	Openers OpenerList
}

// An EarlierChain is where a network's opening balances came from. Its accounts kept their nonces and fences, so a
// wallet's record of that chain, up to this height, says which refs are paid.
type EarlierChain struct {
	ChainID Hash   `json:"chain_id"`
	Height  uint64 `json:"height"`
}

// MaxOpeningNonce is the most that an account may bring from an earlier chain. No count of transfers takes that to the flags
// of its record, or past what every language's numbers hold exactly.
const MaxOpeningNonce = 1 << 52

// Code implements codec.Value.
func (e *EarlierChain) Code(c *codec.Codec) {
	e.ChainID.Code(c)
	c.U64(&e.Height)
}

// A GatewayRate is the promise to one listed gateway, in transfers a second.
type GatewayRate struct {
	Gateway Key    `json:"gateway"`
	Rate    uint32 `json:"rate"`
}

// Code implements codec.Value.
func (r *GatewayRate) Code(c *codec.Codec) {
	r.Gateway.Code(c)
	c.U32(&r.Rate)
}

// A field is the layout of one addition, and the tag that precedes it.
type field struct {
	tag   settingTag
	value layout
}

// fields lists the additions in the order of their tags.
func (a *Additions) fields() []field {
	return []field{
		{tagNonKeepers, func(c *codec.Codec) { codec.List(c, &a.NonKeepers, MaxListedGateways) }},
		{tagSimulator, a.Simulator.Code},
		{tagRates, func(c *codec.Codec) { codec.List(c, &a.Rates, MaxListedGateways) }},
		{tagPace, a.Pace.Code},
		{tagCurrencies, a.Currencies.Code},
		{tagJoining, func(c *codec.Codec) { codec.List(c, &a.Joining, maxJoining) }},
		{tagNoticeID, a.NoticeID.Code},
		{tagEarlierChain, a.Earlier.Code},
		{tagRefWindow, a.RefWindow.Code},
		{tagCopies, func(c *codec.Codec) { c.U8(&a.Copies) }},
		{tagStandIns, func(c *codec.Codec) { c.Bool(&a.StandIns) }},
		{tagSelfUpgrade, func(c *codec.Codec) { c.U32(&a.SelfUpgradeSeconds) }},
		{tagPrivateReads, a.Privacy.Code},
		{tagOpeners, a.Openers.Code},
	}
}

// nonZero lists the fields that More has.
func (a *Additions) nonZero() (set []field) {
	zeros := new(Additions).fields()
	for i, f := range a.fields() {
		if !bytes.Equal(codec.Encode(f.value), codec.Encode(zeros[i].value)) {
			set = append(set, f)
		}
	}
	return set
}

// A layout is a codec.Value that is made of a function.
type layout func(*codec.Codec)

func (l layout) Code(c *codec.Codec) { l(c) }

// More encodes the additions: the tag and the value of each that is not zero, in the order of the tags.
func (a Additions) More() (more More) {
	for _, f := range a.nonZero() {
		more = append(append(more, byte(f.tag)), codec.Encode(f.value)...)
	}
	return more
}

func (m More) parse() (Additions, error) { return m.parseUnder(NewestRuleVersion) }

// parseUnder passes over the settings that a later rule version than this program's has added, which follow all that it knows.
func (m More) parseUnder(ruleVersion uint32) (Additions, error) {
	var a Additions
	fields := a.fields()
	err := codec.Decode(m, layout(func(c *codec.Codec) {
		for len(c.Rest()) > 0 {
			tag := settingTag(c.Take(1)[0])
			if i := slices.IndexFunc(fields, func(f field) bool { return f.tag == tag }); i >= 0 {
				fields[i].value(c)
			} else if ruleVersion > NewestRuleVersion && tag > fields[len(fields)-1].tag {
				c.Take(len(c.Rest()))
			} else {
				c.Fail("no setting has the tag %d", tag)
			}
		}
	}))
	if err != nil {
		return Additions{}, err
	}
	return a, nil
}

// Additions decodes More. They are all zero under the first rule version, and if this program cannot read More.
func (s *Settings) Additions() Additions {
	if len(s.More) == 0 {
		return Additions{}
	}
	a, _ := s.More.parseUnder(s.RuleVersion) // Validate reports the error, under the versions that this program knows
	return a
}

// setAdditions leaves a More that cannot be read as it is, for Validate to refuse. To write back what
// could be read would drop the rest in silence.
func (s *Settings) setAdditions(a Additions) {
	if _, err := s.More.parse(); err == nil {
		s.More = a.More()
	}
}

// NamesKeepers reports whether the settings say who keeps history. Under the first rule version each listed gateway
// says for itself whether it does.
func (s *Settings) NamesKeepers() bool { return s.Has(NamedKeepers) }

// Keepers returns the listed gateways whose buckets must have a block before signers drop it: see Copies. If settings
// that name keepers name none, signers keep every block.
func (s *Settings) Keepers() Members {
	if !s.NamesKeepers() {
		return nil
	}
	others := s.Additions().NonKeepers
	return slices.DeleteFunc(slices.Clone(s.Gateways), func(m Member) bool { return slices.Contains(others, m.Key) })
}

// SetKeepers makes keepers of exactly those listed gateways that have one of these keys. Call it after any change
// to Gateways.
func (s *Settings) SetKeepers(keys []Key) {
	a := s.Additions()
	a.NonKeepers = slices.DeleteFunc(s.Gateways.Keys(), func(key Key) bool { return slices.Contains(keys, key) })
	s.setAdditions(a)
}

// SetSimulator names the key of the simulated base chain.
func (s *Settings) SetSimulator(key Key) {
	a := s.Additions()
	a.Simulator = key
	s.setAdditions(a)
}

// SetEarlierChain names the chain whose last balances a network opens with.
func (s *Settings) SetEarlierChain(earlier EarlierChain) {
	a := s.Additions()
	a.Earlier = earlier
	s.setAdditions(a)
}

// RateOf returns the transfers a second that are promised to a gateway.
func (s *Settings) RateOf(gateway Key) uint32 {
	return cmp.Or(lastRate(s.Additions().Rates, gateway), s.PromisedRate)
}

// Rates returns RateOf for each listed gateway.
func (s *Settings) Rates() []uint32 {
	own, rates := s.Additions().Rates, make([]uint32, len(s.Gateways))
	for i, g := range s.Gateways {
		rates[i] = cmp.Or(lastRate(own, g.Key), s.PromisedRate)
	}
	return rates
}

// SetRates gives listed gateways rates of their own, or takes one away with 0. Call it after any change to Gateways.
func (s *Settings) SetRates(changes ...GatewayRate) {
	a := s.Additions()
	wanted := slices.Concat(a.Rates, changes)
	a.Rates = nil
	for _, g := range s.Gateways {
		if rate := lastRate(wanted, g.Key); rate > 0 {
			a.Rates = append(a.Rates, GatewayRate{g.Key, rate})
		}
	}
	s.setAdditions(a)
}

func lastRate(rates []GatewayRate, gateway Key) uint32 {
	for _, r := range slices.Backward(rates) {
		if r.Gateway == gateway {
			return r.Rate
		}
	}
	return 0
}

// validateAdditions passes a version that this program does not know, so that it can follow a switch to it, and stop.
func (s *Settings) validateAdditions() error {
	if !s.Has(MoreSettings) || s.RuleVersion > NewestRuleVersion {
		return nil
	}
	a, err := s.More.parse()
	if err != nil {
		return fmt.Errorf("more does not hold settings of rule version %d: %w", s.RuleVersion, err)
	}
	keepers, again := s.Keepers(), *s
	again.SetKeepers(keepers.Keys())
	if again.SetRates(); !bytes.Equal(again.More, s.More) {
		return errors.New("more must have rising tags and no setting that is zero, and name only listed gateways, each once and in their order")
	}
	if len(keepers) > 0 && len(keepers) < MinKeepers {
		return fmt.Errorf("%.64q would be the only keeper, and its bucket the only copy of history; name at least %d keepers, or none", keepers[0].Name, MinKeepers)
	}
	return cmp.Or(a.Pace.validate(), a.RefWindow.validate(), a.Privacy.validate(), a.Currencies.validate(), a.Openers.validate(len(a.Currencies)), s.validateJoining(), a.checkVersion(s.RuleVersion), a.validateKeepers(len(keepers)))
}

// checkVersion refuses an addition that only a later rule version has, since programs of that time could not read it.
func (a *Additions) checkVersion(ruleVersion uint32) error {
	for _, f := range a.nonZero() {
		if ruleVersion < f.tag.since() {
			return fmt.Errorf("only settings of rule version %d or later have the setting with the tag %d", f.tag.since(), f.tag)
		}
	}
	return nil
}
