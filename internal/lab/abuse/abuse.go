// Package abuse attacks a gateway through its API, as anyone on the internet could. It attacks only a
// network whose accounts are a devnet's.
package abuse

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	streamsPerConn = 500
	retryAfter     = 100 * time.Millisecond
)

// A Target is a gateway or a proxy, and what an attacker can find out about its network.
type Target struct {
	URL            string
	Genesis        *ledger.Genesis
	MaxConnections int     // that it takes
	Size           float64 // 1 is enough to fill a gateway with its default settings
	Account        uint64  // the attacker owns this devnet account, and the next

	// Each attack comes from so many Addresses of From. If From is not valid, an attack on loopback has
	// addresses that nobody else uses, and any other has this machine's one.
	From      netip.Prefix
	Addresses int

	old       ledger.Transfer // somebody's, that was lately confirmed
	oldHeight uint64
	busy      []ledger.Key // accounts with many transfers, the busiest first

	forgedBatches, forgedSingles []request
}

// Scout reads the newest blocks, as anybody can. It must come before any attack.
func (t *Target) Scout(ctx context.Context) error {
	const fullBlocks, mostBlocks = 3, 100
	var status api.Status
	err := web.Read(ctx, t.URL+"/v1/status", &status)
	if err == nil && (t.Genesis.Opening.Dev == nil || status.ChainID != t.Genesis.ChainID().String()) {
		return fmt.Errorf("%s is not a gateway of this devnet, and no other may be attacked", t.URL)
	}
	mentions := map[ledger.Key]int{}
	for height, full := status.Height, 0; err == nil && height > 0 && full < fullBlocks && status.Height-height < mostBlocks; height-- {
		var block api.Block
		err = web.Read(ctx, fmt.Sprintf("%s/v1/blocks/%d?transfers=true", t.URL, height), &block)
		full += min(len(block.Transfers), 1)
		for _, text := range block.Transfers {
			t.old, _ = hex.DecodeString(text) // a devnet's gateway does not lie
			t.oldHeight = block.Height
			mentions[t.old.From()]++
			mentions[t.old.To()]++
		}
	}
	if err != nil {
		return err
	}
	if t.old == nil {
		return errors.New("no recent block has a transfer to copy; start a load first")
	}
	t.busy = slices.SortedFunc(maps.Keys(mentions), func(a, b ledger.Key) int { return mentions[b] - mentions[a] })
	t.prepareForgeries()
	return nil
}

// An Attack is one way to take a gateway from others.
type Attack struct {
	Name string
	play func(*attacker)
}

// Run goes on until ctx ends, and calls begun once the attack has reached its target, or has ended. It
// returns an error if the target never answered, or gave in.
func (k Attack) Run(ctx context.Context, target Target, begun func()) error {
	begun = sync.OnceFunc(begun)
	defer begun()
	u, err := url.Parse(target.URL)
	if err != nil {
		return err
	}
	a := &attacker{Target: target, ctx: ctx, host: u.Host, secure: u.Scheme == "https"}
	if to, _ := netip.ParseAddr(u.Hostname()); to.Is4() && to.IsLoopback() && !a.From.IsValid() {
		place := slices.IndexFunc(Attacks, func(other Attack) bool { return other.Name == k.Name })
		a.From = netip.PrefixFrom(netip.AddrFrom4([4]byte{127, byte(100 + place), 0, 1}), 16)
	}
	for next := a.From.Addr(); a.From.Contains(next) && len(a.sources) < a.Addresses; next = next.Next() {
		a.sources = append(a.sources, next)
	}
	go func() {
		for a.heard.Load() == 0 && ctx.Err() == nil {
			wait.For(ctx, retryAfter)
		}
		begun()
	}()
	k.play(a)
	a.workers.Wait()
	if a.heard.Load() == 0 && a.queued.Load() {
		return fmt.Errorf("%s: the gateway answered, but the attack was stopped before its transfers expired, which takes three blocks or more; give a longer --duration", k.Name)
	}
	if a.heard.Load() == 0 {
		return fmt.Errorf("%s: nothing answered the attack", k.Name)
	}
	return a.failure
}

type attacker struct {
	Target
	ctx     context.Context
	host    string
	secure  bool
	sources []netip.Addr // none for the machine's own
	dials   atomic.Uint32
	heard   atomic.Int64
	queued  atomic.Bool // the target has been given transfers, and the attack begins when they expire
	workers sync.WaitGroup
	failure error // the target gave in, or the attack could not go on
}

// repeat has some workers, scaled by the attack's size, do something again and again.
func (a *attacker) repeat(workers int, do func() error) { a.repeatExactly(a.scaled(workers), do) }

func (a *attacker) scaled(count int) int { return max(int(float64(count)*a.Size), 1) }

func (a *attacker) repeatExactly(workers int, do func() error) {
	for range workers {
		a.workers.Go(func() {
			for a.ctx.Err() == nil {
				if do() != nil {
					wait.For(a.ctx, retryAfter)
				}
			}
		})
	}
}

func (a *attacker) dialer() *net.Dialer {
	if len(a.sources) == 0 {
		return new(net.Dialer)
	}
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: a.sources[int(a.dials.Add(1))%len(a.sources)].AsSlice()}}
}

