package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// Findings are what a comparison of replicas has found, a sentence for each. All are empty if every replica agrees.
type Findings struct {
	// Outvoted are replicas that differ from their shard's majority. They no longer serve, and their nodes will be rebuilt.
	Outvoted []string
	// Disputed are shards whose replicas differ, with no majority of independent ones for any. Their tables are out of service.
	Disputed []string
	// Unread are replicas that gave no digest.
	Unread []string

	disputedShards []int
}

func (f *Findings) all() []string { return slices.Concat(f.Outvoted, f.Disputed, f.Unread) }

func (f *Findings) dispute(table *schema.Table, shard int) {
	f.Disputed, f.disputedShards = append(f.Disputed, DisputeText(table, shard)), append(f.disputedShards, shard)
}

func (f *Findings) merge(other Findings) {
	f.Outvoted, f.Disputed, f.Unread = append(f.Outvoted, other.Outvoted...), append(f.Disputed, other.Disputed...), append(f.Unread, other.Unread...)
	f.disputedShards = append(f.disputedShards, other.disputedShards...)
}

// CompareTable has every replica read all of its part of a table at one snapshot, at full speed, and compares their
// digests. It quarantines a replica that is outvoted. One that is away is listed in the findings, and is no error.
// Where no majority decides, it asks the check of the indexes.
func (s *Scrubber) CompareTable(ctx context.Context, id schema.TableID, checkIndexes IndexCheck) (Findings, error) {
	c := s.newComparison(checkIndexes)
	c.arbitrates = true
	shards := make([]int, len(c.layout.Shards))
	for i := range shards {
		shards[i] = i
	}
	found, err := c.compareAtOnce(ctx, id, shards)
	if err != nil {
		return found, err
	}
	return c.settle(ctx, id, shards, found)
}

func (c *comparison) compareAtOnce(ctx context.Context, id schema.TableID, ids []int) (Findings, error) {
	return c.judgeAtOnce(ctx, id, ids, c.unlessAlike(func(ctx context.Context, table *schema.Table, e extent) (Findings, error) {
		return c.compare(ctx, table, e, map[placement.NodeID]digest{}, nil), nil
	}))
}

// judge looks at one shard's part of a table.
type judge func(context.Context, *schema.Table, extent) (Findings, error)

// unlessAlike spares a judge the indexes that all replicas store alike. While some are away, a majority will do.
func (c *comparison) unlessAlike(next judge) judge {
	return func(ctx context.Context, table *schema.Table, e extent) (Findings, error) {
		rest, away := e.withoutSpans(), map[placement.NodeID]error{}
		verdicts := c.askAlike(ctx, e)
		for i, index := range e.Spans {
			var failures map[placement.NodeID]error
			alike, judged := verdicts[i]
			if !judged {
				alike, failures = c.storedAlike(ctx, e.only(i))
			}
			if alike {
				maps.Copy(away, failures)
			} else {
				rest.Spans = append(rest.Spans, index)
			}
		}
		if len(rest.Spans) == 0 {
			return Findings{Unread: c.unread(e, away)}, nil
		}
		found, err := next(ctx, table, rest)
		found.Unread = slices.Compact(slices.Sorted(slices.Values(append(found.Unread, c.unread(e, away)...))))
		return found, err
	}
}

