package devnet_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/ledger"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// maxSettings bounds how often a scene is set, if hand-offs that a busy machine causes keep getting in its way.
const maxSettings = 5

// A bench is a devnet under test.
type bench struct {
	*devnet.Devnet
	t   *testing.T
	ctx context.Context
}

func newBench(t *testing.T, options devnet.Options) bench {
	network := devnettest.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 3*devnettest.Timeout)
	t.Cleanup(cancel)
	return bench{network, t, ctx}
}

// inject goes through the socket, as the command line does.
func (b bench) inject(line string) fault.Report {
	b.t.Helper()
	words := strings.Fields(line)
	spec, err := fault.Parse(words[0], words[1:]...)
	require.NoError(b.t, err)
	report, err := fault.Inject(b.ctx, b.Dir, spec)
	require.NoError(b.t, err)
	return report
}

func (b bench) heal(report fault.Report) fault.Report {
	b.t.Helper()
	_, err := b.Inject(b.ctx, fault.Spec{Kind: "heal", ID: report.ID})
	require.NoError(b.t, err)
	report, err = fault.Await(b.ctx, b.Dir, report.ID)
	require.NoError(b.t, err)
	return report
}

func (b bench) await(what string, condition func() bool) {
	b.t.Helper()
	require.Eventually(b.t, condition, devnettest.Timeout, 20*time.Millisecond, what)
}

func (b bench) awaitReady() {
	b.t.Helper()
	require.NoError(b.t, b.AwaitReady(b.ctx))
}

func (b bench) node(name string) devnet.Node {
	manifest, err := devnet.ReadManifest(b.Dir)
	require.NoError(b.t, err)
	return manifest.Nodes[slices.IndexFunc(manifest.Nodes, func(n devnet.Node) bool { return n.Name == name })]
}

// get returns nothing if the node does not answer.
func (b bench) get(name, path string) string {
	response, err := http.Get(b.node(name).URL + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// underLoad runs story while wallets send, and then audits all that they were told.
func (b bench) underLoad(finalWait time.Duration, story func()) *audit.Report {
	b.t.Helper()
	config, err := load.OnDevnet(b.Dir)
	require.NoError(b.t, err)
	started, stop, done := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	config.Traffic = load.DefaultTraffic(50, time.Hour)
	config.History, config.Subscribers = filepath.Join(b.t.TempDir(), "history.jsonl"), 1
	config.Started, config.Stop, config.DrainTimeout = func(time.Time) { close(started) }, stop, devnettest.Timeout
	var result *load.Result
	go func() {
		var err error
		result, err = load.Run(b.ctx, config)
		done <- err
	}()
	select {
	case <-started:
	case err := <-done:
		require.FailNow(b.t, "the load did not start", "%v", err)
	}
	story()
	close(stop)
	require.NoError(b.t, <-done)
	require.Positive(b.t, result.Confirmed)
	require.Zero(b.t, result.Unconfirmed)

	b.awaitReady()
	check, err := devnet.AuditConfig(b.Dir)
	require.NoError(b.t, err)
	check.Histories, check.FinalWait = []string{config.History}, finalWait
	report, err := audit.Run(b.ctx, check)
	require.NoError(b.t, err)
	require.Empty(b.t, report.Violations)
	require.Positive(b.t, report.Checked[audit.CheckOneSignature])
	return report
}

// haltOnATenureWithin halts the base chain once a winner of its last few blocks has made a block.
// While hand-offs follow one another, none does, and a reorg would orphan nothing.
func (b bench) haltOnATenureWithin(depth int) fault.Report {
	b.t.Helper()
	base := func(height int) string { return b.get("base", fmt.Sprint("/v1/heights/", height)) }
	won := 1 // where the last search ended. To read the whole base chain again can outlast a tenure.
	isRecent := func() bool {
		var newest api.Blocks
		if json.Unmarshal([]byte(b.get("gateway-0", "/v1/blocks?limit=1")), &newest) != nil || len(newest.Blocks) == 0 {
			return false
		}
		for height := won; strings.Contains(base(height), `"hash"`); height++ {
			if strings.Contains(base(height), `"`+newest.Blocks[0].Turn.Base+`"`) {
				won = height
				return !strings.Contains(base(height+depth), `"hash"`)
			}
		}
		return false
	}
	for {
		b.await("a block from a recent winner", isRecent)
		halt := b.inject("halt_base")
		if isRecent() {
			return halt
		}
		b.heal(halt)
	}
}

func TestNothingConfirmedIsLostThroughAHandOffAReorgAndAPowerCut(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{})
	report := b.underLoad(devnettest.Timeout, func() {
		killed := b.inject("kill role=producer pick=current")
		b.await("another producer to take over", func() bool { return b.Acting(b.ctx) != killed.Victims[0] })
		b.heal(killed)
		b.awaitReady()

		b.await("three base blocks", func() bool { return strings.Contains(b.get("base", "/v1/heights/3"), "hash") })
		halt := b.haltOnATenureWithin(3)
		require.EqualValues(t, 3, b.inject("reorg depth=3").Counts["base_blocks_orphaned"])
		b.heal(halt)
		b.awaitReady()

		require.EqualValues(t, 8, b.inject("kill role=all for_ms=1").Counts["killed"])
		b.awaitReady()
	})
	require.Positive(t, report.OrphanedTenures)
	require.GreaterOrEqual(t, report.FinalHeight, report.LastConfirmedHeight)
}

func TestEveryRoleComesBackFromEveryFaultOfItsDisk(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{})
	b.underLoad(0, func() {
		const victims = " nodes=signer-1,producer-1,gateway-1"
		b.inject("backup" + victims)
		b.awaitReady()
		for _, step := range [][2]string{
			{"restore", "files_restored"}, {"restore journal=visible", "files_restored"},
			{"corrupt seed=1", "files_damaged"}, {"wipe", "files_erased"},
		} {
			require.Positive(t, b.inject(step[0] + victims).Counts[step[1]])
			b.awaitReady()
		}
		full := b.inject("full_disk" + victims)
		b.await("the producer and the gateway to stop", func() bool { return b.node("producer-1").PID == 0 && b.node("gateway-1").PID == 0 })
		height := func(name string) uint64 { return b.Statuses(b.ctx)[name].Height }
		goal := height("gateway-0") + 10
		b.await("blocks to go on", func() bool { return height("gateway-0") >= goal })
		require.Less(t, height("signer-1"), goal)
		require.EqualValues(t, 2, b.heal(full).Counts["stopped_cleanly"])
		b.await("the signer to go on", func() bool { return height("signer-1") >= goal })
	})
}

