package catchup

import (
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The kinds of request. An empty reply says that the peer does not have what was asked for.
const (
	kindHeads  = frames.CallHeads  // number signed heads from height on
	kindTrace  = frames.CallTrace  // the head with this height and hash, its ancestors down to number, and some descendants
	kindRun    = frames.CallRun    // run number of the block with this height and hash
	kindOffers = frames.CallOffers // the snapshots that the peer can serve
	kindPiece  = frames.CallPiece  // piece number of the snapshot at height, less what the summary in hash says the asker has
	kindLinks  = frames.CallLinks  // the links of the final anchors from this base height on
	kindLink   = frames.CallLink   // the link from the head at height, which has this hash unless that is zero, to height number
	kindHashes = frames.CallHashes // the hashes of tile number that are below height, with their path to its history root

	kindMandate = frames.CallMandate // the last mandate that the peer's chain has carried
	kindSwitch  = frames.CallSwitch  // the block that began epoch number
	kindCustody = frames.CallCustody // which blocks' transfers the peer keeps safe, from height on
	kindAudit   = frames.CallAudit   // a run of the block with this height and hash, from the peer's bucket; number picks it
)

const (
	// A list of heads ends at either bound. Most heads take 400 bytes, and a switch block far more.
	maxHeads      = 2048
	maxHeadsBytes = 4 << 20
	maxOffers     = 8
	// maxHeadBytes is more than a switch block's head takes with the most signers, producers and gateways.
	maxHeadBytes = 1 << 20
	// maxShortReplyBytes is for offers and custody.
	maxShortReplyBytes = 1 << 10
)

// A request has one layout for every kind. Fields that its kind does not use are zero.
type request struct {
	kind   uint8
	height uint64
	hash   ledger.Hash
	number uint64
}

// Code implements codec.Value.
func (r *request) Code(c *codec.Codec) {
	c.U8(&r.kind)
	c.U64(&r.height)
	r.hash.Code(c)
	c.U64(&r.number)
}

// maxReplyBytes is the most that an honest peer sends in answer.
func (r *request) maxReplyBytes() int {
	switch r.kind {
	case kindRun:
		return maxRunBytes
	case kindAudit:
		return maxShortReplyBytes + maxRunBytes
	case kindOffers:
		return maxShortReplyBytes
	case kindPiece:
		return accounts.PieceBytes
	case kindHashes:
		return maxTileBytes
	case kindLink, kindMandate, kindSwitch:
		return maxHeadBytes
	}
	return maxHeadsBytes + 2*maxHeadBytes
}

type signedList []ledger.Signed

// Code implements codec.Value.
func (l *signedList) Code(c *codec.Codec) { codec.List(c, (*[]ledger.Signed)(l), maxHeads) }

type headList []ledger.Head

// Code implements codec.Value.
func (l *headList) Code(c *codec.Codec) { codec.List(c, (*[]ledger.Head)(l), maxHeads) }

type linkList []finality.Link

// Code implements codec.Value.
func (l *linkList) Code(c *codec.Codec) { codec.List(c, (*[]finality.Link)(l), maxHeads) }

// An offer is a peer's word that it can serve a snapshot.
type offer struct {
	height uint64
	pieces uint32
}

// Code implements codec.Value.
func (o *offer) Code(c *codec.Codec) {
	c.U64(&o.height)
	c.U32(&o.pieces)
}

type offerList []offer

// Code implements codec.Value.
func (l *offerList) Code(c *codec.Codec) { codec.List(c, (*[]offer)(l), maxOffers) }
