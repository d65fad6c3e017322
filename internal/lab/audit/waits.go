package audit

import (
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
)

// A question is one transfer at one gateway of one history.
type question struct {
	history, id string
	via         int
}

// A fruitlessWait is a wait by id that ran to its end and heard not_found.
type fruitlessWait struct {
	from          source
	sentUs, endUs int64
}

// hearOfWait keeps what checkWaits needs of a try.
func (t *testimony) hearOfWait(from source, r *history.Record, try history.Try) {
	endUs := try.SentUs + 1000*r.WaitMs
	fruitless := r.WaitMs > 0 && try.Code == api.CodeNotFound && try.AtUs >= endUs
	if !fruitless && try.Status != api.Rejected {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	q := question{from.name, r.ID, try.Via}
	if fruitless {
		t.fruitless[q] = append(t.fruitless[q], fruitlessWait{from, try.SentUs, endUs})
	} else {
		t.rejectedAtUs[q] = append(t.rejectedAtUs[q], try.AtUs)
	}
}

// checkWaits finds long polls that timed out although, while they were open, the same gateway told
// somebody else that the transfer was rejected.
func (a *auditor) checkWaits() {
	for q, times := range a.said.rejectedAtUs {
		for _, w := range a.said.fruitless[q] {
			for _, atUs := range times {
				a.require(CheckRejected, atUs < w.sentUs || atUs > w.endUs,
					"%v: a wait for transfer %s ended in not_found, though its gateway had called it rejected meanwhile", w.from, q.id)
			}
		}
	}
}
