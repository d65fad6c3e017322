package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

func newBucketCommand() *cobra.Command {
	command := &cobra.Command{Use: "bucket", Short: "Check a keeper's bucket, or take a rival chain out of it"}
	command.AddCommand(newVerifyBucketCommand(), newSetAsideCommand())
	return command
}

func newVerifyBucketCommand() *cobra.Command {
	var named namedBucket
	var deep, asJSON bool
	command := &cobra.Command{
		Use:   "verify [BUCKET]",
		Short: "Check that a bucket has everything from the genesis to its newest block",
		Long: `Check that a bucket has everything from the genesis to its newest block.

Give the bucket's folder or s3:// URL, or else a gateway's config. It checks that each
object is there at its full size, and that the heads are one chain. With --deep it
reads every byte, and checks every certificate. It writes nothing, and the gateway
may be running. It exits with 0 only if the bucket is whole. That includes what the
gateway has written as a guest, or with no config, what every guest has.`,
		Example: "  quillway bucket verify --config gateway/config.toml\n  quillway bucket verify 's3://history/main?region=eu-west-1' --deep",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			options, genesis, err := named.open(cmd, args)
			if err != nil {
				return err
			}
			report, err := archive.Verify(cmd.Context(), *options, named.key, genesis, deep)
			if err != nil {
				return fmt.Errorf("cannot read the bucket: %w", err)
			}
			return printBucketReport(cmd.OutOrStdout(), report, asJSON)
		},
	}
	flags := command.Flags()
	named.addFlags(command)
	flags.BoolVar(&deep, "deep", false, "read every byte, which takes as long as copying the bucket")
	flags.BoolVar(&asJSON, "json", false, "print one JSON object")
	return command
}

func newSetAsideCommand() *cobra.Command {
	var named namedBucket
	var fork uint64
	command := &cobra.Command{
		Use:   "set-aside [BUCKET] --from HEIGHT",
		Short: "Take a rival chain that was given up out of a bucket",
		Long: `Take a rival chain that was given up out of a bucket.

A gateway that was on that chain would otherwise fetch it back. Stop every gateway
that uses the bucket, and give the block at which the chains fork, which the alarm
rival_chain names. The blocks from there on are moved under rivals/, and their
snapshots, indexes and files for SQL are deleted. Earlier blocks stay. If it fails,
run it again.`,
		Example: "  quillway bucket set-aside --config gateway/config.toml --from 48213",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			options, genesis, err := named.open(cmd, args)
			if err != nil {
				return err
			}
			if gateway := named.gateway; gateway != nil {
				if named.key == (ledger.Key{}) {
					return fmt.Errorf("cannot read %s, which says whether this gateway is a guest in its bucket; if it is none, give the bucket's address in place of --config", gateway.Key)
				}
				if err := checkOwner(gateway); err != nil {
					return err
				}
				lock, err := service.LockFolder(vfs.Default, gateway.Data) // which fails while the gateway runs
				if err != nil {
					return err
				}
				defer lock.Close()
			}
			losers, err := archive.SetAside(cmd.Context(), options.Bucket, named.key, genesis, fork)
			if err != nil {
				return fmt.Errorf("setting blocks aside: %w", err)
			}
			if losers.Len() == 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "The bucket has no block after %d.\n", losers.Last)
			} else {
				fmt.Fprintf(cmd.OutOrStdout(), "Blocks %d to %d are now under rivals/.\n", losers.First, losers.Last)
			}
			return nil
		},
	}
	named.addFlags(command)
	command.Flags().Uint64Var(&fork, "from", 0, "the `height` of the first block that is not of the chain that goes on")
	_ = command.MarkFlagRequired("from") // the flag exists
	return command
}

// A namedBucket is given by its address, by a gateway's config, or by both.
type namedBucket struct {
	configPath, genesisPath string
	gateway                 *service.Config // once it is open, if a config was read
	key                     ledger.Key      // that gateway's, if its file can be read
}

func (n *namedBucket) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVarP(&n.configPath, "config", "c", "config.toml", "the gateway's config `file`, for its bucket, its genesis and the blocks that it has given up")
	flags.StringVar(&n.genesisPath, "genesis", "", "the network's genesis `file` (default: the config's, or else the bucket's own)")
}

// open returns a nil genesis if the bucket's own is to be taken.
func (n *namedBucket) open(cmd *cobra.Command, args []string) (options *archive.Options, genesis *ledger.Genesis, err error) {
	options = new(archive.Options)
	if len(args) == 0 || cmd.Flags().Changed("config") {
		if n.gateway, err = service.LoadConfig(n.configPath); err != nil {
			return nil, nil, err
		}
		if options, err = n.gateway.ArchiveOptions(); err != nil {
			return nil, nil, err
		} else if options == nil {
			return nil, nil, fmt.Errorf("%s is not the config of a gateway that keeps history", n.configPath)
		}
		n.genesisPath = cmp.Or(n.genesisPath, n.gateway.Genesis)
		if keys, err := service.LoadKeys(n.gateway.Role, n.gateway.Key); err == nil {
			n.key = keys.Key()
		}
	}
	if len(args) == 1 {
		options.Bucket, err = service.OpenBucket(args[0])
	}
	if err == nil && n.genesisPath != "" {
		genesis, err = service.LoadGenesis(n.genesisPath)
	}
	return options, genesis, err
}

func printBucketReport(out io.Writer, r *archive.Report, asJSON bool) (err error) {
	whole := len(r.Faults) == 0
	if asJSON {
		lacking := [][2]uint64{}
		for _, s := range r.Lacking {
			lacking = append(lacking, [2]uint64{s.First, s.Last})
		}
		err = json.NewEncoder(out).Encode(map[string]any{
			"whole": whole, "chain_id": r.ChainID, "height": r.Through, "lacking": lacking,
			"snapshots": append([]uint64{}, r.Snapshots...), "faults": append([]string{}, r.Faults...), "notes": append([]string{}, r.Notes...),
		})
	} else if whole {
		fmt.Fprintf(out, "The bucket is whole, from the genesis of chain %s to block %d.\n", r.ChainID.Short(), r.Through)
	} else {
		fmt.Fprintf(out, "The bucket of chain %s goes up to block %d, but:\n  - %s\n", r.ChainID.Short(), r.Through, strings.Join(r.Faults, "\n  - "))
	}
	for i := 0; i < len(r.Notes) && !asJSON; i++ {
		fmt.Fprintf(out, "Note: %s.\n", r.Notes[i])
	}
	if err == nil && !whole {
		return errors.New("the bucket is not whole; copy it again, or start its gateway, which mends it from its peers")
	}
	return err
}
