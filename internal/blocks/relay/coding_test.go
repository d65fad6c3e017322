package relay

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func setOf(signers int, weight func(int) uint64) *ledger.SignerSet {
	set := new(ledger.SignerSet)
	for i := range signers {
		set.Signers = append(set.Signers, ledger.Signer{Key: ledger.Key{byte(i), byte(i >> 8)}, Weight: weight(i)})
	}
	return set
}

func drawSet(t *rapid.T) *ledger.SignerSet {
	most := rapid.SampledFrom([]uint64{1, 3, 100, 1 << 48}).Draw(t, "most")
	return setOf(rapid.IntRange(1, 80).Draw(t, "signers"), func(int) uint64 { return rapid.Uint64Range(1, most).Draw(t, "weight") })
}

// noise returns the same bytes for the same arguments.
func noise(size int, seed uint64) []byte {
	chunk := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(chunk)
	return chunk
}

// weightToStop is the least weight that can leave too few pieces. It solves the knapsack exactly, which sharesOf does not.
func weightToStop(c *Code) uint64 {
	cheapest := slices.Repeat([]uint64{math.MaxInt64}, c.pieces()+1)
	cheapest[0] = 0
	for i, signer := range c.set.Signers {
		for pieces := c.pieces(); pieces >= c.of(i); pieces-- {
			cheapest[pieces] = min(cheapest[pieces], cheapest[pieces-c.of(i)]+signer.Weight)
		}
	}
	return slices.Min(cheapest[c.pieces()-c.needed+1:])
}

// gather checks parcels in this order, until it has enough.
func gather(t require.TestingT, c *Code, parcels []Parcel) (enough []checkedParcel) {
	for i, pieces := 0, 0; pieces < c.needed; i++ {
		if len(parcels[i].Pieces) > 0 {
			checked, ok := c.check(&parcels[i])
			require.True(t, ok)
			enough, pieces = append(enough, checked), pieces+c.of(checked.owner)
		}
	}
	return enough
}

func TestWhateverTheWeightsAnyLiarsLeaveEnoughPieces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newWideCode(drawSet(t))
		require.Greater(t, weightToStop(c), scale(c.set.Total(), 33, 100))
		require.Less(t, c.pieces(), 3*c.needed)

		chunk := rapid.SliceOfN(rapid.Byte(), 1, 3000).Draw(t, "chunk")
		stripe := c.Stripe(firstStream, 0, chunk)
		stripe.Sign(ledger.Hash{}, ledger.DevKey(0))
		require.Equal(t, chunk, c.rebuild(&stripe[0].Head, gather(t, c, rapid.Permutation(stripe).Draw(t, "order"))))
		require.True(t, c.matches(&wholeChunk{stripe[0].Head, chunk}))
	})
}

func TestAStripeThatIsCodedWronglyIsRefusedWhicheverParcelsCome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newWideCode(drawSet(t))
		if c.needed == c.pieces() {
			t.Skip("with no piece to spare, any pieces are some chunk's")
		}
		stripe := c.Stripe(firstStream, 0, noise(rapid.IntRange(1, 100_000).Draw(t, "bytes"), 0))
		owned := slices.DeleteFunc(slices.Clone(stripe), func(p Parcel) bool { return len(p.Pieces) == 0 })
		pieces := rapid.SampledFrom(owned).Draw(t, "owner").Pieces
		pieces[rapid.IntRange(0, len(pieces)-1).Draw(t, "byte")] ^= 1
		stripe.Sign(ledger.Hash{}, ledger.DevKey(0))
		require.Nil(t, c.rebuild(&stripe[0].Head, gather(t, c, rapid.Permutation(stripe).Draw(t, "order"))))
	})
}

// A gateway that took such a chunk would be blamed for it by its subscribers, who code it with zeros.
func TestAStripeWithBytesHiddenInItsPaddingIsRefused(t *testing.T) {
	c := CodeOf(setOf(7, skewed))
	stripe := c.Stripe(firstStream, 0, []byte("chunk and more"))
	stripe[0].ChunkBytes = uint32(len("chunk"))
	stripe.Sign(ledger.Hash{}, ledger.DevKey(0))
	require.Nil(t, c.rebuild(&stripe[0].Head, gather(t, c, stripe)))
}

