package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// converted is what a rewrite makes of a row. So a row that it has missed, or converted twice, shows.
func converted(r row) row {
	if r[bColumn] != null {
		r[bColumn] += 1_000_000
	}
	return r
}

// pass stands in for plan.RewritePass.
type pass struct {
	source   *schema.Table
	from, to fence.Extent
	rewrite  *statement
}

func (p *pass) rangeOf(r row) int {
	position, _ := slices.BinarySearch(p.rewrite.bounds, r[idColumn])
	return position
}

func (a *actor) someRewrite() {
	const most = 4 // they run in turn, and each takes a tenth of the time that is allowed for recovery
	a.count("rewrite due")
	if a.counts["rewrite due"] <= most {
		a.submit(&statement{rewrites: true, bounds: a.someBounds()})
	}
}

// rewrite takes the steps of bulk's runRewrite, from the claim on. It does not count the rows, so that the model judges
// the passes.
func (c *coordinator) rewrite() error {
	var hidden *schema.Table
	hold, ranges := c.job.Hold(), len(c.statement.bounds)+1
	_, err := c.update("begin a rewrite", func(tx *kv.Tx) (err error) {
		hidden, err = fence.BeginRewrite(tx, hold, fence.RewriteTarget{Table: c.plan.Table, Ranges: ranges})
		return err
	})
	for err == nil {
		var state fence.Rewriting
		if state, _, err = c.advance(hidden, ranges); err == nil && state.Copied.Ranges == ranges {
			if err = c.freezeAndSwap(hidden, ranges); err == nil {
				return nil
			}
		}
		if fault.Is(err, fault.Conflict) {
			c.count("rewrite tried again")
			err = nil
		}
	}
	return err
}

// advance runs a pass with one more range, if there is one. It returns up to when the hidden table has all commits.
func (c *coordinator) advance(hidden *schema.Table, ranges int) (fence.Rewriting, mvcc.Timestamp, error) {
	state, err := c.awaitPass()
	if err != nil {
		return state, 0, err
	}
	at, view := c.timestamp("begin a pass")
	source, found := view.TableByID(c.job.Table)
	if !found {
		return state, 0, fault.New(fault.Fenced, "the rewrite has ended")
	}
	next := &pass{source: source, from: state.Copied, rewrite: c.statement}
	next.to = fence.Extent{Ranges: min(next.from.Ranges+1, ranges), Snapshot: source.Snapshot(at)}
	// Some look only for commits, and leave it to the swap to notice a load.
	hasLoads := source.LastLoad == next.from.Snapshot.LastLoad || !c.calm() && c.chance(0.2)
	if next.from.Ranges == ranges && hasLoads {
		if written, err := c.isWritten(next); err != nil || !written {
			c.count("pass left out")
			return state, at, err
		}
	}
	c.must(kv.ReadAt(c.ctx, c.catalog, at.Revision(), func(tx *kv.Tx) {
		next.to.Settled = fence.SettledAt(tx, source.ID, at)
	}))
	if err := c.submitPass(hidden, next); err != nil {
		return state, 0, err
	}
	state, err = c.awaitPass()
	return state, state.Copied.Snapshot.At, err
}

func (c *coordinator) submitPass(hidden *schema.Table, next *pass) error {
	token := c.token()
	c.statements[token] = &statement{pass: next}
	var job fence.Job
	var attached bool
	_, err := c.update("submit a pass", func(tx *kv.Tx) (err error) {
		asked := fence.Job{Database: hidden.Database, TableName: hidden.Name, Source: token}
		job, attached, err = fence.SubmitPass(tx, c.job.Hold(), token, asked, next.from, next.to, clock)
		return err
	})
	if fault.Is(err, fault.NotFound) { // the reply was lost, and the pass has ended and been forgotten since
		return nil
	} else if err == nil && !attached {
		c.spawn(func(a *actor) { a.drive(job, false) }).mortal = true
	}
	return err
}

func (c *coordinator) awaitPass() (state fence.Rewriting, err error) {
	for ; ; c.sleep(pollEvery) {
		_, err = c.update("follow a pass", func(tx *kv.Tx) (err error) {
			state, err = fence.RewritingOf(tx, c.job.Hold())
			return err
		})
		if failed := c.fence.jobs[state.Failed]; err == nil && state.Failed != 0 {
			c.statement.damaged = c.statements[failed.Source].damaged
			return state, failed.Error
		} else if err != nil || state.Pass == 0 {
			return state, err
		}
	}
}

// turnPrefix begins the tickets that have a coordinator's lease.
const turnPrefix = "turn-"

func hasLease(t order.Ticket) bool {
	return strings.HasPrefix(t.ID, "token-") || strings.HasPrefix(t.ID, turnPrefix)
}

