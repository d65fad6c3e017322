package front

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/gateway/front/fair"
	"github.com/tallyport/quillway/internal/lab/knownbug"
)

// A rawClient writes HTTP/2 frames of its own choosing, and remembers its limit on streams.
type rawClient struct {
	*http2.Framer
	t             *testing.T
	lastID        uint32
	limit, lowest int
}

func (s *site) speakHTTP2(conn io.ReadWriter) *rawClient {
	_, err := io.WriteString(conn, http2.ClientPreface)
	require.NoError(s.t, err)
	c := &rawClient{Framer: http2.NewFramer(conn, conn), t: s.t, lowest: MaxConnectionStreams}
	require.NoError(s.t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	require.NoError(s.t, c.WriteWindowUpdate(0, 1<<30))
	c.settle()
	return c
}

func (c *rawClient) get(target string, count int, more ...Field) {
	var block bytes.Buffer
	for _, field := range append([]Field{{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: target}}, more...) {
		require.NoError(c.t, hpack.NewEncoder(&block).WriteField(field))
	}
	for range count {
		c.lastID = (c.lastID + 1) | 1
		require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.lastID, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	}
}

// settle returns once the client has read all that its frames so far have made the server send.
func (c *rawClient) settle() {
	for range 2 { // credit follows the frames that it shares a write with
		require.NoError(c.t, c.WritePing(false, [8]byte{}))
		for answered := false; !answered; {
			frame, err := c.ReadFrame()
			require.NoError(c.t, err)
			if settings, ok := frame.(*http2.SettingsFrame); ok {
				if limit, ok := settings.Value(http2.SettingMaxConcurrentStreams); ok {
					c.limit, c.lowest = int(limit), min(c.lowest, int(limit))
				}
			}
			answered = frame.Header().Type == http2.FramePing
		}
	}
}

func TestAClientThatCannotBeReadInTimeIsToldToSendLess(t *testing.T) {
	const waits = 20
	s := open(t, Config{})
	flood := s.speakHTTP2(s.dial(1))
	flood.get("/wait", waits)
	flood.settle()
	require.Equal(t, MaxConnectionStreams, flood.limit)

	slots := s.starve(transport)
	flood.get("/wait", 1)
	s.await(func(Usage) bool { return s.queues[transport].Len() == 1 })
	time.Sleep(maxLag)
	slots.release()
	flood.settle()
	require.Equal(t, waits+1+leastCredit, flood.lowest, "requests that have been read use no credit")

	// A client whose bytes still wait to be read gains nothing from time, or from a block's replies.
	slots = s.starve(transport)
	flood.get("/wait", 1)
	s.awaitQueued(transport, 1)
	time.Sleep(3 * maxLag)
	s.news.Fire()
	s.await(func(u Usage) bool { return u.Waits == 0 })
	slots.release()
	flood.settle()
	require.LessOrEqual(t, flood.lowest, 2*leastCredit)

	for round := 0; flood.limit < MaxConnectionStreams; round++ {
		require.Less(t, round, 12, "credit comes back to a client that is read in time")
		flood.get("/", flood.limit)
		flood.settle()
	}
}

// Its client will give up on the requests that it has open. If it could replace them, those would be read as late.
func TestAConnectionThatIsReadVeryLateMayNotReplaceItsRequests(t *testing.T) {
	const waits = 20
	s := open(t, Config{})
	flood := s.speakHTTP2(s.dial(1))
	slots := s.starve(transport)
	flood.get("/wait", waits)
	s.awaitQueued(transport, 1)
	time.Sleep(2 * mostLag)
	slots.release()
	flood.settle()
	require.Equal(t, 1, flood.lowest)
	require.Eventually(t, func() bool {
		flood.settle()
		return flood.limit > waits
	}, time.Minute, time.Millisecond, "it may again once it is read in time")
}

// Go's client counts the streams that it has promised to its callers, and sends none of them while they are over the limit.
func TestRequestsThatAClientHadPlannedAreNotStuckBehindALoweredLimit(t *testing.T) {
	const planned = 400
	s := open(t, Config{})
	cleartext := &http.Transport{Protocols: new(http.Protocols)}
	cleartext.Protocols.SetUnencryptedHTTP2(true)
	conn, err := cleartext.NewClientConn(t.Context(), "http", s.address)
	require.NoError(t, err)
	defer conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var requests errgroup.Group
	ask := func() error {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://gateway/", nil)
		response, err := conn.RoundTrip(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, ask())
	for range 1 + planned {
		require.NoError(t, conn.Reserve())
	}
	slots := s.starve(transport)
	requests.Go(ask)
	s.awaitQueued(transport, 1)
	time.Sleep(maxLag)
	slots.release()
	require.NoError(t, requests.Wait())
	for range planned {
		requests.Go(ask)
	}
	require.NoError(t, requests.Wait())
}

func TestAClientThatIsHeldBackGainsLittleByAnotherConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, flood, wallet := NewServer(Config{}, nil), fair.Client{ID: 1, Weight: 1}, fair.Client{ID: 2, Weight: 1}
		s.queues[transport].Add(&fair.Task{Client: flood})
		time.Sleep(maxLag)
		for client, credit := range map[fair.Client]int{flood: leastCredit, wallet: MaxConnectionStreams} {
			c := &conn{server: s}
			c.owner.Store(&client)
			require.EqualValues(t, credit, c.firstCredit())
		}
	})
}

