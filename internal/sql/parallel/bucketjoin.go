package parallel

import (
	"errors"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// bucketJoin is a partitioned probing, which has a table for one unit at a time.
type bucketJoin struct {
	*prober
	room   *room
	input  shape
	reader *rowReader
}

var errFull = errors.New("a table is full")

func (j *bucketJoin) isFull(bytes int) bool {
	return !j.room.fits(bytes) && len(j.table.next) > fewGroups
}

// join takes a build of about so many rows, and returns how many both sides had. If the build does not fit, it splits
// both.
func (j *bucketJoin) join(build, input blocks, expected int64, depth int) (rows int64, err error) {
	built, err := j.table.load(j.worker, j.Build.shape, build, func(bytes int) error {
		if j.isFull(bytes) {
			return errFull
		}
		return nil
	})
	switch {
	case err == nil:
		rows, err = j.reader.readAll(input, j.probe)
		return built + rows, err
	case !errors.Is(err, errFull):
		return 0, err
	case depth == deepestSplit || depth > 0 && (j.table.len() <= fewGroups || j.service.Spill):
		return 0, j.joinInParts(build, input)
	}
	var sides [2]split
	for i, side := range [2]blocks{build, input} {
		s := [2]shape{j.Build.shape, j.input}[i]
		sides[i] = j.newSplit(s, bucketsFor(expected, int(built)), depth)
		defer j.closeSplit(sides[i])
		read, err := j.newRowReader(s.Slots).readAll(side, sides[i].add)
		if err != nil {
			return 0, err
		} else if err := sides[i].seal(); err != nil {
			return 0, err
		}
		rows += read
	}
	for bucket := range sides[0].count {
		_, err := j.join(sides[0].bucket(j.ctx, bucket), sides[1].bucket(j.ctx, bucket), sides[0].rowsEach(), depth+1)
		if err != nil {
			return 0, err
		}
	}
	return rows, nil
}

// joinInParts is for keys with so many rows that no split would help. It reads the input once for each part of the
// build that fits. The input is a bucket of a split, and so has its rows in the same order each time.
func (j *bucketJoin) joinInParts(build, input blocks) error {
	var matched roaring64.Bitmap
	readInput := func(visit func(first uint64, n int) error) error {
		var first uint64
		_, err := j.reader.readAll(input, func(n int) error {
			first += uint64(n)
			return visit(first-uint64(n), n)
		})
		return err
	}
	probePart := func() error {
		defer j.table.empty()
		return readInput(func(first uint64, n int) error {
			err := j.match(n)
			for row, found := range j.matched.Ints {
				if found == 1 && j.Outer {
					matched.Add(first + uint64(row))
				}
			}
			return err
		})
	}
	_, err := j.table.load(j.worker, j.Build.shape, build, func(bytes int) error {
		if j.isFull(bytes) {
			return probePart()
		}
		return nil
	})
	if err != nil {
		return err
	} else if err := probePart(); err != nil || !j.Outer {
		return err
	}
	return readInput(func(first uint64, n int) error {
		j.whole.note()
		j.matched.Ints = padded(j.matched.Ints[:0], n)
		for row := range n {
			if matched.Contains(first + uint64(row)) {
				j.matched.Ints[row] = 1
			}
		}
		return j.finish(n)
	})
}
