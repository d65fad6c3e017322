// Package iso20022 turns a bank's order to pay (pain.001) into a payout, and a statement into a bank's (camt.053).
//
// An address is too long for an account's Id, so it is the account's proxy: Prxy/Id. A payment's EndToEndId is both its ref and its
// memo. So the ledger pays it once, and the statements of both parties can show it, on any machine. No name or text goes on the chain.
package iso20022

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/ledger"
)

var (
	painVersions = regexp.MustCompile(`^urn:iso:std:iso:20022:tech:xsd:pain\.001\.001\.(09|1[0-2])$`)
	decimal      = regexp.MustCompile(`^\+?(\d{1,18}(\.\d{0,17})?|\.\d{1,17})$`)
	// endToEndID has the characters that every bank takes.
	endToEndID = regexp.MustCompile(`^[\w/?:().,'+-]([\w/?:().,'+ -]{0,33}[\w/?:().,'+-])?$`)
)

const (
	notProvided = "NOTPROVIDED"
	localTime   = "2006-01-02T15:04:05"
)

// Elements that must come once are lists, since the decoder would take the last of two without a word.
type (
	pain struct {
		XMLName xml.Name `xml:"Document"`
		Header  []header `xml:"CstmrCdtTrfInitn>GrpHdr"`
		Batches []batch  `xml:"CstmrCdtTrfInitn>PmtInf"`
	}
	header struct {
		totals
		ID      string `xml:"MsgId"`
		Created string `xml:"CreDtTm"`
	}
	totals struct {
		Count string `xml:"NbOfTxs"`
		Sum   string `xml:"CtrlSum"`
	}
	batch struct {
		totals
		ID       string   `xml:"PmtInfId"`
		Method   string   `xml:"PmtMtd"`
		Date     string   `xml:"ReqdExctnDt>Dt"`
		Time     string   `xml:"ReqdExctnDt>DtTm"`
		Debtor   []string `xml:"DbtrAcct>Prxy>Id"`
		Bearer   []string `xml:"ChrgBr"`
		Payments []credit `xml:"CdtTrfTxInf"`
	}
	credit struct {
		line     int
		ID       []string `xml:"PmtId>EndToEndId"`
		Amount   []money  `xml:"Amt>InstdAmt"`
		Creditor []string `xml:"CdtrAcct>Prxy>Id"`
		Bearer   []string `xml:"ChrgBr"`
	}
	money struct {
		Currency string `xml:"Ccy,attr"`
		Value    string `xml:",chardata"`
	}
)

// UnmarshalXML notes the line.
func (c *credit) UnmarshalXML(d *xml.Decoder, start xml.StartElement) error {
	type plain credit
	c.line, _ = d.InputPos()
	return d.DecodeElement((*plain)(c), &start)
}

// An Order is a pain.001 whose counts and sums are right.
type Order struct {
	ID     string // the message's
	Debtor ledger.Key
	// CSV is its payments as a payout. Each is on the line that it has in the XML, unless several share one.
	CSV []byte
	// Origins tell a payment from that of another order which has the same EndToEndId, as each month's rent may. They give, for each
	// id, the message's id and date, and the day that it asks for.
	Origins map[string]string
}

// IsOrigin reports whether one of Order.Origins is of the message with an id.
func IsOrigin(origin, messageID string) bool {
	return strings.HasPrefix(origin, fmt.Sprintf("%.35q of ", messageID))
}

