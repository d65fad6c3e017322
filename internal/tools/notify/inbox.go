package notify

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	inboxName    = "inbox"
	changeSuffix = ".change"
	// byChain is in the name of a change that does not have this machine's date.
	byChain = "chain-"
)

// HasFolder reports whether accounts have ever been added to a folder.
func HasFolder(dir string) bool {
	_, err := vfs.Default.Stat(inbox{vfs.Default, dir}.path(""))
	return !errors.Is(err, fs.ErrNotExist)
}

// HasNetwork reports whether a folder's notifier has noted the gateways that date its changes. See List.Asking.
func HasNetwork(dir string) bool {
	_, err := vfs.Default.Stat(inbox{vfs.Default, dir}.path(networkName))
	return !errors.Is(err, fs.ErrNotExist)
}

// AddTo has the notifier of a folder watch the accounts, whether or not it is running. Once AddTo has returned, no block
// that is made later is passed without them. An account that is there already takes its new ref and url.
func (list List) AddTo(dir string) error {
	if list.cannotAdd != nil {
		return list.cannotAdd
	}
	if list.sameHolders && (inbox{vfs.Default, dir}).hasOlderNotifier() {
		return errors.New("the notifier is of an earlier release, which would not mend a url, or is still starting; restart it on this one, and try again")
	}
	if list.sameHolders {
		if err := (inbox{vfs.Default, dir}).checkRecorded(list); err != nil {
			return err
		}
	}
	return list.putInto(dir, list.additions())
}

// RemoveFrom undoes AddTo. Webhooks that the accounts are still owed wait until they are added again.
func (list List) RemoveFrom(dir string) error { return list.putInto(dir, list.removals()) }

// Asking has a network's gateways date the change, if the folder's notifier has noted none. It must be the folder's own network.
// A folder that is of none yet takes only one that the user has chosen, and not one that was merely found on this machine.
func (list List) Asking(dir string, config client.Config, isChosen bool) (List, error) {
	isNamed, err := inbox{vfs.Default, dir}.checkChain(config.Genesis.ChainID())
	if err == nil && (isNamed || isChosen) {
		list.fallback = &network{config.Gateways, config.Genesis}
	}
	return list, err
}

func (list List) putInto(dir string, change *pebble.Batch) error {
	return inbox{vfs.Default, dir}.putDated(context.Background(), nil, list.fallback, change)
}

func (list List) additions() *pebble.Batch {
	var change pebble.Batch
	for account := range list.accounts.rows {
		l, _ := list.accounts.listingOf(account)
		key := accountKey(account)
		if list.unended != nil && account == *list.unended {
			key[0] = ifNewPrefix
		} else if list.sameHolders {
			key[0] = mendPrefix
		}
		_ = change.Set(key, l.encode(), nil) // only an indexed batch can fail
	}
	return &change
}

func (list List) removals() *pebble.Batch {
	var change pebble.Batch
	for account := range list.accounts.rows {
		_ = change.Delete(accountKey(account), nil)
		for _, prefix := range conditionalPrefixes { // or applyStored could bring the account back
			_ = change.Delete(append([]byte{prefix}, account[:]...), nil)
		}
	}
	return &change
}

// A changeRow is what a change says of one account.
type changeRow struct {
	listing
	account ledger.Key
	prefix  byte
	listed  bool
}

func eachRow(change []byte, visit func(changeRow) error) error {
	var batch pebble.Batch
	if err := batch.SetRepr(change); err != nil {
		return err
	}
	for reader := batch.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if ok {
			err = visit(changeRow{decodeListing(value), ledger.Key(key[1:]), key[0], kind == pebble.InternalKeyKindSet})
		}
		if !ok || err != nil {
			return err
		}
	}
}

// An inbox is where other processes leave changes of the accounts, since only the notifier may write to its database. A change
// is a batch for that database, and its CRC-32. It gets its name only once it is whole.
type inbox struct {
	disk vfs.FS
	dir  string // the notifier's
}

func (in inbox) path(name string) string { return in.disk.PathJoin(in.dir, inboxName, name) }

// hasOlderNotifier reports whether one has the folder open that has noted no network.
func (in inbox) hasOlderNotifier() bool {
	name := in.disk.PathJoin(in.dir, "LOCK") // Pebble's
	_, neverOpened := in.disk.Stat(name)
	if _, unnoted := in.disk.Stat(in.path(networkName)); unnoted == nil || neverOpened != nil {
		return false
	}
	lock, err := in.disk.Lock(name)
	return err != nil || lock.Close() != nil
}