func TestTheLargestChunkAndItsParcelsFitTheirFrames(t *testing.T) {
	oneWhale := func(signer int) uint64 { return 1 + 4000*uint64(1-min(signer, 1)) }
	for _, signers := range []int{1, 2, 4, 200, ledger.MaxSigners} {
		for _, weight := range []func(int) uint64{equal, skewed, oneWhale} {
			c := CodeOf(setOf(signers, weight))
			chunk := make([]byte, c.MaxChunkBytes())
			stripe := c.Stripe(firstStream, 0, chunk)
			stripe.Sign(ledger.Hash{}, ledger.DevKey(0))
			require.LessOrEqual(t, len(stripe[0].Frame()), peer.MaxBulkFrameBytes)
			require.LessOrEqual(t, len(codec.Encode(&wholeChunk{chunk: chunk})), peer.MaxBulkFrameBytes)
			parsed, err := ParseParcel(stripe[0].Frame())
			require.NoError(t, err)
			require.Equal(t, stripe[0].Pieces, parsed.Pieces)
		}
	}
}

// Nodes of different releases and processors must cut the same stripes. If a new version of the Reed-Solomon library fails
// this test, it codes differently, and must not be used.
func TestStripesMatchTheirVectors(t *testing.T) {
	for _, v := range []struct {
		signers, chunkBytes int
		weight              func(int) uint64
		want                string // pieces needed, all pieces, and the hash of all the frames
	}{
		{1, 1, equal, "12 of 12, 8e5e808749580f81455244f4098665bd5293591ab71c8fd12d2771171dd3b77b"},
		{3, 1000, equal, "36 of 36, 5332571b879440beb09c483169b58cd557235757b1f16987cbdcabc51e62c12a"},
		{4, 100_000, equal, "3 of 4, 79a135dfe066e4e2284339f8fd48152508f02a22411fc290c89b3b9b6d7af42f"},
		{7, 65_537, func(i int) uint64 { return uint64(1 + i*i) }, "26 of 49, 59a7d1d6d008bb1998890a21e5538633b74de80e1767a13bf80e9433f8c55d73"},
		{200, 2_000_000, func(i int) uint64 { return uint64(1_000_000 / (i + 3)) }, "392 of 760, 42468df905cb937aff36cb02b9c2497752b8d4abd024fe28a944ab326c09518d"},
		{1000, 400_000, func(i int) uint64 { return uint64(1_000_000 / (i + 10)) }, "1727 of 3367, 242ac034ededa6355f937d3e333cba3456c91117888e36c599f188fc83a2676c"},
	} {
		c, chunk, frames := CodeOf(setOf(v.signers, v.weight)), make([]byte, v.chunkBytes), sha256.New()
		for i := range chunk {
			chunk[i] = byte(1 + i%251)
		}
		stripe := c.Stripe(firstStream, 5, chunk)
		stripe.Sign(ledger.Hash{1}, ledger.DevKey(0))
		for _, p := range stripe {
			frames.Write(p.Frame())
		}
		assert.Equal(t, v.want, fmt.Sprintf("%d of %d, %x", c.needed, c.pieces(), frames.Sum(nil)))
	}
}

// BenchmarkStripe is all the arithmetic for the largest chunk.
func BenchmarkStripe(b *testing.B) {
	for _, signers := range []int{4, 20, 200, 1000} {
		c := CodeOf(setOf(signers, skewed))
		chunk, key := noise(c.MaxChunkBytes(), 0), ledger.DevKey(0)
		produce := func() Stripe {
			stripe := c.Stripe(firstStream, 0, chunk)
			stripe.Sign(ledger.Hash{}, key)
			return stripe
		}
		b.Run(fmt.Sprint("produce/", signers), func(b *testing.B) {
			b.SetBytes(int64(len(chunk)))
			for b.Loop() {
				for _, p := range produce() {
					p.Frame()
				}
			}
		})
		b.Run(fmt.Sprint("receive/", signers), func(b *testing.B) {
			b.SetBytes(int64(len(chunk)))
			stripe := produce()
			for b.Loop() {
				rand.Shuffle(len(stripe), func(i, j int) { stripe[i], stripe[j] = stripe[j], stripe[i] })
				require.True(b, stripe[0].signedBy(ledger.Hash{}, ledger.KeyOf(key)))
				require.NotNil(b, c.rebuild(&stripe[0].Head, gather(b, c, stripe)))
			}
		})
	}
}