// judgeAtOnce gives judge each shard's part of a table, at one snapshot.
func (c *comparison) judgeAtOnce(ctx context.Context, id schema.TableID, ids []int, judge judge) (all Findings, _ error) {
	now, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return all, err
	}
	table, ok := view.TableByID(id)
	if !ok {
		return all, fault.New(fault.NotFound, "the table was dropped")
	}
	release, err := c.Catalog.Pin(ctx, now, id)
	if err != nil {
		return all, err
	}
	defer release()

	found := make([]Findings, len(ids))
	var shards errgroup.Group
	turns := map[placement.NodeID]*semaphore.Weighted{}
	for node := range c.layout.Nodes {
		turns[node] = semaphore.NewWeighted(int64(c.Store.ScansAtOnce()) + 1) // one more, for while another replica is awaited
	}
	for i, id := range ids {
		shards.Go(func() error {
			// Under one limit for the cluster, shards would pile up on its slowest nodes and leave the others idle.
			for _, node := range slices.Sorted(slices.Values(c.layout.Shards[id].Replicas)) {
				if err := turns[node].Acquire(ctx, 1); err != nil {
					return err
				}
				defer turns[node].Release(1)
			}
			var err error
			found[i], err = judge(ctx, table, wholeShard(table, id, now))
			return cmp.Or(err, ctx.Err())
		})
	}
	err = shards.Wait()
	for _, f := range found {
		all.merge(f)
	}
	return all, err
}

// leastPatience is how long a replica is awaited once a majority has answered, unless they took long themselves.
const leastPatience = 10 * time.Second

// comparison asks replicas for their digests.
type comparison struct {
	*Scrubber
	layout *placement.Map
	// silent are the nodes that have let its patience run out, and are not asked again.
	silent sync.Map
	// dispensable has the verdict of checkDispensable on each node.
	dispensable sync.Map
	// checkIndexes, if set, is asked about disputes. It may confirm a majority, and overrule one only if arbitrates is set.
	checkIndexes IndexCheck
	arbitrates   bool
}

func (s *Scrubber) newComparison(checkIndexes IndexCheck) *comparison {
	layout, _ := s.Catalog.Map()
	return &comparison{Scrubber: s, layout: layout, checkIndexes: checkIndexes}
}

// compare completes the digests that are known of an extent, and judges them. sound is nil until a check of the indexes has been asked.
func (c *comparison) compare(ctx context.Context, table *schema.Table, e extent, digests map[placement.NodeID]digest, sound soundness) Findings {
	replicas := c.layout.Shards[e.shard()].Replicas
	failures := c.gather(ctx, e, replicas, digests)
	majority, outvoted, disputed := vote(digests, len(replicas))
	if len(outvoted) > 0 && !c.prevails(ctx, e.shard(), majority, digests, sound) {
		outvoted, disputed = nil, true
	}
	if right, wrong := arbitrate(digests, sound); c.arbitrates && disputed && len(wrong) > 0 {
		majority, outvoted, disputed = right, wrong, false
	}
	f := c.outvote(ctx, table, e, majority, outvoted, failures)
	if disputed {
		f.dispute(table, e.shard())
	}
	return f
}

// prevails reports whether a majority may have the other replicas rebuilt. Damage mostly takes entries away, so
// numbers alone decide only if its replicas are independent of each other, and no other replica has more.
func (c *comparison) prevails(ctx context.Context, id int, majority digest, digests map[placement.NodeID]digest, sound soundness) bool {
	others := differingFrom(majority, digests)
	agreeing := slices.DeleteFunc(slices.Sorted(maps.Keys(digests)), func(node placement.NodeID) bool { return digests[node] != majority })
	outnumber := func(inDoubt bool) bool {
		independent, _ := c.independent(ctx, id, agreeing, inDoubt) // without an answer it is 0
		return independent > len(c.layout.Shards[id].Replicas)-len(agreeing)
	}
	hasMore := func(node placement.NodeID) bool { return digests[node].Entries > majority.Entries }
	if outnumber(true) {
		return !slices.ContainsFunc(others, hasMore) || sound[agreeing[0]]
	}
	// Replicas from before release 0.4 may be copies of each other, so the indexes must speak against the others too.
	mayBeRight := func(node placement.NodeID) bool {
		isSound, judged := sound[node]
		return isSound || !judged || hasMore(node) || c.checkDispensable(ctx, node) != nil
	}
	return sound[agreeing[0]] && outnumber(false) && !slices.ContainsFunc(others, mayBeRight)
}