// waiting returns the changes' names, oldest first.
func (in inbox) waiting() ([]string, error) {
	names, err := in.disk.List(in.path(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, changeSuffix) }), err
}

// parse reads a change's name. A date by this machine's clock that is yet to come shows that the clock has since been set back.
// It is given as the present.
func (in inbox) parse(name string) (number uint64, putAt time.Time, _ error) {
	var millis int64
	if _, err := fmt.Sscanf(name, "%d-%d-", &number, &millis); err != nil {
		return 0, putAt, fmt.Errorf("%s is not the notifier's; move it away", in.path(name))
	}
	if putAt = time.UnixMilli(millis); !strings.Contains(name, byChain) && time.Until(putAt) > 0 {
		putAt = time.Now()
	}
	return number, putAt, nil
}

// oldest returns the earliest date of a change that waits, or else the present. It fails if some change may be older than it says.
func (in inbox) oldest() (time.Time, error) {
	names, err := in.waiting()
	oldest, now, followsChain := time.Now(), readUptime(), false
	for _, name := range names {
		_, putAt, err := in.parse(name)
		const advice = "so their first deposits could be passed over; give --from a block from before they were handed out"
		switch then := uptimeOf(name); {
		case err != nil:
			return oldest, err
		case followsChain, strings.Contains(name, byChain): // its date is sure, or it came after one that is
		case then.boot == "":
			return oldest, errors.New("accounts were added while no gateway could tell the time, by an earlier release or on a system that gives no uptime. The clock may have been fast, " + advice)
		case then.boot != now.boot || then.since > now.since:
			return oldest, errors.New("accounts were added while no gateway could tell the time, on another machine or before this one restarted. Its clock may have been fast, " + advice)
		default:
			if byUptime := time.Now().Add(then.since - now.since); putAt.Sub(byUptime) > clockSlack/2 { // the clock has been set back
				putAt = byUptime
			}
		}
		if followsChain = followsChain || strings.Contains(name, byChain); putAt.Before(oldest) {
			oldest = putAt
		}
	}
	return oldest, err
}

// put dates a change by this machine's clock.
func (in inbox) put(change *pebble.Batch) error {
	return in.putAt(time.Now(), readUptime().inName(), change)
}

// putAt numbers a change above all that wait. Changes that are put at the same time may share a number, and go in any order.
func (in inbox) putAt(date time.Time, by string, change *pebble.Batch) error {
	names, err := in.waiting()
	if err != nil {
		return err
	}
	var last uint64
	if len(names) > 0 {
		if last, _, err = in.parse(names[len(names)-1]); err != nil {
			return err
		}
	}
	draft := fmt.Sprintf("%020d-%d-%s%s", last+1, date.UnixMilli(), by, rand.Text())
	return in.write(draft, draft+changeSuffix, binary.BigEndian.AppendUint32(change.Repr(), crc32.ChecksumIEEE(change.Repr())))
}

// write gives a file its name once it is whole and synced.
func (in inbox) write(draftName, name string, data []byte) error {
	if err := in.disk.MkdirAll(in.path(""), 0o700); err != nil {
		return err
	}
	draft := in.path(draftName)
	file, err := in.disk.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, in.disk.Remove(draft))
	}
	return errors.Join(in.disk.Rename(draft, in.path(name)), in.sync(in.path("")), in.sync(in.dir), in.sync(in.disk.PathJoin(in.dir, "..")))
}

// empty applies each change, and then removes it for good. So a crash can repeat only the last, which does no harm.
func (in inbox) empty(apply func(change []byte, putAt time.Time) error) (changes int, _ error) {
	names, err := in.waiting()
	for _, name := range names {
		_, putAt, err := in.parse(name)
		if err != nil {
			return 0, err
		}
		change, err := in.read(name)
		if err == nil {
			err = apply(change, putAt)
		}
		if err == nil {
			err = errors.Join(in.disk.Remove(in.path(name)), in.sync(in.path("")))
		}
		if err != nil {
			return 0, err
		}
	}
	return len(names), err
}

func (in inbox) readFile(name string) ([]byte, error) {
	file, err := in.disk.Open(in.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (in inbox) read(name string) ([]byte, error) {
	data, err := in.readFile(name)
	if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%s is damaged; delete it, and add all the accounts again before you start", in.path(name))
	}
	return data[:end], nil
}

func (in inbox) sync(dir string) error {
	folder, err := in.disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
