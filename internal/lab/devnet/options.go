package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// Options describe a new devnet. One that already exists keeps its shape, and
// heeds only Dir, the links' speeds, Program and Log. WithDefaults says what zero means.
type Options struct {
	Dir string // empty picks a new temporary folder

	Signers, Producers, Gateways int
	// Outsiders are more producers, which the genesis does not name, and which outbid the others.
	Outsiders int
	// Weights are the signers' own, and so also give their number. Without
	// them, weights are equal, or skewed by rank if Regions or Skewed is set.
	Weights []uint64
	Skewed  bool
	// Regions shows what distance costs: a p99 of 2.62 s in five regions, where a lighter run with no distance had 2.02 s.
	// It is off because its delays slow every test. Turn it on to measure waits as wallets would see them. See
	// journal/one-request.md.
	Regions bool // spreads the nodes over five regions, with their delays
	// LibraryEvery makes every nth signer check signatures with the library alone. 0 makes none.
	// That would show a signature on which the two checks differ; none has been found. It is off because such a signer
	// takes about 17 µs a transfer, and not 9. Drills turn it on. See journal/checking-signatures.md.
	LibraryEvery int

	Accounts     uint64 // whose keys are ledger.DevKey(i)
	IdleAccounts uint64 // that only take up room
	// Scatter deals the accounts evenly among the idle ones. Traffic that falls on a few pages flatters the state root, replay
	// and snapshots, so turn it on to measure those. It is off so that account i is at position i. See journal/an-hour-of-a-country.md.
	Scatter bool
	Balance uint64 // of each

	Base                        string // service.Simchain, or service.Bitcoin for btcd in regtest mode
	BaseInterval, BlockInterval time.Duration
	Slack                       time.Duration
	MaxBlockBytes               uint64
	PromisedRate                uint32
	MinFee, Reserve             uint64
	RuleVersion                 uint32
	RefWindow                   ledger.RefWindow // a small one makes claims lapse within a test
	// Money founds ledger.DevCurrencies. It funds their issuers and freezers, and a ledger.DevPesos and a
	// ledger.DevShared for each of the Accounts.
	Money bool
	// Openers implies Money. It gives each currency two openers in place of a reserve: the accounts of the key ledger.DevOpener, and
	// of the last key, which is the faucet's.
	Openers bool
	// Private founds a private network, whose followers are ledger.DevFollower and the nodes that are no members.
	Private bool
	// AnySimulator leaves the simulator's key out of the settings, so that a test can mine the base chain itself; it saves no
	// time. It is off because nodes then believe a stranger's simulator too. See journal/signing-the-simulator.md.
	AnySimulator bool

	// TLS puts handshakes and encryption into a run; their cost was not measured alone. It is off because every other
	// program must then be told to trust the certificate. Turn it on to measure or attack a gateway as the internet would.
	// See journal/sharing-a-gateway.md.
	TLS            bool   // gateways serve it, with a certificate that the devnet makes
	MaxConnections int    // of each gateway; 0 leaves its default
	ProxyAddress   string // that gateways trust; by default the one that the lab's own clients come from

	// Bucket is one that all gateways share. Without it each has a folder in the network's, where no
	// fault reaches it; or beside its data, on a host of its own; or in its data, if BucketsInData.
	Bucket string
	// BucketsInData lets a disk's faults reach the bucket too; that gain has no figure. It is off because signers then
	// drop no block, so pruning would go untested. Turn it on to play faults of the disk, as the drill mishaps does. See
	// journal/bugs/bug-storage-1.md.
	BucketsInData bool
	// Keepers is how many of the first gateways are keepers. Nil means all of them, if they have two buckets apart from
	// their data, and otherwise none.
	Keepers  *int
	Copies   *uint8 // nil leaves some keepers spare, as a genesis does
	StandIns bool   // as in ledger.Settings
	Window   string // of the gateways' archives; empty leaves the default

	LinkMbit     int // of each node, each way, in simulated time; 0 is unlimited
	ProducerMbit int // gives the producers faster links than that

	Program string       // the quillway binary; empty means this one
	Log     *slog.Logger // for faults and crashes; may be nil
}

