package cli

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func newPassCommand() *cobra.Command {
	var f networkFlags
	var life time.Duration
	var out string
	var wide bool
	command := &cobra.Command{
		Use:   "pass [ACCOUNT]",
		Short: "Let somebody read one of your accounts on a private network",
		Long: `Sign a pass: whoever has it can read the account's balance and history, and can move no
money. Give it to an accountant, or to a service that must not hold your key. Any one
key of a policy can sign it. It ends when it expires, or when the account's keys change.

Your own commands need none, since they sign their own with the keys that you hold.

With --wide the pass also reads all that the account may in its roles. For the key of a
follower, that is the whole ledger.`,
		Example: `  quillway pass shop@MXN --expires 720h --out shop.pass
  quillway statement qw1... --pass shop.pass
  curl -H "Quillway-Pass: $(quillway pass shop)" https://gateway.example/v1/accounts/qw1...`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			if !c.Genesis().Settings.Private() {
				return errors.New("this network is open, so anyone can read it without a pass")
			} else if life <= 0 {
				return errors.New("--expires must be above 0")
			}
			named, err := resolveAccount(nameOr(args), 0, currenciesOf(ctx, c).named)
			if err != nil {
				return err
			}
			reader, err := c.Config().FindReader(named.address)
			if reader == nil {
				return cmp.Or(err, fmt.Errorf("you hold no key of %s", named.address.Address()))
			}
			pass, err := c.NewPass(ctx, *reader, time.Now().Add(life), wide)
			if err != nil {
				return err
			}
			report := map[string]any{"account": pass.Account.Address(), "expires_ms": pass.ExpiresMillis, "wide": pass.Wide}
			if out == "" {
				report["pass"] = pass.String()
				return show(cmd, f.asJSON, report, "%s\n", pass)
			} else if err := durable.Overwrite(out, fmt.Appendln(nil, pass), 0o600); err != nil {
				return err
			}
			return show(cmd, f.asJSON, report, "Wrote %s. Whoever has it can read %s until %s.\n", out, pass.Account.Address(), pass.Expires().UTC().Format(ledger.TimeLayout))
		}),
	}
	f.bind(command, 30*time.Second)
	command.Flags().DurationVar(&life, "expires", time.Hour, "how `long` the pass lasts")
	command.Flags().StringVarP(&out, "out", "o", "", "write it to this `file`, which only you can read (default: print it)")
	command.Flags().BoolVar(&wide, "wide", false, "add what the account may read as a follower, a taker, a freezer or a seizer")
	return command
}

// readerFlags say with what a command reads a private network, besides the keys of the accounts that it names.
type readerFlags struct{ passFiles, as []string }

func (f *readerFlags) bind(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.passFiles, "pass", nil, "on a private network: a `file` of passes to read with (default: QUILLWAY_PASS)")
	cmd.Flags().StringArrayVar(&f.as, "as", nil, "on a private network: read with this `key` or policy too, such as a follower's (default: QUILLWAY_AS, or the key default)")
}

func orEnvironment(given []string, variable string) []string {
	if value := os.Getenv(variable); given == nil && value != "" {
		return []string{value}
	}
	return given
}

func (f *readerFlags) apply(cmd *cobra.Command, config *client.Config) (err error) {
	if !config.Genesis.Settings.Private() {
		return nil
	}
	for _, file := range orEnvironment(f.passFiles, "QUILLWAY_PASS") {
		passes, err := readPasses(file, config.Genesis.ChainID())
		if err != nil {
			return err
		}
		config.Passes = append(config.Passes, passes...)
	}
	as := orEnvironment(f.as, "QUILLWAY_AS")
	keys := &heldKeys{names: slices.Concat(as, cmd.Flags().Args())}
	if keys.ring, err = keyring.Default(); err != nil && as != nil {
		return err
	}
	own := as
	for _, flag := range []string{"from", "seizer"} {
		if name, _ := cmd.Flags().GetString(flag); name != "" { // most commands have neither
			own, keys.names = append(own, name), append(keys.names, name)
		}
	}
	keys.signers, _ = cmd.Flags().GetStringArray("key")
	keys.names, keys.signers = slices.Concat(keys.names, keys.signers), slices.Concat(keys.signers, as)
	config.FindReader = keys.readerOf

	// These are shown when the command has no key that is made for what it reads, as when it has only a transfer's id.
	for number, currency := range knownCurrencies(config.Genesis) {
		accounts := []ledger.Key{currency.Freezer, currency.SeizesAs()}
		for i, name := range append(slices.Clone(own), defaultKey) {
			account, _, err := keys.ring.Resolve(withoutCurrency(name), uint8(number))
			if err != nil && i < len(as) && !errors.Is(err, keyring.ErrNotLinked) { // a link has an account in some other currency
				return fmt.Errorf("--as: %w", err)
			}
			accounts = append(accounts, account)
		}
		for _, account := range accounts {
			if reader, _ := keys.readerOf(account); reader != nil { // a key that cannot be read fails the read that needs it
				config.Readers = append(config.Readers, *reader)
			}
		}
	}
	return nil
}

func withoutCurrency(name string) string {
	if _, err := os.Stat(name); err != nil && inCurrency.MatchString(name) {
		return inCurrency.FindStringSubmatch(name)[1]
	}
	return name
}

