package parallel

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"

	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/pushdown/exact"
)

// sortedRows takes records in their order, and gives batches of their rows to the next step.
type sortedRows interface {
	take(record []byte) error
	// flush gives what it holds. The next record begins a new partition.
	flush() error
}

// streamer is for a plain sort, and for the window functions that need only the row before. It holds no partition.
type streamer struct {
	// call is nil for a plain sort.
	call   *WindowCall
	reader *rowReader
	next   consumer

	block  []byte
	values vector
	// key is the last row's, number its place in its partition, and value what the function gave it.
	key           []byte
	number, value int64
}

func (w *worker) newSortedRows(call *WindowCall, slots []int, next consumer) (sortedRows, error) {
	if call == nil || slices.Contains([]string{"row_number", "rank", "dense_rank"}, call.Name) {
		return &streamer{call: call, reader: w.newRowReader(slots), next: next}, nil
	}
	return w.newPartitioner(call, slots, next)
}

func (s *streamer) take(record []byte) error {
	partition, key, row := splitRecord(record)
	if s.call != nil {
		s.rank(partition, key)
	}
	s.block, s.values.Ints = append(s.block, row...), append(s.values.Ints, s.value)
	if len(s.values.Ints) == batchLen || len(s.block) >= chunkBytes {
		return s.give()
	}
	return nil
}

func (s *streamer) rank(partition, key []byte) {
	begins := s.number == 0 || !bytes.HasPrefix(s.key, partition)
	if begins {
		s.number, s.value = 0, 0
	}
	s.number++
	switch isPeer := !begins && bytes.Equal(key, s.key); {
	case isPeer && s.call.Name != "row_number":
	case s.call.Name == "dense_rank":
		s.value++
	default:
		s.value = s.number
	}
	s.key = append(s.key[:0], key...)
}

func (s *streamer) give() error {
	defer func() { s.block, s.values.Ints = s.block[:0], s.values.Ints[:0] }()
	return s.reader.read(s.block, func(n int) error { // which is called at most once
		if s.call != nil {
			s.reader.frame[s.call.Slot] = &s.values
		}
		return s.next(n)
	})
}

func (s *streamer) flush() error {
	s.number = 0
	return s.give()
}

// partitioner holds whole partitions, and has the gateway's own window functions work out their values.
type partitioner struct {
	*worker
	call   WindowCall
	room   *room
	reader *rowReader
	next   consumer

	block []byte
	key   []byte
	rows  int
	// partitions has the first row of each, and peers that of each group of peers.
	partitions, peers []int32
	arguments         []vector
	values            vector
}

func (w *worker) newPartitioner(call *WindowCall, slots []int, next consumer) (_ *partitioner, err error) {
	p := &partitioner{
		worker: w, call: *call, room: w.newRoom(w.service.memory / partitionShare), reader: w.newRowReader(slots), next: next,
		arguments: make([]vector, len(call.Arguments)),
	}
	p.room.least = leastRoom // even in a test that spills all else
	p.call.Args = make([]sql.Expression, len(call.Arguments))
	for i, slot := range call.Arguments {
		if p.call.Args[i], err = pushdown.Column(slot).Build(w.ctx, w.task.Frame); err != nil {
			return nil, err
		}
	}
	switch Func(call.Name) {
	case Count:
		p.call.Aggregate = aggregation.NewCount(p.call.Args[0])
	case Min:
		p.call.Aggregate = aggregation.NewMin(p.call.Args[0])
	case Max:
		p.call.Aggregate = aggregation.NewMax(p.call.Args[0])
	case Sum, Average:
		sum, err := exact.Functions()[call.Name].NewInstance(w.ctx, p.call.Args)
		p.call.Aggregate, _ = sum.(executor.Function)
		return p, err
	}
	return p, nil
}

// partitionRowBytes is about what a held row takes, beside its own bytes and their copy.
const partitionRowBytes = 32

func (p *partitioner) take(record []byte) error {
	partition, key, row := splitRecord(record)
	begins := p.rows == 0 || !bytes.HasPrefix(p.key, partition)
	if begins && (p.rows >= batchLen || len(p.block) >= chunkBytes) {
		if err := p.flush(); err != nil {
			return err
		}
	}
	if begins {
		p.partitions = append(p.partitions, int32(p.rows))
	}
	if begins || !bytes.Equal(key, p.key) {
		p.peers, p.key = append(p.peers, int32(p.rows)), append(p.key[:0], key...)
	}
	p.block, p.rows = append(p.block, row...), p.rows+1
	if !p.room.fits(2*len(p.block) + partitionRowBytes*p.rows) {
		return leftToGateway("a partition of a window does not fit in a node's memory")
	}
	return nil
}

func (p *partitioner) flush() error {
	defer func() { p.block, p.partitions, p.peers, p.rows = p.block[:0], p.partitions[:0], p.peers[:0], 0 }()
	for i := range p.arguments {
		truncate(&p.arguments[i])
	}
	err := p.reader.read(p.block, func(n int) error {
		for i, slot := range p.call.Arguments {
			for row := range n {
				pushFrom(&p.arguments[i], p.frame[slot], row)
			}
		}
		return nil
	})
	if err != nil {
		return err
	} else if err := p.apply(); err != nil {
		return err
	}
	given := 0
	return p.reader.read(p.block, func(n int) error {
		values := view(&p.values, given, given+n)
		p.frame[p.call.Slot], given = &values, given+n
		return p.next(n)
	})
}

// apply works out the values of all the rows that are held.
func (p *partitioner) apply() error {
	truncate(&p.values)
	p.values.Ints = padded(p.values.Ints, p.rows)
	p.partitions, p.peers = append(p.partitions, int32(p.rows)), append(p.peers, int32(p.rows))
	first, peers, t := 0, 0, p.typeOf(p.call.Slot)
	current := &executor.Partition{Ctx: p.ctx, Frame: make(sql.Row, len(p.frame))}
	current.Load = func(row int) error {
		for i, slot := range p.call.Arguments {
			current.Frame[slot] = pushdown.Decode(*p.typeOf(slot), p.arguments[i].Value(first+row))
		}
		return p.ctx.Err()
	}
	current.Peers = func(row int) (start, end int) { // which is asked about rows in their order, or in its reverse
		for int(p.peers[peers]) > first+row {
			peers--
		}
		for int(p.peers[peers+1]) <= first+row {
			peers++
		}
		return int(p.peers[peers]) - first, int(p.peers[peers+1]) - first
	}
	current.Set = func(row int, result any) error {
		value, ok := pushdown.Encode(*t, result)
		if !ok {
			return leftToGateway("a %T is no value of type %s", result, t)
		}
		replace(&p.values, first+row, value)
		if !p.room.fits(2*len(p.block) + partitionRowBytes*p.rows + 2*len(p.values.Text)) {
			return errLongRows
		}
		return nil
	}
	for _, end := range p.partitions[1:] {
		current.Len = int(end) - first
		if err := p.call.Apply(current); err != nil {
			return leftToGateway("%v", err)
		}
		first = int(end)
	}
	return nil
}
