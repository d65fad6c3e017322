package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

const (
	// noticeIntervals is how many base intervals a notice gets to become final. It takes about seven.
	noticeIntervals = 3 * ledger.FinalDepth
	// A gateway that is a moment behind refuses the switch that follows a notice. So only refusals that last this long count.
	refusalsLast = 5 * time.Second
)

func newSubmitCommand() *cobra.Command {
	var network networkFlags
	var force, noticeOnly bool
	command := &cobra.Command{
		Use:   "submit PROPOSAL [APPROVAL...]",
		Short: "Put an approved proposal into effect",
		Long: `Put an approved proposal into effect, and wait until its switch block is signed.

It needs no key, and running it again is safe. It fetches from the signers any
approvals that are not given as files. It then asks the nodes that the proposal
names, and stops unless 70% of the new weight and a standing producer are
following the chain and know the new rule version. So must a listed gateway, if the
proposal unlists one or changes the rule version. It also stops if new keepers lack
separate buckets, or the simulator at --base does not sign with a new key.

A proposal that adds a signer or a listed gateway first puts a notice in a block, and
takes effect once that is final, after about seven base blocks. Payments go on. Unless
--timeout is given, the command allows for that wait.`,
		Example: "  quillway signers submit proposal.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: network.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, files []string) error {
			proposal, tally, err := readPaperwork(c.Genesis(), files[0], files[1:])
			if err != nil {
				return err
			}
			if noticeOnly && proposal.Notice == nil {
				return errors.New("this proposal needs no notice; leave out --notice-only")
			}
			began := func(block *ledger.Signed) error {
				return show(cmd, network.asJSON, map[string]any{"epoch": proposal.Epoch, "hash": proposal.Hash(), "height": block.Height},
					"Epoch %d began after block %d.\n%s", proposal.Epoch, block.Height, proposal.DescribeRetiredKeys())
			}
			block, err := switchBlock(ctx, c, proposal, proposal.Epoch)
			if block != nil {
				return began(block)
			}
			if err := proposal.CheckNewcomers(); err != nil {
				return fmt.Errorf("nothing was submitted: %w", err)
			}
			if proposal.Sockets = peerSockets(); err == nil {
				err = gatherApprovals(ctx, tally)
			}
			if err != nil {
				return err
			}
			changes, err := tally.Switches()
			if err == nil && !force {
				err = checkReady(ctx, c, proposal)
			}
			if err != nil {
				return err
			}
			if proposal.AwaitsNotice() {
				if takes := (ledger.FinalDepth + 1) * c.Genesis().BaseInterval(); takes > time.Minute {
					fmt.Fprintf(cmd.ErrOrStderr(), "The new members can join once their notice is final, which takes about %s. Payments go on.\n", takes)
				}
				if !cmd.Flags().Changed("timeout") {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(cmd.Context(), network.timeout+noticeIntervals*c.Genesis().BaseInterval())
					defer cancel()
				}
			}
			if noticeOnly {
				if block, err = giveNotice(ctx, c, proposal, changes); err != nil {
					return err
				}
				return show(cmd, network.asJSON, map[string]any{"epoch": proposal.Notice.Epoch, "height": block.Height},
					"The notice in block %d is final. Run this without --notice-only to put the change into effect.\n", block.Height)
			}
			if err := prepareChange(ctx, cmd, c, proposal, changes, force); err != nil {
				return err
			}
			for _, change := range changes {
				if block, err = submitSwitch(ctx, c, proposal, change); err != nil {
					return err
				}
			}
			return began(block)
		}),
	}
	// This submits a change whose readiness the command cannot confirm; no time saved was measured. It is off because the
	// check tells the operator who is missing before the change is left waiting. Turn it on to unlist a dead gateway when
	// signers are full, or when no listed gateway has an address. See journal/bugs/bug-operators-4.md and
	// journal/bugs/bug-operators-11.md.
	command.Flags().BoolVar(&force, "force", false, "do not ask who is ready; the present signers still wait until the new ones answer them")
	// This lets operators choose the moment of a change that adds members, which then takes a block or two. It is off
	// because the change would need a second command. See journal/starting-on-old-disks.md.
	command.Flags().BoolVar(&noticeOnly, "notice-only", false, "give only the notice of the new members, and wait until it is final")
	network.bind(command, 2*time.Minute)
	return command
}