// WithDefaults fills in what is not set, as a plain `quillway devnet` has it.
func (o Options) WithDefaults() Options {
	o.Signers = cmp.Or(o.Signers, len(o.Weights), 7)
	o.Producers = cmp.Or(o.Producers, 3)
	o.Gateways = cmp.Or(o.Gateways, 2)
	o.Accounts = cmp.Or(o.Accounts, 10_000)
	o.Balance = cmp.Or(o.Balance, 100_000_000_000)
	o.Base = cmp.Or(o.Base, service.Simchain)
	o.BaseInterval = cmp.Or(o.BaseInterval, 20*time.Second)
	o.BlockInterval = cmp.Or(o.BlockInterval, 2*time.Second)
	o.Slack = cmp.Or(o.Slack, ledger.DefaultSlack)
	o.MaxBlockBytes = cmp.Or(o.MaxBlockBytes, 32<<20)
	o.PromisedRate = cmp.Or(o.PromisedRate, ledger.DefaultPromisedRate)
	o.Money = o.Money || o.Openers
	if dollars := ledger.DevCurrencies()[ledger.DevUSD]; o.Openers {
		o.MinFee = cmp.Or(o.MinFee, dollars.MinFee)
	} else if o.Money {
		o.MinFee, o.Reserve = cmp.Or(o.MinFee, dollars.MinFee), cmp.Or(o.Reserve, dollars.Reserve)
	}
	o.RuleVersion = cmp.Or(o.RuleVersion, ledger.DefaultRuleVersion)
	return o
}

func (o Options) keepers() int {
	switch {
	case o.Keepers != nil:
		return *o.Keepers
	case o.Bucket != "" || o.BucketsInData || o.Gateways < ledger.MinKeepers:
		return 0
	}
	return o.Gateways
}

func (o Options) opening() *ledger.DevOpening {
	dev := &ledger.DevOpening{Keyed: o.Accounts, Balance: o.Balance, Money: o.Money, Private: o.Private}
	if o.Scatter {
		dev.Gap = uint32(o.IdleAccounts / max(dev.Owned(), 1))
	}
	return dev
}

// setCurrencies lists those of a devnet with Money.
func (o Options) setCurrencies(settings *ledger.Settings, opening ledger.Opening) {
	list := ledger.DevCurrencies()
	list[0].MinFee, list[0].Reserve = o.MinFee, o.Reserve
	for number := range list {
		list[number].Supply = opening.Dev.Supply(opening.Accounts, uint8(number))
	}
	if o.Openers {
		list[ledger.DevMXN].Reserve = 0
		settings.SetOpeners(ledger.DevUSD, []ledger.Key{ledger.KeyOf(ledger.DevKey(ledger.DevOpener)), ledger.KeyOf(ledger.DevKey(o.Accounts - 1))})
		settings.SetOpeners(ledger.DevMXN, []ledger.Key{ledger.DevPesos(ledger.DevOpener).Address(), ledger.DevPesos(o.Accounts - 1).Address()})
	}
	settings.SetCurrencies(list)
}

const maxOtherNodes = 64 // of each role

