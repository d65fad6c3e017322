// Package cli is the command line of the program quillway.
//
// It holds flags and wiring only. Each file defines a few related
// commands, and newRootCommand lists them all. A release is built with the tag
// "release", which puts release.go in the place of lab.go and of the lab's commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/wait"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "quillway",
		Short: "Fast confirmations that settle on a slow base chain",
		Long: `Quillway confirms payments in seconds and settles them on a slow base chain.

The base chain elects a producer, the producer orders transfers into blocks,
and a block counts once signers holding 70% of the weight have signed it.`,
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	addGroup(root, "Use a network:",
		newKeysCommand(), newRekeyCommand(), newSendCommand(), newRequestCommand(), newRepayCommand(), newCancelCommand(), newRefCommand(), newPocketCommand(), newReconcileCommand(), newFaucetCommand(),
		newBalanceCommand(), newStatementCommand(), newStatusCommand(), newReceiptCommand(), newVerifyCommand(), newPassCommand(), newNotifyCommand(),
	)
	addGroup(root, "Share an account, or govern a currency:", append(newFreezeCommands(), newSeizeCommand(), newOrderCommand(), newCurrenciesCommand())...)
	addGroup(root, "Run a network:",
		newInitCommand(), newGenesisCommand(), newSignersCommand(), newSettingsCommand(), newDoctorCommand(), newBucketCommand(), newLastBalancesCommand(), newSignerCommand(),
		newRoleCommand(service.Producer, "Bid for tenures, and order transfers into blocks"),
		newRoleCommand(service.Gateway, "Follow and check the chain, and serve wallets"),
		newRoleCommand(service.Base, "Mine the simulated base chain"),
	)
	addLab(root)
	root.AddCommand(newVersionCommand())
	return root
}

// forLab chooses between a help text for this build and one for a release.
func forLab(withLab, inRelease string) string {
	if hasLab {
		return withLab
	}
	return inRelease
}

// addGroup puts commands under one heading of the top-level help.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// Run runs one command inside this process, for drills in simulated time.
func Run(ctx context.Context, words []string, stdout, stderr io.Writer) error {
	root := newRootCommand()
	root.SetOut(stdout)
	root.SetErr(stderr)
	_, err := execute(ctx, root, words)
	return err
}

func execute(ctx context.Context, root *cobra.Command, words []string) (*cobra.Command, error) {
	root.SetArgs(words)
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := refuseMissingValues(cmd.Flags(), words); err != nil || isOfLab(cmd) {
			return err
		}
		return refuseRepeats(cmd.Flags(), words)
	}
	command, err := root.ExecuteContextC(ctx)
	if errors.Is(err, client.ErrWrongKeys) {
		err = fmt.Errorf("%w; see `quillway rekey show` and `quillway keys link`", err)
	}
	return command, err
}

// labGroup heads the commands that run and attack test networks.
const labGroup = "Try it, and try to break it:"

// isOfLab reports whether a command's flags only tune a test, whose scripts override their own defaults.
func isOfLab(cmd *cobra.Command) bool {
	return cmd.GroupID == labGroup || cmd.HasParent() && isOfLab(cmd.Parent())
}

// Main runs the command that the process was given, and exits if it fails. The release may be empty.
func Main(releaseName string) {
	release = releaseName
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop; a second one ends the process.
	context.AfterFunc(ctx, stop)

	command, err := execute(ctx, newRootCommand(), os.Args[1:])
	switch {
	case err == nil:
	case errors.Is(err, context.Canceled) && ctx.Err() != nil:
		os.Exit(130) // as a shell reports an interrupted command
	default:
		report := func() { fmt.Fprintln(os.Stderr, "quillway:", printable(err.Error())) }
		if command.Annotations[runsRole] == "" {
			report()
		} else {
			wait.AtMost(time.Second, report) // a node must exit, and so be started again, though nothing reads its log
		}
		if exit, ok := errors.AsType[exitError](err); ok {
			os.Exit(exit.status)
		}
		if _, outdated := errors.AsType[*chain.UnknownRulesError](err); outdated {
			os.Exit(service.OutdatedStatus)
		}
		os.Exit(1)
	}
}
