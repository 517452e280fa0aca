package meta

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/notary"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// Metas that found the catalog again cannot tell that all their disks are old, nor that those which were given up serve
// on behind a cut. The nodes can, so a new era begins with a roll call:
//
//  1. Nothing is served until the nodes have said what they have seen. If one has seen more, then or later, the
//     catalog serves nobody until that node says otherwise.
//  2. A silent node is waited for if it could have the only note of a later revision: see topology.Doubt.
//  3. If the metas that were left behind could be a majority, every node must answer, and must then have heard of the
//     new era. Those metas refuse such a node, so they have nobody left to serve.

// presenceTime lets a node that is starting, and so answers nobody, call each of the metas in turn.
const presenceTime = 12 * time.Second

// answer is the last that a meta has heard of a node.
type answer struct {
	seen topology.Witness
	at   time.Time
}

// answers has one for each node that has called or answered, by name.
type answers struct {
	mu   sync.Mutex
	last map[string]answer
}

func (a *answers) note(node string, seen topology.Witness) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil {
		a.last = map[string]answer{}
	}
	a.last[node] = answer{seen, time.Now()}
}

func (a *answers) since(began time.Time) map[string]topology.Witness {
	a.mu.Lock()
	defer a.mu.Unlock()
	recent := map[string]topology.Witness{}
	for node, last := range a.last {
		if !last.at.Before(began) {
			recent[node] = last.seen
		}
	}
	return recent
}

// callNodes asks the nodes what they have seen, until all have answered or called, or ctx ends. It names those that
// have not. A closed port is no answer, since a firewall can feign one, and a node that is starting has one.
func (s *server) callNodes(ctx context.Context, nodes map[string]string) (silent []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	for _, addr := range nodes {
		go func() {
			if reply, err := metarpc.AskWitness.Call(ctx, s.client, addr, struct{}{}); err == nil {
				s.answers.note(reply.From, reply.Seen)
			}
		}()
	}
	for pauses := (wait.Backoff{First: time.Millisecond, Longest: retrySoon}); ; {
		heard := s.answers.since(began)
		silent = slices.DeleteFunc(slices.Sorted(maps.Keys(nodes)), func(name string) bool {
			_, answered := heard[name]
			return answered
		})
		if len(silent) == 0 || !pauses.Sleep(ctx) {
			return silent
		}
	}
}

func listNodes(names []string) string {
	const most = 10
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}

// rollCall is a term's.
type rollCall struct {
	state    atomic.Pointer[rollState]
	changing sync.Mutex
	changed  *notify.Notifier
}

// rollState is never modified.
type rollState struct {
	topology.RollCall
	// polls says that the nodes may hear of the era, and open that they are served.
	polls, open bool
	awaited     []string
	// doubted says that only Doubt keeps the catalog closed. The operator's command may then write to it.
	doubted bool
}

// refusal says why the catalog serves nobody, or is nil.
func (r *rollState) refusal() error {
	switch err := r.Check(); {
	case err != nil || r.open:
		return err
	case r.doubted:
		return fault.New(fault.Unavailable, "the catalog may be an old copy, and waits for %s, which may have seen a later one: "+
			"start them. If they are lost for good, run bulkhead accept-catalog, which loses any change that only they know of",
			listNodes(r.awaited))
	case len(r.awaited) > 0:
		return fault.New(fault.Unavailable, "the catalog waits for %s, which may still follow the metas that were left behind: "+
			"start them, or run give-up-meta for one of those with --%s", listNodes(r.awaited), metarpc.SilentNodesFlag)
	}
	return fault.New(fault.Unavailable, "the catalog is asking the nodes what they have seen")
}

// changeRoll edits the state, and stores its record if edit reports a change of that.
func (t *term) changeRoll(edit func(*rollState) bool) error {
	t.roll.changing.Lock()
	defer t.roll.changing.Unlock()
	next := *t.roll.state.Load()
	err := t.update(func(tx *kv.Tx) error {
		next.RollCall = topology.ReadRollCall(tx)
		if edit(&next) {
			next.Store(tx)
		}
		return nil
	})
	if err == nil {
		t.roll.state.Store(&next)
		t.roll.changed.Notify()
	}
	return err
}

// openRoll comes before the term's first call.
func (t *term) openRoll() error {
	t.roll.changed = notify.NewNotifier()
	t.roll.state.Store(&rollState{})
	return t.changeRoll(func(r *rollState) bool {
		r.open = r.Accepts(t.cluster) && !t.mayHaveRival(r.RollCall, t.givenUp.list())
		return false
	})
}

func (s *server) mayHaveRival(r topology.RollCall, givenUp []string) bool {
	roster := s.roster.Load()
	return r.MayHaveRival(len(roster.Peers)-len(roster.Added), givenUp)
}

