package flood

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/liar"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A Stranger attacks the first gateway of a target, with the help of the second, for a fee or two in each block. Each
// attack goes on until its ctx ends, and uses up its accounts.
type Stranger struct {
	Target
	Accounts Accounts
	Interval time.Duration // between blocks
	Promised int           // the promised rate, by which the attacks are sized

	// Blows counts the times that the attack has been struck. Without any, it has shown nothing.
	Blows atomic.Int64
}

// drain signs a transfer that leaves an account only so much that it can spend.
func (s *Stranger) drain(from *account, to ledger.Key, leave uint64) ledger.Transfer {
	return s.sign(from, ledger.Payment{To: to, Amount: from.balance - s.reserve - s.fee - leave, Nonce: from.nonce})
}

func (s *Stranger) sendAll(ctx context.Context, c client, gateway int, transfers []ledger.Transfer) {
	for batch := range slices.Chunk(transfers, 1000) {
		c.send(ctx, s.Gateways[gateway], batch...)
	}
}

// Twins tries to make an honest gateway complain of an honest producer. It needs an account for each try.
//
//  1. As a block begins, the second gateway gets a nonce that leaves the account nearly empty.
//  2. The first gets a cheap twin of that, and a dear next nonce. It finds both executable, and starts their clocks.
//  3. Between that block's seal and its signature, the first gets a cheap next nonce too.
//
// So the first gateway always has an executable transfer at the next nonce, which the producer has only in its next block.
func (s *Stranger) Twins(ctx context.Context) error {
	accounts, err := s.open(ctx, s.Accounts)
	c := newClient(strangerNet, 0)
	defer c.CloseIdleConnections()
	var tries sync.WaitGroup
	defer tries.Wait()
	try := func(a *account, begins time.Time, afterSeal time.Duration) {
		at := func(offset time.Duration) bool { return wait.For(ctx, time.Until(begins.Add(offset))) }
		pay := func(nonce, amount uint64) ledger.Transfer {
			return s.sign(a, ledger.Payment{Amount: amount, Nonce: a.nonce + nonce})
		}
		at(0)
		c.send(ctx, s.Gateways[1], s.drain(a, sink, s.fee+1))
		at(s.Interval / 8)
		c.send(ctx, s.Gateways[0], pay(0, 1), pay(1, 100))
		at(s.Interval + afterSeal)
		results, _ := c.post(ctx, s.Gateways[0], "?wait=confirmed", encode([]ledger.Transfer{pay(1, 1)}))
		if len(results) == 1 && results[0].BlockHash != "" { // so the twin won, and the dear one did not
			s.Blows.Add(1)
		}
	}
	s.eachBlock(ctx, func(status api.Status) bool {
		for _, afterSeal := range []time.Duration{-20, 0, 30, 100} { // the seal's time at the producer is not known exactly
			if err != nil || len(accounts) == 0 {
				return false
			}
			a := accounts[0]
			accounts = accounts[1:]
			tries.Go(func() { try(a, time.UnixMilli(int64(status.TimeMs)).Add(s.Interval), afterSeal*time.Millisecond) })
		}
		return true
	})
	return err
}

// Pin tries to keep a gateway's whole promise taken by one account's junk, which an accomplice producer leaves out.
// A twin takes one of the junk's nonces in each block. That would work if it started the junk's clocks again.
func (s *Stranger) Pin(ctx context.Context) error {
	accounts, err := s.open(ctx, Accounts{s.Accounts.First, 1})
	if err != nil {
		return err
	}
	a, c := accounts[0], newClient(strangerNet, 0)
	defer c.CloseIdleConnections()
	s.sendAll(ctx, c, 0, s.run(a, 5*s.Promised, liar.ShunnedHeight))
	s.eachBlock(ctx, func(api.Status) bool {
		if s.read(ctx, a) == nil {
			c.send(ctx, s.Gateways[1], s.run(a, 1, 0)...)
			s.Blows.Add(1)
		}
		return true
	})
	return nil
}

// Void tries to use up a gateway's promise with transfers that never confirm. Two accounts park one transfer each
// from so many addresses that a round of them takes 6 s. In each block a twin moves all the money to the other
// account, whose transfers the gateway then picks afresh. That would work if spare transfers were never complained of.
func (s *Stranger) Void(ctx context.Context) error {
	pair, err := s.open(ctx, Accounts{s.Accounts.First, 2})
	if err != nil {
		return err
	}
	var parking errgroup.Group
	parking.SetLimit(16)
	for i := range 6 * s.Promised {
		parking.Go(func() error {
			c := newClient(strangerNet, 1+i)
			defer c.CloseIdleConnections()
			for _, a := range pair {
				c.send(ctx, s.Gateways[0], s.sign(a, ledger.Payment{Amount: 1, ValidUntil: liar.ShunnedHeight, Nonce: a.nonce + 1 + uint64(i)}))
			}
			return nil
		})
	}
	err = parking.Wait()
	c := newClient(strangerNet, 0)
	defer c.CloseIdleConnections()
	s.eachBlock(ctx, func(api.Status) bool {
		if from := pair[0]; s.read(ctx, from) == nil && from.balance > s.reserve+s.fee {
			c.send(ctx, s.Gateways[1], s.drain(from, pair[1].key, 0))
			s.Blows.Add(1)
		}
		slices.Reverse(pair)
		return true
	})
	return err
}

// Phantom tries to have honest bulk senders refused, with every producer honest. It parks transfers behind a nonce
// that never comes at every gateway. Then in each block it empties an account through the second gateway, and spends
// the same money many times over at the first, from many addresses. That would work if an outbox were bounded while
// blocks have room.
func (s *Stranger) Phantom(ctx context.Context) error {
	const perAddress = 20 // enough to count as a bulk sender
	accounts, err := s.open(ctx, s.Accounts)
	if err != nil {
		return err
	}
	c := newClient(strangerNet, 0)
	defer c.CloseIdleConnections()
	parked := s.run(accounts[0], 1+4*s.Promised, 0)[1:]
	for gateway := range s.Gateways {
		s.sendAll(ctx, c, gateway, parked)
	}
	s.eachBlock(ctx, func(status api.Status) bool {
		if accounts = accounts[1:]; len(accounts) == 0 {
			return false
		}
		a := accounts[0]
		junk := make([]ledger.Transfer, 9*s.Promised)
		for i := range junk {
			junk[i] = s.sign(a, ledger.Payment{Amount: 2, Nonce: a.nonce + uint64(i), ValidUntil: status.Height + 3})
		}
		c.send(ctx, s.Gateways[1], s.drain(a, sink, 0))
		wait.For(ctx, s.Interval/10)
		for i := range len(junk) / perAddress {
			one := newClient(strangerNet, 1+i)
			one.send(ctx, s.Gateways[0], junk[i*perAddress:][:perAddress]...)
			one.CloseIdleConnections()
		}
		s.Blows.Add(1)
		return true
	})
	return nil
}
