package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// maxKnownAccounts bounds the accounts that a client remembers to have seen proven.
const maxKnownAccounts = 1024

// An Account is a balance and the next nonce to confirm, after the block at Height.
type Account struct {
	Balance, Nonce, Height uint64
	Proof                  *ledger.BalanceProof // it has been checked
	Frozen                 bool                 // its owner cannot send, though it can be paid
	Unadmitted             bool                 // it is Frozen only because it was born so, and an admission would end that
	Fenced                 bool                 // it has sent a ref transfer, which ended all that its owner had signed with a tag
	Rekeyed                bool                 // its keys have changed: see Client.Keys
	Opened                 bool                 // an opener has opened it, and it has never had money
	Deadline               uint64               // of a pocket: the last height at which its takers can send

	chainID ledger.Hash
}

// ErrUnknownAccount matches every *UnknownAccountError.
var ErrUnknownAccount = errors.New("no gateway that answered knows the account")

// An UnknownAccountError is what honest gateways give for an account that has never been paid. But no proof shows that an
// account is absent, so it is only their word, and not a balance of 0.
type UnknownAccountError struct {
	// Unanswered has the gateways that could not say so of the present, since they were down, busy or behind. One of them may know the account.
	Unanswered []string
}

func (e *UnknownAccountError) Error() string {
	if len(e.Unanswered) == 0 {
		return "no gateway knows the account; it has never been paid, unless they all lie"
	}
	return fmt.Sprintf("%v; there was no current answer from %s", ErrUnknownAccount, strings.Join(e.Unanswered, ", "))
}

func (e *UnknownAccountError) Unwrap() error { return ErrUnknownAccount }

// errNoAccount is one gateway's denial.
var errNoAccount = api.NewProblem(api.CodeNotFound, "it knows no such account")

// Account returns a proven balance. It is no older than any block that this client has been shown, and its block was the newest
// within the last 30 s, or six block intervals if that is longer, by its date or by the signers' word. For an account that the gateways do not know, the error
// is an *UnknownAccountError.
func (c *Client) Account(ctx context.Context, key ledger.Key) (Account, error) {
	read, err := c.account(ctx, key, request{goal: decision.ProveAbsent}, c.oldestProof())
	return read.Account, err
}

// LastKnownAccount is Account for showing a balance during an outage. If no gateway has a current proof, it returns the
// newest that any has, and how old that is. Otherwise the second result is nil.
func (c *Client) LastKnownAccount(ctx context.Context, key ledger.Key) (Account, *api.Stale, error) {
	read, err := c.account(ctx, key, request{path: "&" + api.AllowStale + "=true", goal: decision.ProveAbsent, prefersRecent: true}, anyAge)
	if err != nil || !read.isOld {
		return read.Account, nil, err
	}
	return read.Account, &api.Stale{Height: read.Height, Age: max(c.ageOf(&read.Proof.Header, time.Now()), 0)}, nil
}

// An accountRead is an account, and what else its reply has shown.
type accountRead struct {
	Account
	settings  string // unchecked
	isOld     bool
	isVouched bool      // by the gateway's word
	repliedAt time.Time // as in a stamp
}

// account completes a request whose path is only more of the query. It takes no proof that is older than maxAge.
func (c *Client) account(ctx context.Context, key ledger.Key, r request, maxAge time.Duration) (read accountRead, err error) {
	r.path, r.account = "/v1/accounts/"+key.String()+"?proof=true"+r.path, &key
	if r.oldProofWillDo {
		r = r.allowingStale()
	}
	floor := c.prove(0)
	_, err = callChecking(ctx, c, c.proving(r), func(reply *api.Account, s stamp) (err error) {
		isStale := r.oldProofWillDo && s.stale != nil
		if reply.Proof == "" {
			return c.checkDenial(key, reply, floor, isStale)
		}
		read.Account, err = c.checkAccount(key, reply.Proof)
		if errors.Is(err, ledger.ErrBeforeCurrencies) { // what was paid to that address is no money of the account's
			return c.checkDenial(key, &api.Account{Height: reply.Height}, floor, isStale)
		} else if err != nil {
			return err
		}
		if maxAge != anyAge || r.prefersRecent {
			c.proveIfOld(ctx, &read.Proof.Header, s)
		}
		err = c.checkCurrent(&read.Proof.Header, floor, s, maxAge)
		if err == nil && s.stale != nil {
			err = oldAnswerError{read.Height}
		}
		read.repliedAt = s.date
		read.settings, read.isOld, read.isVouched = reply.Settings, err != nil, s.stale == nil || !r.oldProofWillDo
		return err
	})
	if err != nil {
		return accountRead{}, err
	}
	c.prove(read.Height)
	return read, nil
}

// checkDenial returns errNoAccount if a reply with no proof may be true.
func (c *Client) checkDenial(key ledger.Key, reply *api.Account, floor uint64, isStale bool) error {
	switch {
	case isStale:
		return api.NewProblem(api.CodeBehind, "it does not know the account, but the chain may have gone on without it")
	case reply.Balance != 0 || reply.Nonce != 0:
		return errors.New("it gave a balance without a proof")
	case reply.Height < floor:
		return errLagging(floor)
	case c.exists(key):
		return errors.New("it denies an account that has been proven")
	}
	return errNoAccount
}

func (c *Client) checkAccount(key ledger.Key, text string) (Account, error) {
	proof, err := fromHex(text, ledger.ParseBalanceProof)
	if err != nil {
		return Account{}, err
	}
	held, err := c.verifier.Account(proof, key)
	if err != nil {
		c.held.Store(nil) // it may be the cause, if retired keys made the proof that it came from
		if errors.Is(err, ledger.ErrBeforeCurrencies) && proof.Header.NextSettings != proof.Header.Epoch.Settings {
			err = errLagging(proof.Header.Height + 1) // this very switch may have given the account a currency's supply
		}
		return Account{}, err
	}
	account := Account{Balance: held.Balance, Nonce: held.Nonce, Height: proof.Header.Height, Proof: proof, Frozen: held.Frozen, Unadmitted: held.Unadmitted, Deadline: held.Deadline}
	account.Fenced, account.chainID = held.Fenced, c.config.Genesis.ChainID()
	account.Rekeyed, account.Opened = held.Rekeyed, held.Opened
	proof.Switches = c.verifier.Lineage().Below(account.Height)
	c.held.Store(proof.Held())
	c.noteExists(key)
	return account, nil
}

func (c *Client) exists(key ledger.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.exist[key]
}

func (c *Client) noteExists(key ledger.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.exist) == maxKnownAccounts && !c.exist[key] {
		clear(c.exist)
	}
	c.exist[key] = true
}
