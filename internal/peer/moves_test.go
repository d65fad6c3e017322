package peer

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// foundWithin is the time in which members that have moved must link.
const foundWithin = 10 * time.Second

// A world has machines with IP addresses, in memory and in simulated time. Member i is listed at 192.0.2.i:1.
type world struct {
	pipeNetwork
	t       *testing.T
	members []Member

	dials   map[string]int
	blocked map[string]bool // by address
}

func inWorld(t *testing.T, members int, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, dials: map[string]int{}, blocked: map[string]bool{}}
		for i := range members {
			w.members = append(w.members, Member{Key: publicKey(i), Address: fmt.Sprintf("192.0.2.%d:1", i)})
		}
		test(t, w)
	})
}

// start runs a node that listens at an address, and whose connections come from there.
func (w *world) start(i int, address string, options ...func(*node, *Config)) *node {
	place := func(_ *node, c *Config) {
		c.Sockets, c.Listen = machine{w, netip.MustParseAddrPort(address).Addr()}, address
	}
	n := start(w.t, i, append([]func(*node, *Config){place}, options...)...)
	n.Want(w.members)
	return n
}

func (w *world) stay(i int, options ...func(*node, *Config)) *node {
	return w.start(i, w.members[i].Address, options...)
}

func (w *world) dialsTo(address string) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dials[address]
}

func (w *world) block(address string, blocked bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blocked[address] = blocked
}

type machine struct {
	*world
	ip netip.Addr
}

func (m machine) Listen(address string) (net.Listener, error) {
	listener, err := m.world.Listen(address)
	return closedOnce{listener, sync.OnceValue(listener.Close)}, err
}

// closedOnce lets a test stop a node before it ends.
type closedOnce struct {
	net.Listener
	close func() error
}

func (l closedOnce) Close() error { return l.close() }

func (m machine) Dial(_ context.Context, address string) (net.Conn, error) {
	m.mu.Lock()
	m.dials[address]++
	to, blocked := m.listeners[address], m.blocked[address]
	m.mu.Unlock()
	if to == nil || blocked {
		return nil, net.ErrClosed
	}
	near, far := net.Pipe()
	select {
	case to.conns <- connWith{far, netip.AddrPortFrom(m.ip, 50000)}:
		return connWith{near, netip.MustParseAddrPort(address)}, nil
	case <-to.closed:
		return nil, net.ErrClosed
	}
}

type connWith struct {
	net.Conn
	remote netip.AddrPort
}

func (c connWith) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func advertising(address string) func(*node, *Config) {
	return func(_ *node, c *Config) { c.Advertise = address }
}

// leavingFrom puts a node behind NAT.
func leavingFrom(ip string) func(*node, *Config) {
	return func(_ *node, c *Config) { c.Sockets = machine{c.Sockets.(machine).world, netip.MustParseAddr(ip)} }
}

func remembering(records ...addressRecord) func(*node, *Config) {
	return func(_ *node, c *Config) {
		c.Book = NewAddressBook(c.ChainID)
		c.Book.Merge(codec.Encode(new(recordList(records))))
	}
}

func signedRecord(i int, sequence uint64, address string) addressRecord {
	r := addressRecord{key: publicKey(i), sequence: sequence, advertised: true, address: address}
	r.signature = ledger.Signature(ed25519.Sign(privateKey(i), r.message(ledger.Hash{})))
	return r
}

func (n *node) addressOf(i int) string {
	if r := n.book.find(publicKey(i)); r != nil {
		return r.address
	}
	return ""
}

func (n *node) askAddresses(to *node, request addressRequest) (reply addressReply, _ error) {
	answer, err := n.Call(n.t.Context(), to.key, codec.Append([]byte{frames.CallAddresses}, &request), maxAddressReplyBytes)
	if err == nil {
		err = codec.Decode(answer, &reply)
	}
	return reply, err
}

func TestMembersThatHaveBothMovedFindEachOtherThroughOneThatHasNot(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w *world) {
		w.stay(0)
		a, b := w.start(1, "198.51.100.1:7"), w.start(2, "198.51.100.2:7")
		time.Sleep(foundWithin)
		require.Contains(t, a.Connected(), b.key)
	})
}

func TestMembersBehindNATAreFoundWhereTheyAdvertise(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w *world) {
		w.stay(0)
		a := w.start(1, "198.51.100.1:7", leavingFrom("203.0.113.1"), advertising("198.51.100.1:7"))
		b := w.start(2, "198.51.100.2:7", leavingFrom("203.0.113.1"))
		time.Sleep(foundWithin)
		require.Contains(t, a.Connected(), b.key)
	})
}

func TestAPeerThatWasBehindIsSoonOfferedARecordAgain(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		behind := w.stay(0)
		behind.Want(nil)
		w.start(1, "198.51.100.1:7")
		time.Sleep(foundWithin)
		require.Empty(t, behind.addressOf(1))
		behind.Want(w.members)
		time.Sleep(foundWithin)
		require.Equal(t, "198.51.100.1:7", behind.addressOf(1))
	})
}