func (o Options) check() error {
	switch {
	case o.Signers < 1 || o.Signers > ledger.MaxSigners:
		return fmt.Errorf("--signers must be from 1 to %d", ledger.MaxSigners)
	case min(o.Producers, o.Gateways) < 1 || max(o.Producers, o.Gateways) > maxOtherNodes:
		return fmt.Errorf("--producers and --gateways must be from 1 to %d", maxOtherNodes)
	case o.Outsiders < 0 || o.Outsiders > maxOtherNodes:
		return fmt.Errorf("--outsiders must be from 0 to %d", maxOtherNodes)
	case o.RuleVersion > ledger.NewestRuleVersion:
		return fmt.Errorf("--rule-version must be from %d to %d", ledger.FirstRuleVersion, ledger.NewestRuleVersion)
	case o.Money && !ledger.Money.In(o.RuleVersion):
		return errors.New("rule version 1 has no currencies; leave out --money")
	case o.Openers && !ledger.Openers.In(o.RuleVersion):
		return fmt.Errorf("--openers needs --rule-version %d or later", ledger.Openers.Since())
	case o.Private && !ledger.PrivateReads.In(o.RuleVersion):
		return fmt.Errorf("--private needs --rule-version %d or later", ledger.PrivateReads.Since())
	case o.RefWindow != ledger.RefWindow{} && !ledger.RefTransfers.In(o.RuleVersion):
		return fmt.Errorf("only rule version %d or later has a window of refs; add --rule-version %[1]d", ledger.RefTransfers.Since())
	case o.RefWindow.Blocks > ledger.MaxWindowBlocks || o.RefWindow.Stubs > ledger.MaxWindowStubs:
		return fmt.Errorf("--ref-window-blocks must be at most %d, and --ref-window-stubs at most %d", ledger.MaxWindowBlocks, ledger.MaxWindowStubs)
	case o.Keepers != nil && !ledger.NamedKeepers.In(o.RuleVersion):
		return errors.New("rule version 1 names no keepers; leave out --keepers")
	case o.keepers() != 0 && (o.keepers() < ledger.MinKeepers || o.keepers() > o.Gateways):
		return fmt.Errorf("--keepers must be 0, or from %d to the number of gateways", ledger.MinKeepers)
	case o.Copies != nil && *o.Copies > 0 && (!ledger.KeeperQuorum.In(o.RuleVersion) || *o.Copies < ledger.MinKeepers || int(*o.Copies) > o.keepers()):
		return fmt.Errorf("--copies must be 0, or from %d to the number of keepers; it needs --rule-version %d or later", ledger.MinKeepers, ledger.KeeperQuorum.Since())
	case o.StandIns && (!ledger.StandIns.In(o.RuleVersion) || o.keepers() == 0):
		return fmt.Errorf("--stand-ins needs keepers, and --rule-version %d or later", ledger.StandIns.Since())
	case len(o.Weights) > 0 && len(o.Weights) != o.Signers:
		return fmt.Errorf("there are %d weights for %d signers; give --weights alone", len(o.Weights), o.Signers)
	case o.Base != service.Simchain && o.Base != service.Bitcoin:
		return fmt.Errorf("--base must be %s or %s", service.Simchain, service.Bitcoin)
	case min(o.BaseInterval, o.BlockInterval) < time.Millisecond:
		return errors.New("the intervals must be at least 1ms")
	case max(o.Accounts, o.IdleAccounts) > math.MaxUint32 || o.Balance > math.MaxInt64/(o.opening().Owned()+o.IdleAccounts):
		return errors.New("the supply would not fit in 63 bits; lower --balance or the number of accounts")
	case o.MinFee >= o.Balance || o.Reserve >= o.Balance-o.MinFee:
		return errors.New("no account could pay; keep --min-fee and --reserve together below --balance")
	}
	settings := ledger.Settings{MaxBlockBytes: o.MaxBlockBytes, PromisedRate: o.PromisedRate, Gateways: make(ledger.Members, o.Gateways)}
	return settings.CheckPromises(o.BlockInterval)
}

const portsPerNode = 2 // for peers, and for HTTP

// ports counts one more for the base chain.
func (o Options) ports() int { return 1 + portsPerNode*(o.Gateways+o.Signers+o.Producers+o.Outsiders) }

// weights gives the signer of rank r a weight of 1000000/r^0.8 if they are to
// be skewed. A set so small that its first would hold over 30% stays equal.
func (o Options) weights() []uint64 {
	if len(o.Weights) > 0 {
		return o.Weights
	}
	const heaviest = 1_000_000
	weights, total := make([]uint64, o.Signers), uint64(0)
	for i := range weights {
		// The margin keeps an exact power, such as 32^0.8, from rounding down.
		weights[i] = uint64(heaviest/math.Pow(float64(i+1), 0.8) + 1e-6)
		total += weights[i]
	}
	if !o.Regions && !o.Skewed || 10*heaviest > 3*total {
		return slices.Repeat([]uint64{heaviest}, o.Signers)
	}
	return weights
}
