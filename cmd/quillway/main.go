// Quillway runs every role of a Quillway network, a wallet, and the lab that
// tests them.
//
// This package holds flags and wiring only. Each file adds one group of
// commands with register.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// A group is a heading of the top-level help.
type group string

const (
	groupWallet  group = "wallet"
	groupOperate group = "operate"
	groupLab     group = "lab"
)

// constructors build the top-level commands of each group. They are functions
// so that every root, and so every test, gets flags of its own.
var constructors = map[group][]func() *cobra.Command{}

// register adds top-level commands. Call it from a file's init function.
func register(g group, commands ...func() *cobra.Command) {
	constructors[g] = append(constructors[g], commands...)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "quillway",
		Short: "Fast confirmations that settle on a slow base chain",
		Long: `Quillway confirms payments in seconds and settles them on a slow base chain.

The base chain elects a producer, the producer orders transfers into blocks,
and a block counts once signers holding 70% of the weight have signed it.`,
		Example: `  quillway demo                    watch a small network survive a crash and a reorg
  quillway devnet --dir devnet     run a network of your own on this machine
  quillway load --dir devnet --rate 1000 --duration 30s`,
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	root.AddGroup(
		&cobra.Group{ID: string(groupWallet), Title: "Use a network:"},
		&cobra.Group{ID: string(groupOperate), Title: "Run a network:"},
		&cobra.Group{ID: string(groupLab), Title: "Try it, and try to break it:"},
	)
	for g, commands := range constructors {
		for _, newCommand := range commands {
			command := newCommand()
			command.GroupID = string(g)
			root.AddCommand(command)
		}
	}
	root.AddCommand(newVersionCommand())
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop; a second one ends the process.
	context.AfterFunc(ctx, stop)

	err := newRootCommand().ExecuteContext(ctx)
	switch {
	case err == nil:
	case errors.Is(err, context.Canceled) && ctx.Err() != nil:
		os.Exit(130) // as a shell reports an interrupted command
	default:
		fmt.Fprintln(os.Stderr, "quillway:", err)
		if exit, ok := errors.AsType[exitError](err); ok {
			os.Exit(exit.status)
		}
		os.Exit(1)
	}
}
