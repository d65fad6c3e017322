package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/iso20022"
	"github.com/tallyport/quillway/ledger"
)

// readPain returns the payout of a pain.001, if that is from the account of --from.
func (f *sendFlags) readPain(known currencies, data []byte) ([]byte, error) {
	order, err := iso20022.ReadPain001(data, time.Now())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.pain, err)
	}
	from, err := resolveAccount(f.from, order.Debtor.Currency(), known.named)
	if err == nil && from.address != order.Debtor {
		err = fmt.Errorf("%s is to be paid from %s, and --from is %s", f.pain, order.Debtor.Address(), from.address.Address())
	}
	f.origins = order.Origins
	return order.CSV, err
}

// refuseOtherOrders fails if another pain.001 has had the EndToEndId of a payment. That may be the same payment sent again, or a new
// one that would pass for paid. It notes the origins of the rest before they are signed.
func (f *sendFlags) refuseOtherOrders(p *payer, read payoutFile) error {
	if f.origins == nil {
		return nil
	}
	const maxShown = 10
	noted, count, lines := p.folder.Origins(), 0, new(strings.Builder)
	for _, row := range read.Rows {
		origin, earlier := f.origins[row.Ref], ""
		switch order, isNoted := noted[row.Ref]; {
		case read.Signed[row.Ref] == nil:
		case isNoted && order != origin.Order:
			earlier = "was in the order " + order
		case !isNoted:
			book, err := f.readBook()
			if err != nil {
				return err
			} else if book == nil {
				continue
			} else if e, isUsed := book.byRef[ledger.NamedRef(p.Key(), row.Ref)]; isUsed && e.Time.Before(origin.Earliest) {
				earlier = "was paid on " + formatTime(e.Time) + ", before this order was made or due"
			}
		}
		if earlier == "" {
			noted[row.Ref] = origin.Order
		} else if count++; count <= maxShown {
			fmt.Fprintf(lines, "\n  line %d: %q %s", row.Line, row.Ref, earlier)
		}
	}
	if count > 0 && !f.resent {
		return fmt.Errorf("%d payments have the EndToEndId of an earlier order's, and an id is paid only once:%s\n"+
			"Nothing was sent. If they are new payments, give each an id of its own. If they are the same ones, add --resent", count, lines)
	} else if f.dryRun {
		return nil
	}
	return p.folder.NoteOrigins(noted)
}

func printCamt(cmd *cobra.Command, c *client.Client, s *client.Statement) error {
	document, err := iso20022.WriteCamt053(s, time.UnixMilli(int64(c.Genesis().TimeMillis)), harmlessMemo)
	if err != nil {
		return err
	}
	cmd.PrintErr(describeProof(s))
	_, err = cmd.OutOrStdout().Write(document)
	return err
}
