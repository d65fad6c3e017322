package client

import (
	"cmp"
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
	partial *flight // the last, if it was partial and no call has judged it yet
}

// A flight is one survey that is being taken.
type flight struct {
	question request
	limit    time.Duration // for each gateway's answer
	// isEarly says that it began beside a call's first request, and so before anything was known of the link's speed.
	isEarly bool

	done chan struct{}
	// These are set before done is closed.
	answers []surveyAnswer
	endedAt time.Time
	err     error
}

// isPartial is true of an early flight that some gateway did not answer. It counts only once a reply shows that its limit was enough.
func (f *flight) isPartial() bool { return f.isEarly && !isWhole(f.answers) }

func isWhole(answers []surveyAnswer) bool {
	return !slices.ContainsFunc(answers, func(a surveyAnswer) bool { return a.proof == nil })
}

// newestBlock is a survey's question, unless a wallet needs its account. A change of signers is true however old a gateway's state is.
var newestBlock = request{path: "/v1/settings?proof=true", tokenless: true}.allowingStale().withKnownSigners()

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

// isOverdue reports whether every proof must wait for a survey.
func (s *survey) isOverdue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.client.config.Gateways) > 1 && s.lateness() >= shortSurveyInterval
}

// begin starts a survey beside a request, if its reply would have to wait for one. It returns nil if it has not.
func (s *survey) begin(ctx context.Context, r request) *flight {
	if !s.isOverdue() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running != nil || s.partial != nil && time.Since(s.partial.endedAt) < shortSurveyInterval {
		return nil
	}
	if !r.servesSurvey || r.account == nil {
		r = newestBlock
	}
	return s.start(ctx, &flight{question: r, limit: s.limitAfter(0), isEarly: true})
}

// limitAfter takes the time of one request. A new connection takes three round trips. A gateway that needs longer than that,
// and than a second, is left out.
func (s *survey) limitAfter(took time.Duration) time.Duration {
	return min(max(3*took, s.client.config.Patience/4), s.client.config.Patience)
}

// answersOf waits for the survey that a flight begins. It returns the flight's answers that have the newest block, nearest first.
func (s *survey) answersOf(ctx context.Context, f *flight) ([]surveyAnswer, error) {
	if err := f.wait(ctx); err != nil {
		return nil, err
	}
	answers := slices.DeleteFunc(slices.Clone(f.answers), func(a surveyAnswer) bool { return !a.isVouched() })
	if len(answers) == 0 {
		return nil, nil
	}
	slices.SortStableFunc(answers, func(a, b surveyAnswer) int { return cmp.Compare(a.took, b.took) })
	if err := s.await(ctx, answers[0].stamp.askedAt, answers[0].took); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(answers, func(a surveyAnswer) bool { return a.proof.Header.Height != s.newest() }), nil
}

