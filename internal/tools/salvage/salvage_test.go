package salvage

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/votes/guard"
	"github.com/tallyport/quillway/internal/votes/recent"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const ana, bo, producer, gateway = "signer-0-0", "signer-0-1", "producer", "gateway"

// A ruin is what is left of a chain of ten blocks, each of which pays 1 to the same account.
type ruin struct {
	*chaintest.Story
	t      *testing.T
	base   *simchain.Chain
	server *httptest.Server
}

func newRuin(t *testing.T) *ruin { return newRuinWith(t, func(*ledger.Settings) {}) }

func newRuinWith(t *testing.T, amend func(*ledger.Settings)) *ruin {
	list := func(s *ledger.Settings) {
		s.Gateways = ledger.Members{{Name: gateway, Key: ledger.KeyOf(ledgertest.Key(gateway))}}
		s.SetKeepers(nil)
		s.DropNotice()
		amend(s)
	}
	story := chaintest.New(t, simchain.NewGenesis(time.Minute), 3, 1, 1).Amend(func(s *ledger.Settings) {
		listed := *s
		list(&listed)
		additions := s.Additions()
		additions.Joining = slices.SortedFunc(slices.Values(listed.Gateways.Keys()), func(a, b ledger.Key) int { return slices.Compare(a[:], b[:]) })
		s.More = additions.More()
	}).Amend(list).Grow(10)
	base, err := simchain.Open(simchain.Config{Genesis: story.Genesis})
	require.NoError(t, err)
	r := &ruin{story, t, base, httptest.NewServer(base.Handler())}
	t.Cleanup(r.server.Close)
	r.post(r.Anchor(1))
	r.post(r.Anchor(2))
	return r
}

func (r *ruin) post(anchor ledger.Anchor) {
	require.NoError(r.t, r.base.Source("").Post(r.t.Context(), anchor.Op(), 1))
	require.NoError(r.t, r.base.Mine(r.t.Context()))
}

// A survivor is the folder of a stopped member.
type survivor struct {
	*ruin
	name    string
	config  *service.Config
	buckets []string // of other nodes
}

func (r *ruin) survivor(name string, height uint64) survivor {
	dir, role := r.t.TempDir(), service.Role(strings.Split(name, "-")[0])
	s := survivor{ruin: r, name: name, config: &service.Config{
		Role: role, Genesis: filepath.Join(dir, "genesis.json"), Data: filepath.Join(dir, "data"), Votes: filepath.Join(dir, "votes"),
		Key: filepath.Join(dir, "lost.key"), Base: service.BaseConfig{URL: r.server.URL},
	}}
	genesis, err := json.Marshal(r.Genesis)
	require.NoError(r.t, errors.Join(err, os.WriteFile(s.config.Genesis, genesis, 0o600)))
	require.NoError(r.t, errors.Join(os.MkdirAll(s.config.Votes, 0o700), guard.Create(vfs.Default, s.config.Votes)))
	return s.with(func(c *chain.Chain) { r.Tell(c, height) })
}

func (s survivor) with(change func(*chain.Chain)) survivor {
	c, err := chain.Open(chain.Config{FS: vfs.Default, Dir: filepath.Join(s.config.Data, "chain"), Genesis: s.Genesis})
	require.NoError(s.t, err)
	change(c)
	require.NoError(s.t, c.Close())
	return s
}

func (s survivor) holding(height uint64) survivor {
	return s.with(func(c *chain.Chain) { require.NoError(s.t, c.Hold(s.Blocks[height], nil)) })
}

func (s survivor) havingSigned(height uint64) survivor {
	g, err := guard.Open(vfs.Default, s.config.Votes, s.Genesis.ChainID(), s.Signers[0].Secrets[0])
	require.NoError(s.t, err)
	_, err = g.Sign(height, s.Hash(height))
	require.NoError(s.t, errors.Join(err, g.Close()))
	return s
}

func (s survivor) open() *service.Stopped {
	node, err := service.OpenStopped(s.config, service.ThisRelease("test"), slog.New(slog.DiscardHandler))
	require.NoError(s.t, err)
	node.Key, node.OtherBuckets = ledger.KeyOf(ledgertest.Key(s.name)), s.buckets
	return node
}

func tips(survivors ...survivor) (tips []Tip) {
	for _, s := range survivors {
		node := s.open()
		tip, err := TipOf(s.t.Context(), node)
		require.NoError(s.t, errors.Join(err, node.Close()))
		tip, err = ParseTip(tip.Bytes())
		require.NoError(s.t, err)
		tips = append(tips, tip)
	}
	return tips
}

