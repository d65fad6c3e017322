package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func newApproveCommand() *cobra.Command {
	var out, hash string
	command := &cobra.Command{
		Use:   "approve PROPOSAL",
		Short: "See what a proposal changes, and sign an approval of it",
		Long: `See what a proposal changes, and sign an approval of it with this signer's key.

It uses no network, and the signer may be running. The signer then hands the approval
to whoever submits the proposal. With --out it does not, and you send the file yourself.

It refuses a proposal that does not start from the signers and settings that this
signer's own chain has in force. An approval cannot be withdrawn: it is good until the
signers or settings next change.`,
		Example: "  quillway signers approve proposal.json --config signer.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, keys, proposal, err := readAsSigner(cmd, args[0])
			if err != nil {
				return err
			}
			if _, err := proposal.Approver(keys.Key()); err != nil {
				return err
			}
			if err := proposal.CheckNewcomers(); err != nil {
				return fmt.Errorf("nothing was approved: %w", err)
			}
			fmt.Fprintln(cmd.OutOrStdout(), proposal.Describe())
			if err := confirmProposal(cmd, proposal.Hash(), hash); err != nil {
				return err
			}
			approval, err := proposal.Approve(keys.Key(), keys.Vote)
			if err != nil {
				return err
			}
			return deliverApproval(cmd, config, approval, out)
		},
	}
	command.Flags().StringP("config", "c", "config.toml", "this signer's config `file`")
	command.Flags().StringVarP(&out, "out", "o", "", "write the approval only to this `file`")
	command.Flags().StringVar(&hash, "hash", "", "approve without asking, if this is the proposal's hash")
	return command
}

// deliverApproval always writes a file, since the signer may be on another machine, or out of the submitter's reach.
func deliverApproval(cmd *cobra.Command, config *service.Config, approval succession.Approval, out string) error {
	file := cmp.Or(out, fmt.Sprintf("%s-%s.approval", approval.Proposal.Short(), approval.Signer.Short()))
	if saved, _ := os.ReadFile(file); out != "" || !bytes.Equal(saved, approval.Bytes()) { // it may be given again, after a lost disk
		if err := writeDocument(file, approval.Bytes()); err != nil {
			return err
		}
	}
	if out == "" {
		err := service.LeaveApproval(config, approval.Bytes())
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Approved. The signer that runs on %s hands this to whoever submits the proposal. If none does, send them %s.\n", config.Data, file)
			return nil
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The signer cannot hand this approval out: %v\n", err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Approved. Send %s to whoever will submit the proposal.\n", file)
	return nil
}

// gatherApprovals asks the signers for the approvals that no file has given.
func gatherApprovals(ctx context.Context, tally *succession.Tally) error {
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	return tally.Gather(ctx)
}

func readAsSigner(cmd *cobra.Command, path string) (*service.Config, *service.Keys, *succession.Proposal, error) {
	config, err := service.LoadConfig(cmd.Flag("config").Value.String())
	if err != nil {
		return nil, nil, nil, err
	}
	if config.Role != service.Signer {
		return nil, nil, nil, fmt.Errorf("only a signer can approve, and --config names a %s", config.Role)
	}
	genesis, err := service.LoadGenesis(config.Genesis)
	if err != nil {
		return nil, nil, nil, err
	}
	proposal, _, err := readPaperwork(genesis, path, nil)
	if err != nil {
		return nil, nil, nil, err
	}
	if err := service.CheckEpoch(cmd.Context(), config, proposal.Follows(), proposal.Notice); err != nil {
		return nil, nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	keys, err := service.LoadKeys(service.Signer, config.Key)
	return config, keys, proposal, err
}

func confirmProposal(cmd *cobra.Command, proposal ledger.Hash, expected string) error {
	if err := confirm(cmd, "Approve this change?", proposal, "hash", expected); err != nil {
		return fmt.Errorf("nothing was approved: %w", err)
	}
	return nil
}
