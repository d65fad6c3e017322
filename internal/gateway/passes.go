package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// privacy is what the gateway of a private network keeps. That of an open one has none, and nothing in this file runs there.
type privacy struct {
	readership ledger.Readership
	// signed has half the hash of each pass whose signature has been checked, so that a wallet's later reads cost no check. A
	// pass takes the place of any other with the same slot. What the signature is worth is asked anew at every read.
	signed [1 << 20][2]atomic.Uint64
}

func newPrivacy(genesis *ledger.Genesis) *privacy {
	if !genesis.Settings.Private() {
		return nil
	}
	return new(privacy)
}

// A shownPass is one that came with a request.
type shownPass struct {
	*ledger.Pass
	digest   [sha256.Size]byte
	isSigned bool
}

func (p *privacy) slotOf(pass *shownPass) (slot *[2]atomic.Uint64, first, second uint64) {
	word := func(i int) uint64 { return binary.BigEndian.Uint64(pass.digest[8*i:]) }
	return &p.signed[word(0)%uint64(len(p.signed))], word(1), word(2)
}

// A reader is what a request has shown of who it is. It outlives the request's headers, which a wait drops.
type reader struct {
	*Gateway
	passes []shownPass
	pocket *ledger.Pocket
}

// readerBytes is about what one pass keeps in memory.
const readerBytes = 400

var passField = strings.ToLower(api.PassHeader)

// newReader parses a request's passes. It checks no signature, so it may run on the goroutine that reads the connection.
func (req *request) newReader(query url.Values) (*reader, error) {
	r := &reader{Gateway: req.Gateway}
	for text := range strings.FieldsFuncSeq(req.raw.Get(passField)+","+query.Get(api.PassParam), func(c rune) bool { return c == ',' || c == ' ' }) {
		pass, err := ledger.ParsePass(text)
		if err != nil {
			return nil, needsPass("%v", err)
		} else if len(r.passes) == api.MaxPasses {
			return nil, needsPass("a request shows at most %d passes; to read more accounts at once, be a follower", api.MaxPasses)
		}
		shown := shownPass{Pass: pass, digest: sha256.Sum256([]byte(text))}
		slot, first, second := req.privacy.slotOf(&shown)
		shown.isSigned = slot[0].Load() == first && slot[1].Load() == second
		r.passes = append(r.passes, shown)
	}
	if text := query.Get(api.PocketParam); text != "" {
		r.pocket = new(ledger.Pocket)
		if err := r.pocket.UnmarshalText([]byte(text)); err != nil {
			return nil, malformed("%v", err)
		}
	}
	return r, nil
}

func (r *reader) isChecked() bool {
	return !slices.ContainsFunc(r.passes, func(p shownPass) bool { return !p.isSigned })
}

// checkSignatures refuses the request at the first pass that is forged.
func (req *request) checkSignatures(r *reader) error {
	for i := range r.passes {
		pass := &r.passes[i]
		if pass.isSigned {
			continue
		}
		if pass.isSigned = pass.Verify(req.chainID); !pass.isSigned {
			req.punishForgery()
			return needsPass("the pass for %s has a bad signature, or is for another network", pass.Account.Address())
		}
		slot, first, second := req.privacy.slotOf(pass)
		slot[0].Store(first)
		slot[1].Store(second)
	}
	return nil
}

// holds reports whether any pass that has not ended is what the caller looks for. A change of its account's keys ends all that a pass
// reads, in its roles too, since that is the one way to withdraw it.
func (r *reader) holds(wanted func(*ledger.Pass) bool) bool {
	now := time.Now()
	return slices.ContainsFunc(r.passes, func(p shownPass) bool {
		return p.isSigned && now.Before(p.Expires()) && wanted(p.Pass) && r.records().KeysOf(p.Account).Generation == p.Generation
	})
}

// speaksFor reports whether a pass is signed under its account's present keys. Those of its master count, since it
// could make itself the spender, and must read the account to pay for a change.
func (g *Gateway) speaksFor(pass *ledger.Pass) bool {
	records := g.records()
	err := records.CheckSpender(pass.Account, pass.Generation, pass.Policy)
	if errors.Is(err, ledger.ErrWrongKeys) {
		keys := records.KeysOf(pass.Account)
		return keys.Generation == pass.Generation && records.CheckMaster(pass.Account, keys, pass.Policy) == nil
	}
	return err == nil
}

