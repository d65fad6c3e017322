package seeded_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/ledger"
)

const (
	// patience is a user's with a gateway that works. Any answer may follow when it runs out, so no verdict rests on it.
	patience = 30 * time.Second
	// shortPatience is that with one that never will.
	shortPatience = 1500 * time.Millisecond
)

// A mishap is what goes wrong for one command or call. The zero value is none.
type mishap struct {
	trick    trick
	lasts    int32 // requests; 0 is for ever
	hasSpare bool  // an honest gateway is listed second
	age      float64

	// The signal comes a delay after the command's start, or after so many of its requests or posts.
	signal          os.Signal
	requests, posts int32
	delay           time.Duration
}

func drawMishap(random *rand.Rand) (m mishap) {
	if chance(random, 50) {
		m.trick = pick(random, []trick{withholds, withholds, withholds, cutOff, losesReplies, stale, stale, hides, saysPaid, saysRejected})
		m.hasSpare, m.age = chance(random, 15), random.Float64()
		if chance(random, 20) || m.trick == stale && chance(random, 60) {
			m.lasts = 1 + random.Int32N(6)
		}
	}
	if chance(random, 30) {
		m.signal, m.delay = pick(random, []os.Signal{os.Kill, os.Kill, os.Interrupt}), time.Duration(math.Pow(400, random.Float64())*float64(time.Millisecond))
		if chance(random, 50) {
			m.posts = 1 + random.Int32N(2)
		} else {
			m.requests = random.Int32N(5)
		}
	}
	return m
}

func (m mishap) patience() time.Duration {
	if m.trick == "" || m.hasSpare || m.lasts > 0 {
		return patience
	}
	return shortPatience
}

// An attempt is one try by one machine to get something done.
type attempt struct {
	*machine
	mishap mishap
	random *rand.Rand
}

// calm is the same attempt with no mishap.
func (a attempt) calm() attempt { return attempt{a.machine, mishap{}, a.random} }

// suffer runs something that talks to gateways, and returns the ids of the transfers that it posted. Its context ends when the signal is due.
func (a attempt) suffer(do func(signalled context.Context, gateways []string)) []ledger.Hash {
	signalled, signal := context.WithCancel(a.ctx)
	defer signal()
	var requests, posts atomic.Int32
	arm := func(isNow bool) {
		if isNow && a.mishap.signal != nil {
			time.AfterFunc(a.mishap.delay, signal)
		}
	}
	f := &front{network: a.network, hoard: a.hoard, lasts: cmp.Or(a.mishap.lasts, math.MaxInt32), age: a.mishap.age, hear: func(isPost bool) {
		arm(requests.Add(1) == a.mishap.requests || isPost && posts.Add(1) == a.mishap.posts)
	}}
	tricks := []trick{cmp.Or(a.mishap.trick, honest)}
	if a.mishap.hasSpare {
		tricks = append(tricks, honest)
	}
	gateways, stop := f.serve(tricks...)
	arm(a.mishap.requests+a.mishap.posts == 0)
	do(signalled, gateways)
	stop()
	return f.posted
}

// An outcome is what a command's JSON says of a payment, or of several.
type outcome struct {
	ID        ledger.Hash
	Status    client.Status
	Reason    string
	To        string
	Amount    uint64 `json:",string"`
	Rows      []outcome
	Transfers []outcome
}

// A result is all that the user of a command sees.
type result struct {
	outcome           // empty unless it was printed whole
	source     string // names the command in the firm's log
	exit       int    // -1 if it was killed
	complaints string
}

const (
	exitRefused  = 1 // it has signed and sent nothing
	exitRejected = 3
)

func (r result) isDecided() bool { return r.exit == 0 || r.exit == exitRejected }

// run runs a command that uses the network.
func (a attempt) run(format string, args ...any) (r result) {
	line := fmt.Sprintf(format, args...)
	posted := a.suffer(func(signalled context.Context, gateways []string) {
		r = a.execute(signalled, line, "--json", "--timeout", a.mishap.patience().String(), "--gateways", strings.Join(gateways, ","))
	})
	a.memory.add(posted...)
	return r
}

// neverRight matches a crash, a command that this test has mistyped, and a file that is called damaged though nothing has damaged it.
var neverRight = regexp.MustCompile(`\ngoroutine |unknown (flag|command)|\.refs/\w+ is damaged`)

func (a attempt) execute(signalled context.Context, line string, flags ...string) (r result) {
	command, stdout, stderr := exec.Command(a.program, append(strings.Fields(line), flags...)...), new(strings.Builder), new(strings.Builder)
	command.Dir, command.Env = a.dir, []string{"HOME=" + a.home, "QUILLWAY_GENESIS=" + a.network.genesisFile}
	command.Stdout, command.Stderr = stdout, stderr
	began := time.Now()
	require.NoError(a.t, child.Start(command))
	defer context.AfterFunc(signalled, func() { _ = command.Process.Signal(cmp.Or(a.mishap.signal, os.Kill)) })()
	_ = command.Wait() // its exit status says the same
	r.exit, r.complaints = command.ProcessState.ExitCode(), stderr.String()
	r.source = a.report(began, fmt.Sprintf("`%s`, exit %d", line, r.exit), stdout.String()+r.complaints)
	if neverRight.MatchString(r.complaints) {
		a.t.Errorf("%s: %s", r.source, r.complaints)
	}
	if printed := []byte(stdout.String()); json.Valid(printed) {
		assert.NoError(a.t, json.Unmarshal(printed, &r.outcome), r.source)
	}
	return r
}

// call has the machine's program open its store and use the library. A signal ends the call's context.
func (a attempt) call(what string, payments []terms, do func(context.Context, *client.Wallet) ([]client.Outcome, error)) (isDecided bool) {
	var outcomes []client.Outcome
	var err error
	began := time.Now()
	a.suffer(func(signalled context.Context, gateways []string) {
		ctx, cancel := context.WithTimeout(signalled, a.mishap.patience())
		defer cancel()
		var store *client.FileStore
		if store, err = client.OpenFileStore(ctx, filepath.Join(a.home, "program.jsonl")); err == nil {
			defer store.Close()
			outcomes, err = do(ctx, walletOf(a.network.client(gateways...), a.owner, store))
		}
	})
	answers, text := make([]answer, len(outcomes)), ""
	isDecided = err == nil
	for i, o := range outcomes {
		answers[i], isDecided = answer{payments[i], o.Status, o.ID}, isDecided && o.Status != client.Pending
		text += fmt.Sprintln(payments[i], o.Status, o.Reason, o.ID)
	}
	a.oracle.told(a.report(began, fmt.Sprintf("%s, error %v", what, err), text), answers...)
	return isDecided
}

// report logs what the user saw, and returns the words by which a claim points there.
func (a attempt) report(began time.Time, title, text string) (source string) {
	source = fmt.Sprintf("%s, step %d, %s: %s", filepath.Base(a.dir), a.steps, a.name, title)
	a.log("%s, in %v, with %+v\n%s", source, time.Since(began).Round(time.Millisecond), a.mishap, text)
	return source
}
