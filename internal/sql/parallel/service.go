package parallel

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

// Config is what a Service needs of its node.
type Config struct {
	Store  *store.Store
	Txns   *txn.Client
	Server *wire.Server
	Client *wire.Client
	// Addr returns the address at which other nodes reach this one.
	Addr   func() string
	Budget *memory.Budget
	// Memory is the Budget's limit, or 0 if it has none.
	Memory int64
	// Dir takes what does not fit in that.
	Dir string
	// Spill is for tests. It has even the smallest inputs go through the network and the disk.
	Spill bool
}

// Service runs a node's own queries, and its share of all nodes' queries.
type Service struct {
	Config
	memory, workers int
	// turns bounds the workers of all tasks. One alone takes half, so that a long one leaves room for short ones.
	turns *semaphore.Weighted
	// outputs is the memory of all outputs.
	outputs atomic.Int64
	// held has each *output that waits to be read, by its id.
	held sync.Map
}

// unlimitedMemory is planned with where there is no limit.
const unlimitedMemory = 1 << 30

// NewService makes one, and has config.Server answer for it.
func NewService(config Config) *Service {
	s := &Service{Config: config, memory: int(cmp.Or(config.Memory, unlimitedMemory)), workers: config.Store.ScansAtOnce()}
	s.turns = semaphore.NewWeighted(2 * int64(s.workers))
	runTask.Handle(config.Server, s.serveTask)
	pullRows.Handle(config.Server, s.servePull)
	return s
}

var (
	// runTask answers with a report. The call then stays open for as long as the output is wanted.
	// So an output goes with its statement, its gateway or the link to that, and nothing has to be cleaned up.
	runTask  = wire.Download[*task]("parallel.run")
	pullRows = wire.Download[pullRequest]("parallel.pull")
)

// These codes tell errors apart between nodes. No client sees them.
const codeLost, codeNoRoom = 1297, 1041

// lost says that some rows of a stage cannot be had. It is no fault.Unavailable, since another replica would not help.
func lost(format string, args ...any) error {
	return fault.New(fault.NotFound, format, args...).WithCode(codeLost)
}

func isLost(err error) bool { return fault.Is(err, fault.NotFound) && fault.From(err).Code == codeLost }

func leftToGateway(format string, args ...any) error {
	return fault.New(fault.Unsupported, format, args...)
}

func miscounted(written, read int64) error {
	return fault.New(fault.Internal, "a stage of a query wrote %d rows, and the next read %d", written, read)
}

var (
	errLongRows = leftToGateway("the rows are too long for the nodes")
	errNoRoom   = fault.New(fault.Unsupported, "a side of a join does not fit in a node's memory").WithCode(codeNoRoom)
)

// relation is the output of a stage on all nodes.
type relation struct {
	shape
	Pieces      []piece
	Rows, Bytes int64
}

// rowsIn is about how many some buckets have.
func (r *relation) rowsIn(b buckets) int64 { return r.Rows * int64(b.To-b.From) / int64(r.Buckets) }

// piece is one task's output. It is Inline, or a node holds it.
type piece struct {
	Inline *run
	Addr   string
	ID     uint64
}

// runAndHold does a task. Unless its piece is inline or has no rows, it is held until ctx ends.
func (s *Service) runAndHold(ctx context.Context, t *task, guest bool) (report, error) {
	done, out, err := s.run(ctx, t, guest)
	if err == nil && done.Rows > 0 && done.Bytes <= t.Inline && out.spilled == 0 {
		done.Piece.Inline = joinRuns(out.runs)
	}
	if err != nil || done.Rows == 0 || done.Piece.Inline != nil {
		out.close()
		return done, err
	}
	id := rand.Uint64() | 1
	done.Piece.ID = id
	s.held.Store(id, out)
	context.AfterFunc(ctx, func() {
		s.held.Delete(id)
		out.close()
	})
	return done, nil
}