func (s survivor) write(survey Survey) (string, error) {
	node, file := s.open(), new(strings.Builder)
	_, err := Write(s.t.Context(), node, survey, file)
	require.NoError(s.t, node.Close())
	return file.String(), err
}

func (s survivor) writes(height int, survey Survey) {
	s.t.Helper()
	file, err := s.write(survey)
	require.NoError(s.t, err)
	require.Contains(s.t, file, fmt.Sprintf("# After block %d.\n", height))
	require.Contains(s.t, file, fmt.Sprintf("\n%s,%d\n", ledger.Key{1}.Address(), height))
}

func (s survivor) refuses(why string, survey Survey) {
	s.t.Helper()
	file, err := s.write(survey)
	require.ErrorContains(s.t, err, why)
	require.Empty(s.t, file)
}

func TestOnlyTheNewestDiskGivesTheLastBalances(t *testing.T) {
	r := newRuin(t)
	behind, newest := r.survivor(ana, 7), r.survivor(gateway, 10)
	survey := Survey{Tips: tips(behind, newest), Lost: []string{bo, producer}}
	newest.writes(10, survey)
	behind.refuses(`it ends at block 7, and that of gateway "gateway"`, survey)
	survey.GiveUpAfter = 7
	behind.refuses("Run this command there", survey)
}

func TestEveryMemberIsHeardOrNamedAsLost(t *testing.T) {
	r := newRuin(t)
	s := r.survivor(ana, 7)
	s.refuses(`signer "signer-0-1"`, Survey{Lost: []string{producer, gateway}})
	s.refuses(`gateway "gateway"`, Survey{Lost: []string{bo, producer}})
	s.refuses(`producer "producer"`, Survey{Lost: []string{bo, gateway}})
	s.refuses(`gateway "gateway"`, Survey{Lost: []string{bo, producer}, Tips: tips(r.survivor(gateway, 0))})
	s.refuses("names 0 members", Survey{Lost: []string{bo, producer, gateway, "typo"}})
	s.writes(7, Survey{Lost: []string{bo, ledger.KeyOf(ledgertest.Key(producer)).Short(), gateway}})
}

func TestAnAnchorOfALaterBlockShowsThatEveryDiskIsBehind(t *testing.T) {
	r := newRuin(t)
	s, survey := r.survivor(gateway, 7), Survey{Lost: []string{ana, bo, producer}}
	r.post(r.Anchor(7))
	forged := r.Anchor(8)
	forged.Height = 99
	r.post(forged)
	s.writes(7, survey)

	r.post(r.Anchor(8))
	r.post(r.Anchor(9))
	r.post(forged)
	s.refuses("reached block 9 or", survey)
	survey.GiveUpAfter = 6
	s.refuses("this disk ends at block 7", survey)
	survey.GiveUpAfter = 7
	s.writes(7, survey)

	t.Log("Once the base chain is gone, one node's copy of it speaks for all.")
	r.server.Close()
	other := r.survivor(ana, 7)
	survey = Survey{Lost: []string{bo, producer, gateway}}
	other.refuses("--without-base", survey)
	survey.WithoutBase = true
	other.writes(7, survey)
	survey.Tips = tips(s)
	other.refuses("reached block 9", survey)
}

func TestADiskThatHasLostBlocksOrGoneBackIsRefused(t *testing.T) {
	r := newRuin(t)
	survey := Survey{Tips: tips(r.survivor(gateway, 5)), Lost: []string{bo, producer}}
	r.survivor(ana, 5).havingSigned(9).refuses("reached block 9", survey)
	onlyVotes := r.survivor(bo, 0).havingSigned(9)
	require.NoError(t, os.RemoveAll(onlyVotes.config.Data))
	r.survivor(ana, 5).refuses("reached block 9", Survey{Tips: tips(onlyVotes, r.survivor(gateway, 5)), Lost: []string{producer}})

	damaged := r.survivor(ana, 10)
	bodies := filepath.Join(damaged.config.Data, "chain", "bodies", "000000000000.log")
	info, err := os.Stat(bodies)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(bodies, info.Size()-1))
	damaged.refuses("ends at block 9, but heads, anchors or votes show that the chain reached block 10", survey)
}

