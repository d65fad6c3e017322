package dial

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
)

// A producer chooses the name in its commitment, and that name's addresses, so both are bounded.
const (
	maxNames     = 4096
	maxAddresses = 16
)

// names remembers the last answer that DNS gave for each name, with the address to try first at the front.
type names struct {
	lookup  func(ctx context.Context, host string) ([]string, error)
	lookups singleflight.Group

	mu    sync.Mutex
	known *simplelru.LRU[string, []string] // a list is replaced, and never changed
}

func newNames(lookup func(context.Context, string) ([]string, error)) *names {
	known, _ := simplelru.NewLRU[string, []string](maxNames, nil) // only a size of zero is an error
	return &names{lookup: lookup, known: known}
}

// resolve always asks DNS, so that a server which has moved is found. If DNS fails or is slow, it gives the last answer.
// A slow look-up goes on, and serves the next dial.
func (n *names) resolve(ctx context.Context, host string) ([]string, error) {
	n.mu.Lock()
	last, remembered := n.known.Get(host)
	n.mu.Unlock()
	var impatient <-chan time.Time
	if remembered {
		impatient = time.After(stagger)
	}
	select {
	case answer := <-n.lookups.DoChan(host, func() (any, error) { return n.refresh(host) }):
		if answer.Err == nil || !remembered {
			ips, _ := answer.Val.([]string)
			return ips, answer.Err
		}
	case <-impatient:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no answer from DNS", UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	return last, nil
}

// refresh keeps the order of the addresses that it knew already.
func (n *names) refresh(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*limit) // a resolver may have to pass over two dead servers
	defer cancel()
	answer, err := n.lookup(ctx, host)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	last, _ := n.known.Get(host)
	var ips []string
	for _, ip := range slices.Concat(last, answer) {
		if len(ips) < maxAddresses && slices.Contains(answer, ip) && !slices.Contains(ips, ip) {
			ips = append(ips, ip)
		}
	}
	n.known.Add(host, ips)
	return ips, nil
}

func (n *names) all() map[string][]string {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := map[string][]string{}
	for _, host := range n.known.Keys() {
		ips, _ := n.known.Peek(host)
		all[host] = slices.Clone(ips)
	}
	return all
}

func (n *names) recall(saved map[string][]string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for host, ips := range saved {
		if len(ips) > 0 {
			n.known.Add(host, slices.Clone(ips[:min(len(ips), maxAddresses)]))
		}
	}
}

func (n *names) prefer(host, ip string) { n.move(host, ip, 0) }
func (n *names) demote(host, ip string) { n.move(host, ip, maxAddresses) }

func (n *names) move(host, ip string, place int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	ips, _ := n.known.Get(host)
	if i := slices.Index(ips, ip); i >= 0 {
		others := slices.Concat(ips[:i], ips[i+1:])
		n.known.Add(host, slices.Insert(others, min(place, len(others)), ip))
	}
}
