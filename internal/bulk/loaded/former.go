package loaded

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// This file reads what releases before 0.8 recorded, in a table or a backup, and turns it into Loads. A table's old rows
// have one origin, which has read the table itself and every input in those records. An old mark's Reading and its
// range of keys hold unless a note says that rows of its job may have got other keys. The table's first job converts
// its records. Until then a copy or a backup reads them where they are.

const (
	kindFormerMarks     = 'd' // + a digest
	kindFormerJob       = 'j' // + a job
	kindFormerSpan      = 's' // + its id
	kindFormerConverted = 'v' // the marks include those of the heads
	kindFormerDeclared  = 'w' // + a job under mark_loaded
	kindFormerRepeat    = 'r' // + a job that has loaded an input again
	kindFormerEmptied   = 'z' // + a timestamp
	// A note is followed by the version of the last load that it covers, and its writer's snapshot.
	noteMoved, noteCopied, noteRecopied = 'n', 'q', 'y'

	// Releases before 0.6 packed each job's digests into a few parts, and the catalog mapped its listing to it once it was published.
	kindFormerHead = 'h' // + the last URL + 0 + version
	kindFormerPart = 'p' // + version + number
	// copyListing begins the listing of a copy.
	copyListing = "copy-"

	// formerMaxRepeaters is the length at which a list of them stopped growing.
	formerMaxRepeaters = 8
	// ownKeys is the Reading under which a table's rows have the keys that the table itself gave them.
	ownKeys = 1
)

// Entry is a mark as the backups of those releases have it.
type Entry struct {
	Digest          Digest
	Job             uint64
	Reading, Filter uint64 `cbor:",omitempty"`
	// Lost is Partial. OfRows is set under a digest that names no file, if it stands for a file with rows or for a whole table.
	Lost          bool `cbor:",omitempty"`
	OfRows, Moved bool `cbor:",omitempty"`
	Absent        bool `cbor:",omitempty"`
	// Span, unless 0, is the id of one that has the keys of all the rows. The first entry with that id has it as Keys.
	Span uint64    `cbor:",omitempty"`
	Keys *txn.Span `cbor:",omitempty"`
}

// Converter gathers a table's entries into Loads.
type Converter struct {
	table *schema.Table
	visit func(job uint64, load Load) error
	spans map[uint64]*txn.Span
	open  map[formerKey][]File
	// waiting counts the files in open.
	waiting int
	any     bool
	// anyNamed is set once Add has had a digest that names a file.
	anyNamed bool
}

type formerKey struct {
	job     uint64
	holding Holding
}

// NewConverter is for the backup of a table.
func NewConverter(t *schema.Table, visit func(Load) error) *Converter {
	return newConverter(t, func(_ uint64, load Load) error { return visit(load) })
}

func newConverter(t *schema.Table, visit func(job uint64, load Load) error) *Converter {
	return &Converter{table: t, visit: visit, spans: map[uint64]*txn.Span{}, open: map[formerKey][]File{}}
}

func (c *Converter) oldRows() schema.OriginRange {
	return schema.OriginRange{First: c.table.OldOrigin(), Last: c.table.OldOrigin()}
}

// Add takes the next entry.
func (c *Converter) Add(e Entry) error {
	if e.Span != 0 {
		c.spans[e.Span] = cmp.Or(e.Keys, c.spans[e.Span])
		e.Keys = c.spans[e.Span]
	}
	if !notedAllMoves(c.table) {
		e.Reading, e.Keys = 0, nil
	}
	if namesAFile(e.Digest) && !c.anyNamed { // a backup has no file's name
		c.anyNamed = true
		if err := c.add(0, Entry{Digest: byFormerPrefix(""), Job: e.Job}, true); err != nil {
			return err
		}
	}
	return c.add(0, e, true)
}

// notedAllMoves is false if a release before 0.7.0 may have given other keys to rows of the table, or of one that it has copied.
// That did not always leave a note.
func notedAllMoves(t *schema.Table) bool {
	isOlder := func(s schema.Source) bool { return !schema.IsDrawn(s.TableIdentity()) }
	return schema.IsDrawn(t.Identity()) && !slices.ContainsFunc(t.Lineage.Sources, isOlder)
}

