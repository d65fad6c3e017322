package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// A FinalCache is a SignerCache that also keeps the highest block which the client has proven final. Without one, a client
// that restarts needs its base node to prove any transfer final again. SignerFile is one.
type FinalCache interface {
	SignerCache
	// Final returns a second cache, for that block.
	Final() SignerCache
}

var errLacksAnchor = errors.New("its receipt lacks the final anchor of a block that is proven final")

// A finalBlock is what a client keeps of a header that the base chain has borne out as final. Its history root covers every
// earlier block, so one path proves any of those final, with no base node. The zero value is none.
type finalBlock struct {
	Height        uint64
	Hash, History ledger.Hash
	Signers       ledger.Hash // what signersAt gave for it
}

// signersAt returns the hash of the set that signs a height, or zero for the genesis's.
func signersAt(v *ledger.Verifier, height uint64) (signers ledger.Hash) {
	if below := v.Lineage().Below(height); len(below) > 0 {
		signers = below[len(below)-1].NextSigners
	}
	return signers
}

// believedBy returns none if the block's signers are not those of its height. So a list from the operators undoes a block that
// retired keys have forged.
func (b finalBlock) believedBy(v *ledger.Verifier) finalBlock {
	if b.Signers != signersAt(v, b.Height) {
		return finalBlock{}
	}
	return b
}

// encode ends with a checksum, which finds damage and another chain's file.
func (b finalBlock) encode(chainID ledger.Hash) []byte {
	body, _ := binary.Append(nil, binary.BigEndian, b) // its size is fixed
	sum := sha256.Sum256(slices.Concat(chainID[:], body))
	return append(body, sum[:]...)
}

// savedFinal returns none for a cache that fails or is damaged: see SignerCache.
func (config Config) savedFinal() (saved finalBlock) {
	cache, ok := config.SignerCache.(FinalCache)
	if !ok {
		return saved
	}
	data, _ := cache.Final().Load()
	if _, err := binary.Decode(data, binary.BigEndian, &saved); err != nil || !bytes.Equal(data, saved.encode(config.Genesis.ChainID())) {
		return finalBlock{}
	}
	return saved
}

// saveFinal leaves a higher block that another client has saved, perhaps under signers that this one has yet to learn.
func (config Config) saveFinal(block finalBlock) {
	cache, ok := config.SignerCache.(FinalCache)
	if !ok {
		return
	}
	if file, ok := cache.Final().(SignerFile); ok {
		defer file.Lock()()
	}
	if saved := config.savedFinal(); saved.Height >= block.Height {
		knowledge, _ := cache.Load()
		if theirs, err := config.restore(knowledge); err == nil && saved.believedBy(theirs) == saved {
			return
		}
	}
	_ = cache.Final().Save(block.encode(config.Genesis.ChainID())) // see SignerCache
}

func (c *Client) provenFinal() finalBlock {
	c.mu.Lock()
	final := c.final
	c.mu.Unlock()
	return final.believedBy(c.verifier)
}

// admitFinal takes what the base chain has borne out of a gateway's proof, whose anchor is of top. The base chain buries a rival's
// anchor too, so final stands only if that gateway shows top to be on one chain with the kept block. The higher is then kept.
// A gateway with a hole may be unable to, and its proof then counts as anchored.
func (c *Client) admitFinal(ctx context.Context, gateway string, proven *ledger.Proven, top *ledger.Header) error {
	if proven.Depth < ledger.FinalDepth {
		return nil
	}
	block := finalBlock{top.Height, top.Hash(), top.History, signersAt(c.verifier, top.Height)}
	for {
		kept := c.provenFinal()
		switch err := c.checkOneChain(ctx, gateway, kept, block); {
		case isUnavailable(err):
			_ = c.report(ctx, gateway, fmt.Errorf("it has no path between block %d and final block %d: %w", block.Height, kept.Height, err))
			proven.Depth, proven.DeepAt = 1, proven.BaseBlocks[0]
			return nil
		case err != nil:
			//nolint:errorlint // a path's refusal must not pass for the proof's
			return fmt.Errorf("its block %d is not shown to be on one chain with block %d, which is final: %v", block.Height, kept.Height, err)
		case block.Height <= kept.Height || c.raiseFinal(kept, block):
			return nil
		}
	}
}

