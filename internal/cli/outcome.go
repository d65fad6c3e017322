package cli

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// The exit statuses by which a script tells outcomes apart. Any other failure is 1.
const (
	exitUndecided = 2
	exitRejected  = 3
)

const exitHelp = `Exit status: 0, proven paid; 2, not yet, but still possible, so do not pay it
another way; 3, proven never to be paid; 1, this run signed and sent nothing.`

// An exitError ends the program with a status of its own.
type exitError struct {
	error
	status int
}

type outcomeReport struct {
	ID        ledger.Hash   `json:"id"`
	Status    client.Status `json:"status"`
	Reason    string        `json:"reason,omitempty"`
	Height    uint64        `json:"height,omitempty"`
	BlockHash ledger.Hash   `json:"block_hash,omitzero"`
	Rival     ledger.Hash   `json:"rival,omitzero"` // whose receipt proves a rejection
	TimeMs    int64         `json:"time_ms,omitempty"`
	transferReport
	Transfer string `json:"transfer,omitempty"`
}

type transferReport struct {
	Kind   ledger.TransferKind `json:"kind,omitempty"`
	From   string              `json:"from,omitempty"`
	To     string              `json:"to,omitempty"`
	Amount uint64              `json:"amount,string,omitempty"`
	Fee    uint64              `json:"fee,string"`
	currencyReport
	Nonce      uint64 `json:"nonce"`
	ValidUntil uint64 `json:"valid_until,omitempty"`
	Memo       string `json:"memo,omitempty"` // in hex
	Tag        string `json:"tag,omitempty"`  // in hex

	Ref        ledger.Ref `json:"ref_hash,omitzero"`
	Since      uint64     `json:"since,omitempty"`
	DeadlineMs uint64     `json:"deadline_ms,omitempty"`

	Pocket      *ledger.Pocket `json:"pocket,omitempty"`
	HoldSeconds uint32         `json:"hold_seconds,omitempty"`
	Refund      bool           `json:"refund,omitempty"`

	Generation uint32 `json:"generation,omitempty"`
	changeReport
}

func reportTransfer(t ledger.Transfer, currency currencyReport) transferReport {
	return transferReport{
		t.Kind(), t.From().Address(), t.To().Address(), t.Amount(), t.Fee(), currency,
		t.SignedNonce(), t.ValidUntil(), hex.EncodeToString(t.Memo()), hex.EncodeToString(t.Tag()),
		t.Ref(), t.Since(), t.DeadlineMillis(), t.Pocket(), t.HoldSeconds(), t.IsRefund(),
		t.Generation(), reportChange(t.Approval().Change()),
	}
}

func reportOutcome(o client.Outcome, currency currencyReport) outcomeReport {
	r := outcomeReport{ID: o.ID, Status: o.Status, Reason: o.Reason, Rival: o.Rival, Height: o.Height, BlockHash: o.BlockHash}
	if o.Paid() {
		r.TimeMs = o.Time.UnixMilli()
	}
	if t := o.Transfer; t != nil {
		r.transferReport, r.Transfer = reportTransfer(t, currency), hex.EncodeToString(t)
	}
	return r
}

func showOutcome(cmd *cobra.Command, asJSON bool, o client.Outcome, currency currencyReport) error {
	return show(cmd, asJSON, reportOutcome(o, currency), "%s", describeOutcome(o, currency))
}

func describeOutcome(o client.Outcome, currency currencyReport) string {
	text := fmt.Sprintf("%s (%s)", o.Status, cmp.Or(oneLine(o.Reason), "no block is known to hold it"))
	if o.Paid() {
		text = fmt.Sprintf("%s in block %d, checked against the genesis\n  time    %s", o.Status, o.Height, formatTime(o.Time))
	}
	if o.Transfer != nil {
		text += describeTransfer(o.Transfer, currency, false)
	}
	if o.Rival != (ledger.Hash{}) {
		text += fmt.Sprint("\n  proof   the receipt of ", o.Rival)
	}
	if o.ID == (ledger.Hash{}) { // a ref that was closed before anything was signed for it
		return text + "\n"
	}
	return fmt.Sprintf("%s\n  id      %s\n", text, o.ID)
}