// add takes an entry that counts for as long as a job does.
func (c *Converter) add(job uint64, e Entry, hasRows bool) error {
	h := Holding{Since: Moment{Job: e.Job}, Filter: e.Filter, Partial: e.Lost}
	if hasRows {
		h.Origins = c.oldRows()
	}
	if !e.Moved {
		h.Reading = e.Reading
	}
	if e.Keys != nil {
		h.Lo, h.Hi = string(e.Keys.Lo), string(e.Keys.Hi)
	}
	file := File{Aliases: []Digest{e.Digest}}
	if e.OfRows || namesAFile(e.Digest) { // the others may be of files without rows, which are often alike
		file = File{Same: file.Aliases}
	}
	key := formerKey{job, h}
	c.open[key], c.waiting, c.any = append(c.open[key], file), c.waiting+1, true
	if c.waiting < 16*digestsAtOnce {
		return nil
	}
	return c.flush()
}

func (c *Converter) flush() error {
	for key, files := range c.open {
		for some := range slices.Chunk(files, filesInALoad) {
			if err := c.visit(key.job, Load{Holding: key.holding, Files: some, Former: true}); err != nil {
				return err
			}
		}
	}
	clear(c.open)
	c.waiting = 0
	return nil
}

// Finish takes the Summary that came with the entries, and returns that of the Loads.
func (c *Converter) Finish(former Summary) (Summary, error) {
	if err := c.flush(); err != nil {
		return Summary{}, err
	}
	itself := Load{Holding: Holding{Origins: c.oldRows(), Reading: ownKeys}, Files: []File{{Same: []Digest{byTable(c.table)}}}}
	// A restored table has the same origin, but other keys if either was renumbered, as a restore does where there is no primary key.
	if _, keyless := c.table.RowIDColumn(); keyless || former.Renumbered {
		itself.Holding.Reading = ownKeys + uint64(c.table.FirstID())
	}
	return Summary{Gap: former.Gap, Former: c.any, Converted: former.Converted}, c.visit(0, itself)
}

// formerMark says that a job has read an input.
type formerMark struct {
	job, reading, filter, span uint64
	// loader is the job that read the input, if its rows came by a copy or the mark stands for several jobs.
	loader                              uint64
	lost, folded, ofRows, absent, moved bool
}

// UnmarshalBinary reads varints, of which the zeros at the end were left out.
func (m *formerMark) UnmarshalBinary(encoded []byte) error {
	var flags uint64
	for _, field := range []*uint64{&m.job, &m.loader, &m.reading, &m.filter, &flags, &m.span} {
		value, length := binary.Uvarint(encoded)
		*field, encoded = value, encoded[max(length, 0):]
	}
	if len(encoded) > 0 {
		return fault.New(fault.Corrupt, "the mark of a loaded file is malformed")
	}
	for bit, flag := range []*bool{&m.lost, &m.folded, &m.ofRows, &m.absent, &m.moved} {
		*flag = flags>>bit&1 != 0
	}
	return nil
}

// formerJob is a job's record.
type formerJob struct {
	Version   mvcc.Timestamp
	Published bool
	// UndoneBy is the last job that set out to take this one back. Repeaters are copies that relied on its marks.
	UndoneBy  uint64
	Repeaters []uint64
	// Keys, if known, spans the primary keys of its rows. Generated is set if AUTO_INCREMENT made some.
	Keys              *txn.Span
	NoRows, Generated bool
	// From is the source of a copy, and ChangedKeys is set if that may have had other keys.
	From        schema.TableID
	ChangedKeys bool
	Gap
	LossSeen int64
	// Source, if known, is how a copy found that.
	Source *formerSource
	// sawSource stays set when that is dropped. Only 0.7.0 recorded it.
	sawSource bool
	// These are of no use any more.
	StageReading, DeclaredEmpty any
}

// formerSource has the span of a source's primary keys. The rest is of no use any more.
type formerSource struct {
	Keys                                                               txn.Span
	Table, FirstID, Snapshot, Columns, Watchers, Edits, Moves, Queries any
}

// formerHead is the record of a job before 0.6.
type formerHead struct {
	Job         uint64
	Version     mvcc.Timestamp
	Listing     string
	First, Last []byte
	Parts       int
	FirstPart   int
	Origins     []any
	Rows        *txn.Span
	// Displaced is the job that had last published the same listing.
	Displaced uint64
}

// formerLedger is a table's old records, but for their marks.
type formerLedger struct {
	*reader
	catalog *catalog.Catalog
	records map[uint64]formerJob
	spans   map[uint64]*txn.Span
	// heads has those of published jobs, unless a release has turned them into marks.
	heads   []formerHead
	summary Summary
	// strayedUntil is the version below which loads may have got other keys.
	strayedUntil mvcc.Timestamp
}

