package mux

import (
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// maxFields bounds the headers that are kept of a reply.
const maxFields = 128

var errTooLarge = errors.New("the reply is too large")

// A reader takes in a connection's frames.
type reader struct {
	*conn
	decoder  *hpack.Decoder
	heading  *Reply // whose headers are being decoded
	endsBody bool   // those headers are the last of their stream
	spare    *Reply // to be used again
	received int    // bytes that have not been given back to the server's window
}

func newReader(c *conn) *reader {
	r := &reader{conn: c}
	r.decoder = hpack.NewDecoder(tableBytes, func(field Field) {
		if field.Name == ":status" {
			r.heading.Status, _ = strconv.Atoi(field.Value) // 0 is no status that a caller accepts
		} else if len(r.heading.Header) < maxFields {
			r.heading.Header = append(r.heading.Header, field)
		}
	})
	return r
}

// run reads until the connection must end, and says why.
func (r *reader) run() error {
	for {
		frame, err := r.framer.ReadFrame()
		if err != nil {
			return err
		}
		r.silentPeriods.Store(0)
		switch f := frame.(type) {
		case *http2.HeadersFrame:
			r.endsBody = f.StreamEnded()
			err = r.readHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
		case *http2.ContinuationFrame:
			err = r.readHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
		case *http2.DataFrame:
			r.readData(f)
		default:
			err = r.readControl(frame)
		}
		if err != nil {
			return err
		}
	}
}

// find returns a stream and its reply so far. If its caller has given up, the stream is nil and the reply is scratch.
func (r *reader) find(id uint32) (*stream, *Reply) {
	r.mu.Lock()
	s := r.open[id]
	r.mu.Unlock()
	switch {
	case s == nil:
		return nil, new(Reply)
	case s.reply != nil:
	case r.spare != nil:
		s.reply, r.spare = r.spare, nil
	default:
		s.reply = new(Reply)
	}
	return s, s.reply
}

// readHeaders decodes even what nobody waits for, since later headers may refer to it.
func (r *reader) readHeaders(id uint32, fragment []byte, isLast bool) error {
	var s *stream
	s, r.heading = r.find(id)
	if _, err := r.decoder.Write(fragment); err != nil || !isLast {
		return err
	}
	if s != nil && r.endsBody {
		r.deliver(s, s.reply.Body)
	}
	return r.decoder.Close()
}

func (r *reader) readData(f *http2.DataFrame) {
	if r.received += int(f.Length); r.received > receiveWindowBytes/2 {
		r.mu.Lock()
		_ = r.framer.WriteWindowUpdate(0, uint32(r.received))
		r.mu.Unlock()
		r.received = 0
		r.wakeWriter()
	}
	switch s, reply := r.find(f.StreamID); {
	case s == nil:
	case len(reply.Body)+len(f.Data()) > MaxReplyBytes:
		r.cancel(s, errTooLarge)
	case f.StreamEnded() && len(reply.Body) == 0:
		r.deliver(s, f.Data()) // most replies are one frame, and are never copied
	default:
		if reply.Body = append(reply.Body, f.Data()...); f.StreamEnded() {
			r.deliver(s, reply.Body)
		}
	}
}

func (r *reader) deliver(s *stream, body []byte) {
	r.mu.Lock()
	if s.released {
		r.mu.Unlock()
		return
	}
	if len(s.Body) > 0 { // the server has answered without reading it all
		_ = r.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
		r.wakeWriter()
	}
	r.release(s)
	r.mu.Unlock()

	reply, buffer := s.reply, s.reply.Body[:0]
	reply.Body = body
	s.done(reply, nil)
	s.done = nil // a stopped timer may keep the stream in memory for a while
	*reply, r.spare = Reply{Header: reply.Header[:0], Body: buffer}, reply
}

func (r *reader) readControl(frame http2.Frame) error {
	defer r.wakeWriter()
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.open[frame.Header().StreamID]
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return errors.Join(f.ForeachSetting(r.apply), r.framer.WriteSettingsAck())
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			return r.framer.WritePing(true, f.Data)
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			r.window += int(f.Increment)
		} else if s != nil {
			s.credit += int(f.Increment)
		}
	case *http2.RSTStreamFrame:
		if s != nil {
			r.fail(s, fmt.Errorf("the server reset the request: %v", f.ErrCode))
		}
	case *http2.GoAwayFrame:
		r.leaving.Store(true)
		r.failFrom(f.LastStreamID+1, errGoneAway)
	}
	return nil
}

func (r *reader) apply(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingMaxConcurrentStreams:
		r.allowed.Store(int64(setting.Val))
	case http2.SettingInitialWindowSize:
		r.streamWindow = int(setting.Val)
	case http2.SettingHeaderTableSize:
		r.encoder.SetMaxDynamicTableSize(setting.Val)
		r.indexed = nil
	}
	return setting.Valid()
}