func TestABlockThatOnlyALostGatewayMayHaveConfirmedIsCounted(t *testing.T) {
	r := newRuin(t)
	signer, other := r.survivor(ana, 7).holding(8).havingSigned(8), r.survivor(producer, 7)
	survey := Survey{Tips: tips(signer, other), Lost: []string{bo, gateway}}
	signer.writes(8, survey)
	other.refuses("Run this command there", survey)

	t.Log("If the listed gateway survived without it, an unlisted one may still have confirmed it.")
	survey = Survey{Tips: tips(other, r.survivor(gateway, 7)), Lost: []string{bo}}
	signer.writes(8, survey)
	r.post(r.Anchor(8))
	signer.writes(8, survey)
	r.post(r.Anchor(10))
	signer.refuses("reached block 10", survey)
}

func TestAForkMustBeSettledFirst(t *testing.T) {
	r := newRuin(t)
	rival := *r
	rival.Story = r.Branch(4).Grow(8)
	s, lost := r.survivor(ana, 10), []string{bo, producer, gateway}
	s.refuses("has another block 8", Survey{Tips: tips(rival.survivor(gateway, 8)), Lost: lost})
	s.refuses("is from the network", Survey{Tips: []Tip{{ChainID: ledger.Hash{1}}}, Lost: lost})
	r.survivor(ana, 4).holding(5).havingSigned(5).refuses("has signed another block 5",
		Survey{Tips: tips(rival.survivor(bo, 4).holding(5).havingSigned(5)), Lost: lost})
	r.post(rival.Anchor(8))
	s.refuses("cannot match with its chain", Survey{Lost: lost})
}

func TestAccountsUnderNoCertificateAreRefused(t *testing.T) {
	r := newRuin(t)
	r.survivor(ana, 7).holding(8).with(func(c *chain.Chain) {
		require.NoError(t, c.Commit(r.Hash(8), r.Signed[7].Certificate))
	}).refuses("the certificate of block 8", Survey{Lost: []string{bo, producer, gateway}})
}

func TestAPartOfATipIsNoTip(t *testing.T) {
	whole := string(Tip{Hash: ledger.Hash{1}}.Bytes())
	for _, text := range []string{"", "{}", whole[:len(whole)-2], whole + whole} {
		_, err := ParseTip([]byte(text))
		require.Error(t, err, text)
	}
}

func TestABaseRoleThatHasLostItsBlocksCannotVouchForADisk(t *testing.T) {
	r := newRuin(t)
	s, survey := r.survivor(gateway, 7), Survey{Lost: []string{ana, bo, producer}}
	s.writes(7, survey)
	empty, err := simchain.Open(simchain.Config{Genesis: r.Genesis})
	require.NoError(t, err)
	server := httptest.NewServer(empty.Handler())
	defer server.Close()
	s.config.Base.URL = server.URL
	s.refuses("has lost blocks", survey)
	survey.WithoutBase = true
	s.writes(7, survey)
}

// withNewBase gives a survivor a base role that has lost its data, and has since mined some blocks.
func (s survivor) withNewBase(blocks int) {
	base, err := simchain.Open(simchain.Config{Genesis: s.Genesis})
	require.NoError(s.t, err)
	for range blocks {
		require.NoError(s.t, base.Mine(s.t.Context()))
	}
	server := httptest.NewServer(base.Handler())
	s.t.Cleanup(server.Close)
	s.config.Base.URL = server.URL
}

func TestABaseRoleThatHasOvertakenItsLostBlocksCannotVouchEither(t *testing.T) {
	r := newRuin(t)
	s, survey := r.survivor(gateway, 7), Survey{Lost: []string{ana, bo, producer}}
	for range ledger.FinalDepth {
		require.NoError(t, r.base.Mine(t.Context()))
	}
	s.writes(7, survey)
	s.withNewBase(2 * ledger.FinalDepth)
	s.refuses("has lost blocks", survey)
	s.refuses("has lost blocks", survey) // though its copy is now on the new fork
	survey.WithoutBase = true
	s.writes(7, survey)
}

func TestAnAnchorThatTheBaseChainDroppedStillShowsALaterBlock(t *testing.T) {
	r := newRuin(t)
	early, late, survey := r.survivor(gateway, 7), r.survivor(gateway, 7), Survey{Lost: []string{ana, bo, producer}}
	early.writes(7, survey)
	r.post(r.Anchor(9))
	late.refuses("reached block 9", survey)
	late.withNewBase(4)
	late.refuses("reached block 9", survey)
	require.EqualValues(t, 9, tips(late)[0].CertifiedHeight)

	t.Log("An ordinary reorg is no reason to refuse.")
	early.withNewBase(4)
	early.writes(7, survey)
}

