package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func (f *reconcileFlags) publishRefs(ctx context.Context, cmd *cobra.Command, p *payer) error {
	var report struct {
		Published int             `json:"published"`
		Unnamed   []outcomeReport `json:"unnamed,omitempty"`
	}
	var err error
	report.Published, err = p.Publish(ctx)
	if unnamed, ok := errors.AsType[*client.UnnamedError](err); ok && len(f.noRef) > 0 {
		var more int
		more, err = f.publishWithNoRef(ctx, p, unnamed.Payments)
		report.Published += more
	}
	if unnamed, ok := errors.AsType[*client.UnnamedError](err); ok {
		for _, o := range unnamed.Payments {
			report.Unnamed = append(report.Unnamed, reportOutcome(o, p.shown()))
		}
		list := describeMissing(unnamed.Payments, make([]string, len(unnamed.Payments)), "", p.shown())
		advice := fmt.Errorf("%w. Co-signed orders had none, nor had the Python client's payments: add --no-ref with their ids, or --no-ref rest for all", err)
		return errors.Join(show(cmd, f.asJSON, report, "%s", list), advice)
	} else if errors.As(err, new(*client.StoreBehindError)) {
		return exitError{p.adviseReconciling(err), exitUndecided}
	} else if err != nil {
		return err
	}
	return show(cmd, f.asJSON, report, "Published %d refs. Any machine with the key can now pay from %s.\n", report.Published, p.Key().Address())
}

// publishWithNoRef goes on with the payments that --no-ref names.
func (f *reconcileFlags) publishWithNoRef(ctx context.Context, p *payer, unnamed []client.Outcome) (int, error) {
	for _, id := range f.noRef {
		if id != theRest && !slices.ContainsFunc(unnamed, func(o client.Outcome) bool { return o.ID.String() == id }) {
			return 0, fmt.Errorf("%.80q is not the id of a payment with no known ref; run it without --no-ref to list those", id)
		}
	}
	var ids []ledger.Hash
	for _, o := range unnamed {
		if slices.Contains(f.noRef, theRest) || slices.Contains(f.noRef, o.ID.String()) {
			ids = append(ids, o.ID)
		}
	}
	return p.Publish(ctx, ids...)
}
