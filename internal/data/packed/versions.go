package packed

import (
	"cmp"
	"slices"

	"bulkhead/internal/data/mvcc"
)

// Loads may come faster than they settle, and a reader of the past must still tell them apart. So a merge of such loads
// makes Versioned runs, whose pages have the version of each entry.

// Made is the same for the runs of one load or one merge, and for no others of their index.
func (r *Run) Made() mvcc.Timestamp { return cmp.Or(r.stamp, r.writtenAt()) }

// Version is that of all its entries or, if it is Versioned, of the newest. A snapshot that sees it sees them all.
func (r *Run) Version() mvcc.Timestamp {
	if r.Versioned {
		return r.Merged.Newest
	}
	return r.Made()
}

// Oldest is no later than the version of any of its entries.
func (r *Run) Oldest() mvcc.Timestamp {
	if r.Versioned {
		return r.Merged.Oldest
	}
	return r.Made()
}

// SeenBy lets it leave out packed entries that a snapshot does not see. A snapshot then sees all or none of the entries
// that it meets on a page, which a Merger and a Counter rely on. It must come before Within.
func (it *Iter) SeenBy(snapshot mvcc.Snapshot) { it.snapshot = &snapshot }

// EveryCopy has it also visit the second copy of an entry, which a rewrite stores before it removes the first.
func (it *Iter) EveryCopy() { it.everyCopy = true }

// HasOlder reports, going forwards, whether another entry of the same key follows.
func (it *Iter) HasOlder() bool {
	return len(it.sources) > 1 && string(it.sources[0].key) == string(it.sources[1].key)
}

// version is that of the entry that it is at.
func (p *place) version() mvcc.Timestamp { return p.versionOf(p.at) }

// versionOf is that of the page's entry i.
func (p *place) versionOf(i int) mvcc.Timestamp {
	if len(p.versions) == 0 {
		return p.runVersion
	}
	return mvcc.Timestamp(p.versions[p.kept[i]])
}

// readVersions comes while kept has every position of the page.
func (p *place) readVersions(run *Run, encoded []byte) (err error) {
	p.runVersion, p.versions = run.Version(), p.versions[:0]
	if !run.Versioned {
		return nil
	}
	p.versions, err = p.unpacker.Versions(p.versions, encoded)
	if err == nil && len(p.versions) != len(p.kept) {
		return damaged("the page under %.64x lacks its versions", p.bound)
	}
	return err
}

// leaveOutUnseen takes the entries out of kept that the reader's snapshot does not see.
func (p *place) leaveOutUnseen(run *Run) {
	snapshot := p.reader.snapshot
	if !run.Versioned || snapshot == nil || snapshot.Sees(run.Version()) {
		return
	}
	p.kept = slices.DeleteFunc(p.kept, func(position uint32) bool {
		return !snapshot.Sees(mvcc.Timestamp(p.versions[position]))
	})
}
