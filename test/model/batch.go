package model

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
)

const (
	nights = 4
	// columns are those that every table has. pad only gives a row its size, and crc guards that.
	columns = "id, night, u, v, crc, pad"
	// moveBy is more than any fresh number. Keys move by multiples of it.
	moveBy = 1_000_000
	// largePad makes a few dozen rows too many to come through the shards' logs.
	largePad = 6 << 10
)

// batch is some rows, and a folder of files that has them. It is always imported whole.
type batch struct {
	name, url string
	rows      []row
	// isNew says that no earlier batch has one of its keys or unique values.
	isNew bool
}

type batchShape struct {
	rows, pad int
	// night is that of every row, or -1 for any.
	night int64
	// oldKeys makes about half of the primary keys ones that others use too.
	oldKeys bool
}

func (c *client) smallShape() batchShape {
	return batchShape{rows: 2 + c.IntN(8), pad: 4, night: pick(c, -1, c.busyNight), oldKeys: c.oneIn(4)}
}

func (c *client) largeShape() batchShape {
	return batchShape{rows: 30 + c.IntN(10), pad: largePad, night: -1, oldKeys: c.oneIn(8)}
}

func (c *client) anyShape() batchShape {
	if c.oneIn(4) {
		return c.largeShape()
	}
	return c.smallShape()
}

// newRows makes rows that have never been, with no key twice. Now and then one has an earlier row's u.
func (c *client) newRows(source string, shape batchShape) batch {
	b := batch{name: source, isNew: !shape.oldKeys}
	newest := c.fresh()
	lately := func() int64 { return max(1, newest-1-c.Int64N(pick[int64](c, 15, 120))) }
	for line := range int64(shape.rows) {
		n := c.fresh()
		r := row{values: values{id: n, night: shape.night, u: n, v: 1000 * n}, identity: identity{source, line}}
		if shape.night < 0 {
			r.night = c.Int64N(nights)
		}
		if old := pick(c, lately(), pick(c, c.busyKeys...), pick(c, c.busyKeys...)); shape.oldKeys && c.oneIn(2) && !slices.Contains(mapped(b.rows, idOf), old) {
			r.id = old
			c.reused.add(old)
		}
		b.rows = append(b.rows, r)
	}
	if c.oneIn(25) {
		b.rows[0].u, b.isNew = lately(), false
		c.reused.add(b.rows[0].u)
	}
	return b
}

// newBatch also writes the files.
func (c *client) newBatch(shape batchShape) batch {
	number := c.fresh()
	b := c.newRows(fmt.Sprint("batch-", number), shape)
	b.url = c.url(b.name + "/*.csv")
	file := 0
	for rows := range slices.Chunk(b.rows, 1+shape.rows/pick(c, 1, 1, 3)) {
		c.cluster.WriteFile(fmt.Sprintf("%s/%d.csv", b.name, file), strings.ReplaceAll(columns, " ", "")+"\n"+c.csv(rows, shape.pad))
		file++
	}
	if file == 1 && number%3 != 0 {
		b.url = strings.Replace(b.url, "/*.csv", onlyFile, 1)
	}
	return b
}

// onlyFile names a batch's in full. It may then join a tick before it is a job.
const onlyFile = "/0.csv"

// slowBatch is newBatch for an import that may be long. In the object store, half of them are slow to list or to read.
func (c *client) slowBatch(shape batchShape) batch {
	b := c.newBatch(shape)
	if length := c.someTime() + c.spread; c.oneIn(2) {
		c.cluster.StallObjects(b.name, c.oneIn(3), length)
	}
	return b
}

func (c *client) csv(rows []row, padLength int) string {
	var text strings.Builder
	for _, r := range rows {
		pad := make([]byte, padLength)
		for i := range pad {
			pad[i] = byte('a' + c.IntN(26))
		}
		fmt.Fprintf(&text, "%d,%d,%d,%d,%d,%s\n", r.id, r.night, r.u, r.v, crc32.ChecksumIEEE(pad), pad)
	}
	return text.String()
}

// tuples spells rows for an INSERT.
func tuples(rows []row) string {
	return strings.Join(mapped(rows, func(r row) string { return fmt.Sprintf("(%d, %d, %d, %d, 0, '')", r.id, r.night, r.u, r.v) }), ", ")
}

// condition is a WHERE clause, and its meaning.
type condition struct {
	text string
	fits func(row) bool
}

func ofNight(night int64) condition {
	return condition{fmt.Sprint("night = ", night), func(r row) bool { return r.night == night }}
}

func (c *client) newCondition() condition {
	night, rest, from := c.Int64N(nights), c.Int64N(3), c.fresh()-c.Int64N(60)
	return pick(c,
		ofNight(night),
		ofNight(c.busyNight),
		condition{fmt.Sprint("night <= ", night), func(r row) bool { return r.night <= night }},
		condition{fmt.Sprint("id % 3 = ", rest), func(r row) bool { return r.id%3 == rest }},
		condition{fmt.Sprint("v % 3 = ", rest), func(r row) bool { return r.v%3 == rest }},
		condition{fmt.Sprint("id >= ", from), func(r row) bool { return r.id >= from }},
	)
}

// newOffset moves keys to where no sum of other offsets leads. An UPDATE could otherwise meet a key that it is yet to move.
func (c *client) newOffset() int64 { return (1 + c.Int64N(1e10)) * moveBy }
