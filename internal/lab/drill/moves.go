package drill

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/lab/wan"
)

func init() {
	register(&Drill{
		Name: "moves", About: "Members come back at new addresses, until none is where the settings say; nobody else changes a config",
		Script: moves, Tune: quickChain, Weights: inGroups(20, 20, 20, 20, 20), MinSigners: 5,
		InSimulation: func(config *Config) { config.Load.Traffic.Rate, config.Window = 10, 2*time.Second },
	})
}

// afterMoving is how soon blocks must resume.
const afterMoving = 15 * time.Second

func moves(r *Run) {
	r.Prove(!r.Network.BucketsInData && r.Network.Bucket == "", "the drill reads the devnet's own buckets; give it no others")
	members := slices.Concat(r.named("signer"), r.named("producer"), r.named("gateway"))
	claim, err := ports.Find(2 * len(members))
	r.Must(err)
	r.atEnd(claim.Close)
	newAddress := func(name string) string { return claim.Address(2 * slices.Index(members, name)) }

	// The producers move too, so the signers that move with them are heard only if movers find each other.
	first, others := r.named("producer"), r.named("gateway")
	for i, name := range r.named("signer") {
		if i%5 < 2 {
			first = append(first, name)
		} else {
			others = append(others, name)
		}
	}
	r.Scene("40% and the producers move behind NAT", Outage, func() {
		r.whileDown(first, afterMoving, func(name string) {
			config := r.configOf(name)
			config.Advertise, config.Listen = newAddress(name), claim.Address(2*slices.Index(members, name)+1)
			r.forward(config.Advertise, config.Listen)
			r.Must(config.Write(r.node(name).ConfigFile()))
		})
	})
	r.Scene("all the others move", Outage, func() {
		for _, name := range others {
			r.awaitRecords(filepath.Join(r.configOf(name).Data, "address-book"), first, newAddress)
		}
		r.whileDown(others, afterMoving, func(name string) {
			config := r.configOf(name)
			config.Listen = newAddress(name)
			if wan.Simulated() != nil { // there a node's connections leave from another IP address than that at which it listens
				config.Advertise = config.Listen
			}
			r.Must(config.Write(r.node(name).ConfigFile()))
		})
	})
	r.Scene("every node then loses its data", Outage, func() {
		r.awaitRecords(filepath.Join(r.configOf("gateway-0").Archive.Bucket, "addresses"), members, newAddress)
		r.whileDown(members, afterLostData, func(name string) { r.Must(os.RemoveAll(r.configOf(name).Data)) })
	})
}

// whileDown kills some nodes, alters each, and starts them again. It returns once every signer has a link to every other node.
func (r *Run) whileDown(names []string, resumeWithin time.Duration, alter func(name string)) {
	kill := r.Inject("kill nodes=%s", strings.Join(names, ","))
	for _, name := range names {
		alter(name)
	}
	began := time.Now()
	r.Resume(kill, resumeWithin)
	peers := len(r.named("signer")) + len(r.named("producer")) + len(r.named("gateway")) - 1
	for _, name := range r.named("signer") {
		r.Await(name+" to link with every node", func() bool { return r.counter(r.node(name).URL, "quillway_peer_links") >= float64(peers) })
	}
	r.Time("all_linked", time.Since(began), resumeWithin)
}

// awaitRecords returns once a saved address book has some nodes' addresses.
func (r *Run) awaitRecords(book string, names []string, addressOf func(name string) string) {
	r.Await(book+" to have the new addresses", func() bool {
		saved, _ := os.ReadFile(book) // it may have yet to be written
		return !slices.ContainsFunc(names, func(name string) bool { return !bytes.Contains(saved, []byte(addressOf(name))) })
	})
}

// forward passes the connections for one address on to another, as a router does for a machine behind it.
func (r *Run) forward(outside, inside string) {
	sockets := wan.Loopback()
	listener, err := sockets.Listen(outside)
	r.Must(err)
	r.atEnd(listener.Close)
	carry := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // either end may hang up
		_, _ = to.Close(), from.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := sockets.Dial(r.ctx, inside)
			if err != nil {
				_ = near.Close()
				continue
			}
			go carry(near, far)
			go carry(far, near)
		}
	}()
}