// timeGiven keeps a client's work of a class waiting for ten seconds, and returns its share of the slots' time.
func timeGiven(s *Server, class Class, client fair.Client) float64 {
	const length = 10 * time.Second
	queue, until := s.queues[class], time.Now().Add(length)
	var worked atomic.Int64
	for range 2 * class.slots() {
		go func() {
			for slot := queue.Slot(client); time.Now().Before(until); slot.Release() {
				slot.Acquire()
				time.Sleep(time.Millisecond)
				worked.Add(int64(time.Millisecond))
			}
		}()
	}
	time.Sleep(length + time.Second)
	return float64(worked.Load()) / float64(length) / float64(class.slots())
}

func TestFollowingTheChainComesBeforeTakingAnythingIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, client := NewServer(Config{}, nil), fair.Client{ID: 1, Weight: 1}
		s.SetBehind(true)
		time.Sleep(time.Second)
		for _, class := range []Class{transport, Submissions, Reads} {
			require.InDelta(t, 0.125, timeGiven(s, class, client), 0.01)
		}
		for _, class := range []Class{Replies, Checks} {
			require.InDelta(t, 1, timeGiven(s, class, client), 0.01)
		}
		s.SetBehind(false)
		require.InDelta(t, 1, timeGiven(s, Submissions, client), 0.01)
	})
}

func TestAClientsRepliesComeBeforeItsOwnNewWorkAndNobodyElses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, flood, wallet := NewServer(Config{}, nil), fair.Client{ID: 1, Weight: 1}, fair.Client{ID: 2, Weight: 1}
		s.queues[Replies].Add(&fair.Task{Client: flood, Run: func(*fair.Slot) {}})
		time.Sleep(time.Second)
		require.InDelta(t, 0.125, timeGiven(s, transport, flood), 0.01)
		require.InDelta(t, 1, timeGiven(s, transport, wallet), 0.01)
		go timeGiven(s, transport, flood)
		require.InDelta(t, 0.5, timeGiven(s, transport, wallet), 0.05, "the flood's rest comes out of its own share")
		time.Sleep(time.Second)
		s.dispatch()
		require.InDelta(t, 1, timeGiven(s, transport, flood), 0.01)
	})
}

// Wallets read before they pay. Such requests are quick to take in and slow to serve, so a flood of them could keep its credit.
func TestAClientWhoseReadsWaitForASlotIsToldToSendLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, flood := NewServer(Config{}, nil), fair.Client{ID: 1, Weight: 1}
		s.queues[Reads].Add(&fair.Task{Client: flood})
		time.Sleep(maxLag)
		require.Equal(t, 1, s.queues[Reads].Len())
		c := &conn{server: s}
		c.owner.Store(&flood)
		require.Less(t, int(c.firstCredit()), MaxConnectionStreams, "it keeps its credit")
	})
}