func (g *Gateway) records() ledger.State {
	return func(key ledger.Key) ledger.Account {
		account, _ := g.chain.Account(key)
		return account
	}
}

func (r *reader) isFollower() bool {
	return r.holds(func(p *ledger.Pass) bool {
		return p.Wide && r.privacy.readership.Has(r.chain.Tip(), p.Key())
	})
}

// mayAskAfter reports whether the reader may learn that an address is open, or frozen. The address of a pocket or of a record is a
// hash of who has dealt with whom, so a guess at that must get no answer.
func (r *reader) mayAskAfter(address ledger.Key) bool {
	switch {
	case address.IsKeyRecord(), address.IsHomeRecord():
		return r.isFollower()
	case !address.IsPocket():
		return r.isCustomer()
	}
	settings := r.chain.Tip().Settings
	freezer, openers := settings.Currencies().Of(address.Currency()).Freezer, settings.Openers().Of(address.Currency())
	return r.mayRead(address) || r.holds(func(p *ledger.Pass) bool {
		return p.Wide && (p.Account == freezer || slices.Contains(openers, p.Account)) && r.speaksFor(p)
	})
}

// isCustomer reports whether the reader could send money. That takes an account which has been paid, since anyone can make a key.
func (r *reader) isCustomer() bool {
	read := r.records()
	if r.isFollower() || r.pocket != nil && !read(r.pocket.Address()).Empty() && r.isPartyTo(r.pocket, r.pocket.Address()) {
		return true
	}
	return r.holds(func(p *ledger.Pass) bool {
		return r.speaksFor(p) && (!read(p.Account).Empty() || p.Account == r.chain.Tip().Settings.Currencies().Of(p.Account.Currency()).SeizesAs())
	})
}

func (r *reader) owns(account ledger.Key) bool {
	return r.holds(func(p *ledger.Pass) bool { return p.Account == account && r.speaksFor(p) })
}

// mayRead reports whether the reader may see all of an account: its balance, and every transfer from it or to it.
func (r *reader) mayRead(account ledger.Key) bool {
	return r.owns(account) || r.isFollower() || r.isPartyTo(r.pocket, account) || r.governs(account)
}

// isPartyTo reports whether the account is the pocket with these terms, and the reader its home, its payee or one of its takers.
func (r *reader) isPartyTo(pocket *ledger.Pocket, account ledger.Key) bool {
	return pocket != nil && pocket.Address() == account && (r.owns(pocket.Home) || r.owns(pocket.Payee) || r.governs(pocket.Home) ||
		r.holds(func(p *ledger.Pass) bool { return p.Wide && slices.Contains(pocket.Takers.Keys, p.Key()) }))
}

// governs reports whether an account is frozen, and the reader its currency's freezer or seizer. They must find its money.
func (r *reader) governs(key ledger.Key) bool {
	if account, _ := r.chain.Account(key); !account.Frozen {
		return false
	}
	currency := r.chain.Tip().Settings.Currencies().Of(key.Currency())
	return r.holds(func(p *ledger.Pass) bool {
		return p.Wide && (p.Account == currency.Freezer || p.Account == currency.SeizesAs()) && r.speaksFor(p)
	})
}

// sees reports whether a transfer may be shown to a request that names it by its id. A nil reader sees all.
func (r *reader) sees(t ledger.Transfer) bool {
	if r == nil {
		return true
	}
	pocket := t.Pocket()
	return r.mayRead(t.From()) || r.mayRead(t.To()) || pocket != nil && r.isPartyTo(pocket, pocket.Address())
}

// refusal says what is wrong with the passes, as far as the reader could work that out alone.
func (r *reader) refusal(wanted string) *api.Problem {
	for _, pass := range r.passes {
		if !time.Now().Before(pass.Expires()) {
			return needsPass("the pass for %s expired at %s, and this gateway's clock says %s; this call needs %s", pass.Account.Address(),
				pass.Expires().UTC().Format(ledger.TimeLayout), time.Now().UTC().Format(ledger.TimeLayout), wanted)
		} else if !r.speaksFor(pass.Pass) {
			return needsPass("the pass for %s is not signed under that account's present keys; this call needs %s", pass.Account.Address(), wanted)
		}
	}
	return needsPass("this network is private, and this call needs %s; `quillway pass` makes one", wanted)
}

func needsPass(format string, args ...any) *api.Problem {
	return api.NewProblem(api.CodeNeedsPass, fmt.Sprintf(format, args...))
}