func TestASavedBookFindsMembersThoughNoneHasStayed(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w *world) {
		last, a := w.stay(0), w.start(1, "198.51.100.1:7")
		time.Sleep(foundWithin)
		require.NoError(t, last.Close())
		last = w.start(0, "198.51.100.9:7", func(_ *node, c *Config) {
			c.Book = NewAddressBook(c.ChainID)
			c.Book.Merge(last.book.Encode())
		})
		time.Sleep(foundWithin)
		require.Contains(t, last.Connected(), a.key)
	})
}

func TestNeitherAnOldDiskNorAWrongClockLeavesAnOldAddressInForce(t *testing.T) {
	const farAhead = 1 << 60
	for name, onDisk := range map[string][]addressRecord{
		"empty disk": nil, "old disk": {signedRecord(1, farAhead-5, "198.51.100.3:7")}, "one behind": {signedRecord(1, farAhead-1, "198.51.100.3:7")},
	} {
		for port := range 4 { // a tie goes by the signatures
			inWorld(t, 2, func(t *testing.T, w *world) {
				address := fmt.Sprintf("198.51.100.1:%d", 7+port)
				stayed := w.stay(0, remembering(signedRecord(1, farAhead, "198.51.100.4:7")))
				w.start(1, address, remembering(onDisk...))
				time.Sleep(foundWithin)
				require.Equal(t, address, stayed.addressOf(1), name)
			})
		}
	}
}

func TestABookTakesNoReplayAndNoForgery(t *testing.T) {
	book := NewAddressBook(ledger.Hash{})
	newest, altered, stolen := signedRecord(1, 5, "new:1"), signedRecord(1, 6, "new:1"), signedRecord(2, 7, "thief:1")
	altered.address, stolen.key = "altered:1", newest.key
	for _, r := range []addressRecord{signedRecord(1, 4, "old:1"), newest, signedRecord(1, 4, "old:1"), altered, stolen} {
		book.add(r)
	}
	saved := book.Encode()
	require.Equal(t, codec.Encode(&recordList{newest}), saved)

	elsewhere := NewAddressBook(ledger.Hash{1})
	elsewhere.Merge(saved)
	elsewhere.Merge(saved[:len(saved)-1])
	require.Empty(t, elsewhere.records, "a record counts only on its own chain")
}

func TestABookIsBoundedAndKeepsRoomForMembers(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		stayed := w.stay(0)
		for i := range maxRecords + 1 {
			stayed.book.add(signedRecord(100+i, 1, string(make([]byte, ledger.MaxAddressBytes))))
		}
		require.Len(t, stayed.book.Encode(), int(MaxAddressBookBytes))
		w.start(1, "198.51.100.1:7")
		time.Sleep(foundWithin)
		require.Equal(t, "198.51.100.1:7", stayed.addressOf(1))
	})
}

// The liar has old and forged records, and sees everybody come from one address.
func TestALyingRelayKeepsNobodyApart(t *testing.T) {
	inWorld(t, 5, func(t *testing.T, w *world) {
		w.stay(0)
		w.stay(1)
		liar := w.stay(2, func(_ *node, c *Config) { c.Sockets = squinting{c.Sockets} })
		forged := signedRecord(2, 1<<62, "192.0.2.200:22")
		forged.key = publicKey(4)
		liar.book.mu.Lock()
		liar.book.records[publicKey(3)], liar.book.records[forged.key] = new(signedRecord(3, 1<<60, "192.0.2.201:22")), &forged
		liar.book.mu.Unlock()
		a, b := w.start(3, "198.51.100.1:7"), w.start(4, "198.51.100.2:7")
		time.Sleep(time.Minute)
		require.Contains(t, a.Connected(), b.key)
		require.Equal(t, []string{"198.51.100.1:7", "198.51.100.2:7"}, []string{a.addressOf(3), b.addressOf(4)})
		require.Zero(t, w.dialsTo("192.0.2.200:22"))
	})
}

type squinting struct{ Sockets }

func (s squinting) Listen(address string) (net.Listener, error) {
	listener, err := s.Sockets.Listen(address)
	return squintingListener{listener}, err
}

type squintingListener struct{ net.Listener }

func (l squintingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return connWith{conn, netip.MustParseAddrPort("192.0.2.199:1")}, err
}

func TestARecordCannotHaveABystanderDialledOften(t *testing.T) {
	const period = 10 * time.Minute
	for _, c := range []struct{ ports, mostDials int }{{1, 4 + int(period/maxSearchPause)}, {2, tryBurst + int(period/tryEvery)}} {
		inWorld(t, 2, func(t *testing.T, w *world) {
			honest := w.stay(0)
			for second := range int(period / time.Second) {
				honest.book.add(signedRecord(1, uint64(second), fmt.Sprintf("198.51.100.1:%d", 1+second%c.ports)))
				time.Sleep(time.Second)
			}
			dials := w.dialsTo("198.51.100.1:1") + w.dialsTo("198.51.100.1:2")
			require.Positive(t, dials)
			require.LessOrEqual(t, dials, c.mostDials)
		})
	}
}

