package notify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/ledger"
)

const (
	requestTimeout = 15 * time.Second // the least that Standard Webhooks advises
	awakeWithin    = 3 * time.Second  // for an answer to HEAD, at the end of a request that hangs
	userAgent      = "quillway-notify"
	maxReplyBytes  = 64 << 10
	warnEvery      = 10 * time.Second
)

// A sender makes the requests.
type sender struct {
	http     *http.Client
	usualURL string
	secrets  []Secret // of the usual url
	log      *slog.Logger
	monitor  *Monitor
	warnings rate.Sometimes
}

func newSender(config Config, concurrency int) *sender {
	return &sender{usualURL: config.URL, secrets: config.Secrets, log: config.Log, monitor: config.Monitor, warnings: rate.Sometimes{Interval: warnEvery}, http: &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: dial.Default.DialContext, ForceAttemptHTTP2: true, DisableCompression: true,
			MaxIdleConnsPerHost: 2 * concurrency, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: requestTimeout, MaxResponseHeaderBytes: maxReplyBytes,
			HTTP2: dial.Pings(),
		},
		// A redirect would turn the post into a get, whose success would pass for a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (s *sender) secretsOf(url string) (secrets []Secret) {
	if url == s.usualURL {
		return s.secrets
	}
	for _, secret := range s.secrets {
		secrets = append(secrets, secret.For(url))
	}
	return secrets
}

// A reply is what came of a request. Its status is 0 if none came.
type reply struct {
	status int
	rest   time.Duration // for which the endpoint has asked to be left alone
	// isCrash says that it answered 5xx and asked for no rest, or hung up, or hung on this request alone.
	isCrash bool
}

func (r reply) isTaken() bool { return r.status/100 == 2 }

func (s *sender) send(ctx context.Context, url string, account ledger.Key, message []byte) reply {
	r, err := s.post(ctx, url, string(message[:idBytes]), message[idBytes:])
	s.monitor.sent(r, url == s.usualURL)
	if err != nil && ctx.Err() == nil {
		s.warnings.Do(func() {
			s.log.Warn("a webhook was not taken, and will be sent again", "account", account.Address(), "error", err)
		})
	}
	return r
}

func (s *sender) post(ctx context.Context, url, id string, body []byte) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return reply{}, err
	}
	now := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "User-Agent": {userAgent},
		"Webhook-Id": {id}, "Webhook-Timestamp": {now}, "Webhook-Signature": {signature(s.secretsOf(url), id, now, body)},
	}
	var isAwake atomic.Bool
	late := time.AfterFunc(requestTimeout-awakeWithin, func() { isAwake.Store(s.answersAtAll(ctx, url)) })
	response, err := s.http.Do(request)
	if late.Stop(); errors.Is(ctx.Err(), context.DeadlineExceeded) && err != nil {
		return reply{isCrash: isAwake.Load()}, err
	} else if err != nil {
		failure, isNetwork := errors.AsType[*net.OpError](err)
		return reply{isCrash: ctx.Err() == nil && (!isNetwork || failure.Op == "read" || failure.Op == "write")}, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxReplyBytes) // only so that the connection can be used again
	r := reply{status: response.StatusCode, rest: retryAfter(response.Header.Get("Retry-After"))}
	if r.isCrash = r.status/100 == 5 && r.rest == 0; !r.isTaken() {
		return r, fmt.Errorf("%s answered %d", request.URL.Redacted(), r.status)
	}
	return r, nil
}

// answersAtAll tells an endpoint that hangs on one webhook from one that is frozen or cut off. That one must be sent no later
// webhook, which it might take first when it wakes.
func (s *sender) answersAtAll(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return false
	}
	request.Header.Set("User-Agent", userAgent)
	response, err := s.http.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode <= http.StatusNotImplemented // the others are a proxy's, for a server that is not there
}

// retryAfter reads seconds or a date. Anything else asks for no rest.
func retryAfter(header string) time.Duration {
	if date, err := http.ParseTime(header); err == nil {
		return max(time.Until(date), 0)
	}
	seconds, _ := strconv.ParseUint(header, 10, 32) // too large a number gives the largest
	return time.Duration(seconds) * time.Second
}
