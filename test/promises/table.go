package promises

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Table is the record of a round on one table. Its rows come in batches, and its batches in stories. Only the
// batches of one story can be in each other's way, so each story has a small model of its own.
type Table struct {
	Name      string
	Stories   []*Story
	Snapshots []Snapshot
	Others    []Request // that change no row
	Flaws     []string  // that the final inspection saw
}

// Tally stands for the rows of a batch.
type Tally struct{ Rows, Sum int }

// Batch is the rows of one input.
type Batch struct {
	ID int
	Tally
	Broken bool // its last line is bad, so it never loads
}

// Rivalry is what the batches of a story have in common.
type Rivalry string

// The rivalries. The last three matter only once the story's migration has succeeded.
const (
	NoRivalry Rivalry = "nothing"
	AllKeys   Rivalry = "every primary key"
	OneKey    Rivalry = "one primary key"
	OneCode   Rivalry = "one unique value"
	OneTag    Rivalry = "one value of a new unique index"
	Heavy     Rivalry = "a row that breaks a new CHECK"
	Null      Rivalry = "a NULL in a new NOT NULL column"
)

// Story is a few batches, and the steps that add and remove them.
type Story struct {
	Rivalry Rivalry
	Batches []Batch
	Steps   []Step
}

// Set has a bit for each batch of a story.
type Set uint

// Verb is what a step does.
type Verb string

// The verbs.
const (
	Add          Verb = "add"
	Replace      Verb = "replace"
	ReplaceWhere Verb = "replace where"
	AddIfFree    Verb = "add if free"
	Delete       Verb = "delete"
	Undo         Verb = "undo" // takes Batch out, and brings Restores back
	Constrain    Verb = "constrain"
)

// Step is a request that may change a story's rows.
type Step struct {
	Request
	Verb            Verb
	Batch, Restores Set
	Once            bool // it has a label or skip_loaded
	Writes          bool // its rows come from a transaction or a query, and not from an import
}

func (s Step) imports() bool { return s.Batch != 0 && s.Verb != Undo && !s.Writes }

// precedes reports whether s surely has the earlier place. An import gets its place with its job's number, but a DELETE before that.
func (s Step) precedes(other Step) bool {
	job, unnumbered := strconv.Atoi(s.Job)
	otherJob, otherUnnumbered := strconv.Atoi(other.Job)
	if unnumbered == nil && otherUnnumbered == nil && other.imports() {
		return job < otherJob
	}
	if !s.Accepted.IsZero() {
		return s.Accepted.Before(other.Sent)
	}
	return !s.unknown() && s.Back.Before(other.Sent)
}

// Snapshot is a read of the whole table, which must show it as it was at one moment between Sent and Back.
type Snapshot struct {
	Request
	Batches map[int]Tally
	Again   map[int]Tally // what a second read of the same transaction gave
	Counts  []int         // what COUNT(*) gave in that transaction
}

// Requests implements Record.
func (t *Table) Requests() []Request {
	all := slices.Clone(t.Others)
	for _, story := range t.Stories {
		for _, step := range story.Steps {
			all = append(all, step.Request)
		}
	}
	for _, snapshot := range t.Snapshots {
		all = append(all, snapshot.Request)
	}
	return all
}

// Judge implements Record.
func (t *Table) Judge() []Finding {
	var found findings
	for _, request := range t.Requests() {
		found.judgeAlone(request)
	}
	for _, flaw := range t.Flaws {
		found.add(Unsound, "%s", flaw)
	}
	t.judgeWholeness(&found)
	t.judgeOrder(&found)
	for _, story := range t.Stories {
		story.judge(t.Snapshots, &found)
	}
	return found
}

func (t *Table) judgeWholeness(found *findings) {
	whole := map[int]Tally{}
	for _, story := range t.Stories {
		for _, batch := range story.Batches {
			whole[batch.ID] = batch.Tally
		}
	}
	for _, snapshot := range t.Snapshots {
		rows := 0
		for id, tally := range snapshot.Batches {
			rows += tally.Rows
			if tally != whole[id] {
				found.add(Partial, "batch %d is %+v, but was read as %+v by %s", id, whole[id], tally, snapshot.Request)
			}
		}
		if snapshot.Again != nil && !maps.Equal(snapshot.Batches, snapshot.Again) {
			found.add(Mixed, "%v and then %v in %s", snapshot.Batches, snapshot.Again, snapshot.Request)
		}
		if differ(append(snapshot.Counts, rows)) {
			found.add(Miscounted, "%d rows were counted as %v in %s", rows, snapshot.Counts, snapshot.Request)
		}
	}
}

