// Command farlink measures how late parcels are on a real link between two machines. Start it on one, and then on the other:
//
//	farlink -listen :9000
//	farlink -to HOST:9000
//
// Each pattern of traffic gets a new link. A parcel is late by the time until it is acknowledged, less the link's round trip.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A phase is parcels of one size, at even gaps.
type phase struct {
	parcels, bytes int
	gap            time.Duration
}

// These are what the heaviest of 200 signers sends on each link, at 0, 5,000, 60,000 and 250,000 transfers a second.
var (
	empty   = phase{4, 100, 2 * time.Second}
	peak    = phase{30, 10_000, 500 * time.Millisecond}
	surge   = phase{200, 12_000, 50 * time.Millisecond}
	ceiling = phase{200, 50_000, 50 * time.Millisecond}
	backlog = phase{3, 50_000, 10 * time.Millisecond} // of a hand-off at peak

	// With quick blocks: what the busiest gateway sends the producer, and a signer's votes.
	forwarded = phase{8000, 7_000, 5 * time.Millisecond}
	votes     = phase{2400, 200, 16 * time.Millisecond}
)

var patterns = [][]phase{
	{empty, peak, peak}, {peak, surge, surge}, {surge, ceiling, ceiling}, {peak, empty, backlog, peak, empty, backlog}, {surge, empty, empty, surge},
	{surge, forwarded}, {votes},
}

// acknowledger answers each parcel on the lane of votes, and notes when answers come.
type acknowledger struct {
	mesh    chan *peer.Mesh
	answers chan time.Time
}

func (acknowledger) Up(ledger.Key)   {}
func (acknowledger) Down(ledger.Key) {}

func (acknowledger) Serve(context.Context, ledger.Key, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (a acknowledger) Receive(from ledger.Key, frame []byte) {
	if len(frame) == 1 {
		a.answers <- time.Now()
		return
	}
	mesh := <-a.mesh
	a.mesh <- mesh
	mesh.Send(from, peer.Votes, []byte{1})
}

func open(key uint64, listen string) (*peer.Mesh, <-chan time.Time, error) {
	a := acknowledger{make(chan *peer.Mesh, 1), make(chan time.Time, forwarded.parcels)}
	mesh, err := peer.Listen(peer.Config{Key: ledger.DevKey(key), Listen: listen}, a)
	a.mesh <- mesh
	return mesh, a.answers, err
}

func main() {
	listen, to := flag.String("listen", "", "receive parcels at this address"), flag.String("to", "", "send parcels to this address")
	first := flag.Int("first", 1, "leave out the patterns before this one")
	flag.Parse()
	if *to == "" {
		if _, _, err := open(0, *listen); err != nil {
			log.Fatal(err)
		}
		select {}
	}
	var group errgroup.Group
	for i, pattern := range patterns {
		if 1+i >= *first {
			group.Go(func() error { return play(uint64(1+i), *to, pattern) })
		}
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
}

func play(link uint64, address string, pattern []phase) error {
	mesh, answers, err := open(link, "")
	if err != nil {
		return err
	}
	far := ledger.KeyOf(ledger.DevKey(0))
	mesh.Want([]peer.Member{{Key: far, Address: address}})
	time.Sleep(5 * time.Second) // for the handshakes and the first pings
	for _, p := range pattern {
		var sentAt []time.Time
		for range p.parcels {
			time.Sleep(p.gap)
			sentAt = append(sentAt, time.Now())
			mesh.Send(far, peer.Bulk, make([]byte, p.bytes))
		}
		var late []time.Duration
		for _, sent := range sentAt {
			select {
			case answered := <-answers:
				late = append(late, (answered.Sub(sent) - mesh.RoundTrip(far)).Round(time.Millisecond))
			case <-time.After(time.Minute):
				return fmt.Errorf("%s does not answer", address)
			}
		}
		slices.Sort(late)
		fmt.Printf("link %d of %v: %d bytes every %v were late by %v; one in 100 by %v; at worst %v\n",
			link, mesh.RoundTrip(far).Round(time.Millisecond), p.bytes, p.gap, late[len(late)/2], late[len(late)*99/100], late[len(late)-1])
	}
	return mesh.Close()
}
