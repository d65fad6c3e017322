package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

type rekeyFlags struct {
	sendFlags
	spender, master, newMaster string
	keepMaster, again          bool
	leaveExposed               bool
}

func newRekeyCommand() *cobra.Command {
	f := new(rekeyFlags)
	command := &cobra.Command{
		Use:   "rekey ACCOUNT --spender KEY [--new-master KEY | --keep-master]",
		Short: "Change an account's keys, and keep its address",
		Long: `Change an account's keys. Its spender signs its payments, and its master approves such
changes. At first both are the key or policy behind its address, so the first change must
say who is to be master: name a key that you keep offline. So must a later change, if the
spender that it replaces is the master too. From the next block on the
earlier spender can send nothing, and all that it signed before is ended for good.

A KEY is a key or policy of yours, or the address of a key that is on another machine.
The account's balance, refs, history and any freeze stay as they are. Each currency's
account is changed by itself. Afterwards, "quillway keys link" gives it a name.
If the replaced keys would keep such an account, or a pocket that is open, the command
names those and signs nothing, unless you add --leave-exposed.

The master's keys sign here, unless you give --order. The account pays the fee, which
includes a reserve for each record that the change adds. If a thief may empty it, or the
currency has openers, have another account pay with --from. Running this again is safe.
docs/keys.md is the guide.

` + exitHelp,
		Example: `  quillway rekey maria --spender phone --new-master cold
  quillway rekey qw1... --spender qw1... --master qw1... --order change.json
  quillway rekey sign change.json --out approved.json
  quillway rekey submit approved.json --from signups`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			return f.rekey(ctx, cmd, c, args[0])
		}),
	}
	f.bindRekeyPayer(command)
	flags := command.Flags()
	flags.StringVar(&f.spender, "spender", "", "the `key` or policy that is to sign the account's payments")
	flags.StringVar(&f.newMaster, "new-master", "", "the `key` or policy that is to approve later changes")
	flags.BoolVar(&f.keepMaster, "keep-master", false, "leave the keys that are being replaced as the master")
	flags.StringVar(&f.master, "master", "", "the `key` or policy that approves this change (default: whichever of yours it is)")
	flags.BoolVar(&f.again, "again", false, "make the change even if those are the present keys, to end all that they have signed")
	flags.BoolVar(&f.leaveExposed, "leave-exposed", false, "go on though the replaced keys keep an account in another currency, or an open pocket")
	flags.StringVar(&f.order, "order", "", "sign nothing, but write this `file` for the master's keys to sign")
	_ = command.MarkFlagRequired("spender") // it exists
	command.MarkFlagsMutuallyExclusive("new-master", "keep-master")
	for _, flag := range []string{"from", "key", "wait", "max-fee", "memo"} {
		command.MarkFlagsMutuallyExclusive("order", flag)
	}
	command.AddCommand(newSignRekeyCommand(), newSubmitRekeyCommand(), newShowKeysCommand())
	return command
}

func (f *sendFlags) bindRekeyPayer(cmd *cobra.Command) {
	f.bind(cmd, 5*time.Minute)
	f.bindPayer(cmd, "", "the `account` that pays the fee (default: the one that changes, with its master's keys)")
	f.wait = client.Confirmed
	cmd.Flags().StringVar(&f.memo, "memo", "", "a public note of up to 64 bytes")
	cmd.Flags().StringVar(&f.maxFee, "max-fee", "", "the largest `amount` to pay for the change")
	cmd.Flags().Var(statusFlag{&f.wait}, "wait", "the status to wait for: confirmed, anchored or final")
}

