package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

func newReceiptCommand() *cobra.Command {
	var f networkFlags
	var output string
	var wait client.Status
	command := &cobra.Command{
		Use:   "receipt ID",
		Short: "Fetch the proof of a payment",
		Long: `Fetch a transfer's receipt, check it, and save it. Anyone who has the genesis can
check it again, offline, with "quillway verify". With --json it is printed in place
of being saved, unless --output is given too. If a --wait runs out, it exits with 2.`,
		Example: "  quillway receipt 9f2c...\n  quillway receipt 9f2c... --wait final --timeout 2h -o rent.receipt",
		Args:    cobra.ExactArgs(1),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			var id ledger.Hash
			if err := id.UnmarshalText([]byte(args[0])); err != nil {
				return fmt.Errorf("the transfer's id: %w", err)
			}
			receipt, err := fetchReceipt(ctx, c.Config(), id, wait)
			if err != nil && wait != "" && ctx.Err() != nil {
				return exitError{fmt.Errorf("not proven %s yet (%w); run the same command again to carry on", wait, err), exitUndecided}
			} else if err != nil {
				return err
			}
			proves := receipt.Proven.Status()
			if c.Config().Base != nil && !client.Status(proves).Reached(cmp.Or(wait, client.Confirmed)) {
				return exitError{fmt.Errorf("the transfer is %s, but no gateway has a receipt that your base node bears out beyond %s; that node is behind, or the gateways lie", receipt.Status(), proves), exitUndecided}
			}
			data := receipt.Proof.Bytes()
			if output == "" && !f.asJSON {
				output = receiptName(id, c.Genesis().ChainID())
			}
			if output != "" {
				if err := writeOverItsKind(output, data); err != nil {
					return err
				}
			}
			report := api.Receipt{ID: id.String(), Status: receipt.Status(), Height: receipt.Height, BlockHash: receipt.BlockHash.String(), TimeMs: receipt.Proof.Header.TimeMillis, Receipt: hex.EncodeToString(data)}
			return show(cmd, f.asJSON, report, "Saved %s, %d bytes, which proves the transfer %s in block %d.\n%s",
				output, len(data), proves, report.Height, describeUnproven(receipt.Proven))
		}),
	}
	f.bind(command, 5*time.Minute)
	command.Flags().StringVarP(&output, "output", "o", "", "the `file` to write (default: the id's first digits and .receipt)")
	command.Flags().Var(statusFlag{&wait}, "wait", "wait for this status first: confirmed, anchored or final")
	return command
}

// receiptName is the id's first digits, or all of them if that file has another transfer's receipt.
func receiptName(id, chainID ledger.Hash) string {
	name := id.Short() + ".receipt"
	saved, _ := os.ReadFile(name) // the write reports a file that cannot be read
	if other, err := ledger.ParseReceipt(saved); err == nil && other.Transfer.ID(chainID) != id {
		return id.String() + ".receipt"
	}
	return name
}

