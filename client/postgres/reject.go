package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/client"
)

// A rejection is for good. So this file closes an order's ref only for the order's own terms, for its expiry, for a rekey before it that
// failed, or for a state of the ledger that is proven while the close can be paid.

var errExpired = errors.New("the order's time has passed")

// A barredError is the reason that the queue gave a pending order: a rekey for which it waited was rejected.
type barredError string

func (e barredError) Error() string { return string(e) }

// A stalledError is for an order that can be neither paid nor closed, for a reason that all the account's orders share.
type stalledError struct{ error }

func (e stalledError) Unwrap() error { return e.error }

// rejectIfLasting takes the failure to send an order. Any error that it returns sets the order aside.
func (p *payer) rejectIfLasting(order Order, failure error) ([]client.Outcome, error) {
	if isOwnFault(failure) {
		return p.closeForOwnFault(order, failure)
	} else if !isForState(failure) {
		return nil, failure
	}
	if mayNeedOpener(failure) {
		if err := p.awaitOpeners(order); err != nil {
			return nil, err
		}
	}
	if order.hasExpired() {
		return p.closeForOwnFault(order, errExpired)
	}
	// A close that has to wait is paid when the account is topped up or unfrozen, or this replica's keys become right. That is just when
	// the refusal may have ended. So the order is judged again between two proofs that a close need not wait.
	count := int(p.closing.Add(1))
	defer p.closing.Add(-1)
	if err := p.checkClose(order, count, failure); err != nil {
		return nil, err
	}
	outcomes, failure := p.send([]Order{order}, func() {})
	if !isForState(failure) {
		return outcomes, failure
	}
	if err := p.checkClose(order, count, failure); err != nil {
		return nil, err
	}
	return p.close(order, failure)
}

// closeForOwnFault signs even a close that has to wait, unless its fee may be another order's funds.
func (p *payer) closeForOwnFault(order Order, fault error) ([]client.Outcome, error) {
	count := int(p.closing.Add(1))
	defer p.closing.Add(-1)
	if err := p.checkClose(order, count, fault); errors.Is(err, client.ErrFundsInUse) || err != nil && p.orders.claimsBefore([]Order{order}) != nil {
		return nil, err
	}
	return p.close(order, fault)
}

// checkClose says why an order that has failed cannot be closed now, as one of so many.
func (p *payer) checkClose(order Order, count int, failure error) error {
	if err := p.wallet.CheckCloses(p.ctx, count, p.orders.claimsBefore([]Order{order})...); err != nil {
		return stalledError{fmt.Errorf("%w, and %w", failure, err)}
	}
	return nil
}

// isOwnFault reports whether nothing that happens later could let the order be paid.
func isOwnFault(failure error) bool {
	return errors.Is(failure, errExpired) || errors.As(failure, new(barredError)) ||
		errors.Is(failure, client.ErrInvalidPayment) || errors.Is(failure, client.ErrRefReused)
}

// isForState leaves out what other orders may or may not take.
func isForState(failure error) bool {
	return client.IsRefusal(failure) && !errors.Is(failure, client.ErrFundsInUse)
}

func mayNeedOpener(failure error) bool {
	return isAny(failure, []error{client.ErrBelowReserve, client.ErrNotOpened, client.ErrWrongKeys})
}

// keepsItsFunds reports whether an order that could not be sent may only be waiting: for an earlier order, its signer or a gateway.
func keepsItsFunds(failure error) bool {
	return mayNeedOpener(failure) || failure != nil && !client.IsRefusal(failure) && !isOwnFault(failure)
}

// awaitOpeners waits for the earlier orders that may open an order's receiver or change its keys, or until its time has passed.
func (s *store) awaitOpeners(order Order) error {
	for ; !order.hasExpired(); sleep(s.ctx, retryEvery) {
		var waits bool
		if err := s.account.query(s.ctx, "SELECT quillway_awaits_opener($1, $2)", []any{[]byte(order.Ref)}, []any{&waits}, nil); err != nil || !waits {
			return err
		}
	}
	return nil
}

// close waits a while for a close of the order's ref. Another replica's payment may win all the same.
func (p *payer) close(order Order, refusal error) ([]client.Outcome, error) {
	reason := client.ReasonRefused
	if errors.Is(refusal, client.ErrInsufficientFunds) {
		reason = client.ReasonNoFunds
	} else if errors.Is(refusal, errExpired) {
		reason = client.ReasonExpired
	}
	ctx, cancel := context.WithTimeout(p.ctx, judgeAgainAfter)
	defer cancel()
	outcomes, err := p.wallet.CloseRefs(ctx, reason, order.Ref)
	if err == nil && outcomes[0].Reason == reason {
		outcomes[0].Reason += ": " + refusal.Error()
	}
	return outcomes, err
}