// checkOneChain proves that the higher of two blocks has the lower in its history, and all of the lower's history before it.
// Without the latter, liars could sign a history that has both a final block and a rival of its parent.
func (c *Client) checkOneChain(ctx context.Context, gateway string, low, high finalBlock) error {
	if low.Height > high.Height {
		low, high = high, low
	}
	if low.Height == 0 || low.Hash == high.Hash {
		return nil
	} else if low.Height == high.Height {
		return errors.New("they are rivals")
	}
	var reply api.BlockPath
	if err := c.ask(ctx, gateway, pathRequest(low.Height, high.Height), &reply); err != nil {
		return err
	}
	path, err := parsePath(&reply)
	if err != nil {
		return err
	}
	return ledger.CheckMerkleGrowth(low.History, high.History, ledger.LeafHash(low.Hash[:]), low.Height, high.Height, path)
}

// raiseFinal keeps a block in place of another, unless that has been replaced meanwhile.
func (c *Client) raiseFinal(kept, block finalBlock) bool {
	c.savingFinal.Lock()
	defer c.savingFinal.Unlock()
	if c.provenFinal() != kept {
		return false
	}
	c.config.saveFinal(block) // first, so that no call shows what a crash would take back
	c.mu.Lock()
	defer c.mu.Unlock()
	c.final = block
	return true
}

func pathRequest(height, to uint64) request {
	return request{path: fmt.Sprintf("/v1/blocks/%d/path?to=%d", height, to), tokenless: true, goal: decision.Fetch}.allowingStale()
}

func parsePath(reply *api.BlockPath) ([]ledger.Hash, error) {
	path := make([]ledger.Hash, len(reply.Path))
	for i, text := range reply.Path {
		if err := path[i].UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	return path, nil
}

// checkUnderFinal proves that a block is the highest final one, or in its history. The height alone would not do: signers who
// lie together can sign a second block of that height, and final is the protection against just that.
func (c *Client) checkUnderFinal(ctx context.Context, height uint64, hash ledger.Hash) error {
	final := c.provenFinal()
	if hash == final.Hash {
		return nil
	}
	rival := fmt.Errorf("block %d (%s) is not shown to lead to block %d (%s), which is final", height, hash.Short(), final.Height, final.Hash.Short())
	if height >= final.Height {
		return rival
	}
	_, err := call(ctx, c, pathRequest(height, final.Height), func(reply *api.BlockPath) error {
		path, err := parsePath(reply)
		if err != nil {
			return err
		}
		if ledger.CheckMerklePath(final.History, ledger.LeafHash(hash[:]), height, final.Height, path) != nil {
			return rival
		}
		return nil
	})
	return err
}

// keepFinal raises the transfers that the highest final block covers. Any of them may have been shown as final, so one whose
// path cannot be had is left pending, and never called merely confirmed.
func (c *Client) keepFinal(ctx context.Context, outcomes ...*Outcome) {
	final, verdicts := c.provenFinal(), map[ledger.Hash]error{}
	for _, o := range outcomes {
		if !o.Paid() || o.Status == Final || o.Height > final.Height {
			continue
		}
		if _, checked := verdicts[o.BlockHash]; !checked {
			verdicts[o.BlockHash] = c.checkUnderFinal(ctx, o.Height, o.BlockHash)
		}
		if err := verdicts[o.BlockHash]; err != nil {
			*o = Outcome{Transfer: o.Transfer, ID: o.ID, Status: Pending, Reason: "it should be final, but " + err.Error()}
		} else if o.Status = Final; o.Receipt != nil {
			o.Receipt = &Receipt{Proven: o.Receipt.Proven, Proof: o.Receipt.Proof, chainID: o.Receipt.chainID, underFinal: true} // other calls may share the old one
		}
	}
}