// prepareChange sees to a change that follows a notice. A gateway holds it until the notice is in a block, however soon this
// command ends. But one that lets a keeper go is held back, since the next keepers may fail while the notice becomes final.
func prepareChange(ctx context.Context, cmd *cobra.Command, c *client.Client, proposal *succession.Proposal, changes []*ledger.Switch, force bool) error {
	switch {
	case proposal.AwaitsNotice() && proposal.MovesHistory() && !force:
		if _, err := giveNotice(ctx, c, proposal, changes); err != nil {
			return err
		}
		if err := checkReady(ctx, c, proposal); err != nil {
			return fmt.Errorf("the notice is final, but beyond that %w", err)
		}
	case proposal.Notice != nil:
		if err := offerSwitch(ctx, c, proposal, changes[1]); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "No gateway has taken the change yet (%v). If this command ends before it is in effect, run it again.\n", err)
		}
	}
	return nil
}

// checkReady asks the nodes that a proposal names.
func checkReady(ctx context.Context, c *client.Client, proposal *succession.Proposal) error {
	if err := checkSimulator(ctx, c, proposal); err != nil {
		return fmt.Errorf("nothing was submitted: %w", err)
	}
	roll, err := callRoll(ctx, c, proposal.AwaitQuorum, quorumTimeout)
	if err != nil {
		return err
	}
	if err := roll.Err(); err != nil {
		return fmt.Errorf("nothing was submitted: %w. Start them, upgrade them, or let them catch up. If they have moved, propose their new addresses too, with --address", err)
	}
	return nil
}

// submitSwitch returns the block that carries a proposal's switch, or its notice.
func submitSwitch(ctx context.Context, c *client.Client, proposal *succession.Proposal, change *ledger.Switch) (*ledger.Signed, error) {
	var offerErr error
	for takenAt := time.Now(); ; wait.For(ctx, proposal.CurrentSettings.BlockInterval(c.Genesis())/4) {
		block, err := switchBlock(ctx, c, proposal, change.Epoch)
		switch {
		case block != nil:
			return block, nil
		case ctx.Err() != nil:
			return nil, fmt.Errorf("no gateway has shown a block with the switch, though one may exist, or come once any notice is final and "+
				"the nodes that it names answer the present signers; run this again to find out: %w", ctx.Err())
		case err != nil || offerErr != nil && time.Since(takenAt) > refusalsLast:
			return nil, cmp.Or(err, offerErr)
		}
		if offerErr = offerSwitch(ctx, c, proposal, change); offerErr == nil {
			takenAt = time.Now()
		}
	}
}

// giveNotice submits a proposal's notice, and returns once a gateway or the signers say that it is final. Signers check that for
// themselves. A gateway hears of it only from a later block, and full signers make none but the change.
func giveNotice(ctx context.Context, c *client.Client, proposal *succession.Proposal, changes []*ledger.Switch) (block *ledger.Signed, err error) {
	if proposal.Notice != nil {
		block, err = submitSwitch(ctx, c, proposal, changes[0])
	} else { // it rests on an earlier proposal's
		block, err = switchBlock(ctx, c, proposal, proposal.Epoch-1)
	}
	if block == nil {
		return nil, cmp.Or(err, errors.New("a gateway has not reached the notice's block; run this again"))
	}
	return orSigners(ctx, c, proposal, func(ctx context.Context) (*ledger.Signed, error) {
		for wait.For(ctx, proposal.CurrentSettings.BlockInterval(c.Genesis())) {
			if status, err := c.Status(ctx); err == nil && status.FinalHeight >= block.Height {
				return block, nil
			}
		}
		return nil, fmt.Errorf("the notice is in block %d, which is not final yet; run this again to wait for it: %w", block.Height, ctx.Err())
	}, func(ctx context.Context, direct succession.Direct) (*ledger.Signed, error) {
		return block, direct.AwaitFinal(ctx, block.Switch.Epoch)
	})
}

// switchBlock asks one gateway for the block that began the epoch of a proposal, or of its notice. It is nil if there is none.
func switchBlock(ctx context.Context, c *client.Client, proposal *succession.Proposal, epoch uint64) (*ledger.Signed, error) {
	switches, err := orPrivateSigners(ctx, c, proposal, func(ctx context.Context) (switches []ledger.Signed, err error) {
		_, switches, err = c.Signers(ctx)
		return switches, err
	}, switchesOfSigners)
	if err != nil {
		return nil, err
	}
	if _, err := isAmong(proposal, switches); err != nil || uint64(len(switches)) < epoch {
		return nil, err
	}
	return &switches[epoch-1], nil
}