// admitCaller returns once a call may be served.
func (t *term) admitCaller(ctx context.Context, node string, seen topology.Witness, isPoll bool) error {
	if err := t.weigh(node, seen); err != nil {
		return err
	}
	if err := t.cluster.Admit(seen); err != nil || t.roll.state.Load().refusal() == nil {
		return err
	}
	for held := time.After(holdCall); ; {
		changed := t.roll.changed.Receive()
		r := t.roll.state.Load()
		if r.open || r.polls && isPoll || r.doubted && node == "" || len(r.Objections) > 0 {
			return r.Check()
		}
		select {
		case <-changed:
		case <-held:
			return r.refusal()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// standBehind returns a final refusal only while most metas follow this one. One that was paused may not know of
// the caller's era, and the caller must then try the others.
func (t *term) standBehind(ctx context.Context, refusal error) error {
	if !fault.Is(refusal, fault.Corrupt) {
		return refusal
	}
	ctx, cancel := context.WithTimeout(ctx, raftTimeout)
	defer cancel()
	if now, err := t.oracle.read(ctx); err != nil || now.elected != t.oracle.elected.Load() {
		return errNotElected
	}
	return refusal
}

// weigh records a node's objection, or that it no longer has one.
func (t *term) weigh(node string, seen topology.Witness) error {
	r := t.roll.state.Load()
	if node == "" || r.Objection(t.cluster, node, seen) == r.Objections[node] {
		return nil
	}
	if state, err := t.feed.state(); err != nil || r.Objections[node] == 0 && state.Map.Named(node).GivenUp {
		return err
	}
	return t.changeRoll(func(r *rollState) bool {
		r.Objections[node] = r.Objection(t.cluster, node, seen)
		maps.DeleteFunc(r.Objections, func(_ string, revision int64) bool { return revision == 0 })
		return true
	})
}

// callRoll returns once the catalog serves.
func (t *term) callRoll() error {
	for began := time.Now(); !t.roll.state.Load().open; {
		nodes, givenUp := t.neededNodes(), t.givenUp.list()
		allNeeded := t.mayHaveRival(t.roll.state.Load().RollCall, givenUp)
		state, err := t.feed.state()
		if err != nil {
			return err
		}
		asked := maps.Clone(nodes) // any other that runs keeps calling the metas
		maps.DeleteFunc(asked, func(name, _ string) bool { return !allNeeded && !state.Map.Named(name).Live })
		round, cancel := context.WithTimeout(t.ctx, deadline.RollCall+deadline.Leeway(len(asked)))
		t.callNodes(round, asked)
		cancel()

		heard := t.answers.since(began)
		var silent, blank, untold []string
		for _, name := range slices.Sorted(maps.Keys(nodes)) {
			seen, answered := heard[name]
			if !answered {
				silent = append(silent, name)
			} else if err := t.weigh(name, seen); err != nil {
				return err
			} else if seen == (topology.Witness{}) {
				blank = append(blank, name)
			}
			if seen.Era != t.cluster.Witness(0).Era {
				untold = append(untold, name)
			}
		}
		err = t.changeRoll(func(r *rollState) bool {
			r.polls = len(silent) == 0
			switch {
			case allNeeded && r.polls:
				r.awaited = untold
			case allNeeded || r.Doubt == topology.SetBack:
				r.awaited = silent
			case r.Doubt == topology.Unproven:
				r.awaited = notary.Awaited(state.Map, silent, blank)
			default:
				r.awaited = nil
			}
			r.open, r.doubted = r.Check() == nil && len(r.awaited) == 0, !allNeeded && len(r.awaited) > 0
			if !r.open || !allNeeded && r.Doubt == topology.Current {
				return false
			}
			r.Doubt = topology.Current
			if allNeeded {
				r.Deserted, r.Forsaken = givenUp, false
			}
			return true
		})
		if err != nil {
			return err
		}
		if !t.roll.state.Load().open {
			wait.Sleep(t.ctx, retryEvery)
		}
	}
	return nil
}

// keepRoll records what spares the next term its roll call. Metas that are given up from now on leave by a majority's vote.
func (t *term) keepRoll() {
	for era := t.cluster.Witness(0).Era; t.ctx.Err() == nil; wait.Sleep(t.ctx, pollEvery) {
		r, givenUp := t.roll.state.Load(), t.givenUp.list()
		accepted := r.Accepted
		if !r.Accepts(t.cluster) {
			following := t.answers.since(time.Time{})
			maps.DeleteFunc(following, func(_ string, seen topology.Witness) bool { return seen.Era != era })
			if len(following) >= majority(len(t.knownNodes())) {
				accepted = era
			}
		}
		if accepted == r.Accepted && slices.Equal(givenUp, r.Deserted) {
			continue
		}
		_ = t.changeRoll(func(r *rollState) bool { // the next turn tries again
			r.Accepted, r.Deserted = accepted, givenUp
			return true
		})
	}
}

func (t *term) haveNoted(ctx context.Context, revision int64) (struct{}, error) {
	return t.notes.Do(ctx, revision)
}

func (t *term) serveNotes(revisions []int64) ([]struct{}, error) {
	state, err := t.feed.state()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(t.ctx, deadline.Call/2, notary.ErrUnnoted)
	defer cancel()
	seen := t.cluster.Witness(slices.Max(revisions))
	err = notary.Gather(ctx, state.Map, 0, func(ctx context.Context, node placement.NodeID) (bool, error) {
		return metarpc.Note.Call(ctx, t.client, state.Map.Nodes[node].Addr, seen)
	})
	if err != nil {
		return nil, notary.ErrUnnoted
	}
	return make([]struct{}, len(revisions)), nil
}
