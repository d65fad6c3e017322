//go:build linux

// Command mesh measures what a full mesh costs on one machine, with a process for each node and real
// TLS on loopback: how long it takes to form, what it costs when idle, how chunks spread over it, and
// how it heals.
//
//	go run ./bench/mesh -signers 200 -regions -megabytes 0.8
//
// Signers have the skewed weights of wide-area tests. Nodes do nothing with the chunks.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/ledger"
)

var (
	signers  = flag.Int("signers", 200, "how many signers")
	gateways = flag.Int("gateways", 5, "how many followers, which the others do not dial")
	// This adds real distances; the difference that makes was not measured. It is off so that a plain run shows the cost
	// of the links alone. Turn it on to repeat the figures of journal/peer-links.md.
	regions   = flag.Bool("regions", false, "apply the delays of the five regions")
	megabytes = flag.Float64("megabytes", 0.8, "payload a second")
	blocks    = flag.Int("blocks", 5, "how many blocks of two seconds")
	mute      = flag.Float64("mute", 0, "the share of signers that stay connected but relay nothing")
	partition = flag.Duration("partition", 0, "at the end, cut the nodes in two halves for this long")
	nodeIndex = flag.Int("node", -1, "run as this node; the benchmark sets it")
)

const (
	blockInterval = 2 * time.Second
	idlePeriod    = 5 * time.Second
)

// A cast lists all the nodes, as each is told them: signers, gateways, and last the producer.
type cast struct {
	Nodes []wan.Node
	Mute  []int
}

// A reading is a node's running totals.
type reading struct {
	At                       time.Time
	CPU                      time.Duration
	ResidentBytes            int64
	LinksLost                int
	SentBytes, ReceivedBytes int
	Complete                 map[uint64]time.Time // by height, when it had the last chunk
}

