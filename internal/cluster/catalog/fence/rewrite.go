package fence

import (
	"cmp"
	"fmt"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A rewrite reserves its table as an index build does, and fills a hidden one that has the new definition. Writers and
// loads know nothing of that one. It is filled by passes, each an ordinary load and a job of its own. A pass takes a
// snapshot of the table, applies what has changed since the last pass, and may copy further ranges of keys.
//
// Once the passes have become short, the rewrite takes a turn, which keeps loads out, and freezes the table, which
// refuses commits. One more pass then misses nothing, and SwapRewritten gives the hidden table the name.
const (
	Rewrite     Kind = "rewrite"
	RewritePass Kind = "rewrite_pass"
)

// Extent is the rows of a table's first so many ranges of keys, in one snapshot.
type Extent struct {
	Ranges   int
	Snapshot mvcc.Snapshot
	// Settled lies below every version that the snapshot does not see.
	Settled mvcc.Timestamp
}

// Rewriting is how far the rewrite of a table has come. It belongs to the table, so that an heir can go on from it.
type Rewriting struct {
	// Into is the hidden table. It holds exactly what the rows of Copied convert to.
	Into   schema.TableID
	Copied Extent
	// Rows counts those, and Passes the jobs that have been published.
	Rows   int64
	Passes int
	// Converted counts the rows that passes have added or removed. Loaded counts those that large loads have added to
	// the table, or removed from it, since the last pass began. Both only pace the rewrite.
	Converted, Loaded int64
	// Backfill is as in RewriteTarget. Of the Rows, its UPDATE has then Picked some, and Changed some of those.
	Backfill        bool  `cbor:",omitempty"`
	Picked, Changed int64 `cbor:",omitempty"`
	// Pass is the job that is taking the hidden table to Next, or 0.
	Pass uint64
	Next Extent
	// Failed is a pass that has failed, or 0. The rewrite must then fail too.
	Failed uint64
}

func rewritingKey(id schema.TableID) string { return "rewrite/" + kv.Number(id) }

// rewritePin keeps the versions by which the next pass finds what has changed.
func rewritePin(table schema.TableID, at mvcc.Timestamp) past.Pin {
	return past.Pin{ID: "rewrite-" + kv.Number(table), At: at, Tables: []schema.TableID{table}, Durable: true}
}

// RewriteTarget is what a rewrite is to make.
type RewriteTarget struct {
	Table  *schema.Table
	Ranges int
	// Backfill marks an UPDATE, which changes neither the definition nor any row's key.
	Backfill bool
}

// BeginRewrite makes the hidden table of a rewrite that has claimed its table, unless it has done so.
// That lies on all the shards that the cluster has opened, but a backfill's on those of its table.
func BeginRewrite(tx *kv.Tx, hold Hold, target RewriteTarget) (*schema.Table, error) {
	job, r, err := heldRewrite(tx, hold)
	if err != nil {
		return nil, err
	}
	if hidden, found := tables.Get(tx, r.Into); found {
		return hidden, nil
	}
	hidden, err := tables.New(tx, target.Table)
	if err != nil {
		return nil, err
	}
	if target.Backfill {
		hidden = hidden.WithShards(target.Table.Shards)
	}
	hidden.Database = fmt.Sprintf("rewrite %d ", job.ID) // no real database's name ends in a space
	tables.PutHidden(tx, hidden)
	tx.Put(rewritingKey(job.Table), Rewriting{Into: hidden.ID, Backfill: target.Backfill})
	past.PutPin(tx, rewritePin(job.Table, job.Version))
	job.Build = &Build{Ranges: target.Ranges}
	tx.Put(activeKey(job.ID), job)
	return hidden, nil
}

func heldRewrite(tx *kv.Tx, hold Hold) (job Job, r Rewriting, err error) {
	job, err = held(tx, hold)
	tx.Get(rewritingKey(job.Table), &r)
	return job, r, err
}

// RewritingOf returns how far a rewrite has come.
func RewritingOf(tx *kv.Tx, hold Hold) (Rewriting, error) {
	_, r, err := heldRewrite(tx, hold)
	return r, err
}

// SettledAt is Extent.Settled for a snapshot of the transaction's revision. A load that is published later has a
// version no lower than that of its claim.
func SettledAt(tx *kv.Tx, table schema.TableID, at mvcc.Timestamp) mvcc.Timestamp {
	for _, id := range holdersOf(tx, table) {
		if job, _ := activeJob(tx, id); !job.AdmitsLoads {
			at = min(at, cmp.Or(job.Draft, job.Version)-1)
		}
	}
	return at
}

// SubmitPass records the job that takes the hidden table from one extent to another. It is Conflict if the table is no
// longer at the first, or another pass is running.
func SubmitPass(
	tx *kv.Tx, hold Hold, token string, pass Job, from, to Extent, now time.Time,
) (_ Job, attached bool, _ error) {
	if _, repeat := receipts.Find(tx, token); repeat {
		return Submit(tx, token, pass, now)
	}
	job, r, err := heldRewrite(tx, hold)
	if err != nil {
		return Job{}, false, err
	}
	if r.Pass != 0 || r.Copied != from {
		return Job{}, false, fault.New(fault.Conflict, "job %d has begun another pass meanwhile", job.ID)
	}
	source, err := r.source(tx, job)
	if err != nil {
		return Job{}, false, err
	}
	if source.LastLoad == to.Snapshot.LastLoad {
		r.Loaded = 0
	}
	pass.Kind, pass.Parent = RewritePass, job.ID
	pass, attached, err = Submit(tx, token, pass, now)
	r.Pass, r.Next = pass.ID, to
	tx.Put(rewritingKey(job.Table), r)
	return pass, attached, err
}

// source returns the table that is being rewritten, unless its rows or their changes cannot be trusted.
func (r Rewriting) source(tx *kv.Tx, job Job) (*schema.Table, error) {
	table, err := job.claimedTable(tx)
	if err != nil {
		return nil, err
	}
	if job.Version.Revision() < past.CutAt(tx) { // rows that are lost leave no deletions
		return nil, fault.New(fault.Corrupt, "a loss of data was accepted while table %s was being rewritten", table.Name)
	}
	return table, checkJob(tx, job, table)
}

// finishRewrite is part of the write that ends any job.
func finishRewrite(tx *kv.Tx, job Job, now time.Time) {
	switch {
	case job.Kind == RewritePass:
		finishPass(tx, job)
	case job.Kind == Rewrite && job.Claimed:
		cancelPass(tx, job, now)
		releaseRewriting(tx, job)
	case job.Claimed && job.State == Succeeded:
		countLoaded(tx, job)
	}
}

// countLoaded leaves out batches, which come as steadily as writes, and would keep a pass's own write from committing.
func countLoaded(tx *kv.Tx, load Job) {
	const batchRows = 50_000
	var r Rewriting
	rows := load.Progress.Rows + load.Progress.DeletedRows
	if rows > batchRows && tx.Get(rewritingKey(load.Table), &r) {
		r.Loaded += rows
		tx.Put(rewritingKey(load.Table), r)
	}
}

func finishPass(tx *kv.Tx, pass Job) {
	job, _ := activeJob(tx, pass.Parent)
	var r Rewriting
	tx.Get(rewritingKey(job.Table), &r)
	switch pass.State {
	case Succeeded:
		r.Copied = r.Next
		r.Passes++
		past.PutPin(tx, rewritePin(job.Table, r.Copied.Snapshot.At))
		r.Rows += pass.Progress.Rows - pass.Progress.DeletedRows
		r.Converted += pass.Progress.Rows + pass.Progress.DeletedRows
		r.Picked += pass.Progress.ReplacedRows
		r.Changed += pass.Progress.ReplacedRows - pass.Progress.DuplicateRows
		job.Build.Done, job.Build.Rows = r.Copied.Ranges, r.Rows
		job.Build.Took += pass.Finished.Sub(pass.Created)
		tx.Put(activeKey(job.ID), job)
	case Failed:
		r.Failed = pass.ID
	}
	r.Pass, r.Next = 0, Extent{}
	tx.Put(rewritingKey(job.Table), r)
}

// cancelPass ends the one that a job has running, if it has one.
func cancelPass(tx *kv.Tx, job Job, now time.Time) {
	var r Rewriting
	if tx.Get(rewritingKey(job.Table), &r) && r.Pass != 0 {
		tx.Fail(Cancel(tx, r.Pass, now))
	}
}

func releaseRewriting(tx *kv.Tx, job Job) {
	var r Rewriting
	switch {
	case !tx.Get(rewritingKey(job.Table), &r):
		return
	case job.Heir != 0:
		r.Failed = 0
		tx.Put(rewritingKey(job.Table), r)
		return
	case job.State != Succeeded:
		discardTables(tx, []schema.TableID{r.Into})
	}
	past.DeletePin(tx, rewritePin(job.Table, 0).ID)
	tx.Delete(rewritingKey(job.Table))
}

// TakeLastTurn is TakeTurn for a rewrite that is ready to swap. The turn has a lease, so that the table is not left
// frozen by a coordinator that is lost.
func TakeLastTurn(tx *kv.Tx, hold Hold, turn Turn, lease topology.Lease, now time.Time) (*order.Blocker, error) {
	job, err := held(tx, hold)
	if err != nil {
		return nil, err
	}
	if _, left := receipts.Find(tx, string(turn)); left {
		return nil, errTurnIsOver
	}
	ticket, found := getTicket(tx, string(turn))
	if !found {
		ticket = newStep(tx, string(turn), job)
		ticket.Lease = lease
	}
	return takeTurn(tx, ticket, now), nil
}

var errTurnIsOver = fault.New(fault.Conflict, "the rewrite's turn is over")

// FreezeRewritten refuses every commit to a rewrite's table, from its revision until the turn ends.
// It is Conflict if the turn is over, or if a RENAME has frozen the table.
func FreezeRewritten(tx *kv.Tx, hold Hold, turn Turn) error {
	job, err := held(tx, hold)
	if err != nil {
		return err
	}
	table, err := job.claimedTable(tx)
	if err != nil {
		return err
	}
	if !tx.Get(TicketKey(string(turn)), nil) || table.FrozenBy != "" && table.FrozenBy != string(turn) {
		return errTurnIsOver
	}
	return Freeze(tx, turn, []tables.Swap{{Source: schema.Source{ID: job.Table}}})
}

// RewriteSwap is what the coordinator has found out about a frozen table.
type RewriteSwap struct {
	Turn Turn
	// CaughtUp is a timestamp up to which the hidden table has all of the table's commits.
	CaughtUp mvcc.Timestamp
	// NextID is the table's next AUTO_INCREMENT value, or 0.
	NextID uint64
}

// SwapRewritten is the change with which a rewrite Succeeds. It is Conflict unless the hidden table has caught up with
// a table that has been frozen ever since, and has all of its loads.
func SwapRewritten(tx *kv.Tx, hold Hold, swap RewriteSwap) error {
	job, r, err := heldRewrite(tx, hold)
	if err != nil {
		return err
	}
	old, err := r.source(tx, job)
	if err != nil {
		return err
	}
	frozenAt := tx.WrittenAt(frozenPrefix + string(swap.Turn))
	hasCommits := old.FrozenBy == string(swap.Turn) && swap.CaughtUp.Revision() >= frozenAt
	hasLoads := old.LastLoad == r.Copied.Snapshot.LastLoad && len(holdersOf(tx, old.ID)) == 1
	hidden, found := tables.Get(tx, r.Into)
	hasRanges := found && job.Build != nil && r.Copied.Ranges >= job.Build.Ranges
	if !hasCommits || !hasLoads || !hasRanges || r.Pass != 0 {
		return errTurnIsOver
	}
	if err := checkJob(tx, job, hidden); err != nil {
		return err
	}

	// Its history of loaded files is a copy of the old one's, which these fields complete.
	hidden.LastImport, hidden.LastImportKeys, hidden.EarlierImports = old.LastImport, old.LastImportKeys, old.EarlierImports
	hidden.Lineage, hidden.LastSkip, hidden.LastAmend = old.Lineage.Rewriting(old.ID, hidden.LastLoad), old.LastSkip, old.LastAmend
	hidden.LastTicket, hidden.LastOfName = old.LastTicket, old.LastOfName
	hidden.Removing, old.Removing = old.Removing, nil // of a job that has given way
	if r.Backfill {
		hidden.Lineage.SameKeysSince = cmp.Or(old.Lineage.SameKeysSince, old.ID)
		r.logBackfill(tx, job)
	}
	named := hidden.Untraced()
	named.Database = old.Database
	tables.FreeName(tx, order.NameOf(hidden))
	tables.Retire(tx, old, tables.DroppedTable{Rewritten: true})
	Leave(tx, string(swap.Turn))
	tables.StartIDs(tx, hidden.ID, swap.NextID)
	tables.CarryLoss(tx, old.ID, hidden.ID)
	past.FollowRewrite(tx, old.ID, hidden.ID)
	return tables.TakeName(tx, tables.NextGeneration(tx, hidden, named))
}

// logBackfill is logLoad for one. Both tables are complete by the revision before the swap.
func (r Rewriting) logBackfill(tx *kv.Tx, job Job) {
	load := PastLoad{
		Job: job.ID, Table: r.Into, Replaced: job.Table, Version: mvcc.At(tx.Revision()+1, 0),
		Added: r.Changed, Removed: r.Changed,
	}
	tx.Put(load.key(), load)
}

func (j Job) isBackfill(tx *kv.Tx) bool {
	var r Rewriting
	return j.Kind == Rewrite && tx.Get(rewritingKey(j.Table), &r) && r.Backfill
}
