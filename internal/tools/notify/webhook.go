package notify

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/segmentio/encoding/json"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxEntries keeps a body under the 20 kB that Standard Webhooks advises, with the longest ref and memos.
	maxEntries = 40
	// maxPocketEntries does so if one of them has a pocket's terms.
	maxPocketEntries = 18
	idBytes          = len("msg_") + 32
)

// A Secret signs webhooks, as the Standard Webhooks specification says.
type Secret []byte

// ParseSecrets reads one secret from each line. While a secret is being replaced there are two, and both sign.
func ParseSecrets(text string) (secrets []Secret, _ error) {
	errForm := errors.New(`a secret is "whsec_" and 24 to 64 bytes in base64; make one with: echo "whsec_$(openssl rand -base64 32)"`)
	for field := range strings.FieldsSeq(strings.TrimPrefix(text, "\ufeff")) {
		secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(field, "whsec_"))
		if err != nil || len(secret) < 24 || len(secret) > 64 {
			return nil, errForm
		}
		secrets = append(secrets, secret)
	}
	if secrets == nil {
		return nil, errForm
	}
	return secrets, nil
}

// For returns the secret of a url that a row names. Whoever can check a signature can also make one, so no two urls share a secret.
func (s Secret) For(url string) Secret {
	mac := hmac.New(sha256.New, s)
	mac.Write([]byte("url " + url)) // no webhook's signed text begins so
	return mac.Sum(nil)
}

// Text is the form that ParseSecrets and the specification's libraries read.
func (s Secret) Text() string { return "whsec_" + base64.StdEncoding.EncodeToString(s) }

// signature returns the header webhook-signature.
func signature(secrets []Secret, id, timestamp string, body []byte) string {
	signatures := make([]string, len(secrets))
	for i, secret := range secrets {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(id + "." + timestamp + "."))
		mac.Write(body)
		signatures[i] = "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	}
	return strings.Join(signatures, " ")
}

// A webhook is one request that is owed.
type webhook struct {
	holder
	number  uint64 // its place in the holder's line
	message []byte // its id, and then its body; in the queue it may later become several, as divide says
}

// A payload is a webhook's body. It has a run of one account's entries, all of one type and block. With one entry in each,
// an account could get only one payment for each round trip.
type payload struct {
	Type      client.ActivityType `json:"type"`
	Timestamp string              `json:"timestamp"`
	Data      struct {
		Account  string  `json:"account"`
		Ref      string  `json:"ref,omitempty"`
		Currency string  `json:"currency,omitempty"`
		Height   uint64  `json:"height"`
		Status   string  `json:"status"`
		Entries  []entry `json:"entries"`
	} `json:"data"`
}

type entry struct {
	ID     string `json:"id,omitempty"`
	Index  uint32 `json:"index"`
	From   string `json:"from,omitempty"`
	To     string `json:"to"`
	Amount uint64 `json:"amount,string"`
	Fee    uint64 `json:"fee,string"`
	Memo   string `json:"memo,omitempty"` // in hex
	Kind   string `json:"kind,omitempty"` // only for a pocket's kinds and a freezer's, which share their types

	// A hold, a take and an exchange have these, so that either party can act without having known the pocket.
	Home        string `json:"home,omitempty"`
	Payee       string `json:"payee,omitempty"`
	Pocket      string `json:"pocket,omitempty"` // its terms, in hex
	HoldSeconds uint32 `json:"hold_seconds,omitempty"`

	Generation uint32 `json:"generation,omitempty"` // that a change of keys begins
}

// refIn reads a message's ref. No string can hold the field's name, since its quotes would be escaped.
func refIn(message []byte) (ref string) {
	if _, rest, ok := bytes.Cut(message, []byte(`,"ref":`)); ok {
		_, _ = json.Parse(rest, &ref, 0) // compose wrote a string there
	}
	return ref
}

// isOlder compares two messages' blocks. Dates come first, since heights begin again on a refounded network.
func isOlder(a, b []byte) bool {
	order := bytes.Compare(dateIn(a), dateIn(b))
	return order < 0 || order == 0 && heightIn(a) < heightIn(b)
}

// dateIn returns the date of a message's block, as text that sorts by time.
func dateIn(message []byte) []byte {
	_, rest, _ := bytes.Cut(message, []byte(`,"timestamp":"`))
	date, _, _ := bytes.Cut(rest, []byte(`"`))
	return date
}

