package service

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/secret"
	"github.com/tallyport/quillway/internal/votes"
	"github.com/tallyport/quillway/ledger"
)

// Keys are a node's secrets.
type Keys struct {
	Node ed25519.PrivateKey // its identity; a producer also signs proposals with it
	Vote *ledger.VoteSecret // nil but for a signer
}

// keyFile is the JSON form of Keys. The public keys guard against damage.
type keyFile struct {
	Role     Role           `json:"role"`
	Key      ledger.Key     `json:"key"`
	VoteKey  ledger.VoteKey `json:"vote_key,omitzero"`
	NodeSeed ledger.Hash    `json:"node_seed"`
	VoteSeed ledger.Hash    `json:"vote_seed,omitzero"`
}

func newKeyFile(role Role) keyFile {
	f := keyFile{Role: role}
	rand.Read(f.NodeSeed[:])
	if role == Signer {
		rand.Read(f.VoteSeed[:])
	}
	return f.withPublicKeys()
}

func (f keyFile) withPublicKeys() keyFile {
	keys := f.keys()
	f.Key = keys.Key()
	if keys.Vote != nil {
		f.VoteKey = keys.Vote.Key()
	}
	return f
}

func (f keyFile) keys() *Keys {
	keys := &Keys{Node: ed25519.NewKeyFromSeed(f.NodeSeed[:])}
	if f.Role == Signer {
		keys.Vote = ledger.NewVoteSecret(f.VoteSeed)
	}
	return keys
}

// Key is the node's public key.
func (k *Keys) Key() ledger.Key { return ledger.KeyOf(k.Node) }

// Signer is the public description of a signer with these keys.
func (k *Keys) Signer(name, address string, weight uint64) ledger.Signer {
	return ledger.Signer{
		Name: name, Address: address, Weight: weight,
		Key: k.Key(), VoteKey: k.Vote.Key(), Possession: k.Vote.Possession(),
	}
}

// CreateKeys makes new keys at path and, for a signer or producer, their empty vote
// journal in the folder votes. Nothing else makes an empty journal: it says
// "this key has never voted", which is only certain of a new key. With
// recipients, the keys are encrypted to them.
func CreateKeys(role Role, path, votesDir string, recipients ...age.Recipient) (*Keys, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s already holds a key; choose another place for the new one: %w", path, fs.ErrExist)
	}
	file := newKeyFile(role)
	// The journal goes first, so that a crash leaves no key without one.
	if role == Signer || role == Producer {
		if err := votes.Create(vfs.Default, votesDir, file.Key); err != nil {
			return nil, err
		}
	}
	data, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return nil, err
	}
	return file.keys(), secret.Create(path, append(data, '\n'), recipients...)
}

func readSecret(path, ifMissing string) ([]byte, error) {
	data, err := secret.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; %s", err, ifMissing)
	}
	return data, err
}

// LoadKeys reads the keys that CreateKeys made for this role.
func LoadKeys(role Role, path string) (*Keys, error) {
	data, err := readSecret(path, fmt.Sprintf("point the setting key at this %s's key file, or bring that back from its backup; only a new node gets its key from `quillway init`", role))
	if err != nil {
		return nil, err
	}
	keys, err := parseKeys(role, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// ReadPublicKey returns the node's key from a key file that is not encrypted. It never asks for a passphrase.
func ReadPublicKey(path string) (ledger.Key, error) {
	var file keyFile
	data, err := os.ReadFile(path)
	if err == nil && json.Unmarshal(data, &file) != nil {
		err = fmt.Errorf("%s is encrypted or damaged", path)
	}
	return file.Key, err
}

func parseKeys(role Role, data []byte) (*Keys, error) {
	var file keyFile
	// The parser's own error might quote a secret.
	if json.Unmarshal(data, &file) != nil || file.withPublicKeys() != file {
		return nil, errors.New("it is damaged, or not a node's key file; bring the key back from its backup")
	}
	if file.Role != role {
		return nil, fmt.Errorf("it holds a %.16s's key, not a %s's; give each node a key of its own", file.Role, role)
	}
	return file.keys(), nil
}
