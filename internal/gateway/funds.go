package gateway

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A wallet may spend money that is on its way to it, perhaps through another gateway. To be refused would cost it a pause of
// many quick blocks. So if it has asked to wait, its request is held for as long as a payment should take, and the transfer
// is offered again whenever its sender's balance has risen. Meanwhile it takes no room in the outbox, and costs what any wait does.

// longestFundsWait is a client's pause. Where that has under two blocks, a hold would only put off the refusals that are deserved.
const longestFundsWait = time.Second

func fundsWait(tip *ledger.Tip) time.Duration { return min(tenure.WaitLimit(tip), longestFundsWait) }

func (l *lookup) lacksFunds() bool {
	return l.refusal != nil && (l.refusal.Code == api.CodeInsufficientFunds || l.refusal.Code == api.CodeBelowReserve)
}

// awaitFunds goes on to wait once no transfer lacks funds, or they are no longer worth waiting for.
func (s *submission) awaitFunds(lookups []*lookup) front.Result {
	now := s.now()
	if s.goal.status == "" || 2*now.tip.BlockInterval() > longestFundsWait || !slices.ContainsFunc(lookups, (*lookup).lacksFunds) {
		return s.wait(lookups)
	}
	deadline := s.raw.Began.Add(min(s.fundsWait(now.tip), s.goal.deadline.Sub(s.raw.Began)))
	if now.cutOff || now.view.Halted || s.hasStopped() || s.raw.CutShort() || !time.Now().Before(deadline) {
		return s.wait(lookups)
	}
	s.offerAgain(lookups, s.hasMoreFunds)
	if !slices.ContainsFunc(lookups, (*lookup).lacksFunds) {
		return s.wait(lookups)
	}
	return front.Result{Pending: front.Pending{
		Resume: func() front.Result { return s.awaitFunds(lookups) },
		Class:  front.Background, Event: now.forPatient, Deadline: deadline, KeptBytes: keptBytesOf(lookups),
	}}
}

// hasMoreFunds reports whether a transfer lacked funds, and its sender has more than at the last look. Only then is its signature checked again.
func (req *request) hasMoreFunds(l *lookup) bool {
	if !l.lacksFunds() {
		return false
	}
	account, _ := req.chain.Account(l.transfer.From())
	more := account.Balance > l.balance
	l.balance = account.Balance
	return more
}
