package cli

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// A source is the account that a command pays from, and how its amounts are written.
type source struct {
	account
	amounts payout.Amounts
	// unproven says why nobody could prove that the currency is still unnamed. The command may then follow what an
	// earlier run signed, but must sign nothing, since the digits that it was given may have become ambiguous.
	unproven error
}

func (s source) shown() currencyReport { return reportCurrency(s.amounts.Number, s.amounts.Currency) }

// asFrom is the --from that names this account in a command with no receiver.
func (s source) asFrom() string {
	if s.amounts.Number == 0 {
		return s.name
	}
	return s.name + "@" + s.amounts.Currency.Code
}

// optionalAmount reads the value of a flag, which is 0 if it is empty.
func (s source) optionalAmount(flag, text string) (uint64, error) {
	amount, err := sheet.Amount(cmp.Or(text, "0"), s.amounts.Currency, s.amounts.Unit)
	if err != nil {
		return 0, fmt.Errorf("--%s: %w", flag, err)
	}
	return amount, nil
}

// A payer is an account's wallet, with its record on disk locked against other processes.
type payer struct {
	*client.Wallet
	source
	client  *client.Client
	folder  keyring.Account
	store   *client.FileStore
	guarded guardedStore
	book    *sentBook // as it was last read, or nil
	signers []crypto.Signer
	// earlier is the account on the network that this one was refounded from, whose record the store has taken over.
	earlier                 keyring.Account
	sharesKey, isBeforeRefs bool
	hasSeenPresent          bool   // see presentAccount
	unreached               error  // why proveAccount failed
	provenBalance           uint64 // or else what it found
	// These narrow what signedElsewhere looks at.
	separateRefs, separateNetwork bool // the latter sets every other network aside
	trials                        trials
	isRecordChecked               bool // see refuseUnchecked
}

// confirm sends payments, and returns once each is confirmed or rejected, or the context ends. The rest of options.Wait is left to await,
// since it can take hours and needs no store. The check is that of exclusively.
func (p *payer) confirm(ctx context.Context, payments []client.Payment, check func() error, options client.Options) (outcomes []client.Outcome, err error) {
	if err := p.client.Await(ctx, nil, options.Wait); err != nil {
		return nil, err // that status could never be proven
	}
	options.Wait = client.Confirmed
	err = p.exclusively(ctx, check, func() error {
		outcomes, err = p.SendAll(ctx, payments, options)
		return err
	})
	return outcomes, err
}

// await follows confirm. Close the store first, so that other commands can use the account meanwhile.
func await(ctx context.Context, c *client.Client, outcomes []client.Outcome, wait client.Status) {
	_ = c.Await(ctx, outcomes, wait) // the outcomes then stay below that status, and the command says so
}

// payerFlags name an account, and the keys that sign for it.
type payerFlags struct {
	from, maxFee string
	keys         []string
	unit         sheet.Unit
	onlyDrafts   bool // so it needs no keys
}

func (f *payerFlags) bindPayer(cmd *cobra.Command, usual, usage string) {
	f.bindKeys(cmd, usual, usage)
	bindUnit(cmd, &f.unit)
}

func (f *payerFlags) bindKeys(cmd *cobra.Command, usual, usage string) {
	cmd.Flags().StringVar(&f.from, "from", usual, usage)
	cmd.Flags().StringArrayVar(&f.keys, "key", nil, "a `key` that signs for a policy (default: those of your keys that it names)")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("from", func(cmd *cobra.Command, _ []string, text string) ([]string, cobra.ShellCompDirective) {
		return completeKeys(cmd, nil, text)
	}))
}

const fromUsage = "the `account` that pays: the name or file of a key or a policy, or dev:N; add @CODE for any currency but the first"

// source reads a name, which means its account in the usual currency unless it gives another.
func (f *payerFlags) source(name string, usual uint8, known currencies) (s source, err error) {
	if s.account, err = resolveAccount(name, usual, known.named); err != nil {
		return s, err
	}
	s.amounts = payout.Amounts{Number: s.address.Currency(), Unit: f.unit, Known: known.known}
	s.amounts.Currency, err = known.numbered(s.amounts.Number)
	if s.amounts.Number == 0 {
		s.unproven, err = err, nil
	}
	return s, err
}

// openNamed is openPayer for a command that has no receiver to take the currency from.
func (f *payerFlags) openNamed(ctx context.Context, c *client.Client) (*payer, error) {
	from, err := f.source(f.from, 0, currenciesOf(ctx, c))
	if err != nil {
		return nil, err
	}
	return f.openPayer(ctx, c, from)
}

func (f *payerFlags) openPayer(ctx context.Context, c *client.Client, from source) (*payer, error) {
	ring, err := keyring.Default()
	if err != nil {
		return nil, err
	}
	var signers []crypto.Signer
	if !f.onlyDrafts {
		if signers, err = f.signers(ring, from.account); err != nil {
			return nil, err
		}
	}
	maxFee, err := from.optionalAmount("max-fee", f.maxFee)
	if err != nil {
		return nil, err
	}
	p := &payer{source: from, client: c, signers: signers, folder: ring.Account(c.Genesis().ChainID(), from.address)}
	if err := p.inherit(ctx); err != nil {
		return nil, err
	}
	p.store, err = client.OpenFileStore(ctx, p.folder.StorePath())
	if err != nil {
		return nil, err
	}
	p.guarded.FileStore, p.guarded.neverPaid = p.store, p.folder.NeverPaid()
	p.Wallet = walletOf(c, from.account, &p.guarded, signers)
	if f.maxFee != "" {
		p.LimitFee(maxFee)
	}
	return p, nil
}

func walletOf(c *client.Client, from account, store client.Store, signers []crypto.Signer) *client.Wallet {
	if signers == nil {
		return c.NewKeylessWallet(from.address, from.policy, store)
	} else if from.policy.IsZero() {
		return c.NewWallet(signers[0], store)
	}
	return c.NewAccountWallet(from.address, from.policy, store, signers...)
}

func (f *payerFlags) signers(ring keyring.Keyring, from account) ([]crypto.Signer, error) {
	if _, err := ledger.ParseAddress(from.name); err == nil {
		return nil, errors.New("--from is an address, which cannot sign; name its key or its policy")
	}
	link, _ := ring.Link(from.name) // one that is damaged has given no account
	if policy, err := ring.Policy(from.name); err == nil && policy.IsZero() && link == nil {
		key, err := ring.Load(from.name)
		return []crypto.Signer{key}, err
	}
	signers, err := ring.Signers(f.keys, from.policy.Keys, from.policy.Needed)
	if err == nil && len(signers) < from.policy.Needed {
		err = fmt.Errorf("%.40s needs %d of its keys, and you hold %d; add --order FILE, and have the others sign that", from.name, from.policy.Needed, len(signers))
	}
	return signers, err
}
