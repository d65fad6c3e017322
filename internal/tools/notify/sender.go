package notify

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/ledger"
)

const (
	requestTimeout = 15 * time.Second // the least that Standard Webhooks advises
	maxReplyBytes  = 64 << 10
	warnEvery      = 10 * time.Second
)

// A sender makes the requests.
type sender struct {
	http     *http.Client
	secrets  []Secret
	log      *slog.Logger
	warnings rate.Sometimes
}

func newSender(config Config, concurrency int) *sender {
	return &sender{secrets: config.Secrets, log: config.Log, warnings: rate.Sometimes{Interval: warnEvery}, http: &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: dial.Default.DialContext, ForceAttemptHTTP2: true, DisableCompression: true,
			MaxIdleConnsPerHost: 2 * concurrency, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: requestTimeout, MaxResponseHeaderBytes: maxReplyBytes,
			HTTP2: &http.HTTP2Config{SendPingTimeout: requestTimeout},
		},
		// A redirect would turn the post into a get, whose success would pass for a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// send reports whether the endpoint has taken a message.
func (s *sender) send(ctx context.Context, url string, account ledger.Key, message []byte) bool {
	err := s.post(ctx, url, string(message[:idBytes]), message[idBytes:])
	if err != nil && ctx.Err() == nil {
		s.warnings.Do(func() {
			s.log.Warn("a webhook was not taken, and will be sent again", "account", account.Address(), "error", err)
		})
	}
	return err == nil
}

func (s *sender) post(ctx context.Context, url, id string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	now := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "User-Agent": {"quillway-notify"},
		"Webhook-Id": {id}, "Webhook-Timestamp": {now}, "Webhook-Signature": {signature(s.secrets, id, now, body)},
	}
	response, err := s.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxReplyBytes) // only so that the connection can be used again
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s answered %d", request.URL.Redacted(), response.StatusCode)
	}
	return nil
}
