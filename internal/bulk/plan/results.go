package plan

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// Assignment is one way to run a task.
type Assignment struct {
	Task
	// FirstID begins the task's block of generated ids. With 0 a task that needs some only counts them.
	FirstID uint64
	// MoreListed is how many bad rows it may list beyond the usual.
	MoreListed int `cbor:",omitempty"`
}

// Scatter orders assignments for an object store, which keeps neighbouring keys together: in key
// order a whole fleet would read from one server at a time. The pieces of a file keep their
// order, since a bad row is believed only once all pieces before it are done.
func Scatter(todo []Assignment) {
	turn := make(map[int]float64, len(todo))
	for _, a := range todo {
		if len(a.Pieces) == 0 {
			continue
		}
		piece := a.Pieces[0]
		turn[a.ID] = (float64(piece.Start) + rand.Float64()*float64(piece.End-piece.Start)) / float64(max(piece.Object.Size, 1))
	}
	slices.SortFunc(todo, func(a, b Assignment) int { return cmp.Compare(turn[a.ID], turn[b.ID]) })
}

// Producer is one run of a worker's process. Outputs do not outlive it.
type Producer struct {
	_       struct{} `cbor:",toarray"` // a fleet's manifest has hundreds, and goes to each node
	Node    placement.NodeID
	Session uint64
}

// OutputID names what a task made. Two runs that began at one place with the same ids made the same, and have one id.
type OutputID uint64

// Task is the task's ID.
func (id OutputID) Task() int { return int(uint32(id)) }

// Result is what a worker says of one assignment.
type Result struct {
	Task     int // its ID
	FirstID  uint64
	Producer Producer
	Bytes    int64 // of the output
	Longest  int   // of its rows
	// Shards are those that a small output has entries for. A large one may have some for any.
	Shards placement.ShardSet `cbor:",omitempty"`

	// Rows digests the rows as the worker encoded them. An index build only counts them.
	Rows verify.Digest
	// Origins are those of the rows of an import, a copy or an undo.
	Origins Origins `cbor:",omitzero"`
	// Want digests the entries that an index build's rows call for.
	Want map[schema.IndexID]verify.Digest `cbor:",omitempty"`
	// Corrected belongs to the task of a shard.
	Corrected Corrected `cbor:",omitzero"`
	// Extent sums the pieces' lines. Its Start and End matter for a file that was cut.
	Extent  format.Extent
	NeedIDs uint64
	MaxID   uint64
	// Filtered counts the rows that WHERE left out.
	Filtered int64 `cbor:",omitempty"`
	BadRows  BadRows
	// Unlisted counts the bad rows after those.
	Unlisted int `cbor:",omitempty"`
	// Unskippable is the first bad row of a dry run that would fail the import whatever max_bad_rows allows.
	Unskippable *format.Error `cbor:",omitempty"`
	// Contents has one for each of the task's pieces.
	Contents content.Files `cbor:",omitempty" since:"7"`
	// Sightings are the writers' conventions that the task met.
	Sightings []format.Sighting `cbor:",omitempty"`
	// Failure is what stopped the task: a broken file, or one bad row too many.
	Failure *format.Error
}

// Output names the result's.
func (r *Result) Output() OutputID {
	if r.FirstID == 0 && r.Extent.Start == 0 {
		return OutputID(r.Task)
	}
	return OutputID(xxh3.HashString(fmt.Sprint(r.FirstID, r.Extent.Start))<<32 | uint64(r.Task))
}

// Source names the outputs that count, of those that one worker holds.
type Source struct {
	_        struct{} `cbor:",toarray"`
	Producer Producer
	Outputs  []OutputID
}

// Results keeps one result for each task, and knows which of them can be believed.
type Results struct {
	tasks    []Task
	results  []*Result
	firstIDs []uint64
	// moreListed has that of the tasks that have needed some, by their place, and of the first: it alone refuses an input that is bad throughout.
	moreListed map[int]int
	// position has each task's place in the others, by its ID.
	position map[int]int
	// Input is set for a FinalPass.
	Input DraftInput
}

// NewResults starts with no task done.
func NewResults(tasks []Task) *Results {
	l := &Results{tasks: tasks, results: make([]*Result, len(tasks)), firstIDs: make([]uint64, len(tasks)), moreListed: map[int]int{0: MaxBadRows}, position: map[int]int{}}
	for i, task := range tasks {
		l.position[task.ID] = i
	}
	return l
}

// Clone returns a copy that keeps the results which l goes on to forget.
func (l *Results) Clone() *Results {
	clone := *l
	clone.results = slices.Clone(l.results)
	return &clone
}

// Accept makes r its task's result, in place of any other. It ignores one of a task that the plan has left out.
func (l *Results) Accept(r Result) {
	if task, ok := l.position[r.Task]; ok {
		l.results[task] = &r
	}
}

