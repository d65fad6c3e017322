package main

import (
	"context"
	crypto "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

// blocksPerAnchor is ten minutes' worth.
const blocksPerAnchor = 300

// age adds a stage's blocks, and returns once all are final and the archive has nothing left to do.
func (s *site) age(ctx context.Context, r *row) error {
	began, blocks := time.Now(), make(chan []ledger.Transfer, 16)
	go s.invent(blocks)
	samples, err := os.OpenFile(path("samples"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer samples.Close()
	for transfers := range blocks {
		if err := s.commit(transfers); err != nil {
			return err
		}
		for _, t := range transfers {
			if t.From() == sampler {
				_, err = samples.Write(t)
			}
		}
		if s.chain.Tip().Height%blocksPerAnchor == 0 {
			err = errors.Join(err, s.anchor(ctx, 1), s.awaitIndex(ctx))
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(s.anchor(ctx, ledger.FinalDepth), s.awaitIndex(ctx)); err != nil {
		return err
	}
	due := s.chain.Tip().Height/archive.SegmentBlocks*archive.SegmentBlocks - 1
	if err := await(ctx, "the archive", func() bool { return s.archive.Through() >= due && s.archive.Settled() }); err != nil {
		return err
	}
	r.PerSecond = math.Round(float64(*stageBlocks) * float64(*blockTransfers) / time.Since(began).Seconds())
	return nil
}

func (s *site) awaitIndex(ctx context.Context) error {
	return await(ctx, "the index", func() bool {
		_, err := web.Fetch(ctx, s.url+"/readyz", nil)
		return err == nil
	})
}

// The sampler sends one properly signed transfer in each block, at a random place. Look-ups ask for those.
var (
	samplerSecret = ledger.DevKey(0)
	sampler       = ledger.KeyOf(samplerSecret)
)

// The shop gets one in shopEvery of those and nothing else, so a client can check all of its statement.
var shop = ledger.Key{'s', 'h', 'o', 'p'}

const shopEvery = 50

// invent makes a stage's transfers. Half come from a thousand bulk senders, of whom the first are far the
// busiest, and a tenth have a memo. Their signatures are random bytes, which take the same room as real
// ones; nothing that is measured checks them.
func (s *site) invent(blocks chan<- []ledger.Transfer) {
	defer close(blocks)
	var seed [32]byte
	_, _ = crypto.Read(seed[:]) // it never fails
	source := rand.NewChaCha8(seed)
	random := rand.New(source)
	bulk := rand.NewZipf(random, 1.2, 1, 999)
	keys, nonces := make([]ledger.Key, *accountCount), make([]uint64, *accountCount)
	for i := range keys {
		keys[i] = ledger.IdleAccount(uint64(i))
		if i == 0 {
			keys[i] = sampler
		}
		account, _ := s.chain.Account(keys[i])
		nonces[i] = account.Nonce
	}
	for range *stageBlocks {
		transfers, sample := make([]ledger.Transfer, *blockTransfers), random.IntN(*blockTransfers)
		data := make([]byte, 0, *blockTransfers*(ledger.MinTransferBytes+4))
		for i := range transfers {
			from, to := 1+random.Uint64N(*accountCount-1), 1+random.Uint64N(*accountCount-1)
			if i == sample {
				payment := ledger.Payment{To: keys[to], Amount: 1, Nonce: nonces[0]}
				if nonces[0]%shopEvery == 0 {
					payment.To = shop
				}
				transfers[i] = payment.Sign(s.genesis.ChainID(), samplerSecret)
				nonces[0]++
				continue
			}
			if random.IntN(2) == 0 {
				from = 1 + bulk.Uint64()
			}
			start, memoBytes := len(data), 12*(random.IntN(10)/9)
			data = append(append(append(data, 1), keys[from][:]...), keys[to][:]...)
			for _, field := range []uint64{1 + random.Uint64N(1000), 0, nonces[from], 0} {
				data = binary.BigEndian.AppendUint64(data, field)
			}
			data = append(append(data, byte(memoBytes)), make([]byte, memoBytes+len(ledger.Signature{}))...)
			noise := data[len(data)-memoBytes-len(ledger.Signature{}):]
			if *blank {
				noise = noise[:memoBytes]
			}
			_, _ = source.Read(noise) // it never fails
			transfers[i] = data[start:len(data):len(data)]
			nonces[from]++
		}
		blocks <- transfers
	}
}

func (s *site) commit(transfers []ledger.Transfer) error {
	tip, history, draft := s.chain.Next()
	draft.Reserve(2 * len(transfers))
	if i, err := draft.ApplyAll(transfers); err != nil {
		return fmt.Errorf("transfer %d: %w", i, err)
	}
	b := signers.Next(tip, transfers...)
	root, err := draft.Finish(b.Producer)
	if err != nil {
		return err
	}
	b.StateRoot, b.History = root, history
	certificate := make(chan ledger.Certificate, 1)
	go func() { certificate <- signers.Sign(s.genesis.ChainID(), b.Head).Certificate }()
	if err := s.chain.Hold(b, draft); err != nil {
		return err
	}
	return s.chain.Commit(b.Hash(), <-certificate)
}

func (s *site) anchor(ctx context.Context, depth int) error {
	anchor := s.chain.Tip().Anchor()
	err := s.miner.Source("producer").Post(ctx, anchor.Op(), 0)
	for range depth {
		err = errors.Join(err, s.miner.Mine(ctx))
	}
	return err
}