func (s *Service) serveTask(ctx context.Context, t *task, to io.Writer) error {
	ctx, drop := context.WithCancel(ctx)
	defer drop()
	done, err := s.runAndHold(ctx, t, true)
	if err != nil {
		return err
	}
	encoded, err := wire.Marshal(done)
	if err != nil {
		return err
	} else if err := writeBlock(to, encoded); err != nil || done.Piece.ID == 0 {
		return err
	}
	<-ctx.Done()
	return nil
}

type pullRequest struct {
	ID      uint64
	Buckets buckets
}

func (s *Service) servePull(ctx context.Context, req pullRequest, to io.Writer) error {
	out, ok := s.held.Load(req.ID)
	if !ok {
		return lost("this node no longer has its rows of a stage")
	}
	return out.(*output).read(ctx, req.Buckets)(func(block []byte) error { return writeBlock(to, block) })
}

// writeBlock sends a block after its length, in one write.
func writeBlock(to io.Writer, block []byte) error {
	framed := pool.Get(4 + len(block))
	defer pool.Put(framed)
	_, err := to.Write(append(binary.LittleEndian.AppendUint32(framed[:0], uint32(len(block))), block...))
	return err
}

// readBlock returns memory of package pool. It gives io.EOF only between blocks.
func readBlock(from io.Reader) ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(from, length[:]); err != nil {
		return nil, err
	}
	block := pool.Get(int(binary.LittleEndian.Uint32(length[:])))
	if _, err := io.ReadFull(from, block); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return block, nil
}

// While one node's rows are read, up to mostAhead others are asked, if all those rows are no more than aheadBytes.
// Among hundreds of nodes each has so few that the round trips would take the time.
const mostAhead, aheadBytes = 16, 256 << 10

// read visits some buckets of a relation.
func (s *Service) read(ctx context.Context, r *relation, b buckets) blocks {
	return func(visit func([]byte) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		first := rand.IntN(len(r.Pieces) + 1) // or all nodes would ask the same one at once
		each := r.Bytes * int64(b.To-b.From) / int64(r.Buckets*len(r.Pieces)+1)
		ahead := int(min(mostAhead, aheadBytes/(each+1)))
		var opened []blocks
		for i := range r.Pieces {
			for next := len(opened); next < min(i+1+ahead, len(r.Pieces)); next++ {
				opened = append(opened, s.open(ctx, r.Pieces[(first+next)%len(r.Pieces)], b))
			}
			if err := opened[i](visit); err != nil {
				return err
			}
		}
		return nil
	}
}

// open asks for some buckets of a piece. The call ends with ctx, if they are not read.
func (s *Service) open(ctx context.Context, p piece, b buckets) blocks {
	if p.Inline != nil {
		return func(visit func([]byte) error) error {
			return visit(p.Inline.Data[p.Inline.start(b.From):p.Inline.Ends[b.To-1]])
		}
	} else if out, ok := s.held.Load(p.ID); ok && !s.Spill {
		return out.(*output).read(ctx, b)
	}
	answer := wait.OnceValues(func() (io.ReadCloser, error) {
		return pullRows.Open(ctx, s.Client, p.Addr, pullRequest{p.ID, b})
	})
	go answer() //nolint:errcheck // pull asks again
	return func(visit func([]byte) error) error { return pull(ctx, p, answer, visit) }
}

func pull(ctx context.Context, p piece, answer func() (io.ReadCloser, error), visit func([]byte) error) error {
	failed := func(err error) error {
		return cmp.Or(ctx.Err(), lost("the rows that %s had are out of reach: %v", p.Addr, err))
	}
	from, err := answer()
	if err != nil {
		return failed(err)
	}
	defer from.Close()
	for {
		block, err := readBlock(from)
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return nil
		} else if err != nil {
			return failed(err)
		}
		err = visit(block)
		if pool.Put(block); err != nil {
			return err
		}
	}
}
