package client

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// A sighting says that a block was the newest, or had yet to be confirmed, at some time. The zero value says nothing.
type sighting struct {
	height uint64
	at     time.Time
}

// Present returns a header that is at least as high as every block that was confirmed before the call. A quorum of the signers
// has said so, in answer to a nonce. So neither a lying gateway nor a wrong clock can pass an old block off as the newest.
func (c *Client) Present(ctx context.Context) (header *ledger.Header, err error) {
	r, check := c.presentRequest()
	_, err = call(ctx, c, r, func(reply *api.Present) (err error) {
		header, err = check(reply)
		return err
	})
	return header, err
}

// presentRequest returns a request with a new nonce, and the check of its reply.
func (c *Client) presentRequest() (request, func(*api.Present) (*ledger.Header, error)) {
	var nonce ledger.Hash
	_, _ = rand.Read(nonce[:]) // it never fails
	madeAt := time.Now()
	r := c.proving(request{path: "/v1/present?nonce=" + nonce.String(), tokenless: true, goal: decision.Fetch})
	return r, func(reply *api.Present) (*ledger.Header, error) {
		proof, err := fromHex(reply.Proof, ledger.ParsePresentProof)
		if err == nil {
			err = c.verifier.Present(proof, nonce)
		}
		if err != nil {
			return nil, err
		}
		header := &proof.Header.Header
		c.survey.raise(header.Height)
		c.mu.Lock()
		defer c.mu.Unlock()
		if madeAt.After(c.sighted.at) {
			c.sighted = sighting{header.Height, madeAt}
		}
		return header, nil
	}
}

// proveIfOld comes before checkCurrent. If a header would be refused for its date, its gateway may prove the present instead,
// since this clock or the producer's may be wrong. Should that show a later block, the caller reads again.
func (c *Client) proveIfOld(ctx context.Context, header *ledger.Header, s stamp) {
	looksOld := s.askedAt.Sub(header.Time()) > c.oldestProof() && c.ageOf(header, s.askedAt) > c.currentWithin()
	if !looksOld || s.stale != nil || header.Height < c.survey.newest() {
		return
	}
	r, check := c.presentRequest()
	if reply := new(api.Present); c.ask(ctx, s.gateway, r, reply) == nil {
		_, _ = check(reply) // the header then stays too old
	}
}

// ageOf bounds how long before some time a checked header stopped being the newest: by its date, or by a proof of the present.
// It goes by the wall clock too, since the monotonic one stands still while a phone sleeps.
func (c *Client) ageOf(header *ledger.Header, at time.Time) time.Duration {
	c.mu.Lock()
	sighted := c.sighted
	c.mu.Unlock()
	byDate := at.Sub(header.Time())
	if sighted.at.IsZero() || header.Height < sighted.height {
		return byDate
	}
	return min(byDate, max(at.Sub(sighted.at), at.Round(0).Sub(sighted.at)))
}
