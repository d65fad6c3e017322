package gateway

import (
	"bufio"
	"encoding/hex"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

// A failingDisk spoils every read below a path, once it is told to.
type failingDisk struct {
	vfs.FS
	below   string
	spoil   func(read []byte) error
	failing atomic.Bool
}

type failingFile struct {
	vfs.File
	disk *failingDisk
}

func (f failingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(buffer, offset)
	if f.disk.failing.Load() {
		if err := f.disk.spoil(buffer[:n]); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (d *failingDisk) wrap(name string, file vfs.File, err error) (vfs.File, error) {
	if err == nil && strings.HasPrefix(name, d.below) {
		file = failingFile{file, d}
	}
	return file, err
}

func (d *failingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return d.wrap(name, file, err)
}

func (d *failingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrap(name, file, err)
}

func (d *failingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.wrap(name, file, err)
}

// A past is a site that has restarted, and has all of these only on its disk.
type past struct {
	*site
	transfer ledger.Transfer
	change   *ledger.Switch
}

func newPast(t *testing.T, disk vfs.FS) past {
	w := newWorld(t)
	w.marksWait = true
	w.seal()
	p := past{site: w.openOn(disk), transfer: w.pay(0, 1, 0, forInvoice(0, 1))}
	w.mine(1)
	w.seal(p.transfer)
	w.anchor(1)
	w.switchSigners()
	w.mine(1)
	lie := *w.draft().Mandate
	w.switchSigners()
	p.change = w.chain.Tip().Switch
	for range 8 {
		w.seal()
	}
	w.mine(400)
	w.seal()
	p.settle().stop()
	p.site = w.openWith(disk, func(p *parts) { p.lies = []ledger.Mandate{lie} }).settle()
	p.eventually(p.hasJudgedThePast)
	p.stopBase()
	return p
}

// hasJudgedThePast goes by the alarm too, which comes last. A site that restarts has the final height from its disk at once.
func (s *site) hasJudgedThePast() bool {
	view := s.now().view
	return view.FinalHeight == 2 && len(view.Alarms) == 1 && view.Alarms[0].Kind == finality.FinalityLags
}

// streamed returns the events up to the first that says what is final, or up to the stream's end.
func (s *site) streamed(path string) (events []string) {
	response, err := s.client.Get(s.url + path)
	require.NoError(s.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		assert.Contains(s.t, string(body), `"retry":true`)
	}
	for lines := bufio.NewScanner(response.Body); lines.Scan() && lines.Text() != "event: "+api.EventFinal; {
		events = append(events, lines.Text())
	}
	return events
}

// walk holds each answer against that of a sound gateway, and returns how many were refused.
func (p past) walk() (refused int) {
	sound := p.openWith(vfs.NewMem(), func(n *parts) { n.lies = p.lies }).settle()
	sound.eventually(func() bool {
		return sound.hasJudgedThePast() && sound.now().tip.Height == p.blocks.Tip().Height
	})
	sound.stopBase()
	reads := p.everyRead(p.transfer)
	stream := reads["streamEvents"] + "from=1&account=" + key(1).String()
	delete(reads, "streamEvents")
	delete(reads, "listHandOffs") // it reads no disk, and says when its own gateway started
	assert.True(p.t, p.get(reads["getOpening"]).Retry, "no site has the opening balances")
	delete(reads, "getOpening")
	requests := map[string]func(*site) answer{
		"submit": func(s *site) answer { return s.send(p.transfer, "") },
		"submitBatch": func(s *site) answer {
			return s.post("/v1/transfers/batch", api.BatchRequest{Transfers: []string{hex.EncodeToString(p.transfer)}})
		},
		"offerSwitch": func(s *site) answer { return s.post("/v1/signers/switch", api.SwitchRequest{Switch: raw(p.change)}) },
	}
	for _, methods := range as[struct {
		Paths map[string]map[string]struct{ OperationID string }
	}](p.get("/openapi.json")).Paths {
		if op, posts := methods["post"]; posts && op.OperationID != "streamEventsOfMany" { // which has the handler of streamEvents
			require.Contains(p.t, requests, op.OperationID)
		}
	}
	for id, query := range map[string]string{
		"getAccount": "proof=true", "getBlock": "proof=true&transfers=true", "getSettings": "proof=true&height=4", "getSigners": "height=4",
		"getBase": "limit=200", "listReceipts": "&status=final", "getHistory": "&since=1",
	} {
		reads[id+" with "+query] = reads[id] + query
	}
	for id, path := range reads {
		requests[id] = func(s *site) answer { return s.get(path) }
	}
	for id, request := range requests {
		want, got := request(sound), request(p.site)
		require.Empty(p.t, want.Code, id)
		if strings.Contains(string(got.body), `"retry":true`) {
			refused++
		} else {
			assert.JSONEq(p.t, string(want.body), string(got.body), id)
		}
	}
	want, got := sound.streamed(stream), p.streamed(stream)
	assert.True(p.t, len(got) <= len(want) && slices.Equal(want[:len(got)], got), "a stream may only end early:\n%s", got)
	return refused
}

func TestEveryRouteOfADamagedGatewayIsRightOrSaysToAskAgain(t *testing.T) {
	t.Parallel()
	for harm, spoil := range map[string]func([]byte) error{
		"unreadable": func([]byte) error { return syscall.EIO },
		"zeroed":     func(read []byte) error { clear(read); return nil },
	} {
		for _, folder := range []string{"chain/bodies", "chain/heads", "chain", "base", ""} {
			t.Run(harm+" "+folder, func(t *testing.T) {
				if testing.Short() && folder != "base" {
					t.Skip("each mines hundreds of base blocks")
				}
				t.Parallel()
				disk := &failingDisk{FS: vfs.NewMem(), below: folder, spoil: spoil}
				p := newPast(t, disk)
				for i := range uint64(4000) { // which pushes the oldest base blocks out of memory
					require.NotNil(t, p.now().view.Fork.At(p.miner.Tip().Height-i%390))
				}
				disk.failing.Store(true)
				defer disk.failing.Store(false)
				require.Positive(t, p.walk(), "no route met the damage")
			})
		}
	}
}

func TestEveryRouteOfAStoppingGatewayIsRightOrSaysToAskAgain(t *testing.T) {
	t.Parallel()
	p := newPast(t, vfs.NewMem())
	require.Zero(t, p.walk())
	p.stopFollowing()
	p.walk()
}

func TestARivalIsNotShownToConvictNobodyBecauseTheOwnBlockCannotBeRead(t *testing.T) {
	t.Parallel()
	disk := &failingDisk{FS: vfs.NewMem(), below: "chain/heads", spoil: func([]byte) error { return syscall.EIO }}
	p := newPast(t, disk)
	disk.failing.Store(true)
	defer disk.failing.Store(false)
	_, err := p.describeRival(finality.Rival{Anchor: ledger.Anchor{Height: 2}})
	require.ErrorIs(t, err, chain.ErrDamaged)
	_, err = p.describeRival(finality.Rival{Anchor: ledger.Anchor{Height: 1000}})
	require.NoError(t, err, "a rival may be above this gateway's tip")
}
