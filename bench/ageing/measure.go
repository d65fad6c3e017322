package main

import (
	"context"
	crypto "crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// requests of each kind are made one after the other, over HTTP, and every answer is checked.
const requests = 100

func (s *site) measure(ctx context.Context, began time.Time, r *row) error {
	data, err := os.ReadFile(path("samples"))
	if err != nil {
		return err
	}
	samples, err := ledger.SplitTransfers(nil, data) // the one of block n is at n-1
	if err != nil {
		return err
	}
	if err := await(ctx, "the archive", func() bool { return s.archive.Through() > 0 }); err != nil {
		return err
	}
	r.CatalogMs, r.CatalogReads = millisSince(s.archiveBegan), float64(s.bucket.reads.Load())
	if err := await(ctx, "the oldest receipt", func() bool { return s.askReceipt(ctx, samples[0], 1) == nil }); err != nil {
		return err
	}
	r.StartMs, r.Transfers, r.Indexes = millisSince(began), s.chain.Tip().Height*uint64(*blockTransfers), s.archive.Indexes()
	if err := errors.Join(s.awaitIndex(ctx), s.awaitQuiet(ctx)); err != nil {
		return err
	}
	s.bucket.far.Store(true)
	// Only blocks that have left the disk are asked about.
	old := func() (ledger.Transfer, uint64) {
		height := 1 + rand.Uint64N(max(s.chain.FirstBody()-1, archive.SegmentBlocks))
		return samples[height-1], height
	}
	for _, kind := range []struct {
		into *lookUps
		ask  func(context.Context, ledger.Transfer, uint64) error
	}{{&r.Transfer, s.askTransfer}, {&r.Receipt, s.askReceipt}, {&r.Unknown, s.askUnknown}, {&r.History, s.askHistory}} {
		var times, reads []float64
		for range requests {
			transfer, height := old()
			s.archive.Forget()
			readsBefore, asked := s.bucket.reads.Load(), time.Now()
			if err := kind.ask(ctx, transfer, height); err != nil {
				return fmt.Errorf("block %d: %w", height, err)
			}
			times, reads = append(times, millisSince(asked)), append(reads, float64(s.bucket.reads.Load()-readsBefore))
			kind.into.MeanReads += reads[len(reads)-1]
		}
		slices.Sort(times)
		*kind.into = lookUps{times[requests/2], times[requests*99/100], kind.into.MeanReads / requests, slices.Max(reads)}
	}
	return errors.Join(s.askStatements(ctx, r), s.askInCrowd(ctx, r))
}

// ordinaryAccount returns one that is no bulk sender.
func ordinaryAccount() ledger.Key { return ledger.IdleAccount(1001 + rand.Uint64N(*accountCount-1001)) }

// askStatements has the client prove that each is complete.
func (s *site) askStatements(ctx context.Context, r *row) error {
	const statements = 5
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	c, err := client.New(client.Config{Gateways: []string{s.url}, Genesis: s.genesis})
	if err != nil {
		return err
	}
	for range statements {
		s.archive.Forget()
		asked := time.Now()
		books, err := c.Statement(ctx, shop, client.Period{})
		if err != nil {
			return err
		} else if !books.Complete {
			return errors.New("the shop's statement is not complete")
		}
		if took := millisSince(asked); took > r.StatementMs {
			r.StatementMs, r.StatementMovements = took, len(books.Movements)
		}
	}
	return nil
}

const crowdClients = 256

// askInCrowd keeps emptying the archive's caches, since those of a year-old archive would hardly ever help.
func (s *site) askInCrowd(ctx context.Context, r *row) error {
	const lasts, pageTransfers = 15 * time.Second, 10
	var crowd errgroup.Group
	began, times := time.Now(), make([][]float64, crowdClients)
	crowd.Go(func() error {
		for time.Since(began) < lasts && wait.For(ctx, 10*time.Millisecond) {
			s.archive.Forget()
		}
		return nil
	})
	for i := range crowdClients {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(i), 1)}}
		c, err := client.New(client.Config{Gateways: []string{s.url}, Genesis: s.genesis, HTTP: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}})
		if err != nil {
			return err
		}
		crowd.Go(func() error {
			for time.Since(began) < lasts {
				account, asked := ordinaryAccount(), time.Now()
				page, err := c.History(ctx, account, client.HistoryQuery{Limit: pageTransfers})
				if err != nil {
					return err
				}
				times[i] = append(times[i], millisSince(asked))
				state, _ := s.chain.Account(account)
				if err := checkNewest(page, account, state.Nonce); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := crowd.Wait(); err != nil {
		return err
	}
	all := slices.Sorted(slices.Values(slices.Concat(times...)))
	r.HistoriesPerSecond, r.CrowdP99Ms = math.Round(float64(len(all))/time.Since(began).Seconds()), all[len(all)*99/100]
	return nil
}

// checkNewest requires the account's own payments in a page to count down from its nonce, with none left out.
func checkNewest(page *api.History, account ledger.Key, nonce uint64) error {
	for _, t := range page.Transfers {
		if from, _ := ledger.ParseAddress(t.From); from == account {
			if nonce--; t.Nonce != nonce {
				return fmt.Errorf("the history of %s lacks nonce %d", account, nonce)
			}
		}
	}
	if page.Next == "" && nonce > 0 {
		return fmt.Errorf("the history of %s ends early", account)
	}
	return nil
}

// awaitQuiet returns once the archive has read back all that is to leave the disk, so that any read is a look-up's.
func (s *site) awaitQuiet(ctx context.Context) error {
	reads, since := int64(-1), time.Now()
	return await(ctx, "the archive to rest", func() bool {
		if now := s.bucket.reads.Load(); now != reads {
			reads, since = now, time.Now()
		}
		return time.Since(since) > time.Second
	})
}

func millisSince(t time.Time) float64 { return math.Round(time.Since(t).Seconds()*1e4) / 10 }

func (s *site) askTransfer(ctx context.Context, t ledger.Transfer, height uint64) error {
	var reply api.Transfer
	err := web.Call(ctx, s.url+"/v1/transfers/"+t.ID(s.genesis.ChainID()).String(), nil, &reply)
	if err == nil && (reply.Raw != hex.EncodeToString(t) || reply.Height != height) {
		return fmt.Errorf("a wrong answer: %+v", reply)
	}
	return err
}

func (s *site) askReceipt(ctx context.Context, t ledger.Transfer, height uint64) error {
	var reply api.Receipt
	if err := web.Call(ctx, s.url+"/v1/transfers/"+t.ID(s.genesis.ChainID()).String()+"/receipt", nil, &reply); err != nil {
		return err
	}
	data, err := hex.DecodeString(reply.Receipt)
	if err != nil {
		return err
	}
	receipt, err := ledger.ParseReceipt(data)
	if err != nil {
		return err
	}
	proven, err := receipt.Verify(s.genesis)
	if err == nil && (!slices.Equal(proven.Transfer, t) || proven.Height != height || len(proven.BaseBlocks) < ledger.FinalDepth) {
		return fmt.Errorf("a wrong receipt: %+v", proven)
	}
	return err
}

func (s *site) askUnknown(ctx context.Context, _ ledger.Transfer, _ uint64) error {
	var id ledger.Hash
	_, _ = crypto.Read(id[:]) // it never fails
	_, err := web.Fetch(ctx, s.url+"/v1/transfers/"+id.String(), nil)
	if problem, ok := errors.AsType[*api.Problem](err); !ok || problem.Code != api.CodeNotFound {
		return errors.Join(errors.New("an id that never existed was not not_found"), err)
	}
	return nil
}

// askHistory asks for an hour of an ordinary account's history, which must hold the sample.
func (s *site) askHistory(ctx context.Context, t ledger.Transfer, height uint64) error {
	at := s.genesis.TimeMillis + height*s.genesis.BlockIntervalMillis
	const halfHourMillis = 30 * 60 * 1000
	url := fmt.Sprintf("%s/v1/accounts/%s/transfers?since=%d&until=%d", s.url, t.To(), at-halfHourMillis, at+halfHourMillis)
	if account, _ := s.chain.Account(t.To()); account.Nonce > s.chain.Tip().Height/100 { // a bulk sender has too many for a page
		url = fmt.Sprintf("%s/v1/accounts/%s/transfers?since=%d&until=%d&limit=1000", s.url, sampler, at, at+1)
	}
	var reply api.History
	err := web.Call(ctx, url, nil, &reply)
	if err == nil && !slices.ContainsFunc(reply.Transfers, func(got api.Transfer) bool { return got.Raw == hex.EncodeToString(t) }) {
		return errors.New("a history lacks a transfer")
	}
	return err
}
