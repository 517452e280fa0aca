package loaded

import (
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
)

// maxMarks bounds those that count under one digest, however often a file is loaded or a name is used.
const maxMarks = 16

// writer enters Loads in batches, several at a time. To enter one again changes nothing.
type writer struct {
	Ledger
	// job is the one that enters them. It is zero if each Load has its own.
	job catalog.Job
	// dry has it only look.
	dry bool
	// onlyMarks leaves out the records of the Loads. It is for marks that only save the reading of a file.
	onlyMarks bool
	// seeksFormer has it look for the digests that are not marked, which costs a read.
	seeksFormer bool
	// keysNotice is as in the job's Attempt.
	keysNotice bool
	// met, unless nil, gets the marks that other jobs had left under some probes. Calls may overlap.
	met func(context.Context, []probe, [][]mark) error

	hasEnded func(job uint64) bool
	// begun is set once a batch has had the job's own record.
	begun bool
}

const (
	// gatheredDigests are sorted together. A batch of neighbouring digests goes to few shards, and those read few blocks to
	// see that its keys are vacant. In the files' order, each batch would have all shards read all that the earlier ones wrote.
	gatheredDigests = 8 * digestsAtOnce
	// digestBytes is about what each of those takes, with its part of a File.
	digestBytes = 256
	// recordedAtOnce is how many files the Loads of one transaction may list.
	recordedAtOnce = 1024
)

// batch is what one transaction enters.
type batch struct {
	loads  []*entry
	probes []probe
	crowds crowds
	// first is set if it also has the job's own record.
	first bool
}

// write enters the Loads that produce passes to add, and the job's own record.
func (w *writer) write(ctx context.Context, produce func(add func(stamp, Load) error) error) error {
	if w.Helpers.AtOnce > 0 {
		return w.writeShared(ctx, produce)
	}
	w.hasEnded = w.endedBefore(w.job.ID)
	var gathered batch
	err := produce(func(by stamp, load Load) error {
		for files := range slices.Chunk(load.Files, filesInALoad) {
			part := &entry{Load: load, by: by, keysNotice: w.keysNotice}
			part.Files = files
			if w.gather(&gathered, part); max(len(gathered.probes), len(gathered.loads)) < gatheredDigests {
				continue
			}
			if err := w.flush(ctx, gathered); err != nil {
				return err
			}
			gathered = batch{probes: gathered.probes[:0]}
		}
		return ctx.Err()
	})
	if err != nil || len(gathered.loads) == 0 && (w.begun || w.job.ID == 0) {
		return err
	}
	return w.flush(ctx, gathered)
}

// gather leaves out the probes that are neither marked nor sought.
func (w *writer) gather(into *batch, e *entry) {
	into.loads = append(into.loads, e)
	keep := func(p probe) {
		if p.marked || w.met != nil && p.likeness != alias && (p.likeness != formerContent || w.seeksFormer) {
			p.place = int32(len(into.probes))
			into.probes = append(into.probes, p)
		}
	}
	for i := range e.Files {
		e.Files[i].eachProbe(e, func(p probe) {
			p.marked = p.marked && !w.dry
			into.crowds.thin(p, keep)
		})
	}
}

// flush takes one transaction for a small job. A large one has its marks entered first, since they tell which Loads are news.
func (w *writer) flush(ctx context.Context, gathered batch) error {
	if max(len(gathered.probes), len(gathered.loads)) <= digestsAtOnce {
		return w.enterAll(ctx, []batch{gathered})
	}
	pool.SweepAfter(len(gathered.probes) * digestBytes) // a small node needs the room of the readers' idle buffers
	// The marks under one digest stay in the order of their Loads.
	slices.SortFunc(gathered.probes, func(a, b probe) int { return cmp.Or(compareDigests(a.digest, b.digest), cmp.Compare(a.place, b.place)) })
	var marks, loads []batch
	for probes := range slices.Chunk(gathered.probes, digestsAtOnce) {
		marks = append(marks, batch{probes: probes})
	}
	if err := w.enterAll(ctx, marks); err != nil || w.dry || w.onlyMarks {
		return err
	}
	files := 0
	for _, e := range gathered.loads {
		if !e.isNews.Load() {
			continue
		}
		if files += len(e.Files); len(loads) == 0 || files > recordedAtOnce {
			loads, files = append(loads, batch{}), len(e.Files)
		}
		loads[len(loads)-1].loads = append(loads[len(loads)-1].loads, e)
	}
	return w.enterAll(ctx, loads)
}

func (w *writer) enterAll(ctx context.Context, batches []batch) error {
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(batchesWithin(memory.Total()))
	for _, b := range batches {
		b.first, w.begun = !w.begun && w.job.ID != 0, true
		group.Go(func() error { return w.enterBatch(ctx, b) })
	}
	return group.Wait()
}

