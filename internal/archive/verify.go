package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// maxFaults bounds how many a Report names.
const maxFaults = 20

// A Report is the Verdict on a bucket that needs no gateway, with its reasons. The bucket is whole if there are no Faults.
type Report struct {
	Verdict
	ChainID   ledger.Hash
	Snapshots []uint64 // the heights of the whole ones; 0 stands for the opening balances
	Faults    []string
	Notes     []string // what it lacks, and may never have had
}

func (r *Report) fault(format string, args ...any) {
	if len(r.Faults) < maxFaults {
		r.Faults = append(r.Faults, fmt.Sprintf(format, args...))
	}
}

// A verifier makes the checker's checks of every object, and follows the heads from the genesis as a node would.
type verifier struct {
	*Backup
	Report
	deep bool
	tip  *ledger.Tip

	hasTable, needsTable bool                // the bucket has files for SQL; it has a segment that would have some
	linked               map[uint64][]linked // by the height of the head
	holes, headless      chain.Coverage      // the blocks that it lacks, given up or not; those of them whose heads it lacks too
	switchless           []chain.Span        // the runs of lost heads across which the epoch changes
	unspared             int
}

// Verify walks a bucket from the genesis to its newest block, and writes nothing. It checks each object's size, or if deep its
// bytes and every certificate. The genesis may be nil, to take the bucket's. An error means that the bucket could not be read.
//
// It sees the bucket as a gateway does, which matters if that is a guest. With none, it checks what every guest sees too.
func Verify(ctx context.Context, options Options, gateway ledger.Key, genesis *ledger.Genesis, deep bool) (_ *Report, err error) {
	if genesis == nil {
		if genesis, err = readGenesis(ctx, options.Bucket); err != nil {
			return nil, err
		}
	}
	report, err := verifyAs(ctx, options, gateway, genesis, deep)
	if err != nil || gateway != (ledger.Key{}) {
		return report, err
	}
	guests, err := NewBackup(options.Bucket, genesis).Guests(ctx)
	if err != nil {
		return nil, err
	}
	for _, guest := range guests {
		theirs, err := verifyAs(ctx, options, guest, genesis, deep)
		if err != nil {
			return nil, err
		}
		for _, fault := range slices.DeleteFunc(theirs.Faults, func(fault string) bool { return slices.Contains(report.Faults, fault) }) {
			report.fault("with %s/ laid over the rest, %s", guestFolder(guest), fault)
		}
	}
	return report, nil
}

func verifyAs(ctx context.Context, options Options, gateway ledger.Key, genesis *ledger.Genesis, deep bool) (*Report, error) {
	v := &verifier{Backup: NewBackup(options.Bucket, genesis), Report: Report{ChainID: genesis.ChainID()}, deep: deep, tip: genesis.Tip()}
	v.archive.config.Lost = options.Lost
	if err := v.SeeAs(ctx, gateway); err != nil {
		return nil, err
	}
	days, err := v.archive.bucket.Limited.List(ctx, v.archive.bucket.places(tableFolder)[0])
	if err != nil {
		return nil, err
	}
	v.hasTable = len(days) > 0 && !options.NoParquet
	for _, check := range []func(context.Context) error{v.findEnd, v.checkStart, v.checkAddresses, v.checkIndexes, v.checkLinks, v.walk, v.checkRestore} {
		if err := check(ctx); err != nil {
			return nil, err
		}
	}
	if v.needsTable && !v.hasTable && !options.NoParquet {
		v.Notes = append(v.Notes, "it has no files for SQL; a gateway writes them when it starts on it, unless archive.parquet is false")
	}
	if v.unspared > 0 {
		v.Notes = append(v.Notes, fmt.Sprintf("%d segments have no sound copy of their manifest under %s/; a listed gateway writes them as it runs", v.unspared, sparesFolder))
	}
	return &v.Report, nil
}

