package fence

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// A mark is a label or a listing that a job has published into a table. It lasts as long as the table.
// The newest have a key each. Older ones are archived, which keeps only the name and the job's ID.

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

// Labels returns the jobs that have succeeded on a table, by their labels.
func Labels(tx *kv.Tx, table schema.TableID) map[string]uint64 {
	return allMarks(tx, tableLabels(tx, table))
}

// Listings returns the last job that published each listing into a table. Only releases before 0.6 recorded them.
func Listings(tx *kv.Tx, table schema.TableID) map[string]uint64 {
	return allMarks(tx, listingsOf(table))
}

func allMarks(tx *kv.Tx, marks string) map[string]uint64 {
	jobs := map[string]uint64{}
	for _, older := range kv.List[bucket](tx, archivePrefix+marks) {
		maps.Copy(jobs, older)
	}
	for _, entry := range tx.Scan(marks) {
		if job := jobOf(tx, entry); job != 0 {
			jobs[strings.TrimPrefix(entry.Key, marks)] = job
		}
	}
	return jobs
}

// jobOf returns the job that has published a mark, or 0.
func jobOf(tx *kv.Tx, mark kv.Entry) uint64 {
	var job Job
	if strings.HasPrefix(mark.Key, listingPrefix) {
		tx.Decode(mark, &job.ID)
	} else if tx.Decode(mark, &job); job.State != Succeeded {
		return 0
	}
	return job.ID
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

// SurplusMarks lists each table's labels, and its listings, beyond the given number that were written last.
func SurplusMarks(tx *kv.Tx, keep int) (surplus []kv.Entry) {
	entries := slices.Concat(tx.Scan(labelPrefix), tx.Scan(listingPrefix))
	slices.SortFunc(entries, func(a, b kv.Entry) int { return cmp.Compare(b.Revision, a.Revision) })
	newer := map[string]int{}
	for _, entry := range entries {
		marks, _ := splitMark(entry.Key)
		if newer[marks]++; newer[marks] > keep {
			surplus = append(surplus, entry)
		}
	}
	return surplus
}

// ArchiveMark does nothing if the mark has been written or dropped since it was listed.
func ArchiveMark(tx *kv.Tx, mark kv.Entry) {
	if tx.WrittenAt(mark.Key) != mark.Revision {
		return
	}
	tx.Delete(mark.Key)
	job := jobOf(tx, mark)
	if job == 0 {
		return
	}
	marks, name := splitMark(mark.Key)
	jobs := bucket{}
	tx.Get(bucketKey(marks, name), &jobs)
	jobs[name] = job
	tx.Put(bucketKey(marks, name), jobs)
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