// ReadPain001 takes versions 09 to 12. It refuses the whole if any part is for a day that has not come. The zone of now is the payer's,
// for a file that does not show it. It may be UnknownZone.
func ReadPain001(data []byte, now time.Time) (*Order, error) {
	document, err := decodePain(data)
	if err != nil {
		return nil, err
	}
	var head header
	if len(document.Header) == 1 {
		head = document.Header[0]
	}
	order, text := &Order{ID: strings.TrimSpace(head.ID), Origins: map[string]string{}}, bytes.NewBufferString("to,amount,memo,ref\n")
	rows, line, all := csv.NewWriter(text), 2, []credit(nil)
	for i, b := range document.Batches {
		debtor, err := b.check(now, strings.TrimSpace(head.Created))
		if err == nil && i > 0 && debtor != order.Debtor {
			err = errors.New("it is from another account than the first; give each account a file of its own")
		}
		if err != nil {
			return nil, fmt.Errorf("PmtInf %.35q: %w", b.ID, err)
		}
		origin := fmt.Sprintf("%.35q of %.35s, for %s", head.ID, strings.TrimSpace(head.Created), b.date())
		for _, c := range b.Payments {
			row, err := c.row()
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", c.line, err)
			}
			order.Origins[c.ID[0]] = origin
			text.WriteString(strings.Repeat("\n", max(c.line-line, 0)))
			if line = max(line, c.line) + 1; rows.WriteAll([][]string{row}) != nil {
				return nil, rows.Error()
			}
		}
		if err := b.totals.check(b.Payments); err != nil {
			return nil, fmt.Errorf("PmtInf %.35q: %w", b.ID, err)
		}
		order.Debtor, all = debtor, append(all, b.Payments...)
	}
	if len(all) == 0 || head.Count == "" {
		return nil, errors.New("it needs one GrpHdr with NbOfTxs, and a CdtTrfTxInf")
	} else if err := head.check(all); err != nil {
		return nil, fmt.Errorf("GrpHdr: %w", err)
	}
	order.CSV = text.Bytes()
	return order, nil
}

func decodePain(data []byte) (document pain, err error) {
	decoder := xml.NewDecoder(bytes.NewReader(data))
	decoder.CharsetReader = func(string, io.Reader) (io.Reader, error) { return nil, errors.New("only UTF-8 is read") }
	if err := decoder.Decode(&document); err != nil {
		return document, fmt.Errorf("it is not a whole pain.001 in UTF-8: %w", err)
	} else if !painVersions.MatchString(document.XMLName.Space) {
		return document, fmt.Errorf("it is %.60q, and only pain.001.001.09 to .12 can name an address", document.XMLName.Space)
	} else if decoder.Decode(new(struct{})) != io.EOF { //nolint:errorlint // it is never wrapped
		return document, errors.New("something follows its Document; give each a file of its own")
	}
	return document, nil
}

func (b *batch) check(now time.Time, created string) (debtor ledger.Key, _ error) {
	if b.Method != "TRF" {
		return debtor, fmt.Errorf("its PmtMtd is %.8q, and only TRF can be paid", b.Method)
	} else if err := cmp.Or(b.checkDue(now, created), checkBearer(b.Bearer)); err != nil {
		return debtor, err
	}
	return address("DbtrAcct", b.Debtor)
}

// UnknownZone stands for any. It is where each day begins last.
var UnknownZone = time.FixedZone("unknown", -12*60*60)

// checkDue takes a date with no zone for the payer's. The time of the file's making shows that zone, unless it has none or is in UTC, as
// programs write it anywhere, with Z or +00:00. With no zone known, the date must have come everywhere, or by a local time of making.
func (b *batch) checkDue(now time.Time, created string) error {
	zone := now.Location()
	if made, err := time.Parse(time.RFC3339, created); err == nil {
		if _, offset := made.Zone(); offset != 0 {
			zone = time.FixedZone("", offset)
		}
	}
	due, isTime := parseTime(b.date(), zone)
	if !isTime {
		return errors.New("it has no date in ReqdExctnDt")
	} else if !due.After(now) {
		return nil
	}
	dueInUTC, _ := parseTime(b.date(), time.UTC)
	if zone != UnknownZone || dueInUTC.Equal(due) || dueInUTC.Sub(now) > 14*time.Hour {
		return fmt.Errorf("it is to be paid on %s, so send it then", b.date())
	} else if made, err := time.Parse(localTime, created); err == nil && !made.Before(dueInUTC) {
		return nil
	}
	return fmt.Errorf("it is to be paid on %s, which has not come everywhere, and neither the file nor this machine has the payer's time zone. "+
		"Name it, as with TZ=America/Mexico_City or TZ=UTC, or send it then", b.date())
}