func (c *coordinator) freezeAndSwap(hidden *schema.Table, ranges int) error {
	hold, swap := c.job.Hold(), fence.RewriteSwap{Turn: fence.Turn(turnPrefix + c.token())}
	ticket := string(swap.Turn)
	c.waiters[ticket] = true
	defer delete(c.waiters, ticket) // its lease then ends the turn
	for ; ; c.sleep(pollEvery) {
		var blocker *order.Blocker
		_, err := c.update("take the last turn", func(tx *kv.Tx) (err error) {
			blocker, err = fence.TakeLastTurn(tx, hold, swap.Turn, topology.Lease{}, clock)
			return err
		})
		if err != nil {
			return err
		} else if blocker == nil {
			break
		}
		c.count("rewrite waited for a load")
	}
	if !c.calm() && c.chance(0.4) {
		c.spawn(func(timer *actor) {
			timer.sleep(timer.rand.IntN(300))
			timer.apply("thaw", func(tx *kv.Tx) { fence.Leave(tx, ticket) })
		})
	}
	_, err := c.update("freeze", func(tx *kv.Tx) error { return fence.FreezeRewritten(tx, hold, swap.Turn) })
	if err != nil {
		return err
	}
	if _, swap.CaughtUp, err = c.advance(hidden, ranges); err != nil {
		return err
	}
	_, err = c.update("swap", func(tx *kv.Tx) error {
		return fence.Succeed(tx, hold, fence.Progress{}, clock, func(tx *kv.Tx) error {
			return fence.SwapRewritten(tx, hold, swap)
		})
	})
	return err
}

// isWritten is txn's WrittenSince.
func (c *coordinator) isWritten(p *pass) (written bool, err error) {
	err = c.parallel(shards, func(a *actor, id int) error {
		last, err := onNode(a, "find the last commit", func(s server) (last mvcc.Timestamp, err error) {
			err = s.withRows(id, p.source, p.to.Snapshot, func(rows *shard.Cursor) (err error) {
				last, err = rows.LastCommit()
				return err
			})
			return last, err
		})
		written = written || last > p.from.Snapshot.At
		return err
	})
	return written, err
}

func (s server) withRows(id int, t *schema.Table, at mvcc.Snapshot, read func(*shard.Cursor) error) error {
	if err := s.ReadBarrier(s.ctx, id); err != nil {
		return err
	}
	rows := shard.Read{Snapshot: at, Spans: []shard.Span{shard.IndexSpan(id, t.ID, schema.PrimaryID)}}
	return s.replica(id).Retry(s.ctx, 0, func() error {
		cursor, err := s.machine.Open(rows)
		if err != nil {
			return err
		}
		return cmp.Or(read(cursor), cursor.Close())
	})
}

// passInput is what a pass reads of one shard: the rows in both of its snapshots, and the keys that have changed.
type passInput struct {
	before, after []entry
	changed       [][]byte
}

func (s server) readForPass(id int, p *pass) (in passInput, err error) {
	if in.after, err = s.scan(id, p.source, p.to.Snapshot.At, 0); err != nil || p.from.Ranges == 0 {
		return in, err
	}
	if in.before, err = s.scan(id, p.source.AsIn(p.from.Snapshot), p.from.Snapshot.At, 0); err != nil {
		return in, err
	}
	err = s.withRows(id, p.source, p.to.Snapshot, func(rows *shard.Cursor) error {
		changes, err := rows.Changes(shard.Since{Snapshot: p.from.Snapshot, Settled: p.from.Settled})
		for err == nil && changes.Next() {
			in.changed = append(in.changed, bytes.Clone(changes.Key()))
		}
		return errors.Join(err, rows.Err())
	})
	return in, err
}

// convertChanges is correct for a pass.
func (c *coordinator) convertChanges(remove remover) (added []row, err error) {
	p, hidden := c.statement.pass, codec.New(c.plan.Table)
	source := codec.New(p.source)
	err = c.parallel(shards, func(a *actor, id int) error {
		in, err := onNode(a, "scan for a pass", func(s server) (passInput, error) { return s.readForPass(id, p) })
		isStale := func(e entry) bool {
			hasChanged := slices.ContainsFunc(in.changed, func(key []byte) bool { return bytes.Equal(key, e.key) })
			return hasChanged && p.rangeOf(a.decode(source, e)) < p.from.Ranges
		}
		for _, e := range in.before {
			if isStale(e) {
				a.count("copied row removed")
				key, value := hidden.AppendRow(nil, nil, new(converted(a.decode(source, e))).values())
				remove(a, hidden, entry{0, key, value}, codec.ShardOf(key))
			}
		}
		for _, e := range in.after {
			if r := a.decode(source, e); isStale(e) || p.from.Ranges <= p.rangeOf(r) && p.rangeOf(r) < p.to.Ranges {
				added = append(added, converted(r))
			}
		}
		return err
	})
	return added, err
}

// cancelPass is a user's CANCEL IMPORT JOB with the number of a pass. The rewrite goes on without it.
func (a *actor) cancelPass() {
	if passes := a.fence.passes; len(passes) > 0 {
		_, err := a.update("cancel", func(tx *kv.Tx) error { return fence.Cancel(tx, passes[len(passes)-1].ID, clock) })
		a.expect(err, fault.BadInput, fault.NotFound)
	}
}

func (a *actor) checkRewritesLeftNothing() {
	if tableIn(a.fence.view).FrozenBy != "" {
		a.fail("liveness: the table is left frozen")
	}
	for _, job := range a.fence.jobs {
		if job.Kind == fence.RewritePass && len(a.fence.view.Tables(job.Database)) > 0 {
			a.fail("liveness: a rewrite has left its hidden table")
		}
	}
}
