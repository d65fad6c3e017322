package h2

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestABlockThatCannotBeDecodedIsRefused(t *testing.T) {
	for name, block := range map[string]string{
		"index 0":                "\x80",
		"an index past the end":  "\xbe",
		"a name past the end":    "\x7e\x00",
		"a number cut short":     "\xff\x80",
		"a number without end":   "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
		"a string cut short":     "\x41\x05abc",
		"no value":               "\x41",
		"bad padding":            "\x41\x81\x00",
		"too large a table":      "\x3f\xe2\x1f",
		"a resize after a field": "\x41\x01a\x20",
	} {
		r := dialRaw(t, generous(), new(host))
		require.NoError(t, r.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(block), EndHeaders: true}))
		require.Equal(t, http2.ErrCodeCompression, r.complaint(t), name)
	}
}

func TestMalformedHeadersCostOnlyTheirOwnStream(t *testing.T) {
	for name, fields := range map[string][]hpack.HeaderField{
		"a capital":        {{Name: "Accept"}},
		"no name":          {{}},
		"a newline":        {{Name: "a", Value: "b\r\nc: d"}},
		"a padded value":   {{Name: "a", Value: " b"}},
		"two lengths":      {{Name: "content-length", Value: "0"}, {Name: "content-length", Value: "5"}},
		"a second path":    {{Name: ":path", Value: "/other"}},
		"a late host":      {{Name: "a"}, {Name: ":authority", Value: "late"}},
		"a reply's status": {{Name: ":status", Value: "200"}},
	} {
		t.Run(name, func(t *testing.T) {
			config := generous()
			config.MaxHeaderBytes = 5000
			r := dialRaw(t, config, &host{answer: echo})
			require.NoError(t, writeRequest(r.Framer, 1, true, fields...))
			require.Equal(t, http2.ErrCodeProtocol, next[*http2.RSTStreamFrame](t, r).ErrCode)
			require.NoError(t, writeRequest(r.Framer, 3, true))
			require.EqualValues(t, 3, next[*http2.HeadersFrame](t, r).StreamID)
		})
	}
}

func TestHeadersOverTheLimitsAreDroppedAndTheirRequestCanBeRefused(t *testing.T) {
	many := make([]hpack.HeaderField, MaxFields+1)
	for i := range many {
		many[i].Name = "a"
	}
	for name, fields := range map[string][]hpack.HeaderField{
		"too many": many,
		"too long": {{Name: "a", Value: strings.Repeat("b", 5000)}},
	} {
		t.Run(name, func(t *testing.T) {
			config, heads := generous(), make(chan Head, 2)
			config.MaxHeaderBytes = 5000
			r := dialRaw(t, config, &host{answer: func(s *Stream, head Head, _ []byte) {
				heads <- head
				echo(s, head, nil)
			}})
			require.NoError(t, writeRequest(r.Framer, 1, true, fields...))
			require.NoError(t, writeRequest(r.Framer, 3, true, fields[1:]...))
			for _, id := range []uint32{1, 3} {
				require.Equal(t, id, next[*http2.HeadersFrame](t, r).StreamID)
				head := <-heads
				require.Equal(t, id == 1, head.TooLarge)
				require.Len(t, head.Header, len(fields)-1)
			}
		})
	}
}

func TestHeadersThatNeverEndCostTheConnection(t *testing.T) {
	r := dialRaw(t, generous(), new(host))
	require.NoError(t, r.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x82}}))
	for range 2 * generous().MaxHeaderBytes / frameBytes {
		require.NoError(t, r.WriteContinuation(1, false, make([]byte, frameBytes)))
	}
	require.Equal(t, http2.ErrCodeProtocol, r.complaint(t))
}