func newVerifyCommand() *cobra.Command {
	var trust offlineFlags
	var base baseFlags
	var asJSON bool
	command := &cobra.Command{
		Use:   "verify RECEIPT",
		Short: "Check a receipt offline",
		Long: `Check a receipt against a genesis, asking no gateway, and say what it proves and
what it assumes. RECEIPT is a file, or - for standard input. It may hold the binary
form, its hex, or a gateway's JSON reply, all of whose fields are then checked too.

The genesis alone proves a transfer confirmed. Anyone can make up the base headers
in a receipt, so it is anchored or final only as far as your own base node, header
file or checkpoint bears them out.

Signers who have retired still have their keys, and with the genesis alone a receipt
that those keys forged passes. It is refused if your other commands have seen those
signers retire, or if you give --signers, a recent list from the network's operators.
A receipt that was final before its signers retired still passes, if your base node,
header file or checkpoint bears that out. Any other from before then is neither proven
nor forged: fetch it again, with "quillway receipt".`,
		Example: `  quillway verify rent.receipt --genesis genesis.json
  quillway verify rent.receipt --genesis genesis.json --base http://user:password@127.0.0.1:8332
  curl -s $GATEWAY/v1/transfers/$ID/receipt | quillway verify - --genesis genesis.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := trust.open(cmd.Context())
			if err != nil {
				return err
			}
			trusted, err := base.trusted(network.local)
			if err != nil {
				return err
			}
			data, err := readArgument(cmd, args[0])
			if err != nil {
				return err
			}
			proven, err := verifyReceipt(cmd.Context(), data, network.verifier, trusted)
			if err != nil {
				return showUnproven(cmd, asJSON, err)
			}
			if trusted != nil {
				if err := proven.CheckBase(cmd.Context(), trusted); err != nil {
					return fmt.Errorf("the transfer is confirmed, but its anchor could not be checked: %w", err)
				}
			}
			return showProven(cmd, asJSON, network, proven)
		},
	}
	trust.bind(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	base.bind(command)
	return command
}

// genesisToVerifyWith also returns the devnet, if the genesis is a devnet's by default.
func genesisToVerifyWith(ctx context.Context, file string) (genesis *ledger.Genesis, local localDevnet, err error) {
	file = cmp.Or(file, os.Getenv("QUILLWAY_GENESIS"))
	if file == "" {
		local, _ = openDevnet(ctx, "") // one that has stopped still has its genesis
		if local.genesisFile == "" {
			return nil, local, errors.New("add --genesis, with the network's genesis file from a source that you trust")
		}
		file = local.genesisFile
	}
	genesis, err = service.LoadGenesis(file)
	return genesis, local, err
}

func readArgument(cmd *cobra.Command, path string) ([]byte, error) {
	if path == "-" {
		return io.ReadAll(cmd.InOrStdin())
	}
	return os.ReadFile(path)
}

// verifyReceipt takes any of a receipt's three forms. What the JSON one says beside the proof is
// what a person would read, so it must be true as well.
func verifyReceipt(ctx context.Context, data []byte, verifier *ledger.Verifier, trusted ledger.BaseChain) (*ledger.Proven, error) {
	var said *api.Receipt
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // what is no text is read as the binary form
	if text = bytes.TrimSpace(text); bytes.HasPrefix(text, []byte("{")) {
		if err := cmp.Or(json.Unmarshal(text, &said), checkFieldNames(text)); err != nil {
			return nil, err
		}
		text = []byte(said.Receipt)
	}
	if decoded, err := hex.AppendDecode(nil, bytes.Join(bytes.Fields(text), nil)); err == nil {
		data = decoded
	}
	receipt, err := ledger.ParseReceipt(data)
	if err != nil {
		return nil, err
	}
	p, err := verifier.SavedReceipt(ctx, receipt, trusted)
	if err != nil {
		return nil, err
	}
	if said == nil {
		return p, nil
	}
	// The JSON may state a lower status than the proof claims, since whoever saved it may have been able
	// to prove no more.
	status := client.Status(said.Status)
	if !status.Reached(client.Confirmed) || !client.Status(p.Claimed()).Reached(status) ||
		*said != (api.Receipt{ID: p.ID.String(), Status: said.Status, Height: p.Height, BlockHash: p.BlockHash.String(), TimeMs: uint64(p.Time.UnixMilli()), Receipt: said.Receipt}) {
		return nil, fmt.Errorf("its fields are not what its proof shows: transfer %s, %s in block %d (%s)", p.ID, p.Claimed(), p.Height, p.BlockHash)
	}
	return p, nil
}

// checkFieldNames refuses JSON that readers could read differently. Go takes the last field of a name, in any case of
// letters, so a false field beside it would go unchecked.
func checkFieldNames(text []byte) error {
	unused := []string{"id", "status", "height", "block_hash", "time_ms", "receipt"}
	decoder := json.NewDecoder(bytes.NewReader(text))
	_, err := decoder.Token() // the opening brace
	for err == nil && decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		i := slices.Index(unused, name)
		if i < 0 {
			return fmt.Errorf("the field %.40q is repeated, or is not one of a receipt's", name)
		}
		unused, err = slices.Delete(unused, i, i+1), decoder.Decode(new(json.RawMessage))
	}
	return err
}

// showUnproven tells a receipt that is false from one that this check cannot judge.
func showUnproven(cmd *cobra.Command, asJSON bool, err error) error {
	verdict, opening := "invalid", "the receipt is NOT valid"
	switch {
	case errors.Is(err, ledger.ErrRetired):
		verdict, opening = "retired", "the receipt is neither proven nor shown to be forged"
		err = fmt.Errorf("%w. If it was final before they retired, the base chain can prove it: %s. "+
			"Give a checkpoint as HASH@HEIGHT, and headers that run on past the retirement. "+
			"If those do, a reorg may have dropped the one block whose height was known; begin them just after the base block of the genesis", err, baseAdvice)
	case errors.Is(err, ledger.ErrUnknownRules):
		verdict, opening = "unknown_rules", "the receipt cannot be checked"
	case errors.Is(err, ledger.ErrConflict):
		verdict, opening = "conflict", "the receipt cannot be checked without --signers"
	}
	return errors.Join(fmt.Errorf("%s: %w", opening, err), show(cmd, asJSON, map[string]any{"valid": false, "verdict": verdict, "error": err.Error()}, ""))
}

func showProven(cmd *cobra.Command, asJSON bool, network offline, p *ledger.Proven) error {
	genesis := network.genesis
	outcome := client.Outcome{Transfer: p.Transfer, ID: p.ID, Status: client.Status(p.Status()), Height: p.Height, BlockHash: p.BlockHash, Time: p.Time}
	report := struct {
		Valid   bool        `json:"valid"`
		Verdict string      `json:"verdict"`
		ChainID ledger.Hash `json:"chain_id"`
		outcomeReport
		Depth      uint64        `json:"depth"`
		Claimed    string        `json:"claimed_status"`
		BaseBlocks []ledger.Hash `json:"claimed_base_blocks,omitempty"`
		Proves     []string      `json:"proves"`
		Assumes    []string      `json:"assumes"`
		Unproven   string        `json:"unproven,omitempty"`
	}{true, "proven", genesis.ChainID(), reportOutcome(outcome, network.shown(p.Transfer.Currency())), p.Depth, p.Claimed(), p.BaseBlocks, p.ProvesIn(network.known), p.Assumes(), p.Unproven()}
	if memo := p.Transfer.Memo(); len(memo) > 0 {
		report.Proves = append(report.Proves, fmt.Sprintf("Its memo is %q.", memo))
	}
	return show(cmd, asJSON, report, "Valid: the transfer is %s on chain %s (%s).\n\nIt proves:\n  - %s\n\nIt assumes:\n  - %s\n%s",
		p.Status(), genesis.ChainID().Short(), genesis.Name, strings.Join(report.Proves, "\n  - "), strings.Join(report.Assumes, "\n  - "), describeUnproven(p))
}

func describeUnproven(p *ledger.Proven) string {
	if p.Unproven() == "" {
		return ""
	}
	return fmt.Sprintf("\nIt does NOT prove:\n  - %s To check it, %s.\n", p.Unproven(), baseAdvice)
}
