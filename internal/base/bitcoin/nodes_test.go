package bitcoin

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

var origin ledger.BaseGenesis

// A fakeNode is at some height, and has at most one trouble: it is dead, hangs, prunes, or is on another chain.
type fakeNode struct {
	mu      sync.Mutex
	height  int
	trouble string
}

func (f *fakeNode) set(height int, trouble string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.height, f.trouble = height, trouble
}

func (f *fakeNode) RoundTrip(request *http.Request) (*http.Response, error) {
	f.mu.Lock()
	height, trouble := f.height, f.trouble
	f.mu.Unlock()
	body, _ := io.ReadAll(request.Body)
	reply := fmt.Sprintf(`{"result":{"blocks":%d,"bestblockhash":"%02x","mediantime":%d}}`, height, height, time.Now().Unix())
	wantsHash := strings.Contains(string(body), `"getblockhash"`)
	switch wantsBlock := strings.Contains(string(body), `"getblock"`); {
	case trouble == "dead":
		return nil, errors.New("refused")
	case trouble == "hangs":
		<-request.Context().Done()
		return nil, request.Context().Err()
	case wantsHash && trouble == "other chain":
		reply = `{"result":"01"}`
	case wantsHash:
		reply = fmt.Sprintf(`{"result":"%s"}`, chainhash.Hash(origin.Header.Hash()))
	case wantsBlock && trouble == "prunes":
		reply = `{"error":{"code":-1,"message":"Block not available (pruned data)"}}`
	case wantsBlock:
		reply = `{"result":"00"}`
	}
	return canned(reply).RoundTrip(request)
}

// follow does as a follower does for some time, and returns the height of the last tip whose block it got.
func follow(t *testing.T, source *Source, lasting time.Duration) (reached uint64) {
	var known ledger.Hash
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(pollInterval) {
		height, hash, err := source.Tip(t.Context(), known)
		if err == nil {
			_, err = source.Block(t.Context(), hash)
		}
		if known = (ledger.Hash{}); err == nil {
			reached, known = height, hash
		}
	}
	return reached
}

func withNodes(t *testing.T, play func(*testing.T, *Source, []*fakeNode)) {
	synctest.Test(t, func(t *testing.T) {
		source, err := New(Config{URL: "http://a http://b http://c", Origin: &origin})
		require.NoError(t, err)
		fakes := []*fakeNode{{height: 5}, {height: 5}, {height: 5}}
		for i, fake := range fakes {
			source.nodes.all[i].http.Transport = fake
		}
		require.EqualValues(t, 5, follow(t, source, time.Second))
		play(t, source, fakes)
		time.Sleep(tipTimeout) // for the spares' last answers
	})
}

func TestTheChainIsFollowedWhileAnyOneNodeKeepsUp(t *testing.T) {
	troubles := map[string]int{"dead": 6, "hangs": 6, "prunes": 9, "stranded": 5}
	for first, firstHeight := range troubles {
		for second, secondHeight := range troubles {
			t.Run(first+"/"+second, func(t *testing.T) {
				withNodes(t, func(t *testing.T, source *Source, fakes []*fakeNode) {
					fakes[0].set(firstHeight, first)
					fakes[1].set(secondHeight, second)
					fakes[2].set(6, "")
					require.EqualValues(t, 6, follow(t, source, 20*time.Second))
					require.Same(t, source.nodes.all[2], source.nodes.current())
				})
			})
		}
	}
}

func TestAFailedCallStrandsNobodyOnASpareThatHasLostItsPeers(t *testing.T) {
	withNodes(t, func(t *testing.T, source *Source, fakes []*fakeNode) {
		for height := 6; height < 200; height += 20 { // however often it happens
			fakes[0].set(height, "dead")
			follow(t, source, time.Second)
			require.Equal(t, height > 5+undoBlocks+20, source.nodes.isFarBehind(5), "at %d", height)
			fakes[0].set(height, "")
			require.EqualValues(t, height, follow(t, source, 6*time.Second))
		}
	})
}

func TestANodeThatNeverGivesItsBlocksIsTriedEverMoreSeldom(t *testing.T) {
	withNodes(t, func(t *testing.T, source *Source, fakes []*fakeNode) {
		fakes[0].set(9, "prunes")
		follow(t, source, 3*longestRest)
		require.Equal(t, longestRest, source.nodes.all[0].rest)
	})
}

func TestANodeThatHearsOfEachBlockAMomentLateStaysInUse(t *testing.T) {
	withNodes(t, func(t *testing.T, source *Source, fakes []*fakeNode) {
		fakes[2].set(5, "hangs")
		for height := 6; height < 10; height++ {
			fakes[1].set(height, "")
			time.AfterFunc(leadLasts*3/4, func() { fakes[0].set(height, "") })
			require.EqualValues(t, height, follow(t, source, 10*time.Second))
			require.Same(t, source.nodes.all[0], source.nodes.current())
		}
	})
}

func TestASpareOnAHigherChainOfItsOwnNeverTakesOver(t *testing.T) {
	withNodes(t, func(t *testing.T, source *Source, fakes []*fakeNode) {
		source.nodes.all[1].hasOrigin.Store(false) // as at a start
		fakes[1].set(9, "other chain")
		require.EqualValues(t, 5, follow(t, source, 20*time.Second))
		require.Same(t, source.nodes.all[0], source.nodes.current())
	})
}

func TestAListOfURLsIsReadHoweverItIsTyped(t *testing.T) {
	for _, list := range []string{"http://u:p,w@a https://b", "http://u:p,w@a,https://b", " http://u:p,w@a,\n\thttps://b,\n"} {
		require.Equal(t, []string{"http://u:p,w@a", "https://b"}, SplitURLs(list))
	}
}