// checkBearer takes the codes of who bears the charges. Under SHAR and SLEV the debtor bears those of sending, and there are no others.
func checkBearer(codes []string) error {
	for _, code := range codes {
		if code = strings.TrimSpace(code); !slices.Contains([]string{"DEBT", "SHAR", "SLEV"}, code) {
			return fmt.Errorf("its ChrgBr is %.8q, but the payer bears every fee here. Write DEBT, and lower the amounts if the payees are to bear the fees", code)
		}
	}
	return nil
}

func (b *batch) date() string { return strings.TrimSpace(cmp.Or(b.Time, b.Date)) }

func parseTime(text string, local *time.Location) (_ time.Time, isTime bool) {
	for _, layout := range []string{time.RFC3339, localTime, time.DateOnly + "Z07:00", time.DateOnly} {
		if t, err := time.ParseInLocation(layout, strings.TrimSpace(text), local); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

func address(account string, proxies []string) (ledger.Key, error) {
	if len(proxies) != 1 {
		return ledger.Key{}, fmt.Errorf("%s needs one address, in Prxy/Id", account)
	}
	key, err := ledger.ParseAddress(strings.TrimSpace(proxies[0]))
	if err != nil {
		return key, fmt.Errorf("%s: %w", account, err)
	}
	return key, nil
}

func (c *credit) row() ([]string, error) {
	if len(c.ID) != 1 || !endToEndID.MatchString(c.ID[0]) || c.ID[0] == notProvided {
		return nil, errors.New("a payment needs an EndToEndId of its own, by which it is paid once: up to 35 Latin letters, digits, inner spaces and _/-?:().,'+")
	}
	if len(c.Amount) != 1 || !decimal.MatchString(strings.TrimSpace(c.Amount[0].Value)) || strings.TrimSpace(c.Amount[0].Currency) == "" {
		return nil, errors.New("a payment needs one InstdAmt, such as 12.50, with its Ccy")
	}
	to, err := address("CdtrAcct", c.Creditor)
	if err := cmp.Or(err, checkBearer(c.Bearer)); err != nil {
		return nil, err
	}
	// XML has no separator for thousands, so 1.200 must not look as if it might have one.
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(c.Amount[0].Value), "+"), ".")
	if fraction = strings.TrimRight(fraction, "0"); len(fraction) == 3 || whole == "" {
		whole = "0" + whole
	}
	amount := strings.TrimSuffix(whole+"."+fraction, ".")
	return []string{to.Address(), amount + " " + c.Amount[0].Currency, c.ID[0], c.ID[0]}, nil
}

// check takes payments whose rows have been made.
func (t totals) check(payments []credit) error {
	if count, err := strconv.Atoi(strings.TrimSpace(t.Count)); t.Count != "" && (err != nil || count != len(payments)) {
		return fmt.Errorf("NbOfTxs is %.20s, and there are %d payments", t.Count, len(payments))
	}
	written := strings.TrimSpace(t.Sum)
	if written == "" {
		return nil
	}
	sum := new(big.Rat)
	for _, c := range payments {
		amount, _ := new(big.Rat).SetString(strings.TrimSpace(c.Amount[0].Value))
		sum.Add(sum, amount)
	}
	if !decimal.MatchString(written) {
		return fmt.Errorf("CtrlSum is %.40q, which is no amount", written)
	} else if said, _ := new(big.Rat).SetString(written); said.Cmp(sum) != 0 {
		digits, _ := sum.FloatPrec()
		return fmt.Errorf("CtrlSum is %s, and the payments add up to %s", written, sum.FloatString(digits))
	}
	return nil
}
