package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Names in a devnet's folder, and in each node's.
const (
	labFolder      = "lab"
	logFolder      = "logs"
	configFile     = "config.toml"
	keyFile        = "node.key"
	bitcoinKeyFile = "bitcoin.key"
	dataFolder     = "data"
	votesFolder    = "votes"
)

// A Manifest is the content of devnet.json, which exists only while the devnet
// runs and has been able to confirm transfers. It is written again whenever a
// node's process changes.
type Manifest struct {
	ChainID  string   `json:"chain_id"`
	Gateways []string `json:"gateways"`          // URLs
	Base     string   `json:"base"`              // URL of the base chain
	Bitcoin  bool     `json:"bitcoin,omitempty"` // that URL is a Bitcoin node's JSON-RPC
	Nodes    []Node   `json:"nodes"`
}

// A Node is one process of a devnet.
type Node struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	PID    int    `json:"pid"` // zero while it is down
	Dir    string `json:"dir"`
	Weight uint64 `json:"weight"`
	Region string `json:"region"`
	// A retired signer has left the set, and is never started again.
	Retired bool `json:"retired,omitempty"`

	Key     string `json:"key,omitempty"`     // in hex
	Address string `json:"address,omitempty"` // where peers reach it
	// URL serves a gateway's API, the base chain, or the /metrics, /healthz
	// and /state of a signer or producer.
	URL string `json:"url"`
	// Admin is a gateway's admin address, as a URL. Only a layout for named hosts has one.
	Admin string `json:"admin,omitempty"`
}

// ManifestFile is the path of devnet.json.
func ManifestFile(dir string) string { return filepath.Join(dir, "devnet.json") }

// GenesisFile is the path of a devnet's genesis.
func GenesisFile(dir string) string { return filepath.Join(dir, "genesis.json") }

// LogFile is the path of a node's log.
func LogFile(dir, name string) string { return filepath.Join(dir, logFolder, name+".log") }

// RigFolder holds what the lab keeps about a node, out of reach of faults on its disk.
func RigFolder(dir, name string) string { return filepath.Join(dir, labFolder, name) }

// ReadManifest describes the devnet that runs in dir.
func ReadManifest(dir string) (*Manifest, error) {
	var manifest Manifest
	if err := readJSON(ManifestFile(dir), &manifest); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no devnet is ready in %s; start one with `quillway devnet --dir %[1]s`: %w", dir, err)
	} else if err != nil {
		return nil, err
	}
	TrustCertificate(dir)
	return &manifest, nil
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(data, '\n'))
}

// replaceFile lets no reader see half a file.
func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
