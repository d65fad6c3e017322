package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "lost-segment", About: "Buckets come back without their newest segments, which nobody else has; the hole must cost nothing more",
		Script: lostSegment, Tune: func(config *Config) {
			quickChain(config)
			config.Network.Window = "1MB"
		},
		InSimulation: func(config *Config) {
			config.Network.Signers, config.Network.Producers, config.Load.Traffic.Rate = 1, 1, 10
			config.Network.BlockInterval, config.Network.BaseInterval, config.Window = 100*time.Millisecond, time.Second, 2*time.Second
		},
	})
}

// A shop is paid three times by its customer: before a hole, in it and after it. The load uses neither account.
type shop struct {
	*Run
	key      ledger.Key
	customer *client.Wallet
}

func (s shop) isPaid() client.Outcome {
	ctx, cancel := context.WithTimeout(s.ctx, waitTimeout)
	defer cancel()
	outcome, err := s.customer.Send(ctx, client.Payment{To: s.key, Amount: 1}, client.Options{Wait: client.Confirmed})
	s.Must(err)
	return outcome
}

// incoming returns the ids of its first few payments from a place on, and the error that came sooner, if one did.
func (s shop) incoming(from client.Cursor, count int) (ids []ledger.Hash, _ error) {
	ctx, cancel := context.WithTimeout(s.ctx, waitTimeout)
	defer cancel()
	for receipt, err := range s.newClient().Incoming(ctx, s.key, from, client.Confirmed) {
		if err != nil {
			return ids, err
		}
		if ids = append(ids, receipt.ID); len(ids) == count {
			break
		}
	}
	return ids, nil
}

func (s shop) statement() (*client.Statement, error) {
	ctx, cancel := context.WithTimeout(s.ctx, waitTimeout)
	defer cancel()
	return s.newClient().Statement(ctx, s.key, client.Period{})
}

func lostSegment(r *Run) {
	r.Prove(r.Network.Bucket == "" && !r.Network.BucketsInData, "the drill moves files in the devnet's own buckets; give it no others")
	gateways, urls := r.named("gateway"), r.Net.Manifest().Gateways
	everyGateway := strings.Join(gateways, ",")
	s := shop{r, ledger.Key{'s', 'h', 'o', 'p'}, r.newClient().NewWallet(ledger.DevKey(2), nil)}
	before := s.isPaid()
	replicaEnd := before.Height - before.Height%archive.SegmentBlocks + archive.SegmentBlocks
	r.Await("the next segment", func() bool { return r.Status().Height >= replicaEnd })
	within := s.isPaid()
	r.awaitDropping(within.Height)

	var after client.Outcome
	var turnUp func()
	r.Scene("the buckets fail over to old replicas, and the gateways' disks are lost", Outage, func() {
		wipe := r.Inject("wipe nodes=%s %s", everyGateway, untilHealed)
		for _, name := range gateways {
			turnUp = r.rollBackBucket(name, replicaEnd) // only the last one's files will be found again
		}
		r.Restart(wipe)
		for _, url := range urls {
			r.Await(url+" to raise "+string(alarm.HistoryGap), func() bool { return r.alarmed(url, alarm.HistoryGap) })
		}
		after = s.isPaid()
		r.awaitDropping(after.Height) // which signers do only once it is in the buckets
		for _, url := range urls {
			r.Require(r.alarmed(url, alarm.HistoryGap) && !r.ready(url), "%s has a hole that nobody declared, and does not say so", url)
			r.requireCode(url+"/v1/transfers/"+within.ID.String(), api.CodeUnavailable)
		}
	})
	r.Scene("the hole is declared lost, and the disks are lost again", Outage, func() {
		problem := r.refusalOf(urls[0] + "/v1/transfers/" + within.ID.String())
		r.Prove(problem != nil && problem.Hole != nil, "the gateway names no hole: %v", problem)
		wipe := r.Inject("wipe nodes=%s %s", everyGateway, untilHealed)
		for _, name := range gateways {
			r.declareLost(name, *problem.Hole)
		}
		r.Restart(wipe)
		for _, url := range urls {
			r.Await(url+" to be ready, with no alarm", func() bool { return r.ready(url) && r.clearOf(url, alarm.HistoryGap) })
			r.requireCode(url+"/v1/transfers/"+before.ID.String()+"/receipt", "")
			r.requireCode(url+"/v1/transfers/"+after.ID.String()+"/receipt", "")
			r.requireCode(url+"/v1/transfers/"+within.ID.String(), api.CodeUnavailable)
			r.requireCode(url+"/v1/transfers/"+ledger.Hash{}.String(), api.CodeUnavailable)
		}
		s.requireHoleReported(before, within, after)
	})
	r.Scene("a copy turns up in one bucket", Unnoticed, func() {
		turnUp()
		for _, url := range urls {
			r.awaitWhole(url)
		}
		books, err := s.statement()
		r.Require(err == nil && books.Complete && len(books.Movements) == 3, "the shop's statement is not whole: %+v, %v", books, err)
		r.requireAllServed(urls[0], after.Height, someReceipts)
	})
}

func (s shop) requireHoleReported(before, within, after client.Outcome) {
	ids, err := s.incoming(client.Cursor{}, 2)
	hole, reported := errors.AsType[*client.HoleError](err)
	s.Require(reported && hole.Lost && hole.FirstHeight <= within.Height && within.Height <= hole.LastHeight && len(ids) == 0,
		"the shop was given %v and then %v, not the hole alone", ids, err)
	if reported {
		ids, err = s.incoming(hole.Next(), 2)
		s.Require(slices.Equal(ids, []ledger.Hash{before.ID, after.ID}), "once it had accepted the gap, the shop was given %v and %v", ids, err)
	}
	_, err = s.statement()
	_, reported = errors.AsType[*client.HoleError](err)
	s.Require(reported, "the shop's statement does not report the hole: %v", err)
}

// rollBackBucket takes the segments from a height on, and every merged index, out of a stopped gateway's bucket.
// It returns a function that puts back the files of those segments.
func (r *Run) rollBackBucket(gateway string, from uint64) (turnUp func()) {
	config, err := service.LoadConfig(r.node(gateway).ConfigFile())
	r.Must(err)
	segments, aside := filepath.Join(config.Archive.Bucket, "segments"), config.Archive.Bucket+"-lost"
	r.Must(errors.Join(os.RemoveAll(filepath.Join(config.Archive.Bucket, "indexes")), os.Mkdir(aside, 0o700)))
	folders, err := os.ReadDir(segments)
	r.Must(err)
	for _, folder := range folders {
		if folder.Name() >= fmt.Sprintf("%012d", from) {
			r.Must(os.Rename(filepath.Join(segments, folder.Name()), filepath.Join(aside, folder.Name())))
		}
	}
	return func() {
		files, err := filepath.Glob(filepath.Join(aside, "*", "*"))
		r.Must(err)
		for _, file := range files {
			r.Must(os.Rename(file, segments+strings.TrimPrefix(file, aside)))
		}
	}
}

func (r *Run) declareLost(gateway string, hole api.Hole) {
	file := r.node(gateway).ConfigFile()
	config, err := os.ReadFile(file)
	r.Must(err)
	declared := fmt.Sprintf("[archive]\nlost = ['%d-%d']\n", hole.FirstHeight, hole.LastHeight)
	r.Must(os.WriteFile(file, []byte(strings.Replace(string(config), "[archive]\n", declared, 1)), 0o600))
}
