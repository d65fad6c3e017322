package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// The ledger takes a payout's later parts in any order, and lets other transfers come between them. A row that depends on another of
// the payout's therefore shares the first part with it, or else is in a later step, which SubmitPayout holds back.

// SurelyOnePart is fewer rows than fill a part, whatever their memos.
const SurelyOnePart = 400

// ReasonOutOfTurn is why a part of a payout stays Pending, and is not sent. Draft the payout again.
const ReasonOutOfTurn = "an earlier row for one of its receivers was not paid by this order, so its rows' numbers may be another machine's"

// inSteps lays out a payout. The first part needs the account's exact nonce, so nothing can come before or between its rows. Any
// later step has at most one of each receiver's rows that are in turn. The caller holds w.mu.
func (w *Wallet) inSteps(inTurn, others []ledger.Row) (steps [][][]ledger.Row) {
	type rankedRow struct {
		ledger.Row
		rank int // how many steps must follow its own
	}
	ranked, behind := make([]rankedRow, len(inTurn)), map[ledger.Key]int{}
	for i, row := range slices.Backward(inTurn) {
		ranked[i] = rankedRow{row, behind[row.To]}
		behind[row.To]++
	}
	for _, row := range others {
		ranked = append(ranked, rankedRow{Row: row})
	}
	for _, i := range w.findOpeners(inTurn, others) {
		if i >= len(inTurn) {
			ranked[i].rank = behind[ranked[i].To]
		}
		ranked[i].rank = max(ranked[i].rank, 1)
	}
	slices.SortStableFunc(ranked, func(a, b rankedRow) int { return cmp.Compare(b.rank, a.rank) })
	rows := make([]ledger.Row, len(ranked))
	for i := range ranked {
		rows[i] = ranked[i].Row
	}
	from := w.fitInPart(rows)
	steps = [][][]ledger.Row{{rows[:from]}}
	for to := from; from < len(rows); from = to {
		for to < len(rows) && ranked[to].rank == ranked[from].rank {
			to++
		}
		steps = append(steps, w.inParts(rows[from:to]))
	}
	if len(inTurn) == 0 && len(steps) == 2 { // those wait for the first part in any case
		return [][][]ledger.Row{slices.Concat(steps...)}
	}
	return steps
}

// findOpeners returns the rows that may open their receivers for smaller ones, which would be skipped if they came too early. Of a
// receiver's rows in turn only the first can. The places count those rows before the others. The caller holds w.mu.
func (w *Wallet) findOpeners(inTurn, others []ledger.Row) (places []int) {
	if len(inTurn) == 0 && len(others) <= SurelyOnePart { // they keep their order
		return nil
	}
	rules, rows := w.openingRules(), slices.Concat(inTurn, others)
	opens := func(row ledger.Row) bool { return rules.opensAnyone(Payment{To: row.To, Amount: row.Amount}) }
	isAwaited, hasTurn := map[ledger.Key]bool{}, map[ledger.Key]bool{}
	for _, row := range rows {
		if !opens(row) {
			isAwaited[row.To] = true
		}
	}
	for i := 0; len(isAwaited) > 0 && i < len(rows); i++ {
		to := rows[i].To
		if isAwaited[to] && opens(rows[i]) && (i >= len(inTurn) || !hasTurn[to]) {
			places = append(places, i)
			delete(isAwaited, to)
		} else if i < len(inTurn) {
			hasTurn[to] = true
		}
	}
	return places
}

// checkFirstInTurn refuses a receiver's first row in turn, if that is too small to open it and no other row can go ahead. The turn may
// differ from the payments' own order, which is the one that checkReceivers judges.
func (w *Wallet) checkFirstInTurn(ctx context.Context, payments []Payment, inTurn, others []int) error {
	if len(inTurn) == 0 {
		return nil
	}
	w.mu.Lock()
	rules := w.openingRules()
	w.mu.Unlock()
	hasFirst := map[ledger.Key]bool{}
	for _, i := range others {
		hasFirst[payments[i].To] = hasFirst[payments[i].To] || rules.opensAnyone(payments[i])
	}
	passed := slices.Repeat([]ledger.Transfer{{}}, len(payments)) // only those that are nil are checked
	for _, i := range inTurn {
		if !hasFirst[payments[i].To] && !rules.opensAnyone(payments[i]) {
			passed[i] = nil
		}
		hasFirst[payments[i].To] = true
	}
	_, err := w.checkReceivers(ctx, payments, passed)
	return err
}

// inParts cuts rows into as few bulk transfers as hold them. The caller holds w.mu.
func (w *Wallet) inParts(rows []ledger.Row) (parts [][]ledger.Row) {
	for len(rows) > 0 {
		count := w.fitInPart(rows)
		parts, rows = append(parts, rows[:count]), rows[count:]
	}
	return parts
}

// fitInPart returns how many of the first rows one bulk transfer holds. The caller holds w.mu.
func (w *Wallet) fitInPart(rows []ledger.Row) int {
	count, listed := 1, listedRowBytes+len(rows[0].Memo)
	for ; count < min(len(rows), ledger.MaxBulkRows); count++ {
		listed += listedRowBytes + len(rows[count].Memo)
		if listed > mostListedBytes || ledger.BulkBlockBytes(2*ledger.MaxTransferBytes, count+1, listed) > w.settings.MaxBulkBlockBytes() {
			break
		}
	}
	return count
}

// endOfStep returns the place after the last of the parts that may be sent together with a later one.
func endOfStep(parts []ledger.Transfer, first int) int {
	end := first + 1
	for end < len(parts) && !parts[end].BeginsStep(parts[end-1]) {
		end++
	}
	return end
}

// skippedReceivers are those of the rows that a payout's confirmed parts have skipped.
type skippedReceivers map[ledger.Key]bool

func (s skippedReceivers) note(parts []Outcome) {
	for _, o := range parts {
		skipped := o.Transfer.SkippedRows()
		for i, row := range o.Transfer.Rows() {
			if len(skipped) > 0 && skipped[0] == i {
				s[row.To], skipped = true, skipped[1:]
			}
		}
	}
}

func (s skippedReceivers) hasOneOf(parts []ledger.Transfer) bool {
	for _, part := range parts {
		for _, row := range part.Rows() {
			if s[row.To] {
				return true
			}
		}
	}
	return false
}

// withhold gives parts that are not sent their reason, unless they have expired or somebody else has sent them.
func (c *Client) withhold(ctx context.Context, parts []*Outcome) {
	eachAtOnce(parts, func(o *Outcome) {
		if found, err := c.Check(ctx, o.Transfer); err == nil && found.Status != Pending {
			*o = found
		} else if o.Status == Pending {
			o.Reason = ReasonOutOfTurn
		}
	})
}
