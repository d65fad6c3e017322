package firm

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A Clerk pays the firm's orders with `quillway send`, one by one and from files, and gives up on commands half way.
type Clerk struct {
	Name  string
	Books *Books
	// Folder is the wallet's home. It goes back to backups only once the ledger keeps refs, since a clerk never reconciles.
	Folder string
	// NeedsOldStore says that the account has paid under earlier rules, so that the folder is never lost altogether.
	NeedsOldStore bool
	// Send runs the command from the firm's account, with that home, and returns what it printed.
	Send     func(ctx context.Context, args ...string) (output, complaints []byte)
	Interval time.Duration
	Random   *rand.Rand
}

type sendReport struct {
	ID     ledger.Hash   `json:"id"`
	Status client.Status `json:"status"`
	Line   int           `json:"line"`
}

// Run gives one command after another, until the context ends.
func (c *Clerk) Run(ctx context.Context) error {
	home := disk{folder: c.Folder, neverLost: c.NeedsOldStore}
	if err := os.MkdirAll(c.Folder, 0o700); err != nil {
		return err
	}
	for wait.For(ctx, c.Interval/4) {
		patience, giveUp := context.WithTimeout(ctx, time.Duration(1+c.Random.Int64N(5*int64(c.Interval))))
		_, err := c.pay(patience, c.Books.draw(c.Random, 1+c.Random.IntN(2)*c.Random.IntN(8)))
		giveUp()
		if err == nil && c.Books.refsAreOnTheChain.Load() {
			err = home.befall(c.Random, c.Books)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Settle orders everything again in one file, and fails unless each order then has a definite end.
func (c *Clerk) Settle(ctx context.Context) error {
	complaints, err := c.pay(ctx, c.Books.Orders())
	if err == nil && complaints != "" {
		err = fmt.Errorf("%s left orders open: %s", c.Name, complaints)
	}
	return err
}

// pay returns the command's complaints if an order is still open.
func (c *Clerk) pay(ctx context.Context, orders []Order) (string, error) {
	args := []string{orders[0].To.Address(), fmt.Sprint(orders[0].Amount), "--ref", orders[0].Ref, "--memo", orders[0].Memo}
	if len(orders) > 1 {
		var rows strings.Builder
		for _, o := range orders {
			fmt.Fprintf(&rows, "%s,%d,%s,%s\n", o.To.Address(), o.Amount, o.Memo, o.Ref)
		}
		file := fmt.Sprintf("%s-%d.csv", c.Folder, c.Random.Uint32())
		if err := os.WriteFile(file, []byte("to,amount,memo,ref\n"+rows.String()), 0o600); err != nil {
			return "", err
		}
		args = []string{"--csv", file}
	}
	output, complaints := c.Send(ctx, append(args, "--json")...)
	var report struct {
		sendReport
		Rows []sendReport `json:"rows"`
	}
	ended := 0
	if json.Unmarshal(output, &report) == nil { // a command that was cut short, or refused, prints nothing
		if len(orders) == 1 && c.Books.told(c.Name, orders[0], report.Status, report.ID) {
			ended++
		}
		for _, row := range report.Rows {
			const firstRowsLine = 2
			if c.Books.told(c.Name, orders[row.Line-firstRowsLine], row.Status, row.ID) {
				ended++
			}
		}
	}
	if ended == len(orders) {
		return "", nil
	}
	return fmt.Sprintf("%d of %d have ended: %s", ended, len(orders), complaints), nil
}
