package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/salvage"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func newLastBalancesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "last-balances",
		Short: "Get the balances of a chain that has stopped for good from its nodes' disks",
		Long: `Get the balances of a chain that has stopped for good, to found a new network from.

Stop every signer, producer and gateway. Run "tip" on each, and gather the files.
Then run "write" with all of them, on the node that has the newest block.`,
	}
	command.PersistentFlags().StringP("config", "c", "config.toml", "the stopped node's config `file`")
	command.PersistentFlags().StringArray("bucket", nil, "also read a gateway's bucket, a folder or s3:// `URL`; may be repeated")
	command.AddCommand(newTipCommand(), newWriteBalancesCommand())
	return command
}

func withStoppedNode(cmd *cobra.Command, use func(*service.Stopped) error) error {
	config, err := service.LoadConfig(cmd.Flag("config").Value.String())
	if err != nil {
		return err
	}
	if err := checkOwner(config); err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	node, err := service.OpenStopped(config, service.ThisRelease(version()), log)
	if err != nil {
		return err
	}
	node.OtherBuckets, _ = cmd.Flags().GetStringArray("bucket") // the parent command has that flag
	return errors.Join(use(node), node.Close())
}

func newTipCommand() *cobra.Command {
	var out string
	command := &cobra.Command{
		Use:     "tip",
		Short:   "Write a file for the other operators that says how far a stopped node's chain goes",
		Example: "  quillway last-balances tip --config signer/config.toml --out acme.tip",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return withStoppedNode(cmd, func(node *service.Stopped) error {
				tip, err := salvage.TipOf(cmd.Context(), node)
				if err != nil {
					return err
				}
				out = cmp.Or(out, fmt.Sprintf("%s-%s.tip", tip.Role, tip.Node.Short()))
				if _, err := os.Lstat(out); err == nil {
					return fmt.Errorf("%s exists; choose another --out", out)
				}
				genesis := node.Chain.Tip().Genesis
				if err := founding.WriteAsPrivateAs(genesis, out, func(w io.Writer) error { _, err := w.Write(tip.Bytes()); return err }); err != nil {
					return err
				} else if genesis.Settings.Private() {
					cmd.PrintErrln("The network is private, and a tip can hold customers' payments. Give it to members alone, by a private route.")
				}
				fmt.Fprintf(cmd.OutOrStdout(), "This node has the accounts after block %d. Keep it stopped, and send %s to the other operators.\n", tip.Height, out)
				return nil
			})
		},
	}
	command.Flags().StringVarP(&out, "out", "o", "", "the `file` to write (default: one named for the node)")
	return command
}

func newWriteBalancesCommand() *cobra.Command {
	var out string
	var survey salvage.Survey
	command := &cobra.Command{
		Use:   "write TIP...",
		Short: "Write the last balances from a stopped node's disk, unless it may be behind",
		Long: `Write the last balances from a stopped node's disk, as a CSV for "quillway genesis".

The rows hold every unit of every currency, and frozen accounts stay frozen. It needs
no old block and no running node but the base chain's.

It writes nothing if the disk may lack a confirmed block. So every other signer, listed
gateway and standing producer needs its tip or a place in --lost, and neither a tip nor
an anchor may show a later block. Give --bucket for each keeper that has no tip.`,
		Example: "  quillway last-balances write tips/*.tip --config signer/config.toml --lost acme,bolt --out last.csv",
		RunE: func(cmd *cobra.Command, paths []string) error {
			for _, path := range paths {
				tip, err := readDocument(path, salvage.ParseTip)
				if err != nil {
					return err
				}
				survey.Tips = append(survey.Tips, tip)
			}
			return withStoppedNode(cmd, func(node *service.Stopped) error {
				var settings *ledger.Settings
				err := saveBalances(cmd.OutOrStdout(), node.Chain.Tip().Genesis, out, func(w io.Writer) (err error) {
					settings, err = salvage.Write(cmd.Context(), node, survey, w)
					return err
				})
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "\nThe last settings, which a new network keeps but for the members:\n%s\n", succession.ListSettings(settings, node.Chain.Tip().Genesis))
				}
				return err
			})
		},
	}
	flags := command.Flags()
	flags.StringVarP(&out, "out", "o", "last.csv", "the new `file` to write")
	// These three let founders go on without what is gone for good; they save no time. They are off because each can leave a
	// confirmed payment out. Turn one on only when the command's refusal names it. See journal/last-balances.md.
	flags.StringSliceVar(&survey.Lost, "lost", nil, "the names or keys of the `MEMBERS` whose disks are gone for good, or were replaced")
	flags.BoolVar(&survey.WithoutBase, "without-base", false, "some or all of the base chain is gone for good, so go by what can be read")
	flags.Uint64Var(&survey.GiveUpAfter, "give-up-after", 0, "accept the loss of the payments after this `block`, which no disk has")
	return command
}

// saveBalances makes a new file of last balances, whole or not at all, and tells what it holds.
func saveBalances(tell io.Writer, genesis *ledger.Genesis, path string, write func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists; choose another file for the last balances", path)
	}
	if err := founding.WriteAsPrivateAs(genesis, path, write); err != nil {
		return fmt.Errorf("the last balances are not written: %w", err)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, closing.HeadBytes))
	fmt.Fprintf(tell, "Wrote the last balances to %s:\n%s", path, closing.Notes(head))
	return err
}
