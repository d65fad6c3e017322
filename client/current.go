package client

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// An old proof is still true, and nothing in it says that later blocks exist. So a proof of the present is also held to the
// blocks that the client knows of, and to the client's clock. If that clock finds a block too old, the signers are asked: see present.go.

// anyAge is for a wallet's own account, and for Incoming, which a wrong clock must not stop. Wallet.maySign and
// Wallet.checkPricesProven say what may be signed from an old proof.
const anyAge time.Duration = math.MaxInt64

var (
	errOutdated  = errors.New("its proof is out of date")
	errOvertaken = fmt.Errorf("%w: another gateway has a later block", errOutdated)
)

// An oldAnswerError is what a check says of a reply that will do if no gateway has a newer one.
type oldAnswerError struct{ height uint64 }

func (e oldAnswerError) Error() string {
	return fmt.Sprintf("its answer, from block %d, may be old", e.height)
}

// checkCurrent judges whether a checked header is of the present. It comes after the check of the proof: if a forger has
// raised the floor, the true switch in the proof is what shows it.
func (c *Client) checkCurrent(header *ledger.Header, floor uint64, s stamp, maxAge time.Duration) error {
	if err := c.verifier.CheckCurrent(header); err != nil {
		return fmt.Errorf("%w: %w", errOutdated, err)
	}
	c.cadence.note(header, time.Now())
	switch age := c.ageOf(header, s.askedAt); { // a long proof may take minutes on a slow link
	case header.Height < floor:
		return fmt.Errorf("%w: it is from block %d, and block %d has been seen", errOutdated, header.Height, floor)
	case header.Height < c.survey.newest():
		return fmt.Errorf("%w than %d", errOvertaken, header.Height)
	case age > maxAge:
		return fmt.Errorf("%w: block %d is dated %s ago, and no quorum has said that it is the newest, so the chain has stopped or the gateway lies",
			errOutdated, header.Height, age.Round(time.Second))
	case age > c.currentWithin():
		return oldAnswerError{header.Height}
	}
	return nil
}

// currentWithin bounds the age of an honest gateway's answer to a read with no token. One that cannot know that it is
// so recent refuses the read. Signers cannot lengthen the interval beyond half of the 10 s, so the genesis is enough to go by.
func (c *Client) currentWithin() time.Duration {
	if c.config.Genesis == nil { // it is being fetched
		return math.MaxInt64
	}
	return max(10*time.Second, 2*c.config.Genesis.BlockInterval())
}

// oldestProof bounds the age of a proof that the caller is given as the present. It allows for a hand-off, and for a clock
// that is some seconds ahead.
func (c *Client) oldestProof() time.Duration { return 3 * c.currentWithin() }
