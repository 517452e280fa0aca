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
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
)

// A tick takes these steps, of which each waits for one call or one round of calls.
//
//  1. Board: the catalog says which batches may go, and each gets its job's id: see assembly.go.
//  2. Stage: each node packs, verifies, prepares and checks its shards: see stage.go. Meanwhile the files enter the ledger.
//  3. Publish: one write publishes all, records them, opens a later tick and settles the last.
//
// If a batch proves to be in the way in step 2, the tick is aborted, and the next has the others at once.
type tick struct {
	*line
	began time.Time
	// tookBefore is the time of the last tick that had ended by then.
	tookBefore time.Duration
	// job has no ID until it is opened, unless it was a standby.
	job    catalog.Job
	codec  *codec.Table
	claims *claims
	// boarded are all its members, in the order in which they were sent, and members those that are still aboard.
	boarded, members []*member
	// load is that of all its members.
	load float64
	// others is how many batches were waiting beside each.
	others int
	// staged are the shards that may have prepared something, by their relays.
	staged []relay
	// times are those of the nodes that have answered.
	times []stageTimes
	// reviewing has the loader race others, once the tick is slow.
	reviewing *time.Timer

	// next, unless nil, asks for the standby.
	next                     *fence.TickRequest
	standby                  catalog.Job
	isPublished, hasTimedOut bool
	// isHeldUp is set if a migration has kept it from being opened.
	isHeldUp bool
}

var (
	errSpoiled   = fault.New(fault.Conflict, "a batch has left its tick")
	errOtherTick = fault.New(fault.Conflict, "another tick has some of the same keys or files")
	errTooSlow   = fault.New(fault.Unavailable, "the tick took too long")
)

// serve answers some of the members. The others must wait for a later tick.
func (t *tick) serve(life context.Context) {
	ctx, cancel := context.WithTimeoutCause(t.Store.Gate().Ahead(life), t.tickLimit(), errTooSlow)
	defer cancel()
	t.reviewing = time.AfterFunc(overlapAfter, t.review)
	defer t.reviewing.Stop()
	steps := new(timeline.Timeline)
	ctx = steps.Attach(ctx)
	timeline.Watch(ctx)
	defer func() { steps.Close(slog.With("job", t.job.ID), "loader") }()
	for _, m := range t.members {
		m.isUrgent = false
	}
	if _, err := goroutines.Try("a tick", func() (any, error) { return nil, t.run(ctx) }); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		t.hasTimedOut = errors.Is(err, errTooSlow)
		t.fail(err)
		t.abort(life, err)
	}
}

// open leaves the job without an ID if batches must wait.
func (t *tick) open(ctx context.Context) (err error) {
	if t.job.ID != 0 {
		return nil
	}
	t.Own(func() uint64 {
		var opened fence.Claimed
		opened, err = t.Catalog.OpenTick(ctx, t.request(t.members))
		t.job = opened.Job
		return t.job.ID
	})
	return err
}

// fail keeps the members of a tick that was too large for its time, since the next is smaller. It cannot be if it had only one.
func (t *tick) fail(cause error) {
	wasTooLarge := t.hasTimedOut && t.load > t.cut.lightLoad
	for _, m := range t.members {
		switch m.isUrgent = true; {
		case wasTooLarge && len(t.boarded) == 1:
			m.sendAway(Alone)
		case !wasTooLarge && !errors.Is(cause, errSpoiled):
			m.fail(cause, time.Since(t.began))
		}
	}
}

