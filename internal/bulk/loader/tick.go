package loader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// A tick takes these steps, of which each waits for one call or one round of calls.
//
//  1. Board: the catalog says which batches may go. Meanwhile the rows that corrections meet are read: see lookup.go.
//  2. Assemble: settle on_duplicate, give the rows their provenance, and route all entries: see assembly.go.
//  3. Stage: each node packs, verifies, prepares and checks its shards: see stage.go. Meanwhile the files enter the ledger.
//  4. Publish: one write publishes all, records them, opens the next tick and settles the last.
//
// If a batch proves to be in the way in step 3, the tick is aborted, and the next has the others at once.
type tick struct {
	*line
	job   catalog.Job
	codec *codec.Table
	// read is the snapshot of the stored rows that corrections have met.
	read     mvcc.Snapshot
	removals []order.Removal
	// members are those that are still aboard.
	members []*member
	// shards may have prepared something.
	shards []int
}

// longestTick outlasts the loss of a zone.
const longestTick = 15 * time.Second

var (
	errSpoiled   = fault.New(fault.Conflict, "a batch has left its tick")
	errOtherTick = fault.New(fault.Conflict, "another tick has some of the same keys or files")
	errTooSlow   = fault.New(fault.Unavailable, "the tick took too long")
)

// runTick answers some of the members. The others must wait for the next.
func (l *line) runTick(life context.Context, members []*member) {
	ctx, cancel := context.WithTimeoutCause(l.Store.Gate().Ahead(life), min(longestTick, l.StallLimit()/2), errTooSlow)
	defer cancel()
	steps := new(timeline.Timeline)
	ctx = steps.Attach(ctx)
	for _, m := range members {
		m.isUrgent = false
	}
	job, err := l.open(ctx, members)
	t := &tick{line: l, job: job, members: members}
	switch {
	case err != nil:
		t.fail(cmp.Or(context.Cause(ctx), err))
		return
	case job.ID == 0:
		for _, m := range members {
			m.isUrgent = true
			m.holdUp()
		}
		return
	}
	timeline.Watch(ctx)
	defer steps.Close(slog.With("job", job.ID), "loader")
	if _, err = goroutines.Try("a tick", func() (any, error) { return nil, t.run(ctx) }); err != nil {
		t.fail(cmp.Or(context.Cause(ctx), err))
		t.abort(life, err)
	}
}

func (t *tick) fail(cause error) {
	for _, m := range t.members {
		if m.isUrgent = true; !errors.Is(cause, errSpoiled) {
			m.fail(cause)
		}
	}
}

func (t *tick) run(ctx context.Context) error {
	stored, err := t.board(ctx)
	if err != nil {
		return err
	}
	a := t.assemble(ctx, stored)
	if len(t.members) == 0 {
		return errSpoiled
	}
	var staged stageResult
	var verdicts []loaded.Verdict
	both, bothCtx := goroutines.NewGroup(ctx)
	both.Go(func() (err error) {
		defer timeline.Begin(ctx, "enter files")()
		verdicts, err = t.LedgerOf(t.table).EnterTogether(bothCtx, t.job, t.codec.Schema, a.entrants())
		return err
	})
	both.Go(func() (err error) {
		staged, err = t.stageAll(bothCtx, a)
		return err
	})
	if err := both.Wait(); err != nil {
		return err
	}
	if err := t.heed(a, staged, verdicts); err != nil {
		return err
	}
	if err := a.verify(&staged.Report); err != nil {
		return err
	}
	return t.publish(ctx, a)
}

// board is step 1. It returns the stored rows that the members' keys have met.
func (t *tick) board(ctx context.Context) (stored storedRows, err error) {
	defer timeline.Begin(ctx, "board")()
	if t.codec, err = t.tables.of(ctx, t.Catalog, t.table, t.job.Generation); err != nil {
		return nil, err
	}
	t.keep(func(m *member) bool {
		if !m.carryOver(t.codec.Schema) {
			m.refuse(errStale)
		}
		return !m.isAnswered
	})
	var reading goroutines.Group
	reading.Go(func() (err error) {
		stored, err = t.lookUp(ctx)
		return err
	})
	var asking []fence.Member
	for _, m := range t.members {
		asking = append(asking, m.Member)
	}
	boarding, err := t.Catalog.Board(ctx, t.job, asking)
	if err := cmp.Or(err, reading.Wait()); err != nil {
		return nil, err
	}
	t.removals = boarding.Removals
	t.admit(boarding.Admissions)
	return stored, nil
}

