package loaded

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// The members of a tick are judged as any imports are, but their entries share one transaction, or a few.

// ofTick marks the epoch of a member that has no record, and so no epoch of its own. The rest of it is the tick's id.
const ofTick = 1 << 62

// sharer is the job that has the table for the attempt, and whose publication makes its entries count.
func (s stamp) sharer() uint64 {
	if s.Epoch&ofTick != 0 {
		return s.Epoch &^ ofTick
	}
	return s.Job
}

// MostEntrantFiles leaves an Entrant far fewer digests than one transaction takes.
const MostEntrantFiles = 64

// Entrant is a batch's input, in a form that can be sent.
type Entrant struct {
	Attempt Attempt
	Files   Files
	Reads   []Read
	// Label is set if it has yet to be checked.
	Label string
	// MetAt, unless 0, is when rows of its input met stored ones. Relied is as in NoteMingled.
	MetAt  mvcc.Timestamp `cbor:",omitempty"`
	Relied bool           `cbor:",omitempty"`
	// LastMet is the last job whose rows they have met.
	LastMet uint64 `cbor:",omitempty"`
}

// NewEntrant takes what EnterFiles would.
func NewEntrant(a Attempt, in Files) Entrant {
	reads := slices.Collect(in.Reads)
	a.Job, a.Into = catalog.Job{ID: a.Job.ID, Epoch: a.Job.Epoch, Confirms: a.Job.Confirms, Source: a.Job.Source}, nil
	return Entrant{Attempt: a, Files: in, Reads: reads}
}

// InPlace returns the Entrant of a batch with no record, as one of a tick's Places.
func (e Entrant) InPlace(tick catalog.Job, id uint64) Entrant {
	origin, rows := e.Files.Since.Space.Import(id), map[schema.Origin]int64{}
	for former, count := range e.Files.Rows {
		rows[former-e.Files.Origin+origin] = count
	}
	e.Attempt.Job = catalog.Job{ID: id, Epoch: ofTick | tick.ID, Source: e.Attempt.Job.Source}
	e.Files.Since.Job, e.Files.Origin, e.Files.Rows = id, origin, rows
	return e
}

func (e Entrant) record() attempt {
	own := attempt{Epoch: e.Attempt.Job.Epoch}
	if e.MetAt != 0 {
		own.Mingled = Moment{Space: e.Files.Since.Space, Job: e.Attempt.Job.ID, At: e.MetAt}
	}
	if e.LastMet > e.Attempt.Job.ID {
		own.LastMet = e.LastMet
	}
	if e.Relied {
		own.ReliedAt = e.MetAt
	}
	return own
}

// EnterTogether is CheckLabel, EnterFiles and NoteMingled for some members of a tick. Of two with one file, the later
// has a rival. The tick's first party also writes its record.
func (l Ledger) EnterTogether(ctx context.Context, tick catalog.Job, isFirst bool, into *schema.Table, members []Entrant) ([]Verdict, error) {
	party := &party{isFirst: isFirst, members: members, batches: make([]batch, len(members)), entered: make(chan struct{})}
	party.gathering.Add(len(members))
	verdicts := make([]Verdict, len(members))
	var judges goroutines.Group
	for i, e := range members {
		judges.Go(func() (err error) {
			own := l
			own.guest = &guest{party: party, position: i}
			defer own.guest.arrive()
			e.Attempt.Into, e.Files.Reads = into, slices.Values(e.Reads)
			verdicts[i], err = own.EnterFiles(ctx, e.Attempt, e.Files)
			return err
		})
	}
	var refusals []error
	judges.Go(func() (err error) {
		labels := make([]string, len(members))
		for i, e := range members {
			labels[i] = e.Label
		}
		refusals, err = l.checkLabels(ctx, labels)
		return err
	})
	var state State
	judges.Go(func() (err error) {
		state, err = l.Open(ctx)
		return err
	})
	party.gathering.Wait()
	party.enter(ctx, &writer{Ledger: l, job: tick, hasEnded: l.endedBefore(tick.ID)})
	err := cmp.Or(judges.Wait(), party.err)
	for i, refusal := range refusals {
		if refusal != nil {
			verdicts[i].Refusal = refusal.Error()
		}
		// It opened the ledger before it had the table, so a copy that has brought more doubts since took it for no rival.
		if then := members[i].Attempt; !then.Reloads && (state.Former && !then.State.Former || then.State.join(state.Gap) != then.State.Gap) {
			verdicts[i].Unknown = "the table's records have changed"
		}
	}
	return verdicts, err
}

// party is one transaction of a tick. Its found and err are set once entered is closed.
type party struct {
	isFirst   bool
	members   []Entrant
	batches   []batch
	gathering sync.WaitGroup
	entered   chan struct{}
	// found has, for each member, the marks under its probes.
	found [][][]mark
	err   error
}

// guest is one member's part in it.
type guest struct {
	*party
	position int
	arrived  bool
}

func (g *guest) arrive() {
	if !g.arrived {
		g.arrived = true
		g.gathering.Done()
	}
}

// enter takes the place of a transaction of the member's own. It returns the marks that were under the probes before.
func (g *guest) enter(loads []*entry, probes []probe) ([][]mark, error) {
	if g.arrived {
		return nil, fault.New(fault.Internal, "a member of a tick has too many files")
	}
	g.batches[g.position] = batch{loads: loads, probes: probes}
	g.arrive()
	if <-g.entered; g.err != nil {
		return nil, g.err
	}
	return g.found[g.position], nil
}

func (p *party) enter(ctx context.Context, w *writer) {
	defer close(p.entered)
	defer goroutines.Recover("entering a tick's files", &p.err)
	var all batch
	for _, b := range p.batches {
		all.loads, all.probes = append(all.loads, b.loads...), append(all.probes, b.probes...)
	}
	var stored [][]mark
	p.err = w.insert(ctx, func(r *reader) (err error) {
		if err = p.begin(ctx, r, w.job); err == nil {
			stored, _, err = w.enter(ctx, r, all, all.probes)
		}
		return err
	})
	if p.err != nil {
		return
	}
	fellows := map[Digest][]mark{}
	for _, b := range p.batches {
		found := stored[:len(b.probes):len(b.probes)]
		for i, probe := range b.probes {
			found[i] = slices.Concat(found[i], fellows[probe.digest])
			fellows[probe.digest] = append(fellows[probe.digest], probe.mark())
		}
		p.found, stored = append(p.found, found), stored[len(found):]
	}
}

// begin is reader.begin for the tick and all its members, with one read.
func (p *party) begin(ctx context.Context, r *reader, tick catalog.Job) error {
	var jobs []catalog.Job
	var records []attempt
	var keys [][]byte
	if p.isFirst {
		jobs, records, keys = append(jobs, tick), append(records, attempt{Epoch: tick.Epoch}), append(keys, r.jobKey(kindAttempt, tick.ID))
	}
	for _, e := range p.members {
		jobs, records, keys = append(jobs, e.Attempt.Job), append(records, e.record()), append(keys, r.jobKey(kindAttempt, e.Attempt.Job.ID))
	}
	stored, err := get[attempt](ctx, r, keys)
	for i := 0; i < len(jobs) && err == nil; i++ {
		err = r.putAttempt(jobs[i], stored[i], records[i])
	}
	return err
}
