package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A transfer names the generation of its sender's keys, and the ledger refuses any other. So a wallet may sign for the last that
// it knew, and reads the keys again only when a gateway has refused it.
//
// Invariant: all of an unnamed ref's transfers name one generation. A proof that the keys have changed can therefore end the
// payment, and not only its bytes. A named ref stays open for whoever has the present keys.

// ErrWrongKeys says that some keys are not an account's, or are no longer.
var ErrWrongKeys = errors.New("those are not the account's present keys")

// ErrMasterStays refuses a change that names no master, where the keys that it replaces are the master too. To keep them, name them.
var ErrMasterStays = errors.New("the keys that are being replaced would stay the master, and could undo this change; name a master too")

// ReasonKeysChanged is the Reason of a pending payment with a Ref, whose transfers a change of keys has ended.
const ReasonKeysChanged = "the account's keys have changed, so this transfer can never be confirmed; order or cancel its ref with the present keys"

// NewKeyOrder begins an account's next change of keys, and needs no key. It fills in the Generation, and refuses an approver that
// is not the account's master. Each of the master's keys then calls Sign on a copy, which needs no network. Give what Finish
// returns to any wallet in the account's currency, as the Approval of a Payment of the kind Rekey.
//
// Where the account's Keys are Hidden, a false approver is refused only when the approval is sent.
func (c *Client) NewKeyOrder(ctx context.Context, change ledger.KeyChange, approver ledger.Policy) (*ledger.KeyOrder, error) {
	keys, err := c.Keys(ctx, change.Account)
	if err != nil {
		return nil, err
	}
	change.Generation = keys.Generation + 1
	order, err := change.Order(c.Genesis().ChainID(), approver)
	if err != nil {
		return nil, err
	}
	if !keys.Hidden {
		if isMaster, err := c.IsMaster(ctx, change.Account, keys, approver); err != nil || !isMaster {
			return nil, cmp.Or(err, errNotMaster(change.Account))
		}
	}
	// In a first change the master is the key behind the address, which is commonly made to be kept offline.
	if keys.Generation == 0 || !change.Master.IsZero() || bytes.Equal(change.Spender.Bytes(), approver.Bytes()) || keys.Hidden && approver.IsBehind(change.Account) {
		return order, nil
	} else if keys.Hidden {
		return nil, fmt.Errorf("with no pass or key of the account, it cannot be ruled out that %w", ErrMasterStays)
	}
	if isSpender, err := c.IsSpender(ctx, change.Account, keys, approver); err != nil || isSpender {
		return nil, cmp.Or(err, ErrMasterStays)
	}
	return order, nil
}

func errNotMaster(account ledger.Key) error {
	return fmt.Errorf("%w: only the master of %s can approve a change of its keys", ErrWrongKeys, account.Address())
}

// checkApprovals refuses each new rekey that is not its account's next change.
func (c *Client) checkApprovals(ctx context.Context, payments []Payment, signed []ledger.Transfer) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxReadsAtOnce)
	for i, p := range payments {
		if p.rekeys() && signed[i] == nil {
			checks.Go(func() error {
				if err := c.checkApproval(ctx, p.Approval); err != nil {
					return fmt.Errorf("payment %d: %w", i+1, err)
				}
				return nil
			})
		}
	}
	return checks.Wait()
}

func (c *Client) checkApproval(ctx context.Context, approval ledger.Approval) error {
	if !approval.Verify(c.Genesis().ChainID()) {
		return invalidPaymentError{errors.New("the approval has a bad signature, or is for another network")}
	}
	change := approval.Change()
	if err := errors.Join(change.Spender.CheckKeys(), change.Master.CheckKeys()); err != nil {
		return invalidPaymentError{err}
	}
	keys, err := c.Keys(ctx, change.Account)
	if err != nil {
		return err
	} else if keys.Generation+1 != change.Generation {
		return fmt.Errorf("%w: the approval is of change %d of %s, which has had %d; see whose its keys are now, and approve another change if need be",
			ErrWrongKeys, change.Generation, change.Account.Address(), keys.Generation)
	}
	if isByMaster, err := c.isByMaster(ctx, keys, approval); err != nil || !isByMaster {
		return cmp.Or(err, errNotMaster(change.Account))
	}
	return nil
}

