package loaded

import (
	"cmp"
	"context"
	"slices"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// attempt is a job's own record. A job that begins again may leave out files that it had entered, so only its last attempt counts.
type attempt struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// Mingled is set if rows of its input met stored ones, which keep their origins.
	Mingled Moment `cbor:"2,keyasint,omitzero"`
	// ReliedAt, if it left the stored rows in place of its own, is the version at which it saw them.
	ReliedAt mvcc.Timestamp `cbor:"3,keyasint,omitempty"`
	// LastMet is as in a Holding.
	LastMet uint64 `cbor:"4,keyasint,omitempty" since:"8"`
}

type jobState struct {
	attempt
	published bool
}

// event is one of the few things that concern a whole ledger. That of job 0 ends the search for earlier releases' records.
type event struct {
	Job uint64 `cbor:"1,keyasint,omitempty"`
	// Summary is what the job brought with its Loads.
	Summary Summary `cbor:"2,keyasint,omitzero"`
	// Declares is set by mark_loaded, and FoundEmpty by a load that has found no row which may be an unknown file's.
	Declares   bool `cbor:"3,keyasint,omitempty"`
	FoundEmpty bool `cbor:"4,keyasint,omitempty"`
	// LossSeen is the time of the table's last accepted loss before the job.
	LossSeen int64 `cbor:"5,keyasint,omitempty"`
	Undo     undo  `cbor:"6,keyasint,omitzero"`
	// Inherits has the keys of the schema.Donors whose files have been taken in. Such an event is no job's.
	Inherits []uint64 `cbor:"7,keyasint,omitempty" since:"8"`
	// At is when it was recorded, if that was for FoundEmpty.
	At mvcc.Timestamp `cbor:"8,keyasint,omitempty" since:"8"`
	// Predates is set by the first import of a file that is older than the end of a Gap.
	Predates bool `cbor:"9,keyasint,omitempty" since:"8"`
}

// undo is a job that has taken back another, each with its version.
type undo struct {
	_                  struct{} `cbor:",toarray"`
	Job, By            uint64
	Version, ByVersion mvcc.Timestamp
}

// Gap says that a table may hold files of which it has no mark, as after a dump's restore or an accepted loss.
// The zero Gap says that it holds none.
type Gap struct {
	// UnknownUntil is when the last of them can have been loaded, in nanoseconds since 1970.
	UnknownUntil int64 `cbor:",omitempty"`
	// Declared is set once a user has said, by mark_loaded, which files those are.
	Declared bool `cbor:",omitempty"`
	// OnlyQueries says that only rows from queries can be theirs: see schema.Donor.
	OnlyQueries bool `cbor:",omitempty" since:"8"`
}

// hides reports whether a file that was last written at a time may be in the table.
// Until the files are declared a time proves nothing, since one that is touched or copied gets a new one.
// One that a client sends has none, and was written as it came.
func (g Gap) hides(modified int64) bool {
	return g != Gap{} && (!g.Declared || modified != 0 && modified <= g.UnknownUntil)
}

// join is the Gap of a table that has the rows of both.
func (g Gap) join(other Gap) Gap {
	switch {
	case g == Gap{}:
		return other
	case other == Gap{}:
		return g
	}
	return Gap{max(g.UnknownUntil, other.UnknownUntil), g.Declared && other.Declared, g.OnlyQueries && other.OnlyQueries}
}

// queried has the origins of all rows that queries have made, in any cluster.
var queried = schema.OriginSpace(0).QueriesSince(0)

// copied returns what a copy of some rows has of the Gap.
func (g Gap) copied(origins schema.OriginSet) Gap {
	if g.OnlyQueries && !queried.Overlaps(origins) {
		return Gap{}
	}
	return g
}

// Summary is what a ledger knows beside its Loads.
type Summary struct {
	Gap
	// Former is set if it has digests that an earlier release made. To find a file by those takes more reading.
	Former bool `cbor:",omitempty" since:"7"`
	// Converted is set if some of them are from before 0.6, and mark_loaded has not been run since.
	Converted bool `cbor:",omitempty"`
	// Pending is only in backups. It is set if their Loads include some that the table had yet to take in.
	Pending bool `cbor:",omitempty" since:"8"`
	// Renumbered and Edited are only in the backups of 0.7.0. The first says that a row may have got another key.
	Renumbered bool   `cbor:",omitempty"`
	Edited     uint64 `cbor:",omitempty"`
}

