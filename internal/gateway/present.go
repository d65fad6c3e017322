package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

const (
	// pollEvery is the least time between two questions. Each costs every signer a signature, however many clients share it.
	pollEvery = 200 * time.Millisecond
	// presentBytes is about the most that a request holds, for each signer, while it waits and is answered.
	presentBytes = 512
)

// polls gathers clients' nonces, so that one question to the signers serves them all.
type polls struct {
	mu     sync.Mutex
	open   *poll     // whose question has yet to be put, or nil
	nextAt time.Time // the soonest for the question after it
}

type poll struct {
	leaves []ledger.Hash
	done   chan struct{}

	// These are set before done is closed. The tip is nil if no quorum answered in time.
	root         ledger.Hash
	paths        [][]ledger.Hash
	tip          *ledger.Tip
	attestations []ledger.Attestation
}

type presentInput struct {
	SeenParam
	KnownSignersParam
	Nonce string `query:"nonce" required:"true" doc:"32 random bytes in hex, which you have never used before."`
}

func (req *request) proveThePresent(in *presentInput) (reply api.Present, _ error) {
	var nonce ledger.Hash
	if err := nonce.UnmarshalText([]byte(in.Nonce)); err != nil {
		return reply, malformed("the nonce: %v", err)
	}
	if req.now().view.Halted {
		return reply, errHalted
	}
	if req.standing().Lapsed && !req.takesBlocksLate() {
		return reply, errNoQuorum
	}
	if err := req.hold(presentBytes * len(req.chain.Tip().Signers.Signers)); err != nil {
		return reply, err
	}
	p, position := req.joinPoll(nonce)
	if !req.sleep(p.done, pollEvery+longestCatchUp) || p.tip == nil {
		return reply, errNoQuorum
	}
	s, err := req.reach(token{height: p.tip.Height})
	if err != nil {
		return reply, err
	}
	// A later block would do as well, but it may be of other signers.
	header, err := req.prover(s, in.KnownSigners).Header(p.tip.Height)
	if err != nil {
		return reply, err
	}
	proof := &ledger.PresentProof{
		Root: p.root, Position: uint32(position), Count: uint32(len(p.leaves)), Path: p.paths[position], Attestations: p.attestations, Header: *header,
	}
	return api.Present{Height: p.tip.Height, TimeMs: p.tip.TimeMillis, Proof: raw(proof)}, nil
}

var errNoQuorum = api.NewProblem(api.CodeBehind, "too few signers vouch for this gateway's newest block; try again, or ask another")

func (g *Gateway) joinPoll(nonce ledger.Hash) (_ *poll, position int) {
	g.polls.mu.Lock()
	defer g.polls.mu.Unlock()
	if g.polls.open == nil {
		g.polls.open = &poll{done: make(chan struct{})}
		time.AfterFunc(time.Until(g.polls.nextAt), g.takePoll)
	}
	p := g.polls.open
	p.leaves = append(p.leaves, ledger.LeafHash(nonce[:]))
	return p, len(p.leaves) - 1
}

func (g *Gateway) takePoll() {
	g.polls.mu.Lock()
	p := g.polls.open
	g.polls.open, g.polls.nextAt = nil, time.Now().Add(pollEvery)
	g.polls.mu.Unlock()

	defer close(p.done)
	ctx, cancel := context.WithTimeout(context.Background(), longestCatchUp)
	defer cancel()
	p.root, p.paths = ledger.MerklePaths(p.leaves)
	p.tip, p.attestations, _ = g.node.Attest(ctx, [16]byte(p.root[:])) // its only error is the timeout
}
