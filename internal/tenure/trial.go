package tenure

import (
	"os"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// Rules on trial, chosen by QUILLWAY_TRIAL.
var (
	skipLastHandOff = onTrial("skip-hand-off")
	skipSuspect     = onTrial("skip-suspect")
	graceForWinner  = onTrial("grace")
	quietElection   = onTrial("quiet")
	forgetFailures  = onTrial("forget")
)

func onTrial(rule string) bool { return strings.Contains(os.Getenv("QUILLWAY_TRIAL"), rule) }

// noteSuspect remembers the last producer that had its chance, as its turn ends.
func (m *Machine) noteSuspect(next ledger.Turn) {
	turn, w := m.mandate.Turn, &m.watch
	if w.fault == ledger.CausePassedOver {
		return
	}
	if turn.Attempt > 0 {
		m.lastHandOff, m.lastHandOffBase = m.mandate.Producer().Key, turn.Base
	}
	if w.firstBlock > 0 || m.now.Sub(w.enteredAt) > m.timing.Slack || turn.Attempt > 0 && next.Base == turn.Base {
		m.suspect = m.mandate.Producer().Key
	}
}

func (m *Machine) repeats() bool {
	key := m.mandate.Producer().Key
	return m.mandate.Turn.Attempt > 0 &&
		(skipLastHandOff && key == m.lastHandOff && m.lastHandOffBase != m.mandate.Turn.Base || skipSuspect && key == m.suspect)
}
