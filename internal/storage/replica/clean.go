package replica

import (
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"bulkhead/internal/base/headroom"
)

const (
	// A log is not worth a sync of the state machine until it has this much, or a file.
	fewEntries, fewBytes = 1000, 1 << 20
	// Beyond this, a member that lags gets a snapshot.
	mostBytes = 256 << 20
	// A node keeps no more than this in all for members that are away for long. It reads its logs at a start,
	// and lists their files at each sweep.
	mostKeptBytes, mostKeptEntries = 1 << 30, 50_000
)

// truncation is what decides how much of a log can go.
type truncation struct {
	everyoneHas uint64    // as the leader last said
	heldAt      uint64    // everyoneHas when it began to hold the log back
	heldSince   time.Time // zero if it doesn't
}

// clean truncates logs, and deletes the files that neither a log nor the Machine needs.
// The two run apart, since a log on a full disk waits for the room that the files give back.
func (h *Host) clean() {
	repeat := func(step func() error) {
		for h.pause(h.ticks(cleanTicks)) {
			if err := step(); err != nil && h.ctx.Err() == nil {
				slog.Warn("cannot clean up logs and files", "error", err)
			}
		}
	}
	var truncating sync.WaitGroup
	defer truncating.Wait()
	truncating.Go(func() { repeat(h.cleanLogs) })
	// A crash must not take the Machine back to a state that holds a file which is gone.
	repeat(func() error { return h.files.Sweep(h.neededFiles, h.config.Machine.Sync) })
}

// SweepLogsSoon has the applied entries leave the disk, however few they are, since they may hold deleted rows.
// A member that has held a log back for longer than patience, or than any laggard may, then needs a snapshot.
func (h *Host) SweepLogsSoon(patience time.Duration) { h.sweepDue.Store(&patience) }

func (h *Host) cleanLogs() error {
	patience := h.sweepDue.Swap(nil)
	if patience == nil {
		_, room, _ := headroom.ForFiles().Room(h.config.Dir) // a disk that cannot be asked has none
		if h.canKeepLogs(int64(max(room/2, headroom.Negligible(h.config.Dir)))) {
			return h.truncateLogs(fewEntries, math.MaxInt64)
		}
		return h.truncateLogs(fewEntries, h.ticks(laggardTicks))
	}
	if err := h.truncateLogs(1, min(*patience, h.ticks(laggardTicks))); err != nil {
		return err
	}
	return h.logs.Sweep(h.ctx)
}

func (h *Host) truncateLogs(leastEntries uint64, patience time.Duration) error {
	type cut struct {
		group        *group
		index, needs uint64
	}
	var cuts, done []cut
	for _, g := range h.allGroups() {
		g.mu.Lock()
		if index := g.truncatable(leastEntries, patience); index > 0 {
			cuts = append(cuts, cut{g, index, min(index, g.machineAt)})
		}
		g.mu.Unlock()
	}
	if len(cuts) == 0 {
		return nil
	}
	if err := h.config.Machine.Sync(); err != nil {
		return err
	}
	for _, c := range cuts {
		g := c.group
		g.mu.Lock()
		// Raft hears of a batch only once all of it is applied, and a campaign reads the log from there.
		if !g.closed && !g.joining && (g.raft == nil || g.raft.BasicStatus().Applied >= c.index) {
			g.log.Truncate(c.index, max(c.needs, g.log.Needs))
			done = append(done, c)
		}
		g.mu.Unlock()
	}
	// Nor may a crash bring back an entry whose files are gone.
	if err := h.logs.Sync(h.ctx); err != nil {
		return err
	}
	for _, c := range done {
		g := c.group
		g.mu.Lock()
		h.files.Release(g.shard, g.loggedFiles(c.index))
		g.notable = slices.DeleteFunc(g.notable, func(mark notableEntry) bool { return mark.index <= c.index })
		g.mu.Unlock()
	}
	return nil
}

// canKeepLogs reports whether the node can afford to keep its logs for members that are away, which spares those a
// copy of all their data.
func (h *Host) canKeepLogs(allowed int64) bool {
	var logBytes, fileBytes int64
	entries, files := 0, map[int][]File{}
	for _, g := range h.allGroups() {
		g.mu.Lock()
		logBytes, entries = logBytes+g.log.Bytes(), entries+len(g.notable)
		files[g.shard] = g.loggedFiles(math.MaxUint64)
		g.mu.Unlock()
		for _, file := range files[g.shard] {
			fileBytes += file.Size
		}
	}
	excess := logBytes + fileBytes - allowed
	for shard, logged := range files {
		for _, file := range logged {
			// Until a merge or a drop, a file shares its blocks with the store's link to it.
			if excess > 0 && isLinked(h.FilePath(shard, file)) {
				excess -= file.Size
			}
		}
	}
	return logBytes <= mostKeptBytes && entries <= mostKeptEntries && excess <= 0
}

func isLinked(path string) bool {
	var file unix.Stat_t
	return unix.Stat(path, &file) == nil && file.Nlink > 1
}

// truncatable returns the index up to which the log should go now, or 0.
func (g *group) truncatable(leastEntries uint64, patience time.Duration) uint64 {
	t, base := &g.truncation, g.log.Base.Index
	index := g.appliedWithFiles
	if !g.trusted || index <= base {
		return 0
	}
	switch {
	case t.everyoneHas >= index:
		t.heldSince = time.Time{}
	case t.heldSince.IsZero() || t.heldAt != t.everyoneHas:
		t.heldAt, t.heldSince = t.everyoneHas, time.Now()
	}
	heldLong := !t.heldSince.IsZero() && time.Since(t.heldSince) > patience
	givenUpOn := heldLong || g.log.Bytes() > mostBytes
	if !givenUpOn || len(g.sending) > 0 {
		index = min(index, t.everyoneHas)
	}
	if index <= base || index-base < leastEntries && g.log.Bytes() < fewBytes && len(g.loggedFiles(index)) == 0 {
		return 0
	}
	return index
}

// neededFiles asks the log before the Machine, which is the way that a file passes.
func (h *Host) neededFiles(shard int) ([]File, error) {
	var logged []File
	if g := h.group(shard); g != nil {
		g.mu.Lock()
		logged = g.loggedFiles(math.MaxUint64)
		g.mu.Unlock()
	}
	held, err := h.config.Machine.Files(shard)
	return append(logged, held...), err
}
