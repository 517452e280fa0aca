package simulation

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
)

// step lets time pass: a little, or so much that the actor wakes stale. Or it never wakes.
func (a *actor) step(what string) {
	a.note(what)
	switch {
	case !a.strikes(what):
		a.sleep(1 + a.rand.IntN(8))
	case a.mortal && a.chance(0.25):
		a.count("actor killed")
		panic(killed{})
	default:
		a.sleep(a.pause())
	}
}

// call sends a request until it has an answer. A request may be lost, or be served
// long after its sender has sent it again, and a reply may be lost.
func call[T any](a *actor, what string, serve func(server *actor) (T, error)) (T, error) {
	for {
		a.step(what)
		if a.strikes(what + " is late") {
			a.count("request late or lost")
			if a.chance(0.8) {
				a.spawn(func(late *actor) {
					late.sleep(late.pause())
					late.note(what + " arrives late")
					_, _ = serve(late) // nobody waits for the answer
				}).author = a.author
			}
			continue
		}
		answer, err := serve(a)
		if a.strikes(what + " is not answered") {
			a.count("reply lost")
			a.sleep(a.pause())
			continue
		}
		if a.step(what + " is answered"); !fault.Is(err, fault.Unavailable, fault.NotLeader) {
			return answer, err
		}
	}
}

// catalogLink is the catalog's store, across the network.
type catalogLink struct {
	*actor
	what string
}

func (l catalogLink) Read(ctx context.Context, q kv.Query) (kv.Result, error) {
	if q.Revision == 0 { // later reads of the same snapshot cannot tell when they ran
		l.step(l.what + " reads")
	}
	return l.catalog.Read(ctx, q)
}

func (l catalogLink) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	return call(l.actor, l.what, func(server *actor) (kv.Committed, error) {
		done, err := server.catalog.Commit(ctx, c)
		if done.OK {
			server.observe(done.Revision)
		}
		return done, err
	})
}

func (a *actor) update(what string, transition func(*kv.Tx) error) (revision int64, err error) {
	return kv.Update(a.ctx, catalogLink{a, what}, transition)
}

// apply is update for a transition that cannot be refused.
func (a *actor) apply(what string, transition func(*kv.Tx)) {
	_, err := a.update(what, func(tx *kv.Tx) error { transition(tx); return nil })
	a.must(err)
}

// timestamp plays the elected meta's oracle.
func (a *actor) timestamp(what string) (mvcc.Timestamp, *tables.View) {
	a.step(what)
	a.lastStamp = max(a.lastStamp, mvcc.At(a.fence.revision, 0)) + 1
	at, view := a.lastStamp, a.fence.view
	a.step(what + " is answered")
	return at, view
}
