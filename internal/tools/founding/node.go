// Package founding makes the files that a network starts from. Each operator
// makes its own node's folder, and shares only a public descriptor; one of them
// joins the descriptors and the opening balances into a genesis.
//
// It never reads a secret, and runs no node.
package founding

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/base/bitcoin"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

// The names of files in a node's folder.
const (
	ConfigFile   = "config.toml"
	GenesisFile  = "genesis.json"
	BalancesFile = "balances.bin"
	keyFile      = "node.key"
	walletFile   = "bitcoin.key"
)

// The choices of Node.History that name no bucket.
const (
	HistoryInData = "data"
	NoHistory     = "none"
)

// HistoryChoices explains Node.History.
const HistoryChoices = `Choose where the gateway keeps old transfers and their receipts, with --history. Signers drop what
the keepers have archived, so these are the only copies. A bucket is also a whole backup.

  s3://BUCKET/PREFIX  survives the loss of this machine
  FOLDER              survives the loss or restoring of the folder data, and of the machine only if it is a mount from elsewhere
  data                is inside the folder data, and is lost or rolled back with it; signers do not rely on it
  none                keeps only recent blocks, and borrows older ones from the keepers`

// HistorySurvives says what a gateway's choice of history protects against.
func (n Node) HistorySurvives() string {
	const second = " Only a gateway with another bucket can replace what this one loses."
	switch {
	case n.History == NoHistory:
		return "It keeps no history, so it cannot be a keeper. Signers keep every block unless two other gateways are."
	case n.History == HistoryInData || n.historyIsInsideData():
		return "Its history is inside the folder data. It survives restarts, but not the loss or restoring of that folder. " +
			"So it cannot be a keeper, and signers keep every block unless two other gateways are." + second
	case bucket.IsS3(n.History):
		return "Its history survives the loss of this machine, but not of that bucket." + second
	}
	return fmt.Sprintf("Its history survives the loss or restoring of the folder data, but not of the disk that holds %s.%s", n.History, second)
}

func (n Node) historyIsInsideData() bool {
	history, _ := filepath.Abs(n.History) // if that fails, so does Rel
	data, _ := filepath.Abs(filepath.Join(n.Dir, "data"))
	relative, err := filepath.Rel(data, history)
	return err == nil && filepath.IsLocal(relative)
}

// A Node is what an operator decides about a new node.
type Node struct {
	Role    service.Role
	Dir     string
	Name    string // a signer's
	Weight  uint64 // a signer's
	Address string // where peers dial it
	Listen  string // if not that port on every interface
	API     string
	Admin   string
	History string // a gateway's: a bucket's folder or URL, HistoryInData or NoHistory
	Burn    uint64
	Base    service.BaseConfig

	Recipients []age.Recipient // if any, its keys are encrypted to them
}

// Made says what Init left in a node's folder.
type Made struct {
	Key        ledger.Key
	VoteKey    ledger.VoteKey // a signer's
	Descriptor string         // the path of the one file to share
	Wallet     *bitcoin.Key   // to be funded, for a producer on Bitcoin
	Unmarked   error          // why the folder for a gateway's history could not be made
}

// Init makes a node's keys, vote journal, config and descriptor. It replaces none of them.
func Init(n Node) (made Made, err error) {
	inFolder := n.History != "" && n.History != NoHistory && n.History != HistoryInData && !bucket.IsS3(n.History)
	if inFolder {
		if first, _, _ := strings.Cut(n.History, "/"); strings.Contains(first, ":") && filepath.VolumeName(n.History) == "" {
			return made, fmt.Errorf("--history %s is neither s3://BUCKET/PREFIX nor plainly a folder; begin a folder of that name with ./", n.History)
		}
		n.History, err = filepath.Abs(n.History) // in the config it would be relative to the node's folder
		if err != nil {
			return made, err
		}
	}
	config, path := n.config(), filepath.Join(n.Dir, ConfigFile)
	if err := cmp.Or(n.check(), config.Check()); err != nil {
		return made, err
	}
	if old, err := service.LoadConfig(path); err == nil && n.Role == service.Base && old.Role == service.Base && old.Key == "" {
		return n.addSimulatorKey(path)
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return made, cmp.Or(err, fmt.Errorf("%s already holds a node; choose another --dir", n.Dir))
	}
	if err := os.MkdirAll(n.Dir, 0o700); err != nil {
		return made, err
	}
	made, err = n.makeKeys(config)
	if err != nil {
		return made, err
	}
	if folder := (bucket.Folder{FS: vfs.Default, Dir: n.History}); inFolder && !n.historyIsInsideData() {
		if err := folder.Mark(); err != nil { // the node may be meant for another machine
			made.Unmarked = fmt.Errorf("%w; where the gateway will run, and as its user, run: %s", err, folder.MarkCommand())
		}
	}
	return made, config.Write(path)
}

