package keyring

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/tallyport/quillway/ledger"
)

// Address is the account's, as people see it.
func (a Account) Address() string { return filepath.Base(string(a)) }

// Chain is the id of the account's chain, in hex.
func (a Account) Chain() string { return filepath.Base(filepath.Dir(string(a))) }

func (a Account) chains() string { return filepath.Dir(filepath.Dir(string(a))) }

// Others lists the wallet's other accounts that have a store, on every chain. It passes over names that the wallet never gives,
// such as those that a file manager leaves.
func (a Account) Others() (others []Account, err error) {
	chains, err := os.ReadDir(a.chains())
	for _, chain := range chains {
		if new(ledger.Hash).UnmarshalText([]byte(chain.Name())) != nil {
			continue
		}
		files, err := os.ReadDir(filepath.Join(a.chains(), chain.Name()))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			path, isStore := strings.CutSuffix(filepath.Join(a.chains(), chain.Name(), file.Name()), ".jsonl")
			if _, notAddress := ledger.ParseAddress(Account(path).Address()); isStore && notAddress == nil && Account(path) != a {
				others = append(others, Account(path))
			}
		}
	}
	return others, err
}

// OnOtherChains lists the same address on each other chain that the wallet has used.
func (a Account) OnOtherChains() (others []Account, err error) {
	chains, err := os.ReadDir(a.chains())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, chain := range chains {
		if chain.Name() != a.Chain() && new(ledger.Hash).UnmarshalText([]byte(chain.Name())) == nil {
			others = append(others, Account(filepath.Join(a.chains(), chain.Name(), a.Address())))
		}
	}
	return others, err
}

// Alone runs do while no other of the wallet's accounts is in a call of Alone, in any process.
func (a Account) Alone(ctx context.Context, do func() error) error {
	lock := flock.New(filepath.Join(a.chains(), "refs.lock"))
	if _, err := lock.TryLockContext(ctx, 5*time.Millisecond); err != nil {
		return fmt.Errorf("waiting for %s, which another of this wallet's accounts may hold: %w", lock.Path(), err)
	}
	defer lock.Close()
	return do()
}
