package durable_test

import (
	"crypto/sha256"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/memfs"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger/codec"
)

type pair struct{ a, b uint8 }

func (p *pair) Code(c *codec.Codec) {
	c.U8(&p.a)
	c.U8(&p.b)
}

func TestAValueIsLoadedWholeOrNotAtAll(t *testing.T) {
	disk, loaded := memfs.New(), pair{}
	require.ErrorIs(t, durable.Load(disk, "pair", 100, &loaded), fs.ErrNotExist)
	require.NoError(t, durable.Save(disk, "pair", &pair{1, 2}))
	require.ErrorIs(t, durable.Load(disk, "pair", sha256.Size+1, &loaded), durable.ErrDamaged, "it is too large")
	require.NoError(t, durable.Load(disk, "pair", 100, &loaded))
	require.Equal(t, pair{1, 2}, loaded)

	sum := sha256.Sum256([]byte{3})
	for name, contents := range map[string][]byte{
		"a wrong checksum":    append(sum[:], 3, 4),
		"half of a checksum":  sum[:sha256.Size/2],
		"half of an encoding": append(sum[:], 3),
	} {
		require.NoError(t, durable.WriteFile(disk, "pair", contents))
		require.ErrorIs(t, durable.Load(disk, "pair", 100, &loaded), durable.ErrDamaged, name)
		require.Equal(t, pair{1, 2}, loaded, name)
	}
}
