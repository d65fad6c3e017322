package founding

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

// Descriptors name the public files of a network's first nodes.
type Descriptors struct {
	Currencies  succession.CurrencyEdits
	Nodes       []string // of signers, producers, gateways and the simulator, each as [NAME=]FILE
	Standing    []string // of the producers that stand; by default, the first in Nodes
	Keepers     []string // names or keys of gateways, or succession.None; by default, those that have buckets
	Buckets     succession.BucketEdits
	SelfUpgrade time.Duration
	Promises    succession.Promises
	// NeedsSimulator refuses Nodes that lack the simulator's descriptor.
	NeedsSimulator bool
}

// ReadMembers reads descriptors of producers or of gateways, each given as FILE or NAME=FILE.
func ReadMembers(role service.Role, arguments []string) (members ledger.Members, err error) {
	for _, argument := range arguments {
		name, path := splitName(argument)
		m, err := readMember(role, path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		members = append(members, named(m, role, name))
	}
	return members, nil
}

// WithoutBuckets returns the keys of those gateways whose descriptors say that they could not be keepers.
func WithoutBuckets(arguments []string) (keys []ledger.Key) {
	for _, argument := range arguments {
		_, path := splitName(argument)
		data, _ := os.ReadFile(path) // ReadMembers reports what is wrong with a file
		if gateway, err := parseGateway(data); err == nil && gateway.NoBucket {
			keys = append(keys, gateway.Key)
		}
	}
	return keys
}

// splitName takes the whole argument for a path if there is such a file.
func splitName(argument string) (name, path string) {
	name, path, found := strings.Cut(argument, "=")
	_, err := os.Lstat(argument)
	if !found || err == nil {
		return "", argument
	}
	return name, path
}

func named(m ledger.Member, role service.Role, name string) ledger.Member {
	if name != "" {
		m.Name = name
	}
	if m.Name == "" {
		m.Name = fmt.Sprintf("%s-%s", role, m.Key.Short())
	}
	return m
}

func isGatewayDescriptor(path string) bool { return filepath.Ext(path) == ".toml" }

func readMember(role service.Role, path string) (ledger.Member, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return ledger.Member{}, err
	}
	if role == service.Gateway {
		gateway, err := parseGateway(data)
		return ledger.Member{Key: gateway.Key, Address: gateway.Address}, err
	}
	d, err := parseDescriptor(data)
	if err != nil || !isProducer(d) {
		return ledger.Member{}, errors.Join(err, errors.New("this is not the producer.json that `quillway init producer` made"))
	}
	return ledger.Member{Name: d.Name, Key: d.Key, Address: d.Address}, nil
}

// parseGateway does not repeat the decoder's error, which could quote a secret from the wrong file.
func parseGateway(data []byte) (service.Peer, error) {
	var file struct {
		Peers []service.Peer `toml:"peers"`
	}
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&file)
	if err != nil || len(file.Peers) != 1 || file.Peers[0].Key == (ledger.Key{}) {
		return service.Peer{}, errors.New("this is not the gateway.toml that `quillway init gateway` made")
	}
	return file.Peers[0], succession.CheckDialable(file.Peers[0].Address)
}