// findEnd learns how far the bucket should go.
func (v *verifier) findEnd(ctx context.Context) error {
	if _, err := v.Open(ctx); err != nil {
		return err
	}
	if newest, _ := v.Newest(); v.Top() > newest.Height { // a gateway that runs may be writing the blocks up to there
		wait.For(ctx, 2*tailInterval)
		if err := v.Refresh(ctx); err != nil {
			return err
		}
	}
	v.Through = max(v.Top(), v.noted.Load())
	for _, o := range v.tail.Load().spoiled {
		if o.Last > v.lastBlock() {
			_ = v.note(damaged(o.name()))
		}
	}
	if _, found := v.Newest(); !found {
		v.fault("it has no tail, so its newest blocks are missing")
	}
	return v.checkEndNote(ctx)
}

// checkEndNote demands the note of the end, without which a copy that broke off in the tail would pass. The releases that write
// no such note write no spares either.
func (v *verifier) checkEndNote(ctx context.Context) error {
	data, err := v.archive.get(ctx, endObject, 0, endBytes)
	if _, isSound := parseEnd(data); isSound || err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	spares, unlisted := v.archive.bucket.Limited.List(ctx, sparesFolder) // a guest writes spares of its own, and no note
	if err == nil || len(spares) > 0 {
		return v.note(damaged(endObject))
	}
	v.Notes = append(v.Notes, fmt.Sprintf("it has no %q, as under an earlier release, so a copy that broke off looks the same; compare its last block with the network's", endObject))
	return unlisted
}

func readGenesis(ctx context.Context, in bucket.Bucket) (*ledger.Genesis, error) {
	data, err := (&bucket.Limited{Bucket: in}).Get(ctx, genesisObject, 0, maxGenesisBytes)
	if errors.Is(err, bucket.ErrMissing) {
		return nil, fmt.Errorf("it has no %s; check its address, or give the network's genesis", genesisObject)
	} else if err != nil {
		return nil, err
	}
	return ledger.ParseGenesis(data)
}

// note takes damage for a fault, and returns any other error.
func (v *verifier) note(err error) error {
	if lost, ok := errors.AsType[*objectError](err); ok {
		v.fault("%s is missing, cut short or changed", lost.name)
		return nil
	}
	return err
}