func (t *tick) run(ctx context.Context) error {
	if err := t.open(ctx); err != nil {
		return err
	} else if t.job.ID == 0 {
		t.isHeldUp = true
		return nil
	}
	a, err := t.board(ctx)
	if err != nil {
		return err
	} else if len(t.members) == 0 {
		return errSpoiled
	}
	var staged stageResult
	var verdicts []loaded.Verdict
	relays := t.relaysOf(t.table, t.codec.Schema.Shards, t.Node)
	isExcused := len(relays) > 1 && t.reviewing.Stop()
	both, bothCtx := goroutines.NewGroup(ctx)
	both.Go(func() (err error) {
		verdicts, err = t.enterAll(bothCtx, a.entrants(), len(relays))
		return err
	})
	both.Go(func() (err error) {
		staged, err = t.stageAll(bothCtx, a, relays)
		return err
	})
	err = both.Wait()
	if t.times = staged.Times; isExcused {
		slowest := longestWait(t.times)
		if err != nil { // the slowest has not answered
			slowest = time.Since(t.began)
		}
		t.reviewing.Reset(time.Until(t.began.Add(slowest + max(overlapAfter, slowest))))
	}
	if err != nil {
		return err
	}
	if err := t.heed(staged.Blame, verdicts); err != nil {
		return err
	}
	if err := a.verify(t.codec.Schema, &staged); err != nil {
		return err
	}
	return t.publish(ctx, a)
}

// board is step 1.
func (t *tick) board(ctx context.Context) (_ *assembly, err error) {
	defer timeline.Begin(ctx, "board")()
	if t.codec, err = t.tables.of(ctx, t.Catalog, t.table, t.job.Generation); err != nil {
		return nil, err
	}
	var asking []fence.Member
	t.keep(func(m *member) bool {
		switch {
		case m.Generation == t.job.Generation:
			asking = append(asking, m.Member)
		case m.isJob():
			m.sendAway(Alone)
		default:
			m.sendAway(stale)
		}
		return !m.isAnswered
	})
	boarding, err := t.Catalog.Board(ctx, t.job, asking)
	if err != nil {
		return nil, err
	}
	t.admit(boarding.Admissions)
	return t.assemble(boarding.Removals), nil
}

