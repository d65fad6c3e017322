package audit

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyport/quillway/ledger"
)

// A Check is one thing that the audit holds a network to.
type Check string

// The checks. README.md says what each of them compares.
const (
	CheckCertificate    Check = "certificate"     // P1: every block has a valid 70% certificate
	CheckOneCertificate Check = "one_certificate" // P1, P4: no height has two
	CheckOneSignature   Check = "one_signature"   // P1: no honest signer signed two blocks at one height
	CheckSaved          Check = "saved"           // P2, P5: what was confirmed is in the chain, where it was said to be
	CheckRejected       Check = "rejected"        // what was rejected can never be
	CheckOrder          Check = "order"           // P2: once each, in its sender's order, and one for each nonce or ref in the window
	CheckOnce           Check = "once"            // no ref of an account is used twice
	CheckReplay         Check = "replay"          // signed, funded, and leading to the signed state root
	CheckControl        Check = "control"         // sent by the account's owner, or by the seizer if it was frozen; frozen by the freezer
	CheckSupply         Check = "supply"          // each currency adds up, and grows only by a switch
	CheckBalance        Check = "balance"         // P3: what was read is what the replay gives
	CheckPrefix         Check = "prefix"          // P3: everyone reports one chain
	CheckFresh          Check = "fresh"           // P3: no client saw an older state
	CheckRecent         Check = "recent"          // P5: no read lacked a block that anyone had been shown
	CheckStream         Check = "stream"          // no event stream skipped a transfer
	CheckMandate        Check = "mandate"         // every tenure is the one that sortition gave
	CheckDepth          Check = "depth"           // P2: nothing was called anchored or final too early
	CheckFinalKept      Check = "final_kept"      // P2: final was never taken back
)

var checks = []Check{
	CheckCertificate, CheckOneCertificate, CheckOneSignature, CheckSaved, CheckRejected, CheckOrder, CheckOnce, CheckReplay, CheckControl, CheckSupply,
	CheckBalance, CheckPrefix, CheckFresh, CheckRecent, CheckStream, CheckMandate, CheckDepth, CheckFinalKept,
}

// maxExamples is how many violations of one check a report spells out.
const maxExamples = 20

// A Violation is a broken promise.
type Violation struct {
	Check  Check  `json:"check"`
	Detail string `json:"detail"`
}

// A Report is what an audit found.
type Report struct {
	// Violations holds the first few of each check, and Failed counts them all.
	Violations []Violation     `json:"violations"`
	Failed     map[Check]int64 `json:"failed,omitempty"`
	// Checked counts the comparisons that each check made.
	Checked map[Check]int64 `json:"checked"`
	// Unchecked says what could not be checked, and why.
	Unchecked []string `json:"unchecked"`
	// Alarms are the gateways' own. They mean that the promises' assumptions do not hold.
	Alarms []string `json:"alarms,omitempty"`

	// These two are empty if the opening balances are not known.
	Totals []Total                        `json:"currencies,omitempty"`
	Kinds  map[ledger.TransferKind]uint64 `json:"kinds,omitempty"` // how many transfers of each were replayed

	Refs Refs `json:"refs"`
	// InBulk is how many of the payments were rows of bulk transfers.
	InBulk uint64 `json:"in_bulk,omitempty"`

	Height              uint64 `json:"height"`
	Transfers           int    `json:"chain_transfers"`
	LastConfirmedHeight uint64 `json:"last_confirmed_height"` // in the histories
	FinalHeight         uint64 `json:"final_height"`          // by the audit's own reading of the base chain
	OrphanedTenures     int    `json:"orphaned_tenures"`
	AdoptedTransfers    int    `json:"adopted_transfers"` // in the blocks of orphaned tenures

	// Replayed is whether the balances were worked out, which takes the opening ones.
	Replayed bool `json:"replayed"`
	books    Books
	isSound  bool  // nothing casts doubt on those
	behind   error // why a later block may have been confirmed
}

// Err is nil if no promise was broken.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("the audit found %d violations; the first is of %s: %s", violations(r.Failed), r.Violations[0].Check, r.Violations[0].Detail)
}