// checkStart checks what a restore begins with: the genesis, and the accounts at some height.
func (v *verifier) checkStart(ctx context.Context) error {
	if err := v.note(v.archive.checkGenesis(ctx)); err != nil {
		return err
	}
	others, err := v.listSnapshots(ctx, v.Through)
	if err = cmp.Or(err, v.UnreadSnapshot()); err != nil {
		return err
	}
	for _, folder := range others { // one with no manifest is still being written, or deleted
		if _, err := v.archive.readSnapshot(ctx, folder); !errors.Is(err, ErrDamaged) {
			continue
		} else if _, absent := v.archive.get(ctx, folder+"/manifest", 0, 1); absent == nil {
			_ = v.note(err)
		} else {
			v.Notes = append(v.Notes, folder+" has no manifest, as while it is written or deleted, and so does not count")
		}
	}
	for _, s := range *v.snapshots.Load() {
		var err error
		for index := 0; index < len(s.pieceBytes) && (v.deep || s.Height == 0) && err == nil; index++ { // the listing has sized the others
			err = v.checkPiece(ctx, &s, uint32(index))
		}
		if err == nil {
			v.Report.Snapshots = append(v.Report.Snapshots, s.Height)
		} else if _, gone := v.archive.readSnapshot(ctx, s.folder()); s.Height > 0 && errors.Is(gone, ErrDamaged) {
			continue // its gateway has deleted it meanwhile
		} else if err := v.note(err); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(*v.snapshots.Load(), func(s savedSnapshot) bool { return s.Height == 0 }) && v.tip.Genesis.Opening.Dev == nil {
		v.fault("%s is missing or empty; a gateway writes it only if it has that file itself", balancesObject)
	}
	if len(v.Report.Snapshots) == 0 || v.Report.Snapshots[0] == 0 {
		v.Notes = append(v.Notes, "it has no whole snapshot, as on a new network, so a restore replays every block")
	}
	return nil
}

// checkAddresses checks the members' records, which only a restore in which all have moved needs.
func (v *verifier) checkAddresses(ctx context.Context) error {
	saved, err := v.archive.get(ctx, addressesObject, 0, peer.MaxAddressBookBytes)
	if errors.Is(err, ErrDamaged) {
		v.Notes = append(v.Notes, "it has no "+addressesObject+", so a restore finds members only where the settings list them")
		return nil
	}
	book := peer.NewAddressBook(v.ChainID)
	if book.Merge(saved); err == nil && !bytes.Equal(book.Encode(), saved) {
		err = damaged(addressesObject)
	}
	return v.note(err)
}

// checkRestore checks that a restore gets past the blocks that are given up, which takes a snapshot above them.
func (v *verifier) checkRestore(ctx context.Context) error {
	if len(v.holes) == 0 || len(v.Faults) > 0 {
		return nil
	}
	last := v.holes[len(v.holes)-1].Last
	if len(v.Report.Snapshots) == 0 || v.Report.Snapshots[0] < last {
		v.fault("no snapshot lies above block %d, which is given up, so a restore would stop there", last)
		return nil
	}
	for _, lost := range v.switchless {
		v.fault("a change of signers or settings is among the lost heads of blocks %d to %d, so a restore would stop there", lost.First, lost.Last)
	}
	if n := len(v.headless); n > 0 && !v.hasLinkBetween(v.headless[n-1].Last, v.Report.Snapshots[0]) {
		v.fault("%s/ has no final anchor between the lost head of block %d and a snapshot, so a restore would stop there; let a gateway run on it until it has",
			linksFolder, v.headless[n-1].Last)
	}
	for _, lost := range v.headless {
		if bridge := v.Bridge(ctx, lost.First-1, v.Report.Snapshots[0]); bridge == nil || !v.hasMandate(ctx, bridge.Heads[len(bridge.Heads)-1]) {
			v.fault("nothing leads past the lost heads of blocks %d to %d, so a restore would stop there", lost.First, lost.Last)
		}
	}
	return ctx.Err()
}

// hasLinkBetween looks for the place at which a node can go on. It skips heads only up to a final anchor, and needs every head
// from there to its snapshot.
func (v *verifier) hasLinkBetween(lost, snapshot uint64) bool {
	for height := range v.linked {
		if lost < height && height < snapshot {
			return true
		}
	}
	return false
}

// hasMandate reports whether a chain that goes on from a head learns whose turn it is at the newest snapshot.
func (v *verifier) hasMandate(ctx context.Context, from *ledger.Signed) bool {
	height := v.Report.Snapshots[0]
	at := v.Heads(ctx, chain.Span{First: height, Last: height})[0]
	if from.Mandate != nil || at.Turn != from.Turn || at.Epoch != from.Epoch {
		return true
	}
	mandate := v.Mandate(ctx, height)
	return mandate != nil && (at.Epoch.Signers != v.tip.Signers.Hash() || mandate.Verify(v.ChainID, at.Epoch.Number, v.tip.Signers) == nil)
}

// A linked head is one that a batch of links has.
type linked struct {
	hash  ledger.Hash
	batch string
}

// checkLinks checks each link against the one before it, and leaves it to follow to compare their heads with the chain's.
// A gap costs a restore only time, and a keeper that never had those links leaves one too.
func (v *verifier) checkLinks(ctx context.Context) error {
	starts, err := v.archive.listBatches(ctx)
	if err != nil {
		return err
	}
	v.linked = map[uint64][]linked{}
	heights := map[ledger.Hash]uint64{v.tip.Hash: 0}
	for some := range slices.Chunk(starts, readsAtOnce) {
		batches, errs := inParallel(len(some), func(i int) (linkBatch, error) { return v.archive.readBatch(ctx, some[i]) })
		for i, batch := range batches {
			if err := v.note(errs[i]); err != nil {
				return err
			}
			for at, link := range batch {
				head, name := ledger.Anchor{Height: link.Head.Height, Hash: link.Head.Hash()}, batchName(some[i])
				switch ancestor, follows := heights[link.Ancestor]; {
				case follows && !link.Answers(finality.Want{Height: head.Height, Hash: head.Hash, AncestorHeight: ancestor}):
					_ = v.note(damaged(name))
				case !follows && len(v.Notes) < maxFaults:
					v.Notes = append(v.Notes, fmt.Sprintf("links are missing before number %d in %s, so a restore reads the heads there", at+1, name))
				}
				heights[head.Hash], v.linked[head.Height] = head.Height, append(v.linked[head.Height], linked{head.Hash, name})
			}
		}
	}
	return nil
}

// checkIndexes checks the merged ones. A gateway that runs may have merged one away meanwhile.
func (v *verifier) checkIndexes(ctx context.Context) error {
	a := v.archive
	if err := a.discover(ctx); err != nil {
		return err
	}
	for _, run := range a.catalog.Load().runs {
		_, errs := inParallel(len(run.parts), func(part int) (none struct{}, _ error) {
			if run.count == 1 {
				return none, nil
			} else if v.deep {
				return none, a.verifyPart(ctx, run, part)
			}
			return none, a.suspectPart(a.indexes.CheckSize(ctx, run.index(), part))
		})
		if run.count > 1 { // its spare may have stood in for it
			_, err := a.readManifest(ctx, run.span, 0)
			errs = append(errs, err)
		}
		if err := cmp.Or(errs...); err != nil && (a.discover(ctx) != nil || a.catalog.Load().runAt(run.first).span == run.span) {
			if err := v.note(err); err != nil {
				return err
			}
		}
	}
	return nil
}

// A stretch is what the bucket has of one segment's heights.
type stretch struct {
	heads  [SegmentBlocks]*ledger.Signed
	whole  blockSet // those that it has with their transfers
	damage error

	isUnspared  bool
	needsTable  bool
	tableDamage error
}

func (v *verifier) walk(ctx context.Context) error {
	var lacking, headless []chain.Span
	for first, end := uint64(0), v.Through/SegmentBlocks+1; first < end; first += readsAtOnce {
		stretches, errs := inParallel(int(min(readsAtOnce, end-first)), func(i int) (*stretch, error) { return v.read(ctx, first+uint64(i)) })
		for i, s := range stretches {
			if errs[i] != nil {
				return errs[i]
			}
			if err := v.note(cmp.Or(s.damage, s.tableDamage)); err != nil {
				return err
			}
			v.needsTable = v.needsTable || s.needsTable
			if s.isUnspared {
				v.unspared++
			}
			v.follow(s.heads[:])
			var lost blockSet
			for at, head := range s.heads {
				if head == nil {
					lost |= 1 << at
				}
			}
			headless = append(headless, lost.in(first+uint64(i))...)
			lacking = append(lacking, (^s.whole).in(first+uint64(i))...)
		}
	}
	outside := chain.Coverage{{First: 0, Last: 0}, {First: v.Through + 1, Last: chain.MaxHeight}}
	v.holes, v.headless = chain.Cover(lacking...).Without(outside), chain.Cover(headless...).Without(outside)
	v.Lacking = v.holes.Without(v.archive.givenUp())
	for _, s := range v.Lacking {
		v.fault("it lacks blocks %d to %d", s.First, s.Last)
	}
	return nil
}

// read looks in the tail first, since a gateway deletes blocks there only once their segment has them.
func (v *verifier) read(ctx context.Context, segment uint64) (*stretch, error) {
	a, s, in := v.archive, new(stretch), span{segment, 1}
	take := func(b *blockRecord, isSound bool) {
		if s.heads[b.Height%SegmentBlocks] = &b.Signed; isSound {
			s.whole |= 1 << (b.Height % SegmentBlocks)
		}
	}
	for _, o := range v.tail.Load().meeting(in.heights()) {
		records, err := v.tailRecords(ctx, o)
		if err == nil {
			err = v.checkBlocks(ctx, records)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		for i := range records {
			if records[i].Height/SegmentBlocks == segment {
				take(&records[i], err == nil)
			}
		}
	}
	m, err := a.readManifest(ctx, in, 0)
	if errors.Is(err, ErrDamaged) {
		m, err = a.readFullestPartial(ctx, segment)
	}
	if errors.Is(err, ErrDamaged) { // the blocks that are lacking show it
		copy(s.heads[:], v.Heads(ctx, in.heights()))
		return s, nil
	} else if err != nil {
		return nil, err
	}
	if m.missing == 0 {
		_, err := a.readSpare(ctx, in)
		s.isUnspared = err != nil
	}
	s.damage = v.checkBlocks(ctx, m.blocks)
	for i := range m.blocks {
		take(&m.blocks[i], s.damage == nil && !m.lacks(&m.blocks[i].Header))
	}
	for part := 0; part < len(m.parts) && s.damage == nil; part++ {
		if s.damage = a.suspectPart(a.indexes.CheckSize(ctx, m.index(), part)); v.deep {
			s.damage = a.verifyPart(ctx, m, part)
		}
	}
	if s.needsTable = m.missing == 0 && len(tableFiles(m)) > 0; s.needsTable && v.hasTable && s.damage == nil {
		if s.tableDamage = a.findTable(ctx, m); s.tableDamage == nil && v.deep {
			s.tableDamage = a.readInto(ctx, a.newTableChecker(), m)
		}
	}
	if a.givenUp().Covers(in.heights()) && errors.Is(s.damage, ErrDamaged) {
		s.damage = nil
	}
	return s, nil
}

func (v *verifier) checkBlocks(ctx context.Context, records []blockRecord) (err error) {
	if !v.deep {
		return v.archive.sizeBlocks(ctx, records)
	}
	for i := 0; i < len(records) && err == nil; i++ {
		_, err = records[i].read(ctx, v.archive)
	}
	return err
}

// follow checks that heads are one chain. A certificate vouches for all below it, so unless deep it checks only those of
// switches, and the last. After lost heads it checks none by signers that it does not know.
func (v *verifier) follow(heads []*ledger.Signed) {
	for _, head := range slices.DeleteFunc(slices.Clone(heads), func(h *ledger.Signed) bool { return h == nil || h.Height == 0 }) {
		if head.Height == v.tip.Height+1 && head.Parent != v.tip.Hash {
			v.fault("block %d does not follow the block before it", head.Height)
		}
		if head.Height > v.tip.Height+1 && head.Epoch.Number != v.tip.NextEpochNumber() {
			v.switchless = append(v.switchless, chain.Span{First: v.tip.Height + 1, Last: head.Height - 1})
		}
		anchor := head.Anchor()
		if (v.deep || head.Switch != nil || head.Height == v.Through) && head.Epoch.Signers == v.tip.Signers.Hash() && anchor.Verify(v.ChainID, v.tip.Signers) != nil {
			v.fault("block %d has no valid certificate", head.Height)
		}
		for _, link := range v.linked[head.Height] {
			if link.hash != anchor.Hash {
				_ = v.note(damaged(link.batch))
			}
		}
		for _, s := range *v.snapshots.Load() {
			if saved := s.Anchor(); s.Height == head.Height && head.Epoch.Signers == v.tip.Signers.Hash() && saved.Verify(v.ChainID, v.tip.Signers) != nil {
				_ = v.note(damaged(s.folder() + "/manifest"))
			}
		}
		v.tip = v.tip.After(*head)
	}
}
