package plan

import "slices"

// A task that is late may stop after any of its files, and leave the rest to new tasks on other nodes. The rows
// must not depend on where that happens, since a coordinator that takes over begins with the planned tasks again
// while some shards are already staged. So each file of such a task has an ID of its own, a task's ID is that
// of its first file, and a file's random defaults are seeded by the file's ID.

// restParts is the most tasks that share the files which one has left.
const restParts = 4

// Divide returns the task of the first so many files, and those that share the rest.
func (t Task) Divide(files int) (head Task, rest []Task) {
	all := len(t.Pieces)
	if files == 0 || files >= all {
		return t, nil
	}
	part := func(from, to int) Task {
		return Task{ID: t.ID + from, Pieces: t.Pieces[from:to:to], Divisible: true, Divided: true}
	}
	each := (all - files + restParts - 1) / restParts
	for from := files; from < all; from += each {
		rest = append(rest, part(from, min(from+each, all)))
	}
	return part(0, files), rest
}

// ids is how many IDs the task takes up, from its own on.
func (t Task) ids() int {
	if t.Divisible {
		return len(t.Pieces)
	}
	return 1
}

// Seed tells one of the task's pieces from all others of the plan.
func (t Task) Seed(piece int) uint64 {
	if t.Divisible {
		return uint64(t.ID+piece) << 32
	}
	return uint64(t.ID)<<32 | uint64(piece)
}

// MayStopEarly reports whether an attempt may leave files unread. Hidden keys count the rows of a whole task, and a
// block of generated ids or a longer list of bad rows was worked out from a result that the whole task gave.
func (r *Recipe) MayStopEarly(a Assignment) bool {
	_, hidden := r.Table.RowIDColumn()
	return a.Divisible && !hidden && a.FirstID == 0 && a.MoreListed == 0
}

// fit divides the task at a place if the result has only its first files, and reports whether the two then match.
// After a takeover, workers may also hold results of a task that was divided in another way, or not at all.
func (l *Results) fit(place int, r *Result) bool {
	task := l.tasks[place]
	switch {
	case r.Files == 0:
		return !task.Divided
	case r.Files >= len(task.Pieces) || l.results[place] != nil:
		return r.Files == len(task.Pieces)
	}
	head, rest := task.Divide(r.Files)
	for _, part := range rest {
		l.rank[part.ID] = l.rank[task.ID] + part.ID - task.ID
	}
	l.tasks[place] = head
	l.tasks = slices.Insert(l.tasks, place+1, rest...)
	l.results = slices.Insert(l.results, place+1, make([]*Result, len(rest))...)
	l.firstIDs = slices.Insert(l.firstIDs, place+1, make([]uint64, len(rest))...)
	return true
}
