package client

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

const (
	// passLife is that of the passes which a client signs for itself. A phone in the wrong time zone is out by less.
	passLife = 24 * time.Hour
	// passRenewal is how often it signs another.
	passRenewal = time.Hour
)

// ErrNeedsPass says that a private network has refused a read. That says nothing of what was asked for: the account may have
// any balance and history, and the transfer may be paid. So it is never an ErrUnknownAccount, and IsNotFound is false for it.
var ErrNeedsPass = errors.New("the read was refused")

// deniedBy hides the problem's type, so that no code which handles a gateway's refusals can take it for an answer.
func deniedBy(problem *api.Problem) error {
	switch problem.Code {
	case api.CodeNeedsPass:
		return fmt.Errorf("%w: %s", ErrNeedsPass, problem.Error())
	case api.CodeNotYours:
		return errNotYours
	}
	return problem
}

// errNotYours is worth waiting through, since the transfer may yet come.
var errNotYours = fmt.Errorf("%w: none of your accounts has a transfer with this id, but another account may", ErrNeedsPass)

func isDenied(err error) bool { return errors.Is(err, ErrNeedsPass) }

// A Reader is one key of an account, with which a client signs its own passes on a private network.
type Reader struct {
	Signer crypto.Signer
	// Account is by default the signer's plain one.
	Account ledger.Key
	// Policy is the one that spends from the account, and is zero for a plain key.
	Policy ledger.Policy
	// Generation is how often the account's keys have changed. If it is wrong, the client spends a request to find out.
	Generation uint32
}

// NewPass signs a pass for one account, to give to somebody who may read it and must not spend from it. With wide, the
// pass also reads all that the account may in its roles, which for a follower's key is everything.
func (c *Client) NewPass(ctx context.Context, r Reader, expires time.Time, wide bool) (_ *ledger.Pass, err error) {
	if r, err = r.completed(); err != nil {
		return nil, err
	}
	keys, err := c.Keys(ctx, r.Account)
	if err != nil {
		return nil, err
	}
	r.Generation = keys.Generation
	return c.signPass(r, expires, wide)
}

func (c *Client) signPass(r Reader, expires time.Time, wide bool) (*ledger.Pass, error) {
	pass := ledger.Pass{Account: r.Account, Generation: r.Generation, Policy: r.Policy, ExpiresMillis: uint64(max(expires.UnixMilli(), 0)), Wide: wide}
	if r.Generation > 0 && r.Policy.IsZero() {
		pass.Policy = ledger.Policy{Needed: 1, Keys: []ledger.Key{r.Account}}
	}
	return pass.SignedBy(c.Genesis().ChainID(), r.Signer)
}

func (r Reader) completed() (_ Reader, err error) {
	if r.Account == (ledger.Key{}) && r.Policy.IsZero() {
		r.Account, err = ledger.AccountOf(r.Signer)
	} else if r.Account == (ledger.Key{}) {
		err = errors.New("a reader with a policy must name its account, since a policy has one in each currency")
	}
	return r, err
}

// ReadAs has the client sign passes with a key, from now on. A wallet does that for its own account. On an open network it does nothing.
func (c *Client) ReadAs(r Reader) error {
	r, err := r.completed()
	if err == nil && c.passes != nil {
		c.passes.add(r.Account, &passSource{reader: r, generation: r.Generation})
	}
	return err
}

// KnowPocket gives the client a pocket's terms, without which a private network shows the pocket only to followers. Every call
// that is given the terms, or meets a hold, does this itself.
func (c *Client) KnowPocket(terms *ledger.Pocket) {
	if p := c.passes; p != nil && terms != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pockets[terms.Address()] = terms
	}
}

// meet notes the terms in a pocket's transfer.
func (c *Client) meet(t ledger.Transfer) {
	if c.passes != nil && t.Kind().OfPocket() {
		c.KnowPocket(t.Pocket())
	}
}

// passes is what a client of a private network can show. That of an open one has none.
type passes struct {
	mu      sync.Mutex
	given   []*passSource // those of Config.Passes that are wide
	latest  []*passSource // up to api.MaxPasses of the others, newest first
	sources map[ledger.Key]*passSource
	pockets map[ledger.Key]*ledger.Pocket
}