// A signer that sees its disk fill waits for room, and must not stop.
func TestEveryRoleComesBackFromADiskThatReportsNoFreeSpace(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{})
	b.underLoad(0, func() {
		full := b.inject("full_disk warns=true nodes=signer-1,producer-1,gateway-1")
		b.await("the producer and the gateway to stop", func() bool { return b.node("producer-1").PID == 0 && b.node("gateway-1").PID == 0 })
		height := func(name string) uint64 { return b.Statuses(b.ctx)[name].Height }
		goal := height("gateway-0") + 5
		b.await("blocks to go on", func() bool { return height("gateway-0") >= goal })
		require.EqualValues(t, 2, b.heal(full).Counts["stopped_cleanly"])
		b.await("the signer to go on", func() bool { return height("signer-1") >= goal })
	})
}

func TestOldBlocksOutliveTheDisksOfEveryGateway(t *testing.T) {
	t.Parallel()
	const signersHaveDropped = 150 // two snapshots, 64 blocks apart, and both final
	b := newBench(t, devnet.Options{BlockInterval: 50 * time.Millisecond, BaseInterval: 300 * time.Millisecond})
	b.underLoad(0, func() {
		for status := (api.Status{}); status.FinalHeight <= signersHaveDropped; { // however long that takes on this machine
			before := status.FinalHeight
			b.await("another block to be final", func() bool {
				return json.Unmarshal([]byte(b.get("gateway-0", "/v1/status")), &status) == nil && status.FinalHeight > before
			})
		}
		b.inject("wipe role=gateway count=2")
		b.awaitReady()
	})
}

func TestSignersSeeThroughEachLieOfAProducer(t *testing.T) {
	for lie, trace := range map[string]string{
		"silence_producer":             "",
		"equivocate":                   "convicted",
		"bad_block flaw=overdraft":     "balance does not cover",
		"bad_block flaw=bad_signature": "lacks its sender's signature",
		"bad_block flaw=bad_root":      "state root is wrong",
		"bad_block flaw=omit_orphaned": "",
	} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			// With no base block coming, only a hand-off can end the liar's turn.
			b := newBench(t, devnet.Options{Gateways: 1, BaseInterval: time.Hour})
			b.underLoad(0, func() {
				for setting := 1; b.handOffFrom(lie) && !b.aSignerSaid(trace); setting++ {
					require.Less(t, setting, maxSettings, "liars lose their turns for being slow, and not for their lies")
				}
				b.await("a signer to say "+trace, func() bool { return b.aSignerSaid(trace) })
			})
		})
	}
}