// enrol enters the nodes in the order of their files.
func enrol(genesis *ledger.Genesis, descriptors Descriptors) (err error) {
	e := enrolment{genesis: genesis, taken: map[string]string{}}
	genesis.Signers = new(ledger.SignerSet)
	for _, argument := range descriptors.Nodes {
		err = e.add(argument)
		if err != nil {
			return err
		}
	}
	settings := &genesis.Settings
	settings.RuleVersion = cmp.Or(settings.RuleVersion, ledger.DefaultRuleVersion)
	settings.Gateways = append(ledger.Members{}, e.gateways...)
	settings.Standing, err = ReadMembers(service.Producer, descriptors.Standing)
	if err != nil {
		return err
	}
	for i, m := range settings.Standing {
		if !e.producers.Has(m.Key) {
			err = errors.Join(err, e.add(descriptors.Standing[i]))
		}
	}
	if len(settings.Standing) == 0 {
		settings.Standing = e.producers[:min(len(e.producers), ledger.MaxStanding)]
	}
	if count := len(e.producers); count == 0 || count > ledger.MaxRanking {
		return fmt.Errorf("give the descriptors of 1 to %d producers, not %d: at least one must stand, and any others join by bidding", ledger.MaxRanking, count)
	}
	for _, m := range e.producers {
		genesis.Ranking = append(genesis.Ranking, ledger.Producer{Key: m.Key, Address: m.Address})
	}
	return cmp.Or(err, e.nameAdditions(descriptors))
}

// nameAdditions fills in the settings that rule version 2 adds.
func (e *enrolment) nameAdditions(descriptors Descriptors) error {
	switch settings := &e.genesis.Settings; {
	case settings.RuleVersion > ledger.NewestRuleVersion:
		return fmt.Errorf("--rule-version must be from %d to %d", ledger.FirstRuleVersion, ledger.NewestRuleVersion)
	case !settings.Has(ledger.MoreSettings):
	case descriptors.NeedsSimulator && e.simulator == (ledger.Key{}):
		return errors.New("give the base.json that `quillway init base` made too, so that nodes refuse any other simulator; or else --any-simulator, or --bitcoin-url")
	case !descriptors.NeedsSimulator && e.simulator != (ledger.Key{}):
		return errors.New("the simulator's descriptor has no use with --any-simulator or --bitcoin-url; leave it out")
	default:
		settings.SetSimulator(e.simulator)
	}
	unfit := WithoutBuckets(descriptors.Nodes)
	usual := slices.DeleteFunc(e.gateways.Keys(), func(key ledger.Key) bool { return slices.Contains(unfit, key) })
	if err := succession.ChooseKeepers(&e.genesis.Settings, descriptors.Keepers, usual); err != nil {
		return err
	}
	e.genesis.Settings.SpareSomeKeepers()
	if err := e.genesis.Settings.SetSelfUpgrade(descriptors.SelfUpgrade); err != nil {
		return fmt.Errorf("--self-upgrade: %w", err)
	}
	return descriptors.Buckets.Apply(&e.genesis.Settings)
}

type enrolment struct {
	genesis             *ledger.Genesis
	producers, gateways ledger.Members
	simulator           ledger.Key
	taken               map[string]string // a key, name or address, and the file that has it
}

func (e *enrolment) add(argument string) error {
	name, path := splitName(argument)
	if isGatewayDescriptor(path) {
		listed, err := ReadMembers(service.Gateway, []string{argument})
		if err != nil {
			return err
		}
		e.gateways = append(e.gateways, listed...)
		return e.claim(path, listed[0])
	}
	if key, err := ReadSimulator(path); err == nil {
		if e.simulator != (ledger.Key{}) {
			return fmt.Errorf("%s describes a second simulator; a network has one", path)
		}
		e.simulator = key
		return nil
	}
	d, err := ReadDescriptor(path)
	if err != nil {
		return err
	}
	m := ledger.Member{Name: d.Name, Key: d.Key, Address: d.Address}
	if isProducer(d) {
		m = named(m, service.Producer, name)
		e.producers = append(e.producers, m)
	} else {
		e.genesis.Signers.Signers = append(e.genesis.Signers.Signers, d)
	}
	return e.claim(path, m)
}

func (e *enrolment) claim(path string, m ledger.Member) error {
	for _, claim := range []string{"key " + m.Key.String(), "address " + m.Address, "name " + m.Name} {
		if other, ok := e.taken[claim]; ok {
			return fmt.Errorf("%s and %s both have the %s; each node needs its own", other, path, claim)
		}
		e.taken[claim] = path
	}
	return nil
}