var kindsInWords = map[ledger.TransferKind]string{
	ledger.Pay:      "pay",
	ledger.Bulk:     "bulk: it pays nothing itself, and each of its rows follows it as a transfer",
	ledger.Skipped:  "skipped: a row of a bulk transfer that was not paid, and cost only its fee",
	ledger.Freeze:   "freeze: the receiver's owner can no longer send",
	ledger.Unfreeze: "unfreeze: the receiver's owner can send again",
	ledger.Admit:    "admit: the receiver's owner can send, unless it has been frozen or seized",
	ledger.Seize:    "seize: the seizer takes it from a frozen account",
	ledger.Hold:     "hold: the takers can pay it to the payee until the deadline, and then it goes home",
	ledger.Take:     "take: a pocket pays its payee",
	ledger.Exchange: "exchange: a pocket pays its payee, if the other leg is paid too",
	ledger.Rekey:    "rekey: the receiver has these keys from the next block on",
}

// describeTransfer begins each field with a new line. Unless it is to give all, it leaves out what is usual.
func describeTransfer(t ledger.Transfer, currency currencyReport, all bool) (text string) {
	if t.IsRefund() {
		text = "\n  kind    refund: a pocket pays its own home, and its payee gets nothing"
	} else if t.IsClose() {
		text = "\n  kind    close: it pays nothing, and its ref is never paid"
	} else if all || t.Kind() != ledger.Pay {
		text = "\n  kind    " + kindsInWords[t.Kind()]
	}
	text += fmt.Sprintf("\n  amount  %s\n  from    %s\n  to      %s", currency.format(t.Amount()), t.From().Address(), t.To().Address())
	if all || t.Fee() > 0 {
		text += "\n  fee     " + currency.format(t.Fee())
	}
	if id, says := client.RefundedID(t.Memo()); says {
		text += fmt.Sprintf("\n  memo    refund of %s", id)
	} else if len(t.Memo()) > 0 {
		text += fmt.Sprintf("\n  memo    %q", t.Memo())
	}
	if t.Kind() == ledger.Hold {
		text += fmt.Sprint("\n  for     ", time.Duration(t.HoldSeconds())*time.Second)
	}
	if terms := t.Pocket(); terms != nil {
		text += describeTerms(terms)
	} else if t.Kind() == ledger.Rekey {
		text += describeChange(t.Approval().Change())
	}
	return text
}

// aboutFee matches the word, and not those three letters in a hash.
var aboutFee = regexp.MustCompile(`\bfee(\b|_)`)

var errMayBePaid = exitError{errors.New("a payment that this machine has no record of may have paid it; see `quillway reconcile`"), exitUndecided}

func waitsForReconciling(o client.Outcome) bool {
	return strings.HasSuffix(o.Reason, "reconcile the store first")
}

// verdict returns the error, and so the exit status, for some outcomes. An undecided one takes precedence
// over a rejected one.
func verdict(goal client.Status, outcomes ...client.Outcome) (err error) {
	for _, o := range outcomes {
		switch {
		case o.Reason == client.ReasonRefReused:
			err = exitError{fmt.Errorf("a ref has paid other terms, in %s; look at that payment before you pay anew", o.Rival), exitRejected}
		case o.Status == client.Rejected && err != nil:
		case o.Status == client.Rejected:
			err = exitError{errors.New("what is rejected can never be confirmed, so it is safe to pay it anew"), exitRejected}
		case o.Reason == client.ReasonKeysChanged:
			return exitError{errors.New("these keys can no longer pay it, but the account's present ones can; run the same command with those, which pays nothing twice"), exitUndecided}
		case waitsForReconciling(o):
			return errMayBePaid
		case strings.Contains(o.Reason, "on the earlier network"):
			return exitError{errors.New("nothing shows whether it was paid before; list a gateway with history, or after a refounding or a hole see `quillway reconcile`"), exitUndecided}
		case !o.Status.Reached(goal) && aboutFee.MatchString(o.Reason):
			return exitError{errors.New("a fee is too low for now; run the same command again, with --max-fee to raise it, which pays nothing twice"), exitUndecided}
		case !o.Status.Reached(goal):
			return exitError{fmt.Errorf("not %s yet; run the same command again to carry on, which pays nothing twice", goal), exitUndecided}
		}
	}
	return err
}

// statusFlag is the value of --wait.
type statusFlag struct{ *client.Status }

func (statusFlag) Type() string     { return "status" }
func (f statusFlag) String() string { return string(*f.Status) }

func (f statusFlag) Set(text string) error {
	*f.Status = client.Status(text)
	if !f.Reached(client.Confirmed) {
		return errors.New("it must be confirmed, anchored or final")
	}
	return nil
}
