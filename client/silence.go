package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

// silentFor is how long a gateway that has left a request unanswered is passed over in the checks of receivers.
const silentFor = 30 * time.Second

var errLatelySilent = errors.New("it has lately left a request unanswered")

// silences has, by gateway, when it last hung. Every gateway is asked about a new account, so a payout to new accounts
// would otherwise wait for a hung one again and again.
type silences struct{ at sync.Map }

// note takes the end of a request. A deadline that came at once says nothing of the gateway.
func (s *silences) note(gateway string, err error, waitedLong bool) {
	if err == nil {
		s.at.Delete(gateway)
	} else if waitedLong && errors.Is(err, context.DeadlineExceeded) {
		s.at.Store(gateway, time.Now())
	}
}

func (s *silences) has(gateway string) bool {
	stored, _ := s.at.Load(gateway)
	at, ok := stored.(time.Time)
	return ok && time.Since(at) < silentFor
}
