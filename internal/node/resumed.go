package node

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"time"

	"github.com/tallyport/quillway/internal/sys/resume"
	"github.com/tallyport/quillway/internal/tenure"
)

// watchForResumption prepares checkResumed. The result ends the watch.
func (l *loop) watchForResumption() (end func()) {
	l.resumption = resume.NewDetector(nil)
	if l.config.Role != Signer || l.config.VMClock == "" {
		return func() {}
	}
	device, err := l.config.FS.Open(l.config.VMClock)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			l.log.Warn("let this signer read the hypervisor's generation counter, or it may vote twice after a snapshot is resumed", "why", err)
		}
		return func() {}
	}
	l.resumption = resume.NewDetector(device)
	if !l.resumption.HasCounter() {
		l.log.Warn("this hypervisor keeps no generation counter, so never resume a snapshot of this signer's memory: it may vote twice")
	}
	return func() { _ = device.Close() } // it was only read
}

// checkResumed comes before each step of the rules, and so before each vote. A snapshot that is taken between the two
// casts the same vote each time that it is resumed.
func (l *loop) checkResumed() {
	if l.config.Role != Signer || !l.resumption.Resumed(time.Now()) {
		return
	}
	l.log.Warn("this machine's clock was stepped, or it was resumed from a snapshot; the signer asks the others again before it votes")
	var event tenure.Resumed
	_, _ = rand.Read(event.Nonce[:]) // it never fails
	l.step(event)
}
