package damage

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/durable"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/jsonfile"
	"bulkhead/internal/base/wait"
)

// recordFile lies in the store's folder, so that it goes with a copy that is put back.
const recordFile = "damage.json"

// Record is what is known of the store's damage.
type Record struct {
	// File is the first that was found damaged. Later are the others, which take its place once it is gone.
	File  string   `json:"file,omitempty"`
	Later []string `json:"later,omitempty"`
	// Quarantined are the shards whose replica here was found to differ from the others.
	Quarantined []int `json:"quarantined,omitempty"`
	// Kept says why the damaged store has not been discarded.
	Kept string `json:"-"`
	// Condemned says that other nodes have all that it holds.
	Condemned bool `json:"condemned,omitempty"`
	// Aside names the folder to which a condemned store is moved, if it is not to be deleted.
	Aside string `json:"aside,omitempty"`
	// Discards counts the times that it was emptied, last at DiscardedAt.
	Discards    int       `json:"discards,omitempty"`
	DiscardedAt time.Time `json:"discarded_at,omitzero"`
	// ScrubbedAt is when all of it was last read and found whole.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
}

// Damaged reports whether the store awaits its repair.
func (r Record) Damaged() bool { return r.File != "" || len(r.Quarantined) > 0 }

// Files are all that were found damaged.
func (r Record) Files() []string {
	if r.File == "" {
		return nil
	}
	return append([]string{r.File}, r.Later...)
}

func (r *Record) forget(files ...string) {
	left := slices.DeleteFunc(r.Files(), func(file string) bool { return slices.Contains(files, file) })
	if len(left) == 0 {
		r.File, r.Later, r.Kept = "", nil, ""
	} else {
		r.File, r.Later = left[0], left[1:]
	}
}

// Watch keeps the Record of one folder.
type Watch struct {
	dir   string
	found chan struct{}

	mu     sync.Mutex
	record Record
}

// Open reads the folder's record, and empties the folder if that is condemned.
func Open(dir string) (*Watch, error) {
	w := &Watch{dir: dir, found: make(chan struct{}, 1)}
	var err error
	w.record, err = jsonfile.Read[Record](filepath.Join(dir, recordFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !fault.Is(err, fault.Corrupt) { // damage that is forgotten is found again
		return nil, err
	}
	if w.record.Condemned {
		return w, w.discard()
	}
	return w, nil
}

// discard ends with the record, so that after a crash it begins again.
func (w *Watch) discard() error {
	if err := w.empty(); err != nil {
		return err
	}
	slog.Warn("discarded the damaged store, and will copy its shards from the other nodes")
	w.record = Record{Discards: w.record.Discards + 1, DiscardedAt: time.Now()}
	return w.save()
}

func (w *Watch) save() error {
	return errors.Join(jsonfile.Write(filepath.Join(w.dir, recordFile), w.record), durable.SyncDir(w.dir))
}

// repeatPause slows down Pebble, which starts a failed compaction or scan again at once.
const repeatPause = 100 * time.Millisecond

// Listener has a Pebble store report damage here and fail the read. By default it would panic.
func (w *Watch) Listener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if !w.note(info) {
				time.Sleep(repeatPause)
			}
		},
		BackgroundError: func(err error) {
			if pebble.ExtractDataCorruptionInfo(err) == nil && !errors.Is(err, pebble.ErrCancelledCompaction) { // an excise cancels some
				slog.Error("the store's background work failed", "error", err)
			}
		},
	}
}

func (w *Watch) note(info pebble.DataCorruptionInfo) (first bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.record.File == "":
		w.record.File = info.Path
	case info.Path == "" || slices.Contains(w.record.Files(), info.Path):
		return false
	default:
		w.record.Later = append(slices.Clip(w.record.Later), info.Path)
	}
	slog.Error("a file of the store is damaged", "file", info.Path, "error", errors.Join(info.Details, w.save()).Error())
	wait.Nudge(w.found)
	return true
}

// NoteQuarantine records that a shard's replica differs from the others.
func (w *Watch) NoteQuarantine(shard int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(w.record.Quarantined, shard) {
		w.record.Quarantined = append(slices.Clip(w.record.Quarantined), shard)
		slog.Error("this node's replica differs from the others, and no longer serves", "shard", shard, "error", w.save())
		wait.Nudge(w.found)
	}
}

// NoteScrubbed records that the whole store has just been read and found whole. That clears the files that were damaged when the reading began.
func (w *Watch) NoteScrubbed(damagedBefore []string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.ScrubbedAt = time.Now()
	w.record.forget(damagedBefore...)
	return w.save()
}

// Found gets a value when damage is found.
func (w *Watch) Found() <-chan struct{} { return w.found }

// Record returns the present state. Damage ends with its files, as when their table is dropped.
func (w *Watch) Record() Record {
	for {
		record := w.stored()
		if _, err := os.Stat(record.File); record.File == "" || !errors.Is(err, fs.ErrNotExist) {
			return record
		}
		slog.Info("the damaged file is no longer part of the store", "file", record.File)
		w.mu.Lock()
		w.record.forget(record.File)
		w.mu.Unlock()
	}
}

func (w *Watch) stored() Record {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.record
}

// Keep notes why the damaged store cannot be discarded now.
func (w *Watch) Keep(reason error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.record.Kept != reason.Error() {
		w.record.Kept = reason.Error()
		slog.Warn("the damaged store is kept for now", "reason", reason)
	}
}

// Condemn has the next Open empty the folder. The store is deleted only if it was never outvoted, and replicas
// that are independent of each other hold each of its shards. Otherwise it is set aside.
func (w *Watch) Condemn(othersIndependent bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Condemned, w.record.Aside = true, ""
	if len(w.record.Quarantined) > 0 || !othersIndependent {
		w.record.Aside = w.newAsideName()
	}
	err := w.save()
	if err != nil {
		w.record.Condemned = false
		_ = w.save() // the first may have failed only at its sync
	}
	return err
}
