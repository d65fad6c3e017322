package gateway

import (
	"context"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/door"
	"github.com/tallyport/quillway/internal/gateway/h2"
)

var (
	anyOrigin      = []string{"*"}
	exposedHeaders = []string{api.SeenHeader + ", Retry-After"}
	jsonType       = []string{"application/json"}
)

const retryAfterSeconds = "1"

func allowAnyOrigin(h http.Header) {
	h["Access-Control-Allow-Origin"], h["Access-Control-Expose-Headers"] = anyOrigin, exposedHeaders
}

// An exchange is one request and its reply. It leaves its place at the door before anything that a
// client can make slow: a wait, a read of the body, or a write.
type exchange struct {
	http.ResponseWriter
	gateway *Gateway
	place   door.Place
	began   time.Time
	seen    string
	route   string
	status  int

	http1Body io.Reader // nil over HTTP/2, where a reply can overtake its request

	// What it has taken of the quotas.
	requests, headBytes int64
	body                meteredBody

	waiter    *waiter // while there is one, what the route writes is not the reply
	suspended bool    // its goroutine has ended, but it has not
}

// ServeHTTP does what every route has in common: bounds, tokens, CORS and metrics.
func (x *exchange) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x.ResponseWriter, x.began, x.seen = w, time.Now(), r.Header.Get(api.SeenHeader)
	defer x.finish()
	// The API holds no secret and takes no cookie. A devnet's controls are for its own pages only.
	if !strings.HasPrefix(r.URL.Path, devnetPrefix) {
		allowAnyOrigin(w.Header())
		if r.Method == http.MethodPost {
			r.Header["Content-Type"] = jsonType // as curl -d would not say
		}
	}
	if !x.takeQuotas(r) {
		writeProblem(x, errOverloaded)
		return
	}
	if body := x.gateway.plainBalance(r.Method, r.RequestURI, x.seen); body != nil {
		x.route, w.Header()["Content-Type"] = accountRoute, jsonType
		_, _ = x.Write(body) // the client has gone
		return
	}
	r = r.WithContext(exchangeContext{r.Context(), x}) // a copy: the server still needs the body that it made
	if r.Method == http.MethodPost {
		x.body = meteredBody{Reader: r.Body, quota: &x.gateway.limits.bodyBytes, place: &x.place}
		r.Body = io.NopCloser(&x.body) // the server closes it, and until then a refusal can discard the rest
	}
	x.gateway.mux.ServeHTTP(x, r)
	if x.route = r.Pattern; x.waiter != nil {
		x.await()
	}
}

func (x *exchange) takeQuotas(r *http.Request) bool {
	limits := x.gateway.limits
	if !isProbe(r.Method, r.RequestURI) {
		if !limits.requests.take(1) {
			return false
		}
		x.requests = 1
	}
	if n := headBytes(r); n > usualHeadBytes {
		if !limits.headBytes.take(n) {
			return false
		}
		x.headBytes = n
	}
	return true
}

// await sends the waiter's reply when its wait is over. Only over HTTP/1.1 does that take a goroutine.
func (x *exchange) await() {
	w := x.waiter
	for !w.over() {
		if stream, ok := x.ResponseWriter.(h2.Suspender); ok {
			x.suspended = true
			stream.Suspend(w.sleep, x.resume)
			return
		}
		woken := make(chan struct{})
		w.sleep(func() { close(woken) })
		<-woken
	}
	x.dropWaiter()
	if reply, err := w.reply(); err != nil {
		writeProblem(x, problem(err))
	} else {
		x.Header()["Content-Type"] = jsonType
		_ = jsonFormat.Marshal(x, reply) // the client has gone
	}
}

func (x *exchange) resume() {
	x.suspended = false
	defer x.finish()
	x.await()
}

func (x *exchange) dropWaiter() {
	if x.waiter != nil {
		x.waiter.leave()
		x.waiter = nil
	}
}

// headBytes is about what a request's URL and headers take up for as long as it waits.
func headBytes(r *http.Request) int64 {
	const fieldOverheadBytes = 64
	n := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			n += len(name) + len(value) + fieldOverheadBytes
		}
	}
	return int64(n)
}

// An exchangeContext gives up its request's place when it is asked for Done, as it is by all who are
// about to wait.
type exchangeContext struct {
	context.Context
	exchange *exchange
}

func (c exchangeContext) Done() <-chan struct{} {
	c.exchange.place.Leave()
	return c.Context.Done()
}

type exchangeKey struct{}

func (c exchangeContext) Value(key any) any {
	if key == (exchangeKey{}) {
		return c.exchange
	}
	return c.Context.Value(key)
}

func exchangeOf(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

func (x *exchange) WriteHeader(status int) {
	if x.place.Leave(); x.waiter != nil {
		return
	}
	if status == http.StatusTooManyRequests && x.http1Body != nil {
		discard(x.http1Body)
	}
	x.status = status
	x.Header()[api.SeenHeader] = x.gateway.stamp(x.seen)
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		x.Header().Set("Retry-After", retryAfterSeconds)
	}
	x.ResponseWriter.WriteHeader(status)
}

func (x *exchange) Write(data []byte) (int, error) {
	const fitsInSocketBytes = 16 << 10
	if x.waiter != nil {
		return len(data), nil
	}
	if x.status == 0 {
		x.WriteHeader(http.StatusOK)
	}
	// A deadline is not free, so small replies get one only in a crowd.
	if len(data) > fitsInSocketBytes || runtime.NumGoroutine() > maxRequests {
		_ = http.NewResponseController(x).SetWriteDeadline(time.Now().Add(writeTimeout)) // a recorder has no deadlines
	}
	return x.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

func (x *exchange) finish() {
	if x.place.Leave(); x.suspended {
		return
	}
	x.dropWaiter() // after a panic
	x.gateway.limits.requests.give(x.requests)
	x.gateway.limits.headBytes.give(x.headBytes)
	x.gateway.limits.bodyBytes.give(x.body.bytes)
	x.gateway.metrics.requests.WithLabelValues(x.route, strconv.Itoa(x.status)).Observe(time.Since(x.began).Seconds())
}

// A meteredBody is charged for bytes as they arrive, so that promising many costs others nothing.
type meteredBody struct {
	io.Reader
	quota *quota
	place *door.Place
	bytes int64
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	b.place.Leave()
	n, err := b.Reader.Read(buffer)
	if !b.quota.take(int64(n)) {
		return 0, errOverloaded
	}
	b.bytes += int64(n)
	return n, err
}