// State is what a ledger's events add up to.
type State struct {
	Summary
	// Watched, unless 0, is the UnknownUntil of the Gaps that have ended since the last event that Predates.
	Watched int64 `cbor:",omitempty" since:"8"`
	undos   []undo
	// lossSeen and inherited are as in events. The table has yet to take in the files of the pending donors.
	lossSeen  int64
	inherited []uint64
	pending   []schema.Donor
	// ended has the Gaps that loads have ended. An undo may bring their rows back.
	ended []endedGap
	// unconverted is set if the table is older than the ledger, and its earlier records have not been taken in.
	unconverted bool
}

type endedGap struct {
	Gap
	by event
	// suspect, unless 0, is the first job that has since loaded a file which may be one of the Gap's.
	suspect uint64
}

// reopenedBy returns the Gap of the rows that a job with some version has removed, and its first suspect.
func (s State) reopenedBy(job uint64, version mvcc.Timestamp) (gap Gap, suspect uint64) {
	for _, e := range s.ended {
		if version < e.by.At || e.by.At == 0 && job < e.by.Job {
			gap, suspect = gap.join(e.Gap), cmp.Or(suspect, e.suspect)
		}
	}
	return gap, suspect
}

// Withdrawals changes whenever a file may have ceased to be loaded.
func (s State) Withdrawals() int64 { return s.lossSeen + int64(len(s.undos)) }

func (s *State) seeLoss(at int64) {
	if at > s.lossSeen {
		s.Gap, s.lossSeen = s.join(Gap{UnknownUntil: at}), at
	}
}

func (s *State) apply(e event) {
	if s.inherited = append(s.inherited, e.Inherits...); e.Job == 0 && e.Inherits == nil { // it has taken in the table's own Gap
		s.Gap, s.lossSeen, s.unconverted = Gap{}, e.LossSeen, false
	}
	s.seeLoss(e.LossSeen)
	if e.FoundEmpty {
		s.Watched = max(s.Watched, s.UnknownUntil)
		s.Gap, s.ended = Gap{}, append(s.ended, endedGap{Gap: s.Gap, by: e})
	}
	for i := 0; i < len(s.ended) && e.Predates; i++ {
		s.ended[i].suspect, s.Watched = cmp.Or(s.ended[i].suspect, e.Job), 0
	}
	s.Declared = s.Declared || e.Declares && s.Gap != Gap{}
	s.Gap = s.join(e.Summary.Gap)
	s.Former, s.Converted = s.Former || e.Summary.Former, s.Converted && !e.Declares || e.Summary.Converted
	if e.Undo != (undo{}) {
		s.undos = append(s.undos, e.Undo)
	}
}

// Open returns the ledger's state. It comes before any other use by a job, since it takes in the records of earlier releases.
func (l Ledger) Open(ctx context.Context) (state State, _ error) {
	read := func(r *reader) error {
		err := r.readState(ctx)
		if err == nil {
			state = r.state
		}
		return err
	}
	if err := l.view(ctx, read); err != nil || !state.unconverted {
		return state, err
	}
	if err := l.convert(ctx); err != nil {
		return state, err
	}
	err := l.view(ctx, read)
	return state, err
}

func (r *reader) readState(ctx context.Context) error {
	if r.hasState {
		return nil
	}
	var events []event
	var jobs []uint64
	err := scan(ctx, r, r.rangeOf(kindEvent, nil), func(_ []byte, e event) error {
		events, jobs = append(events, e), append(jobs, e.Job)
		return nil
	})
	if err == nil {
		err = r.readJobs(ctx, jobs)
	}
	if err != nil {
		return err
	}
	state := State{Summary: Summary{Gap: Gap{UnknownUntil: r.table.RestoredAt}}, unconverted: r.table.OldOrigin() != 0}
	for _, e := range events {
		if e.Job == 0 || r.jobs[e.Job].published {
			state.apply(e)
		}
		state.Former = state.Former || e.Summary.Former // a copy that is still running has entered such digests too
	}
	state.seeLoss(r.lossAt())
	state.pending = slices.DeleteFunc(r.table.Inheritance(), state.hasInherited)
	r.state, r.hasState = state, true
	return nil
}

