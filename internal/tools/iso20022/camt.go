package iso20022

import (
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	maxIDLetters = 34
	// The standard's bounds on an amount.
	maxDigits, maxDecimals = 18, 5
)

var currencyCode = regexp.MustCompile(`^[A-Z]{3}$`)

type (
	camt struct {
		XMLName   xml.Name  `xml:"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08 Document"`
		MessageID string    `xml:"BkToCstmrStmt>GrpHdr>MsgId"`
		Created   string    `xml:"BkToCstmrStmt>GrpHdr>CreDtTm"`
		Statement statement `xml:"BkToCstmrStmt>Stmt"`
	}
	statement struct {
		ID       string    `xml:"Id"`
		Created  string    `xml:"CreDtTm"`
		From     string    `xml:"FrToDt>FrDtTm"`
		To       string    `xml:"FrToDt>ToDtTm"`
		Account  account   `xml:"Acct"`
		Balances []balance `xml:"Bal"`
		Entries  []entry   `xml:"Ntry"`
	}
	account struct {
		ID       string `xml:"Id>Othr>Id"`
		Currency string `xml:"Ccy"`
		Address  string `xml:"Prxy>Id"`
	}
	balance struct {
		Kind   string `xml:"Tp>CdOrPrtry>Cd"`
		Amount money  `xml:"Amt"`
		Side   string `xml:"CdtDbtInd"`
		Time   string `xml:"Dt>DtTm"`
	}
	entry struct {
		Amount  money    `xml:"Amt"`
		Side    string   `xml:"CdtDbtInd"`
		Status  string   `xml:"Sts>Cd"`
		Booked  string   `xml:"BookgDt>DtTm"`
		Valued  string   `xml:"ValDt>DtTm"`
		Ref     string   `xml:"AcctSvcrRef"`
		Kind    string   `xml:"BkTxCd>Prtry>Cd"`
		Issuer  string   `xml:"BkTxCd>Prtry>Issr"`
		Details *details `xml:"NtryDtls>TxDtls"`
	}
	details struct {
		EndToEndID string   `xml:"Refs>EndToEndId"`
		Debtor     *account `xml:"RltdPties>DbtrAcct"`
		Creditor   *account `xml:"RltdPties>CdtrAcct"`
		Remittance *text    `xml:"RmtInf"`
		Transfer   string   `xml:"AddtlTxInf"`
	}
	text struct {
		Text string `xml:"Ustrd"`
	}
)

const credited, debited = "CRDT", "DBIT"

// A booking writes one statement, and keeps the first amount that the standard cannot carry.
type booking struct {
	*client.Statement
	showMemo func([]byte) string
	err      error
}

// WriteCamt053 returns version 08. A fee is an entry of its own, so that a payment's has the amount that was ordered. The form has no
// way to say that entries may be missing, so the statement must be Complete. began is the network's start.
func WriteCamt053(s *client.Statement, began time.Time, showMemo func([]byte) string) ([]byte, error) {
	if !s.Complete {
		return nil, errors.New("a camt.053 needs a statement that is proven complete. Not proven: " + s.Unproven())
	} else if !currencyCode.MatchString(s.Currency.Code) {
		return nil, fmt.Errorf("a camt.053 needs a currency whose code is three capitals, and this one's is %q", s.Currency.Code)
	}
	b, latest := &booking{Statement: s, showMemo: showMemo}, s.Latest.Proof.Header.Time()
	from, to, closing := s.Since, latest, "ITBD" // an interim balance
	if from.IsZero() {
		from = began
	}
	if s.Ended() {
		to, closing = s.Until.Add(-time.Millisecond), "CLBD"
	}
	// Importers cut the time off, so the day must be that of the period's own zone.
	zone := cmp.Or(s.Since, s.Until).Location()
	stamp := func(t time.Time) string { return t.In(zone).Format(ledger.TimeLayout) }
	id := fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, s.Account, from.UnixMilli(), " ", to.UnixMilli())))
	books := statement{
		ID: id, Created: stamp(latest), From: stamp(from), To: stamp(to), Account: *b.account(s.Account),
		Balances: []balance{{"OPBD", b.money(s.Opening), credited, stamp(from)}, {closing, b.money(s.Closing), credited, stamp(to)}},
	}
	for _, m := range s.Movements {
		for _, part := range []struct {
			amount           uint64
			side, kind, mark string
		}{{m.In, credited, m.Kind, "C"}, {m.Out, debited, m.Kind, "D"}, {m.Fee, debited, "fee", "F"}} {
			if part.amount > 0 {
				books.Entries = append(books.Entries, entry{
					Amount: b.money(part.amount), Side: part.side, Status: "BOOK", Booked: stamp(m.Time), Valued: stamp(m.Time),
					Ref: refOf(m) + part.mark, Kind: part.kind, Issuer: "Quillway", Details: b.details(m, part.mark),
				})
			}
		}
	}
	if b.err != nil {
		return nil, b.err
	}
	document, err := xml.MarshalIndent(camt{MessageID: id, Created: stamp(latest), Statement: books}, "", "  ")
	return fmt.Appendf(nil, "%s%s\n", xml.Header, document), err
}

// refOf is the same in every statement that has the movement.
func refOf(m client.Movement) string {
	if m.ID == (ledger.Hash{}) {
		return fmt.Sprint(m.Kind, "-", m.Height)
	}
	return m.ID.String()[:maxIDLetters]
}

func (b *booking) account(key ledger.Key) *account {
	address := key.Address()
	return &account{ID: address[len(address)-maxIDLetters:], Currency: b.Currency.Code, Address: address}
}

func (b *booking) money(amount uint64) money {
	number := b.Currency.Number(amount)
	whole, fraction, _ := strings.Cut(number, ".")
	needed := strings.TrimRight(fraction, "0")
	if (len(needed) > maxDecimals || len(whole)+len(needed) > maxDigits) && b.err == nil {
		b.err = fmt.Errorf("a camt.053 cannot carry %s, since its amounts have at most %d digits and %d decimals", b.Currency.Format(amount), maxDigits, maxDecimals)
	}
	if len(fraction) > maxDecimals {
		number = whole + "." + fraction[:maxDecimals]
	}
	return money{b.Currency.Code, number}
}

// details gives a memo as the EndToEndId only if it is also the sender's ref, since only then is it paid once. A fee has none, or
// it would match the order too.
func (b *booking) details(m client.Movement, mark string) *details {
	if m.ID == (ledger.Hash{}) {
		return nil
	}
	d, sender := &details{EndToEndID: notProvided, Transfer: m.ID.String()}, b.Account
	if mark == "C" {
		d.Debtor, sender = b.account(m.Counterparty), m.Counterparty
	} else {
		d.Creditor = b.account(m.Counterparty)
	}
	switch {
	case mark == "F" || len(m.Memo) == 0:
	case endToEndID.Match(m.Memo) && m.Ref == ledger.NamedRef(sender, string(m.Memo)):
		d.EndToEndID = string(m.Memo)
	default:
		d.Remittance = &text{b.showMemo(m.Memo)}
	}
	return d
}