// connected does something with a new connection, which is closed when it or the attack ends.
func (a *attacker) connected(protocol string, do func(net.Conn) error) error {
	dial := a.dialer().DialContext
	if a.secure && protocol != "" {
		dial = web.DialTLS(a.dialer(), protocol)
	}
	conn, err := dial(a.ctx, "tcp", a.host)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(a.ctx, func() { _ = conn.SetDeadline(time.Unix(1, 0)) })()
	return do(conn)
}

// A request is a GET, or a POST if it has a body.
type request struct {
	path   string
	header string // of Quillway-Seen
	body   []byte
}

func (r request) method() string {
	if r.body == nil {
		return http.MethodGet
	}
	return http.MethodPost
}

// hammer has workers make some requests over HTTP/1.1, each as soon as the last is answered.
func (a *attacker) hammer(workers int, requests ...request) {
	var turn atomic.Uint32
	a.repeat(workers, func() error {
		return a.connected("http/1.1", func(conn net.Conn) error {
			for input := bufio.NewReader(conn); ; {
				_, err := a.ask(conn, input, requests[int(turn.Add(1))%len(requests)], io.Discard)
				if err != nil {
					return err
				}
			}
		})
	})
}

func (a *attacker) ask(conn net.Conn, input *bufio.Reader, r request, reply io.Writer) (status int, err error) {
	a.heard.Add(1)
	return exchange(conn, input, a.host, r, reply)
}

func exchange(conn net.Conn, input *bufio.Reader, host string, r request, reply io.Writer) (status int, err error) {
	_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\nQuillway-Seen: %s\r\nContent-Length: %d\r\n\r\n", r.method(), r.path, host, r.header, len(r.body))
	if err != nil {
		return 0, err
	}
	_, err = conn.Write(r.body)
	if err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(input, nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(reply, response.Body)
	return response.StatusCode, err
}

// A rawConn writes HTTP/2 frames of its own choosing. It opens no window beyond the first.
type rawConn struct {
	*http2.Framer
	output  *bufio.Writer
	encoder *hpack.Encoder
	block   bytes.Buffer
	lastID  uint32
	ended   chan struct{} // has a value for each stream that has
	gone    chan struct{}
	pause   time.Duration // before requests that have ended are replaced
}

var errGone = errors.New("the connection has ended")

// raw has workers each do something with an HTTP/2 connection, whose replies are thrown away.
func (a *attacker) raw(workers int, streamWindow uint32, do func(*rawConn) error) {
	a.repeat(workers, a.overHTTP2(streamWindow, do))
}

func (a *attacker) overHTTP2(streamWindow uint32, do func(*rawConn) error) func() error {
	return func() error {
		return a.connected("h2", func(conn net.Conn) error {
			c := &rawConn{output: bufio.NewWriterSize(conn, 16<<10), ended: make(chan struct{}, 2*streamsPerConn), gone: make(chan struct{})}
			c.Framer, c.encoder = http2.NewFramer(c.output, bufio.NewReader(conn)), hpack.NewEncoder(&c.block)
			c.SetReuseFrames()
			_, _ = c.output.WriteString(http2.ClientPreface)
			_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow})
			_ = c.WriteWindowUpdate(0, 1<<30)
			go c.discardReplies(&a.heard)
			return do(c)
		})
	}
}

func (c *rawConn) discardReplies(heard *atomic.Int64) {
	defer close(c.gone)
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			return
		}
		heard.Add(1)
		h := frame.Header()
		if h.Type == http2.FrameRSTStream || h.Type <= http2.FrameHeaders && h.Flags.Has(http2.FlagDataEndStream) {
			select {
			case c.ended <- struct{}{}:
			default:
			}
		}
	}
}

// open begins a request. Unless it is whole, its body never ends.
func (c *rawConn) open(r request, whole bool) error {
	const frameBytes = 16 << 10
	c.lastID = (c.lastID + 1) | 1
	c.block.Reset()
	for _, field := range [][2]string{{":method", r.method()}, {":scheme", "https"}, {":authority", "gateway"}, {":path", r.path}, {"quillway-seen", r.header}} {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	first := c.block.Next(frameBytes)
	err := c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.lastID, BlockFragment: first, EndHeaders: c.block.Len() == 0, EndStream: r.body == nil})
	for c.block.Len() > 0 {
		next := c.block.Next(frameBytes)
		err = c.WriteContinuation(c.lastID, c.block.Len() == 0, next)
	}
	for rest := r.body; len(rest) > 0; {
		n := min(len(rest), frameBytes)
		err, rest = c.WriteData(c.lastID, whole && n == len(rest), rest[:n]), rest[n:]
	}
	return err
}

// keepOpen has some requests always open, replacing each as soon as it ends.
func (c *rawConn) keepOpen(count int, whole bool, requests ...request) error {
	for i := 0; ; i++ {
		if i >= count {
			if len(c.ended) == 0 && c.output.Flush() != nil {
				return errGone
			}
			if len(c.ended) == 0 {
				time.Sleep(c.pause)
			}
			select {
			case <-c.ended:
			case <-c.gone:
				return errGone
			}
		}
		err := c.open(requests[i%len(requests)], whole)
		if err != nil {
			return err
		}
	}
}

// flood keeps a number of requests open over HTTP/2.
func (a *attacker) flood(count int, streamWindow uint32, whole bool, requests ...request) {
	each := min(count, streamsPerConn)
	a.raw(count/each, streamWindow, func(c *rawConn) error { return c.keepOpen(each, whole, requests...) })
}
