package h2

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

func decodeAll(d *decoder, block []byte) (fields []hpack.HeaderField, err error) {
	err = d.decode(block, func(field hpack.HeaderField, _ bool) { fields = append(fields, field) })
	return fields, err
}

func withoutMarks(fields []hpack.HeaderField) (plain []hpack.HeaderField) {
	for _, field := range fields {
		plain = append(plain, hpack.HeaderField{Name: field.Name, Value: field.Value})
	}
	return plain
}

func TestEveryHeaderThatAnotherEncoderWritesIsReadAsItWasMeant(t *testing.T) {
	fields := rapid.Custom(func(t *rapid.T) hpack.HeaderField {
		return hpack.HeaderField{
			Name:      rapid.SampledFrom([]string{":path", ":method", "accept", "www-authenticate", "quillway-seen"}).Draw(t, "name"),
			Value:     strings.Repeat(rapid.SampledFrom([]string{"a", "GET", "\xff"}).Draw(t, "text"), rapid.SampledFrom([]int{0, 1, 1, 30, 127, 203, 5000}).Draw(t, "length")),
			Sensitive: rapid.IntRange(0, 5).Draw(t, "sensitive") == 0,
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		var block bytes.Buffer
		theirs, d := hpack.NewEncoder(&block), decoder{table{maxBytes: tableBytes}}
		t.Repeat(map[string]func(*rapid.T){
			"resize": func(t *rapid.T) {
				theirs.SetMaxDynamicTableSize(rapid.SampledFrom([]uint32{tableBytes, tableBytes, 500, 31, 0}).Draw(t, "most"))
			},
			"request": func(t *rapid.T) {
				block.Reset()
				sent := rapid.SliceOfN(fields, 1, 10).Draw(t, "header")
				for _, field := range sent {
					require.NoError(t, theirs.WriteField(field))
				}
				read, err := decodeAll(&d, block.Bytes())
				require.NoError(t, err)
				require.Equal(t, withoutMarks(sent), read)
				require.LessOrEqual(t, d.usedBytes, d.maxBytes)
			},
		})
	})
}

func FuzzAnyBlockThatAnotherDecoderAlsoTakesMeansTheSame(f *testing.F) {
	for _, seed := range []string{"\x82\x86\x84\x41\x03abc\xbe", "\x3f\xe1\x1f\x40\x01a\x81\x1f", "\x0f\x2f\x00", "\x10\x00\x7f"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		want, theirs := hpack.NewDecoder(tableBytes, nil).DecodeFull(block)
		read, ours := decodeAll(&decoder{table{maxBytes: tableBytes}}, block)
		if ours == nil && theirs == nil {
			require.Equal(t, withoutMarks(want), read)
		}
		require.False(t, ours == nil && theirs != nil, "it took a block of which x/net says: %v", theirs)
	})
}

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
		"a resize after a field": "\x82\x20",
	} {
		_, err := decodeAll(&decoder{table{maxBytes: tableBytes}}, []byte(block))
		require.ErrorIs(t, err, errCompression, name)
	}
}

func TestMalformedHeadersCostOnlyTheirOwnStream(t *testing.T) {
	many := make([]hpack.HeaderField, MaxFields+1)
	for i := range many {
		many[i].Name = "a"
	}
	for name, fields := range map[string][]hpack.HeaderField{
		"a capital":        {{Name: "Accept"}},
		"no name":          {{}},
		"a newline":        {{Name: "a", Value: "b\r\nc: d"}},
		"a second path":    {{Name: ":path", Value: "/other"}},
		"a late host":      {{Name: "a"}, {Name: ":authority", Value: "late"}},
		"a reply's status": {{Name: ":status", Value: "200"}},
		"too many":         many,
		"too long":         {{Name: "a", Value: strings.Repeat("b", 5000)}},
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

func TestHeadersThatNeverEndCostTheConnection(t *testing.T) {
	r := dialRaw(t, generous(), new(host))
	require.NoError(t, r.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x82}}))
	for range 2 * generous().MaxHeaderBytes / frameBytes {
		require.NoError(t, r.WriteContinuation(1, false, make([]byte, frameBytes)))
	}
	require.Equal(t, http2.ErrCodeProtocol, r.complaint(t))
}
