package devnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tallyport/quillway/internal/lab/control"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// Add asks the devnet that runs in dir for one more node.
func Add(ctx context.Context, dir string, role service.Role) (Node, error) {
	return control.Call[Node](ctx, fault.Socket(dir), "add", role)
}

// Retire asks the devnet that runs in dir to retire a signer.
func Retire(ctx context.Context, dir, name string) (Node, error) {
	return control.Call[Node](ctx, fault.Socket(dir), "retire", name)
}

// ConfigFile is the path of a node's config.
func (n Node) ConfigFile() string { return filepath.Join(n.Dir, configFile) }

// DescriptorFile is the path of the public description of a producer, a gateway, or a signer that was added.
func (n Node) DescriptorFile() string {
	if n.Role == "gateway" {
		return filepath.Join(n.Dir, "gateway.toml")
	}
	return filepath.Join(n.Dir, n.Role+".json")
}

// describeMember writes the descriptor of a producer, a gateway or the simulator, for a change of the settings.
func (n Node) describeMember(dir string, config *service.Config) error {
	n.Dir = dir
	switch n.Role {
	case "producer":
		return writeJSON(n.DescriptorFile(), ledger.Member{Name: n.Name, Key: n.key(), Address: n.Address})
	case "base":
		return writeJSON(n.DescriptorFile(), map[string]string{"simulator_key": n.Key})
	case "gateway":
		text := fmt.Appendf(nil, "\n[[peers]]\nkey = %q\naddress = %q\n", n.Key, n.Address)
		if config.Archive.Bucket == "" {
			text = append(text, "no_bucket = true\n"...)
		}
		return os.WriteFile(n.DescriptorFile(), text, 0o644)
	}
	return nil
}

// Keys reads a node's secrets.
func (n Node) Keys() (*service.Keys, error) {
	return service.LoadKeys(service.Role(n.Role), filepath.Join(n.Dir, keyFile))
}

// Program is the path of the quillway binary that the nodes run.
func (d *Devnet) Program() string { return d.program }

// Add starts a signer or a gateway with new keys and an empty disk. It knows of
// the network only what the genesis says, and a gateway of the other gateways.
// A signer has no weight until a switch gives it some.
func (d *Devnet) Add(_ context.Context, role service.Role) (Node, error) {
	node, err := d.Prepare(role)
	if err != nil {
		return node, err
	}
	return node, d.Launch(node.Name)
}

// Launch starts a node that Prepare made.
func (d *Devnet) Launch(name string) error {
	return d.change(func() error { d.member(name).waiting = false; return nil })
}

// Prepare is Add without the start, so that a fault can be in force from a node's first moment.
func (d *Devnet) Prepare(role service.Role) (added Node, err error) {
	if role != service.Signer && role != service.Gateway {
		return added, fmt.Errorf("a devnet can add a signer or a gateway, not a %.16s", role)
	}
	err = d.change(func() error {
		claim, err := ports.Find(portsPerNode)
		if err != nil {
			return err
		}
		d.held = append(d.held, claim)
		node, err := d.layOut(role, claim.First)
		if err != nil {
			return err
		}
		if role == service.Gateway {
			d.plan.Gateways = append(slices.Clip(d.plan.Gateways), node.URL)
		}
		d.plan.Nodes, d.plan.AddedPorts = append(d.plan.Nodes, node), append(d.plan.AddedPorts, claim.First)
		if err := errors.Join(d.enrol(node), d.savePlan()); err != nil {
			return err
		}
		m := d.member(node.Name)
		added, m.waiting = m.Node, true
		return nil
	})
	return added, err
}

