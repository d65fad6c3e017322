package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

// How long nodes get to say how far they are: all of them, for a list, and enough of them, before a switch is refused.
const (
	rollCallTimeout = 5 * time.Second
	quorumTimeout   = 30 * time.Second
)

func newSignersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "signers",
		Short: "Show the signer set, or change it without stopping the network",
		Long: `Show the signer set, or change it without stopping the network.

Anyone may propose a change. Each signer approves it on its own machine, and once
70% of the weight has, anyone may submit it. The proposal is public, and the signers
hand their approvals to whoever has it. docs/operate/change-signers.md is the guide.`,
		Example: `  quillway signers propose --add carol.json --remove bob --out proposal.json
  quillway signers approve proposal.json --config signer.toml
  quillway signers submit proposal.json`,
	}
	propose := newProposeCommand(`  quillway signers propose --add carol.json --weight carol=1000 --remove bob
  quillway signers propose --replace alice=alice-2027.json`)
	command.AddCommand(newShowSignersCommand(), propose, newApproveCommand(), newSubmitCommand(), newExportSignersCommand())
	return command
}

func newShowSignersCommand() *cobra.Command {
	var network epochFlags
	command := &cobra.Command{
		Use:   "show [PROPOSAL [APPROVAL...]]",
		Short: "Show the signers in office, or how far a proposal has got",
		Example: `  quillway signers show
  quillway signers show proposal.json`,
		RunE: network.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, files []string) error {
			if len(files) > 0 {
				return showProposal(ctx, cmd, c, network.asJSON, files)
			}
			set, err := network.inOffice(ctx, c)
			if err != nil {
				return err
			}
			return show(cmd, network.asJSON, set, "Signer set %d, with hash %s:\n\n%s", set.Generation, set.Hash(), succession.List(set, nil))
		}),
	}
	network.bind(command, time.Minute)
	return command
}

func newExportSignersCommand() *cobra.Command {
	var network epochFlags
	var out string
	command := &cobra.Command{
		Use:   "export",
		Short: "Write the list of signers for an app to ship with",
		Long: `Check every change of signers so far, and write them to a file. A client that is given
the file checks none of them again, and the signers who have retired in it can neither
fool that client nor stop it. Clients believe the file as they do the genesis, so make
it from gateways that you run yourself.`,
		Example: "  quillway signers export --out tallyport.signers",
		Args:    cobra.NoArgs,
		RunE: network.run(func(ctx context.Context, cmd *cobra.Command, cached *client.Client, _ []string) error {
			// What other gateways have told this machine must not get into the file, nor stop it from being made.
			config := cached.Config()
			config.SignerCache, config.Verifier, config.Height, config.OnProof = nil, nil, 0, nil
			c, err := client.New(config)
			if err != nil {
				return err
			}
			set, err := network.inOffice(ctx, c)
			if err == nil {
				err = writeOverItsKind(out, c.Verifier().Knowledge())
			}
			if err != nil {
				return err
			}
			return show(cmd, network.asJSON, map[string]any{"file": out, "generation": set.Generation, "hash": set.Hash()},
				"Wrote %s, which leads to signer set %d, with hash %s.\n", out, set.Generation, set.Hash())
		}),
	}
	command.Flags().StringVar(&out, "out", "quillway.signers", "the `file` to write")
	network.bind(command, time.Minute)
	return command
}

// epochFlags belong to a command that shows the signers or settings in force.
type epochFlags struct {
	networkFlags
	allowStale bool
}

func (f *epochFlags) bind(cmd *cobra.Command, timeout time.Duration) {
	f.networkFlags.bind(cmd, timeout)
	cmd.Flags().BoolVar(&f.allowStale, "allow-stale", false, "take the newest change that a gateway shows, with no proof that it is the last")
}

func (f *epochFlags) switches(ctx context.Context, c *client.Client) ([]ledger.Signed, error) {
	if f.allowStale {
		return c.LastKnownSwitches(ctx)
	}
	switches, err := c.CurrentSwitches(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w; if the chain has stopped, add --allow-stale", err)
	}
	return switches, err
}

