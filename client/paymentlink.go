package client

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tallyport/quillway/ledger"
)

const (
	// LinkScheme begins the text of a Link.
	LinkScheme = "quillway:"

	linkChainDigits = 16
	maxLinkBytes    = 512
	lastLinkSecond  = 253402300799 // of the year 9999
)

var linkChain = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, linkChainDigits))

// ErrLinkExpired says nothing of whether the link was paid in time. CloseRefs of its Ref proves that, either way.
var ErrLinkExpired = errors.New("the link has expired; a payment that was made for it in time stands")

// A Link asks to be paid. Nobody signs one, so show a person its receiver and amount before paying it.
// docs/reference/formats.md has its text.
type Link struct {
	To     ledger.Key
	Amount uint64 // of the smallest unit of To's currency
	// Memo is the receiver's name for the bill, and comes with the payment. An account pays each receiver's memo once, so
	// every bill needs its own.
	Memo    string
	Expires time.Time // in whole seconds; zero for never
}

func (l Link) check() error {
	switch {
	case l.To.IsPocket():
		return errors.New("a link cannot ask to pay a pocket")
	case l.Amount == 0 || l.Amount>>63 != 0:
		return errors.New("a link's amount counts the currency's smallest unit, and is above 0")
	case l.Memo == "" || len(l.Memo) > ledger.MaxMemoBytes || !utf8.ValidString(l.Memo) ||
		strings.ContainsFunc(l.Memo, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control) }):
		return fmt.Errorf("a link's memo names the bill, in 1 to %d bytes of plain text", ledger.MaxMemoBytes)
	case !l.Expires.IsZero() && (l.Expires.Unix() < 1 || l.Expires.Unix() > lastLinkSecond):
		return errors.New("a link expires at a time in Unix seconds")
	}
	return nil
}

// Text returns the link for one network. The network comes last, so that a link which is cut short is refused.
func (l Link) Text(chainID ledger.Hash) (string, error) {
	if err := l.check(); err != nil {
		return "", err
	}
	text := fmt.Sprintf("%s%s?amount=%d&memo=%s", LinkScheme, l.To.Address(), l.Amount, strings.ReplaceAll(url.QueryEscape(l.Memo), "+", "%20"))
	if !l.Expires.IsZero() {
		text += fmt.Sprint("&expires=", l.Expires.Unix())
	}
	return text + "&chain=" + chainID.String()[:linkChainDigits], nil
}

// ParseLink refuses a link for another network, one that does not end with its network, and one with any field that it does not know.
func ParseLink(text string, chainID ledger.Hash) (l Link, err error) {
	text = strings.TrimSpace(text)
	if len(text) > maxLinkBytes || len(text) < len(LinkScheme) || !strings.EqualFold(text[:len(LinkScheme)], LinkScheme) {
		return Link{}, fmt.Errorf("a link begins with %q, and has at most %d bytes", LinkScheme, maxLinkBytes)
	}
	address, query, _ := strings.Cut(text[len(LinkScheme):], "?")
	if !strings.HasPrefix(strings.ToLower(address), "qw1") {
		return Link{}, errors.New("a link's address begins with qw1, since hex has no checksum")
	} else if l.To, err = ledger.ParseAddress(address); err != nil {
		return Link{}, fmt.Errorf("the link's address: %w", err)
	}
	fields, err := url.ParseQuery(query)
	if err != nil {
		return Link{}, fmt.Errorf("the link is damaged: %w", err)
	}
	for name, values := range fields {
		if len(values) > 1 || name != "amount" && name != "memo" && name != "expires" && name != "chain" {
			return Link{}, fmt.Errorf("the link's field %.20q is unknown, or given twice", name)
		}
	}
	if chain := fields.Get("chain"); !linkChain.MatchString(chain) {
		return Link{}, errors.New("the link names no network, so it may be cut short")
	} else if !strings.HasSuffix(query, "&chain="+chain) {
		return Link{}, errors.New("the link does not end with its chain, so it may be cut short; ask for one that does")
	} else if !strings.HasPrefix(chainID.String(), chain) {
		return Link{}, fmt.Errorf("the link is for another network: chain %s, and not %s", chain[:8], chainID.Short())
	}
	l.Amount, l.Memo = linkNumber(fields.Get("amount")), fields.Get("memo")
	if fields.Has("expires") {
		l.Expires = time.Unix(int64(min(linkNumber(fields.Get("expires")), lastLinkSecond+1)), 0)
	}
	if err := l.check(); err != nil {
		return Link{}, err
	}
	return l, nil
}

// linkNumber returns 0, which no field may be, for anything but plain digits.
func linkNumber(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0
	}
	return n
}

// Ref is the payer's name for the payment. It leaves out the amount and the expiry, so a bill that is issued again is not paid again.
func (l Link) Ref() string { return "link/" + l.To.Address() + "/" + l.Memo }

// Payment returns what a wallet sends, which expires with the link however late it is sent. With ErrLinkExpired it returns nothing.
func (l Link) Payment() (Payment, error) {
	p := Payment{Ref: l.Ref(), To: l.To, Amount: l.Amount, Memo: []byte(l.Memo)}
	if l.Expires.IsZero() {
		return p, nil
	} else if left := time.Until(l.Expires); left > 0 {
		p.Expires, p.EndsAt = min(left, longestLinkLife), l.Expires
		return p, nil
	}
	return Payment{}, ErrLinkExpired
}

// longestLinkLife bounds the wait for a link's payment.
const longestLinkLife = 24 * time.Hour