func TestAClientsReadsGiveWayToItsOwnPaymentsAndToNobodyElses(t *testing.T) {
	for _, payments := range []Class{transport, Submissions} {
		synctest.Test(t, func(t *testing.T) {
			s, flood, wallet := NewServer(Config{}, nil), fair.Client{ID: 1, Weight: 1}, fair.Client{ID: 2, Weight: 1}
			s.queues[payments].Add(&fair.Task{Client: flood})
			time.Sleep(time.Second)
			require.InDelta(t, 0.125, timeGiven(s, Reads, flood), 0.01)
			require.InDelta(t, 1, timeGiven(s, Reads, wallet), 0.01)
			require.Zero(t, s.rest(payments, flood, time.Millisecond))
		})
	}
}

// Otherwise a client whose requests are quick to read, and slow to serve, would keep its credit and be refused for ever.
func TestRequestsThatWaitForASlotUseCredit(t *testing.T) {
	const reads = 20
	s := open(t, Config{})
	flood, slots := s.speakHTTP2(s.dial(1)), s.starve(Reads)
	flood.get("/slow", MaxConnectionStreams)
	s.awaitQueued(Reads, MaxConnectionStreams)
	time.Sleep(maxLag)
	another := s.speakHTTP2(s.dial(1))
	require.Equal(t, leastCredit, another.lowest, "another connection gains it little")
	slots.release()
	s.await(func(u Usage) bool { return u.Queued == 0 })
	flood.settle()
	require.Less(t, flood.lowest, MaxConnectionStreams/2, "each request that began late has cost it credit")

	s.starve(Reads)
	flood.get("/slow", 1)
	s.awaitQueued(Reads, 1)
	time.Sleep(maxLag / 5)
	third := s.speakHTTP2(s.dial(1))
	third.get("/slow", reads)
	third.settle()
	require.LessOrEqual(t, third.limit, reads, "it may send no more until these have begun")
}

// A real connection may also lose credit by being read late, which would hide a fault here.
func TestARequestThatBeginsLateCostsCreditAndOneInTimeEarnsIt(t *testing.T) {
	const credit = 10 * leastCredit
	for waited, want := range map[time.Duration]int32{maxLag: credit + 1, maxLag + 1: leastCredit, 2 * mostLag: leastCredit / 2} {
		c := new(conn)
		c.credit.Store(credit)
		c.noteQueued(Reads)
		c.noteBegun(Reads, waited)
		require.Equal(t, want, c.credit.Load(), "after %v", waited)
	}
}

// A backend that pools wallets' requests can dial its way round the gateway's credit. Refusing the excess then takes the gateway's time.
func TestAFloodGainsNoCreditByOpeningMoreConnections(t *testing.T) {
	if knownbug.Expect(t, "each connection has added to its credit") {
		return
	}
	s := open(t, Config{})
	flood := s.speakHTTP2(s.dial(1))
	s.starve(Reads)
	flood.get("/slow", 1)
	s.awaitQueued(Reads, 1)
	time.Sleep(maxLag / 5)
	credit := 0
	for range 20 {
		credit += s.speakHTTP2(s.dial(1)).lowest
	}
	require.LessOrEqual(t, credit, 2*leastCredit, "each connection has added to its credit")
}

func TestOneClientCannotUseUpTheCreditOfAProxysConnection(t *testing.T) {
	s := open(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}})
	proxy, slots := s.speakHTTP2(s.dial(1)), s.starve(Reads)
	proxy.get("/slow", leastCredit, Field{Name: "x-forwarded-for", Value: "192.0.2.1"})
	s.awaitQueued(Reads, leastCredit)
	time.Sleep(maxLag)
	slots.release()
	s.await(func(u Usage) bool { return u.Queued == 0 })
	proxy.settle()
	require.Equal(t, MaxConnectionStreams, proxy.lowest)
}

