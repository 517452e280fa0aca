package loaded

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// There is one rule, for imports, copies and undos. It sets the rows that a job adds against those that its table keeps:
//
//   - if their origins are the same, or share a file or lake and have one Reading, no two may have one first key;
//   - if they share one otherwise, the job may not add rows of the one while the table keeps rows of the other;
//   - any other rows have nothing to do with each other.
//
// A query may have stored a file's rows again under other keys. So its rows count as that file's, if it has handed on
// those of their own table, or if that generates its keys, or if the file was a schema.Donor's.

// Verdict is what a ledger has against a job's input.
type Verdict struct {
	// Rivals are the jobs that have the table too, and may bring the same rows. The Verdict holds only until one is published.
	Rivals []uint64 `cbor:",omitempty"`
	// Refusal, unless empty, holds whatever rows the table keeps. Unknown does too, unless the job only replaces rows.
	Refusal string `cbor:",omitempty"`
	Unknown string `cbor:",omitempty"`
	// Doubts are for the rows to settle.
	Doubts []Doubt `cbor:",omitempty"`
	// Known counts the Files that the table has had.
	Known, Files int `cbor:",omitempty"`
}

// Doubt is a relation between origins, and what is known of its cause.
type Doubt struct {
	Relation lineup.Relation
	Cause    cause
	// What names the file, the lake or the source. Job is one that has loaded it.
	What string
	Job  uint64
	// Exact is set if each of the stored origins is that of such a job.
	Exact bool `cbor:",omitempty"`
}

// Relations has that of each Doubt.
func (v Verdict) Relations() (relations []lineup.Relation) {
	for _, d := range v.Doubts {
		relations = append(relations, d.Relation)
	}
	return relations
}

// IsClear reports whether nothing is left to check.
func (v Verdict) IsClear() bool {
	return len(v.Rivals)+len(v.Doubts) == 0 && v.Refusal == "" && v.Unknown == ""
}

// judge gathers a Verdict from the marks that a job meets.
type judge struct {
	Ledger
	Attempt
	// from names the source of a copy.
	from string
	// undone is the job that an undo takes back. That has no Into, and only looks, as a dry run does.
	undone uint64
	// undoneAt is its version. Later has what predatesUndone has found out.
	undoneAt mvcc.Timestamp
	later    sync.Map

	mu      sync.Mutex
	verdict Verdict
	known   map[string]bool
	// places has the position of each kind of Doubt, so that an origin has few however many marks its files have.
	places map[doubtKey]int
	// skipRefusal is the first Doubt that skip_loaded leaves to no row.
	skipRefusal *Doubt
	// seeksQueries is set once any row in a Gap of queries would refuse the job.
	seeksQueries bool
}

type doubtKey struct {
	added, stored Holding
	by            lineup.By
	cause         cause
}

func (l Ledger) newJudge(a Attempt) *judge {
	return &judge{Ledger: l, Attempt: a, known: map[string]bool{}, places: map[doubtKey]int{}}
}

func (j *judge) enter(ctx context.Context, produce func(add func(stamp, Load) error) error) error {
	w := writer{Ledger: j.Ledger, job: j.Job, dry: j.DryRun, seeksFormer: j.State.Former, keysNotice: j.KeysNotice}
	if !j.Reloads || j.Replaces {
		w.met = j.meet
	}
	if j.Reloads {
		return w.write(ctx, produce)
	}
	former, named := formerFiles{}, []namedFile{}
	err := w.write(ctx, func(add func(stamp, Load) error) error {
		return produce(func(by stamp, load Load) error {
			former.add(load)
			named = j.appendNamed(named, load)
			return add(by, load)
		})
	})
	if err != nil {
		return err
	}
	if err := j.doubtChanged(ctx, named); err != nil {
		return err
	}
	return j.meetLaterLoads(ctx, former)
}

// concerns reports whether a mark that a probe has found is of another job, and of rows that its file may have too.
func (j *judge) concerns(p probe, m mark) bool {
	own, none := p.load.Holding, schema.OriginRange{}
	if m.By.Job == j.Job.ID || own.Origins == none || own.HeirOf != 0 || m.Holding.Origins == none || own.Queried && j.undone == 0 {
		return false
	}
	switch p.likeness {
	case alias:
		return false
	case bareContent:
		return m.Folders.mayGiveSameRows(p.file.Folders)
	case sameStem: // so many files have begun alike that their marks were joined: these are snapshots
		return (m.Folders.Columns == 0 || m.Folders.Values != nil) && !m.Folders.differs(p.file.Beside)
	case sameName:
		return sharesRow(p, m) || j.mayBeReordered(p, m) || j.doubtsName(p.file) && (j.undone == 0 || !m.Reused)
	default:
		return true
	}
}

