// Package slowlink lets a node find out that its own link is far slower than its
// peers' links. Such a node answers everything in time, so nothing else routes round it.
package slowlink

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

const (
	// An echo sends echoSize bytes and gets them back. That takes 25 ms on an idle link of
	// 80 Mbit/s. A faster link that holds a job up is full, and the echo waits in its queue.
	echoSize = 128 << 10
	// An echo is slow from slowEcho on, but only beside others that are so many times as quick.
	slowEcho  = 25 * time.Millisecond
	contrast  = 10
	quickEcho = slowEcho / contrast
	lostEcho  = 1500 * time.Millisecond
	// A lost echo would have taken longer still. Held to the full contrast, it could prove nothing on a busy machine.
	lostContrast = 3
	// askFor lets a peer's report cross a link that is full.
	askFor = 20 * time.Second
	// A full link drops packets, and a connection that has lost a few waits ever longer. So a new one joins it.
	askAgain = 3 * time.Second
	// Every round of its own echoes must be slow, which one pause of the process cannot cause.
	leastRounds = 2
	// A job that ends within checkEvery is never disturbed.
	checkEvery = 2 * time.Second
	// A node that is short of processor time can tell nothing about its link, and rests.
	crowdedRest = 4 * time.Second
)

const (
	echoThere = wire.Upload[struct{}, struct{}]("link.there")
	echoBack  = wire.Download[struct{}]("link.back")
	// timeCall times an echo from the called node to another.
	timeCall    = wire.Method[placement.NodeID, time.Duration]("link.time")
	verdictCall = wire.Method[struct{}, bool]("link.verdict")
)

var zeros [echoSize]byte

// ErrSlow is why a node turns work away.
var ErrSlow = fault.New(fault.Unavailable, "the node's link is far slower than its peers'").Because(fault.SlowLink)

// Config sets up a Monitor.
type Config struct {
	Node   placement.NodeID
	Map    func() (*placement.Map, <-chan struct{})
	Server *wire.Server
	Client *wire.Client
}

// Monitor holds a node's verdict on its own link.
type Monitor struct {
	config Config
	// verdict is what condemned the link. Only Run uses it.
	verdict timings

	mu      sync.Mutex
	healthy context.Context // has ended while the link is slow
	condemn context.CancelFunc
}

// New answers peers' measurements. The node measures nothing itself until Run.
func New(config Config) *Monitor {
	m := &Monitor{config: config}
	m.healthy, m.condemn = context.WithCancel(context.Background())
	echoThere.Handle(config.Server, func(_ context.Context, none struct{}, body io.Reader) (struct{}, error) {
		_, err := io.Copy(io.Discard, body)
		return none, err
	})
	echoBack.Handle(config.Server, func(_ context.Context, _ struct{}, w io.Writer) error {
		_, err := w.Write(zeros[:])
		return err
	})
	timeCall.Handle(config.Server, func(ctx context.Context, to placement.NodeID) (time.Duration, error) { return m.bestEcho(ctx, to), nil })
	verdictCall.Handle(config.Server, func(context.Context, struct{}) (bool, error) { return m.Slow(), nil })
	return m
}

func (m *Monitor) current() context.Context {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.healthy
}

// Slow reports whether the node should leave to others whatever they can do.
func (m *Monitor) Slow() bool { return m.current().Err() != nil }

// WhenSlow runs f once the link is slow, which may be at once, unless stop comes first.
func (m *Monitor) WhenSlow(f func()) (stop func() bool) { return context.AfterFunc(m.current(), f) }

// Run measures while the link is needed or slow, until ctx ends, and tells each new verdict. An idle node sends nothing.
func (m *Monitor) Run(ctx context.Context, needed func() (now bool, changed <-chan struct{}), tell func(slow bool)) {
	for ctx.Err() == nil {
		if now, changed := needed(); !now && !m.Slow() {
			select {
			case <-changed:
			case <-time.After(checkEvery / 2):
			case <-ctx.Done():
			}
			continue
		}
		wait.Sleep(ctx, checkEvery)
		if now, _ := needed(); now || m.Slow() {
			m.check(ctx, now, tell)
		}
	}
}

