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

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// networkName is that of a file in the inbox, which lets add and remove ask the notifier's gateways, since it may be stopped.
	networkName = "network"
	// askClockFor is the most that they wait for a block that tells the time. Once one agrees, other gateways have objectWithin.
	askClockFor  = 5 * time.Second
	objectWithin = time.Second
)

var (
	// ErrNoNetwork refuses a change whose date matters, in a folder where no notifier has noted its gateways. See List.Asking.
	ErrNoNetwork = errors.New("no notifier of this release has run on the folder, so no gateway is known that could check this machine's clock")
	errSlowClock = fmt.Errorf("this machine's clock is over %s behind the chain's", clockSlack/2)
	errNoTime    = errors.New("none of the notifier's gateways proves a block that is recent by this machine's clock")
)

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

// putIfClockIsRight takes a change whose date matters only if the chain bears the clock out. To correct the date instead would let a
// gateway choose it, by passing an old block off as the newest. Before a notifier's first run it asks the fallback. That and web may be nil.
func (in inbox) putIfClockIsRight(ctx context.Context, web *http.Client, fallback *network, change *pebble.Batch) error {
	var noted network
	switch data, err := in.readFile(networkName); {
	case !errors.Is(err, fs.ErrNotExist):
		if err := cmp.Or(err, json.Unmarshal(data, &noted)); err != nil {
			return fmt.Errorf("%s cannot be read; restart the notifier, which writes it: %w", in.path(networkName), err)
		}
	case fallback != nil:
		noted = *fallback
	default:
		if err := in.checkNeedsNoDate(change); err != nil {
			return fmt.Errorf("nothing was changed, since %w, and %w", err, ErrNoNetwork)
		}
		return in.put(change)
	}
	if doubt := noted.askClock(ctx, web); doubt != nil {
		if err := in.checkNeedsNoDate(change); err != nil {
			return fmt.Errorf("%w, and %w. A wrong date could give deposits to the wrong ref, so nothing was changed; "+
				"set the clock, or try again once blocks come", doubt, err)
		}
	}
	return in.put(change)
}

// askClock goes by the newest block that any gateway proves. A liar can show an old block, but cannot make a new one.
func (n network) askClock(ctx context.Context, web *http.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error)
	for _, gateway := range n.Gateways {
		go func() {
			answers <- askGatewayForClock(ctx, client.Config{Gateways: []string{gateway}, Genesis: n.Genesis, HTTP: web})
		}()
	}
	var agreed, isSlow bool
	for range n.Gateways {
		answer := <-answers
		if isSlow = isSlow || errors.Is(answer, errSlowClock); isSlow {
			cancel()
		} else if answer == nil && !agreed {
			agreed = true
			time.AfterFunc(objectWithin, cancel)
		}
	}
	switch {
	case isSlow:
		return errSlowClock
	case !agreed:
		return errNoTime
	}
	return nil
}

func isAhead(date time.Time) bool { return time.Until(date) > clockSlack/2 }

func askGatewayForClock(ctx context.Context, config client.Config) error {
	c, err := client.New(config)
	if err != nil {
		return err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	if !isAhead(time.UnixMilli(int64(status.TimeMs))) {
		_, err := c.Tip(ctx) // which takes no old proof
		return err
	}
	for block, err := range c.Blocks(ctx, client.BlockCursor{Height: status.Height}, client.Confirmed) {
		if err == nil && isAhead(block.Time()) {
			return errSlowClock
		}
		break
	}
	return errNoTime
}
