package h2

import (
	"bufio"
	"net"
	"sync"

	"golang.org/x/net/http2"
)

// ErrIdle says that a connection has nothing to read for now. It is a temporary net.Error, so TLS goes on after it.
var ErrIdle net.Error = idleError{}

type idleError struct{}

func (idleError) Error() string   { return "there is nothing to read yet" }
func (idleError) Timeout() bool   { return false }
func (idleError) Temporary() bool { return true }

// An input reads frames. An idle connection has none, so the few that are in use stay in the processor's cache.
type input struct {
	conn    *Conn
	buffer  *bufio.Reader
	framer  *http2.Framer
	headers headers // that are being read
	mayIdle bool
}

var inputs = sync.Pool{New: func() any {
	in := new(input)
	in.buffer = bufio.NewReader(in)
	in.framer = http2.NewFramer(nil, in.buffer)
	in.framer.SetMaxReadFrameSize(frameBytes)
	in.framer.SetReuseFrames()
	return in
}}

func borrowInput(c *Conn) *input {
	in := inputs.Get().(*input)
	in.conn = c
	return in
}

// giveBack may follow only ErrIdle, after which the input holds nothing of its connection's.
func (in *input) giveBack() {
	in.conn = nil
	inputs.Put(in)
}

// nextFrame reads a frame's header. It is told whether the connection may be left idle before that.
func (in *input) nextFrame(mayIdle bool) (http2.FrameHeader, error) {
	in.mayIdle = mayIdle && in.buffer.Buffered() == 0
	return in.framer.ReadFrameHeader()
}

// Read sends the replies to all that has been read, in one write, before it waits for more.
func (in *input) Read(buffer []byte) (int, error) {
	c := in.conn
	n, err := c.host.Read(buffer, c.pause(), in.mayIdle)
	if n > 0 {
		in.mayIdle = false
		c.resume()
		if err == ErrIdle { //nolint:errorlint // TLS has looked for an alert after these bytes
			err = nil
		}
	}
	return n, err
}

// pause holds no reply back while Serve waits for its host. It returns how many streams are open.
func (c *Conn) pause() (streams int) {
	c.mu.Lock()
	defer c.unlock()
	c.reading = false
	c.grantCredit()
	c.flush()
	return len(c.streams)
}

func (c *Conn) resume() {
	c.mu.Lock()
	defer c.unlock()
	c.reading = true
}
