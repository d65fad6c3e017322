package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger/codec"
)

func TestDecodeJSONDropsNothing(t *testing.T) {
	var document struct {
		Weight uint64 `json:"weight"`
		Keys   []map[string]int
	}
	require.NoError(t, codec.DecodeJSON([]byte(`{"weight": 18446744073709551615, "keys": [{"a": 1}, {"a": 2}]}`+"\r\n"), &document))
	for text, want := range map[string]string{
		`{"weight": 1, "wait": 2}`:      `unknown field "wait"`,
		`{"weight": 1, "weight": 2}`:    "repeated",
		`{"weight": 1, "WEIGHT": 2}`:    "repeated",
		`{"keys": [], "\u212aeys": []}`: "repeated",
		`{"keys": [{"a": 1, "a": 2}]}`:  "repeated",
		`{"weight": 1} {"weight": 2}`:   "more text",
		`{"weight": 1}, "weight": 2}`:   "more text",
	} {
		require.ErrorContains(t, codec.DecodeJSON([]byte(text), &document), want, text)
	}
}