// A passSource is a pass that the client was given, or a Reader and its last pass.
type passSource struct {
	reader Reader // with no Signer for a given pass

	signing    chan struct{} // held to use the fields below
	text       string
	renewAt    time.Time
	generation uint32
}

func newPasses(config Config) *passes {
	if !config.Genesis.Settings.Private() {
		return nil
	}
	p := &passes{sources: map[ledger.Key]*passSource{}, pockets: map[ledger.Key]*ledger.Pocket{}}
	for _, pass := range config.Passes {
		source := &passSource{text: pass.String()}
		if p.add(pass.Account, source); pass.Wide {
			p.given = append(p.given, source)
		}
	}
	return p
}

func (p *passes) add(account ledger.Key, source *passSource) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.sources[account]
	if known != nil && (known.reader.Signer == nil || known.reader.signsAs(source.reader)) && source.reader.Signer != nil {
		source = known // which saves a signature. A given pass spares a key service one that it may not know.
	} else {
		source.signing, p.sources[account] = make(chan struct{}, 1), source
	}
	p.latest = slices.Insert(slices.DeleteFunc(p.latest, func(s *passSource) bool { return s == known }), 0, source)
	p.latest = p.latest[:min(len(p.latest), api.MaxPasses)]
}

func (r Reader) signsAs(other Reader) bool {
	mine, isAtHand := r.Signer.(ed25519.PrivateKey)
	return isAtHand && mine.Equal(other.Signer) && r.Policy.String() == other.Policy.String()
}

// sourceFor returns nil if the client has nothing that is made for an account.
func (c *Client) sourceFor(account ledger.Key) (*passSource, error) {
	p := c.passes
	known := func() *passSource {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.sources[account]
	}
	if source := known(); source != nil || c.config.FindReader == nil {
		return source, nil
	}
	r, err := c.config.FindReader(account)
	if err != nil || r == nil {
		return nil, err
	}
	r.Account = account
	err = c.ReadAs(*r)
	return known(), err
}

// sourceOrPocket is sourceFor, but for a pocket it returns the terms too, and the source of one of its parties.
func (c *Client) sourceOrPocket(account ledger.Key) (_ *passSource, terms *ledger.Pocket, _ error) {
	c.passes.mu.Lock()
	terms = c.passes.pockets[account]
	c.passes.mu.Unlock()
	candidates := []ledger.Key{account}
	if terms != nil {
		candidates = slices.Concat([]ledger.Key{terms.Home, terms.Payee}, terms.Takers.Keys)
	}
	for _, candidate := range candidates {
		if source, err := c.sourceFor(candidate); source != nil || err != nil {
			return source, terms, err
		}
	}
	return nil, terms, nil
}

// openWithPasses is open on a private network. If a pass that is made for the request is refused, the account's keys may have
// changed, and the signer may be among the new ones.
func (c *Client) openWithPasses(ctx context.Context, gateway string, r request) (*http.Response, error) {
	r, sources, isSure, err := c.choosePasses(r)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNeedsPass, err)
	}
	for tries := 1; ; tries++ {
		r.passes = nil
		for _, source := range sources {
			text, err := c.passOf(ctx, gateway, source, tries > 1)
			if err != nil && isSure {
				return nil, err
			} else if err == nil && len(r.passes) < api.MaxPasses && !slices.Contains(r.passes, text) {
				r.passes = append(r.passes, text)
			}
		}
		response, err := c.send(ctx, gateway, r)
		if earlier, ok := r.withoutKeysOf(err); ok {
			response, err = c.send(ctx, gateway, earlier)
		}
		if tries > 1 || !isDenied(err) || errors.Is(err, errNotYours) || !slices.ContainsFunc(sources, (*passSource).signs) {
			return response, err
		}
	}
}