func (p Payment) rekeys() bool { return p.Kind == ledger.Rekey }

func isSameChange(a, b ledger.Approval) bool {
	x, y := a.Change(), b.Change()
	return x.Generation == y.Generation && bytes.Equal(x.Spender.Bytes(), y.Spender.Bytes()) && bytes.Equal(x.Master.Bytes(), y.Master.Bytes())
}

// ownKeys is what a wallet knows of its account's keys. Wallet.mu guards it.
type ownKeys struct {
	generation uint32
	areOurs    bool // above generation 0: the wallet's policy is the spender
	inDoubt    bool // read them with the account
}

// spender is the policy under which the wallet signs a transfer that names a generation.
func (w *Wallet) spender() ledger.Policy {
	if w.policy.IsZero() {
		return ledger.SoleKey(w.key)
	}
	return w.policy
}

// policyFor is the one that follows the body of a transfer of a generation.
func (w *Wallet) policyFor(generation uint32) ledger.Policy {
	if generation == 0 {
		return w.policy
	}
	return w.spender()
}

// isSpender is called with w.mu held.
func (w *Wallet) isSpender() bool {
	if w.keys.generation > 0 {
		return w.keys.areOurs
	}
	return !w.account.Rekeyed && w.spender().IsBehind(w.key)
}

// readKeys returns the keys to sign with, given a new proof of the account.
func (w *Wallet) readKeys(ctx context.Context, account Account, r request) (ownKeys, error) {
	w.mu.Lock()
	known := w.keys
	w.mu.Unlock()
	if !account.Rekeyed || known.areOurs && !known.inDoubt {
		return ownKeys{generation: known.generation, areOurs: known.areOurs}, nil
	}
	record, err := w.client.keysRecord(ctx, w.key, request{goal: r.goal, tokenless: true, oldProofWillDo: r.oldProofWillDo})
	keys := ownKeys{generation: ledger.KeysIn(record.Nonce).Generation}
	switch {
	case err != nil:
	case keys.generation == 0:
		err = errors.New("the account's keys have changed, and no gateway proves how often")
	case keys.generation <= known.generation && known.areOurs:
		return ownKeys{generation: known.generation, areOurs: true}, nil
	default:
		keys.areOurs, err = w.client.isNamed(ctx, ledger.SpenderRecordOf, w.key, keys.generation, w.spender())
	}
	return keys, err
}

// checkKeys is the part of checkControl that concerns keys. The caller holds w.mu.
func (w *Wallet) checkKeys(p Payment) error {
	byMaster := p.rekeys() && p.To == w.key && bytes.Equal(p.Approval.Approver().Bytes(), w.spender().Bytes())
	switch {
	case !p.kind().MayHaveRef():
	case p.rekeys() && !w.settings.Has(ledger.KeyChanges):
		return fmt.Errorf("%w: keys cannot change until the network has switched to rule version 4", ErrNotAllowed)
	case !w.isSpender() && (!byMaster || w.keys.generation == 0):
		return fmt.Errorf("%w: they cannot sign for %s", ErrWrongKeys, w.key.Address())
	case p.rekeys() && p.To == w.currency.SeizesAs():
		return fmt.Errorf("%w: the policy of %s signs seizures, so its keys can change only once the signers have named another seizer", ErrNotAllowed, p.To.Address())
	case p.rekeys() && len(w.openers) > 0 && !w.isOpener():
		return fmt.Errorf("%w: in %s only an opener can send a change of keys, since that adds records", ErrNotAllowed, w.currency.Code)
	}
	return nil
}

