package drill

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const visitorAccount = ownAccounts - 1

// A visitor is an honest client that has no connection open when an attack begins, and never tries
// twice. The load has its connections already, and turns to another gateway if it is refused.
type visitor struct {
	genesis *ledger.Genesis
	nonce   uint64
}

// A visit is how long things took, and all that went wrong.
type visit struct {
	mu                      sync.Mutex
	payments, reads, others []time.Duration
	errs                    []error
}

// visit pays, reads a balance, opens a stream and reads a block, each at a steady rate for some time.
func (v *visitor) visit(ctx context.Context, url string, length time.Duration) *visit {
	seen, end := new(visit), time.Now().Add(length)
	ctx, cancel := context.WithTimeout(ctx, length+waitTimeout)
	defer cancel()
	var requests sync.WaitGroup
	every := func(period time.Duration, times *[]time.Duration, next func() func() error) {
		requests.Go(func() {
			for due := time.Now(); due.Before(end); due = due.Add(period) {
				wait.For(ctx, time.Until(due))
				do := next()
				requests.Go(func() {
					err := do()
					seen.mu.Lock()
					defer seen.mu.Unlock()
					*times = append(*times, time.Since(due))
					if err != nil {
						seen.errs = append(seen.errs, err)
					}
				})
			}
		})
	}
	every(time.Second/2, &seen.payments, func() func() error {
		payment := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(visitorAccount - 1)), Amount: 1, Fee: v.genesis.Settings.MinFee, Nonce: v.nonce}
		v.nonce++
		return func() error { return pay(ctx, url, payment.Sign(v.genesis.ChainID(), ledger.DevKey(visitorAccount))) }
	})
	every(time.Second/20, &seen.reads, func() func() error {
		return func() error {
			return fetchAfresh(ctx, url+"/v1/accounts/"+ledger.KeyOf(ledger.DevKey(visitorAccount)).String(), nil, into(new(api.Account)))
		}
	})
	every(time.Second, &seen.others, func() func() error {
		return func() error { return readNewestBlock(ctx, url) }
	})
	requests.Wait()
	return seen
}

func pay(ctx context.Context, url string, transfer ledger.Transfer) error {
	var result api.Result
	body := fmt.Appendf(nil, `{"transfer":"%x"}`, []byte(transfer))
	err := fetchAfresh(ctx, url+"/v1/transfers?wait=confirmed&timeout=2m", body, into(&result))
	if err == nil && result.Height == 0 {
		err = fmt.Errorf("a payment is %s %s", result.Status, result.Reason)
	}
	if err != nil { // it counts as a failure, but later nonces need not fail for it too
		for fetchAfresh(ctx, url+"/v1/transfers", body, into(&result)) != nil && wait.For(ctx, time.Second) { //nolint:revive // it does the work
		}
	}
	return err
}

// readNewestBlock hears of it from a new stream, and reads all of it.
func readNewestBlock(ctx context.Context, url string) error {
	var block api.Block
	err := fetchAfresh(ctx, url+"/v1/events", nil, func(stream io.Reader) error {
		for lines := bufio.NewScanner(stream); lines.Scan(); {
			if data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
				return json.Unmarshal(data, &block)
			}
		}
		return errors.New("a stream ended before its first event")
	})
	if err != nil {
		return err
	}
	// The block before, which every gateway behind a proxy has too.
	return fetchAfresh(ctx, fmt.Sprintf("%s/v1/blocks/%d?transfers=true", url, block.Height-1), nil, into(&block))
}

func into(reply any) func(io.Reader) error {
	return func(body io.Reader) error { return json.NewDecoder(body).Decode(reply) }
}

var neverReuses = &http.Transport{DisableKeepAlives: true, DialTLSContext: web.DialTLS(nil)}

// fetchAfresh makes a request on a connection of its own. It is a POST if it has a body.
func fetchAfresh(ctx context.Context, url string, body []byte, read func(io.Reader) error) error {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := neverReuses.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", request.URL.Path, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return fmt.Errorf("%s: %s: %s", request.URL.Path, response.Status, text)
	}
	return read(response.Body)
}
