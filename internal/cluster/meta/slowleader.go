package meta

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
)

// Heartbeats get through a link that is far too slow for the nodes' calls, so Raft keeps such a leader.
// The followers therefore time an echo from it and from each other, and one takes the lead if it alone is slow.

// echo sends its bytes back.
const echo = wire.Method[[]byte, echoed]("meta.echo")

type echoed struct {
	Bytes []byte
	// Accused is the address of the leader, if this meta finds it slow.
	Accused string
}

func (s *server) answerEcho(_ context.Context, bytes []byte) (echoed, error) {
	accused, _ := s.accused.Load().(string)
	return echoed{bytes, accused}, nil
}

const (
	// A full link delays a small call no more than a crowded processor does. It takes bytes to tell them apart.
	echoBytes = 32 << 10
	// They burden a slow link, so they are spent only once an empty echo from the leader stands out, and takes promptEcho.
	promptEcho = 10 * time.Millisecond
	// A wrong MTU loses only large packets. So every few rounds the first echo is longer than a jumbo frame.
	frameBytes, frameEvery = 10 << 10, 6
	// A leader is accused after so many slow echoes in a row.
	slowEchoes = 5
	// The work may be what slows a leader, and the next one too. So the rests between takeovers grow.
	firstTakeoverRest, lastTakeoverRest = 10 * time.Second, 10 * time.Minute
)

// timing is one meta's echo. A meta that failed has none.
type timing struct {
	addr    string
	took    time.Duration
	accused string
}

// outpace returns the echoes that were far quicker than the leader's. It is slow if those metas and this one are a majority.
func outpace(leader string, round []timing, voters int, least time.Duration) (quick []timing, slow bool) {
	i := slices.IndexFunc(round, func(t timing) bool { return t.addr == leader })
	if i < 0 || round[i].took < least {
		return nil, false
	}
	quick = slices.DeleteFunc(slices.Clone(round), func(t timing) bool { return lagContrast*t.took > round[i].took })
	return quick, 2*(1+len(quick)) > voters
}

// suspicion is what one follower holds against the leader.
type suspicion struct {
	self   string
	least  time.Duration // a quicker echo is never slow
	leader string
	slow   int // echoes in a row
}

// accused is the leader's address once it has been slow for long enough.
func (s *suspicion) accused() string {
	if s.slow < slowEchoes {
		return ""
	}
	return s.leader
}

// judge takes a round of echoes, and reports whether this meta should take the lead. That needs a majority
// that is quick among itself and accuses the leader, so one slow link or a crowded machine moves nothing.
func (s *suspicion) judge(leader string, round []timing, voters int) bool {
	if leader != s.leader {
		s.leader, s.slow = leader, 0
	}
	quick, slow := outpace(leader, round, voters, s.least)
	if s.slow++; !slow {
		s.slow = 0
	}
	accusers := []string{s.self}
	for _, other := range quick {
		if other.accused == leader {
			accusers = append(accusers, other.addr)
		}
	}
	return s.accused() != "" && 2*len(accusers) > voters && slices.Min(accusers) == s.self
}

// replaceSlowLeader asks for the lead when the leader is far slower than the other metas.
func (s *session) replaceSlowLeader(ctx context.Context) {
	client := s.client.Separate() // or watchLeader's calls would wait behind the echoes
	defer client.Close()
	defer s.accused.Store("")
	held := suspicion{self: s.peers()[s.Name], least: s.silence() / 2}
	var rest time.Duration
	var tookOver time.Time
	for rounds := 1; wait.Sleep(ctx, s.silence()); rounds++ {
		lead, leader := s.etcd.Lead(), s.otherLeader()
		if lead == 0 {
			continue // watchLeader may have stood in vain, and the next heartbeat brings the same leader back
		}
		var round []timing
		if leader != "" && s.session.Load() == s && !s.stalled.Load() && (held.slow > 0 || s.hesitates(ctx, client, leader, rounds)) {
			round = s.timeEchoes(ctx, client, echoBytes)
		}
		due := held.judge(leader, round, len(s.voters()))
		s.accused.Store(held.accused())
		if !due || time.Since(tookOver) < rest || s.etcd.Lead() != lead || s.raftIsBehind() {
			continue
		}
		if time.Since(tookOver) > 4*rest {
			rest = 0
		}
		tookOver, rest = time.Now(), min(max(firstTakeoverRest, 2*rest), lastTakeoverRest)
		slog.Warn("the elected meta is far slower than the others, so this one asks for its place", "address", leader)
		brief, cancel := context.WithTimeout(ctx, raftTimeout)
		if err := s.etcd.MoveLeader(brief, lead, uint64(s.etcd.MemberID())); err != nil {
			slog.Warn("the slow meta has kept its place", "error", err)
		}
		cancel()
	}
}

func (s *session) hesitates(ctx context.Context, client *wire.Client, leader string, round int) bool {
	size := 0
	if round%frameEvery == 0 {
		size = frameBytes
	}
	_, slow := outpace(leader, s.timeEchoes(ctx, client, size), len(s.voters()), promptEcho)
	return slow
}

// timeEchoes times the other voters at once, so that a pause of this meta counts against all alike.
func (s *session) timeEchoes(ctx context.Context, client *wire.Client, size int) (round []timing) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, name := range s.voters() {
		if name != s.Name && name != emptySeat {
			calls.Go(func() {
				if t, ok := s.timeEcho(ctx, client, s.peers()[name], size); ok {
					mu.Lock()
					defer mu.Unlock()
					round = append(round, t)
				}
			})
		}
	}
	calls.Wait()
	return round
}

// timeEcho counts an echo that is overdue or lost as having taken all the time that it had.
func (s *session) timeEcho(ctx context.Context, client *wire.Client, addr string, size int) (_ timing, ok bool) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, 2*s.silence())
	defer cancel()
	reply, err := echo.Call(ctx, client, addr, make([]byte, size))
	if errors.Is(err, wire.ErrUnreachable) {
		return timing{addr: addr, took: 2 * s.silence()}, true
	}
	return timing{addr, time.Since(began), reply.Accused}, err == nil || ctx.Err() != nil
}
