package gateway

import (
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
