package simchain

import (
	"context"
	"errors"
	"fmt"
)

// An Outage is how the chain fails one client, as that client's own base node might.
type Outage string

// The outages.
const (
	Paused   Outage = "pause"  // it does not answer
	Stranded Outage = "strand" // it has lost its peers, and so answers with the tip that it had
	Refused  Outage = "refuse" // it answers with errors
)

var errRefused = errors.New("the base node is down")

type outage struct {
	Outage
	tip *block // when it began
}

// Fail replaces the outages, by client. One that goes on keeps its tip.
func (c *Chain) Fail(_ context.Context, outages map[string]Outage) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := map[string]outage{}
	for client, kind := range outages {
		if kind != Paused && kind != Stranded && kind != Refused {
			return fmt.Errorf("a base node has no outage %q", kind)
		}
		next[client] = outage{kind, clientView{c, client}.ownTip()}
	}
	c.outages = next
	c.notify()
	return nil
}

// awaitService returns once the client's base node answers, or fails as that does. Every read begins with the tip.
func (v clientView) awaitService(ctx context.Context) error {
	for {
		v.mu.Lock()
		kind, changed := v.outages[v.client].Outage, v.changed
		v.mu.Unlock()
		switch kind {
		case Refused:
			return errRefused
		case Paused:
		default:
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
