package node

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A gateway that cannot reach the signers has another gateway ask them. That one may lie, so the question has a nonce, and
// each signer signs it with its answer. The other gateway can then leave answers out, but can neither change one nor pass an
// old one off as new.
const (
	// askAroundLimit is how long a gateway waits for the signers whom it asks for another.
	askAroundLimit  = 600 * time.Millisecond
	maxHearsayBytes = ledger.MaxSigners * 256
	reachReportTag  = "quillway/reach/v1"
	questionBytes   = 1 + len(nonce{})
)

var errAskedTooOften = errors.New("this gateway is asking the signers for you, or for another stranger; try again")

type nonce [32]byte

// A signedReport is a signer's answer to a question that came through a gateway.
type signedReport struct {
	signer ledger.Key
	reachReport
	signature ledger.Signature
}

// Code implements codec.Value.
func (r *signedReport) Code(c *codec.Codec) {
	c.Fixed(r.signer[:])
	r.reachReport.Code(c)
	c.Fixed(r.signature[:])
}

func (r *signedReport) message(chainID ledger.Hash, asked nonce) []byte {
	return codec.Append(slices.Concat([]byte(reachReportTag), chainID[:], asked[:]), &r.reachReport)
}

// hearsay is the answers that one gateway has gathered for another.
type hearsay []signedReport

// Code implements codec.Value.
func (h *hearsay) Code(c *codec.Codec) { codec.List(c, (*[]signedReport)(h), ledger.MaxSigners) }

func (n *Node) signReport(to ledger.Key, asked nonce) *signedReport {
	r := &signedReport{signer: n.self, reachReport: *n.reportReach(to)}
	r.signature = ledger.Sign(n.config.Key, r.message(n.config.Genesis.ChainID(), asked))
	return r
}

// askAround puts another gateway's question to the signers, and returns once a quorum has sworn to this one's height. Over 30% of
// the weight has then said so honestly, whatever the liars tell the other gateway. Each gateway that this one knows
// gets one round at a time, at the pace of its own, and so do all strangers together.
func (n *Node) askAround(ctx context.Context, from ledger.Key, asked nonce) (hearsay, error) {
	if !n.helps(from) {
		return nil, errors.New("this node does not ask the signers for you")
	}
	if !n.knows(from) {
		from = ledger.Key{}
	}
	if _, busy := n.askingFor.LoadOrStore(from, true); busy {
		return nil, errAskedTooOften
	}
	tip := n.chain.Tip()
	signers := tip.Signers
	free := time.Now().Add(roundGap(signers) / 2)
	defer func() { time.AfterFunc(time.Until(free), func() { n.askingFor.Delete(from) }) }()

	ctx, quorate := context.WithTimeout(ctx, askAroundLimit)
	defer quorate()
	var mu sync.Mutex
	var heard hearsay
	var weight uint64
	var calls sync.WaitGroup
	for _, signer := range signers.Signers {
		calls.Go(func() {
			var r signedReport
			reply, err := n.network.Call(ctx, signer.Key, append([]byte{callSignedReach}, asked[:]...), maxReportBytes)
			if err != nil || codec.Decode(reply, &r) != nil || r.signer != signer.Key {
				return
			}
			counts := r.height >= tip.Height && !r.catchingUp && signer.Key.Verify(r.message(tip.Genesis.ChainID(), asked), r.signature)
			mu.Lock()
			defer mu.Unlock()
			if heard = append(heard, r); counts {
				weight += signer.Weight
			}
			if signers.IsQuorum(weight) {
				quorate()
			}
		})
	}
	calls.Wait()
	return heard, nil
}

// A relayed is what signers have said through one gateway, with their signatures checked.
type relayed struct {
	through ledger.Key
	reports []probed
}

// askThrough has another gateway ask the signers.
func (n *Node) askThrough(ctx context.Context, s *survey, gateway ledger.Key) {
	askedAt := time.Now()
	s.relaying[gateway], s.relayedAt[gateway] = true, askedAt
	go func() {
		var asked nonce
		rand.Read(asked[:])
		limited, cancel := context.WithTimeout(ctx, probeLimit)
		defer cancel()
		outcome, heard := relayed{through: gateway}, hearsay{}
		reply, err := n.network.Call(limited, gateway, append([]byte{callAskAround}, asked[:]...), maxHearsayBytes)
		if err != nil || codec.Decode(reply, &heard) != nil {
			heard = nil
		}
		signers, chainID := n.chain.Tip().Signers, n.config.Genesis.ChainID()
		for _, r := range heard[:min(len(heard), len(signers.Signers))] {
			if _, signer := signers.Index(r.signer); signer && r.signer.Verify(r.message(chainID, asked), r.signature) {
				outcome.reports = append(outcome.reports, probed{reachReport: r.reachReport, peer: r.signer, askedAt: askedAt, at: time.Now()})
			}
		}
		select {
		case s.hearsay <- outcome:
		case <-ctx.Done():
		}
	}()
}
