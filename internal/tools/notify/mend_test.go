package notify

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// A folder is a notifier's accounts and their past, with no network. Its dates are hours.
type folder struct {
	*testing.T
	*notifier
}

func newFolder(t *testing.T) folder {
	f := folder{t, &notifier{queue: must(openQueue("/state", ledger.Hash{}, vfs.NewMem()))}}
	t.Cleanup(func() { require.NoError(t, f.queue.close()) })
	f.restart()
	return f
}

func atHour(hour int64) time.Time { return time.Unix(hour*3600, 0) }

func (f folder) restart() {
	f.accounts = newAccounts("http://usual")
	require.NoError(f, f.queue.load(f.accounts))
}

func (f folder) change(hour int64, change *pebble.Batch) {
	require.NoError(f, f.queue.apply(change.Repr(), atHour(hour), f.accounts))
}

// store takes a change as 72e50e95 did.
func (f folder) store(change *pebble.Batch) {
	batch := f.queue.db.NewBatch()
	defer batch.Close()
	require.NoError(f, batch.SetRepr(change.Repr()))
	require.NoError(f, batch.Commit(pebble.Sync))
}

func (f folder) refAt(hour int64, account ledger.Key) string {
	p, _, err := f.periodOf(account, atHour(hour))
	require.NoError(f, err)
	if !p.listed {
		return "nobody"
	}
	return p.ref
}

func (f folder) urlFor(ref string) string {
	return must((&courier{queue: f.queue, accounts: f.accounts}).urlFor(dev(1), ref))
}

func mending(ref, url string) *pebble.Batch {
	return listOf("%s,%s,%s", dev(1), ref, url).ForSameHolders().additions()
}

func TestMendingARefThatTheFolderDoesNotKnowHandsNothingOver(t *testing.T) {
	f := newFolder(t)
	f.change(1, listOf("%s,bo,http://bo", dev(1)).additions())
	f.change(2, mending("ana", "http://typo"))
	f.change(3, mending("ana", "http://ana"))
	f.change(4, mending("", "http://none"))
	require.Equal(t, "bo", f.refAt(5, dev(1)))
	f.change(6, mending("bo", "http://moved"))
	for range 2 {
		for hour := range int64(8) {
			p, h, err := f.periodOf(dev(1), atHour(hour))
			require.NoError(t, err)
			require.Equal(t, "bo", p.ref)
			require.Equal(t, holder{account: dev(1)}, h)
		}
		require.Equal(t, "http://ana", f.urlFor("ana"))
		require.Equal(t, "http://moved", f.urlFor("bo"))
		f.restart()
	}
}

func TestMendingBringsARemovedAccountBackOnlyForItsLastHolder(t *testing.T) {
	f := newFolder(t)
	f.change(1, listOf("%s,ana", dev(1)).additions())
	f.change(2, listOf("%s,bo", dev(1)).additions())
	f.change(3, listOf("%s", dev(1)).removals())
	for _, ref := range []string{"ana", "unknown", "unknown"} {
		f.change(4, mending(ref, "http://"+ref))
		require.Equal(t, "nobody", f.refAt(4, dev(1)))
	}
	f.restart()
	f.accounts.forgetRemoved(atHour(2))
	require.Equal(t, "bo", f.refAt(2, dev(1)))
	require.Equal(t, "nobody", f.refAt(4, dev(1)))
	f.change(5, mending("bo", "http://bo"))
	require.Equal(t, "bo", f.refAt(6, dev(1)))
	require.Equal(t, "http://ana", f.urlFor("ana"))
}

func TestWhatAnOlderNotifierStoredUnreadIsAppliedOnce(t *testing.T) {
	f := newFolder(t)
	unended := func(i uint64) *pebble.Batch { return must(ReadList(strings.NewReader(dev(i).String()))).additions() }
	f.store(listOf("%s,ana,http://typo", dev(1)).additions())
	f.store(mending("ana", "http://ana"))
	f.store(unended(1))
	f.store(unended(2))
	f.store(unended(3))
	f.store(listOf("%s,di", dev(4)).ForSameHolders().additions())
	f.store(listOf("%s\n%s", dev(3), dev(4)).removals())
	for range 2 {
		f.restart()
		require.Contains(t, f.accounts.rows, dev(2))
		require.Len(t, f.accounts.rows, 2)
		require.Equal(t, "http://ana", f.urlFor("ana"))
	}
	f.change(1, mending("ana", "http://moved"))
	f.change(1, listOf("%s", dev(2)).removals())
	f.restart()
	require.Len(t, f.accounts.rows, 1)
	require.Equal(t, "http://moved", f.urlFor("ana"))
}