// admit keeps the members that may go, in the order in which they were sent. One with another's label goes later, and then attaches.
func (t *tick) admit(admissions []fence.Admission) {
	waiting := map[*member]bool{}
	for i, m := range t.members {
		switch m.ticket = admissions[i].Ticket; {
		case admissions[i].Refusal != nil:
			m.refuse(admissions[i].Refusal)
		case admissions[i].Waits:
			waiting[m], m.isUrgent = true, true
			m.holdUp()
		}
	}
	labels := map[string]bool{}
	slices.SortStableFunc(t.members, func(a, b *member) int { return cmp.Compare(a.ticket, b.ticket) })
	t.keep(func(m *member) bool {
		if m.isAnswered || waiting[m] {
			return false
		} else if m.isJob() || m.Member.Record.Label == "" {
			return true
		}
		isFirst := !labels[m.Member.Record.Label]
		labels[m.Member.Record.Label] = true
		return isFirst
	})
}

func (t *tick) keep(stays func(*member) bool) {
	var kept []*member
	for _, m := range t.members {
		if stays(m) {
			kept = append(kept, m)
		}
	}
	t.members = kept
}

// heed is errSpoiled if the shards or the ledger have found anything against a member.
func (t *tick) heed(a *assembly, staged stageResult, verdicts []loaded.Verdict) error {
	rivals := staged.Rivals
	for _, v := range verdicts {
		rivals = append(rivals, v.Rivals...)
	}
	// Another tick is most likely one that the members have left. To send them all away would cost a load for each.
	if len(rivals) > 0 && !slices.Contains(rivals, t.job.ID) && t.Catalog.AreTicks(rivals) {
		return errOtherTick
	}
	for _, key := range staged.Taken {
		m, err := a.ownerOf(key)
		if err != nil {
			return err
		}
		m.sendAway(Alone)
	}
	outdated := map[*member]bool{}
	for _, key := range staged.Outdated {
		m, err := a.ownerOf(key)
		if err != nil {
			return err
		}
		outdated[m] = true
	}
	for i, m := range t.members {
		// A job guards its keys before it reads their rows, so no writer can keep it from ending.
		if outdated[m] && m.wasOutdated || !verdicts[i].IsClear() {
			m.sendAway(Alone)
		}
		m.wasOutdated = m.wasOutdated || outdated[m]
	}
	if len(outdated) > 0 || slices.ContainsFunc(t.members, func(m *member) bool { return m.isAnswered }) {
		return errSpoiled
	}
	return nil
}

// publish is step 4.
func (t *tick) publish(ctx context.Context, a *assembly) (err error) {
	defer timeline.Begin(ctx, "publish")()
	testhook.Wait(ctx, "before-group-publish")
	turnover := fence.Turnover{Publication: a.publication(), Linked: t.takeLinked()}
	defer t.Disown(turnover.Linked...)
	for _, shard := range t.shards {
		turnover.Publication.Staged.Add(shard)
	}
	if t.pace.isBusy {
		turnover.Next = new(t.request(nil))
		turnover.Next.Places, turnover.Next.Corrects = t.pace.forecast()
	}
	var done fence.TurnedOver
	t.Own(func() uint64 {
		done, err = t.Catalog.PublishTick(ctx, t.job.Hold(), turnover)
		return done.Next.ID
	})
	for i, m := range t.members {
		if err == nil {
			m.publish(done.Members[i])
		} else if fault.From(err).Code == fault.CodeUnknownOutcome {
			m.end(Answer{}, err)
		}
	}
	if err != nil {
		return err
	}
	slog.Info("loaded as one", "job", t.job.ID, "members", len(t.members))
	t.standby = done.Next
	t.link(t.Life, t.job, t.shards)
	return nil
}

// abort waits a little for the shards to drop the tick, or each would ask the metas about it when the next has its keys.
func (t *tick) abort(ctx context.Context, cause error) {
	const patience = time.Second
	slog.Info("a tick has failed", "job", t.job.ID, "cause", fault.From(cause).Kind) // the message may quote the user's data
	if t.shards == nil {
		t.standby = t.job
		t.closeStandby(ctx)
		return
	}
	if err := t.Catalog.Abort(ctx, t.job.Hold(), cause); err != nil {
		t.Disown(t.job.ID)
		return
	}
	select {
	case <-t.link(ctx, t.job, t.shards):
	case <-time.After(patience):
	}
}