// lossAt is when the table last lost data, which may include a part of its ledger, or 0.
func (r *reader) lossAt() int64 {
	if at := r.tx.View().Losses.RecordsLostAt(r.id); !at.IsZero() {
		return at.UnixNano()
	}
	return 0
}

// readJobs fetches the states of those that it has not met yet, all at once.
func (r *reader) readJobs(ctx context.Context, jobs []uint64) error {
	var unmet []uint64
	var attemptKeys, publishedKeys [][]byte
	for _, job := range jobs {
		if _, met := r.jobs[job]; !met && job != 0 {
			r.jobs[job], unmet = jobState{}, append(unmet, job)
			attemptKeys = append(attemptKeys, r.jobKey(kindAttempt, job))
		}
	}
	if len(unmet) == 0 {
		return nil
	}
	attempts, err := get[attempt](ctx, r, attemptKeys)
	if err != nil {
		return err
	}
	for i, job := range unmet {
		publishedKeys = append(publishedKeys, r.jobKey(kindPublished, stamp{Job: job, Epoch: attempts[i].Epoch}.sharer()))
	}
	published, err := get[bool](ctx, r, publishedKeys)
	if err != nil {
		return err
	}
	recent := r.table.RecentImports()
	for i, job := range unmet {
		sharer := stamp{Job: job, Epoch: attempts[i].Epoch}.sharer()
		isRecent := slices.ContainsFunc(recent, func(i schema.Import) bool { return i.Job == sharer })
		r.jobs[job] = jobState{attempts[i], published[i] || isRecent}
	}
	return nil
}

// readFor fetches all that resolve needs for some marks.
func (r *reader) readFor(ctx context.Context, marks ...[]mark) error {
	var jobs []uint64
	for _, some := range marks {
		for _, m := range some {
			if len(jobs) == 0 || jobs[len(jobs)-1] != m.By.Job {
				jobs = append(jobs, m.By.Job)
			}
		}
	}
	if len(jobs) == 0 {
		return nil
	}
	if err := r.readState(ctx); err != nil {
		return err
	}
	return r.readJobs(ctx, jobs)
}

// resolve returns an entry's Holding with all that has happened since. It reports false unless its job was published, or may have been.
func (r *reader) resolve(by stamp, h Holding) (_ Holding, counts bool) {
	if h.HeirOf != 0 && slices.Contains(r.table.Lineage.Replaced(), h.HeirOf) {
		h.HeirOf = 0
	}
	if by.Job == 0 {
		return h, true
	}
	job, lost := r.jobs[by.Job], r.tx.View().Losses.LostJob(r.id, by.Job)
	if job.Mingled != (Moment{}) && h.Origins != (schema.OriginRange{}) && !h.Origins.First.IsInserted() {
		h.Mingled, h.Since, h.LastMet = true, job.Mingled, max(h.LastMet, job.LastMet)
	}
	h.Partial = h.Partial || lost
	for _, u := range r.state.undos {
		isRevived := h.Origins != schema.OriginRange{} && r.table.Lineage.Revived.Covers(u.Version, u.ByVersion)
		h.Undone = h.Undone || u.Job == by.Job && !isRevived
		h.Partial = h.Partial || u.Job == by.Job && isRevived
		h.Partial = h.Partial || u.Version < job.ReliedAt && u.Job != by.Job && (job.ReliedAt < u.ByVersion || by.Job < u.By)
	}
	return h, lost || job.published && job.Epoch == by.Epoch
}

// counting returns the marks that count, resolved.
func (r *reader) counting(marks []mark) (counted []mark) {
	for _, m := range marks {
		var counts bool
		if m.Holding, counts = r.resolve(m.By, m.Holding); counts && m.Holding.HeirOf == 0 {
			counted = append(counted, m)
		}
	}
	return counted
}