// choosePasses returns what a request is to show. If the client has nothing that is made for what is read, it shows all that
// it has, since one may be a follower's or a seizer's.
func (c *Client) choosePasses(r request) (_ request, chosen []*passSource, isSure bool, _ error) {
	accounts, isByID := r.reads, strings.HasPrefix(r.path, "/v1/transfers/") && r.body == nil
	if rest, ok := strings.CutPrefix(r.path, "/v1/accounts/"); ok {
		account, _ := ledger.ParseAddress(rest[:2*len(ledger.Key{})]) // the client wrote it
		if account.IsPocket() {
			accounts = append([]ledger.Key{account}, accounts...) // for its terms
		} else if accounts == nil && !keysOfInPath.MatchString(r.path) {
			accounts = []ledger.Key{account}
		}
	}
	if accounts == nil && !isByID && !r.isForFollowers {
		return r, nil, true, nil
	}
	isSure = len(accounts) > 0
	for _, account := range accounts {
		source, terms, err := c.sourceOrPocket(account)
		if err != nil {
			return r, nil, false, err
		} else if terms != nil && !strings.Contains(r.path, api.PocketParam+"=") {
			r = r.with(api.PocketParam, terms.String())
		}
		if source == nil {
			isSure = false
		} else if chosen = append(chosen, source); isByID { // any party will do
			return r.with(api.AccountParam, account.String()), chosen, true, nil
		}
	}
	c.passes.mu.Lock()
	defer c.passes.mu.Unlock()
	if !isSure || len(chosen) > api.MaxPasses {
		return r, slices.Concat(c.passes.given, chosen[:min(len(chosen), api.MaxPasses/2)], c.passes.latest), false, nil
	}
	return r, chosen, true, nil
}

func (s *passSource) signs() bool { return s.reader.Signer != nil }

// passOf keeps the last pass for as long as it lasts, if a key service cannot sign another.
func (c *Client) passOf(ctx context.Context, gateway string, s *passSource, wasRefused bool) (string, error) {
	if !s.signs() {
		return s.text, nil
	}
	select {
	case s.signing <- struct{}{}:
		defer func() { <-s.signing }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	r := s.reader
	if r.Generation = s.generation; wasRefused || r.Generation == 0 && !r.Policy.IsZero() && !r.Policy.IsBehind(r.Account) {
		// This takes the gateway's word, since a lie can only have the pass refused.
		var keys api.Account
		ask := generationRequest(r.Account).allowingStale()
		ask.tokenless = true
		if _, err := c.exchange(ctx, gateway, ask, &keys); err != nil {
			return "", err
		}
		r.Generation = ledger.KeysIn(keys.Nonce).Generation
	}
	now := time.Now().Round(0) // by the wall clock, which runs while a phone sleeps
	if r.Generation == s.generation && now.Before(s.renewAt) && !now.Before(s.renewAt.Add(-passRenewal)) {
		return s.text, nil
	}
	pass, err := c.signPass(r, now.Add(passLife), true)
	switch {
	case err == nil:
		s.text, s.generation, s.renewAt = pass.String(), r.Generation, now.Add(passRenewal)
	case !now.Before(s.renewAt.Add(passLife - 2*passRenewal)):
		return "", fmt.Errorf("%w, since no pass could be signed for %s: %v", ErrNeedsPass, r.Account.Address(), err) //nolint:errorlint // a signer's ErrNotAllowed must not reject a payment
	}
	return s.text, nil
}

// oneAtATime keeps a wallet's promise to its signer, which the client now calls too.
type oneAtATime struct {
	crypto.Signer
	turn *sync.Mutex
}

func (s oneAtATime) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	s.turn.Lock()
	defer s.turn.Unlock()
	return s.Signer.Sign(random, message, options)
}

// readAsOwner has the client read with the first of the wallet's keys that is at hand, or else with its first.
func (w *Wallet) readAsOwner() *Wallet {
	if w.client.passes == nil || w.badKey != nil {
		return w
	}
	turn, chosen := new(sync.Mutex), -1
	for i, signer := range w.signers {
		if _, isAtHand := signer.(ed25519.PrivateKey); !isAtHand {
			w.signers[i] = oneAtATime{signer, turn}
		} else if chosen < 0 {
			chosen = i
		}
	}
	w.badKey = w.client.ReadAs(Reader{Signer: w.signers[max(chosen, 0)], Account: w.key, Policy: w.policy})
	return w
}

// about has a read by id name the transfer's parties, so that the client can choose a pass, and the gateway can say not_found.
func (c *Client) about(t ledger.Transfer, r request) request {
	if c.passes != nil && t != nil {
		c.meet(t)
		r.reads = []ledger.Key{t.From(), t.To()}
	}
	return r
}