func (l Ledger) readFormer(ctx context.Context, r *reader) (f formerLedger, err error) {
	f = formerLedger{reader: r, catalog: l.Catalog, records: map[uint64]formerJob{}, spans: map[uint64]*txn.Span{}}
	for _, read := range []func(context.Context) error{
		f.readRecords, f.readNotes, func(ctx context.Context) error { return f.readHeads(ctx, l) },
	} {
		if err := read(ctx); err != nil {
			return f, err
		}
	}
	if r.table.LastImport == 0 {
		f.summary.UnknownUntil = max(r.table.RestoredAt, r.lossAt())
	} else if last := f.records[r.table.LastImport]; last.LossSeen != r.lossAt() {
		f.summary.Gap = last.join(Gap{UnknownUntil: r.lossAt()})
	} else {
		f.summary.Gap = last.Gap
	}
	err = scan(ctx, r, r.rangeOf(kindFormerDeclared, nil), func(_ []byte, job uint64) error {
		f.summary.Converted = f.summary.Converted && !f.stands(job)
		return nil
	})
	return f, err
}

func (f *formerLedger) readRecords(ctx context.Context) error {
	err := scan(ctx, f.reader, f.rangeOf(kindFormerJob, nil), func(job []byte, record formerJob) error {
		record.Source, record.sawSource = nil, record.Source != nil
		f.records[binary.BigEndian.Uint64(job)] = record
		return nil
	})
	if err != nil {
		return err
	}
	for _, recent := range f.table.RecentImports() {
		record := f.records[recent.Job]
		record.Published, record.NoRows, record.Generated = true, recent.Keys.NoRows, recent.Keys.Generated
		if len(recent.Keys.Lo) > 0 {
			record.Keys = &txn.Span{Lo: recent.Keys.Lo, Hi: recent.Keys.Hi}
		}
		f.records[recent.Job] = record
	}
	return scan(ctx, f.reader, f.rangeOf(kindFormerSpan, nil), func(id []byte, span *txn.Span) error {
		f.spans[binary.BigEndian.Uint64(id)] = span
		return nil
	})
}

func (f *formerLedger) readNotes(ctx context.Context) error {
	for _, kind := range []byte{noteMoved, noteCopied, noteRecopied} {
		notes := f.rangeOf(kind, nil)
		notes.Reverse = true
		key, err := f.firstKey(ctx, notes)
		if err != nil {
			return err
		} else if key == nil {
			continue
		}
		f.strayedUntil = max(f.strayedUntil, 1+mvcc.Timestamp(binary.BigEndian.Uint64(key[codec.PrefixLen+1:])))
	}
	f.summary.Renumbered = f.strayedUntil != 0
	return nil
}

func (f *formerLedger) readHeads(ctx context.Context, l Ledger) (err error) {
	_, f.summary.Converted, err = f.tx.Get(ctx, f.key(kindFormerConverted, nil))
	if err != nil || f.summary.Converted || f.table.LastImport != 0 || f.table.LastLoad == 0 {
		return err
	}
	var heads []formerHead
	err = scan(ctx, f.reader, f.rangeOf(kindFormerHead, nil), func(_ []byte, head formerHead) error {
		head.First, head.Last, head.Origins = nil, nil, nil // they may be long
		heads = append(heads, head)
		return nil
	})
	if err != nil {
		return err
	}
	listings, err := l.Catalog.ListingsAt(ctx, f.tx.Snapshot(f.table).At, f.id)
	f.heads = publishedOf(heads, listings)
	f.summary.Converted = len(f.heads) > 0
	for _, head := range f.heads {
		f.records[head.Job] = formerJob{Version: head.Version, Published: true, Keys: head.Rows}
	}
	return err
}

// publishedOf takes the last job that published each listing. It adds a head with no parts for each job before 0.4.
func publishedOf(heads []formerHead, listings map[string]uint64) []formerHead {
	publishers, recorded := map[uint64]string{}, map[uint64]bool{}
	for listing, job := range listings {
		publishers[job] = listing
	}
	for _, head := range heads {
		recorded[head.Job] = true
		if head.Displaced != 0 {
			publishers[head.Displaced] = head.Listing
		}
		if head.Job < listings[head.Listing] && head.Rows != nil { // 0.4 named no displaced job. If this one failed, its keys are empty.
			publishers[head.Job] = head.Listing
		}
	}
	heads = slices.DeleteFunc(heads, func(head formerHead) bool { _, published := publishers[head.Job]; return !published })
	for job, listing := range publishers {
		if !recorded[job] && !strings.HasPrefix(listing, copyListing) {
			heads = append(heads, formerHead{Job: job, Listing: listing})
		}
	}
	return heads
}

