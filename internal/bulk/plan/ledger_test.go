package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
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
	r := Result{Task: a.Task, FirstID: a.FirstID, Bytes: 1, Holder: Holder{Node: placement.NodeID(m.random.IntN(3))}}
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

func TestEveryRecordIsConsumedOnce(t *testing.T) {
	for seed := range uint64(300) {
		m := model{starts: []int64{0}, random: rand.New(rand.NewPCG(seed, 1))}
		for range 60 {
			m.starts = append(m.starts, m.starts[len(m.starts)-1]+2+2*m.random.Int64N(40))
		}
		object := source.Object{URL: "file:///a.csv", Size: m.starts[60]}
		var tasks []Task
		for start := int64(0); start < object.Size; start += 50 {
			tasks = append(tasks, Task{{Object: object, Start: start, End: min(start+50, object.Size), Exact: start == 0}})
		}

		ledger, losses := NewLedger(tasks), 3
		settle := func() {
			for todo := ledger.Todo(); len(todo) > 0; todo = ledger.Todo() {
				for _, i := range m.random.Perm(len(todo)) {
					ledger.Accept(m.read(todo[i]))
					require.Empty(t, ledger.Totals().Failures, "seed %d", seed)
				}
				if losses--; losses >= 0 {
					ledger.Forget(placement.NodeID(losses))
				}
			}
		}
		settle()
		ledger.AssignIDs(101)
		settle()

		totals := ledger.Totals()
		require.Equal(t, []int{len(tasks), 60}, []int{totals.Tasks, int(totals.Rows.Count)}, "seed %d", seed)
		for task, r := range ledger.results {
			if line, _ := slices.BinarySearch(m.starts, r.Extent.Start); r.NeedIDs > 0 {
				require.EqualValues(t, 101+line, r.FirstID, "ids follow the file's order")
				require.EqualValues(t, line+1, ledger.Place(task, format.Error{Line: 1}).Line)
			}
		}
	}
}

func TestSmallFilesShareTasksAndPiecesDoNot(t *testing.T) {
	var files [][]format.Piece
	for i := range 100 {
		object := source.Object{URL: fmt.Sprint("file:///", i), Size: 1000}
		pieces := []format.Piece{{Object: object, End: 1000}}
		if i == 50 {
			pieces = []format.Piece{{Object: object, End: 500}, {Object: object, Start: 500, End: 1000}}
		}
		files = append(files, pieces)
	}
	p := Import(Recipe{Table: table(t), Shards: 4}, files, smallestTask)
	require.Equal(t, slices.Concat(files...), []format.Piece(slices.Concat(p.Tasks...)))
	var sizes []int
	for _, task := range p.Tasks {
		sizes = append(sizes, len(task))
	}
	require.Equal(t, []int{30, 20, 1, 1, 30, 19}, sizes)
}

func TestPlaceAfterALostPieceNamesOnlyTheFile(t *testing.T) {
	object := source.Object{URL: "file:///a.csv", Size: 100}
	ledger := NewLedger([]Task{{{Object: object, End: 50}}, {{Object: object, Start: 50, End: 100}}})
	ledger.Accept(Result{Task: 0, Holder: Holder{Node: 1}, Extent: format.Extent{End: 50, Lines: 5}})
	ledger.Accept(Result{Task: 1, Holder: Holder{Node: 2}, Extent: format.Extent{Start: 50, End: 100, Lines: 5}})
	require.Equal(t, "file:///a.csv, line 7", ledger.Place(1, format.Error{Line: 2}).Where())
	ledger.Forget(1)
	require.Equal(t, "file:///a.csv", ledger.Place(1, format.Error{Line: 2}).Where())
}

func TestScatterMixesFilesAndKeepsTheOrderOfPieces(t *testing.T) {
	const pieces, files = 100, 100
	var todo []Assignment
	for i := range int64(pieces + files) {
		piece := format.Piece{Object: source.Object{Size: 10}, End: 10}
		if i < pieces {
			piece = format.Piece{Object: source.Object{Size: 10 * pieces}, Start: 10 * i, End: 10*i + 10}
		}
		todo = append(todo, Assignment{Task: int(i), Pieces: Task{piece}})
	}
	Scatter(todo)
	var cut, whole []int
	for _, a := range todo {
		if a.Task < pieces {
			cut = append(cut, a.Task)
		} else {
			whole = append(whole, a.Task)
		}
	}
	require.Len(t, cut, pieces)
	require.IsIncreasing(t, cut)
	require.False(t, slices.IsSorted(whole))
}