func (f *epochFlags) inOffice(ctx context.Context, c *client.Client) (*ledger.SignerSet, error) {
	switches, err := f.switches(ctx, c)
	return tipAfter(c.Genesis(), switches).Signers, err
}

func tipAfter(genesis *ledger.Genesis, switches []ledger.Signed) *ledger.Tip {
	tip := genesis.Tip()
	for _, block := range switches {
		tip = tip.After(block)
	}
	return tip
}

func showProposal(ctx context.Context, cmd *cobra.Command, c *client.Client, asJSON bool, files []string) error {
	proposal, tally, err := readPaperwork(c.Genesis(), files[0], files[1:])
	if err != nil {
		return err
	}
	proposal.Sockets = peerSockets()
	gathered := make(chan error, 1)
	go func() { gathered <- gatherApprovals(ctx, tally) }()
	roll, err := callRoll(ctx, c, proposal.CallRoll, rollCallTimeout)
	if err = errors.Join(err, <-gathered); err != nil {
		return err
	}
	switches, err := c.NewestSwitches(ctx)
	if err != nil {
		return err
	}
	inOffice, officeErr := isAmong(proposal, switches)
	_, tallyErr := tally.Switch()
	verdict := "It is ready to submit."
	if obstacle := cmp.Or(officeErr, errors.Join(tallyErr, roll.Err())); inOffice {
		verdict = "It has taken effect."
	} else if obstacle != nil {
		verdict = "It cannot be submitted now: " + obstacle.Error()
	}
	return show(cmd, asJSON, map[string]any{
		"signer_set": proposal.Next, "settings": proposal.Settings, "hash": proposal.Hash(),
		"approved": tallyErr == nil, "ready": roll.Err() == nil, "in_office": inOffice,
	}, "%s\n%s\nApproved by %s of the old weight. Ready: %s of the new.\n%s\n",
		proposal.Describe(), roll.List(), tally.Share(), roll.Share(), verdict)
}

// editFlags are a succession.Edits as the command line gives it.
type editFlags struct {
	add, remove                 []string
	replace, weights, addresses map[string]string
	settings                    settingsFlags
}

func (f *editFlags) read() (succession.Edits, error) {
	edits := succession.Edits{Remove: f.remove, Addresses: f.addresses, Replace: map[string]ledger.Signer{}, Weights: map[string]uint64{}}
	for _, path := range f.add {
		signer, err := founding.ReadDescriptor(path)
		if err != nil {
			return edits, err
		}
		edits.Add = append(edits.Add, signer)
	}
	var err error
	for who, path := range f.replace {
		edits.Replace[who], err = founding.ReadDescriptor(path)
		if err != nil {
			return edits, err
		}
	}
	for who, text := range f.weights {
		edits.Weights[who], err = strconv.ParseUint(text, 10, 64)
		if err != nil {
			return edits, fmt.Errorf("the weight %q is not a whole number", text)
		}
	}
	edits.Settings, err = f.settings.read()
	return edits, err
}

func newProposeCommand(example string) *cobra.Command {
	var network networkFlags
	var flags editFlags
	var out string
	command := &cobra.Command{
		Use:     "propose",
		Short:   "Write a proposal to change signers, settings or both",
		Long:    "Write a proposal to change signers, settings or both. It needs no key. A SIGNER is a name or a key.",
		Example: example,
		Args:    cobra.NoArgs,
		RunE: network.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, _ []string) error {
			edits, err := flags.read()
			if err != nil {
				return err
			}
			switches, err := orPrivateSigners(ctx, c, nil, c.NewestSwitches, switchesOfSigners)
			if err != nil {
				return err
			}
			proposal, err := succession.Propose(c.Genesis(), switches, edits)
			if err != nil {
				return err
			}
			if err := writeDocument(out, proposal.Bytes()); err != nil {
				return err
			}
			return show(cmd, network.asJSON, map[string]any{"file": out, "epoch": proposal.Epoch, "hash": proposal.Hash()},
				"%s\nSend %s to the present signers, for `%s approve`.\n", proposal.Describe(), out, cmd.Parent().CommandPath())
		}),
	}
	command.Flags().StringArrayVar(&flags.add, "add", nil, "a new signer's `DESCRIPTOR` file")
	command.Flags().StringArrayVar(&flags.remove, "remove", nil, "a `SIGNER` that leaves")
	command.Flags().StringToStringVar(&flags.replace, "replace", nil, "`SIGNER=DESCRIPTOR` passes a signer's weight to new keys")
	command.Flags().StringToStringVar(&flags.weights, "weight", nil, "`SIGNER=WEIGHT`, also for one that is added")
	command.Flags().StringToStringVar(&flags.addresses, "address", nil, "`MEMBER=HOST:PORT` moves a signer, a standing producer or a listed gateway")
	flags.settings.bind(command.Flags())
	command.Flags().StringVarP(&out, "out", "o", "proposal.json", "the `file` to write")
	network.bind(command, time.Minute)
	return command
}