// batchesWithin says how many transactions fit in a node's memory, where 0 is no limit. No budget counts them.
func batchesWithin(total int64) int {
	const forEach = 128 << 20
	return int(min(cmp.Or(total/forEach, batchesAtOnce), batchesAtOnce))
}

func (w *writer) enterBatch(ctx context.Context, b batch) error {
	defer w.progressed()
	memory.AwaitCollector()
	marked := make([]probe, 0, len(b.probes))
	var sought []probe
	for _, p := range b.probes {
		if p.marked {
			marked = append(marked, p)
		} else {
			sought = append(sought, p)
		}
	}
	var found [][]mark
	if w.guest != nil {
		var err error
		if found, err = w.guest.enter(b.loads, marked); err != nil {
			return err
		}
	} else if !w.dry {
		var news map[*entry]bool
		err := w.insert(ctx, func(r *reader) (err error) {
			found, news, err = w.enter(ctx, r, b, marked)
			return err
		})
		if err != nil {
			return err
		}
		for e := range news {
			e.isNews.Store(true)
		}
	}
	more, err := w.readMarks(ctx, sought)
	if err != nil || w.met == nil {
		return err
	}
	return w.met(ctx, append(marked, sought...), append(found, more...))
}

func (l Ledger) readMarks(ctx context.Context, probes []probe) (marks [][]mark, _ error) {
	if len(probes) == 0 {
		return nil, nil
	}
	err := l.view(ctx, func(r *reader) (err error) {
		marks, err = r.marksOf(ctx, probes)
		return err
	})
	return marks, err
}

// marksOf returns those under each probe, whether or not they count.
func (r *reader) marksOf(ctx context.Context, probes []probe) ([][]mark, error) {
	if r.blind {
		return make([][]mark, len(probes)), nil
	}
	keys := make([][]byte, len(probes))
	for i := range probes {
		keys[i] = r.key(kindMarks, probes[i].digest[:])
	}
	return get[[]mark](ctx, r, keys)
}

// enter writes a batch. It returns the marks that were under its probes before, and the Loads that it has found to be news.
func (w *writer) enter(ctx context.Context, r *reader, b batch, probes []probe) ([][]mark, map[*entry]bool, error) {
	if b.first {
		if err := r.begin(ctx, w.job, attempt{}); err != nil {
			return nil, nil, err
		}
	}
	stored, err := r.marksOf(ctx, probes)
	if err == nil {
		err = r.readFor(ctx, stored...)
	}
	if err != nil {
		return nil, nil, err
	}
	changed, isNews := make(map[Digest][]mark, len(probes)), map[*entry]bool{}
	for i, p := range probes {
		added := p.mark()
		marks, again := changed[p.digest]
		if !again {
			marks = w.withoutFailed(r, stored[i], added.By)
			for i, m := range marks {
				marks[i] = p.load.restate(m)
			}
		}
		if !slices.ContainsFunc(marks, func(m mark) bool { return m.By != added.By && r.saysAll(m, added) }) {
			isNews[p.load] = true
			if !slices.ContainsFunc(marks, added.equals) {
				changed[p.digest] = append(r.makeRoom(marks, added), added)
			}
		}
	}
	for digest, marks := range changed {
		if err := r.put(r.key(kindMarks, digest[:]), marks); err != nil {
			return nil, nil, err
		}
	}
	for _, e := range b.loads {
		if !isNews[e] && !e.isNews.Load() || w.onlyMarks {
			continue
		}
		if err := r.putLoad(&storedLoad{By: e.by, Load: e.Load}); err != nil {
			return nil, nil, err
		}
	}
	return stored, isNews, nil
}

func (r *reader) putLoad(stored *storedLoad) error {
	encoded, err := wire.Marshal(stored)
	if err != nil {
		return err
	}
	place := slices.Concat(bigEndian(uint64(stored.Load.Holding.Origins.Last)), bigEndian(stored.By.Job), bigEndian(xxh3.Hash(encoded)))
	return r.tx.Put(r.key(kindLoad, place), encoded)
}

func (m mark) equals(other mark) bool {
	return m.By == other.By && m.Holding == other.Holding && m.Name == other.Name && m.Size == other.Size &&
		slices.Equal(m.Folders.Values, other.Folders.Values) && m.Folders.Columns == other.Folders.Columns && m.Folders.Fields == other.Folders.Fields
}

// saysAll reports whether a stored mark makes another needless, as when a table is copied again.
func (r *reader) saysAll(stored, added mark) bool {
	holding, counts := r.resolve(stored.By, stored.Holding)
	if holding.HeirOf == 0 {
		added.Holding.HeirOf = 0
	}
	if !stored.Holding.Mingled && !added.Holding.Mingled { // only its job made it so
		holding.Mingled, holding.Since, holding.LastMet = false, stored.Holding.Since, 0
	}
	stored.By, stored.Holding = added.By, holding
	return counts && stored.equals(added)
}