// layOut writes the folder of a node that is like the others of its role. The caller holds d.mu.
func (d *Devnet) layOut(role service.Role, firstPort int) (Node, error) {
	kin := slices.DeleteFunc(slices.Clone(d.plan.Nodes), func(n Node) bool { return n.Role != string(role) })
	address := func(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }
	name, web := fmt.Sprintf("%s-%d", role, len(kin)), address(firstPort+1)
	node := Node{Name: name, Role: string(role), Dir: name, Address: address(firstPort), URL: "http://" + web}
	if kin[0].Region != "" {
		node.Region = regionOf(len(kin))
	}
	config := service.Config{
		Role: role, Genesis: "genesis.json", Data: dataFolder, Key: keyFile, Listen: node.Address, Base: service.BaseConfig{URL: d.plan.Base},
	}
	if d.plan.Bitcoin {
		config.Base.Source = service.Bitcoin
	}
	if role == service.Signer {
		config.Admin, config.Votes = web, votesFolder
	} else {
		first, err := service.LoadConfig(filepath.Join(d.Dir, kin[0].Dir, configFile))
		if err != nil {
			return node, err
		}
		config.API, config.Clients = web, first.Clients
		if first.Archive.Bucket != "" { // so that it can take a keeper's place
			config.Archive = service.ArchiveConfig{Bucket: filepath.Join("..", "buckets", name), Create: true}
		}
		if config.Clients.TLSKey != "" {
			node.URL = "https://" + web
		}
		for _, other := range kin {
			config.Peers = append(config.Peers, service.Peer{Key: other.key(), Address: other.Address})
		}
	}
	placed := Node{Role: node.Role, Dir: filepath.Join(d.Dir, name)}
	if err := os.Mkdir(placed.Dir, 0o700); err != nil {
		return node, err
	}
	keys, err := service.CreateKeys(role, filepath.Join(placed.Dir, keyFile), filepath.Join(placed.Dir, votesFolder))
	if err != nil {
		return node, err
	}
	node.Key = keys.Key().String()
	if role == service.Signer {
		err = writeJSON(placed.DescriptorFile(), keys.Signer(name, node.Address, d.Genesis.Signers.Total()/uint64(len(d.Genesis.Signers.Signers))))
	}
	return node, errors.Join(err, node.describeMember(placed.Dir, &config), config.Write(placed.ConfigFile()), writeJSON(GenesisFile(placed.Dir), d.Genesis))
}

// enrol makes a member of a node in the plan. The caller holds d.mu.
func (d *Devnet) enrol(node Node) error {
	node.Dir = filepath.Join(d.Dir, node.Dir)
	d.roll.Store(new(append(slices.Clip(d.members()), &member{Node: node})))
	return os.MkdirAll(RigFolder(d.Dir, node.Name), 0o700)
}

// savePlan lets the next run of the devnet start as this one is. The caller holds d.mu.
func (d *Devnet) savePlan() error {
	for i, m := range d.members() {
		d.plan.Nodes[i].Weight, d.plan.Nodes[i].Retired = m.Weight, m.Retired
	}
	return writeJSON(planFile(d.Dir), d.plan)
}

// Retire stops a signer that is not in the set, for good. Its folder stays.
func (d *Devnet) Retire(ctx context.Context, name string) (retired Node, err error) {
	d.reweigh(ctx)
	err = d.change(func() error {
		if !slices.ContainsFunc(d.members(), func(m *member) bool { return m.Name == name && m.Role == "signer" }) {
			return fmt.Errorf("there is no signer %.64q; devnet.json lists them", name)
		}
		m := d.member(name)
		if m.Weight > 0 {
			return fmt.Errorf("%s is in the signer set; take it out with `quillway signers propose --remove`, or stop it with `quillway fault kill`", name)
		}
		if p := m.process; p != nil {
			m.process, m.paused = nil, false
			d.stopProcess(name, p)
		}
		m.Retired = true
		retired = m.Node
		return d.savePlan()
	})
	return retired, err
}

// serving lists the nodes that have not retired.
func (d *Devnet) serving() []Node {
	return slices.DeleteFunc(d.Manifest().Nodes, func(n Node) bool { return n.Retired })
}

// reweigh takes the signers' weights from the newest set that a producer knows,
// so that faults choose their victims by it, whoever made the change.
func (d *Devnet) reweigh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for _, m := range d.awake() {
		if m.Role != "producer" {
			continue
		}
		d.mu.Lock()
		generation := d.generation
		d.mu.Unlock()
		if set, _ := rig.SignersAfter(ctx, RigFolder(d.Dir, m.Name), generation); set != nil { // another may answer, or this one later
			d.weighBy(set)
		}
	}
}

func (d *Devnet) weighBy(set *ledger.SignerSet) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if set.Generation <= d.generation || d.lifetime.Err() != nil {
		return
	}
	d.generation = set.Generation
	for _, m := range d.members() {
		m.Weight = 0
		if i, member := set.Index(m.key()); member {
			m.Weight = set.Signers[i].Weight
		}
	}
	if err := errors.Join(d.savePlan(), d.publish()); err != nil {
		d.log.Error("devnet.json is out of date", "error", err)
	}
}