func (n Node) check() error {
	switch {
	case n.Role == service.Signer && n.Name == "":
		return errors.New("give the signer a --name, by which other operators will know it")
	case n.Role == service.Signer:
		// Validate with made-up keys, so that a bad name or weight is refused before real keys exist.
		secret := ledger.NewVoteSecret(ledger.Hash{})
		trial := service.Keys{Node: ledger.DevKey(0), Vote: secret}
		set := ledger.SignerSet{Signers: []ledger.Signer{trial.Signer(n.Name, n.Address, n.Weight)}}
		return cmp.Or(succession.CheckDialable(n.Address), set.Validate())
	case n.Role == service.Gateway && n.History == "":
		return errors.New("a gateway needs --history.\n\n" + HistoryChoices)
	case n.Role == service.Producer && n.Base.Source == service.Bitcoin && n.Base.FundedHeight == 0:
		return errors.New("give --funded-height Bitcoin's present height, or the producer would read all of Bitcoin before its first bid")
	case n.Role == service.Producer || n.Address != "":
		return succession.CheckDialable(n.Address)
	}
	return nil
}

func (n Node) config() *service.Config {
	c := &service.Config{Role: n.Role, Genesis: GenesisFile, Data: "data", Key: keyFile, API: n.API}
	if n.Role == service.Base {
		return c
	}
	c.Balances, c.Listen, c.Admin, c.Base = BalancesFile, n.Listen, n.Admin, n.Base
	if _, port, err := net.SplitHostPort(n.Address); err == nil {
		c.Listen = cmp.Or(n.Listen, ":"+port)
	}
	if n.Role != service.Gateway {
		c.Votes = "votes"
	}
	switch n.History {
	case NoHistory:
		c.Retention = "recent"
	case HistoryInData:
		c.Archive.Bucket = filepath.Join(c.Data, "archive")
	default:
		c.Archive.Bucket = n.History
	}
	if n.Role == service.Producer {
		c.Advertise, c.Burn = n.Address, n.Burn
		if c.Base.Source == service.Bitcoin {
			c.Base.Key = walletFile
		}
	}
	return c
}

func (n Node) makeKeys(config *service.Config) (made Made, err error) {
	keys, err := service.CreateKeys(n.Role, filepath.Join(n.Dir, config.Key), filepath.Join(n.Dir, config.Votes), n.Recipients...)
	if err != nil {
		return made, err
	}
	made.Key = keys.Key()
	if keys.Vote != nil {
		made.VoteKey = keys.Vote.Key()
	}
	if config.Base.Key != "" {
		wallet, err := service.CreateBitcoinKey(filepath.Join(n.Dir, config.Base.Key), n.Recipients...)
		if err != nil {
			return made, err
		}
		made.Wallet = &wallet
	}
	name, data, err := n.describe(keys)
	if err != nil {
		return made, err
	}
	made.Descriptor = filepath.Join(n.Dir, name)
	return made, durable.Overwrite(made.Descriptor, data, 0o644)
}

// describe returns the node's descriptor. A gateway's is also a
// piece of config, for other gateways to append to theirs.
func (n Node) describe(keys *service.Keys) (name string, data []byte, err error) {
	switch n.Role {
	case service.Signer:
		data, err = indented(keys.Signer(n.Name, n.Address, n.Weight))
		return "signer.json", data, err
	case service.Producer:
		data, err = indented(ledger.Producer{Key: keys.Key(), Address: n.Address})
		return "producer.json", data, err
	case service.Base:
		data, err = indented(simulatorDescriptor{keys.Key()})
		return "base.json", data, err
	}
	noBucket := n.History == NoHistory || n.History == HistoryInData || n.historyIsInsideData()
	data, err = toml.Marshal(map[string][]service.Peer{"peers": {{Key: keys.Key(), Address: n.Address, NoBucket: noBucket}}})
	return "gateway.toml", append([]byte("\n"), data...), err
}

func indented(value any) ([]byte, error) {
	data, err := json.MarshalIndent(value, "", "  ")
	return append(data, '\n'), err
}