func TestMembersThatHaveMovedLinkAtOnceAfterALongPartition(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w *world) {
		w.stay(0)
		a, b := w.start(1, "198.51.100.1:7"), w.start(2, "198.51.100.2:7")
		time.Sleep(foundWithin)
		for _, lasts := range []time.Duration{70 * time.Second, 80 * time.Second} {
			w.block(a.Address(), true)
			w.block(b.Address(), true)
			a.Shun(b.key, 0)
			time.Sleep(lasts)
			require.NotContains(t, a.Connected(), b.key)
			w.block(a.Address(), false)
			w.block(b.Address(), false)
			time.Sleep(2 * addressRound)
			require.Contains(t, a.Connected(), b.key)
		}
	})
}

func TestAMemberCannotPointIntoANetworkThatItIsNotListedIn(t *testing.T) {
	everywhere := []string{"198.51.100.7:1", "10.0.0.7:1", "100.64.0.7:1", "[fd00::7]:1", "[::ffff:10.0.0.7]:1", "127.0.0.7:1", "localhost:1"}
	nowhere := []string{"[fe80::1]:1", "169.254.0.7:1", "0.0.0.0:1", "224.0.0.1:1", ":1", "198.51.100.7", "198.51.100.7:ssh", ""}
	m := start(t, 0)
	for listed, allowed := range map[string]int{"192.0.2.1:1": 1, "192.168.0.1:1": 5, "127.0.0.2:1": len(everywhere)} {
		for i, address := range slices.Concat(everywhere, nowhere) {
			require.Equal(t, i < allowed, len(m.targets(&member{Member: Member{Address: listed}}, address)) > 0, "from %s to %s", listed, address)
		}
	}
}

func TestWhoIsToldAnAddressRecord(t *testing.T) {
	for _, private := range []bool{false, true} {
		inWorld(t, 5, func(t *testing.T, w *world) {
			w.members[3].Address = "" // it has published none
			guard := func(_ *node, c *Config) {
				c.IsStranger = func(key ledger.Key) bool { return private && (key == publicKey(4) || key == publicKey(9)) }
			}
			stayed := w.stay(0, guard)
			member := w.start(1, "198.51.100.1:7", guard, advertising("198.51.100.1:7"))
			w.start(2, "198.51.100.2:7", guard)
			w.start(3, "198.51.100.3:7", guard, advertising("198.51.100.3:7"))
			unlisted, stranger := w.stay(4), w.start(9, "198.51.100.9:7", advertising("198.51.100.9:7"))
			time.Sleep(foundWithin)
			toldTo := func(n *node) (addresses []string) {
				reply, _ := n.askAddresses(stayed, addressRequest{sought: []ledger.Key{publicKey(1), publicKey(2), publicKey(3), publicKey(9)}})
				for _, r := range reply.records {
					if !slices.Contains(addresses, r.address) {
						addresses = append(addresses, r.address)
					}
				}
				return addresses
			}
			require.Equal(t, []string{"198.51.100.1:7", "198.51.100.2:7"}, toldTo(member))
			if private {
				require.Empty(t, toldTo(stranger))
				require.Empty(t, toldTo(unlisted), "an operator's config makes nobody a follower")
				require.Empty(t, unlisted.addressOf(0)+unlisted.addressOf(1)+unlisted.addressOf(2))
			} else {
				require.Equal(t, []string{"198.51.100.1:7"}, toldTo(stranger))
				require.Contains(t, stranger.Connected(), member.key)
			}
		})
	}
}

func TestAPeerGetsFewSignaturesChecked(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		a, b := w.stay(0), w.stay(1)
		time.Sleep(foundWithin)
		request := addressRequest{own: new(signedRecord(0, 1, string(make([]byte, ledger.MaxAddressBytes)))), sought: make([]ledger.Key, keysPerCall)}
		for range 2 * maxCallsPerRound {
			_, err := a.askAddresses(b, request)
			require.NoError(t, err)
		}
		_, err := a.askAddresses(b, request)
		require.ErrorIs(t, err, ErrRefused)
	})
}

func TestAThiefsRecordIsNeverTheLastWord(t *testing.T) {
	for _, sequence := range []func() uint64{highestSequence, func() uint64 { return math.MaxUint64 }} {
		inWorld(t, 2, func(t *testing.T, w *world) {
			stayed := w.stay(0, remembering(signedRecord(1, sequence(), "198.51.100.4:7")))
			w.start(1, "198.51.100.1:7")
			time.Sleep(foundWithin)
			require.Equal(t, "198.51.100.1:7", stayed.addressOf(1))
		})
	}
}

func TestMembersThatAllMoveAtOnceFindEachOther(t *testing.T) {
	if knownbug.Expect(t, "neither knows where the other is") {
		return
	}
	inWorld(t, 2, func(t *testing.T, w *world) {
		a, b := w.start(0, "198.51.100.1:7"), w.start(1, "198.51.100.2:7")
		time.Sleep(10 * time.Minute)
		require.Contains(t, a.Connected(), b.key, "neither knows where the other is")
	})
}