// judgeOrder looks across stories: of the batches that nothing removes, a snapshot has all that a smaller one has.
func (t *Table) judgeOrder(found *findings) {
	var lasting []int
	for _, story := range t.Stories {
		removes := func(s Step) bool { return slices.Contains([]Verb{Replace, ReplaceWhere, Delete, Undo}, s.Verb) }
		if !slices.ContainsFunc(story.Steps, removes) {
			for _, batch := range story.Batches {
				lasting = append(lasting, batch.ID)
			}
		}
	}
	seen := func(s Snapshot) []int {
		return slices.DeleteFunc(slices.Clone(lasting), func(id int) bool { return s.Batches[id].Rows == 0 })
	}
	sorted := slices.Clone(t.Snapshots)
	slices.SortFunc(sorted, func(a, b Snapshot) int { return len(seen(a)) - len(seen(b)) })
	for i := 1; i < len(sorted); i++ {
		for _, id := range seen(sorted[i-1]) {
			if sorted[i].Batches[id].Rows == 0 {
				found.add(Forked, "%v in %s\n%v in %s",
					seen(sorted[i-1]), sorted[i-1].Request, seen(sorted[i]), sorted[i].Request)
				return
			}
		}
	}
}

// state is all that the model knows of a story.
type state struct {
	stored      Set
	loaded      Set // whose labels and files the table remembers
	tried       Set // whose steps have had their moment
	constrained bool
}

func (s *Story) allows(now state) bool {
	count := bits.OnesCount(uint(now.stored))
	switch s.Rivalry {
	case AllKeys, OneKey, OneCode:
		return count <= 1
	case OneTag:
		return count <= 1 || !now.constrained
	case Heavy, Null:
		return count == 0 || !now.constrained
	}
	return true
}

// rows counts those of a set of batches.
func (s *Story) rows(set Set) (rows int) {
	for i, batch := range s.Batches {
		if set&(1<<i) != 0 {
			rows += batch.Rows
		}
	}
	return rows
}

// run gives the state after a step other than a DELETE, and the outcome that it must report.
func (s *Story) run(before state, step Step) (state, Outcome) {
	if step.Once && before.loaded&step.Batch != 0 {
		return before, Attached
	}
	after := before
	after.loaded |= step.Batch
	switch step.Verb {
	case Add:
		if before.stored&step.Batch != 0 {
			return before, Violation
		}
		after.stored |= step.Batch
	case Replace, ReplaceWhere:
		after.stored = step.Batch
	case AddIfFree:
		if before.stored == 0 {
			after.stored = step.Batch
		}
	case Undo:
		if before.stored != step.Batch {
			return before, Violation
		}
		after.stored, after.loaded = step.Restores, before.loaded&^step.Batch
	case Constrain:
		after.constrained = true
	}
	if !s.allows(after) {
		return before, Violation
	}
	return after, Done
}

// next lists the states that can follow an event, which is a Step or the Set that a snapshot had.
func (s *Story) next(current, event, _ any) (states []any) {
	before := current.(state)
	step, isStep := event.(Step)
	if !isStep {
		return only(before, event.(Set) == before.stored)
	}
	if step.Outcome == Done && s.awaitedBy(step)&^before.tried != 0 {
		return nil
	}
	before.tried |= step.Batch
	after, outcome := s.run(before, step)
	unknown := step.unknown()
	later, maybeLater := s.laterThan(step)
	switch {
	case step.Verb == Delete:
		spared, missable := before.stored&later, before.stored&(maybeLater|s.missableBy(step))
		for missed := range missable + 1 {
			after.stored = missed
			fits := unknown || step.Outcome == Done && step.Rows == s.rows(before.stored&^missed)
			states = append(states, only(after, fits && missed&^missable == 0 && spared&^missed == 0)...)
		}
		return states
	case step.Outcome == Reloaded:
		return only(before, before.loaded&step.Batch != 0)
	case step.imports() && step.Verb == Replace && before.stored&maybeLater != 0:
		kept := before
		kept.loaded = after.loaded
		states = only(kept, unknown || step.Outcome == Done)
	case step.Verb == ReplaceWhere && before.stored&maybeLater != 0:
		states = only(before, unknown || step.Outcome == Violation)
	}
	harmsLater := outcome == Done && before.stored&later&^after.stored != 0
	return append(states, only(after, !harmsLater && (unknown || step.Outcome == outcome))...)
}

