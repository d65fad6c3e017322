package gateway

import (
	"net/http"
	"net/url"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyport/quillway/client/api"
)

func (req *request) parseAllowStale(query url.Values) (err error) {
	req.allowStale, err = parseFlag(query, api.AllowStale)
	return err
}

// describeStale gives an operation's answers the header that marks them as stale, and every read the parameter that asks for one.
func describeStale(op *huma.Operation) {
	if op.Method == http.MethodGet {
		op.Parameters = append(op.Parameters, &huma.Param{
			Name: api.AllowStale, In: "query", Schema: &huma.Schema{Type: huma.TypeBoolean},
			Description: "Answer even if too few signers vouch for this gateway. The answer is still never older than the token.",
		})
	}
	for _, response := range op.Responses {
		if response.Headers == nil {
			response.Headers = map[string]*huma.Param{}
		}
		response.Headers[api.StaleHeader] = &huma.Param{
			Description: "height=N, age_ms=M if too few signers vouch for the answer: the gateway's height, and how long ago it was last known to be current.",
			Schema:      &huma.Schema{Type: huma.TypeString},
		}
	}
}

// readAt has a stale answer's mark name the height at which the answer is read. Blocks may come before that, and after.
func (req *request) readAt(height uint64) {
	if req.stale != nil {
		req.stale.Height = height
	}
}
