package flood

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// maxStreams bounds a flood's open requests. Each has a connection of its own.
const maxStreams = 256

// A Flood offers valid transfers at a steady rate, and never slows down for a refusal: it offers the same transfers again.
// It does not wait for confirmations. Only a gateway that answers slowly can hold it below its rate.
type Flood struct {
	Rate      int // transfers a second
	Batch     int // in each request
	Addresses int
	// Accounts are dealt to at most maxStreams streams, each of which keeps to one address and one gateway. A stream goes
	// round its accounts, so with enough of them no account has more than one transfer pending.
	Accounts Accounts

	Accepted, Refused atomic.Int64
}

// Start reads the accounts' nonces, and then floods until ctx ends. The function that it returns waits for that.
func (f *Flood) Start(ctx context.Context, t Target) (ended func(), err error) {
	if min(f.Rate, f.Batch, f.Addresses, int(f.Accounts.Count)) < 1 || f.Batch > api.MaxBatch {
		return nil, errors.New("a flood needs a rate, an address, an account, and a batch size that the API allows")
	}
	accounts, err := t.open(ctx, f.Accounts)
	if err != nil {
		return nil, err
	}
	// A stream makes about two requests a second.
	count := min(len(accounts), maxStreams, max(f.Rate/f.Batch/2, f.Addresses*len(t.Gateways)))
	period := time.Duration(count*f.Batch) * time.Second / time.Duration(f.Rate)
	var streams sync.WaitGroup
	for i := range count {
		own := accounts[i*len(accounts)/count : (i+1)*len(accounts)/count]
		streams.Go(func() {
			wait.For(ctx, period*time.Duration(i)/time.Duration(count))
			f.stream(ctx, t, newClient(floodNet, i/len(t.Gateways)%f.Addresses), t.Gateways[i%len(t.Gateways)], own, period)
		})
	}
	return streams.Wait, nil
}

func (f *Flood) stream(ctx context.Context, t Target, c client, gateway string, accounts []*account, period time.Duration) {
	defer c.CloseIdleConnections()
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	var batch []ledger.Transfer
	var body []byte
	for signed := 0; ctx.Err() == nil; {
		if len(batch) < f.Batch {
			for ; len(batch) < f.Batch; signed++ {
				batch = append(batch, t.run(accounts[signed%len(accounts)], 1, 0)...)
			}
			body = encode(batch)
		}
		results, _ := c.post(ctx, gateway, "", body)
		taken := slices.IndexFunc(results, api.Result.Retryable)
		if taken < 0 {
			taken = len(results)
		}
		if ctx.Err() != nil {
			return // it has hung up, which is no refusal
		}
		f.Accepted.Add(int64(taken))
		f.Refused.Add(int64(len(batch) - taken))
		batch = batch[taken:]
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}
