package relay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// weighEqually must come before anything asks the set for its total.
func (w *network) weighEqually() {
	for i := range w.signers.Signers {
		w.signers.Signers[i].Weight = 1
	}
}

func TestAProducerCannotHaveEverySignerSendEveryChunkToAll(t *testing.T) {
	const signers, chunks, chunkBytes = 20, 40, 64 << 10
	for _, asFollowers := range []bool{false, true} {
		scene(t, signers, func(t *testing.T, w *network) {
			w.weighEqually()
			var tree deepTree
			for i := range signers {
				route := Route{Signers: ledger.NewBitmap(signers)}
				route.Signers.Set((i + 1) % signers) // which passes the tree on
				for child := range signers {
					if asFollowers {
						route.Followers = append(route.Followers, w.nodes[child].key)
					} else {
						route.Signers.Set(child)
					}
				}
				tree = append(tree, deepBranch{uint32(i), route})
			}
			for i := range uint32(chunks) {
				chunk := w.producer.signed(firstStream, i, string(make([]byte, chunkBytes)), nil)
				w.nodes[0].Receive(w.producer.key, w.producer.routed(chunk, tree))
			}
			time.Sleep(time.Minute)
			w.mu.Lock()
			defer w.mu.Unlock()
			for _, n := range w.nodes {
				require.LessOrEqual(t, n.sentBytes, 12*chunks*chunkBytes, "named as followers: %v", asFollowers)
			}
		})
	}
}

func TestTheHeaviestSignersBudgetGrowsOnlyForWhatAShallowTreeCarries(t *testing.T) {
	const signers, chunks = 100, testStreamBytes / MaxChunkBytes
	scene(t, signers, func(t *testing.T, w *network) {
		all := ledger.NewBitmap(signers)
		for i := range signers {
			all.Set(i)
			w.nodes[i].Follow(ledger.Turn{}, ledger.Key{}, w.signers, math.MaxUint32) // to spare the test their checks
		}
		heaviest := w.nodes[0]
		heaviest.Follow(firstTurn, w.producer.key, w.signers, 0)
		for i := range uint32(chunks) {
			heaviest.Receive(w.producer.key, w.producer.signed(firstStream, i, string(make([]byte, MaxChunkBytes)), &Route{Signers: all}))
		}
		require.LessOrEqual(t, heaviest.sentBytes, 25*testStreamBytes)
	})
}

func TestLiarsWhoAskForEverythingGetLittleAndTakeNobodysShare(t *testing.T) {
	const signers, chunks, chunkBytes = 200, maxAsked, 48 << 10
	scene(t, signers, func(t *testing.T, w *network) {
		asked, all := w.nodes[100], ask{stream: firstStream}
		for i := range index(chunks) {
			asked.Receive(w.producer.key, w.producer.signed(firstStream, uint32(i), string(make([]byte, chunkBytes)), nil))
			all.indexes = append(all.indexes, i)
		}
		copiesSent := func(askers []*node) float64 {
			before := asked.sentBytes
			for _, asker := range askers {
				asked.Receive(asker.key, codec.Encode(&all))
			}
			return float64(asked.sentBytes-before) / (chunks * chunkBytes)
		}
		require.Less(t, copiesSent(w.nodes[63:signers]), 11.0, "to the lightest 30%, which are 137")
		require.Greater(t, copiesSent(w.nodes[:1]), 0.35, "to the heaviest, afterwards")
		require.Positive(t, copiesSent(w.nodes[62:63]))
	})
}

func TestAnHonestProducersTreesAreAlwaysWithinWhatASignerPassesOn(t *testing.T) {
	const chunks, chunkBytes = 120, 48 << 10
	rapid.Check(t, func(t *rapid.T) {
		signers, skew := rapid.IntRange(minDeepSigners, 200).Draw(t, "signers"), rapid.SampledFrom([]float64{0, 0.8}).Draw(t, "skew")
		listeners := make([]listener, signers+rapid.IntRange(0, 96).Draw(t, "followers"))
		view, regions := turnView{signers: &ledger.SignerSet{}}, rapid.IntRange(1, 8).Draw(t, "regions")
		for i := range listeners {
			listeners[i] = listener{signer: follower, roundTrip: time.Duration(i%regions) * 30 * time.Millisecond}
			if l := &listeners[i]; i < signers {
				l.key, l.signer, l.weight = ledger.Key{1, byte(i)}, i, uint64(1e6/math.Pow(float64(i+1), skew))
				view.signers.Signers = append(view.signers.Signers, ledger.Signer{Key: l.key, Weight: l.weight})
			}
		}
		slices.SortStableFunc(listeners, func(a, b listener) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
		deep, copies := rapid.Bool().Draw(t, "deep"), make([]int, signers)
		for sent := 1; sent <= chunks; sent++ {
			tree := planDeep(listeners, signers, sent)
			if !deep {
				tree = nil
				for _, b := range plan(listeners, signers, rand.New(unforeseen{})) {
					if b.route != nil {
						tree = append(tree, deepBranch{uint32(b.relay[1]), *b.route})
					}
				}
			}
			for _, b := range tree {
				allowed := forwardedCopies
				if !deep {
					allowed += view.weightedCopies(view.signers.Signers[b.relay].Key, len(listeners))
				}
				copies[b.relay] += len(b.route.Signers.Indexes())
				if copies[b.relay] > allowed*sent+len(listeners)*burstBytesPerListener/chunkBytes {
					t.Fatalf("signer %d is to pass on %d copies of %d chunks", b.relay, copies[b.relay], sent)
				}
			}
		}
	})
}
