package peer

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// complainAfter is how long a member must be out of reach before the log says so.
	complainAfter = 30 * time.Second
	// absenceReview is the least time between two such lines, however many members are lost.
	absenceReview = 15 * time.Second
	absentNamed   = 3
)

// WhyAbsent returns the error of the last attempt to dial a member that has no link, or nil.
func (m *Mesh) WhyAbsent(key ledger.Key) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if member := m.members[key]; member != nil && !m.links[key].alive() {
		if why := member.failure.Load(); why != nil {
			return *why
		}
	}
	return nil
}

// keepReportingAbsence logs the members that are out of reach together, since they are lost by the region.
func (m *Mesh) keepReportingAbsence() {
	var reported absence
	for wait.For(m.ctx, absenceReview) {
		absent := absence{}
		m.mu.RLock()
		for key, member := range m.members {
			if why := member.absent.Load(); why != nil {
				absent[key] = fmt.Sprintf("%s at %s: %v", key.Short(), member.Address, *why)
			}
		}
		m.mu.RUnlock()
		absent.report(m.log, reported)
		reported = absent
	}
}

// An absence gives the reason for each member that has long been out of reach.
type absence map[ledger.Key]string

// report logs at most one line, and none while nothing has got worse.
func (now absence) report(log *slog.Logger, before absence) {
	news := maps.Clone(now)
	maps.DeleteFunc(news, func(key ledger.Key, _ string) bool { return before[key] != "" })
	if len(news) > 0 {
		named := slices.Sorted(maps.Values(news))[:min(len(news), absentNamed)]
		log.Warn("cannot reach some peers, and will keep trying; `quillway doctor` lists them", "count", len(now), "among_them", strings.Join(named, "; "))
	} else if len(now) == 0 && len(before) > 0 {
		log.Info("every peer is within reach again")
	}
}
