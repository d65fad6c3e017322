package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

func newStatusCommand() *cobra.Command {
	var f networkFlags
	command := &cobra.Command{
		Use:   "status [ID | TRANSFER]",
		Short: "Show what became of a transfer, or how the network is doing",
		Long: `Show what can be proven about a transfer, given its id or its signed bytes in hex.
Gateways forget rejected transfers, but with the bytes a rejection stays provable.
With no argument, show a gateway's view of the chain. If the signers vouch for no gateway,
show the newest view that any has, marked STALE.

Exit status, for a transfer: 0, proven paid; 2, still possible; 3, never.
For the chain: 0, blocks are flowing; 2, they are not, as far as that gateway sees,
or its view is stale, or it has fallen behind the base chain.`,
		Example: "  quillway status\n  quillway status 9f2c... --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			if len(args) == 0 {
				return showNetwork(ctx, cmd, c, f.asJSON)
			}
			outcome, err := lookUpTransfer(ctx, c, args[0])
			if err != nil {
				return err
			}
			var currency currencyReport
			if outcome.Transfer != nil {
				currency = currenciesOf(ctx, c).shown(outcome.Transfer.Currency())
			}
			if err := showOutcome(cmd, f.asJSON, outcome, currency); err != nil {
				return err
			}
			if outcome.Status == client.Pending {
				return exitError{errors.New("it may yet be confirmed, so do not pay it another way"), exitUndecided}
			}
			if outcome.Status == client.Rejected {
				return exitError{errors.New("this transfer can never be confirmed, but another may have paid the same order, as at a higher fee or before a restore; " +
					"pay anew only if the wallet that signed it says so"), exitRejected}
			}
			return nil
		}),
	}
	f.bind(command, 30*time.Second)
	return command
}

func lookUpTransfer(ctx context.Context, c *client.Client, text string) (client.Outcome, error) {
	switch data, err := hex.DecodeString(text); {
	case err == nil && len(data) == len(ledger.Hash{}):
		return c.Lookup(ctx, ledger.Hash(data))
	case err == nil && (len(data) >= ledger.MinTransferBytes || len(data) > len(ledger.Hash{}) && ledger.Transfer(data).IsRow()):
		return c.Check(ctx, data)
	}
	return client.Outcome{}, fmt.Errorf("%.80q is neither a transfer's id, of 64 hex digits, nor a transfer in hex", text)
}

func showNetwork(ctx context.Context, cmd *cobra.Command, c *client.Client, asJSON bool) error {
	s, stale, err := c.LastKnownStatus(ctx)
	if err != nil {
		return err
	}
	if s.BaseLags && !s.Halted && !s.CutOff { // it may show less as final than an earlier command did
		return exitError{errors.New("this gateway has fallen behind the base chain, and cannot say what is final; ask another with --gateways"), exitUndecided}
	}
	age := max(time.Since(time.UnixMilli(int64(s.TimeMs))), 0).Round(100 * time.Millisecond)
	text := fmt.Sprintf("chain      %s\nconfirmed  block %d, %s ago\nanchored   block %d\nfinal      block %d\nbase       block %d\nproducer   %s\n",
		s.ChainID, s.Height, age, s.AnchoredHeight, s.FinalHeight, s.Base.Height, oneLine(s.Producer))
	for _, alarm := range s.Alarms {
		text += fmt.Sprintf("ALARM      %s: %s\n", oneLine(alarm.Kind), oneLine(alarm.Detail))
	}
	if stale != nil {
		text += fmt.Sprintf("STALE      last known to be current %s ago\n", stale.Age.Round(100*time.Millisecond))
	}
	report := struct {
		*api.Status
		Stale *staleReport `json:"stale,omitempty"`
	}{s, reportStale(stale)}
	outage := findOutage(s, stale != nil, age, cmp.Or(time.Duration(s.BlockIntervalMs)*time.Millisecond, c.Genesis().BlockInterval()))
	if err := show(cmd, asJSON, report, "%s", text); err != nil || outage == "" {
		return err
	}
	return exitError{errors.New("OUTAGE: " + outage), exitUndecided}
}

// A staleReport is in the JSON of an answer that may be old.
type staleReport struct {
	Height uint64 `json:"height"`
	AgeMs  int64  `json:"age_ms"`
}

func reportStale(stale *api.Stale) *staleReport {
	if stale == nil {
		return nil
	}
	return &staleReport{stale.Height, stale.Age.Milliseconds()}
}

// findOutage says why payments are not being confirmed or settled, or nothing if they are. It calls blocks stopped at the
// same age as the alert QuillwayBlocksStopped, which a hand-off does not reach.
func findOutage(s *api.Status, isStale bool, age, interval time.Duration) string {
	switch {
	case s.Halted:
		return "an alarm has halted this gateway, so it shows only what is final"
	case age > 10*time.Second+5*interval:
		return fmt.Sprintf("this gateway has had no block for %s, though one is due every %s. "+
			"Payments stay pending; do not pay them another way. An operator can find the cause with `quillway doctor`", age, interval)
	case s.CutOff:
		return "this gateway cannot reach the chain, which may have gone on without it; ask another with --gateways"
	case isStale:
		return "too few signers vouch for the gateways that answered, so they refuse to show balances, and the chain may have gone on without them. " +
			"An operator can find the cause with `quillway doctor`"
	case slices.ContainsFunc(s.Alarms, func(a api.Alarm) bool { return a.Kind == string(finality.FinalityLags) }):
		return "payments are confirmed, but their statuses have fallen behind the base chain. An operator can find the cause with `quillway doctor`"
	}
	return ""
}