func TestACopyOfASignersVotesCountsAndLostOnesMustBeOwnedUpTo(t *testing.T) {
	r := newRuin(t)
	s, survey := r.survivor(ana, 7).holding(8).havingSigned(8), Survey{Lost: []string{bo, producer, gateway}}
	copied := filepath.Join(t.TempDir(), "votes")
	require.NoError(t, os.CopyFS(copied, os.DirFS(s.config.Votes)))
	s.config.Votes = copied
	s.refuses(`signer "signer-0-0"`, survey)
	s.writes(8, Survey{Lost: []string{ana, bo, producer, gateway}, GiveUpAfter: 8}) // the lost gateway had no bucket
	require.NoError(t, os.RemoveAll(copied))
	s.refuses(`signer "signer-0-0"`, survey)
	survey.Lost = append(survey.Lost, ana)
	survey.GiveUpAfter = 7
	s.writes(7, survey)
}

func TestAnEmptyDiskThatHasReadAnAnchorIsStillNotItsMembersOldOne(t *testing.T) {
	r := newRuin(t)
	empty, lost := r.survivor(gateway, 0), []string{bo, producer}
	empty.refuses("may have later blocks", Survey{})
	survey := Survey{Tips: tips(empty), Lost: lost}
	require.Positive(t, survey.Tips[0].CertifiedHeight)
	r.survivor(ana, 7).refuses(`gateway "gateway"`, survey)
}

func TestANodeThatANoticeAnnouncesMustBeHeardOrLost(t *testing.T) {
	var all members
	all.add(nil, &ledger.Settings{More: ledger.Additions{Joining: []ledger.Key{{7}}}.More()})
	require.ErrorContains(t, all.checkHeard(nil, nil), "newcomer "+ledger.Key{7}.Short())
	lost, err := all.named([]string{ledger.Key{7}.Short()})
	require.NoError(t, errors.Join(err, all.checkHeard(nil, lost)))
}

func TestABaseChainThatRunsIsReadEvenIfTheFoundersWouldDoWithout(t *testing.T) {
	r := newRuin(t)
	r.post(r.Anchor(9))
	r.survivor(gateway, 7).refuses("reached block 9", Survey{Lost: []string{ana, bo, producer}, WithoutBase: true})
}

func TestAnOldCopyOfASignersVotesDoesNotPassForTheLast(t *testing.T) {
	r := newRuin(t)
	s, backup := r.survivor(ana, 7).havingSigned(7), filepath.Join(t.TempDir(), "votes")
	require.NoError(t, os.CopyFS(backup, os.DirFS(s.config.Votes)))
	s.holding(8).havingSigned(8).config.Votes = backup
	r.survivor(producer, 7).refuses(`signer "signer-0-0"`, Survey{Tips: tips(s), Lost: []string{bo, gateway}})
}

// copyLocked puts blocks beside a signer's votes, with no certificates.
func (r *ruin) copyLocked(t *testing.T, s survivor, heights ...uint64) {
	copies, err := recent.Open(vfs.Default, s.config.Votes, r.Open(vfs.NewMem()))
	require.NoError(t, err)
	for _, height := range heights {
		require.NoError(t, copies.Keep([]*ledger.Block{r.Blocks[height]}))
	}
	require.NoError(t, copies.Close())
}

func TestAWindowOfSignedBlocksWithNoCertificatesIsCountedWhereverItIsLeft(t *testing.T) {
	r := newRuin(t)
	onlyVotes := r.survivor(bo, 0).havingSigned(9)
	r.copyLocked(t, onlyVotes, 5, 6, 7, 8, 9)
	require.NoError(t, os.RemoveAll(onlyVotes.config.Data))
	r.survivor(gateway, 4).writes(9, Survey{Tips: tips(onlyVotes), Lost: []string{ana, producer}})

	holder, lost := r.survivor(bo, 4).holding(5).holding(6).holding(7).holding(8).havingSigned(7), []string{ana, producer}
	behind := r.survivor(gateway, 6)
	behind.refuses("Run this command there", Survey{Tips: tips(holder), Lost: lost})
	holder.writes(7, Survey{Tips: tips(behind), Lost: lost})
}

