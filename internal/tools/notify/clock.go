package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// wrongClockName is that of a file in the inbox, which is there while this machine's clock and the chain's disagree.
	wrongClockName = "wrong-clock"
	// networkName is that of another, which lets add and remove ask the notifier's gateways, since it may be stopped.
	networkName = "network"
	// askClockFor is the most that they wait for a block that tells the time.
	askClockFor = 5 * time.Second
)

var errWrongClock = fmt.Errorf("this machine's clock was found over %s from the chain's, so a change could give deposits to the wrong ref; "+
	"set the clock, and try again once a gateway has a new block", clockSlack/2)

func isAboutNow(date time.Time) bool { return time.Since(date).Abs() < clockSlack/2 }

// watchClock closes the inbox while a change would get a wrong date, and so give deposits to the wrong holder. To correct the date
// instead would let a gateway choose it, by passing an old block off as the newest.
//
// Only a block that has just come tells the time. One that stays the newest grows old on every clock.
func (n *notifier) watchClock(ctx context.Context) error {
	var tip tipWatch
	var lastTaken time.Time
	for wait.For(ctx, n.courier.tick) {
		date := time.UnixMilli(n.lastBlockMillis.Load())
		isNew := date.After(lastTaken)
		if lastTaken = date; !isAboutNow(date) { // the notifier may only be behind
			status, err := n.Client.Status(ctx)
			if err != nil || !tip.hasJustRisen(status.Height, time.Now()) {
				continue
			}
			date = time.UnixMilli(int64(status.TimeMs))
		} else if !isNew {
			continue
		}
		isWrong, wasWrong := !isAboutNow(date), n.inbox().checkClock() != nil
		if isWrong == wasWrong {
			continue
		}
		if err := n.inbox().markClock(isWrong); err != nil {
			return err
		}
		if isWrong {
			n.Log.Error("this machine's clock disagrees with the newest block's date, so add and remove are refused; set the clock", "ahead", time.Since(date).Round(time.Second))
		} else {
			n.Log.Info("this machine's clock agrees with the chain's again")
		}
	}
	return ctx.Err()
}

// A tipWatch has the greatest height that gateways have reported, and the time of the last report.
type tipWatch struct {
	height uint64
	seenAt time.Time
}

func (w *tipWatch) hasJustRisen(height uint64, now time.Time) bool {
	risen := height > w.height && now.Sub(w.seenAt) < clockSlack/4
	w.height, w.seenAt = max(w.height, height), now
	return risen
}

func (in inbox) markClock(isWrong bool) error {
	if !isWrong {
		return in.disk.RemoveAll(in.path(wrongClockName))
	}
	file, err := in.disk.Create(in.path(wrongClockName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

func (in inbox) checkClock() error {
	_, err := in.disk.Stat(in.path(wrongClockName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return errWrongClock
}

// A network is what the file networkName holds.
type network struct {
	Gateways []string        `json:"gateways"`
	Genesis  *ledger.Genesis `json:"genesis"`
}

func (in inbox) noteNetwork(config client.Config) error {
	data, err := json.Marshal(network{config.Gateways, config.Genesis})
	if err != nil {
		return err
	}
	return in.write(networkName+".draft", networkName, data)
}

// putIfClockIsRight goes by what the notifier last found only if no gateway can tell. Web may be nil.
func (in inbox) putIfClockIsRight(ctx context.Context, web *http.Client, change *pebble.Batch) error {
	err := in.askClock(ctx, web)
	if err != nil && !errors.Is(err, errWrongClock) {
		err = in.checkClock()
	}
	if err != nil {
		return err
	}
	return in.put(change)
}

// askClock returns nil if any gateway shows the clock to be right, or else errWrongClock if any shows it to be wrong, or else why none can tell.
func (in inbox) askClock(ctx context.Context, web *http.Client) error {
	var noted network
	data, err := in.readFile(networkName)
	if err := cmp.Or(err, json.Unmarshal(data, &noted)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(noted.Gateways))
	for _, gateway := range noted.Gateways {
		go func() {
			answers <- askGatewayForClock(ctx, client.Config{Gateways: []string{gateway}, Genesis: noted.Genesis, HTTP: web, Patience: askClockFor / 4})
		}()
	}
	err = errors.New("no gateway is noted")
	for range noted.Gateways {
		if answer := <-answers; answer == nil {
			return nil
		} else if !errors.Is(err, errWrongClock) {
			err = answer
		}
	}
	return err
}

func askGatewayForClock(ctx context.Context, config client.Config) error {
	c, err := client.New(config)
	if err != nil {
		return err
	}
	for tip := new(tipWatch); ; wait.For(ctx, askClockFor/20) {
		switch status, err := c.Status(ctx); {
		case err != nil:
			return err
		case isAboutNow(time.UnixMilli(int64(status.TimeMs))):
			return nil
		case tip.hasJustRisen(status.Height, time.Now()):
			return errWrongClock
		}
	}
}
