package cli

import (
	"bytes"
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
	Name    string        `json:"name"`
	Address string        `json:"address"`
	Key     ledger.Key    `json:"key"`
	Policy  ledger.Policy `json:"policy,omitzero"`
}

func reportKey(name string, key ledger.Key) keyReport {
	return keyReport{Name: name, Address: key.Address(), Key: key}
}

// nameOr returns a command's optional argument, which is the default key's name if it is absent.
func nameOr(args []string) string { return append(args, defaultKey)[0] }

func newKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keys",
		Short: "Make and list the keys and policies of your accounts",
		Long: `Make and list the keys of your accounts. They are files that only you can read,
in $QUILLWAY_HOME, or else in quillway in your configuration folder. Back up that
whole folder: it also records what each key has paid.

Wherever a command takes a key or an address, it takes a key's name, the path of
a key file, or dev:N for account N of a devnet. With none it takes "default".
A policy's name, file or hex will do as well. A key or a policy has an account in
each currency: alice is the one in the first, and alice@MXN or alice@1 another.

` + encryptionHelp,
		Example: `  quillway keys new
  quillway keys new alice --encrypt
  quillway keys show alice
  quillway keys show alice@MXN
  quillway keys policy treasury --needed 3 ana qw1... qw1... qw1... qw1...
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
	encryption.bind(add("import [NAME]", "Save a private seed or a policy, read in hex from standard input", cobra.MaximumNArgs(1), encryption.importKey))
	add("list", "List your keys and policies", cobra.NoArgs, listKeys)
	command.AddCommand(newShowKeyCommand(), newPolicyCommand(asJSON), newLinkCommand(asJSON), newEncryptCommand())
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
	if policy := new(ledger.Policy); policy.UnmarshalText(bytes.TrimSpace(text)) == nil {
		return savePolicy(cmd, ring, name, *policy, asJSON)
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
	if names, err = ring.PolicyNames(); err != nil {
		return err
	}
	for _, name := range names {
		policy, err := ring.Policy(name)
		if err != nil {
			return err
		}
		reports = append(reports, keyReport{name, policy.Address(0).Address(), policy.Address(0), policy})
		fmt.Fprintf(text, "%s  %s (a policy: %d of %d)\n", policy.Address(0).Address(), name, policy.Needed, len(policy.Keys))
	}
	if names, err = ring.LinkNames(); err != nil {
		return err
	}
	for _, name := range names {
		link, err := ring.Link(name)
		if err != nil {
			return err
		}
		more, lines := reportLink(name, *link)
		reports = append(reports, more...)
		text.WriteString(lines)
	}
	if len(reports) == 0 {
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
