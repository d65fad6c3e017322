package once_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/internal/once"
)

// The cases that the TypeScript client runs too. A field that is left out is zero, false or empty.
type cases struct {
	About  string
	Orders []struct {
		Name   string
		Order  once.Order
		Script []event
	}
	Begin []struct {
		Name          string
		Opening, Want once.Checkpoint
		Stored        uint64
	}
	Extend []struct {
		Name          string
		From, Account once.Checkpoint
		Sent          []once.Sent
		Earlier       bool
		Missing       int64
		Want          *once.Checkpoint
	}
	Carry []struct {
		Name                string
		Last, Opening, Want once.Checkpoint
		Sent                []once.Sent
		LastHeight          uint64 `json:"last_height"`
	}
	Mint []struct {
		Name, Chain, Account, Random, Text string
		Signatures                         []string
		LooksMinted                        bool             `json:"looks_minted"`
		At                                 *once.Checkpoint // nil for an ordinary text
	}
}

// An event does what its fields say, in their order.
type event struct {
	View          map[string]json.RawMessage // each replaces that field of the view, whole
	Heard, Cancel string
	Join          *once.Retry
	Cleared       *once.Checkpoint
	Used          *once.Use
	Next          *once.Step
}

func read(t *testing.T) (all cases) {
	data, err := os.ReadFile("testdata/cases.json")
	require.NoError(t, err)
	decode(t, data, &all)
	return all
}

func decode(t *testing.T, data []byte, value any) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	require.NoError(t, decoder.Decode(value))
}

func TestEveryScriptedOrder(t *testing.T) {
	for _, c := range read(t).Orders {
		t.Run(c.Name, func(t *testing.T) {
			order, fields := c.Order, map[string]json.RawMessage{}
			for i, e := range c.Script {
				for name, value := range e.View {
					fields[name] = value
				}
				if e.Heard != "" {
					order.Heard(e.Heard)
				}
				if e.Cancel != "" {
					order.Cancel(e.Cancel)
				}
				if e.Join != nil {
					order.Join(*e.Join)
				}
				if e.Cleared != nil {
					order.Cleared(*e.Cleared)
				}
				if e.Used != nil {
					order.Used(*e.Used)
				}
				if e.Next != nil {
					var view once.View
					data, err := json.Marshal(fields)
					require.NoError(t, err)
					decode(t, data, &view)
					require.Equal(t, *e.Next, order.Next(view), "event %d", i+1)
				}
			}
		})
	}
}

func TestEveryScriptedBook(t *testing.T) {
	all := read(t)
	for _, c := range all.Begin {
		require.Equal(t, c.Want, once.Begin(c.Opening, c.Stored), c.Name)
	}
	for _, c := range all.Extend {
		to, missing := once.Extend(c.From, c.Account, c.Sent, c.Earlier)
		require.Equal(t, c.Missing, missing, c.Name)
		if missing == 0 {
			require.Equal(t, *c.Want, to, c.Name)
		}
	}
	for _, c := range all.Carry {
		require.Equal(t, c.Want, once.Carry(c.Last, c.Sent, c.LastHeight, c.Opening), c.Name)
	}
}

func TestEveryScriptedText(t *testing.T) {
	fromHex := func(text string) []byte {
		data, err := hex.DecodeString(text)
		require.NoError(t, err)
		return data
	}
	for _, c := range read(t).Mint {
		chain, account := [32]byte(fromHex(c.Chain)), [32]byte(fromHex(c.Account))
		key := once.NewMintKey([][]byte{fromHex(c.Signatures[0]), fromHex(c.Signatures[1])})
		require.Equal(t, c.LooksMinted, once.LooksMinted(chain, account, c.Text), c.Name)
		at, isMinted := once.MintedAt(chain, account, key, c.Text)
		require.Equal(t, c.At != nil, isMinted, c.Name)
		if isMinted {
			require.Equal(t, *c.At, at, c.Name)
			require.Equal(t, c.Text, once.Mint(chain, account, key, at, [16]byte(fromHex(c.Random))), c.Name)
		}
	}
}