func main() {
	flag.Parse()
	run := direct
	if *nodeIndex >= 0 {
		run = runNode
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func signerSet(c cast) *ledger.SignerSet {
	set := new(ledger.SignerSet)
	for i, n := range c.Nodes[:*signers] {
		set.Signers = append(set.Signers, ledger.Signer{Key: n.Key, Weight: uint64(1e6 / math.Pow(float64(i+1), 0.8))})
	}
	return set
}

// A process is a node, which answers each line of JSON with one, and ends when its input does.
type process struct {
	command *exec.Cmd
	in      io.WriteCloser
	out     *json.Decoder
}

func launch(index int) (*process, error) {
	command := exec.Command(os.Args[0], append(os.Args[1:], fmt.Sprint("-node=", index))...)
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
	in, inErr := command.StdinPipe()
	out, outErr := command.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	return &process{command, in, json.NewDecoder(bufio.NewReader(out))}, command.Start()
}

// exchange sends one message to every process, and then reads each one's answer.
func exchange[T any](processes []*process, say any) ([]T, error) {
	line, err := json.Marshal(say)
	for _, p := range processes {
		_, writeErr := p.in.Write(append(line, '\n'))
		err = errors.Join(err, writeErr)
	}
	answers := make([]T, len(processes))
	for i, p := range processes {
		err = errors.Join(err, p.out.Decode(&answers[i]))
	}
	return answers, err
}

func direct() error {
	var processes []*process
	defer func() {
		for _, p := range processes {
			_ = p.in.Close()
		}
		for _, p := range processes {
			_ = p.command.Wait()
		}
	}()
	for i := range *signers + *gateways + 1 {
		p, err := launch(i)
		if err != nil {
			return err
		}
		processes = append(processes, p)
	}
	nodes, err := exchange[wan.Node](processes, nil)
	if err != nil {
		return err
	}
	return measure(processes, withMutes(cast{Nodes: nodes}))
}

// withMutes draws the same mute signers every time, and leaves the others a quorum.
func withMutes(c cast) cast {
	set, source := signerSet(c), rand.New(rand.NewPCG(1, 0))
	for {
		c.Mute = source.Perm(*signers)[:int(min(*mute, 0.5)*float64(*signers))]
		weight := set.Total()
		for _, i := range c.Mute {
			weight -= set.Signers[i].Weight
		}
		if set.IsQuorum(weight) {
			return c
		}
	}
}

func measure(processes []*process, c cast) error {
	began := time.Now()
	formed, err := exchange[reading](processes, c)
	if err != nil {
		return err
	}
	fmt.Printf("formed in %.1f s for %.0f CPU-s, %d links lost\n", time.Since(began).Seconds(), total(formed).CPU.Seconds(), total(formed).LinksLost/2)

	// Long enough for round trips to have been measured since the handshakes ended.
	settled, settleErr := exchange[reading](processes, idlePeriod)
	idle, idleErr := exchange[reading](processes, idlePeriod)
	began = time.Now()
	loaded, loadErr := exchange[reading](processes, nil)
	if err := errors.Join(settleErr, idleErr, loadErr); err != nil {
		return err
	}
	idleCores := (total(idle).CPU - total(settled).CPU).Seconds() / idlePeriod.Seconds()
	fmt.Printf("idle: %.2f cores, %d MiB a process, %d links lost so far\n", idleCores, total(idle).ResidentBytes>>20/int64(len(idle)), total(idle).LinksLost/2)

	seconds := float64(*blocks) * blockInterval.Seconds()
	payloadBytes := *megabytes * 1e6 * seconds
	most := slices.MaxFunc(loaded, func(a, b reading) int { return a.ReceivedBytes - b.ReceivedBytes })
	fmt.Printf("loaded: %.1f cores, most received %.2f times, producer sent %.1f times, %d links lost so far\n",
		((total(loaded).CPU-total(idle).CPU).Seconds()-idleCores*drainPeriod.Seconds())/seconds,
		float64(most.ReceivedBytes)/payloadBytes, float64(loaded[len(loaded)-1].SentBytes)/payloadBytes, total(loaded).LinksLost/2)
	for height := range uint64(*blocks) {
		quorum, followers := waits(c, loaded, height+1)
		late := loaded[len(loaded)-1].Complete[height+1].Sub(began) - time.Duration(height+1)*blockInterval
		fmt.Printf("block %d: published %v late; 70%% of weight after %s, gateways after %s\n", height+1, late.Round(time.Millisecond), quorum, followers)
	}
	return measureHealing(processes)
}

func measureHealing(processes []*process) error {
	if *partition == 0 {
		return nil
	}
	cut, err := exchange[reading](processes, *partition)
	if err != nil {
		return err
	}
	began := time.Now()
	healed, err := exchange[reading](processes, nil)
	if err != nil {
		return err
	}
	fmt.Printf("healed: the producer in %.1f s, all in %.1f s, for %.0f CPU-s; %d links had been lost, and %d more were\n",
		healed[len(healed)-1].At.Sub(began).Seconds(), time.Since(began).Seconds(), (total(healed).CPU - total(cut).CPU).Seconds(),
		total(cut).LinksLost/2, (total(healed).LinksLost-total(cut).LinksLost)/2)
	return nil
}

func total(readings []reading) (sum reading) {
	for _, r := range readings {
		sum.CPU, sum.ResidentBytes, sum.LinksLost = sum.CPU+r.CPU, sum.ResidentBytes+r.ResidentBytes, sum.LinksLost+r.LinksLost
	}
	return sum
}

// waits says how long after a block's last chunk was published an honest quorum, and every gateway, had it all.
func waits(c cast, readings []reading, height uint64) (quorum, followers string) {
	var order []int
	for i, r := range readings[:len(readings)-1] {
		if !r.Complete[height].IsZero() && !slices.Contains(c.Mute, i) {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(i, j int) int { return readings[i].Complete[height].Compare(readings[j].Complete[height]) })

	quorum, followers = "never", "never"
	set, weight, served := signerSet(c), uint64(0), 0
	for _, i := range order {
		took := readings[i].Complete[height].Sub(readings[len(readings)-1].Complete[height]).Round(time.Millisecond).String()
		if i >= *signers {
			served++
			if served == *gateways {
				followers = took
			}
			continue
		}
		weight += set.Signers[i].Weight
		if quorum == "never" && set.IsQuorum(weight) {
			quorum = took
		}
	}
	return quorum, followers
}
