package ledger

// The versions of the rules. A release that changes what is valid adds one, and applies the change only to blocks
// under settings of that version or a later one. A version that has been released never changes.
const (
	FirstRuleVersion = 1
	// DefaultRuleVersion is the one on which a network is founded, unless its founders choose another.
	DefaultRuleVersion = 4
	// NewestRuleVersion is the last that this program knows.
	NewestRuleVersion = 4
)

// A Feature is something that the rules have from one version on. Its value is that version. Code asks for a feature
// by name and never compares versions, so that each use of an old rule can be found when that rule is deleted.
type Feature uint32

// The features of rule version 2.
const (
	// MoreSettings lets settings have Additions.
	MoreSettings Feature = 2
	// Money brings further currencies, accounts with a policy, freezes and pockets.
	Money Feature = 2
	// NamedKeepers has the settings say which gateways keep history. Before, each gateway said so itself.
	NamedKeepers Feature = 2
	// ProducerRing hands a failed producer's turn round the standing producers, whatever the base chain does.
	ProducerRing Feature = 2
)

// The features of rule version 3.
const (
	// Notices let a switch add a signer or listed gateway only after a notice: a switch whose settings name that node as
	// joining. Signers then wait until the notice is final, so that nodes on older disks learn of the newcomer from
	// the base chain, and do not go on without what it remembers.
	Notices Feature = 3
)

// The features of rule version 4.
const (
	// RefTransfers has the ledger pay each ref of an account at most once.
	RefTransfers Feature = 4
	// DatedDeadlines lets a transfer expire at a block's date, since an outage stretches a deadline that is a height.
	DatedDeadlines Feature = 4
	// SignedStatus puts the anchored and final heights in every head, so that all gateways give one status.
	SignedStatus Feature = 4
	// KeeperQuorum lets signers drop a block that enough keepers have, so that a dead keeper fills no disk.
	KeeperQuorum Feature = 4
	// StandIns lets signers choose that most keepers' buckets stand in for a dead member at a cold start.
	StandIns Feature = 4
	// HeightWindow has signers pledge on a block's head, and vote on several heights at once.
	HeightWindow Feature = 4
	// ReaderVersions has wallets stop only at a version that changes proofs: see readers.go.
	ReaderVersions Feature = 4
	// SelfUpgrade lets signers choose that a new version switches on by itself, once nearly all have run it for a while.
	SelfUpgrade Feature = 4
	// PrivateReads lets founders choose that only followers, and the holders of passes, may read the ledger.
	PrivateReads Feature = 4
	// KeyChanges lets an account's keys change while its address stays: see rekey.go.
	KeyChanges Feature = 4
	// Openers lets a currency name the accounts that alone add records to the state, so that it needs no reserve.
	Openers Feature = 4
	// BulkTransfers put many payments under one signature, and let several be the parts of one payout: see parts.go.
	BulkTransfers Feature = 4
)

// Names that are reserved in rule version 4. No rule depends on them yet.
const (
	AddressRecords    Feature = 4 // members announce their own addresses
	CheckedComplaints Feature = 4 // a gateway's complaint carries its evidence
)

// Since is the first rule version that has the feature.
func (f Feature) Since() uint32 { return uint32(f) }

// In reports whether a rule version has the feature.
func (f Feature) In(ruleVersion uint32) bool { return ruleVersion >= f.Since() }

// Has reports whether the settings' rule version has a feature.
func (s *Settings) Has(f Feature) bool { return f.In(s.RuleVersion) }

// Has reports whether the epoch's rule version has a feature.
func (e Epoch) Has(f Feature) bool { return f.In(e.RuleVersion) }

// A settingTag is the byte that precedes one of the Additions in Settings.More.
type settingTag uint8

// The tags of rule versions 2 and 3.
const (
	tagNonKeepers settingTag = 1 + iota
	tagSimulator
	tagRates
	tagPace
	tagCurrencies
	tagJoining
	tagNoticeID
)

// The tags of rule version 4. One that Additions.fields does not list is reserved, and settings with it are refused.
const (
	tagEarlierChain settingTag = 8 + iota
	tagRefWindow
	tagCopies
	tagStandIns
	tagSelfUpgrade
	tagPrivateReads
	tagOpeners
)

// since is the first rule version whose settings may have the tag.
func (t settingTag) since() uint32 {
	switch {
	case t > tagNoticeID:
		return RefTransfers.Since()
	case t >= tagJoining:
		return Notices.Since()
	}
	return MoreSettings.Since()
}
