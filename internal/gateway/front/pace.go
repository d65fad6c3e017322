package front

import (
	"errors"
	"os"
	"time"
)

// A client has writeTimeout to take more, however slow its link. That time is its connection's and not one reply's, since a
// reply may wait behind others for longer, in a window or in the network.

func (s *socket) noteTaken() { s.takenAt.Store(new(time.Now())) }

// timeToTakeMore is what is left of writeTimeout.
func (s *socket) timeToTakeMore() time.Duration {
	if at := s.takenAt.Load(); at != nil {
		return writeTimeout - time.Since(*at)
	}
	return 0
}

// askKernel notes whether the client has acknowledged more. The kernel makes room for a write only after tens of kilobytes.
func (s *socket) askKernel() (unsentBytes uint32) {
	p, ok := s.progress()
	if ok && s.acknowledged.Swap(p.AcknowledgedBytes) < p.AcknowledgedBytes {
		s.noteTaken()
	}
	return p.UnsentBytes
}

// isStillSending reports whether the kernel has bytes left for a client that is taking them.
func (s *socket) isStillSending() bool { return s.askKernel() > 0 && s.timeToTakeMore() > 0 }

// writeAtClientsPace returns os.ErrDeadlineExceeded if the client takes nothing for writeTimeout.
func (s *socket) writeAtClientsPace(data []byte) error {
	const lookEvery = writeTimeout / 10
	for began := time.Now(); ; {
		n, err := s.file.WriteBy(time.Now().Add(lookEvery), data)
		if data = data[n:]; n > 0 {
			s.noteTaken()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if s.askKernel(); time.Since(began) >= writeTimeout && s.timeToTakeMore() <= 0 {
			return err
		}
	}
}
