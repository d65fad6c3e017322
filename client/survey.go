package client

import (
	"context"
	"errors"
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
	client *Client

	mu      sync.Mutex
	running *flight // or nil
	due     time.Time
	height  uint64
}

// A flight is one survey that is being taken.
type flight struct {
	done chan struct{}
	err  error // set before done is closed
}

// newest returns the highest block that a survey has found.
func (s *survey) newest() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.height
}

// raise notes a block that has been proven in another way.
func (s *survey) raise(height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.height = max(s.height, height)
}

// lateness is negative until a survey is due. It goes by the wall clock too, since the monotonic one stands still while a phone sleeps.
// The caller holds s.mu.
func (s *survey) lateness() time.Duration {
	return max(time.Since(s.due), time.Since(s.due.Round(0)))
}

// await takes a survey if one is due. It is told how long a request has just taken, to allow for a slow link.
func (s *survey) await(ctx context.Context, took time.Duration) error {
	a := s.join(ctx, took)
	if a == nil {
		return nil
	}
	select {
	case <-a.done:
		return a.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// join returns the survey that a call must wait for, if any. A survey outlives the call that began it. Otherwise a liar could
// answer just before each call's deadline, and no honest gateway would ever have the time to.
func (s *survey) join(ctx context.Context, took time.Duration) *flight {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case len(s.client.config.Gateways) == 1 || s.lateness() < 0:
		return nil
	case s.running != nil && s.lateness() < shortSurveyInterval: // so a busy client's calls do not all wait
		return nil
	case s.running != nil:
		return s.running
	}
	a, patience := &flight{done: make(chan struct{})}, s.client.config.Patience
	s.running = a
	go func() {
		defer close(a.done)
		// A new connection takes three round trips. A gateway that needs longer than that, and than a second, is left out.
		height, interval, err := s.take(context.WithoutCancel(ctx), min(max(3*took, patience/4), patience))
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.running, s.height, a.err = nil, max(s.height, height), err; err == nil {
			s.due = time.Now().Add(interval)
		}
	}()
	return a
}

// take returns the highest block that is proven, and how soon to ask again.
func (s *survey) take(ctx context.Context, limit time.Duration) (height uint64, interval time.Duration, err error) {
	var answers []surveyAnswer
	for again := true; again; {
		known := uint64(len(s.client.verifier.Lineage()))
		answers = s.gather(ctx, limit)
		if again, err = s.catchUp(ctx, answers, known); err != nil {
			return 0, 0, err
		}
	}
	height, err = s.highest(answers)
	if slices.ContainsFunc(answers, func(a surveyAnswer) bool { return a.proof == nil }) {
		return height, shortSurveyInterval, err
	}
	return height, surveyInterval, err
}

// A surveyAnswer is what one gateway has said in time, unchecked. Either part may be missing.
type surveyAnswer struct {
	// proof is of its newest block. It has every change of signers that the client lacks, so it can be of any length.
	proof *ledger.HeaderProof
	// next is only the first of those changes, so an honest gateway can always give it in time.
	next ledger.Lineage
}

// gather returns an answer for each gateway.
func (s *survey) gather(ctx context.Context, limit time.Duration) []surveyAnswer {
	answers := make([]surveyAnswer, len(s.client.config.Gateways))
	var asking sync.WaitGroup
	for i, gateway := range s.client.config.Gateways {
		asking.Go(func() { answers[i] = s.ask(ctx, gateway, limit) })
	}
	asking.Wait()
	return answers
}

// ask takes one request of a gateway whose proof comes promptly. Any other is asked for the next change of signers too.
// That may outlast the limit only if the proof has begun to come, so a gateway that hangs costs no more for it.
func (s *survey) ask(ctx context.Context, gateway string, limit time.Duration) (a surveyAnswer) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	get := func(r request, reply any) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		_, err := s.client.exchange(ctx, gateway, r, reply)
		return err
	}
	var next api.Lineage
	gotNext := make(chan struct{})
	getNext := func() {
		defer close(gotNext)
		_ = get(lineagePage.with("limit", "1"), &next) // one that fails stays empty
	}
	overdue := time.AfterFunc(limit/4, getNext)

	// A change of signers is true however old the gateway's state is.
	var newest api.Settings
	err := get(s.client.proving(request{path: "/v1/settings?proof=true", tokenless: true}.allowingStale()), &newest)
	isTooLong := errors.Is(err, errTooLarge) || errors.Is(err, errSlowReply)
	if !isTooLong {
		stop()
	}
	if !overdue.Stop() {
		<-gotNext
	} else if isTooLong {
		getNext()
	}
	if proof, err := fromHex(newest.Proof, ledger.ParseHeaderProof); err == nil {
		a.proof = proof
	}
	if switches, err := fromHex(next.Switches, ledger.ParseLineage); err == nil {
		a.next = switches
	}
	return a
}

// catchUp learns the changes of signers that the answers show, after those that were known. A gateway that has shown one, and has
// not proven its newest block, may have had too many to tell. So catchUp fetches the rest, and reports that all must be asked again.
// Only a change that is true and new earns a gateway more time, so a liar cannot keep the client waiting.
func (s *survey) catchUp(ctx context.Context, answers []surveyAnswer, known uint64) (again bool, _ error) {
	c := s.client
	for _, a := range answers {
		if a.proof != nil {
			_ = c.verifier.Learn(a.proof.Switches) // the verifier keeps a conflict
		}
	}
	shown := uint64(len(c.verifier.Lineage()))
	var fetching sync.WaitGroup
	for i, a := range answers {
		if a.proof != nil || c.verifier.Learn(a.next) != nil || generationAfter(a.next) <= known {
			continue
		}
		if again = true; generationAfter(a.next) > shown {
			fetching.Go(func() { _ = c.fetchLineage(ctx, c.config.Gateways[i]) }) // the next round goes on from where it fails
		}
	}
	fetching.Wait()
	return again, c.verifier.Err()
}

// highest checks the blocks that the answers prove, and returns the highest. The client must have caught up with their changes
// of signers, so that a block from retired keys is refused, and not believed and then contradicted.
func (s *survey) highest(answers []surveyAnswer) (height uint64, _ error) {
	for _, a := range answers {
		if a.proof == nil || a.proof.Header.Height <= height {
			continue
		}
		if err := s.client.verifier.Header(a.proof); err == nil {
			height = a.proof.Header.Height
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