// outvote quarantines the replicas that still differ from the right digest. failures are of those that gave none.
func (c *comparison) outvote(ctx context.Context, table *schema.Table, e extent, majority digest,
	outvoted []placement.NodeID, failures map[placement.NodeID]error,
) (f Findings) {
	name := table.Database + "." + table.Name
	for _, node := range outvoted {
		if again, err := c.ask(ctx, digestRequest{node, e, &majority}); err != nil {
			failures[node] = err
		} else if again != majority {
			f.Outvoted = append(f.Outvoted, fmt.Sprintf("%s differed from the other replicas of shard %d in %s, and will be rebuilt from them",
				c.layout.Nodes[node].Name, e.shard(), name))
		}
	}
	f.Unread = c.unread(e, failures)
	return f
}

func (c *comparison) unread(e extent, failures map[placement.NodeID]error) (unread []string) {
	for _, node := range slices.Sorted(maps.Keys(failures)) {
		name := c.layout.Nodes[node].Name
		unread = append(unread, fmt.Sprintf("the replica of shard %d on %s was not compared: %v", e.shard(), name, failures[node]))
	}
	return unread
}

// vote returns the digest that most of a shard's replicas gave, and those that gave another.
// If they differ and there is no such digest, it reports a dispute.
func vote(digests map[placement.NodeID]digest, replicas int) (majority digest, outvoted []placement.NodeID, disputed bool) {
	votes := map[digest]int{}
	for _, d := range digests {
		votes[d]++
	}
	for majority, n := range votes {
		if 2*n > replicas {
			return majority, differingFrom(majority, digests), false
		}
	}
	return digest{}, nil, len(votes) > 1
}

func differingFrom(d digest, digests map[placement.NodeID]digest) []placement.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(digests)), func(node placement.NodeID) bool { return digests[node] == d })
}

// gather adds the digests of the replicas that have none yet, and returns why some gave none.
func (c *comparison) gather(ctx context.Context, e extent, replicas []placement.NodeID, digests map[placement.NodeID]digest) map[placement.NodeID]error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node   placement.NodeID
		digest digest
		err    error
	}
	answers, failures, began := make(chan answer, len(replicas)), map[placement.NodeID]error{}, time.Now()
	for _, node := range replicas {
		if _, known := digests[node]; !known {
			failures[node] = errSilent
			go func() {
				d, err := c.ask(ctx, digestRequest{To: node, Extent: e})
				answers <- answer{node, d, err}
			}()
		}
	}
	var patience <-chan time.Time
	for awaited := len(failures); awaited > 0; awaited-- {
		if patience == nil && 2*awaited < len(replicas) {
			patience = time.After(max(leastPatience, 4*time.Since(began)))
		}
		select {
		case a := <-answers:
			if failures[a.node] = a.err; a.err == nil {
				digests[a.node] = a.digest
				delete(failures, a.node)
			}
		case <-patience:
			for node, err := range failures {
				if errors.Is(err, errSilent) {
					c.silent.Store(node, true)
				}
			}
			return failures
		}
	}
	return failures
}

var errSilent = errors.New("its node does not answer")

func (c *comparison) isSilent(node placement.NodeID) bool {
	layout, _ := c.Catalog.Map()
	_, silent := c.silent.Load(node)
	return silent || !layout.Nodes[node].Live
}

// whileLive returns a context that ends with errSilent once the node has lost its lease.
func (c *comparison) whileLive(ctx context.Context, node placement.NodeID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for layout, changed := c.Catalog.Map(); layout.Nodes[node].Live; layout, changed = c.Catalog.Map() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		cancel(errSilent)
	}()
	return ctx, func() { cancel(nil) }
}

func (c *comparison) ask(ctx context.Context, req digestRequest) (digest, error) {
	if c.isSilent(req.To) {
		return digest{}, errSilent
	}
	ctx, cancel := c.whileLive(ctx, req.To)
	defer cancel()
	d, err := digestCall.Call(ctx, c.Client, c.layout.Nodes[req.To].Addr, req)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return d, err
}
