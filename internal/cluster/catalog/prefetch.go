package catalog

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// commitRehearsed is commit for the transitions that every job makes. Those take two calls, whatever they read and
// however long the queue is, and this node's copy of the jobs then shows their effect. A rehearsal may leave
// nonsense in the variables that the transition sets, so the caller must not use them after an error.
func (c *Catalog) commitRehearsed(ctx context.Context, transition func(*kv.Tx) error) (revision int64, err error) {
	return c.commitThrough(ctx, &prefetcher{Catalog: c}, transition)
}

// A rehearsal that lacks one key, such as a table's, may end before hundreds that a tick reads. So after mostMisses
// calls for single keys, which have brought that one, the transition is rehearsed again.
const mostMisses, mostRehearsals = 6, 4

var errMisrehearsed = errors.New("a transition reads other keys than its rehearsal")

func (c *Catalog) commitThrough(ctx context.Context, p *prefetcher, transition func(*kv.Tx) error) (revision int64, err error) {
	err = c.inLine(ctx, c.rehearsed, func() error {
		if p.began = time.Now(); testhook.On("forget-catalog-keys") {
			c.recollection.Forget()
		}
		for rehearsals := 1; ; rehearsals++ {
			known := c.mirror.state.Load()
			p.wanted = c.recollection.Rehearse(known.Revision, known.Entries, transition)
			p.misses, p.mayRehearseAgain = 0, rehearsals < mostRehearsals
			if revision, err = commitTo(ctx, p, transition); !errors.Is(err, errMisrehearsed) {
				return err
			}
		}
	})
	return revision, err
}

// updateRehearsed is update by way of commitRehearsed.
func (c *Catalog) updateRehearsed(ctx context.Context, transition func(*kv.Tx) error) error {
	_, err := c.commitRehearsed(ctx, transition)
	return err
}

// rehearsedResult is result by way of commitRehearsed.
func rehearsedResult[T any](ctx context.Context, c *Catalog, transition func(*kv.Tx) (T, error)) (T, error) {
	return resultOf(ctx, c.updateRehearsed, transition)
}

// prefetcher is the kv.Store of one transition. The first read of each try fetches all that is wanted.
type prefetcher struct {
	*Catalog
	wanted []kv.Span
	// backsOff is set for a transition that every node may try at once.
	backsOff bool
	began    time.Time
	// insists is set for those of a tick, on which many batches wait.
	insists bool
	// misses counts the reads that it has not fetched. mayRehearseAgain ends with its first commit, which may have landed.
	misses           int
	mayRehearseAgain bool
	// state and fetched are of one revision.
	state   *fence.State
	fetched map[kv.Span][]kv.Entry
}

func (p *prefetcher) Read(ctx context.Context, q kv.Query) (kv.Result, error) {
	if !q.IsWhole() {
		return p.metas.Read(ctx, q)
	}
	// A single key comes from the meta's database, which checks it against its checksum. The transition may write it back.
	_, mirrored := p.mirror.state.Load().Entries(q.Span)
	mirrored = mirrored && q.Prefix
	if !mirrored && !slices.Contains(p.wanted, q.Span) {
		p.wanted = append(p.wanted, q.Span)
	}
	if q.Revision == 0 {
		if err := p.open(ctx); err != nil {
			return kv.Result{}, err
		}
		q.Revision = p.state.Revision
	}
	if p.state != nil && q.Revision == p.state.Revision {
		if mirrored {
			entries, _ := p.state.Entries(q.Span)
			return kv.Result{Revision: q.Revision, Entries: entries, Decoded: p.state}, nil
		} else if entries, found := p.fetched[q.Span]; found {
			return kv.Result{Revision: q.Revision, Entries: slices.Clone(entries)}, nil
		}
	}
	if p.misses++; p.misses > mostMisses && p.mayRehearseAgain {
		return kv.Result{}, errMisrehearsed
	}
	result, err := p.metas.Read(ctx, q)
	if err == nil && !mirrored {
		p.recollection.Note(q.Span, slices.Clone(result.Entries))
	}
	return result, err
}

func (p *prefetcher) open(ctx context.Context) error {
	known := p.mirror.state.Load()
	request := metarpc.OpenRequest{After: known.Revision, Spans: slices.Clone(p.wanted)}
	opened, err := call(ctx, p.metas, metarpc.Open, request, hedgeAfter)
	if err != nil {
		return err
	}
	p.fetched = map[kv.Span][]kv.Entry{}
	for i, span := range p.wanted {
		p.fetched[span] = opened.Entries[i]
		p.recollection.Note(span, opened.Entries[i])
	}
	delta, err := p.takeChanges(opened.Changes)
	if err != nil {
		return err
	}
	p.state = p.mirror.state.Load()
	switch delta.Revision {
	case p.state.Revision:
	case known.Revision:
		p.state = known
	default: // another call has taken the mirror further
		p.state, err = known.Apply(delta)
	}
	return err
}

func (p *prefetcher) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	p.mayRehearseAgain = false
	request := metarpc.CloseRequest{After: p.mirror.state.Load().Revision, Commit: c, Insists: p.insists}
	closed, err := call(ctx, p.metas, metarpc.Close, request, hedgeAfter)
	if err != nil || !closed.Committed.OK {
		if err == nil && p.backsOff {
			backOff(ctx, time.Since(p.began))
		}
		return closed.Committed, err
	}
	countJobWrite(c)
	p.recollection.NoteCommit(c, closed.Committed.Revision)
	_, _ = p.takeChanges(closed.Changes) // it is committed either way, and the next poll reports the failure
	return closed.Committed, nil
}

// contender is the kv.Store of a transition that is not rehearsed. Once that keeps losing, it fetches its keys in one
// call too. With a call for each, it would never be as quick as the batches that it loses to.
type contender struct {
	prefetcher
	reads, lost int
}

func (c *contender) Read(ctx context.Context, q kv.Query) (kv.Result, error) {
	const patientTries, mostReads = 2, 256
	if c.lost >= patientTries && c.reads <= mostReads {
		return c.prefetcher.Read(ctx, q)
	}
	c.reads++
	return c.metas.Read(ctx, q)
}

func (c *contender) Commit(ctx context.Context, commit kv.Commit) (kv.Committed, error) {
	c.lost++ // or there is no next try
	done, err := c.metas.Commit(ctx, commit)
	if done.OK {
		countJobWrite(commit)
	}
	return done, err
}

var jobWrites atomic.Int64

// JobWrites counts this process's writes that have changed a job or a ticket. Every node must hear of each.
func JobWrites() int64 { return jobWrites.Load() }

func countJobWrite(c kv.Commit) {
	if slices.ContainsFunc(c.Writes, func(w kv.Write) bool { return fence.IsNews(w.Key) }) {
		jobWrites.Add(1)
	}
}
