package keyring

import (
	"os"
	"path/filepath"
	"strings"
)

// Address is the account's, as people see it.
func (a Account) Address() string { return filepath.Base(string(a)) }

// Chain is the id of the account's chain, in hex.
func (a Account) Chain() string { return filepath.Base(filepath.Dir(string(a))) }

func (a Account) chains() string { return filepath.Dir(filepath.Dir(string(a))) }

// Others lists the wallet's other accounts that have a store, on every chain.
func (a Account) Others() (others []Account, err error) {
	chains, err := os.ReadDir(a.chains())
	for _, chain := range chains {
		if chain.Type().IsRegular() {
			continue
		}
		files, err := os.ReadDir(filepath.Join(a.chains(), chain.Name()))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			path, isStore := strings.CutSuffix(filepath.Join(a.chains(), chain.Name(), file.Name()), ".jsonl")
			if isStore && Account(path) != a {
				others = append(others, Account(path))
			}
		}
	}
	return others, err
}
