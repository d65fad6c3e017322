package devnet

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const askTimeout = 5 * time.Second

// Statuses asks the named nodes, or all if none is named, how they are. Those
// that are down, frozen or still starting are left out.
func (d *Devnet) Statuses(ctx context.Context, names ...string) map[string]rig.Status {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	statuses := map[string]rig.Status{}
	for _, m := range d.awake() {
		if m.Role == "base" || len(names) > 0 && !slices.Contains(names, m.Name) {
			continue
		}
		asking.Go(func() {
			if status, err := rig.Ask(ctx, RigFolder(d.Dir, m.Name)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				statuses[m.Name] = status
			}
		})
	}
	asking.Wait()
	return statuses
}

func (d *Devnet) awake() []*member {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(d.members()), func(m *member) bool { return m.process == nil || m.paused })
}

// newest asks the producers and a few signers, and returns the highest block
// and the latest turn that any of them knows of.
func (d *Devnet) newest(ctx context.Context) (newest rig.Status) {
	const signersAsked = 5
	var names []string
	signers := 0
	for _, m := range d.awake() {
		if m.Role == "signer" {
			signers++
		}
		if m.Role == "producer" || m.Role == "signer" && signers <= signersAsked {
			names = append(names, m.Name)
		}
	}
	for _, status := range d.Statuses(ctx, names...) {
		newest.Height = max(newest.Height, status.Height)
		if status.Turn.After(newest.Turn) {
			newest.Turn, newest.Producer = status.Turn, status.Producer
		}
	}
	return newest
}

// Acting names the producer whose turn it is, or nobody if no running node knows.
func (d *Devnet) Acting(ctx context.Context) string { return d.NameOf(d.newest(ctx).Producer) }

// NameOf names the node with this key, or nobody.
func (d *Devnet) NameOf(key ledger.Key) string {
	for _, m := range d.members() {
		if m.Key == key.String() {
			return m.Name
		}
	}
	return ""
}

func (d *Devnet) roster(ctx context.Context) fault.Roster {
	roster := fault.Roster{Acting: d.Acting(ctx)}
	d.reweigh(ctx)
	for _, m := range d.serving() {
		roster.Nodes = append(roster.Nodes, fault.Node{Name: m.Name, Role: m.Role, Region: m.Region, Weight: m.Weight})
	}
	return roster
}

// AwaitReady returns once every node has caught up and holds a block that was
// signed after the call, and every gateway serves wallets.
func (d *Devnet) AwaitReady(ctx context.Context) error {
	waiting := map[string]Node{}
	for _, m := range d.serving() {
		if m.Role != "base" {
			waiting[m.Name] = m
		}
	}
	began := time.Now()
	for len(waiting) > 0 {
		names := slices.Sorted(maps.Keys(waiting))
		if err := d.Err(); err != nil {
			return err
		}
		if !wait.For(ctx, pollInterval+time.Duration(len(names))*2*time.Millisecond) {
			return fmt.Errorf("still waiting for %.200s; see the logs in %s: %w", strings.Join(names, ", "), d.Dir, ctx.Err())
		}
		for name, status := range d.Statuses(ctx, names...) {
			m := waiting[name]
			if status.CaughtUp && status.Height > 0 && status.SealedAt.After(began) && (m.Role != "gateway" || isReady(ctx, m.URL)) {
				delete(waiting, name)
			}
		}
	}
	return nil
}

func isReady(ctx context.Context, gateway string) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway+"/readyz", nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := web.Client().Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