func (f *rekeyFlags) rekey(ctx context.Context, cmd *cobra.Command, c *client.Client, name string) error {
	ring, err := keyring.Default()
	if err != nil {
		return err
	}
	named, err := resolveAccount(name, 0, currenciesOf(ctx, c).named)
	if err != nil {
		return err
	}
	change := ledger.KeyChange{Account: named.address}
	if change.Spender, err = ring.PolicyOf(f.spender); err != nil {
		return fmt.Errorf("--spender: %w", err)
	} else if f.newMaster != "" {
		if change.Master, err = ring.PolicyOf(f.newMaster); err != nil {
			return fmt.Errorf("--new-master: %w", err)
		}
	}
	keys, err := readKeys(ctx, c, change.Account, slices.Concat([]string{f.master, f.spender, f.newMaster, named.name}, f.keys), f.keys)
	switch isNamed := f.newMaster != "" || f.keepMaster; {
	case err != nil:
		return err
	case keys.Generation == 0 && !isNamed:
		return errors.New("the key behind the address would stay the master, and could undo this change; name another with --new-master, or if that key is safe add --keep-master")
	case keys.Hidden && (f.master == "" || f.order == ""):
		return fmt.Errorf("%s is at generation %d of its keys, and none of yours is among them; name its master with --master, and add --order", change.Account.Address(), keys.Generation)
	case keys.Hidden && !isNamed:
		return errors.New("with no pass or key of the account, it cannot be ruled out that the keys which are being replaced stay the master; name another with --new-master, or add --keep-master")
	}
	if change.Generation = keys.Generation; keys.Generation > 0 && !f.again {
		if done, err := f.showIfInEffect(ctx, cmd, c, change, ledger.Policy{}); done || err != nil {
			return err
		}
	}
	master, err := f.findMaster(ctx, c, ring, named, keys)
	if err != nil {
		return err
	}
	order, err := c.NewKeyOrder(ctx, change, master.policy)
	if errors.Is(err, client.ErrMasterStays) && f.keepMaster {
		change.Master = master.policy
		order, err = c.NewKeyOrder(ctx, change, master.policy)
	}
	if errors.Is(err, client.ErrMasterStays) {
		return fmt.Errorf("%w, with --new-master, or if those keys are safe add --keep-master", err)
	} else if err != nil {
		return err
	}
	if !f.leaveExposed {
		if err := refuseExposed(ctx, cmd, c, named, keys, order); err != nil {
			return err
		}
	}
	if f.order != "" {
		if err := writeDraft(cmd, f.order, order, ""); err != nil {
			return err
		}
		return showKeyOrder(cmd, f.asJSON, order, fmt.Sprintf("\nNothing has been sent. Give %s to the master's keys, for `quillway rekey sign`.\n", f.order))
	}
	if _, err := ledger.ParseAddress(master.name); err == nil {
		return errors.New("the master's key is not here; add --order FILE, and have its holder sign that")
	}
	signers, err := f.payerFlags.signers(ring, master)
	if err != nil {
		return err
	}
	for _, signer := range signers { // the approval leaves only in a transfer, and sendRekey keeps it first
		if err := order.Sign(signer); err != nil {
			return err
		}
	}
	return f.sendRekey(ctx, cmd, c, order, master.name)
}

// findMaster returns the account with the name and policy of its master.
func (f *rekeyFlags) findMaster(ctx context.Context, c *client.Client, ring keyring.Keyring, named account, keys client.Keys) (account, error) {
	if f.master != "" {
		policy, err := ring.PolicyOf(f.master)
		if err != nil {
			return account{}, fmt.Errorf("--master: %w", err)
		}
		return account{f.master, named.address, policy}, nil
	}
	held, err := ring.OwnNames()
	if err != nil {
		return account{}, err
	}
	for _, name := range slices.Concat(f.keys, held, []string{named.name}) {
		if policy, err := ring.PolicyOf(name); err != nil {
			continue
		} else if isMaster, err := c.IsMaster(ctx, named.address, keys, policy); isMaster || err != nil {
			return account{name, named.address, policy}, err
		}
	}
	return account{}, fmt.Errorf("none of your keys or policies is the master of %s; name it with --master, and add --order if its keys are elsewhere", named.address.Address())
}

// showIfInEffect says so if an account has a change's generation and keys. Unless the change names a master, its approver must be that
// still. The approver is zero for a change that has none yet.
func (f *sendFlags) showIfInEffect(ctx context.Context, cmd *cobra.Command, c *client.Client, change ledger.KeyChange, approver ledger.Policy) (bool, error) {
	keys, err := c.Keys(ctx, change.Account)
	if err != nil || keys.Generation != change.Generation || keys.Hidden {
		return false, err
	}
	if isSo, err := areKeysOf(ctx, c, keys, change, approver); err != nil || !isSo {
		return false, err
	}
	return true, f.showInEffect(ctx, cmd, c, change, keys.Height)
}

