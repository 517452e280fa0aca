package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
)

// Files wait in lanes, each with its own room, so that neither a backlog nor a large file holds up those that arrive.
type laneID byte

const (
	freshLane laneID = iota
	backlogLane
	largeLane
	lanes
)

func laneOf(f File, backlog bool) laneID {
	switch {
	case f.Object.Size > job.BatchBytes:
		return largeLane
	case backlog || f.Setbacks > 1:
		return backlogLane
	}
	return freshLane
}

const (
	// A lane has so much room for the files that are on their way, each of which takes one and more for its size.
	leastRoom, mostRoom    = 8, 512
	roomBytes, keysInARoom = 256 << 10, 16 << 10
	// A backlog leaves each tick places for the files that arrive.
	mostBacklog = 200
	// Each manifest is a job, of any size.
	mostManifests = 16
	// gatherFor lets the outcomes of one tick share a transaction.
	gatherFor = 10 * time.Millisecond
	// lookEvery is how soon a RETRY or the end of a file's pause is noticed.
	lookEvery = 500 * time.Millisecond
)

type lane struct {
	// next is the least name that has not been taken.
	next []byte
	// room halves when a file has its first setback, and grows again as files are loaded.
	room, most, used int
	// oldest is the SeenAt of the first file that has not been taken, or 0.
	oldest int64
}

// weight lets a few large files go side by side.
func (l *lane) weight(f File) int {
	const largeAtOnce = 4
	return min(1+int(f.Object.Size/roomBytes), max(l.room/largeAtOnce, 1))
}

// flight is a file on its way.
type flight struct {
	File
	lane   *lane
	weight int
	sentAt time.Time
	// turn is nil unless files take turns, and this one is to be tried.
	turn *turn
	// era is the summary's when it was taken.
	era int64
}

// sender takes files from the lanes, and enters what becomes of them. It has one goroutine, and one for each flight.
type sender struct {
	*owner
	defined Definition
	lanes   [lanes]lane
	retries int64
	flights map[string]flight
	sent    uint32
	// setBack is the file whose setback is shown.
	setBack  string
	landedAt time.Time
	turns    *turns
	// restUntil ends the pause after a setback that none may pass.
	restUntil time.Time
	// outcomes has room for all flights, so that none outlives the sender for long.
	outcomes chan outcome
	// entered are receipts that the catalog need no longer keep.
	entered     receipts
	forgottenAt time.Time
}

func (o *owner) newSender(defined Definition) *sender {
	const memoryEach = 2 << 20
	s := &sender{
		owner: o, defined: defined, turns: newTurns(),
		flights: map[string]flight{}, outcomes: make(chan outcome, int(lanes)*mostRoom), entered: receipts{},
	}
	for id := range lanes {
		most := min(max(int(o.imports.Memory/memoryEach), leastRoom), mostRoom)
		if id == backlogLane {
			most = min(most, mostBacklog)
		}
		if defined.Import.ParsedOptions().Manifest {
			most = min(most, mostManifests)
		}
		s.lanes[id] = lane{next: slot(id, 0), room: most, most: most}
	}
	return s
}

// send waits for no flight when it returns. The end of the epoch ends those.
func (s *sender) send(ctx context.Context) error {
	for {
		if err := s.fill(ctx); err != nil {
			return err
		}
		s.run.CaughtUp(s.caughtUp())
		if s.trouble(aFlight, s.overdue()); len(s.flights) > 0 {
			s.run.Moved()
		}
		var outcomes []outcome
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.found:
		case <-time.After(lookEvery):
		case first := <-s.outcomes:
			outcomes = append(outcomes, first)
			if len(s.flights) > 1 {
				wait.Sleep(ctx, gatherFor)
			}
		}
		for len(s.outcomes) > 0 {
			outcomes = append(outcomes, <-s.outcomes)
		}
		if err := s.enter(ctx, outcomes); err != nil {
			return err
		}
	}
}