// longestWaitOfACarrier has 27 addresses each ask for a tenth of one slot, where there are two. The first is a mobile
// carrier's, whose wallets pay from so many accounts. The others copy it, payments included.
func longestWaitOfACarrier(weight uint32, accounts int) time.Duration {
	return longestWaits(weight, func(_ uint64, i int) []byte { return []byte{byte(i % accounts)} })[0]
}

// longestWaits is that model, for each address, with any accounts behind their payments.
func longestWaits(weight uint32, account func(address uint64, payment int) []byte) []time.Duration {
	const addresses, every, cost, length = 27, 100 * time.Millisecond, 10 * time.Millisecond, 20 * time.Second
	queue := fair.NewQueue(2, time.Minute)
	queue.Census = new(fair.Census)
	var requests sync.WaitGroup
	waits := make([]time.Duration, addresses)
	var mu sync.Mutex
	for i := range int(length / every) {
		for address := range uint64(addresses) {
			client, due := fair.Client{ID: address, Weight: 1}, time.Now()
			if address == 0 {
				client.Weight = weight
			}
			queue.Census.Count(client, account(address, i))
			requests.Add(1)
			queue.Add(&fair.Task{Client: client, Run: func(*fair.Slot) {
				defer requests.Done()
				mu.Lock()
				waits[address] = max(waits[address], time.Since(due))
				mu.Unlock()
				time.Sleep(cost)
			}})
		}
		queue.Dispatch()
		time.Sleep(every)
	}
	requests.Wait()
	return waits
}

func TestAttackersWhoCopyACarrierDoNotSlowItsWallets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, longestWaitOfACarrier(2, 1), 250*time.Millisecond, "even a partner waited")
		require.Less(t, longestWaitOfACarrier(1, 200), 3*time.Second, "the carrier's wallets waited")
		require.Greater(t, longestWaitOfACarrier(1, 1), 3*time.Second, "one account that pays often is no carrier")
	})
}

// ownAccounts gives the carrier 200 paying accounts, and each of the attackers' addresses so many others.
func ownAccounts(each int) func(uint64, int) []byte {
	return func(address uint64, payment int) []byte {
		if address > 0 {
			payment %= each
		}
		return []byte{byte(address), byte(payment)}
	}
}

func TestAttackersWithAsManyAccountsAsACarrierBetweenThemDoNotSlowItsWallets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, longestWaits(1, ownAccounts(8))[0], 3*time.Second)
	})
}

func TestAttackersWhoEachHaveAsManyAccountsAsACarrierDoNotSlowItsWallets(t *testing.T) {
	if knownbug.Expect(t, "the carrier's wallets waited") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, longestWaits(1, ownAccounts(200))[0], 3*time.Second, "the carrier's wallets waited")
	})
}

// The 27 addresses differ in nothing that a gateway can see, and together ask for more than there is. So whichever of them a
// rule left waiting might be the carrier. All that it can do is to treat them alike, until the operator says which that is.
func TestOnlyItsOperatorCanTellACarrierFromAddressesThatEachHaveAsManyAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waits := longestWaits(1, ownAccounts(200))
		require.Greater(t, slices.Min(waits), 3*time.Second, "there is too little time for all")
		require.Less(t, slices.Max(waits)-slices.Min(waits), time.Second)
		require.Less(t, longestWaits(2*200/fair.WalletsPerShare, ownAccounts(200))[0], 250*time.Millisecond, "a listed carrier waited")
	})
}

func TestAConnectionThatGrowsTakesNoSecondFile(t *testing.T) {
	most, least := connectionLimit(Config{}, 20_000)
	require.Equal(t, 17_500, most)
	require.Greater(t, least, 2*ConnectionBytes)
	require.LessOrEqual(t, most*least, DefaultMaxConnections*ConnectionBytes)
	most, least = connectionLimit(Config{MaxConnections: 100}, 20_000)
	require.Equal(t, []int{100, ConnectionBytes}, []int{most, least}, "the operator's limit bounds the memory too")
}
