package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A survey is repeated after the first of these, or after the second if some gateway did not answer it.
const (
	surveyInterval      = 10 * time.Minute
	shortSurveyInterval = time.Minute
)

// A survey asks every gateway for its newest block, before the client believes its first proof and now and then after that.
// So one honest gateway is enough to show the client that a liar's block is old, or that the keys which signed it have retired.
type survey struct {
	client  *Client
	running chan struct{} // held by the call that is asking
	// waited is how long the calls that ended during this survey have given the gateways. It counts, or a gateway
	// that hangs would fail every call with a short deadline. The holder of running guards it.
	waited time.Duration

	mu     sync.Mutex
	due    time.Time
	height uint64
}

// newest returns the highest block that a survey has found.
func (s *survey) newest() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.height
}

// lateness is negative until a survey is due. It goes by the wall clock too, since the monotonic one stands still while a phone sleeps.
func (s *survey) lateness() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(time.Since(s.due), time.Since(s.due.Round(0)))
}

// await takes a survey if one is due. It is told how long a request has just taken, to allow for a slow link.
func (s *survey) await(ctx context.Context, took time.Duration) error {
	if len(s.client.config.Gateways) == 1 || s.lateness() < 0 {
		return nil
	}
	select {
	case s.running <- struct{}{}:
	default:
		if s.lateness() < shortSurveyInterval { // so a busy client's calls do not all wait
			return nil
		}
		select {
		case s.running <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer func() { <-s.running }()
	if s.lateness() < 0 {
		return nil
	}
	// A new connection takes three round trips. A gateway that needs longer than that, and than a second, is left out.
	patience := s.client.config.Patience
	return s.take(ctx, min(max(3*took, patience/4), patience))
}

func (s *survey) take(ctx context.Context, limit time.Duration) error {
	began := time.Now()
	proofs := s.gather(ctx, limit-s.waited)
	height, err := s.learn(proofs)
	interval := surveyInterval
	if len(proofs) < len(s.client.config.Gateways) {
		interval, err = shortSurveyInterval, cmp.Or(err, ctx.Err())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.height, s.waited = max(s.height, height), s.waited+time.Since(began)
	if err == nil {
		s.due, s.waited = time.Now().Add(interval), 0
	}
	return err
}

// gather returns, unchecked, the proofs of the gateways that answer in time.
func (s *survey) gather(ctx context.Context, limit time.Duration) []*ledger.HeaderProof {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	c := s.client
	// A change of signers is true however old the gateway's state is.
	r := c.proving(request{path: "/v1/settings?proof=true", tokenless: true}.allowingStale())
	proofs := make([]*ledger.HeaderProof, len(c.config.Gateways))
	for i, reply := range askAll[api.Settings](ctx, c, r) {
		if proof, err := fromHex(reply.Proof, ledger.ParseHeaderProof); err == nil {
			proofs[i] = proof
		}
	}
	return slices.DeleteFunc(proofs, func(proof *ledger.HeaderProof) bool { return proof == nil })
}

// learn checks the proofs, and returns the highest block among them. The newest signers go first, so that a block from
// retired keys is refused, and not believed and then contradicted.
func (s *survey) learn(proofs []*ledger.HeaderProof) (height uint64, _ error) {
	slices.SortFunc(proofs, func(a, b *ledger.HeaderProof) int {
		return cmp.Or(cmp.Compare(generationAfter(b.Switches), generationAfter(a.Switches)), cmp.Compare(b.Header.Height, a.Header.Height))
	})
	for _, proof := range proofs {
		if proof.Header.Height <= height && len(proof.Switches) == 0 {
			continue // it could add nothing
		}
		if err := s.client.verifier.Header(proof); err == nil {
			height = max(height, proof.Header.Height)
		} else if mustStop(err) {
			return 0, err
		}
	}
	return height, nil
}

// generationAfter returns the number of the signer set that some unchecked switch blocks claim to lead to, or 0 if there are none.
func generationAfter(switches ledger.Lineage) uint64 {
	if len(switches) == 0 {
		return 0
	}
	if last := switches[len(switches)-1].Switch; last != nil && last.Signers != nil {
		return last.Signers.Generation
	}
	return 0
}

// askAll asks every gateway at once, and returns their replies unchecked. That of a gateway which fails is empty.
func askAll[T any](ctx context.Context, c *Client, r request) []T {
	replies := make([]T, len(c.config.Gateways))
	var asking sync.WaitGroup
	for i, gateway := range c.config.Gateways {
		asking.Go(func() { _, _ = c.exchange(ctx, gateway, r, &replies[i]) })
	}
	asking.Wait()
	return replies
}