// confirm has no plain --yes: a script must say, with the flag of this name, what it means to sign.
func confirm(cmd *cobra.Command, question string, subject ledger.Hash, flag, expected string) error {
	if expected != "" {
		if !strings.EqualFold(expected, subject.String()) {
			return fmt.Errorf("that is not the %s given with --%[1]s", flag)
		}
		return nil
	}
	fmt.Fprint(cmd.OutOrStdout(), question, " It cannot be withdrawn. Type yes: ")
	line := make(chan string, 1)
	go func() {
		text, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // no answer is no
		line <- text
	}()
	select {
	case <-cmd.Context().Done():
		return cmd.Context().Err()
	case text := <-line:
		if strings.TrimSpace(text) != "yes" {
			return errors.New("the answer was not yes")
		}
		return nil
	}
}

// isAmong reports whether one of a chain's switch blocks carries the proposal. It fails if another
// change began the proposal's epoch, which makes the proposal void.
func isAmong(proposal *succession.Proposal, switches []ledger.Signed) (bool, error) {
	if follows := proposal.Follows(); follows.Number > 0 && uint64(len(switches)) >= follows.Number {
		if block := switches[follows.Number-1]; block.NextSigners != follows.Signers || block.NextSettings != follows.Settings {
			return false, fmt.Errorf("the proposal and the gateways disagree on the signers or settings of epoch %d, so one of them has forged switch blocks", follows.Number)
		}
	}
	done, err := beganEpoch(switches, proposal.Epoch, proposal.Hash())
	if notice := proposal.Notice; notice != nil && !done && err == nil {
		_, err = beganEpoch(switches, notice.Epoch, notice.Statement().Hash)
	}
	return done, err
}

// beganEpoch reports whether an epoch has begun with the switch that has this hash. It fails if another began it.
func beganEpoch(switches []ledger.Signed, epoch uint64, hash ledger.Hash) (bool, error) {
	if uint64(len(switches)) < epoch {
		return false, nil
	}
	if block := switches[epoch-1]; block.Switch.Statement().Hash != hash {
		return false, fmt.Errorf("another change began epoch %d, in block %d; propose this one again", epoch, block.Height)
	}
	return true, nil
}

type rollCall func(ctx context.Context, height uint64) (*succession.Roll, error)

func callRoll(ctx context.Context, c *client.Client, call rollCall, timeout time.Duration) (*succession.Roll, error) {
	height, err := c.HighestClaim(ctx) // a gateway that lies can then only have the switch refused
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, height)
}

func readPaperwork(genesis *ledger.Genesis, path string, approvals []string) (*succession.Proposal, *succession.Tally, error) {
	proposal, err := readDocument(path, func(data []byte) (*succession.Proposal, error) { return succession.ParseProposal(genesis, data) })
	if err != nil {
		return nil, nil, err
	}
	tally := proposal.NewTally()
	for _, path := range approvals {
		approval, err := readDocument(path, succession.ParseApproval)
		if err != nil {
			return nil, nil, err
		}
		if err := tally.Add(approval); err != nil {
			return nil, nil, fmt.Errorf("leave out %s: %w", path, err)
		}
	}
	return proposal, tally, nil
}

func readDocument[T any](path string, parse func([]byte) (T, error)) (document T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return document, err
	}
	document, err = parse(data)
	if err != nil {
		return document, fmt.Errorf("%s: %w", path, err)
	}
	return document, nil
}
