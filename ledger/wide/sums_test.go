package wide

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	mathrand "math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func noise(bytes int) []byte {
	data := make([]byte, bytes)
	_, _ = rand.Read(data)
	return data
}

func TestTextsOfOneSizeHaveTheLibrarysSums(t *testing.T) {
	for _, size := range []int{0, 1, 64, 65, 128, 192, 256, 320, 384, 448, 512, 576} {
		for count := range 3*sumLanes + 2 {
			texts, sums := noise(count*size), make([][32]byte, count+1)
			SumEach(sums[:count], texts)
			for i := range count {
				require.Equal(t, sha256.Sum256(texts[i*size:][:size]), sums[i], "%d of %d texts of %d bytes", i, count, size)
			}
			require.Zero(t, sums[count])
		}
	}
}

func TestMessagesOfEveryLengthInEveryLaneHaveTheLibrarysSums(t *testing.T) {
	var h Hasher
	for length := range laneBytes + sha256.BlockSize {
		for lane := range sumLanes {
			count := lane + 1 + mathrand.N(sumLanes+1)
			want, got := make([][32]byte, count), make([][32]byte, count)
			for i := range count {
				text := noise(1 + mathrand.N(laneBytes-lengthBytes-1))
				if i == lane {
					text = noise(1 + length)
				}
				want[i] = sha256.Sum256(text)
				h.Add(&got[i], text[0], text[1:])
				clear(text)
			}
			h.Flush()
			require.Equal(t, want, got, "%d bytes in lane %d", length, lane)
		}
	}
}

func BenchmarkSums(b *testing.B) {
	const count = 256
	for _, size := range []int{64, 192, 384} {
		texts, sums, h := noise(count*size), make([][32]byte, count), new(Hasher)
		for name, sum := range map[string]func(){
			"library": func() {
				for i := range sums {
					sums[i] = sha256.Sum256(texts[i*size:][:size])
				}
			},
			"SumEach": func() { SumEach(sums, texts) },
			"Hasher": func() {
				for i := range sums {
					h.Add(&sums[i], 0, texts[i*size:][:size])
				}
			},
		} {
			b.Run(fmt.Sprint(name, "/bytes=", size), func(b *testing.B) {
				for b.Loop() {
					sum()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/text")
			})
		}
	}
}