func TestABlockThatIsOnlyInASignersVotesIsCounted(t *testing.T) {
	r := newRuin(t)
	onlyVotes := r.survivor(bo, 0).havingSigned(8)
	r.copyLocked(t, onlyVotes, 8)
	require.NoError(t, os.RemoveAll(onlyVotes.config.Data))
	newest, behind := r.survivor(gateway, 7), r.survivor(ana, 5).holding(6).havingSigned(6)
	survey := Survey{Tips: tips(onlyVotes, newest, behind), Lost: []string{producer}}
	behind.refuses("Run this command there", survey)
	r.post(r.Anchor(8))
	newest.writes(8, survey)

	survey.Tips[0].SignedHash[0]++
	newest.refuses("is not the one that it signed", survey)

	forged := *r.Blocks[8]
	forged.Transfers = []ledger.Transfer{slices.Clone(forged.Transfers[0])}
	forged.Transfers[0][len(forged.Transfers[0])-2]++
	forged.TransferRoot = ledger.TransferRoot(forged.Transfers)
	survey.Tips[0].SignedHash, survey.Tips[0].SignedBlock = forged.Hash(), codec.Encode(&forged)
	newest.refuses("its payer did not sign", survey)
}

func TestASignatureAloneShowsOnlyThatABlockMayHaveBeenConfirmed(t *testing.T) {
	r := newRuin(t)
	s, survey := r.survivor(ana, 7).havingSigned(8), Survey{Lost: []string{bo, producer, gateway}}
	s.refuses("the chain may have reached block 8", survey)
	r.post(r.Anchor(8))
	s.refuses("the chain reached block 8", survey)
}

func TestABlockThatOnlyAProducerHoldsIsCountedIfAVoteOrAnAnchorNamesIt(t *testing.T) {
	r := newRuin(t)
	holder, lost := r.survivor(producer, 7).holding(8), []string{bo, gateway}
	holder.writes(7, Survey{Tips: tips(r.survivor(ana, 7)), Lost: lost})
	holder.writes(8, Survey{Tips: tips(r.survivor(ana, 7).havingSigned(8)), Lost: lost})

	r.post(r.Anchor(8))
	signer := r.survivor(ana, 7)
	holder.writes(8, Survey{Tips: tips(signer), Lost: lost})
	signer.refuses("Run this command there", Survey{Tips: tips(holder), Lost: lost})
}

func TestTheParentOfASignedBlockIsCountedWhereverItIsLeft(t *testing.T) {
	r := newRuin(t)
	votesWith := func(heights ...uint64) Survey {
		s := r.survivor(bo, 0).havingSigned(9)
		r.copyLocked(t, s, heights...)
		require.NoError(t, os.RemoveAll(s.config.Data))
		return Survey{Tips: tips(s), Lost: []string{ana, producer}}
	}
	newest, survey := r.survivor(gateway, 7), votesWith(8, 9)
	newest.writes(9, survey)
	r.survivor(gateway, 8).writes(9, survey)

	survey = votesWith(9)
	newest.refuses("--give-up-after 7", survey)
	r.survivor(gateway, 7).holding(8).writes(9, survey)
}

func TestEveryBlockThatIsOnlyInSignersVotesIsCounted(t *testing.T) {
	r := newRuin(t)
	onlyVotes := func(r *ruin, name string, height uint64) survivor {
		s := r.survivor(name, 0).havingSigned(height)
		r.copyLocked(t, s, height)
		require.NoError(t, os.RemoveAll(s.config.Data))
		return s
	}
	survey := Survey{Tips: tips(onlyVotes(r, bo, 9), onlyVotes(r, ana, 8)), Lost: []string{producer}}
	newest := r.survivor(gateway, 7)
	newest.writes(9, survey)
	r.survivor(ana, 7).holding(8).havingSigned(8).writes(9, Survey{Tips: survey.Tips[:1], Lost: []string{producer, gateway}})
	r.post(r.Anchor(9))
	newest.writes(9, survey)

	forged := *r.Blocks[9]
	forged.StateRoot[0]++
	survey.Tips[0].SignedHash, survey.Tips[0].SignedBlock, survey.GiveUpAfter = forged.Hash(), codec.Encode(&forged), 9
	newest.refuses("state root is wrong", survey)

	rival := *r
	rival.Story = r.Branch(7).Grow(9)
	survey.Tips[0] = tips(onlyVotes(&rival, bo, 9))[0]
	newest.refuses("block 9", survey)
}
