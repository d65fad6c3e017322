package chain

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// maxCheckpointBytes would last 25 years of the quickest blocks.
const maxCheckpointBytes = 1 << 30

// A checkpoint is the head state at a snapshot's height. It lets a node start without
// reading, or depending on, any older head.
type checkpoint struct {
	*headState
	chainID   ledger.Hash
	firstBody uint64
}

// Code implements codec.Value.
func (p *checkpoint) Code(c *codec.Codec) {
	if c.Decoding() {
		p.headState = &headState{tip: &ledger.Tip{Signers: new(ledger.SignerSet), Settings: new(ledger.Settings)}}
	}
	p.chainID.Code(c)
	c.U64(&p.firstBody)
	p.tip.Signed.Code(c)
	p.tip.Signers.Code(c)
	p.tip.Settings.Code(c)
	codec.Optional(c, &p.tip.Tenure)
	codec.List(c, &p.history.peaks, 64)
	codec.List(c, &p.history.upper, math.MaxInt32)
	codec.List(c, &p.switches, math.MaxInt32)
	c.U64(&p.history.first)
	codec.List(c, &p.history.edge, 64)
}

func (s *snapshots) writeCheckpoint(h *headState, firstBody uint64) error {
	data := codec.Encode(&checkpoint{headState: h, chainID: h.tip.Genesis.ChainID(), firstBody: firstBody})
	sum := sha256.Sum256(data)
	return durable.WriteFile(s.fs, s.path(h.tip.Height, checkpointSuffix), append(data, sum[:]...))
}

func (s *snapshots) readCheckpoint(height uint64, genesis *ledger.Genesis) (*checkpoint, error) {
	file, err := s.fs.Open(s.path(height, checkpointSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxCheckpointBytes))
	if err != nil {
		return nil, err
	}
	return parseCheckpoint(data, height, genesis)
}

func parseCheckpoint(data []byte, height uint64, genesis *ledger.Genesis) (*checkpoint, error) {
	body := data[:max(0, len(data)-sha256.Size)]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[len(body):]) {
		return nil, errors.New("the checkpoint's checksum is wrong")
	}
	p := new(checkpoint)
	switch err := codec.Decode(body, p); {
	case err != nil:
		return nil, err
	case p.chainID != genesis.ChainID():
		return nil, errOtherChain
	case p.tip.Height != height:
		return nil, errors.New("the checkpoint is of another height")
	}
	p.tip.Hash, p.tip.Genesis, p.history.size = p.tip.Header.Hash(), genesis, height+1
	return p, nil
}
