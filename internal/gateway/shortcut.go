package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"

	"github.com/tallyport/quillway/internal/gateway/h2"
)

const (
	accountRoute    = "GET /v1/accounts/{address}"
	accountPrefix   = "/v1/accounts/"
	maxAddressBytes = 90 // bech32m's limit
)

// answerBalance answers a plain read of a balance on the goroutine that reads its connection. That
// is most of what wallets ask, and costs about what a refusal does, so it does not queue at the door.
// It reports false for any other request, or any other outcome, and the route then deals with it.
func (g *Gateway) answerBalance(s *h2.Stream) bool {
	address, ok := strings.CutPrefix(s.Target, accountPrefix)
	if !ok || s.Method != http.MethodGet || s.Length != 0 || len(address) > maxAddressBytes {
		return false
	}
	began, seen := time.Now(), s.Header(seenField)
	c, err := g.begin(context.Background(), seen)
	if err != nil {
		return false
	}
	c.givesUp = began // the whole connection would wait with it
	account, err := c.account(&accountInput{Address: address})
	if err != nil {
		return false
	}
	body, _ := json.Marshal(account) // it has only numbers and strings
	body = append(body, '\n')
	if !s.Reply(http.StatusOK, []hpack.HeaderField{
		{Name: "date", Value: began.UTC().Format(http.TimeFormat)},
		{Name: "content-type", Value: jsonType[0]},
		{Name: "content-length", Value: strconv.Itoa(len(body))},
		{Name: "access-control-allow-origin", Value: anyOrigin[0]},
		{Name: "access-control-expose-headers", Value: exposedHeaders[0]},
		{Name: seenField, Value: g.stamp(seen)[0]},
	}, body) {
		return false
	}
	g.metrics.balanceReads.Observe(time.Since(began).Seconds())
	return true
}
