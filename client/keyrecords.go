package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// Keys says how often an account's keys had changed, after the block at Height.
type Keys struct {
	ledger.Keys
	Height uint64 // 0 if no gateway knows of any change, which cannot be proven
	// Hidden says that the keys have changed, and that a private network shows this client no more than how often. The Generation
	// is then one gateway's word, MasterSince and Height are 0, and IsSpender and IsMaster fail with ErrNeedsPass.
	Hidden bool
}

// Keys proves the generation of an account's keys. Use IsSpender and IsMaster to learn whose they are. On a private network those
// and the proof need a pass or key of the account.
func (c *Client) Keys(ctx context.Context, account ledger.Key) (Keys, error) {
	var generation uint32
	if c.passes != nil {
		var err error
		if generation, err = c.askGeneration(ctx, account, generationRequest(account)); err != nil || generation == 0 {
			return Keys{}, err
		}
	}
	record, err := c.keysRecord(ctx, account, request{goal: decision.ProveAbsent})
	if isDenied(err) {
		return Keys{Keys: ledger.Keys{Generation: generation}, Hidden: true}, nil
	}
	return Keys{Keys: ledger.KeysIn(record.Nonce), Height: record.Height}, err
}

// IsSpender reports whether a policy signs an account's transfers under these keys. True is proven, and false is the gateways' word.
func (c *Client) IsSpender(ctx context.Context, account ledger.Key, keys Keys, policy ledger.Policy) (bool, error) {
	if keys.Hidden {
		return false, errHiddenKeys(account)
	}
	return c.isNamed(ctx, ledger.SpenderRecordOf, account, keys.Generation, policy)
}

// IsMaster is IsSpender for the policy that approves changes.
func (c *Client) IsMaster(ctx context.Context, account ledger.Key, keys Keys, policy ledger.Policy) (bool, error) {
	if keys.Hidden {
		return false, errHiddenKeys(account)
	}
	return c.isNamed(ctx, ledger.MasterRecordOf, account, keys.MasterSince, policy)
}

func errHiddenKeys(account ledger.Key) error {
	return fmt.Errorf("%w: only a pass or key of %s shows whose its keys are", ErrNeedsPass, account.Address())
}

func (c *Client) isNamed(ctx context.Context, recordOf func(ledger.Key, uint32, ledger.Policy) ledger.Key, account ledger.Key, since uint32, policy ledger.Policy) (bool, error) {
	if since == 0 {
		return policy.IsBehind(account), nil
	}
	of := api.KeysOf{Account: account, Generation: since, Policy: policy}
	record, err := c.keyRecord(ctx, recordOf(account, since, policy), of, request{goal: decision.ProveAbsent, oldProofWillDo: true})
	return record.Nonce > 0, err
}

// keysRecord proves the record that has an account's generation.
func (c *Client) keysRecord(ctx context.Context, account ledger.Key, r request) (Account, error) {
	return c.keyRecord(ctx, ledger.KeysRecordOf(account), api.KeysOf{Account: account}, r)
}

// keyRecord gives zeros for a record that no gateway knows.
func (c *Client) keyRecord(ctx context.Context, address ledger.Key, of api.KeysOf, r request) (Account, error) {
	if c.passes != nil {
		r.path, r.reads = "&"+api.KeysOfParam+"="+of.String(), []ledger.Key{of.Account}
	}
	read, err := c.account(ctx, address, r, anyAge)
	if errors.Is(err, ErrUnknownAccount) {
		return Account{}, nil
	}
	return read.Account, err
}

// generationRequest is one that a private network answers with no pass.
func generationRequest(account ledger.Key) request {
	return request{path: "/v1/accounts/" + ledger.KeysRecordOf(account).String() + "?proof=false", goal: decision.ProveAbsent}.with(api.KeysOfParam, account.String())
}

// askGeneration takes 0 only as the word of every gateway that can answer.
func (c *Client) askGeneration(ctx context.Context, account ledger.Key, r request) (generation uint32, _ error) {
	floor := c.prove(0)
	_, err := callChecking(ctx, c, r, func(reply *api.Account, s stamp) error {
		if generation = ledger.KeysIn(reply.Nonce).Generation; reply.Height < floor || s.stale != nil {
			return errLagging(floor)
		} else if generation == 0 {
			return c.checkDenial(ledger.KeysRecordOf(account), reply, floor, false)
		}
		return nil
	})
	if errors.Is(err, ErrUnknownAccount) {
		return 0, nil
	}
	return generation, err
}

// isByMaster is IsMaster for the approver of an account's next change. A sponsor has no pass of the account, and shows the approval.
func (c *Client) isByMaster(ctx context.Context, keys Keys, approval ledger.Approval) (bool, error) {
	account := approval.Change().Account
	if !keys.Hidden {
		return c.IsMaster(ctx, account, keys, approval.Approver())
	}
	_, err := c.askGeneration(ctx, account, generationRequest(account).with(api.ApprovalParam, hex.EncodeToString(approval.Bytes())))
	if isDenied(err) {
		return false, nil
	}
	return err == nil, err
}

var keysOfInPath = regexp.MustCompile("&" + api.KeysOfParam + "=[^&]*")

// withoutKeysOf returns the request for a gateway of an earlier release, which refuses that parameter and needs none. So wallets
// can be upgraded before their gateways, and never stop.
func (r request) withoutKeysOf(refusal error) (_ request, isWorthSending bool) {
	problem, ok := errors.AsType[*api.Problem](refusal)
	if !ok || problem.Code != api.CodeMalformed || !keysOfInPath.MatchString(r.path) {
		return r, false
	}
	r.path = keysOfInPath.ReplaceAllString(r.path, "")
	return r, true
}
