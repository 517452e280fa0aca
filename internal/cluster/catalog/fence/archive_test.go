package fence

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

func (w *world) putLabels(table schema.TableID, jobs ...Job) {
	w.must(func(tx *kv.Tx) error {
		for _, job := range jobs {
			job.State = Succeeded
			tx.Put(labelsOf(table)+job.Label, job)
		}
		return nil
	})
}

func (w *world) archiveSurplus(keep, room int) {
	for rest := SurplusMarks(get(w, Marks), keep, room); len(rest) > 0; {
		_, err := kv.Update(context.Background(), w.store, func(tx *kv.Tx) error {
			rest = ArchiveMarks(tx, rest) // the world would repeat it, and a repeat goes on with the next ones
			return nil
		})
		require.NoError(w, err)
	}
}

// moveLabels does what a node does, with a map for the ledger.
func (w *world) moveLabels(ledger map[string]uint64) {
	for from, more := "", true; more; more = from != "" {
		part := get(w, func(tx *kv.Tx) ArchivePart { return FinalLabels(tx, w.id, from) })
		maps.Copy(ledger, part.Labels)
		w.must(func(tx *kv.Tx) error {
			released, err := ReleaseLabels(tx, part, math.MaxUint64)
			require.True(w, released)
			return err
		})
		from = part.Next
	}
}

func (w *world) attachable(table schema.TableID) []string {
	return get(w, func(tx *kv.Tx) (labels []string) {
		for job := range LabelledJobs(tx, table, 0) {
			labels = append(labels, job.Label)
		}
		return labels
	})
}

func TestAYearOfLabelsLeavesTheCatalogAsLargeAsAWeek(t *testing.T) {
	const aDay, keep = 10, 30
	w, ledger := newWorld(t), map[string]uint64{}
	for day := range 365 {
		jobs := make([]Job, aDay)
		for i := range jobs {
			id := day*aDay + i + 1
			jobs[i] = Job{ID: uint64(id), Label: fmt.Sprint("batch-", id), Finished: time.Unix(int64(id), 0)}
		}
		w.putLabels(w.id, jobs...)
		if day%7 == 0 {
			w.archiveSurplus(keep, math.MaxInt)
			w.moveLabels(ledger)
			held := get(w, func(tx *kv.Tx) map[string]uint64 { return maps.Collect(Labels(tx, w.id, 0)) })
			require.Len(t, held, min(keep, (day+1)*aDay))
			require.Len(t, ledger, (day+1)*aDay-len(held))
		}
	}
	require.Empty(t, get(w, ArchivedTables))
	require.EqualValues(t, 1, ledger["batch-1"])
}

// A release that kept all labels in the catalog has buckets of this size after a year of 50,000 a day.
func TestAYearsBucketsTakeMoreLabels(t *testing.T) {
	const inABucket, labels = 365 * 50_000 / archiveBuckets, 64
	w, full := newWorld(t), bucket{}
	for i := range inABucket {
		full[fmt.Sprintf("%036d", i)] = uint64(i + 1)
	}
	for i := range labels {
		label := fmt.Sprint("new-", i)
		w.putLabels(w.id, Job{ID: uint64(inABucket + i + 1), Label: label})
		w.must(func(tx *kv.Tx) error { tx.Put(bucketKey(labelsOf(w.id), label), full); return nil })
	}
	w.archiveSurplus(0, math.MaxInt)
	require.Empty(t, get(w, Marks))
	_, _, err := w.trySubmit(Job{Kind: Import, Label: "new-7"})
	require.ErrorContains(t, err, "too old to attach")
}

func TestTheLabelsOfAllTablesShareABoundAndTheLargestGivesWay(t *testing.T) {
	w := newWorld(t)
	for table, labels := range map[schema.TableID]int{101: 20, 102: 2} {
		for i := range labels {
			w.putLabels(table, Job{ID: 1, Label: fmt.Sprintf("%02d", i), Finished: time.Unix(int64(100+i), 0)})
		}
	}
	w.archiveSurplus(100, 5*get(w, Marks)[0].size)
	require.Equal(t, []string{"17", "18", "19"}, w.attachable(101))
	require.Equal(t, []string{"00", "01"}, w.attachable(102))
}

