package client_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func TestLinksAreReadAndWrittenAsTheVectorsSay(t *testing.T) {
	var vectors struct {
		ChainID ledger.Hash `json:"chain_id"`
		Good    []struct {
			Text, To, Memo, Ref string
			Amount              uint64 `json:",string"`
			Expires             int64
			Also                []string
		}
		Bad map[string]string
	}
	require.NoError(t, json.Unmarshal(must(os.ReadFile("testdata/links.json")), &vectors))
	require.NotEmpty(t, vectors.Good)
	for _, v := range vectors.Good {
		for _, text := range append(v.Also, v.Text) {
			link, err := client.ParseLink(text, vectors.ChainID)
			require.NoError(t, err, text)
			require.Equal(t, []any{v.To, v.Amount, v.Memo, v.Expires, v.Ref}, []any{link.To.Address(), link.Amount, link.Memo, max(link.Expires.Unix(), 0), link.Ref()})
			require.Equal(t, v.Text, must(link.Text(vectors.ChainID)))
		}
		for end := range len(v.Text) {
			_, err := client.ParseLink(v.Text[:end], vectors.ChainID)
			require.Error(t, err, "cut at %d", end)
		}
	}
	for text, complaint := range vectors.Bad {
		_, err := client.ParseLink(text, vectors.ChainID)
		require.ErrorContains(t, err, complaint, text)
	}
}
