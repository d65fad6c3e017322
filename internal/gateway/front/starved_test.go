package front

import (
	"bufio"
	"io"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/gateway/front/fair"
)

const heavyBytes = 1 << 20

// starve holds every slot of a class, as if the machine had no time to spare, until they are released.
func (s *site) starve(class Class) heldSlots {
	slots := make(heldSlots, class.slots())
	for i := range slots {
		slots[i] = s.queues[class].Slot(fair.Client{Weight: 1})
		slots[i].Acquire()
	}
	s.t.Cleanup(slots.release)
	return slots
}

type heldSlots []fair.Slot

func (slots heldSlots) release() {
	for i := range slots {
		slots[i].Release()
	}
}

func (s *site) send(host byte, request string) net.Conn {
	conn := s.dial(host)
	_, err := io.WriteString(conn, request)
	require.NoError(s.t, err)
	return conn
}

func TestAStarvedServerKeepsNoReaderOfAClosedConnection(t *testing.T) {
	const most = 10
	s := open(t, Config{MaxConnections: most})
	slots := s.starve(transport)
	awaitReaders := func(count int) {
		t.Helper()
		require.Eventually(t, func() bool { return s.queues[transport].Len() == count }, 10*time.Second, time.Millisecond)
	}
	for i := range most {
		s.send(1, get("/"))
		awaitReaders(i + 1)
	}
	var silent net.Conn
	for range most { // each takes the place of one that waits for its turn
		silent = s.dial(1)
	}
	awaitReaders(0)
	slots.release()
	require.Equal(t, "0", s.ask(silent, get("/count")))
}

func TestAStarvedServerBoundsTheWaitsThatItHasCutShort(t *testing.T) {
	const held, graced, count = 3, maxGraceBytes/heavyBytes - 1, 100
	s := open(t, Config{MaxHeldBytes: (held + 1) * heavyBytes})
	slots := s.starve(Replies)
	replies := make(chan string, count)
	for range count {
		conn := s.send(1, get("/heavy-wait"))
		go func() { replies <- s.read(bufio.NewReader(conn)) }()
	}
	for range count - held - graced {
		select {
		case reply := <-replies:
			require.Equal(t, string(NoMemory), reply)
		case <-time.After(10 * time.Second):
			require.FailNow(t, "the server keeps more than its limits", "%+v", s.Usage())
		}
	}
	slots.release()
	s.news.Fire()
	for range held + graced {
		require.Equal(t, "news", <-replies)
	}
	s.await(func(Usage) bool { return s.grace.Used() == 0 })
}

func TestANewcomerIsNotRefusedWhileEvictedConnectionsAreSlowToClose(t *testing.T) {
	s := open(t, Config{MaxConnections: 10})
	closing := make([]*conn, 300)
	s.mu.Lock()
	for i := range closing {
		closing[i] = new(conn)
		s.open[closing[i]] = struct{}{}
	}
	s.mu.Unlock()
	newcomers := []net.Conn{s.send(1, get("/count")), s.send(1, get("/count"))}
	time.Sleep(50 * time.Millisecond)
	for _, c := range closing {
		s.forget(c)
	}
	for _, newcomer := range newcomers {
		require.Equal(t, "0", s.read(bufio.NewReader(newcomer)))
	}
}

// block keeps its goroutine until it is evicted, and answers how many requests had begun by its next turn.
func (s *site) block(r *Request) Result {
	s.blocked.Add(1)
	r.Hold(heavyBytes)
	r.ReleaseSlot()
	<-r.Done()
	r.AcquireSlot()
	return text(strconv.FormatInt(s.blocked.Load(), 10))
}

func TestAnEvictedHandlerEndsBeforeItsClientBeginsMore(t *testing.T) {
	s := open(t, Config{MaxHeldBytes: 2 * heavyBytes})
	first := s.send(1, get("/block"))
	s.await(func(u Usage) bool { return u.HeldBytes > heavyBytes+goroutineBytes })
	slots := s.starve(Reads)
	const later = 10
	for range later {
		s.send(1, get("/block"))
	}
	s.await(func(u Usage) bool { return u.Queued == later })
	var other fair.Holding
	require.True(t, s.memory.Set(&other, fair.Client{Weight: 1}, heavyBytes-1, 0))
	defer s.memory.Release(&other)
	s.await(func(u Usage) bool { return u.Queued == later+1 })
	time.Sleep(50 * time.Millisecond) // for it to move ahead
	slots[0].Release()
	require.Equal(t, "1", s.read(bufio.NewReader(first)))
}