// isEdition is false if the marks under the probe are of the very same file.
func (p probe) isEdition() bool {
	return p.likeness == sameName || p.likeness == sameRun || p.likeness == sameStem
}

func sharesRow(p probe, m mark) bool { return m.Sample.Overlaps(p.file.Sample) }

// mayBeReordered is for a table with a key, of whose files 0.8 sampled only the ends. Another order keeps a text's size.
// skip_loaded reads such a file ahead, and knows better: see Namesakes.
func (j *judge) mayBeReordered(p probe, m mark) bool {
	own := p.load.Holding.Reading
	return j.KeysNotice && !j.SkipsLoaded && j.from == "" && j.undone == 0 && !p.file.Reused &&
		m.Size > 0 && m.Size == p.file.Size && own != 0 && own == p.load.restate(m).Holding.Reading
}

// doubtsName reports whether a file's name alone puts it in doubt. No sample proves that it lacks an earlier edition's
// rows, nor would a comparison of all of them, since a correction may have changed each.
func (j *judge) doubtsName(file *File) bool {
	return !j.KeysNotice && !j.ReusesNames && !j.Replaces && (!file.Reused || j.undone != 0)
}

// meet takes the marks under some probes. Nearly always there are none, and it makes no call.
func (j *judge) meet(ctx context.Context, probes []probe, marks [][]mark) error {
	var jobs []uint64
	found := slices.Clone(marks) // which other probes may share
	for i, p := range probes {
		marks[i] = nil
		for _, m := range found[i] {
			if !j.concerns(p, m) {
				continue
			} else if predates, err := j.predatesUndone(ctx, p, m); err != nil {
				return err
			} else if !predates {
				marks[i], jobs = append(marks[i], m), append(jobs, m.By.sharer())
			}
		}
	}
	if len(jobs) == 0 {
		return nil
	}
	// A job that is no longer among the sharers has ended before the snapshot that follows.
	sharers, err := j.sharers(ctx)
	if err != nil {
		return err
	}
	return j.view(ctx, func(r *reader) error {
		if err := r.readFor(ctx, found...); err != nil {
			return err
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		j.verdict.Rivals = append(j.verdict.Rivals, slices.DeleteFunc(sharers, func(job uint64) bool { return !slices.Contains(jobs, job) })...)
		for i, p := range probes {
			for _, m := range r.counting(marks[i]) {
				if p.likeness != sameStem || !isSettled(p.file.Beside, m, r.counting(found[i])) {
					j.doubt(p, p.load.restate(m))
				}
			}
		}
		return nil
	})
}

// predatesUndone is for a mark that has only a name or a query in common with the rows that an undo brings back. If its job
// was published before the undone one, the table has had the rows of both side by side. Ids are not in that order.
func (j *judge) predatesUndone(ctx context.Context, p probe, m mark) (bool, error) {
	job := m.By.Job
	if j.undone == 0 || job > j.undone || !p.load.Holding.Queried && (p.likeness != sameName || sharesRow(p, m)) {
		return false, nil
	} else if job == 0 || job == j.undone {
		return true, nil
	} else if isLater, known := j.later.Load(job); known {
		return isLater == false, nil
	}
	sharers, err := j.sharers(ctx)
	if err != nil {
		return false, err
	}
	load, err := j.Catalog.PastLoad(ctx, job)
	if err != nil && !fault.Is(err, fault.TooOld, fault.NotFound, fault.BadInput) {
		return false, err
	}
	isLater := load.Version > j.undoneAt || slices.Contains(sharers, m.By.sharer())
	j.later.Store(job, isLater)
	return !isLater, nil
}

// isSettled reports whether the user has said that a file which differs from this one only as snapshots do is no edition
// of a mark's. So a feed that changes its SET or its columns needs reload at most once.
func isSettled(own folders, m mark, all []mark) bool {
	return slices.ContainsFunc(all, func(since mark) bool {
		return !since.Holding.Undone && since.Folders.differs(own) && since.Folders.mayGiveSameRows(m.Folders)
	})
}

func (j *judge) sharers(ctx context.Context) ([]uint64, error) {
	if j.DryRun && j.undone == 0 {
		return nil, nil
	}
	sharers, err := j.Catalog.Sharers(ctx, j.Table)
	return slices.DeleteFunc(sharers, func(job uint64) bool { return job == j.Job.ID }), err
}

// doubt applies the rule to a file and one mark of it.
func (j *judge) doubt(p probe, m mark) {
	own, held := p.load.Holding, m.Holding
	if j.undone != 0 { // two loads of one table: only the earlier can have left the file's rows under other origins
		own.Mingled = own.Mingled && !held.Since.precedes(own.Since)
		held.Mingled = held.Mingled && !own.Since.precedes(held.Since) && m.By.Job != j.undone
	}
	d := Doubt{Cause: j.causeOf(p, m), What: p.file.URL, Job: held.Since.Job, Exact: !held.Mingled}
	switch {
	case j.from != "" && d.Cause == reusedName: // another account may have loaded it, whose URLs are its own
		d.What = "a file of " + j.from
	case j.from != "":
		d.What = j.from
	case d.Cause == reusedName:
	case !p.file.isLake:
		j.known[d.What] = true
	}
	// Only on_duplicate can tell skip_loaded what to do with the rows of a file that has changed.
	isKept := !held.Undone || j.Once && !p.isEdition()
	if j.SkipsLoaded && !j.Replaces && isKept && (d.Cause != otherEdition && d.Cause != reusedName || !j.ResolvesDuplicates) {
		if j.skipRefusal == nil || j.skipRefusal.What == d.What && d.Cause < j.skipRefusal.Cause {
			j.skipRefusal = new(d)
		}
		return
	}
	if own.Queried {
		d.Relation, d.Exact = lineup.Relation{Added: queried, Stored: schema.Origins(held.Origins)}, false
		if own.rekeying() == schema.KeysKept && held.Reading != 0 {
			d.Relation.By = lineup.FirstKey
		}
		j.add(Holding{Queried: true}, Holding{}, d)
	} else if !held.Queried {
		j.doubtLoad(p, own, held, d)
	}
	if j.undone == 0 && !held.Undone && (j.from == "" || held.Filter == 0) && (d.Cause != reusedName || !j.KeysNotice) {
		j.doubtQueries(p, held, d)
	}
}

// doubtLoad is for the rows of the load that made a mark.
func (j *judge) doubtLoad(p probe, own, held Holding, d Doubt) {
	d.Relation = lineup.Relation{Added: own.rows(), Stored: held.rows(), Keys: schema.KeySpan{Lo: []byte(held.Lo), Hi: []byte(held.Hi)}}
	if own.Reading != 0 && own.Reading == held.Reading {
		d.Relation.By = lineup.FirstKey
	}
	// Within one origin first keys tell, but for those of an old table and of its restored backup: see Converter.Finish.
	isRekeyed := own.Origins.First.IsOld() && !p.load.Former && own.Reading != held.Reading
	// An import's origin is new, unless the cluster has been set back. A correction has left its rows under other origins.
	isApart := j.from == "" && j.undone == 0 || j.from != "" && held.Mingled && d.Relation.By == lineup.FirstKey
	if isRekeyed || isApart || own.Origins != held.Origins || own.Origins.First != own.Origins.Last && own.Since != held.Since {
		j.add(own, Holding{Lo: held.Lo, Hi: held.Hi, Mingled: held.Mingled}, d)
	}
	// The row that a correction met may not have had its first key, so no key tells where it has gone since.
	if held.Mingled && !held.Undone && d.Relation.By == lineup.FirstKey && j.from == "" && j.undone == 0 && !p.isEdition() {
		d.Relation = lineup.Relation{Added: own.rows(), Stored: held.rows(), OnlyMoved: true}
		j.add(own, Holding{Mingled: true, Partial: true}, d)
	}
}

// doubtQueries is for the rows that queries may have made of those.
func (j *judge) doubtQueries(p probe, held Holding, d Doubt) {
	own, since := p.load.Holding, held.Since
	if d.Exact = false; j.from == "" && d.Cause != reusedName && !held.Queried {
		d.Cause = queriedSince
	}
	hasItsKeys := held.Queried && held.rekeying() == schema.KeysKept && own.Reading != 0
	if hasItsKeys || own.Reading != 0 && j.from == "" { // a query may have put its rows back, and an UPDATE moved them
		d.Relation = lineup.Relation{Added: own.rows(), Stored: since.Space.QueriesSince(since.At), By: lineup.FirstKey}
		j.add(own, Holding{Queried: true}, d)
	}
	hasMostKeys := held.Queried && held.rekeying() != schema.KeysChanged && own.Reading != 0
	generates := j.Into.MayGenerateKey() && !hasMostKeys
	// One row made from another must not stop a standing upsert, whose input keeps changing.
	if !generates && j.ResolvesDuplicates && (p.isEdition() || j.from != "") {
		return
	}
	d.Relation = lineup.Relation{Added: own.rows(), Stored: since.Space.RepeatsSince(since.At)}
	if generates || held.Queried && !hasItsKeys {
		d.Relation.Stored = since.Space.QueriesSince(since.At)
	}
	j.add(own, Holding{Partial: true}, d)
}

// add joins a Doubt with any other of the same kind.
func (j *judge) add(own, kind Holding, d Doubt) {
	key := doubtKey{own, kind, d.Relation.By, d.Cause}
	at, found := j.places[key]
	if !found {
		j.places[key], j.verdict.Doubts = len(j.verdict.Doubts), append(j.verdict.Doubts, d)
		return
	}
	stored := &j.verdict.Doubts[at].Relation.Stored
	*stored = schema.Origins(slices.Concat(*stored, d.Relation.Stored)...)
}

func (j *judge) causeOf(p probe, m mark) cause {
	switch {
	case p.likeness == sameName && !sharesRow(p, m):
		return reusedName
	case j.from != "":
		return copied
	case p.file.isLake:
		return sameLake
	case p.isEdition():
		return otherEdition
	case m.Holding.Queried:
		return rebuilt
	case m.Holding.Partial || m.Holding.Undone:
		return incomplete
	case !m.Holding.covers(j.Filters):
		return otherWhere
	case p.likeness == formerContent:
		return lookalike
	case p.likeness == sameVersion || m.Name == p.file.nameHash():
		return loadedBefore
	}
	return otherName
}

// twinSearch looks for two files of one import that have the same rows, or share a run of them. It passes over files that
// only repeat a few rows: equal rows are meant there, and such files are alike by chance. So are an export's parts.
// The zero twinSearch finds none.
type twinSearch struct {
	// seen has the last file with each digest.
	seen     map[Digest]twin
	names    []string
	exported bool
	refusal  string
}

type twin struct {
	// place is in names. Folders is its Columns, under its Bare digest.
	place   int32
	folders uint32
}

func (s *twinSearch) add(load Load) {
	if s.seen == nil || s.refusal != "" || !load.OneFile || load.Holding.Reading != 0 || load.Files[0].isRepetitive {
		return
	}
	file := load.Files[0]
	s.names = append(s.names, file.URL)
	for _, d := range append([]Digest{file.identity(), file.Beginning, file.Bare}, file.Traits...) {
		if d == (Digest{}) {
			continue
		}
		own := twin{place: int32(len(s.names) - 1)}
		if d == file.Bare {
			own.folders = file.Folders.Columns
		}
		if s.exported {
			d = digestOf(string(d[:])+source.PartName(file.URL), 0)
		}
		if first, found := s.seen[d]; found && s.names[first.place] != file.URL && (own.folders == 0 || own.folders != first.folders) {
			s.refusal = listedTwice(s.names[first.place], file.URL)
		}
		s.seen[d] = own
	}
}

// sameRows is the Doubt of a job whose rows have been in a table before.
func sameRows(what string, origins schema.OriginSet) Doubt {
	return Doubt{Relation: lineup.Relation{Added: origins, Stored: origins, By: lineup.SameOrigin}, Cause: copied, What: what}
}

// conclude puts the surest causes first, and adds the rivals that no mark shows: a copy or an undo may bring any known row.
func (j *judge) conclude(ctx context.Context) (Verdict, error) {
	v := &j.verdict
	v.Known = len(j.known)
	slices.SortStableFunc(v.Doubts, func(a, b Doubt) int { return int(a.Cause) - int(b.Cause) })
	if j.skipRefusal != nil {
		v.Refusal = v.explain(*j.skipRefusal, j.Into)
	}
	if len(v.Doubts) == 0 {
		return *v, nil
	}
	sharers, err := j.sharers(ctx)
	if err != nil || len(sharers) == 0 {
		return *v, err
	}
	now, _, err := j.Catalog.Now(ctx)
	if err != nil {
		return *v, err
	}
	jobs, err := j.Catalog.JobsAt(ctx, now, sharers)
	maps.DeleteFunc(jobs, func(_ uint64, job fence.Job) bool {
		return job.Kind != fence.Undo && !strings.HasPrefix(job.Source, fence.CopySource)
	})
	v.Rivals = slices.AppendSeq(v.Rivals, maps.Keys(jobs))
	return *v, err
}
