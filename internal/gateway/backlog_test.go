package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

func TestAWaitThatIsRepeatedInAnOutageKeepsItsTransfersAgeAndHearsOfItsBlock(t *testing.T) {
	s := newWorld(t).open()
	transfer, before := s.pay(0, 1, 0), time.Now().Unix()
	require.Equal(t, api.Pending, as[api.Result](s.send(transfer, "")).Status)
	sent := time.Now()
	s.eventually(func() bool { return s.backlog.lasts.Load() && time.Since(sent) > 3*time.Second })
	repeated := time.Now().Unix()
	reply := later(func() answer { return s.send(transfer, "?wait=confirmed&timeout=10m") })
	s.awaitWaiters(1)
	grouped := func() (waits int) {
		s.backlog.mu.Lock()
		defer s.backlog.mu.Unlock()
		for second, group := range s.backlog.open {
			if before <= second && second < repeated {
				waits += group.woken.Waiting()
			}
		}
		return waits
	}
	s.eventually(func() bool { return grouped() == 1 })
	s.seal(s.pay(1, 2, 0))
	s.seal(transfer)
	s.awaitWaiters(0)
	require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
}

func TestABacklogsOldestWaitsAreWokenFirstButStarveNoOthers(t *testing.T) {
	b := &backlog{waking: true} // so the test takes the groups itself
	block := func(seconds ...int64) {
		b.open = map[int64]*ageGroup{}
		for _, second := range seconds {
			b.open[second] = &ageGroup{second: second}
		}
		b.wake()
	}
	block(50, 10, 40, 30)
	require.EqualValues(t, 10, b.next().second)
	block(11, 10)
	var order []int64
	for group := b.next(); group != nil; group = b.next() {
		order = append(order, group.second)
	}
	require.Equal(t, []int64{30, 10, 40, 11, 50}, order)
}
