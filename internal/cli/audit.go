package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// auditConfig fills in what the audit needs to know of the network.
func (f *targetFlags) auditConfig(ctx context.Context) (audit.Config, error) {
	if f.dir != "" {
		return devnetAuditConfig(f.dir)
	}
	genesis, err := f.readGenesis(ctx)
	return audit.Config{Genesis: genesis, Gateways: f.gateways}, err
}

func newAuditCommand() *cobra.Command {
	var (
		target                 targetFlags
		histories, votes       []string
		liars                  []string
		baseURL, bitcoinURL    string
		balances, last         string
		finalWait, gatewayWait time.Duration
		unit                   sheet.Unit
		private                privateAuditFlags
		asJSON                 bool
	)
	cmd := &cobra.Command{
		Use:   "audit " + forLab("(--dir D | --gateways URL,...)", "--gateways URL,...") + " [--history FILE]",
		Short: "Check what clients were told against the promises",
		Long: `Audit checks a running network against its promises, from the histories that
"quillway load" recorded, the gateways' chains and the base chain. It shares no
rules with the nodes: it checks every certificate, replays every block, and works
out sortition and finality by itself.

To replay a network that "quillway genesis" founded, give --balances the CSV of
its opening balances. Without it nonces are checked, but no balance is.

It says what it checked and what it could not. It exits non-zero if a promise was
broken, or if it could not finish.

QUILLWAY_GATEWAYS and QUILLWAY_GENESIS stand in for those flags.`,
		Example: forLab("  quillway audit --dir devnet --history run.jsonl --wait-final 3m\n", "") + `  quillway audit --gateways http://a:8080,http://b:8080 --base http://c:7000 \
      --history east.jsonl --history west.jsonl --json`,
		Args:    cobra.NoArgs,
		PreRunE: target.fillFromEnvironment,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(20) // it keeps every account, and by default would need memory for them twice
			}
			config, err := target.auditConfig(cmd.Context())
			if err != nil {
				return err
			}
			if baseURL != "" {
				config.Base = audit.Simulator(baseURL)
			} else if bitcoinURL != "" {
				config.Base = audit.Bitcoin(bitcoinURL)
			}
			if balances != "" {
				config.Balances = func(ctx context.Context, open func(ledger.Key, ledger.Account) error) error {
					return withProgress(cmd, balances, unit).ReadFounded(ctx, config.Genesis, open)
				}
			}
			if len(votes)+len(liars) > 0 {
				config.Lab = func(context.Context) (*audit.LabRecord, error) { return labRecord(votes, liars) }
			}
			if err := private.apply(&config); err != nil {
				return err
			}
			config.Histories, config.FinalWait, config.GatewayWait, config.Progress = histories, finalWait, gatewayWait, cmd.ErrOrStderr()
			report, err := audit.Run(cmd.Context(), config)
			if report == nil {
				return err
			}
			if asJSON {
				err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(report))
			} else {
				report.Print(cmd.OutOrStdout())
			}
			if err = errors.Join(err, report.Err()); last == "" {
				return err
			}
			return errors.Join(err, saveBalances(cmd.ErrOrStderr(), config.Genesis, last, func(w io.Writer) error { return writeReplayed(w, report) }))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	target.bind(cmd)
	flags.StringSliceVar(&histories, "history", nil, "a history to check; repeat it for several")
	flags.StringVar(&balances, "balances", "", "the CSV `file` of opening balances that the genesis was made from")
	bindUnit(cmd, &unit)
	private.bind(cmd)
	flags.StringVar(&last, "write-balances", "", "write the last balances to this new CSV `file`, if every gateway answers, and the audit passes or finds only a settled fork")
	flags.StringVar(&baseURL, "base", "", "with --gateways: the URL of the simulated base chain")
	flags.StringVar(&bitcoinURL, "bitcoin", "", "or that of a Bitcoin node, as http://USER:PASSWORD@HOST:PORT")
	flags.StringSliceVar(&votes, "votes", nil, "with --gateways: folders that each hold one signer's signed.jsonl")
	flags.StringSliceVar(&liars, "liars", nil, "with --gateways: the keys of signers that the test told to sign two blocks")
	flags.DurationVar(&finalWait, "wait-final", 0, "wait up to this long for the last confirmation to become final")
	flags.DurationVar(&gatewayWait, "wait-gateways", audit.DefaultGatewayWait, "wait up to this long for a gateway that does not answer")
	flags.BoolVar(&asJSON, "json", false, "print the report as one line of JSON")
	cmd.Flag("votes").Hidden, cmd.Flag("liars").Hidden = !hasLab, !hasLab
	cmd.MarkFlagsMutuallyExclusive("base", "bitcoin")
	return cmd
}

// labRecord is what a test on several machines knows of its own signers.
func labRecord(votes, liars []string) (record *audit.LabRecord, err error) {
	record = &audit.LabRecord{Missing: []string{"signers' votes beyond certificates and evidence: --votes gives them"}}
	if len(votes) > 0 {
		if record, err = fetchedVotes(votes); err != nil {
			return nil, err
		}
	}
	record.Liars = make([]ledger.Key, len(liars))
	for i, text := range liars {
		if err := record.Liars[i].UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("--liars: %w", err)
		}
	}
	return record, nil
}

func writeReplayed(w io.Writer, report *audit.Report) error {
	b, err := report.LastBooks()
	if err != nil {
		return err
	}
	return closing.Books{Genesis: b.Genesis, Signers: b.Signers, Settings: b.Settings, Height: b.Height, Accounts: b.Accounts}.Write(w)
}