func TestRestoredLabelsAreArchivedInTheOrderOfTheirJobs(t *testing.T) {
	w := newWorld(t)
	for i, label := range []string{"a-newest", "b", "c-oldest"} { // as a backup lists them
		w.putLabels(w.id, Job{ID: uint64(i + 1), Label: label, Finished: time.Unix(int64(100-i), 0)})
	}
	w.archiveSurplus(1, math.MaxInt)
	require.Equal(t, []string{"a-newest"}, w.attachable(w.id))
}

func TestALabelStaysInTheCatalogWhileAnUndoOrATickMayNeedIt(t *testing.T) {
	w := newWorld(t)
	job := w.forgotten("night")
	w.archiveSurplus(0, math.MaxInt)
	final := func(tx *kv.Tx) ArchivePart { return FinalLabels(tx, w.id, "") }
	require.Empty(t, get(w, final).Labels)
	w.must(func(tx *kv.Tx) error { tx.DeletePrefix(loadPrefix); return nil })
	part := get(w, final)
	require.Equal(t, map[string]uint64{"night": job}, part.Labels)

	release := func(lastJob uint64) (released bool, err error) {
		err = get(w, func(tx *kv.Tx) (err error) {
			released, err = ReleaseLabels(tx, part, lastJob)
			return err
		})
		return released, err
	}
	w.must(func(tx *kv.Tx) error {
		tx.Put(activeKey(job+1), Job{ID: job + 1, Kind: Tick, Table: w.id, State: Running})
		return nil
	})
	released, err := release(job + 1)
	require.NoError(t, err)
	require.False(t, released, "the tick may have asked the ledger too early")

	w.must(func(tx *kv.Tx) error { tx.Put(rewritingKey(w.id), Rewriting{}); return nil })
	_, err = release(job)
	w.refused(err, fault.Conflict)
	w.must(func(tx *kv.Tx) error { tx.Delete(rewritingKey(w.id)); return nil })
	require.Equal(t, []schema.TableID{w.id}, get(w, ArchivedTables))
	released, err = release(job)
	require.NoError(t, err)
	require.True(t, released)
	require.Empty(t, get(w, ArchivedTables))
}

func TestAnEndedJobKeepsLittleOfALongListOfURLs(t *testing.T) {
	w := newWorld(t)
	job, _, err := w.trySubmit(Job{Kind: Import, Label: "l", Source: strings.Repeat("s3://bucket/a.csv, ", 3000)})
	require.NoError(t, err)
	w.claim(job.Hold())
	require.NoError(t, w.publish(job.Hold(), Publication{}))
	w.settle(job.Hold())
	for _, prefix := range []string{labelPrefix, historyPrefix} {
		source := get(w, func(tx *kv.Tx) []Job { return kv.List[Job](tx, prefix) })[0].Source
		require.LessOrEqual(t, len(source), maxSource+10)
		require.True(t, strings.HasSuffix(source, "a.csv, …"))
	}
}

// largestReply notes the most entries that one read has returned.
type largestReply struct {
	kv.Store
	entries int
}

func (l *largestReply) Read(ctx context.Context, q kv.Query) (kv.Result, error) {
	result, err := l.Store.Read(ctx, q)
	l.entries = max(l.entries, len(result.Entries))
	return result, err
}

func TestLabelsAreReadAPageAtATime(t *testing.T) {
	const labels = 3000
	w, jobs := newWorld(t), make([]Job, labels)
	for i := range jobs {
		jobs[i] = Job{ID: uint64(i + 1), Label: fmt.Sprint(i)}
	}
	w.putLabels(w.id, jobs...)
	store := &largestReply{Store: w.store}
	require.NoError(t, kv.ReadAt(t.Context(), store, 0, func(tx *kv.Tx) {
		require.Len(t, slices.Collect(LabelledJobs(tx, w.id, 0)), labels)
		require.Len(t, maps.Collect(Labels(tx, w.id, 0)), labels)
		require.Len(t, Marks(tx), labels)
	}))
	require.Less(t, store.entries, labels/2)
}
