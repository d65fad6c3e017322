package archive

import (
	"sync"

	"github.com/klauspost/compress/zstd"
	pooled "github.com/parquet-go/parquet-go/compress/zstd"
)

// A tableCodec writes the same bytes as Parquet's own, but keeps one encoder. That has 16 MB of history, and the library's pool
// loses it at every collection, so each segment of quick blocks would make another.
type tableCodec struct {
	pooled.Codec // serves while the kept encoder is busy

	mu   sync.Mutex
	kept *zstd.Encoder
}

// Encode implements Parquet's compress.Codec.
func (c *tableCodec) Encode(dst, src []byte) (_ []byte, err error) {
	const small = 64 << 10 // needs no such history
	if len(src) < small || !c.mu.TryLock() {
		return c.Codec.Encode(dst, src)
	}
	defer c.mu.Unlock()
	if c.kept == nil {
		c.kept, err = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(pooled.DefaultLevel), zstd.WithZeroFrames(true), zstd.WithEncoderCRC(false))
		if err != nil {
			return nil, err
		}
	}
	return c.kept.EncodeAll(src, dst[:0]), nil
}