// handOffFrom has the producer lie until it is replaced. It reports whether that was for being slow,
// by the liar's own clock as well as by the signers' word. They may then have left before the lie came.
func (b bench) handOffFrom(lie string) (slow bool) {
	report := b.inject(lie)
	b.await("the lie", func() bool { report = b.Latest(report); return len(report.Counts) > 0 })
	b.await("a hand-off", func() bool { return b.Acting(b.ctx) != report.Victims[0] })
	b.awaitReady()
	var page api.Tenures
	b.await("the tenures", func() bool {
		return json.Unmarshal([]byte(b.get("gateway-0", "/v1/tenures")), &page) == nil && len(page.Tenures) > 0
	})
	inTime, cause := b.heal(report).Counts["lies_in_time"], page.Tenures[0].Cause
	return inTime == 0 && (cause == ledger.CauseLate.String() || cause == ledger.CauseSilent.String())
}

func (b bench) aSignerSaid(text string) bool {
	logs, _ := filepath.Glob(devnet.LogFile(b.Dir, "signer-*"))
	return slices.ContainsFunc(logs, func(path string) bool {
		log, _ := os.ReadFile(path)
		return strings.Contains(string(log), text)
	})
}

func TestBlocksFlowBesideLyingSigners(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{Weights: []uint64{30, 24, 23, 23}})
	b.underLoad(0, func() {
		report := b.inject("lying_signers weight_share=0.3")
		require.Equal(t, []string{"signer-0"}, report.Victims)
		b.await("evidence against the liar", func() bool {
			return strings.Contains(b.get("gateway-0", "/v1/evidence"), b.node("signer-0").Key)
		})
		from := b.Statuses(b.ctx)["signer-1"].Height
		b.await("more blocks", func() bool { return b.Statuses(b.ctx)["signer-1"].Height > from+5 })
		require.Positive(t, b.heal(report).Counts["forged_votes"])
	})
}

// The drills show that 39% of liars cannot fork the chain. That means something
// only because the same attack, with one point more, does.
func TestTheLiarsAreStrongEnoughToForkTheChainAtFortyPercent(t *testing.T) {
	t.Parallel()
	// With one producer, no hand-off can take the turn from the one that reaches both sides.
	b := newBench(t, devnet.Options{Weights: []uint64{30, 30, 20, 20}, Producers: 1, BaseInterval: time.Hour})
	b.inject("lying_signers nodes=signer-2,signer-3 quiet=true")
	b.inject("partition producer_side=all liars=all")
	b.inject("equivocate")
	b.await("the honest signers to sign different blocks at one height", func() bool {
		left, _ := rig.ReadSigned(devnet.RigFolder(b.Dir, "signer-0"))
		right, _ := rig.ReadSigned(devnet.RigFolder(b.Dir, "signer-1"))
		return slices.ContainsFunc(left, func(l rig.Signature) bool {
			return slices.ContainsFunc(right, func(r rig.Signature) bool { return l.Height == r.Height && l.Hash != r.Hash })
		})
	})
}

func TestACensoredSenderGetsThroughByAHandOff(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{Gateways: 1, BaseInterval: time.Hour})
	// A busy machine may hand off by itself before the transfer reaches the censor.
	for nonce := uint64(0); ; nonce++ {
		require.Less(t, nonce, uint64(maxSettings), "no censor ever saw a transfer")
		report := b.inject("censor account=5")
		includer := b.confirm(ledger.Payment{Amount: 1, Nonce: nonce}.Sign(b.Genesis.ChainID(), ledger.DevKey(5))).Producer
		_, err := b.Inject(b.ctx, fault.Spec{Kind: "heal", ID: report.ID})
		require.NoError(t, err)
		if b.Latest(report).Counts["transfers_dropped"] > 0 {
			return
		}
		require.NotEqual(t, b.node(report.Victims[0]).Key, includer, "the censor dropped nothing, and kept its turn")
	}
}

// confirm sends a transfer, and returns the block that holds it.
func (b bench) confirm(transfer ledger.Transfer) (block api.Block) {
	response, err := http.Post(b.node("gateway-0").URL+"/v1/transfers?wait=confirmed&timeout="+devnettest.Timeout.String(),
		"application/json", strings.NewReader(fmt.Sprintf(`{"transfer": "%x"}`, []byte(transfer))))
	require.NoError(b.t, err)
	defer response.Body.Close()
	var result api.Result
	require.NoError(b.t, json.NewDecoder(response.Body).Decode(&result))
	require.NotZero(b.t, result.Height)
	require.NoError(b.t, json.Unmarshal([]byte(b.get("gateway-0", fmt.Sprint("/v1/blocks/", result.Height))), &block))
	return block
}

func TestAVictimOfOverlappingFaultsStaysDownUntilTheLastEnds(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{Gateways: 1})
	before := b.node("signer-2").PID
	pause, first, second := b.inject("pause nodes=signer-2"), b.inject("kill nodes=signer-2"), b.inject("kill nodes=signer-2")
	require.ErrorIs(t, syscall.Kill(before, 0), syscall.ESRCH)
	b.heal(first)
	b.heal(pause)
	require.Zero(t, b.node("signer-2").PID)
	b.heal(second)
	require.NotZero(t, b.node("signer-2").PID)
	b.awaitReady()

	log, err := fault.ReadLog(b.Dir)
	require.NoError(t, err)
	require.Len(t, log, 3)
	require.Positive(t, log[2].EndedMs)
}

