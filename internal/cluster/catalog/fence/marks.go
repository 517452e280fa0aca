package fence

import (
	"hash/crc32"
	"iter"
	"maps"
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// A mark is a label or a listing that a job has published into a table. It lasts as long as the table.
// The newest have a key each. Older ones are archived, which keeps only the name and the job's ID, and archived
// labels then move to their table's ledger: see archive.go.

// archiveBuckets bounds the keys that a table's archived labels take, and those of its listings. Stored keys depend on it.
const archiveBuckets = 4096

// bucket has jobs by the names of their marks.
type bucket = map[string]uint64

// tableLabels is labelsOf for a table that may have been rewritten. Its labels stay under its first id.
func tableLabels(tx *kv.Tx, id schema.TableID) string {
	if table, found := tables.Get(tx, id); found {
		id = table.FirstID()
	}
	return labelsOf(id)
}

// bucketKey takes what labelsOf or listingsOf gives.
func bucketKey(marks, name string) string {
	return archivePrefix + marks + kv.Number(crc32.ChecksumIEEE([]byte(name))%archiveBuckets)
}

func archived(tx *kv.Tx, marks, name string) (job uint64) {
	var jobs bucket
	tx.Get(bucketKey(marks, name), &jobs)
	return jobs[name]
}

// loadedUnderLabel gives only the ID of a job whose label is archived.
func loadedUnderLabel(tx *kv.Tx, job Job, table *schema.Table) (earlier Job, found bool) {
	if !job.labelled() {
		return Job{}, false
	}
	labels := labelsOf(table.FirstID())
	if tx.Get(labels+job.Label, &earlier) && earlier.State == Succeeded {
		return earlier, true
	}
	id := archived(tx, labels, job.Label)
	return Job{ID: id}, id != 0
}

// Labels yields those that the catalog has of a table, each with the job that has loaded it. It leaves out most that
// were loaded up to a revision.
func Labels(tx *kv.Tx, table schema.TableID, since int64) iter.Seq2[string, uint64] {
	return allMarks(tx, tableLabels(tx, table), since)
}

// Listings returns the last job that published each listing into a table. Only releases before 0.6 recorded them.
func Listings(tx *kv.Tx, table schema.TableID) map[string]uint64 {
	return maps.Collect(allMarks(tx, listingsOf(table), 0))
}

// allMarks yields the archived ones first.
func allMarks(tx *kv.Tx, marks string, since int64) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for entry := range tx.Walk(archivePrefix+marks, since) {
			var jobs bucket
			tx.Decode(entry, &jobs)
			for name, job := range jobs {
				if !yield(name, job) {
					return
				}
			}
		}
		for entry := range tx.Walk(marks, since) {
			if job := jobOf(tx, entry).ID; job != 0 && !yield(strings.TrimPrefix(entry.Key, marks), job) {
				return
			}
		}
	}
}

// jobOf returns the job that has published a mark, or the zero Job. A listing has only its ID.
func jobOf(tx *kv.Tx, mark kv.Entry) (job Job) {
	if strings.HasPrefix(mark.Key, listingPrefix) {
		tx.Decode(mark, &job.ID)
	} else if tx.Decode(mark, &job); job.State != Succeeded {
		return Job{}
	}
	return job
}

func dropMarks(tx *kv.Tx, table schema.TableID) {
	for _, marks := range []string{labelsOf(table), listingsOf(table)} {
		tx.DeletePrefix(marks)
		tx.DeletePrefix(archivePrefix + marks)
	}
}

// splitMark undoes labelsOf or listingsOf, plus a name.
func splitMark(key string) (marks, name string) {
	name = strings.SplitN(key, "/", 3)[2]
	return strings.TrimSuffix(key, name), name
}

// WithBytes begins the part of a Fingerprint that stands for the bytes which a client has sent.
const WithBytes = " with bytes "

// WithoutBytes returns the rest of a Fingerprint.
func WithoutBytes(fingerprint string) string {
	statement, _, _ := strings.Cut(fingerprint, WithBytes)
	return statement
}

// repeats reports whether j may attach to the job that has its label. A statement that comes with no bytes
// only asks for that job, as a client does that has lost its connection.
func (j Job) repeats(earlier Job) bool {
	return j.Fingerprint == earlier.Fingerprint || j.Fingerprint == WithoutBytes(earlier.Fingerprint) ||
		j.FormerFingerprint != "" && j.FormerFingerprint == earlier.Fingerprint
}