// admit keeps the members that may go. One with an earlier one's label goes later, and then attaches.
func (t *tick) admit(admissions []fence.Admission) {
	labels := map[string]bool{}
	t.keep(func(m *member) bool {
		admission := admissions[0]
		switch admissions = admissions[1:]; {
		case admission.Refusal != nil:
			m.refuse(admission.Refusal)
		case admission.Ticket != m.Routed.Ticket:
			m.sendAway(m.outcomeOfRefusal())
		case admission.Waits:
			m.holdUp(t.others)
		case m.isJob() || m.Member.Record.Label == "":
			return true
		case !labels[m.Member.Record.Label]:
			labels[m.Member.Record.Label] = true
			return true
		}
		return false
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

// stageAll is the loader's side of step 2.
func (t *tick) stageAll(ctx context.Context, a *assembly, relays []relay) (stageResult, error) {
	defer timeline.Begin(ctx, "stage")()
	var all stageResults
	var trips relayTimes
	calls, ctx := goroutines.NewGroup(ctx)
	for _, r := range relays {
		req := a.requestFor(r.shards)
		if len(req.Shards) == 0 {
			continue
		}
		req.Order = stageOrder{Hold: t.job.Hold(), Version: t.job.Version, Table: t.table, Generation: t.job.Generation, Reads: a.reads}
		t.staged = append(t.staged, relay{r.node, req.Shards})
		calls.Go(func() error {
			began := time.Now()
			result, err := t.stageThrough(ctx, r.node, req)
			trips.note(time.Since(began), result.Times)
			return all.add(result, err)
		})
	}
	err := calls.Wait()
	if logWaits(t.job.ID, all.sum.Times, &trips); err == nil {
		defer timeline.Begin(ctx, "announce")()
		err = t.Catalog.AnnounceLoad(all.sum.Committed)
	}
	return all.sum, err
}

// enterAll shares the ledger's work out among up to so many nodes, unless it is little.
func (t *tick) enterAll(ctx context.Context, entrants []loaded.Entrant, nodes int) ([]loaded.Verdict, error) {
	defer timeline.Begin(ctx, "enter files")()
	few := 8
	if testhook.On("always-relay") {
		few = 1
	}
	parties := slices.Collect(slices.Chunk(entrants, max(few, (len(entrants)+nodes-1)/nodes)))
	if len(parties) == 1 {
		return t.enter(ctx, enterRequest{t.job, true, entrants})
	}
	verdicts := make([][]loaded.Verdict, len(parties))
	calls, ctx := goroutines.NewGroup(ctx)
	for i, clerk := range t.clerksOf(t.job.ID, len(parties)) {
		calls.Go(func() (err error) {
			verdicts[i], err = delegate(ctx, t.Service, clerk, enterCall, enterRequest{t.job, i == 0, parties[i]}, t.enter)
			return err
		})
	}
	err := calls.Wait()
	return slices.Concat(verdicts...), err
}

// heed is errSpoiled if the shards or the ledger have found anything against a member.
func (t *tick) heed(found blame, verdicts []loaded.Verdict) error {
	rivals := found.Rivals
	for _, v := range verdicts {
		rivals = append(rivals, v.Rivals...)
	}
	// Another tick is most likely one that the members have left. To send them all away would cost a load for each.
	if len(rivals) > 0 && !slices.Contains(rivals, t.job.ID) && t.Catalog.AreTicks(rivals) {
		return errOtherTick
	}
	for i, m := range t.members {
		if !verdicts[i].IsClear() {
			m.sendAway(Alone)
		}
	}
	for _, i := range slices.Concat(found.Blocked, found.Preceded) {
		if m := t.members[i]; m.Corrects && !slices.Contains(found.Blocked, i) {
			m.outdate()
		} else {
			m.end(Answer{Outcome: Alone, HadStoredKey: len(found.Rivals) == 0}, nil)
		}
	}
	for _, i := range found.outdated() {
		t.members[i].outdate()
	}
	for _, pair := range found.Clashes {
		keepApart(t.members[pair[0]], t.members[pair[1]])
	}
	if found.namesAny() || slices.ContainsFunc(t.members, func(m *member) bool { return m.isAnswered }) {
		return errSpoiled
	}
	return nil
}

// publish is step 3. The tick's limit does not cut it short, since all the work is done.
func (t *tick) publish(ctx context.Context, a *assembly) (err error) {
	ctx, cancel := wait.Until(context.WithoutCancel(ctx), t.Life.Done())
	defer cancel()
	defer timeline.Begin(ctx, "publish")()
	testhook.Wait(ctx, "before-group-publish")
	turnover := fence.Turnover{Publication: a.publication(), Linked: t.takeLinked(), Next: t.next}
	defer t.Disown(turnover.Linked...)
	for _, r := range t.staged {
		for _, shard := range r.shards {
			turnover.Publication.Staged.Add(shard)
		}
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
	slog.Info("loaded as one", "job", t.job.ID, "members", len(t.members), "took_ms", time.Since(t.began).Milliseconds())
	t.standby, t.isPublished = done.Next, true
	t.link(t.Life, t.job, t.staged)
	return nil
}

// abort waits a little for the shards to drop the tick, or each would ask the metas about it when the next has its keys.
func (t *tick) abort(ctx context.Context, cause error) {
	const patience = time.Second
	kind := string(fault.From(cause).Kind) // the message may quote the user's data
	if t.hasTimedOut {
		kind = "timeout"
	}
	slog.Info("a tick has failed", "job", t.job.ID, "cause", kind, "batches", len(t.members), "took_ms", time.Since(t.began).Milliseconds())
	if t.staged == nil {
		t.closeUnused(ctx, t.job)
		return
	}
	if err := t.Catalog.Abort(ctx, t.job.Hold(), cause); err != nil {
		t.Disown(t.job.ID)
		return
	}
	select {
	case <-t.link(ctx, t.job, t.staged):
	case <-time.After(patience):
	}
}
