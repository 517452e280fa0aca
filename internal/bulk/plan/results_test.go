package plan

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/placement"
)

// model is a file of one-line records, read by a worker whose guesses are often wrong.
type model struct {
	starts []int64 // of the records, and the end of the file
	random *rand.Rand
}

func (m model) read(a Assignment) Result {
	piece := a.Pieces[0]
	first, _ := slices.BinarySearch(m.starts, piece.Start)
	end, _ := slices.BinarySearch(m.starts, max(piece.End, piece.Start))
	r := Result{Task: a.ID, FirstID: a.FirstID, Bytes: 1, Producer: Producer{Node: placement.NodeID(m.random.IntN(3))}}
	r.Extent = format.Extent{Start: m.starts[first], End: m.starts[end], Lines: int64(end - first)}
	r.Rows.Count, r.NeedIDs = uint64(end-first), uint64(end-first)
	if !piece.Exact && m.random.IntN(2) == 0 {
		r.Extent.Start, r.Extent.End, r.Rows.Count = r.Extent.Start+1, min(r.Extent.End+m.random.Int64N(2), piece.Object.Size), 1000
		if m.random.IntN(2) == 0 {
			r.Failure = &format.Error{Line: 1, Cause: "made up by a wrong guess"}
		}
	}
	return r
}

func TestBadRowsAreListedWholeOrTheJobIsRefused(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		tolerance, counts, all := []int{0, 5000, MaxBadRows}[seed%3], make([]int, 1+random.IntN(12)), 0
		tasks := make([]Task, len(counts))
		for i := range tasks {
			tasks[i] = Task{ID: i, Pieces: []format.Piece{{Object: source.Object{URL: strconv.Itoa(i)}}}}
			counts[i] = random.IntN([]int{1, 1100, tolerance/4 + 1, 3*tolerance + 1}[random.IntN(2+int(seed/3%3))])
			all += counts[i]
		}
		results := NewResults(tasks)
		totals := results.Totals()
		for todo := results.Todo(); len(todo) > 0 && len(totals.BadRows) <= tolerance; todo = results.Todo() {
			for _, a := range todo {
				r := Result{Task: a.ID}
				for line := range min(counts[a.ID], tolerance+1) {
					r.AddBadRow(&a, format.Error{Line: int64(line + 1)})
				}
				if r.BadRowCount() > tolerance {
					r.Failure = &format.Error{}
				}
				results.Accept(r)
			}
			totals = results.Totals()
			require.LessOrEqual(t, len(totals.BadRows), mostListed+len(tasks)*usuallyListed, "seed %d", seed)
			require.True(t, len(totals.Failures) == 0 || len(totals.BadRows) > tolerance, "seed %d", seed)
		}
		require.Equal(t, min(all, tolerance+1), min(len(totals.BadRows), tolerance+1), "seed %d", seed)
	}
}

func TestEveryRecordIsConsumedOnce(t *testing.T) {
	for seed := range uint64(300) {
		m := model{starts: []int64{0}, random: rand.New(rand.NewPCG(seed, 1))}
		for range 60 {
			m.starts = append(m.starts, m.starts[len(m.starts)-1]+2+2*m.random.Int64N(40))
		}
		object := source.Object{URL: "file:///a.csv", Size: m.starts[60]}
		var tasks []Task
		for start := int64(0); start < object.Size; start += 50 {
			tasks = append(tasks, Task{ID: len(tasks), Pieces: []format.Piece{{Object: object, Start: start, End: min(start+50, object.Size), Exact: start == 0}}})
		}

		results, losses := NewResults(tasks), 3
		settle := func() {
			for todo := results.Todo(); len(todo) > 0; todo = results.Todo() {
				for _, i := range m.random.Perm(len(todo)) {
					results.Accept(m.read(todo[i]))
					require.Empty(t, results.Totals().Failures, "seed %d", seed)
				}
				if losses--; losses >= 0 {
					results.Forget(placement.NodeID(losses))
				}
			}
		}
		settle()
		results.AssignIDs(101)
		settle()

		totals := results.Totals()
		require.Equal(t, []int{len(tasks), 60}, []int{totals.Tasks, int(totals.Rows.Count)}, "seed %d", seed)
		for task, r := range results.results {
			if line, _ := slices.BinarySearch(m.starts, r.Extent.Start); r.NeedIDs > 0 {
				require.EqualValues(t, 101+line, r.FirstID, "ids follow the file's order")
				require.EqualValues(t, line+1, results.Place(task, format.Error{Line: 1}).Line)
			}
		}
	}
}

func TestSmallFilesShareTasksAndPiecesDoNot(t *testing.T) {
	objects := night(9, ".csv", 1000)
	objects[4].Size = 2 * smallestTask
	var lengths []int
	for _, task := range cutAll(t, 100, objects) {
		lengths = append(lengths, len(task.Pieces))
	}
	require.Equal(t, []int{4, 1, 1, 4}, lengths)
}

func TestPlaceAfterALostPieceNamesOnlyTheFile(t *testing.T) {
	object := source.Object{URL: "file:///a.csv", Size: 100}
	results := NewResults([]Task{{Pieces: []format.Piece{{Object: object, End: 50}}}, {ID: 1, Pieces: []format.Piece{{Object: object, Start: 50, End: 100}}}})
	results.Accept(Result{Task: 0, Producer: Producer{Node: 1}, Extent: format.Extent{End: 50, Lines: 5}})
	results.Accept(Result{Task: 1, Producer: Producer{Node: 2}, Extent: format.Extent{Start: 50, End: 100, Lines: 5}})
	require.Equal(t, "file:///a.csv, line 7", results.Place(1, format.Error{Line: 2}).Where())
	results.Forget(1)
	require.Equal(t, "file:///a.csv", results.Place(1, format.Error{Line: 2}).Where())
}

func TestScatterMixesFilesAndKeepsTheOrderOfPieces(t *testing.T) {
	const pieces, files = 100, 100
	var todo []Assignment
	for i := range int64(pieces + files) {
		piece := format.Piece{Object: source.Object{Size: 10}, End: 10}
		if i < pieces {
			piece = format.Piece{Object: source.Object{Size: 10 * pieces}, Start: 10 * i, End: 10*i + 10}
		}
		todo = append(todo, Assignment{Task: Task{ID: int(i), Pieces: []format.Piece{piece}}})
	}
	Scatter(todo)
	var cut, whole []int
	for _, a := range todo {
		if a.ID < pieces {
			cut = append(cut, a.ID)
		} else {
			whole = append(whole, a.ID)
		}
	}
	require.Len(t, cut, pieces)
	require.IsIncreasing(t, cut)
	require.False(t, slices.IsSorted(whole))
}