func only(next state, possible bool) []any {
	if possible {
		return []any{next}
	}
	return nil
}

// batchesOf returns the batches that some of the steps which meet a test may have stored.
func (s *Story) batchesOf(test func(Step) bool) (set Set) {
	for _, step := range s.Steps {
		if step.Verb != Undo && (step.Outcome == Done || step.unknown()) && test(step) {
			set |= step.Batch
		}
	}
	return set
}

// laterThan returns the batches that surely came by an import that was sent after a step, and those that may have.
func (s *Story) laterThan(step Step) (surely, maybe Set) {
	maybe = s.batchesOf(func(other Step) bool { return other.imports() && !other.precedes(step) })
	return maybe &^ s.batchesOf(func(other Step) bool { return !other.imports() || !step.precedes(other) }), maybe
}

// awaitedBy has the batches of the imports that must have ended before a removal's job takes effect.
func (s *Story) awaitedBy(removal Step) (set Set) {
	for _, step := range s.Steps {
		awaited := removal.Verb == ReplaceWhere || removal.Verb == Delete && removal.Job != "" && step.Verb != Add
		if awaited && step.imports() && step.precedes(removal) && (step.Outcome == Done || step.Outcome == Violation) {
			set |= step.Batch
		}
	}
	return set
}

// missableBy has the batches that may have come after a DELETE's snapshot. For a job those are only plain imports':
// it waits for the earlier ones that correct rows, and keeps writers off its own.
func (s *Story) missableBy(deletion Step) Set {
	return s.batchesOf(func(step Step) bool {
		overlaps := step.Back.After(deletion.Sent) || step.unknown()
		return overlaps && (deletion.Job == "" || step.imports() && step.Verb == Add)
	})
}

func (s *Story) judge(snapshots []Snapshot, found *findings) {
	var events []porcupine.Operation
	var lines []string
	for _, step := range s.Steps {
		lines = append(lines, step.String())
		broken := step.Batch != 0 && s.Batches[bits.TrailingZeros(uint(step.Batch))].Broken
		if step.Outcome == Done && (broken || step.Verb == Add && step.Rows != s.rows(step.Batch)) {
			found.add(Miscounted, "%s", step.Request)
		}
		if step.Outcome != Retry && step.Outcome != Aborted && !broken {
			events = append(events, step.operation(step))
		}
	}
	for _, snapshot := range snapshots {
		events = append(events, snapshot.operation(s.in(snapshot)))
	}
	model := porcupine.NondeterministicModel{Init: func() []any { return []any{state{}} }, Step: s.next}
	if porcupine.CheckOperationsTimeout(model.ToModel(), events, time.Minute) != porcupine.Ok {
		found.add(Impossible, "batches %v share %s:\n%s", s.Batches, s.Rivalry,
			strings.Join(append(lines, s.changes(snapshots)...), "\n"))
	}
}

func (s *Story) in(snapshot Snapshot) (set Set) {
	for i, batch := range s.Batches {
		if snapshot.Batches[batch.ID].Rows > 0 {
			set |= 1 << i
		}
	}
	return set
}

// changes describes the snapshots on both sides of each change in what they had of the story.
func (s *Story) changes(snapshots []Snapshot) (lines []string) {
	sorted := slices.SortedFunc(slices.Values(snapshots), func(a, b Snapshot) int { return a.Sent.Compare(b.Sent) })
	for i, snapshot := range sorted {
		set := s.in(snapshot)
		if i == 0 || i == len(sorted)-1 || set != s.in(sorted[i-1]) || set != s.in(sorted[i+1]) {
			lines = append(lines, fmt.Sprintf("saw set %b from %s", set, snapshot.Request))
		}
	}
	return lines
}