// generationOf is the one to sign an order's next transfer for. The caller holds w.mu.
func (w *Wallet) generationOf(o *order) uint32 {
	if o.Naming == once.Unnamed && o.paying != nil {
		return o.paying.Generation()
	}
	return w.keys.generation
}

// doubtKeys has the next payment read the account and its keys. The caller holds w.mu.
func (w *Wallet) doubtKeys() {
	w.keys.inDoubt, w.readAt = true, time.Time{}
}

func isAboutKeys(code string) bool { return code == api.CodeKeysChanged || code == api.CodeWrongKeys }

// followKeys follows a read of the account, for orders that a gateway has refused for their keys. One that was signed for an
// earlier generation is signed again, or else leaves the call. A rekey that another has overtaken is closed.
func (c *carrier) followKeys(ctx context.Context, orders []*order) {
	eachAtOnce(orders, func(o *order) {
		c.mu.Lock()
		p := o.payment
		c.mu.Unlock()
		if p == nil || !p.rekeys() {
			return
		}
		if keys, err := c.client.Keys(ctx, p.To); err == nil && keys.Generation >= p.Approval.Change().Generation {
			c.mu.Lock()
			defer c.mu.Unlock()
			o.Cancel(once.Refused)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range orders {
		if o.isUsed() || o.out == nil || o.out.Generation() >= c.keys.generation && (c.isSpender() || o.out.Kind() == ledger.Rekey) {
			continue
		} else if o.Naming != once.Unnamed && c.isSpender() {
			o.Forget()
			continue
		}
		o.isEndedByKeys = true
		c.Wallet.orders.drop(o, 0)
	}
}

// proveEndedByKeys looks for the proofs that decide the outcomes of orders that followKeys has ended.
func (w *Wallet) proveEndedByKeys(ctx context.Context, orders []*order, outcomes []Outcome) {
	var ended []*Outcome
	w.mu.Lock()
	for i, o := range orders {
		if o.isEndedByKeys && outcomes[i].Status == Pending && outcomes[i].Transfer != nil {
			outcomes[i].Reason, ended = ReasonKeysChanged, append(ended, &outcomes[i])
		}
	}
	w.mu.Unlock()
	if len(ended) > 0 {
		ctx, cancel := context.WithTimeout(ctx, holePatiences*w.client.config.Patience)
		defer cancel()
		_ = w.client.proveRejected(ctx, w.key, ended) // without a proof they stay pending
	}
}

// A senderProof is an account, and a generation that its keys had reached by the same block.
type senderProof struct {
	Account
	generation uint32
}

// proveSender reads the keys only if they could decide one of some transfers. It reads them before the account, since a change
// after the account's block would say nothing of the blocks in between.
func (c *Client) proveSender(ctx context.Context, sender ledger.Key, claimed []*Outcome) (proof senderProof, _ error) {
	r := request{goal: decision.ProveAbsent, tokenless: true}
	if slices.ContainsFunc(claimed, func(o *Outcome) bool { return o.Transfer.Generation() > 0 }) {
		record, err := c.keysRecord(ctx, sender, r)
		if err != nil {
			return proof, err
		}
		proof.generation, proof.Height = ledger.KeysIn(record.Nonce).Generation, record.Height
	}
	read, err := c.account(ctx, sender, r, anyAge)
	if read.Height < proof.Height {
		proof.generation = 0
	}
	if proof.Account = read.Account; read.Rekeyed {
		proof.generation = max(proof.generation, 1)
	}
	return proof, err
}

// ends returns the code for why no block after the proof's can have a transfer, unless it is in none up to there, or "".
func (s senderProof) ends(t ledger.Transfer) string {
	switch {
	case t.ExpiredAfter(&s.Proof.Header):
		return api.CodeExpired
	case t.Kind().MayHaveRef() && t.Generation() < s.generation:
		return api.CodeKeysChanged
	}
	return ""
}
