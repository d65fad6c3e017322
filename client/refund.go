package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// The refunds of a payment have the refs "refund/ID/1", "refund/ID/2" and so on. One is ordered only with the receipts of all before
// it, and the ledger pays each ref once. So they never add up to more than the payment, whichever machines order them and
// whatever a gateway hides. The caller's name for a refund is in its memo:
//
//	memo = "refund:" | the payment's id:32 | the first 16 bytes of SHA-256(name)
//
// A close of such a ref says which refund it rejects, since the next number would otherwise pay that one after all:
//
//	memo = reason | ":" | those 16 bytes, in hex
const (
	refundMark      = "refund:"
	refundNameBytes = 16
	// mostDraftedRefunds bounds what a wallet remembers of NewRefund.
	mostDraftedRefunds = 4096
)

// ErrRefundTooLarge says that less than the amount is left of the payment.
var ErrRefundTooLarge = errors.New("that is more than is left of the payment")

// RefundedID returns the payment that a memo says it refunds. Anyone can write a memo, so check that the money is from that payment's receiver.
func RefundedID(memo []byte) (id ledger.Hash, says bool) {
	rest, says := bytes.CutPrefix(memo, []byte(refundMark))
	isText := utf8.Valid(rest) && !bytes.ContainsFunc(rest, unicode.IsControl) // two hashes are that less than once in 10^16
	if !says || len(rest) != len(id)+refundNameBytes || isText {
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
// The name tells the refunds of one payment apart, and may be empty for one of them. For a name that has been paid or rejected it
// returns that payment again, so both calls can be repeated. If another refund gets in between them, Send returns ErrRefReused, and
// both should be. It refuses a new refund whose name has been closed as a ref, as `quillway cancel --ref` does.
//
// A close that does not say which refund it rejected, such as an earlier release's, may have rejected this one. The error then gives
// a word to put in the name of each later refund, which shows that the name is newer than the close.
func (w *Wallet) NewRefund(ctx context.Context, id ledger.Hash, amount uint64, name string) (Payment, error) {
	if err := w.needRefs(ctx); err != nil {
		return Payment{}, err
	}
	memo := slices.Concat([]byte(refundMark), id[:], hashOfName(name))
	receipt, err := w.client.Receipt(ctx, id, "")
	if IsNotFound(err) && w.client.isRefounded() {
		return w.refundOnEarlierNetwork(ctx, id, amount, memo, err)
	} else if err != nil {
		return Payment{}, err
	}
	payer, err := payerOf(receipt.Transfer, w.key)
	if err != nil {
		return Payment{}, err
	}
	refund := Payment{To: payer, Memo: memo}
	var rejected Payment // an earlier release may have paid it all the same, under a later number
	var nameless ledger.Hash
	for number, left := 1, receipt.Transfer.Amount(); ; number++ {
		refund.Ref, refund.Amount = refundRef(id, number), cmp.Or(amount, left)
		earlier, err := w.userOf(ctx, ledger.NamedRef(w.key, refund.Ref))
		switch {
		case err != nil:
			return Payment{}, err
		case earlier == nil && rejected.Ref != "":
			return rejected, nil
		case earlier == nil && (left == 0 || amount > left):
			return Payment{}, fmt.Errorf("%w, which is %s", ErrRefundTooLarge, w.format(left))
		case earlier == nil && nameless != ledger.Hash{} && !strings.Contains(name, nameless.Short()):
			return Payment{}, fmt.Errorf("the close %s has rejected a refund of this payment, and does not say which, so it may be this one. "+
				"To pay a new refund, give it a name that has %s in it", nameless, nameless.Short())
		case earlier == nil:
			if err := w.refuseClosedName(ctx, refund, name); err != nil {
				return Payment{}, err
			}
			w.noteRefund(refund)
			return refund, nil
		case bytes.Equal(earlier.Transfer.Memo(), refund.Memo) && earlier.Transfer.Amount() != refund.Amount:
			return Payment{}, fmt.Errorf("%w: a refund of %s; give each refund a name of its own", ErrRefReused, w.format(earlier.Transfer.Amount()))
		case bytes.Equal(earlier.Transfer.Memo(), refund.Memo):
			return refund, nil
		case !earlier.Transfer.IsClose():
			left -= min(left, earlier.Transfer.Amount())
			continue
		}
		closed, err := w.refundClosedBy(earlier.Transfer, refund.Ref)
		if err != nil {
			return Payment{}, err
		} else if closed == "" {
			nameless = earlier.ID
		} else if closed == refundNameIn(refund.Memo) && rejected.Ref == "" {
			rejected = refund
		}
	}
}

// refuseClosedName fails if a refund is new to this wallet, and its name has been closed as a ref. That goes by what the book lacks,
// so the signers must first say which block is the newest.
func (w *Wallet) refuseClosedName(ctx context.Context, refund Payment, name string) error {
	w.mu.Lock()
	signed, err := w.find(refund.Ref)
	w.mu.Unlock()
	if err != nil || name == "" || signed != nil && bytes.Equal(signed.Memo(), refund.Memo) {
		return err
	}
	if _, err := w.client.Present(ctx); err != nil {
		return err
	} else if err := w.CheckStore(ctx); err != nil && !isStoreBehind(err) { // for which Send stops
		return err
	}
	_, entries, err := w.findInBook(ctx, []ledger.Ref{ledger.NamedRef(w.key, name)})
	if len(entries) == 0 || !entries[0].Transfer.IsClose() {
		return err
	} else if _, wasPaid := PaidEarlier(entries[0].Transfer); wasPaid {
		return nil
	}
	return fmt.Errorf("the name %q was cancelled, so nothing more is paid under it. Nothing was sent. To pay anew, use another name", name)
}

func refundRef(id ledger.Hash, number int) string { return fmt.Sprintf("refund/%s/%d", id, number) }

// refundOnEarlierNetwork is NewRefund for a payment that a refounded network does not have. It gives only a refund that the book shows
// to be paid. Any other might give back a payment that was lost with the earlier network's last blocks.
func (w *Wallet) refundOnEarlierNetwork(ctx context.Context, id ledger.Hash, amount uint64, memo []byte, notFound error) (Payment, error) {
	if err := w.CheckStore(ctx); err != nil && !isStoreBehind(err) {
		return Payment{}, err
	}
	for number := 1; ; number++ {
		earlier, err := w.userOf(ctx, ledger.NamedRef(w.key, refundRef(id, number)))
		if err != nil {
			return Payment{}, err
		} else if earlier == nil {
			return Payment{}, fmt.Errorf("%w. A payment from before the refounding cannot be proven here, so no refund of it is sent now, even one that was pending. "+
				"The earlier network may have paid this one. "+
				"Look for the payment and its refunds in the earlier network's statement, and send what you owe as a payment with a ref of your own", notFound)
		} else if t := earlier.Transfer; bytes.Equal(t.Memo(), memo) {
			return Payment{Ref: refundRef(id, number), To: t.To(), Amount: cmp.Or(amount, t.Amount()), Memo: memo}, nil
		}
	}
}

// userOf returns the transfer that has used a ref, or nil if neither the book nor a gateway shows one. That proves nothing, and need not:
// Send finds a number that was wrongly taken for free. So a hole in history is no reason to wait.
func (w *Wallet) userOf(ctx context.Context, ref ledger.Ref) (*Entry, error) {
	if _, entries, err := w.findInBook(ctx, []ledger.Ref{ref}); err != nil {
		return nil, err
	} else if len(entries) > 0 {
		return &entries[0], nil
	}
	receipt, err := w.client.winner(ctx, w.key, ref, decision.Search)
	if receipt == nil {
		return nil, err
	}
	return new(entryOf(receipt)), nil
}

// refundNameIn returns the hash of a refund's name as a close has it, or nothing for any other memo.
func refundNameIn(memo []byte) string {
	if _, isRefund := RefundedID(memo); !isRefund {
		return ""
	}
	return hex.EncodeToString(memo[len(memo)-refundNameBytes:])
}

// splitClose returns the reason in a close's memo, and the refund that it names, if it names one.
func splitClose(memo []byte) (reason, refund string) {
	if reason, refund, _ = strings.Cut(string(memo), ":"); !once.IsReason(reason) || len(refund) != hex.EncodedLen(refundNameBytes) {
		return string(memo), ""
	}
	return reason, refund
}

// ClosesAnother reports whether a transfer is the close of another refund than the one with this memo, and so has only taken its number.
func ClosesAnother(t ledger.Transfer, memo []byte) bool {
	if t == nil || !t.IsClose() {
		return false
	}
	_, closed := splitClose(t.Memo())
	own := refundNameIn(memo)
	return closed != "" && own != "" && closed != own
}

// refundClosedBy returns the refund that a close has rejected, by its own word or the store's, or nothing if neither says.
func (w *Wallet) refundClosedBy(closing ledger.Transfer, ref string) (string, error) {
	if _, closed := splitClose(closing.Memo()); closed != "" {
		return closed, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	stored, err := w.find(ref)
	if stored == nil {
		return "", err
	}
	return refundNameIn(stored.Memo()), nil
}

// noteRefund remembers a new refund's name, for a caller that closes it by its ref alone. A ref that two have been given names neither.
func (w *Wallet) noteRefund(refund Payment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.refunds == nil || len(w.refunds) >= mostDraftedRefunds {
		w.refunds = map[string]string{}
	}
	name := refundNameIn(refund.Memo)
	if other, isNoted := w.refunds[refund.Ref]; isNoted && other != name {
		name = ""
	}
	w.refunds[refund.Ref] = name
}

// closeMemo returns the memo of an order's close. The caller holds w.mu.
func (w *Wallet) closeMemo(o *order, reason string) []byte {
	name := w.refunds[o.text]
	if o.payment != nil {
		name = refundNameIn(o.payment.Memo)
	} else if o.unwanted != nil {
		name = refundNameIn(o.unwanted.Memo())
	} else if o.noted != nil {
		name = refundNameIn(o.noted.Memo())
	}
	if name == "" || !once.IsReason(reason) {
		return []byte(reason)
	}
	return []byte(reason + ":" + name)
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
