package notify

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"

	"github.com/segmentio/encoding/json"
)

// This file keeps a webhook that an endpoint refuses from holding up those behind it.
//
// A refusal may be of one webhook, or of them all, as when a secret is wrong. So a refused webhook is first divided, until one entry
// is to blame. That entry leaves its line only once the endpoint has taken a later one. It is then retried in a line of its own.

const (
	// patience is how many refusals in a row may be a slip.
	patience = 3
	// goneRest is the ticks for which a line rests after 410, unless it gets another url or another webhook.
	goneRest = 3600
	// firstAside is the lowest holder.since of the lines that begin with one refused entry each. No account has had so many periods.
	firstAside = 1 << 31
)

// pieceEnd parts the pieces of a divided message. JSON as compose writes it has no line end.
var pieceEnd = []byte("\n")

func (h holder) isAside() bool { return h.since >= firstAside }

// isRefusal reports whether a status may be a verdict on the body. The others are about the endpoint, or ask for another try.
func isRefusal(status int) bool {
	return status/100 == 4 && !slices.Contains([]int{
		http.StatusUnauthorized, http.StatusMethodNotAllowed, http.StatusProxyAuthRequired,
		http.StatusRequestTimeout, http.StatusTooEarly, http.StatusTooManyRequests,
	}, status)
}

// divide returns a message's entries as two messages with pieceEnd between them, or nil if it has only one.
// Their ids follow from the whole one's, so every notifier divides it alike.
func divide(message []byte) []byte {
	var p payload
	if json.Unmarshal(message[idBytes:], &p) != nil || len(p.Data.Entries) < 2 {
		return nil
	}
	var pieces [][]byte
	for entries := range slices.Chunk(p.Data.Entries, (len(p.Data.Entries)+1)/2) {
		p.Data.Entries = entries
		sum := sha256.Sum256(fmt.Appendf(nil, "%s piece %d", message[:idBytes], len(pieces)))
		piece, _ := json.Append(hex.AppendEncode([]byte("msg_"), sum[:16]), &p, 0) // it has only strings and numbers
		pieces = append(pieces, piece)
	}
	return bytes.Join(pieces, pieceEnd)
}

// deliverPieces sends what is left of a line's first webhook, and reports whether all of it has left the line.
func (c *courier) deliverPieces(ctx context.Context, v *visit, at place, url string, message []byte) (done bool, _ error) {
	for {
		piece, rest, isDivided := bytes.Cut(message, pieceEnd)
		if aside, mustJoin, err := c.asideLineFor(at.holder, piece); err != nil {
			return false, err
		} else if mustJoin {
			if err := c.join(aside, piece); err != nil {
				return false, err
			}
		} else if reply := c.send(ctx, v, url, at.account, piece); reply.isTaken() {
			c.noteTaken(v, at, url)
		} else {
			isStubborn := v.noteFailure(reply)
			if reply.isCrash {
				isStubborn = c.blamesCrash(v, url, reply.status, isDivided || at.number+1 < v.saved || divide(piece) != nil)
			} else {
				v.crashes = crashes{}
			}
			var halves []byte
			if reply.status == http.StatusRequestEntityTooLarge || isStubborn && reply.status != http.StatusGone {
				halves = divide(piece)
			}
			if halves != nil {
				// Synced before either half leaves, so that no crash brings the whole back under its old id.
				message = slices.Concat(halves, message[len(piece):])
				if err := c.queue.rewrite(at, message, true); err != nil {
					return false, err
				}
				continue
			}
			if !isStubborn || at.isAside() {
				return false, nil
			}
			if takesOthers, err := c.takesALater(ctx, v, at, url, piece, rest); !takesOthers || err != nil {
				return false, err
			}
			if err := c.setAside(at.holder, piece); err != nil {
				return false, err
			}
		}
		if v.noteProgress(); !isDivided {
			return true, c.queue.remove(at.holder, at.number)
		}
		message = rest
		if err := c.queue.rewrite(at, message, false); err != nil || v.replaced && !v.isSearching {
			return false, err
		}
	}
}

// takesALater tries one of the messages behind a refused one, which will come again in its turn. Each try goes one further,
// since the next may be refused too.
func (c *courier) takesALater(ctx context.Context, v *visit, at place, url string, refused, rest []byte) (bool, error) {
	var pieces [][]byte
	if len(rest) > 0 {
		pieces = bytes.Split(rest, pieceEnd)
	}
	behind := uint64(len(pieces)) + v.saved - at.number - 1
	if behind == 0 {
		return false, nil
	}
	nth := func(i uint64) ([]byte, error) {
		if i < uint64(len(pieces)) {
			return pieces[i], nil
		}
		return c.queue.message(at.holder, at.number+1+i-uint64(len(pieces)))
	}
	skipped := v.probes % behind
	later, err := nth(skipped)
	if err != nil {
		return false, err
	}
	v.probes++
	v.isGone = v.isGone && v.probes >= min(behind, patience)
	if _, mustJoin, err := c.asideLineFor(at.holder, later); err != nil || mustJoin || setsFreeze(later) && setsFreeze(refused) {
		return false, err
	}
	if setsFreeze(later) {
		for i := range skipped {
			if earlier, err := nth(i); err != nil || setsFreeze(earlier) {
				return false, err
			}
		}
	}
	// An earlier release kept all of an account's holders in one line, and this url must get nothing of another's.
	return refIn(later) == refIn(refused) && c.send(ctx, v, url, at.account, later).isTaken(), nil
}

// setAside saves a message in a new line. A crash before it has left its old one repeats it.
func (c *courier) setAside(h holder, message []byte) error {
	c.mu.Lock()
	h.since = c.nextAside
	c.nextAside++
	c.mu.Unlock()
	c.sender.log.Warn("an endpoint refuses one webhook and takes later ones, which now go ahead of it; it is still sent again",
		"account", h.account.Address(), "id", string(message[:idBytes]))
	return c.join(h, message)
}

// join saves a message at the end of a line that is aside.
func (c *courier) join(h holder, message []byte) error {
	aside := []webhook{{holder: h, message: message}}
	c.number(aside)
	if err := c.queue.rewrite(place{h, aside[0].number}, message, true); err != nil {
		return err
	}
	c.release(aside)
	return nil
}
