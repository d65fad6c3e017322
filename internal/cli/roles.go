package cli

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/secret"
)

// runsRole annotates a command with the role that it runs.
const runsRole = "role"

func newRoleCommand(role service.Role, short string) *cobra.Command {
	command := &cobra.Command{
		Use:     string(role),
		Short:   short,
		Long:    short + ".\n\nIt runs from one config file, until SIGINT or SIGTERM. It is also safe to kill.",
		Example: fmt.Sprintf("  quillway %s --config /etc/quillway/%[1]s.toml", role),
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := loadRoleConfig(cmd, role)
			if err != nil {
				return err
			}
			return service.Run(cmd.Context(), config, service.Env{Release: service.ThisRelease(version())})
		},
	}
	command.Annotations = map[string]string{runsRole: string(role)}
	command.PersistentFlags().StringP("config", "c", "config.toml", "the config `file`")
	if role != service.Base {
		command.AddCommand(newAcknowledgeAlarmsCommand(role))
	}
	return command
}

func newAcknowledgeAlarmsCommand(role service.Role) *cobra.Command {
	return &cobra.Command{
		Use:   "acknowledge-alarms",
		Short: "Clear the alarms of a stopped node, so that it confirms again",
		Long: `A rival chain halts a node, across restarts, because at least 40% of signer weight
has lied. Agree with the other operators which chain goes on, stop the node, run
this, and start it again. The evidence is kept. A node whose chain contradicts a
valid anchor halts again.`,
		Example: fmt.Sprintf("  quillway %s acknowledge-alarms --config %[1]s.toml", role),
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := loadOwnConfig(cmd, role)
			if err != nil {
				return err
			}
			cleared, err := service.AcknowledgeAlarms(config)
			if err != nil {
				return err
			}
			for _, alarm := range cleared {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", alarm.Kind, alarm.Detail)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Alarms cleared: %d.\n", len(cleared))
			return nil
		},
	}
}

// loadRoleConfig reads the file named by the --config flag of a role's command.
func loadRoleConfig(cmd *cobra.Command, role service.Role) (*service.Config, error) {
	path := cmd.Flag("config").Value.String()
	config, err := service.LoadConfig(path)
	if err == nil && config.Role != role {
		return nil, fmt.Errorf("%s is a %s's config; run `quillway %[2]s --config %[1]s`", path, config.Role)
	}
	return config, err
}

// loadOwnConfig is loadRoleConfig for a command that may write in the node's folders.
func loadOwnConfig(cmd *cobra.Command, role service.Role) (*service.Config, error) {
	config, err := loadRoleConfig(cmd, role)
	if err != nil {
		return nil, err
	}
	return config, checkOwner(config)
}

// checkOwner refuses another user than the node's, who would leave files that the node cannot open.
func checkOwner(config *service.Config) error {
	for _, path := range []string{filepath.Join(config.Data, "LOCK"), config.Key, config.Data} { // the node made the first itself
		if user, _, ok := secret.Owner(path); ok && user != os.Geteuid() {
			return fmt.Errorf("the node's files belong to user %d, so run this as that user: sudo -u '#%[1]d' quillway", user)
		} else if ok {
			break
		}
	}
	return nil
}

func newSignerCommand() *cobra.Command {
	command := newRoleCommand(service.Signer, "Check, store and sign blocks")
	command.AddCommand(newAcceptLostVotesCommand(), newStopWaitingCommand())
	return command
}

func newAcceptLostVotesCommand() *cobra.Command {
	var withoutWitness bool
	command := &cobra.Command{
		Use:   "accept-lost-votes",
		Short: "Let a signer that lost its vote journal vote again at once",
		Long: `A signer whose vote journal is missing, damaged or a copy comes back by itself,
once 70% of the weight has signed a block without it. This command is for when
the others cannot make 70%, so that the chain is waiting.

The signer may then contradict a vote that it has forgotten. For a few blocks it
counts towards the 40% of weight that may lie without a fork, so agree with the
other operators first. Stop the signer, run this, and start it again.

With --without-witness, the signer's next start waits for no missing member,
whether or not its journal is whole. For a running signer, use stop-waiting.
If signers' disks were put back, a confirmed block can then be replaced.`,
		Example: "  quillway signer accept-lost-votes --config signer.toml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := loadOwnConfig(cmd, service.Signer)
			if err != nil {
				return err
			}
			accept := service.AcceptLostVotes
			if withoutWitness {
				accept = service.AcceptOldVotes
			}
			if err := accept(config); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Accepted. Start the signer; it will catch up and then vote.")
			return nil
		},
	}
	// This ends a cold start's wait for nodes that are gone for good, which otherwise has no end; there is no figure to
	// measure. It is off because that wait keeps old disks from replacing a confirmed block. Turn it on only if no
	// signer's disk was put back. See journal/bugs/bug-rules-1.md.
	command.Flags().BoolVar(&withoutWitness, "without-witness", false,
		"stop waiting for a missing signer and gateway; only if no signer's disk was put back")
	return command
}
