package meta

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/mvcc"
)

const (
	// keptLabels is how many labels and listings a table keeps before they are archived: a year of an import
	// every five minutes. There are many, so they are counted seldom.
	keptLabels      = 110_000
	trimLabelsEvery = time.Hour
	// receiptAge is longer than any call is repeated, unless its process is paused: see receipts.Horizon.
	receiptAge = 5 * time.Minute
	// historyAge is how long etcd keeps old revisions for transitions under way, which otherwise start again.
	historyAge   = time.Minute
	collectEvery = 20 * time.Second
	// leastBaseLife holds even while room is short, since full backups every five minutes would not help.
	leastBaseLife = 10 * time.Minute
	// baseLife lets a daily backup fail once and still be incremental. It is also what one last backup costs the disks.
	baseLife = 50 * time.Hour
)

// housekeeper raises the safe point, and keeps the catalog from growing.
type housekeeper struct {
	*term
	// ticks is the stored clock, and began is its Elapsed time at the start of this term. The first round reads them.
	ticks past.Clock
	began time.Duration
	// pastTrimmedAt is the Elapsed time at which this term last trimmed the log of the past, or 0.
	pastTrimmedAt time.Duration
	// rejectsTrimmedAt and labelsTrimmedAt are the like for imports' bad rows and labels.
	rejectsTrimmedAt, labelsTrimmedAt time.Duration
	// transactionsEndedAt is the like for the pins of transactions.
	transactionsEndedAt time.Duration
	wasFull             bool
}

func (h *housekeeper) elapsed() time.Duration { return h.began + h.clock.now() }

func (h *housekeeper) collectGarbage(state *fence.State) error {
	reach, lag := state.Settings.Reach(), state.Settings.FloorLag()
	interval := min(collectEvery, lag/4)
	if n := len(h.ticks); n > 0 && h.elapsed() < h.ticks[n-1].Elapsed+interval {
		return nil
	}
	if err := h.tick(interval, max(reach, receiptAge)); err != nil {
		return err
	}
	now := h.elapsed()
	ago := func(age time.Duration) int64 { return h.ticks.RevisionAt(now - age) }
	limits := past.Limits{Floor: mvcc.At(ago(lag), 0)}
	limits.Transactions = h.oldestTransaction(state.SafePoints.Floor, limits.Floor, lag)
	givenUp, err := result(h.term, func(tx *kv.Tx) mvcc.Timestamp { return past.LastShortage(tx).Until })
	if err != nil {
		return err
	}
	if h.isCatalogFull() {
		reach, givenUp = lag, limits.Floor
	}
	limits.Tables = max(mvcc.At(ago(reach), 0), min(givenUp, limits.Floor))
	if err := h.giveUpBases(givenUp); err != nil {
		return err
	}
	floor, err := result(h.term, func(tx *kv.Tx) mvcc.Timestamp { return fence.AdvanceSafePoint(tx, limits, state.Map) })
	if err != nil {
		return err
	}
	// Nodes may still go by the Floor before this one.
	compactTo := min(min(floor, state.SafePoints.Floor).Revision(), ago(min(lag, historyAge)))
	return errors.Join(h.compact(compactTo), h.dropReceipts(ago(receiptAge)),
		h.trimHistory(), h.trimBadRows(), h.trimRejects(now), h.trimLabels(now), h.trimPast(now, reach), h.trimSkips(floor), h.dropOrphans())
}

// oldestTransaction is 0 unless old versions crowd the catalog. The older half of them then go, whichever transaction
// holds them, and the compaction gets time to show before more do.
func (h *housekeeper) oldestTransaction(floor, limit mvcc.Timestamp, lag time.Duration) mvcc.Timestamp {
	share := h.quota() / oldVersionsShare
	if floor >= limit || h.inUse() <= share || h.transactionsEndedAt != 0 && h.elapsed() < h.transactionsEndedAt+lag {
		return 0
	}
	if h.measure()[oldVersions] <= share {
		return 0
	}
	slog.Warn("old versions crowd the catalog, so any transaction that keeps the oldest loses its snapshot")
	h.transactionsEndedAt = h.elapsed()
	return floor + (limit-floor)/2
}

// dropOrphans drops the temporary tables of the sessions that were lost with their nodes.
func (h *housekeeper) dropOrphans() error {
	databases, err := result(h.term, fence.OrphanedTemporaries)
	for i := 0; i < len(databases) && err == nil; i++ {
		err = h.update(func(tx *kv.Tx) error {
			fence.DropTemporary(tx, databases[i], time.Now())
			return nil
		})
	}
	return err
}

func (h *housekeeper) trimSkips(floor mvcc.Timestamp) error {
	keys, err := result(h.term, func(tx *kv.Tx) []string { return fence.OldSkips(tx, floor) })
	if err != nil {
		return err
	}
	return inBatches(h.term, keys, func(tx *kv.Tx, key string) error {
		skips.Forget(tx, key)
		return nil
	})
}

// isCatalogFull reports whether the catalog needs the room that the log of the past takes.
func (h *housekeeper) isCatalogFull() bool {
	full := h.needsRoomOfPast()
	if full && !h.wasFull {
		slog.Warn("the catalog is short of room, so old versions and dropped tables are given up")
	}
	h.wasFull = full
	return full
}

// giveUpBases lets go of the backups that no other will follow, and of those that keep a past which is given up.
func (h *housekeeper) giveUpBases(givenUp mvcc.Timestamp) error {
	return h.update(func(tx *kv.Tx) error {
		past.ExpireBases(tx, func(base past.Base) bool {
			age := time.Since(base.TakenAt)
			return age > baseLife || age > leastBaseLife && base.At < givenUp
		})
		return nil
	})
}