func areKeysOf(ctx context.Context, c *client.Client, keys client.Keys, change ledger.KeyChange, approver ledger.Policy) (bool, error) {
	isSo, err := c.IsSpender(ctx, change.Account, keys, change.Spender)
	if change.Master.IsZero() {
		change.Master = approver
	}
	if isSo && !change.Master.IsZero() {
		return c.IsMaster(ctx, change.Account, keys, change.Master)
	}
	return isSo, err
}

// showInEffect is given the height of a block that proves it.
func (f *sendFlags) showInEffect(ctx context.Context, cmd *cobra.Command, c *client.Client, change ledger.KeyChange, height uint64) error {
	if f.wait != client.Confirmed {
		if err := awaitHeight(ctx, c, height, f.wait); err != nil {
			return exitError{fmt.Errorf("the change is in effect, but block %d, which shows that, is not %s yet: %w", height, f.wait, err), exitUndecided}
		}
	}
	report := map[string]any{"status": f.wait, "to": change.Account.Address(), "new_generation": change.Generation, "height": height}
	return show(cmd, f.asJSON, report, "%s: those are the account's keys already, since its change %d, as proven at block %d\n", f.wait, change.Generation, height)
}

func awaitHeight(ctx context.Context, c *client.Client, height uint64, wait client.Status) error {
	header, err := c.Header(ctx, height)
	if err != nil {
		return err
	}
	return c.AwaitBlock(ctx, header, wait)
}

// sendRekey needs no ref, since only one change can begin a generation. The account itself pays by default, with the keys of
// its master, which has this name.
func (f *sendFlags) sendRekey(ctx context.Context, cmd *cobra.Command, c *client.Client, order *ledger.KeyOrder, master string) error {
	change := order.Change()
	approval, err := order.Finish()
	if err != nil {
		return fmt.Errorf("%w; have the master's other keys run `quillway rekey sign`", err)
	}
	from, err := f.source(cmp.Or(f.from, change.Account.Address()), change.Account.Currency(), currenciesOf(ctx, c))
	if err := cmp.Or(err, from.unproven); err != nil {
		return err
	} else if f.from == "" {
		from.name, from.policy = master, order.Approver()
	}
	p, err := f.openPayer(ctx, c, from)
	if err != nil {
		return err
	}
	defer p.store.Close()
	p.ShareKey()
	payment := client.Payment{Kind: ledger.Rekey, Approval: approval, Memo: []byte(f.memo)}
	undo, err := keepOrder(order, keyring.KeptOrder{Keys: append(order.Signers(), from.address)})
	if err != nil {
		return err
	}
	outcomes, err := p.confirm(ctx, []client.Payment{payment}, nil, client.Options{Wait: f.wait})
	if err != nil { // it has not left
		undo()
	}
	_ = p.store.Close() // each save was synced
	if err != nil || outcomes[0].Status == client.Rejected {
		if done, waitErr := f.showIfInEffect(ctx, cmd, c, change, order.Approver()); done { // an earlier run sent it
			return waitErr
		} else if height := findSponsored(ctx, c, from.address, change); height > 0 {
			return f.showInEffect(ctx, cmd, c, change, height)
		} else if err != nil {
			return err
		}
	}
	if o := &outcomes[0]; !c.Genesis().Settings.Private() {
		await(ctx, c, outcomes, f.wait)
	} else if o.Paid() && !o.Status.Reached(f.wait) && awaitHeight(ctx, c, o.Height, f.wait) == nil {
		o.Status = f.wait // the change may have ended the passes that read its receipt, but anyone may read its block
	}
	if err := showOutcome(cmd, f.asJSON, outcomes[0], p.shown()); err != nil {
		return exitError{err, exitUndecided}
	} else if outcomes[0].Status == client.Rejected {
		return exitError{fmt.Errorf("this change was not made; see whose the keys are with `quillway rekey show %s`", change.Account.Address()), exitRejected}
	} else if outcomes[0].Paid() {
		cmd.PrintErrf("On the machine that is to spend, run: quillway keys link NAME %s --spender KEY\n", change.Account.Address())
	}
	return verdict(f.wait, outcomes...)
}
