package beat

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// crowd is how many connections must speak within one Period for the rest of it to be waited out. One client that asks
// and answers as fast as it can counts once, and so is never kept waiting by its own traffic.
const crowd = 16

// A poller watches all the adopted sockets of the process.
type poller struct {
	sockets int // an epoll
	// bell is a second epoll, which holds only the first, and which Go's poller watches. It rings once each time that it is
	// armed. So an idle poller takes no thread, and packets wake nothing while a busy one waits for its beat.
	bell *os.File

	mu    sync.Mutex
	conns []*conn // by file descriptor
}

var shared = sync.OnceValues(func() (*poller, error) {
	sockets, first := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, second := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(first, second, unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if err != nil {
		return nil, errors.Join(err, unix.Close(sockets), unix.Close(bell))
	}
	p := &poller{sockets: sockets, bell: os.NewFile(uintptr(bell), "epoll")}
	go p.run()
	return p, nil
})

func (p *poller) run() {
	events := make([]unix.EpollEvent, 1024)
	var period, speakers int
	var ends time.Time
	for {
		if now := time.Now(); !now.Before(ends) {
			period, speakers, ends = period+1, 0, now.Add(Period)
		}
		n, _ := unix.EpollWait(p.sockets, events, 0) // it fails only if a signal interrupts it
		speakers += p.wake(events[:max(n, 0)], period)
		switch {
		case n == len(events):
		case speakers >= crowd:
			time.Sleep(time.Until(ends))
		default:
			p.awaitBell()
		}
	}
}

// wake returns how many of the connections had not spoken yet in this period. An event may be for an earlier socket with the
// same descriptor, which costs the present one only reads that find nothing.
func (p *poller) wake(events []unix.EpollEvent, period int) (speakers int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events {
		if c := p.conns[event.Fd]; c != nil {
			c.notify(event.Events)
			if c.spokeIn != period {
				c.spokeIn = period
				speakers++
			}
		}
	}
	return speakers
}

// awaitBell returns once a socket may have an event. Nothing here can fail, since neither epoll is ever closed.
func (p *poller) awaitBell() {
	raw, _ := p.bell.SyscallConn()
	_ = raw.Control(func(bell uintptr) {
		_ = unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	})
	// Only the bell knows whether it has rung: Go's poller may wake for nothing, and forgets what came before the wait.
	_ = raw.Read(func(bell uintptr) (rung bool) {
		n, _ := unix.EpollWait(int(bell), make([]unix.EpollEvent, 1), 0) // which disarms it, if it has
		return n != 0
	})
}

func (p *poller) watch(c *conn) error {
	p.set(c.fd, c)
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: events, Fd: int32(c.fd)})
}

// forget must come before a socket is closed, since its descriptor may be another's straight after.
func (p *poller) forget(fd int) {
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) // it fails if watch did
	p.set(fd, nil)
}

func (p *poller) set(fd int, c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.conns) <= fd {
		p.conns = append(p.conns, nil)
	}
	p.conns[fd] = c
}
