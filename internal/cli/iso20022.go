package cli

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/iso20022"
)

// readPain returns the payout of a pain.001, if that is from the account of --from.
func (f *sendFlags) readPain(known currencies, data []byte) ([]byte, error) {
	order, err := iso20022.ReadPain001(data, time.Now().In(chosenZone()))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.pain, err)
	}
	from, err := resolveAccount(f.from, order.Debtor.Currency(), known.named)
	if err == nil && from.address != order.Debtor {
		err = fmt.Errorf("%s is to be paid from %s, and --from is %s", f.pain, order.Debtor.Address(), from.address.Address())
	}
	f.origins, f.messageID = order.Origins, order.ID
	return order.CSV, err
}

// chosenZone is this machine's time zone, unless that is UTC only because nobody has set it, as on most servers.
func chosenZone() *time.Location {
	if name, _ := time.Now().Zone(); name == "UTC" && !strings.HasSuffix(os.Getenv("TZ"), "UTC") { // a TZ that is not known gives UTC too
		return iso20022.UnknownZone
	}
	return time.Local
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