// HasSame reports whether r's task already has a result with the same output, wherever that was made.
func (l *Results) HasSame(r Result) bool {
	had := l.results[l.position[r.Task]]
	return had != nil && r.Failure == nil && had.Output() == r.Output() && had.Rows == r.Rows && had.Extent == r.Extent
}

// Position returns a task's place in file order.
func (l *Results) Position(id int) int { return l.position[id] }

// Forget drops the results whose outputs were on a node.
func (l *Results) Forget(node placement.NodeID) {
	l.ForgetWhere(func(p Producer) bool { return p.Node == node })
}

// ForgetWhere drops the results of the producers that are lost.
func (l *Results) ForgetWhere(lost func(Producer) bool) {
	for task, r := range l.results {
		if r != nil && lost(r.Producer) {
			l.results[task] = nil
		}
	}
}

// continues reports whether the task is a later piece of a file that was cut.
func (l *Results) continues(task int) bool {
	return task > 0 && len(l.tasks[task].Pieces) == 1 && len(l.tasks[task-1].Pieces) == 1 &&
		l.tasks[task].Pieces[0].Object.URL == l.tasks[task-1].Pieces[0].Object.URL
}

// before returns the result that says where a task must start, if there is one.
func (l *Results) before(task int) *Result {
	if !l.continues(task) || l.results[task-1] == nil || l.results[task-1].Failure != nil {
		return nil
	}
	return l.results[task-1]
}

func (l *Results) misaligned(task int) bool {
	before := l.before(task)
	return before != nil && l.results[task] != nil && l.results[task].Extent.Start != before.Extent.End
}

// Todo lists what must still run: tasks with no result, pieces whose guessed
// start their neighbour refutes, tasks that have since been given their ids, and those with bad rows to list.
func (l *Results) Todo() []Assignment {
	var todo []Assignment
	relist := l.toRelist()
	for task, r := range l.results {
		// A neighbour that is itself misaligned refutes nothing.
		refuted := l.misaligned(task) && !l.misaligned(task-1)
		if r != nil && !refuted && !relist[task] && (r.NeedIDs == 0 || l.firstIDs[task] == 0 || r.FirstID == l.firstIDs[task]) {
			continue
		}
		todo = append(todo, l.Assignment(l.tasks[task].ID))
	}
	return todo
}

// confirmed yields the results whose start is known to be a record boundary, with their places.
func (l *Results) confirmed(yield func(task int, r *Result) bool) {
	confirmed := false
	for task, r := range l.results {
		confirmed = r != nil && (!l.continues(task) || confirmed && l.before(task) != nil && !l.misaligned(task))
		if confirmed && !yield(task, r) {
			return
		}
	}
}

// Assignment returns the way to run a task, as far as the results tell.
func (l *Results) Assignment(id int) Assignment {
	task := l.position[id]
	a := Assignment{Task: l.tasks[task], FirstID: l.firstIDs[task], MoreListed: l.moreListed[task]}
	if before := l.before(task); before != nil {
		a.Pieces = slices.Clone(a.Pieces)
		a.Pieces[0].Moved = before.Extent.End - a.Pieces[0].Start
		a.Pieces[0].Start, a.Pieces[0].Exact = before.Extent.End, true
	}
	return a
}

// Totals sums the confirmed results: those whose start is known to be a record boundary.
type Totals struct {
	// Tasks counts the confirmed ones.
	Tasks int
	Rows  verify.Digest
	// Origins are of all rows that the tasks made, before on_duplicate has left any out.
	Origins Origins
	// Scanned has what an index build's rows call for.
	Scanned      verify.Report
	Corrected    Corrected
	Bytes        int64
	Longest      int
	SkippedLines int64
	Filtered     int64
	NeedIDs      uint64
	MaxID        uint64
	BadRows      []Place
	Failures     []Place
	Unskippable  []Place
	// Unchecked is the warning of objects whose store has not allowed their check, or empty.
	Unchecked string
	// Reread has the fields that releases up to 0.8 read otherwise.
	Reread []format.Usage
}

// Place is a spot in the input, and what is wrong there.
type Place struct {
	File   string
	Line   int64 // 0 for the whole file
	Column string
	Cause  string
	// Code and Text are as in format.Error.
	Code int    `cbor:",omitempty"`
	Text string `cbor:",omitempty"`
	// Stored is set if the Cause may quote a stored row.
	Stored bool `cbor:",omitempty" since:"8"`
}

