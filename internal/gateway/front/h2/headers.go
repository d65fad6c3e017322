package h2

import (
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A Head is what a request begins with.
type Head struct {
	Method, Host string
	Target       string              // the path and query, as sent
	Header       []hpack.HeaderField // with names in lower case
	Length       int64               // of the body; -1 if the client has not said
	TooLarge     bool                // it was over the limits, so any of the above may be missing, and it must be refused
}

// Get returns the first value of a header, whose name must be given in lower case.
func (h *Head) Get(name string) string {
	for i := range h.Header {
		if h.Header[i].Name == name {
			return h.Header[i].Value
		}
	}
	return ""
}

// headers are what a HEADERS frame and its continuations say: a request's head, or its trailers.
type headers struct {
	Head
	id, parent uint32
	endsStream bool
	scheme     string
	pseudo     uint8 // a bit for each of pseudoNames that it has
	malformed  bool
	hasCookie  bool
	fields     int
	leftBytes  int
}

var pseudoNames = [...]string{":method", ":path", ":scheme", ":authority"}

var errCompression = http2.ConnectionError(http2.ErrCodeCompression)

// expand decodes a block of headers. It goes on to the end of a malformed one, to keep the table in step with the client's.
func (c *Conn) expand(h *headers, block []byte) error {
	c.expanding, h.leftBytes = h, c.config.MaxHeaderBytes
	_, err := c.decoder.Write(block)
	if c.expanding = nil; err != nil || c.decoder.Close() != nil {
		return errCompression
	}
	return nil
}

// add takes the next field.
func (h *headers) add(field hpack.HeaderField) {
	const usualFields = 4
	h.fields, h.leftBytes = h.fields+1, h.leftBytes-int(field.Size())
	switch {
	case h.malformed || h.TooLarge:
	case h.leftBytes >= 0 && h.hasCookie && field.Name == "cookie": // a client may send each in a field of its own, and no route reads any
	case h.leftBytes < 0 || len(h.Header) == MaxFields:
		h.TooLarge = true
	case !isValid(field) || onlyForHTTP1(field):
		h.malformed = true
	case field.IsPseudo():
		i, values := slices.Index(pseudoNames[:], field.Name), [len(pseudoNames)]*string{&h.Method, &h.Target, &h.scheme, &h.Host}
		if h.malformed = i < 0 || h.pseudo&(1<<i) != 0 || len(h.Header) > 0; !h.malformed {
			*values[i], h.pseudo = field.Value, h.pseudo|1<<i
		}
	case h.Header == nil:
		h.Header = append(make([]hpack.HeaderField, 0, usualFields), field)
	default:
		h.Header = append(h.Header, field)
	}
	h.hasCookie = h.hasCookie || field.Name == "cookie"
}

func isValid(field hpack.HeaderField) bool {
	return httpguts.ValidHeaderFieldName(strings.TrimPrefix(field.Name, ":")) && field.Name == strings.ToLower(field.Name) &&
		httpguts.ValidHeaderFieldValue(field.Value) && len(textproto.TrimString(field.Value)) == len(field.Value)
}

func onlyForHTTP1(field hpack.HeaderField) bool {
	switch field.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	}
	return field.Name == "te" && !strings.EqualFold(field.Value, "trailers")
}

// gather takes a frame of headers, which the framer has seen to be in order, and reports whether they are whole.
func (c *Conn) gather(h *headers, frame http2.Frame) (whole bool, err error) {
	var block []byte
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		*h = headers{id: f.StreamID, parent: f.Priority.StreamDep, endsStream: f.StreamEnded()}
		block, whole = f.HeaderBlockFragment(), f.HeadersEnded()
	case *http2.ContinuationFrame:
		block, whole = f.HeaderBlockFragment(), f.HeadersEnded()
	}
	if !whole || c.fragments != nil {
		if len(c.fragments)+len(block) > 2*c.config.MaxHeaderBytes {
			return false, errProtocol
		}
		if c.fragments = append(c.fragments, block...); !whole {
			return false, nil
		}
		block, c.fragments = c.fragments, nil
	}
	return true, c.expand(h, block)
}

func (c *Conn) receiveHeaders(h *headers) (none arrival, err error) {
	switch s := c.streams.find(h.id); {
	case h.id%2 == 0 || h.parent == h.id:
		return none, errProtocol
	case s != nil && s.complete:
		return none, s.violation(http2.ErrCodeStreamClosed)
	case s != nil && (!h.endsStream || h.pseudo != 0 || h.malformed || h.TooLarge):
		return none, s.violation(http2.ErrCodeProtocol)
	case s != nil:
		return s.receive(nil, 0, true) // trailers
	case h.id <= c.lastID && h.pseudo != 0:
		return none, errProtocol // a request that would otherwise wait for ever
	case h.id <= c.lastID || c.leaving:
		return none, nil // sent before the client had heard
	}
	c.lastID = h.id
	if len(c.streams) >= c.config.MaxStreams {
		return none, http2.StreamError{StreamID: h.id, Code: http2.ErrCodeRefusedStream}
	}
	return c.open(h)
}

func (c *Conn) open(h *headers) (none arrival, err error) {
	s := &Stream{conn: c, id: h.id, headOnly: h.Method == http.MethodHead, receiveWindow: window{size: streamWindowBytes}}
	isWhole := h.Method != "" && h.Target != "" && h.scheme != ""
	if h.Method == http.MethodConnect { // which names only a host, as in HTTP/1.1
		isWhole, h.Target = h.Host != "" && h.Target == "" && h.scheme == "", h.Host
	}
	if h.malformed || !h.TooLarge && !isWhole {
		return none, s.violation(http2.ErrCodeProtocol)
	}
	h.Length = -1
	for _, field := range h.Header {
		if field.Name != "content-length" {
			continue
		}
		length, err := strconv.ParseUint(field.Value, 10, 63)
		if err != nil || length > 0 && h.endsStream || h.Length >= 0 && h.Length != int64(length) {
			return none, s.violation(http2.ErrCodeProtocol)
		}
		h.Length = int64(length)
	}
	if h.endsStream {
		s.complete, h.Length = true, 0
	} else if strings.EqualFold(h.Get("expect"), "100-continue") {
		s.writeHeaders(http.StatusContinue, nil, false)
	}
	s.expectedBytes, c.streams = h.Length, append(c.streams, numbered{s.id, s})
	return arrival{stream: s, opens: true, last: s.complete}, nil
}
