package poll

import (
	"cmp"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// To wake a thread for each packet costs more than to answer it. So while a crowd of sockets is heard from in each period,
// they are looked at only once a beat. A few clients that each wait for one answer before they ask again never wait for it.
const (
	crowd  = 64
	period = 20 * time.Millisecond
	beat   = 4 * time.Millisecond
)

// A poller is an epoll, and a goroutine that takes its events. A process has one, which runs from its first socket on.
type poller struct {
	epoll int
	// The bell is a second epoll, which watches the first only while the goroutine waits. Go's poller watches the bell. If it
	// watched the first, each packet would wake a thread all the same.
	bell syscall.RawConn

	mu      sync.Mutex
	sockets []*Socket // by file descriptor
}

var shared poller

// Adopt moves a connection to the Socket, and closes the original, which must not be in use. After an error nothing has changed.
func (s *Socket) Adopt(conn *net.TCPConn, owner Owner) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(closed, err); err != nil {
		return err
	}
	s.owner, s.hasBytes, s.hasRoom = owner, make(chan struct{}, 1), make(chan struct{}, 1)
	if err := shared.watch(s); err != nil {
		_ = unix.Close(s.fd)
		return err
	}
	_ = conn.Close() // only its descriptor goes
	return nil
}

func (p *poller) watch(s *Socket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bell == nil {
		if err := p.start(); err != nil {
			return err
		}
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | endings | unix.EPOLLET, Fd: int32(s.fd)}
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, s.fd, &event); err != nil {
		return err
	}
	p.sockets = append(p.sockets, make([]*Socket, max(s.fd+1-len(p.sockets), 0))...)
	p.sockets[s.fd] = s
	return nil
}

const endings = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI

// forget comes before a descriptor is closed. An event that was taken already may go to its next socket, which is harmless.
func forget(fd int) {
	shared.mu.Lock()
	defer shared.mu.Unlock()
	shared.sockets[fd] = nil
}

func (p *poller) start() (err error) {
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err = cmp.Or(err, unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, p.epoll, &unix.EpollEvent{})); err != nil {
		_, _ = unix.Close(p.epoll), unix.Close(bell)
		return err
	}
	p.bell, _ = os.NewFile(uintptr(bell), "bell").SyscallConn() // it fails only for a nil file
	go p.run()
	return nil
}

func (p *poller) run() {
	var (
		events  [1024]unix.EpollEvent
		sockets [len(events)]*Socket
		queues  []Queue
		heard   census
	)
	for {
		count := p.await(events[:])
		now := time.Now()
		heard.advance(now)
		p.mu.Lock()
		for i, event := range events[:count] {
			sockets[i] = p.sockets[event.Fd]
		}
		p.mu.Unlock()
		for _, s := range sockets[:count] { // by itself, so that the misses of the processor's cache overlap
			heard.count(s)
		}
		for i, s := range sockets[:count] {
			if queue := s.notify(events[i].Events, now); queue != nil && !slices.Contains(queues, queue) {
				queues = append(queues, queue)
			}
		}
		for _, queue := range queues {
			queue.Dispatch()
		}
		clear(sockets[:count])
		queues = slices.Delete(queues, 0, len(queues))
		if heard.crowded && count < len(events) {
			time.Sleep(beat)
		}
	}
}

func (s *Socket) notify(events uint32, now time.Time) Queue {
	if s == nil {
		return nil
	}
	if events&endings != 0 {
		s.ending.Store(true)
	}
	if events&(unix.EPOLLOUT|endings) != 0 {
		s.noteRoom()
	}
	if events&(unix.EPOLLIN|endings) == 0 {
		return nil
	}
	return s.stir(now)
}

// await returns at least one event. It looks for them itself after every ring, so a false or early one loses nothing.
func (p *poller) await(events []unix.EpollEvent) (count int) {
	look := func(uintptr) bool {
		count, _ = unix.EpollWait(p.epoll, events, 0) // with no timeout it is never interrupted
		return count > 0
	}
	if !look(0) {
		p.ringFor(unix.EPOLLIN)
		_ = p.bell.Read(look) // the bell is never closed
		p.ringFor(0)
	}
	return max(count, 0)
}

func (p *poller) ringFor(events uint32) {
	_ = p.bell.Control(func(bell uintptr) {
		_ = unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, p.epoll, &unix.EpollEvent{Events: events}) // it allocates nothing, so cannot fail
	})
}

// A census counts the different sockets that are heard from in each period.
type census struct {
	period  uint32
	began   time.Time
	sockets int
	crowded bool // the last period was
}

func (c *census) advance(now time.Time) {
	if age := now.Sub(c.began); age >= period {
		*c = census{period: c.period + 1, began: now, crowded: c.sockets >= crowd && age < 2*period}
	}
}

func (c *census) count(s *Socket) {
	if s != nil && s.period != c.period {
		s.period = c.period
		c.sockets++
	}
}