func TestAChangeThatKeepsTheHolderMovesNoHandOverWhateverItsDate(t *testing.T) {
	for _, wrongHour := range []int64{2, 20} {
		for _, wasRemoved := range []bool{false, true} {
			f := newFolder(t)
			f.change(1, listOf("%s,ana", dev(1)).additions())
			f.change(5, listOf("%s,bo", dev(1)).additions())
			if wasRemoved {
				f.change(6, listOf("%s", dev(1)).removals())
			}
			f.change(wrongHour, listOf("%s,bo,http://moved", dev(1)).additions())
			f.change(9, listOf("%s,cy", dev(1)).additions())
			for hour, ref := range map[int64]string{4: "ana", 5: "bo", 8: "bo", 9: "cy", 21: "cy"} {
				require.Equal(t, ref, f.refAt(hour, dev(1)), "at hour %d, after a change dated %d", hour, wrongHour)
			}
		}
	}
}

func TestNoMendIsLeftToANotifierThatWouldStoreItUnread(t *testing.T) {
	dir, list := t.TempDir(), listOf("%s,ana,http://ana", dev(1))
	older := must(openQueue(dir, ledger.Hash{}, vfs.Default))
	require.NoError(t, list.AddTo(dir))
	require.ErrorContains(t, list.ForSameHolders().AddTo(dir), "restart it")
	require.NoError(t, older.close())
	require.NoError(t, list.ForSameHolders().AddTo(dir))
}

func TestMendingLeavesOutARemovedAccountThatOnlyItsWebhooksShow(t *testing.T) {
	f := newFolder(t)
	var told []ledger.Key
	f.queue.onLeftOut = func(account ledger.Key) { told = append(told, account) }
	require.NoError(t, f.queue.add([]webhook{{holder: holder{account: dev(1)}, message: []byte("ana's")}}, f.queue.state))
	for range 2 {
		f.change(1, mending("ana", "http://ana"))
		require.Equal(t, "nobody", f.refAt(2, dev(1)))
	}
	require.Equal(t, []ledger.Key{dev(1), dev(1)}, told)
	for i := uint64(2); i < 10; i++ {
		f.change(1, listOf("%s,,http://new", dev(i)).ForSameHolders().additions())
		require.Contains(t, f.accounts.rows, dev(i))
	}
	f.change(3, listOf("%s,bo", dev(1)).additions())
	require.Equal(t, "bo", f.refAt(2, dev(1)), "a first listing has no start")
	require.Equal(t, "http://ana", f.urlFor("ana"))
}

func TestAMendIsRefusedForAnAccountOfWhichThereIsNoRecord(t *testing.T) {
	dir := t.TempDir()
	f := folder{t, &notifier{queue: must(openQueue(dir, ledger.Hash{}, vfs.Default))}}
	f.store(listOf("%s,ana\n%s,cy", dev(1), dev(2)).additions())
	f.store(listOf("%s,bo", dev(1)).additions())
	f.store(listOf("%s", dev(1)).removals())
	f.restart()
	f.change(1, listOf("%s,di", dev(3)).additions())
	f.change(2, listOf("%s", dev(3)).removals())
	require.NoError(t, f.queue.add([]webhook{{holder: holder{account: dev(4)}, message: []byte("ed's")}}, f.queue.state))
	require.NoError(t, f.queue.close())
	mend := func(i uint64) error { return listOf("%s,ana,http://ana", dev(i)).ForSameHolders().AddTo(dir) }
	require.ErrorContains(t, mend(1), "no record of "+dev(1).Address())
	require.Empty(t, must(inbox{vfs.Default, dir}.waiting()))
	require.NoError(t, listOf("%s", dev(5)).AddTo(dir))
	for _, listedRemovedOwedOrWaiting := range []uint64{2, 3, 4, 5} {
		require.NoError(t, mend(listedRemovedOwedOrWaiting))
	}
}

func TestOnlyTheFoldersOwnNetworkIsAskedForTheTime(t *testing.T) {
	config := client.Config{Genesis: clienttest.New(nil).Genesis}
	isAsked := func(named ledger.Hash, isChosen bool) bool {
		dir := t.TempDir()
		if named != (ledger.Hash{}) {
			q := must(openQueue(dir, named, vfs.Default))
			require.NoError(t, q.add(nil, q.state))
			require.NoError(t, q.close())
		}
		list, _ := listOf("%s", dev(1)).Asking(dir, config, isChosen)
		return list.fallback != nil
	}
	require.True(t, isAsked(config.Genesis.ChainID(), false))
	require.False(t, isAsked(ledger.Hash{1}, true))
	require.True(t, isAsked(ledger.Hash{}, true))
	require.False(t, isAsked(ledger.Hash{}, false), "a devnet that happens to run here")
}
