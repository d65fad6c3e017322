package service

import (
	"cmp"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyport/quillway/internal/sys/spool"
)

// openLog gives the role a log whose reader can neither hold it up by stalling, nor end it by going away.
func (s *service) openLog() {
	s.spool = spool.New(cmp.Or(s.env.Log, io.Writer(os.Stderr)), func(dropped uint64) {
		s.log.Warn("the reader of this log did not keep up, so lines were dropped", "lines", dropped)
	})
	s.log = s.config.logger(s.spool)
	if s.env.Log == nil {
		slog.SetDefault(s.log)         // for libraries, which would write to standard error themselves
		signal.Ignore(syscall.SIGPIPE) // with which Go ends a process whose standard error has no reader
	}
	s.metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "quillway_log_dropped_lines_total", Help: "Lines of the log that its reader did not take.",
	}, func() float64 {
		lines, _ := s.spool.Dropped()
		return float64(lines)
	}))
}