// readPasses reads a file with one pass on each line.
func readPasses(file string, chainID ledger.Hash) (passes []*ledger.Pass, _ error) {
	data, err := os.ReadFile(file)
	if _, notAPass := ledger.ParsePass(file); notAPass == nil {
		return nil, errors.New("give --pass the name of a file, and not the pass itself, which other users of this machine could see")
	} else if err != nil {
		return nil, err
	}
	if !utf8.Valid(data) || slices.Contains(data, 0) {
		return nil, fmt.Errorf("%s is not UTF-8 text; save it as that, or have `quillway pass --out` write it", file)
	}
	for line := range strings.FieldsSeq(strings.TrimPrefix(string(data), "\ufeff")) {
		pass, err := ledger.ParsePass(line)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		} else if !pass.Verify(chainID) {
			return nil, fmt.Errorf("%s: the pass for %s is for another network, or has been changed", file, pass.Account.Address())
		}
		passes = append(passes, pass)
	}
	if passes == nil {
		return nil, fmt.Errorf("%s is empty, and should hold a pass", file)
	}
	return passes, nil
}

// heldKeys finds the user's key for an account: among the names on the command line, which may be files, and then in the keyring.
type heldKeys struct {
	ring           keyring.Keyring
	names, signers []string
}

func (k *heldKeys) readerOf(account ledger.Key) (*client.Reader, error) {
	if account == (ledger.Key{}) {
		return nil, nil
	}
	inRing, _ := k.ring.NameOf(account) // there may be no keyring
	for _, name := range append(slices.Clone(k.names), inRing) {
		name = withoutCurrency(name)
		if _, err := ledger.ParseAddress(name); err == nil || name == "" {
			continue
		}
		address, policy, err := k.ring.Resolve(name, account.Currency())
		if err != nil || address != account {
			continue
		}
		wanted := policy.Keys
		if policy.IsZero() {
			wanted = []ledger.Key{account}
		}
		if signer := k.signerAmong(wanted, name); signer != nil {
			return &client.Reader{Signer: signer, Account: account, Policy: policy}, nil
		}
	}
	return nil, nil
}

// signerAmong returns nil if the user holds none of some keys. It prefers the one with this name.
func (k *heldKeys) signerAmong(wanted []ledger.Key, name string) crypto.Signer {
	held, _ := k.ring.Names()
	for _, holder := range slices.Concat([]string{name}, k.signers, held) {
		if _, err := ledger.ParseAddress(holder); err == nil {
			continue
		} else if key, err := k.ring.Address(holder); err == nil && slices.Contains(wanted, key) {
			return lazyKey{key, sync.OnceValues(func() (ed25519.PrivateKey, error) { return k.ring.Load(holder) })}
		}
	}
	return nil
}

// A lazyKey asks for its passphrase only if it has to sign.
type lazyKey struct {
	key  ledger.Key
	load func() (ed25519.PrivateKey, error)
}

func (k lazyKey) Public() crypto.PublicKey { return ed25519.PublicKey(k.key[:]) }

func (k lazyKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	private, err := k.load()
	if err != nil {
		return nil, err
	}
	return private.Sign(random, message, options)
}

// privateAuditFlags give the audit what it needs to read and replay a private network.
type privateAuditFlags struct{ pass, salts string }

func (f *privateAuditFlags) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.pass, "pass", "", "on a private network: a `file` with a follower's pass, from \"quillway pass --wide\" (default: QUILLWAY_PASS)")
	cmd.Flags().StringVar(&f.salts, "salts", "", "on a private network, with --balances: the founder's balances.bin, the `file` that has the secret of the salts")
}

func (f *privateAuditFlags) apply(config *audit.Config) error {
	if !config.Genesis.Settings.Private() {
		return nil
	} else if err := (client.Config{Genesis: config.Genesis, Gateways: config.Gateways}).CheckGateways(); err != nil {
		return err
	}
	if file := cmp.Or(f.pass, os.Getenv("QUILLWAY_PASS")); file != "" {
		passes, err := readPasses(file, config.Genesis.ChainID())
		if err != nil {
			return err
		}
		config.Pass = passes[max(slices.IndexFunc(passes, func(p *ledger.Pass) bool { return p.Wide }), 0)]
	}
	if f.salts == "" {
		return nil
	}
	secret, err := founding.SecretIn(f.salts, config.Genesis)
	config.Secret = ledger.Hash(secret)
	return err
}

// followerKeys reads the values of a flag that names followers: each a node's descriptor, or a key's address or name.
func followerKeys(texts []string) (keys []ledger.Key, _ error) {
	for _, text := range texts {
		key, isDescriptor := founding.KeyIn(text)
		if !isDescriptor {
			var err error
			if key, err = oneKey(text); err != nil {
				return nil, fmt.Errorf("the follower %.80q is no descriptor, and %w", text, err)
			}
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// oneKey reads a key's address or name. A link means its spender, since its address is the key that was replaced.
func oneKey(text string) (ledger.Key, error) {
	if key, err := ledger.ParseAddress(text); err == nil {
		return key, nil
	}
	ring, err := keyring.Default()
	if err != nil {
		return ledger.Key{}, err
	}
	policy, err := ring.PolicyOf(text)
	if err != nil {
		return ledger.Key{}, err
	} else if len(policy.Keys) != 1 {
		return ledger.Key{}, errors.New("it has several keys; name one of them")
	}
	return policy.Keys[0], nil
}
