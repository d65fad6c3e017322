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

// plainBalance is a shortcut for most of what wallets ask. It returns the body of the reply to a read
// of a balance that needs no proof, no wait and no refusal. For all else it returns nil, and the
// routes deal with that.
func (g *Gateway) plainBalance(method, target, seen string) []byte {
	address, ok := strings.CutPrefix(target, accountPrefix)
	if !ok || method != http.MethodGet || len(address) > maxAddressBytes {
		return nil
	}
	c, err := g.begin(context.Background(), seen)
	if err != nil {
		return nil
	}
	c.givesUp = time.Unix(0, 0)
	account, err := c.account(&accountInput{Address: address})
	if err != nil {
		return nil
	}
	body, _ := json.Marshal(account) // it has only numbers and strings
	return append(body, '\n')
}

// answerBalance takes the shortcut on the goroutine that reads the stream's connection, and reports
// whether it could. That costs about what a refusal does, so it does not queue at the door.
func (g *Gateway) answerBalance(s *h2.Stream) bool {
	began, seen := time.Now(), s.Header(seenField)
	body := g.plainBalance(s.Method, s.Target, seen)
	if body == nil {
		return false
	}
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
