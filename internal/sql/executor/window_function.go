package executor

import "github.com/dolthub/go-mysql-server/sql"

// Partition is the rows that a window function sees, in order.
type Partition struct {
	Ctx   *sql.Context
	Frame sql.Row
	Len   int
	// Load puts a row in the Frame.
	Load func(row int) error
	// Peers returns the rows [start, end) that the order cannot tell from one.
	Peers func(row int) (start, end int)
	// Within is Peers for a value of the order's first key. Only a Bound with a Value needs it.
	Within func(value any) (start, end int)
	// Set takes the function's value for a row.
	Set func(row int, value any) error
}

// Bound is an end of a window's frame. The zero one is the current row with its peers.
type Bound struct {
	Unbounded bool
	// InRows makes it so many Rows after the current one, or before it if they are negative.
	InRows bool
	Rows   int
	// Value, if set, makes it the last row within that value of the first key of ORDER BY.
	Value sql.Expression `cbor:"-"`
}

// WindowCall is a window function with its frame.
type WindowCall struct {
	Name       string
	Start, End Bound
	// N is the distance of LEAD and LAG, the buckets of NTILE, or the row of NTH_VALUE and its kin, from 0. The last is -1.
	N int
	// Args are the value that the function picks, and that of LEAD and LAG for when there is no such row.
	Args []sql.Expression `cbor:"-"`
	// Aggregate, if set, makes it that function of each row's frame.
	Aggregate Function `cbor:"-"`
}

// Apply sets a value for each row of a partition.
func (c *WindowCall) Apply(p *Partition) error {
	if c.Aggregate != nil {
		return c.aggregate(p)
	}
	var peerGroups uint64
	for row := range p.Len {
		var value any
		var err error
		switch c.Name {
		case "row_number":
			value = uint64(row + 1)
		case "ntile":
			value = tile(row, p.Len, c.N)
		case "lead", "lag":
			value, err = c.lead(p, row)
		case "first_value", "last_value", "nth_value":
			value, err = c.nth(p, row)
		default:
			start, end := p.Peers(row)
			if start == row {
				peerGroups++
			}
			value = c.rank(p, start, end, peerGroups)
		}
		if err != nil {
			return err
		} else if err := p.Set(row, value); err != nil {
			return err
		}
	}
	return nil
}

// rank takes a row's peers, and how many groups of peers there are up to those.
func (c *WindowCall) rank(p *Partition, start, end int, peerGroups uint64) any {
	switch c.Name {
	case "rank":
		return uint64(start + 1)
	case "dense_rank":
		return peerGroups
	case "percent_rank":
		return float64(start) / float64(max(p.Len-1, 1))
	}
	return float64(end) / float64(p.Len) // CUME_DIST
}

// tile is NTILE. The first buckets take the rows that are left over.
func tile(row, rows, buckets int) uint64 {
	size, larger := rows/buckets, rows%buckets
	if row < larger*(size+1) {
		return uint64(row/(size+1) + 1)
	}
	return uint64((row-larger)/size + 1)
}

func (c *WindowCall) lead(p *Partition, row int) (any, error) {
	if other := row + c.N; other >= 0 && other < p.Len {
		return p.eval(c.Args[0], other)
	}
	return p.eval(c.Args[1], row)
}

func (c *WindowCall) nth(p *Partition, row int) (any, error) {
	start, end, err := c.frameOf(p, row)
	at := start + c.N
	if c.N < 0 {
		at = end + c.N
	}
	if err != nil || at < start || at >= end {
		return nil, err
	}
	return p.eval(c.Args[0], at)
}

// aggregate does not add up again a frame that holds the one before it, unless the function keeps its rows' order.
func (c *WindowCall) aggregate(p *Partition) error {
	reduces := c.Name != "json_arrayagg" && c.Name != "json_objectagg"
	var buffer sql.AggregationBuffer
	var from, to int // the rows that buffer has
	for row := range p.Len {
		if !c.Start.Unbounded && c.End.Unbounded { // these frames grow from the last row back
			row = p.Len - 1 - row
		}
		start, end, err := c.frameOf(p, row)
		if err == nil && (buffer == nil || !reduces || start > from || end < to) {
			buffer, err = c.Aggregate.NewBuffer(p.Ctx)
			from, to = start, start
		}
		for _, added := range [][2]int{{start, from}, {to, end}} {
			for i := added[0]; err == nil && i < added[1]; i++ {
				if err = p.Load(i); err == nil {
					err = buffer.Update(p.Ctx, p.Frame)
				}
			}
		}
		if err != nil {
			return err
		}
		from, to = start, end
		value, err := buffer.Eval(p.Ctx)
		if err != nil {
			return err
		} else if err := p.Set(row, value); err != nil {
			return err
		}
	}
	return nil
}

func (p *Partition) eval(e sql.Expression, row int) (any, error) {
	if err := p.Load(row); err != nil {
		return nil, err
	}
	return e.Eval(p.Ctx, p.Frame)
}

// frameOf returns the rows [start, end) of a row's frame.
func (c *WindowCall) frameOf(p *Partition, row int) (start, end int, err error) {
	if start, _, err = p.edge(c.Start, row); err == nil {
		_, end, err = p.edge(c.End, row)
	}
	return start, max(start, end), err
}

// edge returns where a frame would start at a bound, and where it would end at it.
func (p *Partition) edge(b Bound, row int) (start, end int, err error) {
	switch {
	case b.Unbounded:
		return 0, p.Len, nil
	case b.InRows:
		return min(max(row+b.Rows, 0), p.Len), min(max(row+b.Rows+1, 0), p.Len), nil
	case b.Value == nil:
		start, end = p.Peers(row)
		return start, end, nil
	}
	value, err := p.eval(b.Value, row)
	start, end = p.Within(value)
	return start, end, err
}
