package plan

import (
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

const (
	smallestTask = 512 << 10
	largestTask  = 32 << 20
	// largestEarlyTask is less, since the input may turn out to be much smaller than was guessed.
	largestEarlyTask = 8 << 20
	// Tasks may be larger by growthPerWorker, so that a coordinator's calls a second don't grow with the fleet.
	// Early ones stop growing at mostCrowd workers, since a slow node would hold three of them at the end.
	growthPerWorker, mostCrowd = 40 << 10, 1200
	// tasksPerWorker keeps the last task short against the whole.
	tasksPerWorker = 8
	// A listing that is under way is taken to be so many times as large as it is so far.
	listingGrowth = 4
	// In a fleet, an early task is also one of earlyTasks parts of the listing so far, up to earlyPerWorker.
	earlyTasks, earlyPerWorker = 200, 50 << 10
	// One part in shortShare of the input goes into tasks that are shortBy times smaller.
	shortShare, shortBy = 12, 3
	// fileCost weighs opening a file, in bytes read.
	fileCost = 16 << 10
)

// Task is whole files, or one piece of a file that was cut.
type Task struct {
	// ID stays with the task, wherever it stands in a plan. An index build's is the shard.
	ID     int
	Pieces Pieces
	// Files has the number of each piece's file in the job, for schema.Origin.File.
	Files []uint32 `cbor:",omitempty" since:"7"`
	// Table names the table whose shard the task reads, in place of files.
	Table string `cbor:",omitempty"`
	// Slice is some rows of the recipe's backup, in place of both.
	Slice *backup.Slice `cbor:",omitempty"`
	// Span is a part of the file of ApplyChanges.
	Span source.Span `cbor:",omitzero"`
	// Short tasks are kept for the end, where they even out the nodes.
	Short bool `cbor:",omitempty"`
}

// Bytes is how much of the input the task stands for.
func (t Task) Bytes() (n int64) {
	if t.Slice != nil {
		return t.Slice.Bytes()
	}
	for _, piece := range t.Pieces {
		n += piece.End - piece.Start
	}
	return n + t.Span.End - t.Span.Start
}

// slice returns a task of some neighbouring pieces.
func (t Task) slice(from, to int) Task {
	return Task{Pieces: t.Pieces[from:to], Files: t.Files[from:to]}
}

// only returns the task with some of its pieces.
func (t Task) only(keep func(format.Piece) bool) Task {
	pieces, files := t.Pieces, t.Files
	t.Pieces, t.Files = nil, nil
	for i, piece := range pieces {
		if keep(piece) {
			t.Pieces, t.Files = append(t.Pieces, piece), append(t.Files, files[i])
		}
	}
	return t
}

// Size estimates the task's work, as a share of the largest early one in a small cluster.
func (t Task) Size() float64 {
	return float64(max(t.Bytes()+int64(len(t.Pieces))*fileCost, smallestTask)) / largestEarlyTask
}

// Cutter cuts files into tasks for a cluster that runs so many at once. It can begin while they are still being listed.
type Cutter struct {
	Dialect format.Dialect
	Workers int
	// Least is the weight below which no task is made, if that is more than usual.
	Least int64

	early  []Task
	pages  [][]source.Object // that are listed and not yet cut
	weight int64             // of all files that are listed
	next   int
	files  uint32 // that have been cut, some of them twice
}

// Weigh estimates the work of reading some files, in bytes.
func (c *Cutter) Weigh(objects []source.Object) (total int64) {
	for _, o := range objects {
		total += format.Weight(o, c.Dialect) + fileCost
	}
	return total
}

func (c *Cutter) crowd() int64 { return int64(min(c.Workers, mostCrowd)) }

// size picks the format.Weight of one task.
func (c *Cutter) size(total, largest int64) int64 {
	workers := int64(max(c.Workers, 1))
	return min(max(total/(tasksPerWorker*workers), smallestTask, c.Least), max(largest, workers*growthPerWorker))
}

// Listed takes one page of a listing that is under way.
func (c *Cutter) Listed(page []source.Object) {
	page = slices.SortedFunc(slices.Values(page), func(a, b source.Object) int { return strings.Compare(a.URL, b.URL) })
	c.pages, c.weight = append(c.pages, page), c.weight+c.Weigh(page)
}

// Early cuts listed pages until it has as many tasks as are wanted. The rest wait for All, which knows what size suits.
// In a fleet its tasks begin as large as short ones and soon grow, or their calls would fill the coordinator's core.
func (c *Cutter) Early(wanted int) (tasks []Task, _ error) {
	size := max(min(c.size(c.weight*listingGrowth, largestEarlyTask), mostCrowd*growthPerWorker), c.crowd()*growthPerWorker/shortBy)
	size = max(size, min(c.weight/earlyTasks, c.crowd()*earlyPerWorker))
	for ; len(c.pages) > 0 && len(tasks) < wanted; c.pages = c.pages[1:] {
		more, err := c.cut(c.pages[0], size, 0)
		if err != nil {
			return nil, err
		}
		tasks = append(tasks, more...)
	}
	c.early = append(c.early, tasks...)
	return tasks, nil
}

// All returns the tasks of a whole listing, in file order, and those of them that Early has not returned.
// An early task whose files turn out not to be neighbours is left out.
func (c *Cutter) All(objects []source.Object) (all, fresh []Task, err error) {
	beginning := map[string][]Task{}
	for _, task := range c.early {
		url := task.Pieces[0].Object.URL
		beginning[url] = append(beginning[url], task)
	}
	size, from := c.size(c.Weigh(objects), largestTask), 0
	for at := 0; at <= len(objects); {
		var early []Task
		if at < len(objects) {
			early = beginning[objects[at].URL]
			if len(early) == 0 || !early[0].begins(objects[at:]) {
				at++
				continue
			}
		}
		between, err := c.cut(objects[from:at], size, c.Weigh(objects[from:at])/shortShare)
		if err != nil {
			return nil, nil, err
		}
		all, fresh = append(append(all, between...), early...), append(fresh, between...)
		if early == nil {
			break
		}
		at += len(early[0].Pieces)
		from = at
	}
	return all, fresh, nil
}

func (t Task) begins(objects []source.Object) bool {
	return len(t.Pieces) <= len(objects) &&
		slices.EqualFunc(t.Pieces, objects[:len(t.Pieces)], func(p format.Piece, o source.Object) bool { return p.Object == o })
}

// cut makes short tasks once the files that are left weigh shortFrom.
func (c *Cutter) cut(objects []source.Object, size, shortFrom int64) (tasks []Task, err error) {
	begin := func(short bool) {
		tasks = append(tasks, Task{ID: c.next, Short: short})
		c.next++
	}
	left, room := c.Weigh(objects), int64(0) // room is what the last task has, if that holds whole files
	for _, object := range objects {
		cost, short := format.Weight(object, c.Dialect)+fileCost, left <= shortFrom && size/shortBy >= smallestTask
		left -= cost
		pieces, err := format.Cut(object, c.Dialect, size)
		if err != nil {
			return nil, err
		}
		if c.files++; c.files > schema.MaxOriginFiles {
			return nil, fault.New(fault.BadInput, "one import cannot read over %d files", schema.MaxOriginFiles/2)
		}
		for _, piece := range pieces {
			if len(pieces) > 1 {
				begin(false)
				room = 0
			} else if cost > room {
				begin(short && cost < size/2)
				if room = size; short {
					room /= shortBy
				}
			}
			last := &tasks[len(tasks)-1]
			last.Pieces, last.Files, room = append(last.Pieces, piece), append(last.Files, c.files), room-cost
		}
	}
	for i := range tasks { // they last as long as the job, so the room that append has left would add up
		tasks[i].Pieces = slices.Clone(tasks[i].Pieces)
	}
	return tasks, nil
}

// shardTasks has one task for each shard of a table.
func shardTasks(table string, shards int) []Task {
	tasks := make([]Task, shards)
	for shard := range tasks {
		tasks[shard] = Task{ID: shard, Table: table}
	}
	return tasks
}

// Assign returns the first way to run each task, in order.
func Assign(tasks []Task) []Assignment {
	todo := make([]Assignment, len(tasks))
	for i, task := range tasks {
		todo[i].Task = task
	}
	return todo
}
