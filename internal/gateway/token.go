package gateway

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/url"
	"strings"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

// A token says how much a client has been shown. Its text is what api.Newer expects: the height in
// 16 hex digits, a dash, and the work in hex with no leading zeros.
type token struct {
	height uint64
	work   ledger.Work
}

func (t token) String() string {
	return fmt.Sprintf("%016x-%s", t.height, strings.TrimLeft(hex.EncodeToString(t.work[:]), "0"))
}

// parseToken accepts a token, or an event id, which begins with one. Empty text is the token of a client that
// has seen nothing.
func parseToken(text string) (t token, ok bool) {
	if text == "" {
		return token{}, true
	}
	const heightDigits, workDigits = 16, 2 * len(t.work)
	height, work, found := strings.Cut(api.TokenOf(text), "-")
	if !found || len(height) != heightDigits || len(work) > workDigits {
		return token{}, false
	}
	var digits [heightDigits + workDigits]byte
	for i := range digits {
		digits[i] = '0'
	}
	copy(digits[:], height)
	copy(digits[len(digits)-len(work):], work)
	var raw [len(digits) / 2]byte
	if _, err := hex.Decode(raw[:], digits[:]); err != nil {
		return token{}, false
	}
	return token{height: binary.BigEndian.Uint64(raw[:]), work: ledger.Work(raw[8:])}, true
}

// parseToken spares the parsing of the state's own token, which is what most clients have.
func (s *state) parseToken(text string) (t token, ok bool) {
	if text == s.tokenText {
		return s.token, true
	}
	return parseToken(text)
}

func (t token) merge(other token) token {
	if other.work.Compare(t.work) > 0 {
		t.work = other.work
	}
	t.height = max(t.height, other.height)
	return t
}

// tokenSentWith returns a request's token. The id from which a stream resumes is one too, and the newer counts.
func tokenSentWith(r *front.Request) string {
	rest, isStream := strings.CutPrefix(r.Target, "/v1/events")
	if !isStream {
		return r.Get(seenField)
	}
	query, _ := url.ParseQuery(strings.TrimPrefix(rest, "?")) // as much as can be read
	var newest token
	for _, text := range []string{r.Get(seenField), r.Get("last-event-id"), query.Get("last_event_id")} {
		sent, _ := parseToken(text)
		newest = newest.merge(sent)
	}
	return newest.String()
}

// stamp returns the token for a reply that is about to leave. The chain only grows, so this is no
// older than anything the reply reflects; and it is never older than what the client sent, so that
// a client may simply keep the last one, even from a refusal.
//
// A reply that shows nothing of the chain leaves a client that has seen nothing with the token that says so. Any
// other could get that client, at a machine that has just woken, the very answer that it has just been refused.
func (g *Gateway) stamp(sent string, showsNothing bool) string {
	s := g.now()
	t, _ := s.parseToken(sent)
	if showsNothing && t == (token{}) {
		return t.String()
	}
	t = t.merge(s.token).merge(token{height: g.chain.Tip().Height})
	if t == s.token {
		return s.tokenText
	}
	return t.String()
}