// withoutFailed leaves out the marks of jobs that have failed, and of the job's own earlier attempts.
func (w *writer) withoutFailed(r *reader, marks []mark, own stamp) []mark {
	return slices.DeleteFunc(slices.Clone(marks), func(m mark) bool {
		_, counts := r.resolve(m.By, m.Holding)
		return !counts && (w.hasEnded(m.By.sharer()) || m.By.Job == own.Job && m.By.Epoch < own.Epoch)
	})
}

// endedBefore tells the jobs that had ended before the call. One that a later snapshot does not count has failed.
func (l Ledger) endedBefore(job uint64) func(other uint64) bool {
	unsettled, _ := l.Catalog.Unsettled()
	runs := func(id uint64) bool {
		i, found := slices.BinarySearchFunc(unsettled, id, func(j *catalog.Job, id uint64) int { return cmp.Compare(j.ID, id) })
		return found && !unsettled[i].Ended()
	}
	// This node's list may lag. If it has the job, it has seen all that were submitted earlier.
	return func(other uint64) bool { return runs(job) && other < job && !runs(other) }
}

// makeRoom joins the two oldest marks that count, of those that are of a new one's kind.
func (r *reader) makeRoom(marks []mark, added mark) []mark {
	columns := added.Folders.Columns
	var places []int
	var holdings []Holding
	for i, m := range marks {
		if holding, counts := r.resolve(m.By, m.Holding); counts && m.Folders.Columns == columns && holding.Queried == added.Holding.Queried {
			places, holdings = append(places, i), append(holdings, holding)
		}
	}
	if len(places) < maxMarks {
		return marks
	}
	marks[places[1]] = mark{Holding: holdings[0].join(holdings[1]), Folders: folders{Columns: columns}}
	return slices.Delete(marks, places[0], places[0]+1)
}

// begin writes a job's own record, and those of the jobs that it Confirms. It is fault.Fenced after a later epoch's.
func (r *reader) begin(ctx context.Context, job catalog.Job, own attempt) error {
	stored, err := get[attempt](ctx, r, [][]byte{r.jobKey(kindAttempt, job.ID)})
	if err != nil {
		return err
	}
	own.Epoch = job.Epoch
	if own.Mingled != (Moment{}) { // the entries are its draft's, which may be from an earlier epoch
		own.Epoch = stored[0].Epoch
	}
	return r.putAttempt(job, stored[0], own)
}

func (r *reader) putAttempt(job catalog.Job, stored, own attempt) error {
	if stored.Epoch > job.Epoch {
		return fault.New(fault.Fenced, "epoch %d of job %d is over", job.Epoch, job.ID)
	}
	for _, earlier := range job.Confirms {
		if err := r.put(r.jobKey(kindPublished, earlier), true); err != nil {
			return err
		}
	}
	return r.put(r.jobKey(kindAttempt, job.ID), own)
}

// NoteMingled is for a job that has entered its files, and whose rows have then met stored ones. Relied says that it
// kept some of those in place of its own, so that an undo of an earlier job may take a part of its files.
func (l Ledger) NoteMingled(ctx context.Context, job catalog.Job, relied bool) error {
	last, err := l.Catalog.LastJobID(ctx)
	if err != nil {
		return err
	}
	return l.update(ctx, func(r *reader) error {
		own := attempt{Mingled: Moment{Space: l.Catalog.Origins(), Job: job.ID, At: r.tx.ReadAt()}}
		if last > job.ID {
			own.LastMet = last
		}
		if relied {
			own.ReliedAt = job.Version
		}
		return r.begin(ctx, job, own)
	})
}

// Undone is a job that another takes back.
type Undone struct {
	Job     uint64
	Version mvcc.Timestamp
	// FreesFiles is set if it may have loaded some, or others may have relied on its rows. RestoresRows is set if it has removed any.
	FreesFiles, RestoresRows bool
}

// NoteUndo reports whether it has recorded anything. That counts once the job is published as Sealed.
func (l Ledger) NoteUndo(ctx context.Context, job catalog.Job, undone Undone) (sealed bool, _ error) {
	state, err := l.Open(ctx)
	if err != nil {
		return false, err
	}
	e := event{Job: job.ID}
	if undone.RestoresRows {
		e.Summary.Gap, _ = state.reopenedBy(undone.Job, undone.Version)
	}
	if !undone.FreesFiles && e.Summary.Gap == (Gap{}) {
		return false, nil
	}
	return true, l.update(ctx, func(r *reader) error {
		if err := r.begin(ctx, job, attempt{}); err != nil {
			return err
		}
		if undone.FreesFiles {
			e.Undo = undo{Job: undone.Job, By: job.ID, Version: undone.Version, ByVersion: r.tx.ReadAt()}
		}
		return r.putEvent(e)
	})
}

func (r *reader) putEvent(e event) error {
	e.LossSeen = r.lossAt()
	return r.put(r.jobKey(kindEvent, e.Job), e)
}