func (f *flight) wait(ctx context.Context) error {
	select {
	case <-f.done:
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// await takes a survey if one is due. It is told of the request that has just been answered, to allow for a slow link.
func (s *survey) await(ctx context.Context, askedAt time.Time, took time.Duration) error {
	for {
		f := s.join(ctx, askedAt, s.limitAfter(took))
		if f == nil {
			return nil
		} else if err := f.wait(ctx); err != nil || !f.isPartial() {
			return err
		}
	}
}

// join returns the survey that a call must wait for, if any.
func (s *survey) join(ctx context.Context, askedAt time.Time, limit time.Duration) *flight {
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
	f := &flight{question: newestBlock, limit: limit}
	if p := s.partial; p != nil && limit <= p.limit && !askedAt.After(p.endedAt) {
		f.answers = p.answers // the link was up, and quick enough, while those were gathered
	}
	return s.start(ctx, f)
}

// start is called with s.mu held. A survey outlives the call that began it. Otherwise a liar could answer just before each call's
// deadline, and no honest gateway would ever have the time to.
func (s *survey) start(ctx context.Context, f *flight) *flight {
	s.running, s.partial, f.done = f, nil, make(chan struct{})
	go func() {
		defer close(f.done)
		height, err := s.take(context.WithoutCancel(ctx), f)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.running, s.height, f.err, f.endedAt = nil, max(s.height, height), err, time.Now()
		switch {
		case err != nil:
		case f.isPartial():
			s.partial = f
		case isWhole(f.answers):
			s.due = f.endedAt.Add(surveyInterval)
		default:
			s.due = f.endedAt.Add(shortSurveyInterval)
		}
	}()
	return f
}

// take gathers a flight's answers, unless it has them, and returns the highest block that they prove.
func (s *survey) take(ctx context.Context, f *flight) (height uint64, err error) {
	for again := f.answers == nil; again; {
		known := uint64(len(s.client.verifier.Lineage()))
		f.answers = s.gather(ctx, f)
		if again, err = s.catchUp(ctx, f.answers, known); err != nil {
			return 0, err
		}
	}
	if f.isPartial() {
		return 0, nil
	}
	return s.highest(f.answers)
}

// A surveyAnswer is what one gateway has said in time, unchecked. Either part may be missing.
type surveyAnswer struct {
	// proof is of its newest block. It has every change of signers that the client lacks, so it can be of any length.
	proof *ledger.HeaderProof
	// next is only the first of those changes, so an honest gateway can always give it in time.
	next ledger.Lineage

	err error // of the question
	// These come with proof.
	reply any
	stamp stamp
	took  time.Duration
}

func (a surveyAnswer) isVouched() bool { return a.proof != nil && a.stamp.stale == nil }

// gather returns an answer for each gateway. It has the client prefer the nearest as soon as that is known.
func (s *survey) gather(ctx context.Context, f *flight) []surveyAnswer {
	c, count := s.client, len(s.client.config.Gateways)
	answers, arrivals, before := make([]surveyAnswer, count), make(chan int, count), c.preferred.Load()
	for i, gateway := range c.config.Gateways {
		go func() {
			answers[i] = s.ask(ctx, gateway, f.question, f.limit)
			c.choice.NoteDistance(i, answers[i].distance())
			arrivals <- i
		}()
	}
	nearest := -1
	choose := sync.OnceFunc(func() {
		c.preferNearer(before, nearest)
		if reply, isAccount := answers[nearest].reply.(*api.Account); isAccount && len(f.question.nearest) < cap(f.question.nearest) {
			f.question.nearest <- reply
		}
	})
	var leewayOver <-chan time.Time
	for left := count; left > 0; {
		select {
		case <-leewayOver:
			choose()
		case i := <-arrivals:
			switch left--; {
			case !answers[i].isVouched():
			case uint64(i) == before%uint64(count):
				nearest = i
				choose()
			case nearest < 0:
				nearest, leewayOver = i, time.After(leeway(answers[i].took))
			}
		}
	}
	if first := c.placeOf(before); nearest >= 0 {
		choose()
	} else if c.choice.IsLost(first) {
		c.preferNearer(before, c.choice.After(first))
	}
	return answers
}

// ask takes one request of a gateway whose proof comes promptly. Any other is asked for the next change of signers too.
// That may outlast the limit only if the proof has begun to come, so a gateway that hangs costs no more for it.
func (s *survey) ask(whole context.Context, gateway string, question request, limit time.Duration) (a surveyAnswer) {
	ctx, stop := context.WithCancel(whole)
	defer stop()
	get := func(r request, reply any) (stamp, error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return s.client.exchange(ctx, gateway, r, reply)
	}
	var next api.Lineage
	gotNext := make(chan struct{})
	getNext := func() {
		defer close(gotNext)
		_, _ = get(lineagePage.with("limit", "1"), &next) // one that fails stays empty
	}
	overdue := time.AfterFunc(limit/4, getNext)

	if a.reply = new(api.Settings); question.account != nil {
		a.reply = new(api.Account)
	}
	var err error
	a.stamp, err = get(question, a.reply)
	a.stamp.gateway, a.took, a.err = gateway, time.Since(a.stamp.askedAt), err
	isTooLong := errors.Is(err, errTooLarge) || errors.Is(err, errSlowReply)
	if !isTooLong {
		stop()
	}
	if !overdue.Stop() {
		<-gotNext
	} else if isTooLong {
		getNext()
	}
	if a.proof = headerProofIn(a.reply); a.proof == nil && question.account != nil && !isTooLong && !errors.Is(err, context.DeadlineExceeded) {
		return s.ask(whole, gateway, newestBlock, limit) // it may not know the account
	}
	if switches, err := fromHex(next.Switches, ledger.ParseLineage); err == nil {
		a.next = switches
	}
	return a
}

// headerProofIn returns nil for a reply that has no proof.
func headerProofIn(reply any) (proof *ledger.HeaderProof) {
	switch reply := reply.(type) {
	case *api.Settings:
		proof, _ = fromHex(reply.Proof, ledger.ParseHeaderProof)
	case *api.Account:
		if p, err := fromHex(reply.Proof, ledger.ParseBalanceProof); err == nil {
			proof = &ledger.HeaderProof{Header: p.Header, Certificate: p.Certificate, Switches: p.Switches}
		}
	}
	return proof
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
	answers = slices.DeleteFunc(slices.Clone(answers), func(a surveyAnswer) bool { return a.proof == nil })
	slices.SortStableFunc(answers, func(a, b surveyAnswer) int { return cmp.Compare(b.proof.Header.Height, a.proof.Header.Height) })
	for _, a := range answers { // from the top, since each takes a pairing
		if err := s.client.verifier.Header(a.proof); err == nil {
			return a.proof.Header.Height, nil
		} else if mustStop(err) {
			return 0, err
		}
	}
	return 0, nil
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
