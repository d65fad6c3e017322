package history

import (
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// CallBorrow is the first byte of every call that Lend answers.
const CallBorrow = frames.CallBorrow

// The kinds of question.
const (
	askFind = iota
	askHistory
	askHeads
	askPages
	askSent
	askRef
)

const (
	maxLentPlaces = 512
	maxLentProofs = 16
	maxPathHashes = 64
)

type question struct {
	kind    uint8
	subject ledger.Hash
	chain.Query
	above  uint64
	places []chain.Place
}

// questionOf asks for the places that a query is about.
func questionOf(q chain.Query) question {
	asked := question{kind: askHistory, subject: ledger.Hash(q.Account), Query: q}
	if q.Sent {
		asked.kind = askSent
	} else if !q.Ref.IsZero() {
		asked.kind = askRef
	}
	return asked
}

// Code implements codec.Value.
func (q *question) Code(c *codec.Codec) {
	limit := uint32(q.Limit)
	c.U8(new(uint8(CallBorrow)))
	c.U8(&q.kind)
	q.subject.Code(c)
	c.Bytes(&q.Memo, ledger.MaxTransferBytes)
	if q.kind == askRef {
		c.Fixed(q.Ref[:])
	}
	c.U64((*uint64)(&q.Low))
	c.U64((*uint64)(&q.High))
	c.Bool(&q.Backward)
	c.U32(&limit)
	c.U64(&q.above)
	codePlaces(c, &q.places, maxLentProofs)
	if c.Decoding() {
		q.Sent = q.kind == askSent
		q.Account, q.Limit = ledger.Key(q.subject), int(min(max(limit, 1), maxLentPlaces))
	}
}

func codePlaces(c *codec.Codec, places *[]chain.Place, limit int) {
	if count := c.Length(len(*places), limit); c.Decoding() {
		*places = make([]chain.Place, count)
	}
	for i := range *places {
		c.U64((*uint64)(&(*places)[i]))
	}
}

// A loan is a keeper's answer, unchecked.
type loan struct {
	lacks     *lostBlocks
	places    []chain.Place
	low, high chain.Place
	proofs    []proof
}

// Code implements codec.Value.
func (l *loan) Code(c *codec.Codec) {
	codec.Optional(c, &l.lacks)
	codePlaces(c, &l.places, maxLentPlaces)
	c.U64((*uint64)(&l.low))
	c.U64((*uint64)(&l.high))
	codec.List(c, &l.proofs, maxLentProofs)
}

type lostBlocks chain.Span

// Code implements codec.Value.
func (b *lostBlocks) Code(c *codec.Codec) {
	c.U64(&b.First)
	c.U64(&b.Last)
}

type proof struct {
	signed      ledger.Signed
	historyPath []ledger.Hash
	transfers   []byte
	pagePath    []ledger.Hash
}

// Code implements codec.Value.
func (p *proof) Code(c *codec.Codec) {
	p.signed.Code(c)
	codec.List(c, &p.historyPath, maxPathHashes)
	c.Bytes(&p.transfers, ledger.MostBytesOf(archive.PageTransfers))
	codec.List(c, &p.pagePath, maxPathHashes)
}
