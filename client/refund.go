package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// The refunds of a payment have the refs "refund/ID/1", "refund/ID/2" and so on. One is ordered only with the receipts of all before
// it, and the ledger pays each ref once. So they never add up to more than the payment, whichever machines order them and
// whatever a gateway hides. The caller's name for a refund is in its memo:
//
//	memo = "refund:" | the payment's id:32 | the first 16 bytes of SHA-256(name)
const (
	refundMark      = "refund:"
	refundNameBytes = 16
)

// ErrRefundTooLarge says that less than the amount is left of the payment.
var ErrRefundTooLarge = errors.New("that is more than is left of the payment")

// RefundedID returns the payment that a memo says it refunds. Anyone can write a memo, so check that the money is from that payment's receiver.
func RefundedID(memo []byte) (id ledger.Hash, says bool) {
	rest, says := bytes.CutPrefix(memo, []byte(refundMark))
	if !says || len(rest) != len(id)+refundNameBytes {
		return id, false
	}
	return ledger.Hash(rest), true
}

// IsRefundNamed reports whether a memo is that of a refund with this name, of any payment.
func IsRefundNamed(memo []byte, name string) bool {
	_, isRefund := RefundedID(memo)
	return isRefund && bytes.HasSuffix(memo, hashOfName(name))
}

func hashOfName(name string) []byte {
	hashed := sha256.Sum256([]byte(name))
	return hashed[:refundNameBytes]
}

// NewRefund returns the payment that gives back some of one that this account has received, or with an amount of 0 all that is left.
// It goes to the sender, or to the home of the pocket that paid. Pass it to this wallet's Send.
//
// The name tells the refunds of one payment apart, and may be empty for one of them. For a name that has been paid it returns that
// payment again, so both calls can be repeated. If another refund gets in between them, Send returns ErrRefReused, and both should be.
func (w *Wallet) NewRefund(ctx context.Context, id ledger.Hash, amount uint64, name string) (Payment, error) {
	if err := w.needRefs(ctx); err != nil {
		return Payment{}, err
	}
	receipt, err := w.client.Receipt(ctx, id, "")
	if err != nil {
		return Payment{}, err
	}
	payer, err := payerOf(receipt.Transfer, w.key)
	if err != nil {
		return Payment{}, err
	}
	refund := Payment{To: payer, Memo: slices.Concat([]byte(refundMark), id[:], hashOfName(name))}
	for number, left := 1, receipt.Transfer.Amount(); ; number++ {
		refund.Ref = fmt.Sprintf("refund/%s/%d", id, number)
		earlier, err := w.client.winner(ctx, w.key, ledger.NamedRef(w.key, refund.Ref), decision.ProveAbsent)
		switch {
		case err != nil:
			return Payment{}, err
		case earlier == nil && (left == 0 || amount > left):
			return Payment{}, fmt.Errorf("%w, which is %s", ErrRefundTooLarge, w.format(left))
		case earlier == nil:
			refund.Amount = cmp.Or(amount, left)
			return refund, nil
		case bytes.Equal(earlier.Transfer.Memo(), refund.Memo):
			if refund.Amount = earlier.Transfer.Amount(); refund.Amount != cmp.Or(amount, left) {
				return Payment{}, fmt.Errorf("%w: a refund of %s; give each refund a name of its own", ErrRefReused, w.format(refund.Amount))
			}
			return refund, nil
		}
		if stored, err := w.store.Find(refund.Ref); err != nil {
			return Payment{}, err
		} else if earlier.Transfer.IsClose() && stored != nil && bytes.Equal(stored.Memo(), refund.Memo) {
			refund.Amount = stored.Amount()
			return refund, nil
		}
		left -= min(left, earlier.Transfer.Amount()) // a close has none
	}
}

func (w *Wallet) format(amount uint64) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.currency.Format(amount)
}

// payerOf returns whose money a deposit was.
func payerOf(t ledger.Transfer, receiver ledger.Key) (ledger.Key, error) {
	switch kind := t.Kind(); {
	case t.To() != receiver:
		return ledger.Key{}, fmt.Errorf("that transfer is to %s, and only that account can refund it", t.To().Address())
	case kind == ledger.Pay && t.From() != receiver:
		return t.From(), nil
	case (kind == ledger.Take || kind == ledger.Exchange) && !t.IsRefund():
		return t.Pocket().Home, nil
	}
	return ledger.Key{}, errors.New("that transfer is no payment from somebody else, so it cannot be refunded")
}