func TestAPartitionOutlastsARestartAndStopsTheChain(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{Gateways: 1})
	partition := b.inject("partition split=0.5,0.5 producer_side=0")
	require.InDelta(t, 0.5, partition.Sides[0].WeightShare, 0)
	b.heal(b.inject("kill role=all"))
	b.await("every node to be back", func() bool { return len(b.Statuses(b.ctx)) == 7 })
	require.Never(t, func() bool { return b.Statuses(b.ctx)["signer-0"].CaughtUp }, time.Second, 50*time.Millisecond)
	b.heal(partition)
	b.awaitReady()
}

func TestAFaultThatDoesNotTakePlaceIsAnError(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{Gateways: 1, BaseInterval: time.Hour})
	for _, spec := range []fault.Spec{
		{Kind: "reorg", Depth: 3}, {Kind: "kill", Count: 5}, {Kind: "kill", Role: "region"}, {Kind: "wipe", Role: "base"},
	} {
		_, err := fault.Inject(b.ctx, b.Dir, spec)
		require.ErrorContains(t, err, "could not be injected", "%s", spec)
	}
	_, err := fault.Await(b.ctx, b.Dir, b.inject("censor account=5 for_ms=1").ID)
	require.ErrorContains(t, err, "never had a chance")
}

func TestADevnetCarriesOnWithTheSameChain(t *testing.T) {
	t.Parallel()
	first := newBench(t, devnet.Options{Gateways: 1})
	_, err := devnet.Start(first.ctx, devnet.Options{Dir: first.Dir})
	require.ErrorContains(t, err, "already running")
	tip := first.Statuses(first.ctx)["gateway-0"]
	devnettest.Suspend(t, first.Devnet)
	require.NoFileExists(t, devnet.ManifestFile(first.Dir))

	second := newBench(t, devnet.Options{Dir: first.Dir, Signers: 9})
	require.Equal(t, first.Genesis.ChainID(), second.Genesis.ChainID())
	var blocks string
	second.await("an answer", func() bool {
		blocks = second.get("gateway-0", "/v1/blocks")
		return !strings.Contains(blocks, `"code":"behind"`)
	})
	require.Contains(t, blocks, tip.Hash.String())
	require.Contains(t, second.get("signer-0", "/state"), `"caught_up":true`)
	require.Contains(t, second.get("signer-0", "/metrics"), "quillway_")
	signed, err := rig.ReadSigned(devnet.RigFolder(second.Dir, "signer-0"))
	require.NoError(t, err)
	require.NotEmpty(t, signed)
}

func TestANodeThatDiesOfNoFaultIsReported(t *testing.T) {
	t.Parallel()
	network, err := devnet.Start(t.Context(), devnet.Options{Dir: t.TempDir(), Program: devnettest.Program(t), Signers: 1, Producers: 1, Gateways: 1})
	require.NoError(t, err)
	b := bench{network, t, t.Context()}
	defer network.Stop() //nolint:errcheck // checked below
	require.NoError(t, syscall.Kill(b.node("gateway-0").PID, syscall.SIGKILL))
	b.await("the death to be noticed", func() bool { return network.Err() != nil })
	require.ErrorContains(t, network.Stop(), "gateway-0 died")
}

func TestANodeThatIsStillStoppingWhenItsDiskHasRoomAgainComesBack(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{})
	address := strings.TrimPrefix(b.node("gateway-0").URL, "http://")
	lingering, err := net.Dial("tcp", address) // which the gateway gives a second to finish
	require.NoError(t, err)
	defer lingering.Close()

	full := b.inject("full_disk nodes=gateway-0")
	b.await("the gateway to begin stopping", func() bool {
		conn, err := net.Dial("tcp", address)
		return err != nil || conn.Close() != nil
	})
	_, err = b.Inject(b.ctx, fault.Spec{Kind: "heal", ID: full.ID})
	require.NoError(t, err)
	b.awaitReady()
}

func TestLiarsWhoAreNeededForAQuorumGiveUpTheirJournals(t *testing.T) {
	t.Parallel()
	b := newBench(t, devnet.Options{Weights: []uint64{20, 19, 30, 30, 1}})
	// Their hosts have had no time to notice a vote that they never cast.
	liars := b.inject("lying_signers nodes=signer-0,signer-1")
	_, err := b.Inject(b.ctx, fault.Spec{Kind: "heal", ID: liars.ID})
	require.NoError(t, err)
	liars, _ = b.Await(b.ctx, liars.ID) // they may have had no chance to lie, either
	require.EqualValues(t, 2, liars.Counts["lost_votes_accepted"])
	b.awaitReady()
}
