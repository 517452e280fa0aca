package loader

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/data/schema"
)

// Service is one node's loader, and its part in the ticks of any.
type Service struct {
	*job.Service
	tables      codecs
	depot       depot
	repeaters   repeaters
	successions successions
	lateness    lateness

	mu    sync.Mutex
	lines map[schema.TableID]*line
	// replies has those of the last minute, by token.
	replies map[string]*reply
	// fullUntil has the tables whose loaders have just turned this node away.
	fullUntil map[schema.TableID]time.Time
	// tardyUntil has gateways by their addresses: see tardy.go.
	tardyUntil map[string]time.Time
}

// New registers its calls on the node's server.
func New(runner *job.Service) *Service {
	s := &Service{Service: runner, lines: map[schema.TableID]*line{}, replies: map[string]*reply{}, fullUntil: map[schema.TableID]time.Time{}}
	s.tardyUntil = map[string]time.Time{}
	s.repeaters.at = map[schema.TableID][2]time.Time{}
	s.successions.known = map[post]succession{}
	s.depot.parcels, s.depot.sending = map[string]parcel{}, map[string]*routed{}
	depositCall.Handle(runner.Server, s.takeDeposit)
	fetchCall.Handle(runner.Server, s.serveFetch)
	relayCall.Handle(runner.Server, s.relayStage)
	linkCall.Handle(runner.Server, s.relayLink)
	enterCall.Handle(runner.Server, s.enter)
	loadCall.Handle(runner.Server, onceUpgraded(s, s.load))
	raceCall.Handle(runner.Server, s.race)
	succeedCall.Handle(runner.Server, s.succeed)
	fullCall.Handle(runner.Server, s.isFull)
	stageCall.Handle(runner.Server, onceUpgraded(s, s.stage))
	return s
}

// onceUpgraded guards a call that an earlier release makes too, with a request that this one would misread.
func onceUpgraded[Req, Resp any](s *Service, handle func(context.Context, Req) (Resp, error)) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (resp Resp, _ error) {
		if err := s.Catalog.CheckUpgraded(ctx); err != nil {
			return resp, err
		}
		return handle(ctx, req)
	}
}

// roomShare is the part of a node's memory that the largest batch may cost.
const roomShare = 16

// room is the Cost of the largest batch.
func (s *Service) room(shards int) int64 {
	const perShard = 512 << 10
	return min(max(worker.InlineLimit(shards), perShard*int64(shards)), s.Memory/roomShare)
}

// tickRoom is the Cost of the largest tick. Many relays share its entries, unless the loader must stand in for them all.
func (s *Service) tickRoom(shards, nodes int) int64 {
	const nodesPerRoom, mostRooms = 200, 2
	return int64(float64(s.room(shards)) * min(max(float64(nodes)/nodesPerRoom, 1), mostRooms))
}

// LargestBatch bounds an input that gains by a tick. A larger one costs by its rows, which all nodes can share.
func (s *Service) LargestBatch(shards int) int64 {
	const perShard = 96 << 10
	return min(perShard*int64(shards), s.room(shards), job.BatchBytes)
}

func (s *Service) load(ctx context.Context, b batch) (Answer, error) {
	if b.Enclosed != nil {
		var isWhole bool
		if b.Routed.Parts, isWhole = b.Enclosed.open(everyShard(b.Shards)); !isWhole {
			return Answer{}, errMalformed
		}
		b.Enclosed = nil
	}
	if record := b.Member.Record; record != nil {
		b.Member.Permit = s.PermitFor(record.Access)
	}
	r := s.join(b)
	defer r.callers.Add(-1)
	select {
	case <-r.answered:
		return r.answer, r.doubt
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	}
}

// join counts the caller among those of its reply. Seats bound the batches that are jobs, so none of those is turned away.
func (s *Service) join(b batch) *reply {
	const remembered = time.Minute
	s.mu.Lock()
	defer s.mu.Unlock()
	token := b.Member.Token
	if first := s.replies[token]; first != nil {
		first.callers.Add(1)
		return first
	}
	m := &member{batch: b, reply: &reply{answered: make(chan struct{})}, arrivedAt: time.Now()}
	m.callers.Add(1)
	s.replies[token] = m.reply
	time.AfterFunc(remembered, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.replies, token)
	})
	if m.followSuccessor(s) {
		return m.reply
	}
	l := s.lines[m.Table]
	if l == nil {
		l = s.newLine(m)
		s.lines[m.Table] = l
		go l.serve(s.Life)
	}
	if m.isJob() {
		slog.Info("waiting for a tick", "job", m.Member.Hold.Job)
	} else if !b.WasExpected && l.isFull() || l.heldBytes() > s.Memory/4 {
		m.sendAway(full)
		return m.reply
	}
	l.add(m)
	return m.reply
}

func (s *Service) isFull(_ context.Context, table schema.TableID) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lines[table]
	if l == nil || l.isFull() {
		return l != nil, nil
	}
	l.coming++
	return false, nil
}