func (m *Monitor) check(ctx context.Context, needed bool, tell func(slow bool)) {
	layout, _ := m.config.Map()
	pairs := standIns(layout, m.config.Node)
	var took time.Duration
	switch {
	case len(pairs) == 0:
	case m.Slow():
		took = m.echo(ctx, pairs[rand.IntN(len(pairs))][rand.IntN(2)])
	case m.vouchedFor(ctx, layout):
	default: // one echo, on a connection that is open, is all that a healthy node spends
		took = m.echo(ctx, pairs[0][0])
	}
	switch {
	case m.Slow():
		if m.verdict.outdatedBy(took, needed) {
			slog.Info("this node takes part in jobs and leading again")
			tell(false)
			m.mu.Lock()
			defer m.mu.Unlock()
			m.healthy, m.condemn = context.WithCancel(context.Background())
		}
	case took >= slowEcho:
		t := m.measure(ctx, pairs, took)
		if t.slow() && t.own < lostEcho { // among many crowded nodes, some are unlucky once
			t = m.measure(ctx, pairs, t.own)
		}
		if t.slow() {
			slog.Warn("this node's link is far slower than its peers'; it leaves jobs and leading to them",
				"echo", t.own.String(), "peers_echo", t.others.String(), "bytes_per_second", int64(t.carried))
			m.verdict = t
			m.condemn()
			tell(true)
		} else if t.own >= lostEcho {
			slog.Info("this node's echoes are lost, but its link may not be to blame",
				"loopback", t.loopback.String(), "peers_echo", t.others.String(), "bytes_per_second", int64(t.carried))
		} else if t.loopback >= slowEcho {
			wait.Sleep(ctx, crowdedRest)
		}
	}
}

// measure times the peers' echoes beside its own, so that they meet the same load. It stops once the link is cleared.
func (m *Monitor) measure(ctx context.Context, pairs []pair, first time.Duration) timings {
	t := timings{own: first, loopback: m.bestEcho(ctx, m.config.Node)}
	if !t.slow() {
		return t
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := make(chan time.Duration, len(pairs))
	peers := map[placement.NodeID]bool{}
	for _, p := range pairs {
		go func() { others <- m.ask(ctx, p, lostEcho-first) }()
		peers[p[0]], peers[p[1]] = true, true
	}
	var loopbacks []time.Duration
	unheard := len(pairs)
	began, before := time.Now(), traffic()
	for round := 0; round < leastRounds || time.Since(began) < lostEcho && ctx.Err() == nil; round++ {
		own := make(chan time.Duration, len(peers))
		for peer := range peers {
			go func() { own <- m.echo(ctx, peer) }()
		}
		loopbacks = append(loopbacks, m.echo(ctx, m.config.Node))
		for ; len(others) > 0; unheard-- { // beside a job they mostly clear the link, and further rounds would only load it
			t.others = max(t.others, <-others)
		}
		for range peers {
			if t.own = min(t.own, <-own); !t.slow() {
				return t
			}
		}
	}
	slices.Sort(loopbacks)
	t.loopback = loopbacks[len(loopbacks)/2]
	t.carried = busiest(before, traffic()) / time.Since(began).Seconds()
	for range unheard {
		t.others = max(t.others, <-others)
	}
	return t
}

// echo gives lostEcho if the bytes did not come back.
func (m *Monitor) echo(ctx context.Context, to placement.NodeID) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, lostEcho)
	defer cancel()
	began := time.Now()
	if _, err := echoThere.Send(ctx, m.config.Client, m.addr(to), struct{}{}, bytes.NewReader(zeros[:])); err != nil {
		return lostEcho
	}
	back, err := echoBack.Open(ctx, m.config.Client, m.addr(to), struct{}{})
	if err != nil {
		return lostEcho
	}
	defer back.Close()
	if _, err := io.Copy(io.Discard, back); err != nil {
		return lostEcho
	}
	return time.Since(began)
}

// bestEcho leaves out a handshake, or a moment's wait for the processor.
func (m *Monitor) bestEcho(ctx context.Context, to placement.NodeID) time.Duration {
	const tries = 3
	best := lostEcho
	for try := 0; try < tries && best > quickEcho; try++ {
		best = min(best, m.echo(ctx, to))
	}
	return best
}

// ask has a pair time an echo between its two. On a narrow link the shared connection may be tens of seconds
// behind, so after some patience it asks both on new ones.
func (m *Monitor) ask(ctx context.Context, p pair, patience time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	reports := make(chan time.Duration, 1+len(p))
	request := func(client *wire.Client, from, to placement.NodeID) {
		if took, err := timeCall.Call(ctx, client, m.addr(from), to); err == nil {
			reports <- took
		}
	}
	go request(m.config.Client, p[0], p[1])
	for late := time.After(patience); ; {
		select {
		case took := <-reports:
			return took
		case <-ctx.Done():
			return lostEcho
		case <-late:
			late = time.After(askAgain)
			separate := m.config.Client.Separate()
			defer separate.Close()
			go request(separate.Patient(askFor), p[0], p[1])
			go request(separate.Patient(askFor), p[1], p[0])
		}
	}
}

func (m *Monitor) addr(node placement.NodeID) string {
	layout, _ := m.config.Map()
	return layout.Nodes[node].Addr
}