// overdue names a file that waits for something. A large one that is being loaded does not, and its job fails if it stands still.
func (s *sender) overdue() error {
	const alone, besideOthers = 10 * time.Second, time.Minute
	patience := besideOthers
	if time.Since(s.landedAt) > alone {
		patience = alone
	}
	var late []flight
	for _, f := range s.flights {
		if time.Since(f.sentAt) > patience && !f.turn.hasWaitedSince(time.Now().Add(-patience)) {
			late = append(late, f)
		}
	}
	slices.SortFunc(late, func(a, b flight) int {
		return cmp.Or(a.sentAt.Compare(b.sentAt), cmp.Compare(a.Object.URL, b.Object.URL))
	})
	jobs, _ := s.imports.Catalog.Unsettled()
	for _, f := range late {
		url, since := f.Object.URL, f.sentAt.UTC().Format(time.DateTime)
		i := slices.IndexFunc(jobs, func(j *catalog.Job) bool { return j.Source == url && !j.Ended() })
		if i < 0 {
			return fault.New(fault.Unavailable, "%s has been on its way since %s UTC", url, since)
		} else if max(f.Object.Size, jobs[i].Progress.Bytes) <= job.BatchBytes || jobs[i].Paused || !jobs[i].Claimed {
			return fault.New(fault.LockWait, "%s has been on its way since %s UTC: see SHOW IMPORT JOB %d", url, since, jobs[i].ID)
		}
	}
	return nil
}

// caughtUp is the time before which every file that a poll could find has been dealt with.
func (s *sender) caughtUp() time.Time {
	to := time.Now().UnixMicro()
	for _, p := range s.pollers {
		to = min(to, p.polledTo().UnixMicro())
	}
	for _, f := range s.flights {
		to = min(to, f.SeenAt)
	}
	for _, l := range s.lanes {
		if l.oldest != 0 {
			to = min(to, l.oldest)
		}
	}
	return time.UnixMicro(to)
}

// fill sends as many files as are due and have room.
func (s *sender) fill(ctx context.Context) error {
	misfit := s.redefine(ctx)
	s.trouble(theStatement, misfit)
	if s.ordered && slices.ContainsFunc(s.pollers, (*poller).isInFirstSweep) {
		s.run.Moved()
	}
	if s.turns.isBroken() && len(s.flights) == 0 {
		s.turns, s.lanes[freshLane].next = newTurns(), slot(freshLane, 0)
	}
	maySend := misfit == nil && !s.turns.isBroken() && !time.Now().Before(s.restUntil)
	var taken []flight
	before, retries := s.lanes, s.retries
	err := s.update(ctx, func(sh *sheet) error {
		s.lanes, taken = before, nil
		s.endRound(sh)
		for id := range lanes {
			l := &s.lanes[id]
			if l.oldest = 0; sh.Retries != s.retries {
				l.next = slot(id, 0)
			}
			if sh.Waiting == int64(len(s.flights)) {
				continue
			}
			more, err := s.take(ctx, sh, id, maySend)
			if taken = append(taken, more...); err != nil {
				return err
			}
		}
		retries = sh.Retries
		s.run.Show(sh.Counts)
		s.checkTickets(sh, taken)
		return nil
	})
	if s.retries = retries; err != nil || len(taken) == 0 {
		return err
	}
	return s.launch(ctx, taken)
}

// redefine follows the table's name.
func (s *sender) redefine(ctx context.Context) error {
	_, view, err := s.imports.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	known := s.defined.Import.Table
	if t, found := view.Table(known.Database, known.Name); found && t.ID == known.ID && t.Generation == known.Generation {
		s.defined.Import.Table = t
		return nil
	}
	defined, err := s.define(ctx, s.run)
	if err == nil && defined.Import.Table.ID != known.ID {
		err = s.enterReceipts(ctx) // the new table's ledger knows none of the old one's files
	}
	if err == nil {
		s.defined = defined
	}
	return err
}

func (s *sender) take(ctx context.Context, sh *sheet, id laneID, maySend bool) (taken []flight, _ error) {
	l, now := &s.lanes[id], s.tick()
	if s.ordered {
		now = sh.Rounds
	}
	var names [][]byte
	var urls []string
	err := scan(ctx, sh, l.next, slot(id+1, 0), func(name []byte, seenAt int64) bool {
		url := string(name[slotLen:])
		if f, flies := s.flights[url]; flies && bytes.Equal(f.listedAs(), name) {
			return true
		} else if flies || !maySend || dueOf(name) > now || l.used+len(urls) >= l.room {
			l.oldest = seenAt
			return false
		}
		names, urls = append(names, name), append(urls, url)
		return true
	})
	if err != nil {
		return nil, err
	}
	files, err := sh.files(ctx, urls)
	for i := 0; i < len(files) && err == nil; i++ {
		if l.used >= l.room {
			l.oldest = files[i].SeenAt
			break
		}
		f := flight{File: files[i], lane: l, weight: l.weight(files[i]), sentAt: time.Now()}
		taken, l.used, l.next = append(taken, f), l.used+f.weight, slices.Concat(names[i], []byte{0})
	}
	return taken, err
}