// convertedSummary is what eachLoad would return, or errs towards Former.
func (f formerLedger) convertedSummary() Summary {
	return Summary{Gap: f.summary.Gap, Former: len(f.records) > 0, Converted: f.summary.Converted}
}

func (f formerLedger) isUndone(job uint64) bool { return f.records[f.records[job].UndoneBy].Published }

func (f formerLedger) stands(job uint64) bool {
	return (f.records[job].Published || f.tx.View().Losses.LostJob(f.id, job)) && !f.isUndone(job)
}

func (f formerLedger) undos() (undos []undo) {
	for job, record := range f.records {
		if f.isUndone(job) {
			undos = append(undos, undo{Job: job, By: record.UndoneBy, Version: record.Version, ByVersion: f.records[record.UndoneBy].Version})
		}
	}
	return undos
}

// eachLoad visits each with the job whose undo would free it, or 0.
func (f formerLedger) eachLoad(ctx context.Context, visit func(job uint64, load Load) error) (Summary, error) {
	c, undos := newConverter(f.table, visit), f.undos()
	readers := map[formerMark]bool{} // of files
	take := func(digest []byte, marks []formerMark) error {
		for _, m := range marks {
			if namesAFile(Digest(digest)) {
				readers[formerMark{job: m.job, loader: m.loader, folded: m.folded}] = true
			}
			if err := f.convert(c, Digest(digest), m, marks, undos); err != nil {
				return err
			}
		}
		return nil
	}
	for _, head := range f.heads {
		if err := f.eachDigestOf(ctx, head, take); err != nil {
			return Summary{}, err
		}
	}
	for job, record := range f.records {
		if record.Published && record.Version == 0 && f.summary.Converted { // it is from before 0.4
			if err := c.add(job, Entry{Digest: byListingOf(job), Job: job}, false); err != nil {
				return Summary{}, err
			}
		}
	}
	if err := scan(ctx, f.reader, f.spreadRangeOf(kindFormerMarks, nil), take); err != nil {
		return Summary{}, err
	}
	if err := f.eachPrefixOf(ctx, slices.Collect(maps.Keys(readers)), take); err != nil {
		return Summary{}, err
	}
	return c.Finish(f.summary)
}

func (f formerLedger) eachDigestOf(ctx context.Context, head formerHead, take func([]byte, []formerMark) error) error {
	m := formerMark{job: head.Job}
	if strings.HasPrefix(head.Listing, copyListing) {
		m.loader = head.Job
	}
	if head.Parts == 0 {
		digest := byListing(head.Listing)
		return take(digest[:], []formerMark{m})
	}
	for part := head.FirstPart; part < head.FirstPart+head.Parts; part++ {
		key := f.prefixed(int(head.Job)+part, kindFormerPart, binary.BigEndian.AppendUint32(bigEndian(uint64(head.Version)), uint32(part)))
		digests, _, err := f.tx.Get(ctx, key)
		if err != nil {
			return err
		}
		for digest := range slices.Chunk(digests, len(Digest{})) {
			if err := take(digest, []formerMark{m}); err != nil {
				return err
			}
		}
	}
	return nil
}

// convert takes one of the marks under a digest.
func (f formerLedger) convert(c *Converter, digest Digest, m formerMark, all []formerMark, undos []undo) error {
	record, job := f.records[m.job], m.job
	isShared := m.folded || m.loader != 0 && (len(record.Repeaters) == formerMaxRepeaters || slices.ContainsFunc(record.Repeaters, f.stands))
	if f.isUndone(m.job) && isShared { // later jobs relied on it
		job = 0
	} else if !f.stands(m.job) {
		return nil
	}
	e := Entry{Digest: digest, Job: cmp.Or(m.loader, m.job), Filter: m.filter, OfRows: m.ofRows, Moved: m.moved, Lost: f.isPartial(m, all, undos)}
	// A copy by 0.7.0 has compared its source with what the earlier copies saw.
	isRecentCopy := func(m formerMark) bool { return m.loader == 0 && f.records[m.job].sawSource && f.stands(m.job) }
	if record.Version >= f.strayedUntil && (notedAllMoves(f.table) || m.loader == 0 && slices.ContainsFunc(all, isRecentCopy)) {
		if !record.Generated && (m.loader == 0 || !record.ChangedKeys) {
			e.Reading = m.reading
		}
		if e.Reading != 0 && m.loader == 0 && record.From != 0 && !record.ChangedKeys { // the digest is that of its source
			e.Reading = ownKeys
		}
		if e.Keys = f.spans[m.span]; m.span == 0 && (m.loader == 0 || m.loader != m.job && !m.folded && len(record.Repeaters) == 0) {
			e.Keys = record.Keys
		}
	}
	return c.add(job, e, m.loader != 0 || !record.NoRows)
}

