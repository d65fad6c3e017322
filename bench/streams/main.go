// Streams opens many event streams at a devnet's first gateway, each for an account of its own. It checks
// that every stream hears of every block, and prints as one line of JSON how late they heard.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

func main() {
	dir, count := flag.String("dir", "devnet", "a running devnet's folder"), flag.Int("streams", 100_000, "how many")
	length := flag.Duration("for", 20*time.Second, "how long to listen, once all are open")
	flag.Parse()
	err := run(*dir, *count, *length)
	if err != nil {
		log.Fatal(err)
	}
}

// heard is what all streams have, since they were all open.
type heard struct {
	mu        sync.Mutex
	sinceMs   int64
	lagsMs    []int64
	transfers int
}

func run(dir string, count int, length time.Duration) error {
	manifest, err := devnet.ReadManifest(dir)
	if err != nil {
		return err
	}
	gateway := manifest.Nodes[slices.IndexFunc(manifest.Nodes, func(n devnet.Node) bool { return n.Role == "gateway" })]
	address, urlErr := url.Parse(gateway.URL)
	process, err := procfs.NewProc(gateway.PID)
	if err != nil || urlErr != nil {
		return errors.Join(err, urlErr)
	}
	transport := &http.Transport{Protocols: new(http.Protocols), DialTLSContext: web.DialTLS(nil, "h2")}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	all := new(heard)
	var listening errgroup.Group
	for opened := 0; opened < count; {
		conn, err := transport.NewClientConn(ctx, address.Scheme, address.Host)
		if err != nil {
			return err
		}
		var opening sync.WaitGroup
		for end := min(count, opened+front.MaxConnectionStreams); opened < end; opened++ {
			target := fmt.Sprintf("%s/v1/events?account=%s", gateway.URL, ledger.KeyOf(ledger.DevKey(uint64(opened))))
			opening.Add(1)
			listening.Go(func() error { return all.listen(ctx, conn, target, opening.Done) })
		}
		opening.Wait()
	}
	all.mu.Lock()
	all.sinceMs = time.Now().UnixMilli()
	all.mu.Unlock()
	before, _ := process.Stat() // a gateway that has gone has ended the streams too
	time.Sleep(length)
	after, _ := process.Stat()
	status, _ := process.NewStatus()
	cancel()
	err = listening.Wait()
	if err != nil || len(all.lagsMs) == 0 {
		return fmt.Errorf("after %d blocks heard: %w", len(all.lagsMs), err)
	}
	slices.Sort(all.lagsMs)
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"streams": count, "block_events": len(all.lagsMs), "transfer_events": all.transfers,
		"after_seal_p50_ms": all.lagsMs[len(all.lagsMs)/2], "after_seal_p99_ms": all.lagsMs[len(all.lagsMs)*99/100],
		"gateway_cores": (after.CPUTime() - before.CPUTime()) / length.Seconds(), "gateway_peak_mib": status.VmHWM >> 20,
	})
}

// listen returns an error if the stream is refused, ends or skips a block.
func (h *heard) listen(ctx context.Context, conn *http.ClientConn, target string, opened func()) error {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, target, nil) // the URL has been parsed before
	response, err := conn.RoundTrip(request)
	for err == nil && response.StatusCode == http.StatusTooManyRequests {
		_ = response.Body.Close()
		time.Sleep(time.Second)
		response, err = conn.RoundTrip(request)
	}
	opened()
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines, last := bufio.NewScanner(response.Body), int64(0)
	for lines.Scan() {
		isTransfer := bytes.Equal(lines.Bytes(), []byte("event: transfer"))
		if !isTransfer && !bytes.Equal(lines.Bytes(), []byte("event: block")) || !lines.Scan() {
			continue
		}
		height, timeMs := number(lines.Bytes(), "height"), number(lines.Bytes(), "time_ms")
		if last != 0 && height != last+1 && ctx.Err() == nil {
			return fmt.Errorf("block %d followed block %d", height, last)
		}
		h.mu.Lock()
		if isTransfer {
			h.transfers++
		} else {
			last = height
			if h.sinceMs != 0 && timeMs >= h.sinceMs {
				h.lagsMs = append(h.lagsMs, time.Now().UnixMilli()-timeMs)
			}
		}
		h.mu.Unlock()
	}
	if ctx.Err() == nil {
		return fmt.Errorf("a stream with the status %s ended: %w", response.Status, lines.Err())
	}
	return nil
}

// number reads a field without decoding the rest, which would take longer than sending it did.
func number(data []byte, name string) (n int64) {
	_, rest, _ := bytes.Cut(data, []byte(`"`+name+`":`))
	for _, digit := range rest {
		if digit < '0' || digit > '9' {
			break
		}
		n = 10*n + int64(digit-'0')
	}
	return n
}
