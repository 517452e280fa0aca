package fence

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// Labels must last as long as their table, and the catalog must not grow with them. So the elected meta archives all but
// the newest. Once a label's job can no longer be undone, a node enters it into the table's ledger, and releases it here.
// Every import asks both the catalog and the ledger for its label.

// TooOldToAttach refuses a label that has been archived.
func TooOldToAttach(job uint64, label string) error {
	return fault.New(fault.BadInput, "job %d has already loaded label '%s', and is too old to attach to", job, label)
}

// IsLabel reports whether a key is that of a label which is not archived.
func IsLabel(key string) bool { return strings.HasPrefix(key, labelPrefix) }

// Mark is what the sweep knows of one that is not archived.
type Mark struct {
	key           string
	job           uint64
	revision, end int64
	size          int
}

// Marks lists them, newest first. A restore writes labels in any order, so it goes by when their jobs ended.
func Marks(tx *kv.Tx) (marks []Mark) {
	for _, prefix := range []string{labelPrefix, listingPrefix} {
		for entry := range tx.Walk(prefix, 0) {
			job := jobOf(tx, entry)
			marks = append(marks, Mark{entry.Key, job.ID, entry.Revision, job.Finished.UnixMicro(), len(entry.Key) + len(entry.Value)})
		}
	}
	slices.SortFunc(marks, func(a, b Mark) int { return cmp.Or(cmp.Compare(b.end, a.end), cmp.Compare(b.revision, a.revision)) })
	return marks
}

// SurplusMarks returns those of Marks to archive, so that a table keeps at most a number of labels and of listings, and all
// together some bytes. The tables whose marks take most give way first. Those of one bucket come together.
func SurplusMarks(marks []Mark, keep, room int) (surplus []Mark) {
	type share struct{ count, bytes int }
	type candidate struct {
		Mark
		// upTo is the bytes of its table's marks that are at least as new.
		upTo int
	}
	var candidates []candidate
	shares := map[string]share{}
	for _, mark := range marks {
		table, _ := splitMark(mark.key)
		s := share{shares[table].count + 1, shares[table].bytes + mark.size}
		if shares[table] = s; s.count > keep {
			surplus = append(surplus, mark)
		} else {
			candidates = append(candidates, candidate{mark, s.bytes})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.upTo, b.upTo) })
	for _, c := range candidates {
		if room -= c.size; room < 0 {
			surplus = append(surplus, c.Mark)
		}
	}
	buckets := make(map[string]string, len(surplus))
	for _, mark := range surplus {
		buckets[mark.key] = bucketKey(splitMark(mark.key))
	}
	slices.SortFunc(surplus, func(a, b Mark) int { return strings.Compare(buckets[a.key], buckets[b.key]) })
	return surplus
}

// ArchiveMarks archives as many of the first as make a small write, and returns the others.
func ArchiveMarks(tx *kv.Tx, marks []Mark) (rest []Mark) {
	const most = 128
	for i, mark := range marks {
		if i == most || tx.Size() > kv.MaxWrite/8 {
			return marks[i:]
		}
		archiveMark(tx, mark)
	}
	return nil
}

// archiveMark does nothing if the mark has been written or dropped since it was listed.
func archiveMark(tx *kv.Tx, mark Mark) {
	if tx.WrittenAt(mark.key) != mark.revision {
		return
	}
	tx.Delete(mark.key)
	if mark.job == 0 {
		return
	}
	marks, name := splitMark(mark.key)
	if IsLabel(mark.key) {
		tx.Delete(labelIndexKey(mark.job))
	}
	jobs := bucket{}
	tx.Get(bucketKey(marks, name), &jobs)
	jobs[name] = mark.job
	tx.Put(bucketKey(marks, name), jobs)
}

// ArchivedTables lists the first ids of the tables that have archived labels.
func ArchivedTables(tx *kv.Tx) (ids []schema.TableID) {
	const prefix = archivePrefix + labelPrefix
	for entry, more := tx.Seek(prefix, "0"); more; {
		table, _, _ := strings.Cut(strings.TrimPrefix(entry.Key, prefix), "/")
		id, err := kv.ParseNumber(table)
		tx.Fail(err)
		ids = append(ids, schema.TableID(id))
		entry, more = tx.Seek(prefix, table+"/~")
	}
	return ids
}

// firstUndoable is at most the id of each job that can still be undone on a table.
func firstUndoable(tx *kv.Tx, table *schema.Table) uint64 {
	first := uint64(math.MaxUint64)
	for _, id := range append(slices.Clip(table.Lineage.FormerIDs), table.ID) {
		prefix := loadPrefix + kv.Number(id) + "/"
		if entry, found := tx.Seek(prefix, "0"); found {
			job, err := kv.ParseNumber(strings.TrimPrefix(entry.Key, prefix)) // a tick's is below those of the members in its record
			tx.Fail(err)
			first = min(first, job)
		}
	}
	return first
}

// ArchivePart is some of a table's archived labels, with their jobs.
type ArchivePart struct {
	Table  schema.TableID
	Labels map[string]uint64
	// Next, unless empty, is where the next part begins.
	Next string
}

// FinalLabels returns the part that begins at a Next, or else the first. It has only labels that no undo can free.
func FinalLabels(tx *kv.Tx, id schema.TableID, from string) (part ArchivePart) {
	const mostLabels, mostBuckets = 4096, 128
	table, found := tables.Get(tx, id)
	if !found || tx.Get(rewritingKey(id), nil) {
		return part
	}
	undoable := firstUndoable(tx, table)
	part = ArchivePart{Table: id, Labels: map[string]uint64{}}
	buckets, size := 0, 0
	for entry := range tx.WalkFrom(archivePrefix+labelsOf(table.FirstID()), from, 0) {
		if len(part.Labels) >= mostLabels || buckets == mostBuckets || size > kv.MaxWrite/8 {
			part.Next = entry.Key
			break
		}
		var jobs bucket
		tx.Decode(entry, &jobs)
		if maps.DeleteFunc(jobs, func(_ string, job uint64) bool { return job >= undoable }); len(jobs) > 0 {
			maps.Copy(part.Labels, jobs)
			buckets, size = buckets+1, size+len(entry.Value)
		}
	}
	return part
}

// ReleaseLabels deletes labels that were in their table's ledger while lastJob was the last. A tick asks the ledger
// before the catalog, so it does nothing until the earlier ones have ended. It is Conflict if a rewrite may miss them.
func ReleaseLabels(tx *kv.Tx, part ArchivePart, lastJob uint64) (released bool, _ error) {
	table, found := tables.Get(tx, part.Table)
	if !found || tx.Get(rewritingKey(part.Table), nil) {
		return false, fault.New(fault.Conflict, "table %d is being rewritten, or has gone", part.Table)
	}
	for _, entry := range tx.Peek(activePrefix) {
		var job Job
		if tx.Decode(entry, &job); job.Kind == Tick && job.Table == part.Table && job.ID <= lastJob && !job.Ended() {
			return false, nil
		}
	}
	for label, job := range part.Labels {
		var jobs bucket
		key := bucketKey(labelsOf(table.FirstID()), label)
		if tx.Get(key, &jobs); jobs[label] != job {
			continue
		}
		if delete(jobs, label); len(jobs) == 0 {
			tx.Delete(key)
		} else {
			tx.Put(key, jobs)
		}
	}
	return true, nil
}
