package h2

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

func TestAnotherDecoderReadsEveryHeaderAsItWasMeant(t *testing.T) {
	fields := rapid.Custom(func(t *rapid.T) hpack.HeaderField {
		return hpack.HeaderField{
			Name:  rapid.SampledFrom([]string{":status", "date", "content-length", "quillway-seen"}).Draw(t, "name"),
			Value: strings.Repeat(rapid.SampledFrom([]string{"a", "b", "\xff"}).Draw(t, "text"), rapid.SampledFrom([]int{0, 1, 1, 30, 203, 2000}).Draw(t, "length")),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		e, decoder := encoder{table: table{maxBytes: replyTableBytes}}, hpack.NewDecoder(tableBytes, nil)
		t.Repeat(map[string]func(*rapid.T){
			"limit": func(t *rapid.T) {
				most := rapid.SampledFrom([]uint32{tableBytes, tableBytes, 1 << 20, 500, 100, 31, 0}).Draw(t, "most")
				e.limit(most)
				decoder.SetAllowedMaxDynamicTableSize(most)
				decoder.SetMaxDynamicTableSize(most)
			},
			"reply": func(t *rapid.T) {
				var block []byte
				sent := rapid.SliceOfN(fields, 1, 10).Draw(t, "header")
				for _, field := range sent {
					block = e.appendField(block, field)
				}
				got, err := decoder.DecodeFull(block)
				require.NoError(t, err)
				require.Equal(t, sent, got)
			},
		})
	})
}

func TestAFieldThatIsRepeatedTakesOneByte(t *testing.T) {
	e, field := encoder{table: table{maxBytes: replyTableBytes}}, hpack.HeaderField{Name: "cache-control", Value: "no-store"}
	e.appendField(nil, field)
	require.Len(t, e.appendField(nil, field), 1)
}

func TestLengthsPushNoFieldOutOfTheTable(t *testing.T) {
	e, field := encoder{table: table{maxBytes: replyTableBytes}}, hpack.HeaderField{Name: "cache-control", Value: "no-store"}
	e.appendField(nil, field)
	for length := range 100 {
		e.appendField(nil, hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(length)})
	}
	require.Len(t, e.appendField(nil, field), 1)
}