// isPartial is also true if a job may have relied on the rows of another, which has been undone since.
func (f formerLedger) isPartial(m formerMark, all []formerMark, undos []undo) bool {
	record := f.records[m.job]
	replaced := func(s schema.Source) bool { return s.Replaced && s.ID == record.From }
	// A copy took the marks of all its source's files, and could not always tell those whose rows had been deleted.
	if m.lost || f.isUndone(m.job) || f.tx.View().Losses.LostJob(f.id, m.job) ||
		(m.absent || m.loader != 0) && record.From != 0 && !slices.ContainsFunc(f.table.Lineage.Sources, replaced) {
		return true
	}
	return slices.ContainsFunc(undos, func(u undo) bool {
		sameRows := func(other formerMark) bool { return other.job == u.Job && m.loader != 0 && other.loader == m.loader }
		return u.Version < record.Version && record.Version < u.ByVersion && (record.relied() || slices.ContainsFunc(all, sameRows))
	})
}

// relied reports whether the job is not known to have stored all of its input.
func (r formerJob) relied() bool { return r.Keys == nil && !r.NoRows }

// convert takes in the table's old records. Several jobs may run it at once, and its last write ends the need for it.
func (l Ledger) convert(ctx context.Context) error {
	return l.PersistMoving(ctx, func(quiet Ledger, step func()) error {
		return quiet.within(ctx, l.Txns.Begin, func(r *reader) error {
			if err := r.readState(ctx); err != nil || !r.state.unconverted {
				return err
			}
			f, err := l.readFormer(ctx, r)
			if err != nil {
				return err
			}
			for jobs := range slices.Chunk(slices.Collect(maps.Keys(f.records)), digestsAtOnce) {
				if err := quiet.update(ctx, func(r *reader) error { return f.putJobs(r, jobs) }); err != nil {
					return err
				}
				step()
			}
			var summary Summary
			w := writer{Ledger: quiet}
			err = w.write(ctx, func(add func(stamp, Load) error) (err error) {
				summary, err = f.eachLoad(ctx, func(job uint64, load Load) error {
					step()
					return add(stamp{Job: job}, load)
				})
				return err
			})
			if err != nil {
				return err
			}
			return quiet.update(ctx, func(r *reader) error { return r.putEvent(event{Summary: summary}) })
		})
	})
}

// putJobs lets those that were published count in the ledger, so that they can still be undone.
func (f formerLedger) putJobs(r *reader, jobs []uint64) error {
	for _, job := range jobs {
		record := f.records[job]
		if !record.Published {
			continue
		}
		err := r.put(r.jobKey(kindPublished, job), true)
		if err == nil && record.relied() {
			err = r.put(r.jobKey(kindAttempt, job), attempt{ReliedAt: record.Version})
		}
		if err == nil && f.isUndone(job) {
			u := undo{Job: job, By: record.UndoneBy, Version: record.Version, ByVersion: f.records[record.UndoneBy].Version}
			err = r.putEvent(event{Job: u.By, Undo: u})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// NoteMoved is for a transaction that may give loaded rows other keys while an upgrade is unfinished, when no row can
// remember its first. Its reads must not be locking ones.
func NoteMoved(ctx context.Context, tx *txn.Txn, id schema.TableID) error {
	r, err := newReader(tx, id)
	if err != nil {
		return err
	}
	lastLoad := bigEndian(uint64(r.table.LastLoad))
	if noted, err := r.firstKey(ctx, r.rangeOf(noteMoved, lastLoad)); noted != nil || err != nil {
		return err
	}
	// The key is the transaction's own, so that two which both miss the note don't conflict.
	return tx.Put(r.key(noteMoved, append(lastLoad, bigEndian(uint64(tx.ReadAt()))...)), []byte{})
}