// heightIn reads the height of a message's block.
func heightIn(message []byte) (height uint64) {
	_, rest, _ := bytes.Cut(message, []byte(`,"height":`))
	_, _ = json.Parse(rest, &height, 0) // compose wrote a number there
	return height
}

// compose returns a block's webhooks, each account's in order, by the list of the block's own time.
func (n *notifier) compose(block *client.Block) ([]webhook, error) {
	var runs [][]client.Activity
	last := map[ledger.Key]int{}
	for a := range block.Activity(n.accounts.mayHave) {
		if n.Types != nil && !slices.Contains(n.Types, a.Type) {
			continue
		}
		if i, ok := last[a.Account]; ok && runs[i][0].Type == a.Type && hasRoom(runs[i], a) {
			runs[i] = append(runs[i], a)
		} else {
			last[a.Account], runs = len(runs), append(runs, []client.Activity{a})
		}
	}
	// The queue takes and removes keys at far less cost when they come in its own order.
	slices.SortFunc(runs, func(a, b []client.Activity) int {
		return cmp.Or(bytes.Compare(a[0].Account[:], b[0].Account[:]), cmp.Compare(a[0].Index, b[0].Index))
	})
	chainID, hash, currencies := n.Client.Genesis().ChainID(), block.Hash(), block.Settings.Currencies()
	p := payload{Timestamp: block.Time().UTC().Format(ledger.TimeLayout)}
	p.Data.Height, p.Data.Status = block.Height, string(n.Wait)
	webhooks := make([]webhook, 0, len(runs))
	var message []byte
	for _, run := range runs {
		account := run[0].Account
		then, owed, err := n.periodOf(account, block.Time())
		if err != nil {
			return nil, err
		} else if !then.listed {
			continue
		}
		p.Type, p.Data.Account, p.Data.Ref = run[0].Type, account.Address(), then.ref
		p.Data.Currency, p.Data.Entries = currencies.Of(run[0].Currency).Code, p.Data.Entries[:0]
		for _, a := range run {
			p.Data.Entries = append(p.Data.Entries, entryOf(a, p.Data.Account, chainID))
		}
		message, _ = json.Append(appendID(message[:0], hash, n.Wait, run), &p, 0) // it has only strings and numbers
		webhooks = append(webhooks, webhook{holder: owed, message: slices.Clone(message)})
	}
	return webhooks, nil
}

func hasRoom(run []client.Activity, next client.Activity) bool {
	ofPocket := func(a client.Activity) bool { return a.Transfer != nil && a.Transfer.Kind().OfPocket() }
	return len(run) < maxPocketEntries || len(run) < maxEntries && !ofPocket(next) && !slices.ContainsFunc(run, ofPocket)
}

func entryOf(a client.Activity, address string, chainID ledger.Hash) entry {
	e := entry{Index: a.Index, To: address, Amount: a.Amount}
	if t := a.Transfer; t != nil {
		e.ID, e.Fee, e.Memo = t.ID(chainID).String(), t.Fee(), hex.EncodeToString(t.Memo())
		if t.Kind().OfPocket() || a.Type == client.FreezerActed {
			e.Kind = t.Kind().String()
		}
		if e.From = address; t.From() != a.Account {
			e.From = t.From().Address()
		}
		if t.To() != a.Account {
			e.To = t.To().Address()
		}
		if terms := t.Pocket(); terms != nil {
			e.Home, e.Payee, e.Pocket, e.HoldSeconds = terms.Home.Address(), terms.Payee.Address(), terms.String(), t.HoldSeconds()
		} else if t.Kind() == ledger.Rekey {
			e.Generation = t.Approval().Change().Generation
		}
	}
	return e
}

// appendID draws on the chain alone, so a second notifier, or one that has lost its folder, gives the same entries the same id.
// Each status has its own, or an endpoint that drops repeats would never hear of the second.
func appendID(message []byte, block ledger.Hash, status client.Status, run []client.Activity) []byte {
	name := slices.Concat(block[:], run[0].Account[:], []byte(run[0].Type))
	if status != client.Confirmed {
		name = append(name, " "+status...)
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(name, run[0].Index), uint32(len(run))))
	return hex.AppendEncode(append(message, "msg_"...), sum[:16])
}