func violations(failed map[Check]int64) (total int64) {
	for _, n := range failed {
		total += n
	}
	return total
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	say := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) }
	say("%d blocks with %d transfers; final up to block %d; %d orphaned tenures adopted, with %d transfers",
		r.Height, r.Transfers, r.FinalHeight, r.OrphanedTenures, r.AdoptedTransfers)
	if len(r.Kinds) > 1 {
		say("%d payments, %d freezes, %d unfreezes, %d admissions and %d seizures",
			r.Kinds[ledger.Pay], r.Kinds[ledger.Freeze], r.Kinds[ledger.Unfreeze], r.Kinds[ledger.Admit], r.Kinds[ledger.Seize])
	}
	if r.Kinds[ledger.Hold] > 0 {
		say("%d holds, %d takes, %d returns and %d exchanges", r.Kinds[ledger.Hold], r.Kinds[ledger.Take], r.Kinds[ledger.Return], r.Kinds[ledger.Exchange]/2)
	}
	if r.Kinds[ledger.Bulk] > 0 {
		say("%d of the payments were rows of %d bulk transfers, which skipped %d more", r.InBulk, r.Kinds[ledger.Bulk], r.Kinds[ledger.Skipped])
	}
	if r.Kinds[ledger.Rekey] > 0 {
		say("%d rekeys", r.Kinds[ledger.Rekey])
	}
	if r.Refs != (Refs{}) {
		say("%d refs paid and %d closed; %d used again, by a false claim of their sender's", r.Refs.Paid, r.Refs.Closed, r.Refs.Repeated)
	}
	for _, t := range r.Totals {
		if show := t.Currency.Format; t.Currency.Code != "" {
			say("%s = %s in circulation + %s unissued + %s of fees; %d accounts, %d frozen",
				show(t.Currency.Supply), show(t.Circulating), show(t.Unissued), show(t.Fees), t.Accounts, t.Frozen)
		}
	}
	for _, check := range checks {
		verdict := "ok"
		switch {
		case r.Failed[check] > 0:
			verdict = fmt.Sprintf("%d FAILED", r.Failed[check])
		case r.Checked[check] == 0:
			verdict = "nothing to check"
		case check == CheckOnce && r.Refs.Repeated > 0:
			verdict = "nodes kept the rules, but some wallet did not"
		case check == CheckReplay && !r.Replayed:
			verdict = "in part: no balance or state root was checked"
		}
		say("  %-16s %12d  %s", check, r.Checked[check], verdict)
	}
	for _, text := range r.Unchecked {
		say("not checked: %s", text)
	}
	for _, text := range r.Alarms {
		say("alarm: %s", text)
	}
	for _, v := range r.Violations {
		say("VIOLATION of %s: %s", v.Check, v.Detail)
	}
}

// findings collects a report. It is safe for concurrent use.
type findings struct {
	checked map[Check]*atomic.Int64 // has every check, and so never changes

	mu        sync.Mutex
	examples  map[Check][]Violation
	failed    map[Check]int64
	unchecked map[string]int
	alarms    map[string]bool

	totals                            []Total
	kinds                             [kindBits + 1]uint64
	inBulk                            uint64
	refs                              Refs
	finalHeight                       uint64
	orphanedTenures, adoptedTransfers int
}

func newFindings() *findings {
	f := &findings{
		checked: map[Check]*atomic.Int64{}, examples: map[Check][]Violation{}, failed: map[Check]int64{},
		unchecked: map[string]int{}, alarms: map[string]bool{},
	}
	for _, check := range checks {
		f.checked[check] = new(atomic.Int64)
	}
	return f
}

// fails counts one comparison, and reports whether it failed. The caller then
// calls violate, so that nothing is formatted for the millions that hold.
func (f *findings) fails(check Check, holds bool) bool {
	f.checked[check].Add(1)
	return !holds
}

// require counts one comparison, and records a violation if it failed.
func (f *findings) require(check Check, holds bool, format string, args ...any) bool {
	if f.fails(check, holds) {
		f.violate(check, format, args...)
	}
	return holds
}

func (f *findings) violate(check Check, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failed[check]++
	if f.failed[check] <= maxExamples {
		f.examples[check] = append(f.examples[check], Violation{check, fmt.Sprintf(format, args...)})
	}
}

// skip notes something that could not be checked. Equal notes are counted together.
func (f *findings) skip(format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unchecked[fmt.Sprintf(format, args...)]++
}

func (a *auditor) report() *Report {
	r := &Report{
		Violations: []Violation{}, Unchecked: []string{}, Failed: a.failed, Checked: map[Check]int64{},
		Alarms: slices.Sorted(maps.Keys(a.alarms)), Totals: a.totals, Refs: a.refs, InBulk: a.inBulk, Kinds: map[ledger.TransferKind]uint64{},
		Height: a.chain.height(), Transfers: a.chain.places.size(), LastConfirmedHeight: a.said.lastConfirmed.Load(),
		Replayed: a.chain.state != nil, books: a.books(), behind: a.mayBeBehind(), isSound: a.isSettled && violations(a.failed) == a.provenLies+a.failed[CheckOnce],
		FinalHeight: a.finalHeight, OrphanedTenures: a.orphanedTenures, AdoptedTransfers: a.adoptedTransfers,
	}
	for kind, count := range a.kinds {
		if count > 0 {
			r.Kinds[ledger.TransferKind(kind)] = count
		}
	}
	for _, check := range checks {
		r.Violations = append(r.Violations, a.examples[check]...)
		r.Checked[check] = a.checked[check].Load()
	}
	for _, text := range slices.Sorted(maps.Keys(a.unchecked)) {
		if n := a.unchecked[text]; n > 1 {
			text += fmt.Sprintf(" (%d times)", n)
		}
		r.Unchecked = append(r.Unchecked, text)
	}
	return r
}
