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
	// They wait askGatewayFor for each gateway, and askPresentFor besides.
	askGatewayFor, askPresentFor = 2 * time.Second, 3 * time.Second
)

var (
	// ErrNoNetwork refuses a change whose date matters, in a folder where no notifier has noted its gateways. See List.Asking.
	ErrNoNetwork = errors.New("no notifier of this release has run on the folder, so no gateway is known that could prove the newest block")
	errNoPresent = errors.New("none of the notifier's gateways proves which block is the newest")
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

// putDated dates a change just after the block that the signers prove to be the newest. Every block is dated after its parent, so
// the change applies from the next height, whatever any clock says. With no such proof it takes only a change that needs no date.
// Before a notifier's first run it asks the fallback. That and web may be nil.
func (in inbox) putDated(ctx context.Context, web *http.Client, fallback *network, change *pebble.Batch) error {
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
	newest, doubt := noted.askPresent(ctx, web)
	if doubt == nil {
		return in.putAt(newest.Time().Add(time.Millisecond), byChain, change)
	}
	if err := in.checkNeedsNoDate(change); err != nil {
		return fmt.Errorf("%w, and %w. Deposits could go to the wrong ref, so nothing was changed; try again once signers answer: %w", errNoPresent, err, doubt)
	}
	return in.put(change)
}

func (n network) askPresent(ctx context.Context, web *http.Client) (*ledger.Header, error) {
	c, err := client.New(client.Config{Gateways: n.Gateways, Genesis: n.Genesis, HTTP: web, Patience: askGatewayFor})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, askPresentFor+time.Duration(len(n.Gateways))*askGatewayFor)
	defer cancel()
	return c.Present(ctx)
}
