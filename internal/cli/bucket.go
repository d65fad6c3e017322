package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

func newBucketCommand() *cobra.Command {
	command := &cobra.Command{Use: "bucket", Short: "Check that a keeper's bucket is a whole backup"}
	command.AddCommand(newVerifyBucketCommand())
	return command
}

func newVerifyBucketCommand() *cobra.Command {
	var config, genesisPath string
	var deep, asJSON bool
	command := &cobra.Command{
		Use:   "verify [BUCKET]",
		Short: "Check that a bucket has everything from the genesis to its newest block",
		Long: `Check that a bucket has everything from the genesis to its newest block.

Give the bucket's folder or s3:// URL, or else a gateway's config. It checks that each
object is there at its full size, and that the heads are one chain. With --deep it
reads every byte, and checks every certificate. It writes nothing, and the gateway
may be running. It exits with 0 only if the bucket is whole.`,
		Example: "  quillway bucket verify --config gateway/config.toml\n  quillway bucket verify 's3://history/main?region=eu-west-1' --deep",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			options := new(archive.Options)
			if len(args) == 0 || cmd.Flags().Changed("config") {
				if options, err = bucketOfGateway(config, &genesisPath); err != nil {
					return err
				}
			}
			if len(args) == 1 {
				if options.Bucket, err = service.OpenBucket(args[0]); err != nil {
					return err
				}
			}
			var genesis *ledger.Genesis
			if genesisPath != "" {
				if genesis, err = service.LoadGenesis(genesisPath); err != nil {
					return err
				}
			}
			report, err := archive.Verify(cmd.Context(), *options, genesis, deep)
			if err != nil {
				return fmt.Errorf("cannot read the bucket: %w", err)
			}
			return printBucketReport(cmd.OutOrStdout(), report, asJSON)
		},
	}
	flags := command.Flags()
	flags.StringVarP(&config, "config", "c", "config.toml", "the gateway's config `file`, for its bucket, its genesis and the blocks that it has given up")
	flags.StringVar(&genesisPath, "genesis", "", "the network's genesis `file` (default: the config's, or else the bucket's own)")
	flags.BoolVar(&deep, "deep", false, "read every byte, which takes as long as copying the bucket")
	flags.BoolVar(&asJSON, "json", false, "print one JSON object")
	return command
}

// bucketOfGateway also sets the path of the genesis, unless that is set.
func bucketOfGateway(path string, genesisPath *string) (*archive.Options, error) {
	config, err := service.LoadConfig(path)
	if err != nil {
		return nil, err
	}
	if *genesisPath == "" {
		*genesisPath = config.Genesis
	}
	options, err := config.ArchiveOptions()
	if err == nil && options == nil {
		err = fmt.Errorf("%s is not the config of a gateway that keeps history", path)
	}
	return options, err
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
			"snapshots": append([]uint64{}, r.Snapshots...), "faults": append([]string{}, r.Faults...),
		})
	} else if whole {
		fmt.Fprintf(out, "The bucket is whole, from the genesis of chain %s to block %d.\n", r.ChainID.Short(), r.Through)
	} else {
		fmt.Fprintf(out, "The bucket of chain %s goes up to block %d, but:\n  - %s\n", r.ChainID.Short(), r.Through, strings.Join(r.Faults, "\n  - "))
	}
	if err == nil && !whole {
		return errors.New("the bucket is not whole; copy it again, or start its gateway, which mends it from its peers")
	}
	return err
}