func (s *sender) launch(ctx context.Context, taken []flight) error {
	statement := s.defined.Import
	var objects []source.Object
	for _, f := range taken {
		objects, s.flights[f.Object.URL] = append(objects, f.Object), f
	}
	had, err := s.imports.Loaded(ctx, statement, objects)
	if err != nil {
		return err
	}
	for _, f := range taken {
		by := slices.IndexFunc(s.pollers, func(p *poller) bool { return p.watch.Matches(f.Object.URL) })
		if by < 0 {
			s.outcomes <- outcome{tried: f.Object, unwanted: true}
			continue
		}
		known := had[f.Object.URL]
		if f.Forced || f.wasLoaded() {
			known = nil
		} else if known != nil && !known.Reshaped {
			s.outcomes <- outcome{tried: f.Object, table: statement.Table.ID, recognized: known}
			continue
		}
		s.sent++
		statement.Session, statement.Piped = s.sent|ownSessions, imports.Piped{InCompany: len(s.flights) > 2}
		if s.ordered {
			f.turn = s.turns.give(statement.Table, f.weight*keysInARoom*min(len(s.flights)-1, 1)) // a lone file's are of no use
			s.flights[f.Object.URL] = f
		}
		a := attempt{owner: s.owner, flight: f, isReshaped: known != nil, statement: statement, watch: s.pollers[by].watch}
		go func() { s.outcomes <- a.outcome(ctx) }()
	}
	return nil
}

// ownSessions keeps the numbers of flights apart from those of the node's connections.
const ownSessions = 1 << 31

// enter writes outcomes into the history, and frees their room.
func (s *sender) enter(ctx context.Context, outcomes []outcome) error {
	var doubts error
	urls := make([]string, len(outcomes))
	for i, result := range outcomes {
		urls[i], doubts = result.tried.URL, errors.Join(doubts, result.doubt)
	}
	if doubts != nil {
		return fault.From(doubts)
	}
	if len(urls) > 0 {
		testhook.Wait(ctx, "before-noting-files")
		err := s.update(ctx, func(sh *sheet) error {
			return sh.edit(ctx, urls, func(i int, f *File) {
				outcomes[i].apply(f, s.flights[urls[i]].File)
				f.Cluster = s.imports.Catalog.Origins()
			})
		})
		if err != nil {
			return err
		}
	}
	for _, result := range outcomes {
		s.land(result)
	}
	if time.Since(s.forgottenAt) < time.Second {
		return nil
	}
	entered := s.entered
	s.entered, s.forgottenAt = receipts{}, time.Now()
	return s.forget(ctx, entered)
}

func (s *sender) land(result outcome) {
	url := result.tried.URL
	f := s.flights[url]
	delete(s.flights, url)
	f.lane.used, s.landedAt = f.lane.used-f.weight, time.Now()
	if f.turn != nil {
		f.turn.end(result.setback == nil && !result.untried)
	}
	if result.untried {
		return
	}
	if result.load.Job != 0 {
		s.entered[url], f.lane.room = result.load, min(f.lane.room+1, f.lane.most)
	}
	if result.setback != nil && f.Setbacks == 0 {
		f.lane.room = min(max(f.lane.room/2, leastRoom), f.lane.most)
	}
	if result.setback != nil && result.keepsSlot {
		f.lane.room, s.restUntil = 1, time.Now().Add(pauseAfter(f.Setbacks+1))
	}
	switch {
	case result.setback == nil && url == s.setBack:
		s.trouble(aFile, nil)
	case result.setback == nil || f.Setbacks == 0 && fault.Is(result.setback, fault.Conflict, fault.SchemaChanged): // which is no news
	default:
		s.setBack = url
		s.trouble(aFile, fault.New(fault.From(result.setback).Kind, "%s is still waiting: %w", url, result.setback))
	}
}
