package main

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

const defaultKey = "default"

type keyReport struct {
	Name    string     `json:"name"`
	Address string     `json:"address"`
	Key     ledger.Key `json:"key"`
}

func reportKey(name string, key ledger.Key) keyReport {
	return keyReport{Name: name, Address: key.Address(), Key: key}
}

// nameOr returns a command's optional argument, which is the default key's name if it is absent.
func nameOr(args []string) string { return append(args, defaultKey)[0] }

func newKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keys",
		Short: "Make and list the keys of your accounts",
		Long: `Make and list the keys of your accounts. They are files that only you can read,
in $QUILLWAY_HOME, or else in quillway in your configuration folder. Back up that
whole folder: it also records what each key has paid.

Wherever a command takes a key or an address, it takes a key's name, the path of
a key file, or dev:N for account N of a devnet. With none it takes "default".

` + encryptionHelp,
		Example: `  quillway keys new
  quillway keys new alice --encrypt
  quillway keys show alice
  quillway keys import shop < seed.txt`,
	}
	asJSON := command.PersistentFlags().Bool("json", false, "print JSON")
	add := func(use, short string, args cobra.PositionalArgs, run func(*cobra.Command, keyring.Keyring, string, bool) error) *cobra.Command {
		verb := &cobra.Command{Use: use, Short: short, Args: args, RunE: func(cmd *cobra.Command, args []string) error {
			ring, err := keyring.Default()
			if err != nil {
				return err
			}
			return run(cmd, ring, nameOr(args), *asJSON)
		}}
		command.AddCommand(verb)
		return verb
	}
	encryption := new(encryptionFlags)
	encryption.bind(add("new [NAME]", "Make a key", cobra.MaximumNArgs(1), encryption.makeKey))
	encryption.bind(add("import [NAME]", "Save a private seed, read in hex from standard input", cobra.MaximumNArgs(1), encryption.importKey))
	add("show [NAME]", "Print a key's address", cobra.MaximumNArgs(1), showKey)
	add("list", "List your keys", cobra.NoArgs, listKeys)
	command.AddCommand(newEncryptCommand())
	return command
}

func (f *encryptionFlags) makeKey(cmd *cobra.Command, ring keyring.Keyring, name string, asJSON bool) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	return f.saveKey(cmd, ring, name, key, asJSON)
}

func (f *encryptionFlags) importKey(cmd *cobra.Command, ring keyring.Keyring, name string, asJSON bool) error {
	text, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), 1024))
	if err != nil {
		return err
	}
	key, err := keyring.ParseSeed(text)
	if err != nil {
		return err
	}
	return f.saveKey(cmd, ring, name, key, asJSON)
}

func (f *encryptionFlags) saveKey(cmd *cobra.Command, ring keyring.Keyring, name string, key ed25519.PrivateKey, asJSON bool) error {
	recipients, err := f.recipients()
	if err != nil {
		return err
	}
	if err := ring.Create(name, key, recipients...); err != nil {
		return err
	}
	report := reportKey(name, ledger.KeyOf(key))
	return show(cmd, asJSON, report, "%s\nIts key is in %s. Nobody can recover it for you.\n", report.Address, ring.Path(name))
}

func showKey(cmd *cobra.Command, ring keyring.Keyring, name string, asJSON bool) error {
	key, err := ring.Address(name)
	if err != nil {
		return err
	}
	report := reportKey(name, key)
	return show(cmd, asJSON, report, "%s\n", report.Address)
}

func listKeys(cmd *cobra.Command, ring keyring.Keyring, _ string, asJSON bool) error {
	names, err := ring.Names()
	if err != nil {
		return err
	}
	reports, text := []keyReport{}, new(strings.Builder)
	for _, name := range names {
		key, err := ring.Address(name)
		if err != nil {
			return err
		}
		reports = append(reports, reportKey(name, key))
		fmt.Fprintf(text, "%s  %s\n", key.Address(), name)
	}
	if len(names) == 0 {
		text.WriteString("You have no keys yet; make one with `quillway keys new`.\n")
	}
	return show(cmd, asJSON, map[string]any{"keys": reports}, "%s", text)
}

// completeKeys offers the names of the user's keys as a command's first argument.
func completeKeys(_ *cobra.Command, args []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	if ring, err := keyring.Default(); err == nil && len(args) == 0 {
		names, _ = ring.Names() // completion has nowhere to report an error
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// resolveAccount reads an address, or anything that names a key.
func resolveAccount(text string) (ledger.Key, error) {
	if key, err := ledger.ParseAddress(text); err == nil {
		return key, nil // even for one who has no home folder
	}
	ring, err := keyring.Default()
	if err != nil {
		return ledger.Key{}, err
	}
	return ring.Resolve(text)
}