// Where names the file and the line, or the row of a Parquet or Avro file.
func (p Place) Where() string {
	switch {
	case p.Line == 0:
		return p.File
	case strings.HasSuffix(strings.ToLower(p.File), ".parquet"), strings.HasSuffix(strings.ToLower(p.File), ".avro"):
		return fmt.Sprintf("%s, row %d", p.File, p.Line)
	}
	return fmt.Sprintf("%s, line %d", p.File, p.Line)
}

func (p Place) String() string {
	if p.Column == "" {
		return p.Where() + ": " + p.Cause
	}
	return fmt.Sprintf("%s, column %s: %s", p.Where(), p.Column, p.Cause)
}

// Totals leaves out unconfirmed pieces, since a wrong guess makes up bad rows. It has only
// the bad rows that are listed, and no failure that comes after others: Todo has those tasks run again.
func (l *Results) Totals() Totals {
	t := Totals{BadRows: slices.Clone(l.Input.BadRows)}
	var lines int64
	var seen conventions
	var summed source.Share
	for task, r := range l.confirmed {
		if !l.continues(task) {
			lines, summed = 0, source.Share{}
		}
		summed.Add(r.Extent.Share)
		if l.continues(task) {
			file := l.tasks[task].Pieces[0].Object
			if cause := summed.Mismatch(file); cause != "" {
				t.Failures = append(t.Failures, Place{File: file.URL, Cause: cause})
			}
		}
		if r.Unlisted == 0 || r.Failure == nil {
			t.Tasks++
		}
		t.Rows.Merge(r.Rows)
		t.Origins.Merge(r.Origins)
		t.Scanned.Merge(verify.Report{Want: r.Want})
		t.Corrected.Merge(r.Corrected)
		t.Bytes += r.Bytes
		t.Longest = max(t.Longest, r.Longest)
		t.SkippedLines += r.Extent.SkippedLines
		t.Filtered += r.Filtered
		t.NeedIDs += r.NeedIDs
		t.MaxID = max(t.MaxID, r.MaxID)
		t.BadRows = slices.Grow(t.BadRows, len(r.BadRows))
		for _, bad := range r.BadRows {
			t.BadRows = append(t.BadRows, l.place(task, lines, bad))
		}
		if r.Failure != nil && r.Unlisted == 0 {
			t.Failures = append(t.Failures, l.place(task, lines, *r.Failure))
		}
		if r.Unskippable != nil {
			t.Unskippable = append(t.Unskippable, l.place(task, lines, *r.Unskippable))
		}
		for _, s := range r.Sightings {
			seen.add(s, l.place(task, lines, format.Error{Piece: s.Piece, Line: s.Line, Column: s.Column}))
		}
		lines += r.Extent.Lines
	}
	t.Unchecked, t.Reread = seen.unchecked(), seen.reread()
	if t.Tasks == len(l.tasks) { // the last task may still remove a doubt
		t.Failures = append(t.Failures, seen.conflicts()...)
	}
	return t
}

// Place turns a line of a confirmed task's piece into a line of its file. If an
// earlier piece has since been forgotten, it names only the file.
func (l *Results) Place(id int, at format.Error) Place {
	task, lines := l.position[id], int64(0)
	for earlier := task; l.continues(earlier); earlier-- {
		if l.results[earlier-1] == nil {
			at.Line = 0
			break
		}
		lines += l.results[earlier-1].Extent.Lines
	}
	return l.place(task, lines, at)
}

func (l *Results) place(task int, linesBefore int64, at format.Error) Place {
	if t := l.tasks[task]; t.IsCorrection() && l.Input.Results != nil {
		return l.Input.place(at)
	} else if len(t.Pieces) == 0 {
		return Place{File: t.Table, Column: at.Column, Cause: at.Cause, Code: at.Code}
	}
	if at.Line > 0 {
		at.Line += linesBefore
	}
	return Place{File: l.tasks[task].Pieces[at.Piece].Object.URL, Line: at.Line, Column: at.Column, Cause: at.Cause, Code: at.Code, Text: at.Text}
}

// AssignIDs deals a block of ids to the tasks in file order. Every task must have a result.
func (l *Results) AssignIDs(first uint64) {
	for task, r := range l.results {
		l.firstIDs[task] = first
		first += r.NeedIDs
	}
}

// Sources lists one output for each task that has a result, by worker.
func (l *Results) Sources() []Source {
	var sources []Source
	at := map[Producer]int{}
	for _, r := range l.results {
		if r == nil || r.Bytes == 0 {
			continue
		}
		i, ok := at[r.Producer]
		if !ok {
			i, at[r.Producer] = len(sources), len(sources)
			sources = append(sources, Source{Producer: r.Producer})
		}
		sources[i].Outputs = append(sources[i].Outputs, r.Output())
	}
	slices.SortStableFunc(sources, func(a, b Source) int { return cmp.Compare(a.Producer.Node, b.Producer.Node) })
	return sources
}