// trimPast reads the whole log of the past, so it waits until a share of that can go.
func (h *housekeeper) trimPast(now, reach time.Duration) error {
	const share = 16
	if h.pastTrimmedAt != 0 && now < h.pastTrimmedAt+reach/share {
		return nil
	}
	h.pastTrimmedAt = now
	expired, err := result(h.term, past.Expired)
	if err != nil {
		return err
	}
	moments, err := result(h.term, past.ExpiredMoments)
	if err != nil {
		return err
	}
	return inBatches(h.term, append(expired, moments...), func(tx *kv.Tx, entry kv.Entry) error {
		fence.ForgetPast(tx, entry)
		return nil
	})
}

// resumeClock goes on from where the previous term left the clock.
func (h *housekeeper) resumeClock(interval time.Duration) error {
	ticks, err := result(h.term, past.ReadClock)
	if err != nil || len(ticks) == 0 {
		return err
	}
	h.ticks, h.began = ticks, ticks.Resume(time.Now(), interval)-h.clock.now()
	h.labelsTrimmedAt = ticks[len(ticks)-1].Elapsed
	return nil
}

// tick adds the present to the stored clock, and drops what lies further back than reach.
func (h *housekeeper) tick(interval, reach time.Duration) error {
	if len(h.ticks) == 0 {
		if err := h.resumeClock(interval); err != nil {
			return err
		}
	}
	// The write gives an idle catalog a new revision, so that the safe point can pass the last one's timestamps.
	revision, err := h.store.touch(h.ctx, "heartbeat")
	if err != nil {
		return err
	}
	noted := h.oracle.moments.note(mvcc.At(revision, 0), false)
	tick := past.Tick{Elapsed: h.elapsed(), Time: noted.UnixMilli(), Revision: revision}
	err = h.update(func(tx *kv.Tx) error {
		past.AddTick(tx, tick)
		return nil
	})
	if err != nil {
		return err
	}
	var dropped []past.Tick
	h.ticks, dropped = append(h.ticks, tick).Trim(tick.Elapsed - reach)
	return inBatches(h.term, dropped, func(tx *kv.Tx, old past.Tick) error {
		past.DropTick(tx, old)
		return nil
	})
}

func (h *housekeeper) compact(revision int64) error {
	if revision == 0 {
		return nil
	}
	if _, err := h.store.Compact(h.ctx, revision); !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	return nil
}

func (h *housekeeper) dropReceipts(before int64) error {
	keys, err := result(h.term, func(tx *kv.Tx) []string { return receipts.Old(tx, before) })
	if err != nil || len(keys) == 0 {
		return err
	}
	h.horizon.Store(max(h.horizon.Load(), before))
	return inBatches(h.term, keys, func(tx *kv.Tx, key string) error {
		receipts.Drop(tx, key, before)
		return nil
	})
}

func (h *housekeeper) trimHistory() error {
	jobs, err := result(h.term, func(tx *kv.Tx) []fence.Job { return fence.WithoutLatest(tx, fence.Surplus(tx, fence.KeptJobs)) })
	if err != nil {
		return err
	}
	return inBatches(h.term, jobs, func(tx *kv.Tx, job fence.Job) error {
		fence.Forget(tx, job)
		return nil
	})
}

// trimBadRows drops the bad rows of the oldest jobs while all together take more than their share of the quota.
func (h *housekeeper) trimBadRows() error {
	jobs := fence.SurplusBadRows(h.store.verifier.sizes(fence.Blobs), int(h.quota()/badRowsShare))
	return inBatches(h.term, jobs, func(tx *kv.Tx, job uint64) error {
		fence.DropBadRows(tx, job)
		return nil
	})
}

func (h *housekeeper) trimRejects(now time.Duration) error {
	const every = 10 * time.Minute
	if h.rejectsTrimmedAt != 0 && now < h.rejectsTrimmedAt+every {
		return nil
	}
	h.rejectsTrimmedAt = now
	jobs, err := result(h.term, func(tx *kv.Tx) []uint64 { return fence.OldRejects(tx, time.Now()) })
	if err != nil {
		return err
	}
	return inBatches(h.term, jobs, func(tx *kv.Tx, job uint64) error {
		fence.ForgetRejects(tx, job)
		return nil
	})
}

// trimLabels archives the surplus of labels, and repairs their index. It does so much in a round that the safe points
// keep rising, and goes on in the next.
func (h *housekeeper) trimLabels(now time.Duration) error {
	const mostInARound = 50_000
	keep, every, room := keptLabels, trimLabelsEvery, h.quota()/labelsShare
	if testhook.On("few-labels") {
		keep, every = 4, 0
	}
	if h.labelsTrimmedAt != 0 && now < h.labelsTrimmedAt+every && (h.inUse() <= 2*room || h.measure()[labels] <= 2*room) {
		return nil
	}
	var surplus []fence.Mark
	var repairs []fence.LabelIndexRepair
	err := h.update(func(tx *kv.Tx) error {
		marks := fence.Marks(tx)
		surplus, repairs = fence.SurplusMarks(marks, keep, int(room)), fence.LabelIndexRepairs(tx, marks)
		return nil
	})
	if h.labelsTrimmedAt = now; len(surplus) > mostInARound {
		surplus, h.labelsTrimmedAt = surplus[:mostInARound], 0
	}
	err = cmp.Or(err, inBatches(h.term, repairs, func(tx *kv.Tx, repair fence.LabelIndexRepair) error {
		repair.Apply(tx)
		return nil
	}))
	for err == nil && len(surplus) > 0 {
		surplus, err = result(h.term, func(tx *kv.Tx) []fence.Mark { return fence.ArchiveMarks(tx, surplus) })
	}
	return err
}
