package gateway

import (
	"bufio"
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

func TestABodyHasNoFieldThatWouldBeIgnored(t *testing.T) {
	require.NoError(t, decode([]byte(`{ "transfer" : "00" }`), new(api.SubmitRequest)))
	for _, body := range []string{`{"transfer":"00","wait":"final"}`, `{"transfer":"00","transfer":"01"}`, `{"transfer":"00"}{"transfer":"01"}`} {
		require.Error(t, decode([]byte(body), new(api.SubmitRequest)), body)
	}
	for _, body := range []string{`{"transfers":["00"],"transfer":"01"}`, `{"transfers":["00"],"transfers":["01"]}`} {
		require.Nil(t, plainTexts([]byte(body)), body)
		require.Error(t, decode([]byte(body), new(api.BatchRequest)), body)
	}
}

func TestAStreamTakesItsAccountsInABody(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	paid := s.pay(0, 1, 0)
	s.seal(paid)
	body := api.EventsRequest{Accounts: append(slices.Repeat([]string{key(7).String()}, maxStreamAccounts-1), key(1).Address())}
	response, err := http.Post(s.url+"/v1/events?from=1", jsonType, bytes.NewReader(encode(body)))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	for lines := bufio.NewScanner(response.Body); !strings.Contains(lines.Text(), s.id(paid)); {
		require.True(t, lines.Scan())
		require.NotEqual(t, "event: block", lines.Text(), "the transfer was left out")
	}
}

func TestHeadersThatAreTooLongAreNotBlamedOnTheBody(t *testing.T) {
	t.Parallel()
	response, err := http.Get(newWorld(t).open().url + "/v1/status?" + strings.Repeat("a", 100<<10))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
}
