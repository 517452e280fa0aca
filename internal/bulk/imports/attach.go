package imports

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// errLabelFreed is for an import that would remove or overwrite rows. Submitted again, it would pass those that were sent meanwhile.
var errLabelFreed = fault.New(fault.Conflict, "an earlier statement has freed the label while this one waited for it: try again").WithCode(1213)

// checkAttach keeps a label from vouching for rows that the table never got, or loses to a statement that was sent earlier.
// It reports false if the job has ceased to hold the label.
func (s *Service) checkAttach(ctx context.Context, statement Import, earlier catalog.Job) (holds bool, _ error) {
	attachment := fence.Attachment{Name: order.NameOf(statement.Table), Earlier: earlier, Turn: statement.Lender.Turn}
	if holds, err := s.Catalog.ConfirmAttachment(ctx, attachment, statement.LockWait); !holds || err != nil {
		return false, err
	}
	earlier, planned, err := s.awaitInput(ctx, statement, earlier)
	if err != nil || earlier.State != catalog.Succeeded && planned == nil {
		return true, err
	}
	return true, s.checkInput(ctx, statement, earlier, planned)
}

// awaitInput waits until it can be told what a running job takes. It returns that job's plan, or the job once it has
// ended, or neither if it is sure to take all that the statement would.
func (s *Service) awaitInput(ctx context.Context, statement Import, earlier catalog.Job) (_ catalog.Job, _ *plan.Plan, err error) {
	if earlier.Ended() || source.AreLocal(statement.URLs) || statement.From != nil && !earlier.Claimed {
		return earlier, nil, nil
	}
	if statement.From != nil {
		read := cmp.Or(earlier.Draft, earlier.Version)
		if changed, err := s.ChangedSince(ctx, statement.From.ID, mvcc.Snapshot{At: read, LastLoad: read}); !changed || err != nil {
			return earlier, nil, err
		}
		admission.StepAside(ctx)
		earlier, err = s.Catalog.Await(ctx, earlier.ID)
		return earlier, nil, err
	}
	filesAtHand := sync.OnceValues(func() (*atHand, error) { return s.filesAtHand(ctx, statement) })
	for pauses := (wait.Backoff{First: 10 * time.Millisecond, Longest: time.Second}); ; {
		stored, err := s.Catalog.Plan(ctx, earlier.ID)
		if err == nil {
			earlier, err = s.Catalog.Job(ctx, earlier.ID)
		}
		if err != nil || earlier.Ended() {
			return earlier, nil, err
		} else if stored != nil {
			planned, err := plan.Decode(stored)
			return earlier, planned, err
		}
		// A job saves its plan only as it asks for its table, but reports its bytes once it has listed. It fails if one of those files goes.
		if p := earlier.Progress; p.Bytes > 0 && p.SkippedFiles == 0 {
			if files, err := filesAtHand(); err != nil || couldBeAllOf(p, files.listed) {
				return earlier, nil, err
			}
		}
		if admission.StepAside(ctx); !pauses.Sleep(ctx) {
			return earlier, nil, context.Cause(ctx)
		}
	}
}

// checkInput takes a job that has succeeded, or a running one with its plan.
func (s *Service) checkInput(ctx context.Context, statement Import, earlier catalog.Job, planned *plan.Plan) error {
	testhook.Wait(ctx, "before-checking-label")
	// No claim keeps a rewrite from putting another table in the place of this one or its source, with its labels and its history.
	for {
		verdict := s.checkInputIn(ctx, s.LedgerOf(statement.Table.ID), statement, earlier, planned)
		if verdict == nil {
			return nil
		}
		_, view, err := s.Catalog.Now(ctx)
		if err != nil {
			return err
		}
		table, from := heirOf(view, statement.Table), heirOf(view, statement.From)
		if table == statement.Table && from == statement.From {
			return verdict
		}
		statement.Table, statement.From = table, from
	}
}

// heirOf returns the table that has taken another's name, or else that other, which may be nil.
func heirOf(view *catalog.View, t *schema.Table) *schema.Table {
	if t != nil {
		if heir, found := view.Table(t.Database, t.Name); found && heir.ID != t.ID {
			return heir
		}
	}
	return t
}

func (s *Service) checkInputIn(ctx context.Context, ledger loaded.Ledger, statement Import, earlier catalog.Job, planned *plan.Plan) error {
	state, err := ledger.Open(ctx)
	if err != nil {
		return err
	}
	if err := state.CheckAttach(earlier); err != nil {
		return err
	}
	if statement.From != nil {
		return ledger.CheckCopyAttach(ctx, earlier, statement.From, s.pickerFor(statement))
	}
	files, err := s.filesAtHand(ctx, statement)
	if err != nil || len(files.listed) == 0 {
		return err
	}
	labelled := loaded.Labelled{Job: earlier, State: state, Sent: time.Unix(0, 0)}
	older := slices.DeleteFunc(slices.Clone(files.listed), func(o source.Object) bool { return o.Modified > earlier.Created.UnixNano() })
	if couldBeAllOf(earlier.Progress, files.listed) || couldBeAllOf(earlier.Progress, older) { // a file that was moved here later may have an old time too
		labelled.Sent = earlier.Created
	}
	if labelled.Filters, err = files.filters(); err != nil {
		return err
	}
	type version struct {
		url, version string
		size         int64
	}
	isPlanned := map[version]bool{}
	if planned != nil {
		for _, o := range planned.Objects() {
			isPlanned[version{o.URL, o.Version, o.Size}] = true
		}
	}
	files.listed = slices.DeleteFunc(files.listed, func(o source.Object) bool { return o.Size == 0 })
	sought := slices.DeleteFunc(slices.Clone(files.listed), func(o source.Object) bool { return isPlanned[version{o.URL, o.Version, o.Size}] })
	never, err := ledger.NeverLoaded(ctx, labelled, sought)
	if err != nil {
		return err
	}
	return files.checkHad(ctx, ledger, labelled, never)
}

// checkHad is for files that their names and versions do not show to be loaded. Each may only have been touched or renamed.
func (h *atHand) checkHad(ctx context.Context, ledger loaded.Ledger, labelled loaded.Labelled, files []source.Object) error {
	earlier := labelled.Job
	var renamed []loaded.Read
	for _, file := range files {
		if mayGiveRows, err := h.mayGiveRows(ctx, file); err != nil {
			return err
		} else if !mayGiveRows {
			continue
		}
		read, err := h.read(ctx, file, labelled.State.Former)
		if err != nil {
			return err
		}
		byName, byJob, err := ledger.HasHad(ctx, labelled, read)
		switch {
		case err != nil:
			return err
		case byName || read.Rows == 0:
		// If there are more files than before, it may be a twin that came late.
		case !byJob || int64(len(h.listed)) > earlier.Progress.Files+earlier.Progress.SkippedFiles:
			return notUnderLabel(earlier, file.URL)
		default:
			renamed = append(renamed, read)
		}
	}
	return h.checkRenamed(ctx, earlier, renamed)
}

// checkRenamed refuses a file that is known by its content alone, if another of the listed files has that too.
// The ledger does not say how often the job has read it.
func (h *atHand) checkRenamed(ctx context.Context, earlier catalog.Job, renamed []loaded.Read) error {
	sizes, identities, urls := map[int64]bool{}, map[string]loaded.Digest{}, map[loaded.Digest]string{}
	for _, read := range renamed {
		sizes[read.Object.Size], identities[read.Object.URL], urls[read.Identity()] = true, read.Identity(), read.Object.URL
	}
	for _, file := range h.listed {
		identity, known := identities[file.URL]
		if !known && sizes[file.Size] {
			read, err := h.read(ctx, file, false)
			if err != nil {
				return err
			}
			identity = read.Identity()
		}
		if url, found := urls[identity]; found && url != file.URL {
			return notUnderLabel(earlier, url)
		}
	}
	return nil
}

// recipe is for a statement that has no job.
func (i Import) recipe() (plan.Spec, plan.Recipe, error) {
	_, spec, err := i.job()
	if err != nil {
		return spec, plan.Recipe{}, err
	}
	recipe, err := plan.NewRecipe(spec, i.Table, time.Now())
	return spec, recipe, err
}

func notUnderLabel(earlier catalog.Job, url string) error {
	return fault.New(fault.BadInput, "job %d loaded label '%s', but the table has not had %s as it is now: "+
		"load that under another label, with replace_where if it is a correction or skip_loaded if it came late",
		earlier.ID, earlier.Label, url)
}

// couldBeAllOf reports whether some files have the number and the size of those that a job listed.
func couldBeAllOf(p catalog.Progress, files []source.Object) bool {
	var size int64
	for _, file := range files {
		size += file.Size
	}
	return int64(len(files)) == p.Files+p.SkippedFiles && (size == p.Bytes || p.SkippedFiles > 0)
}

// attachToFormer is for sent files under a label of 0.6, which does not stand for their bytes. The history has those.
func (s *Service) attachToFormer(ctx context.Context, parts []Import) (jobs []catalog.Job, attached bool) {
	parts = slices.Clone(parts)
	for i, part := range parts {
		if part.Former != nil {
			parts[i] = *part.Former
		}
		record, _, err := parts[i].job()
		if err != nil || record.Label == "" {
			return nil, false
		}
		record.Fingerprint = fence.WithoutBytes(record.Fingerprint)
		jobs = append(jobs, job.OnTable(record, part.Table))
	}
	if len(jobs) > 1 {
		joinFingerprints(jobs)
	}
	for i, job := range jobs {
		earlier, attached, err := s.Catalog.Attach(ctx, job)
		if err != nil || !attached || earlier.Fingerprint != job.Fingerprint {
			return nil, false
		}
		ledger := s.LedgerOf(job.Table)
		state, err := ledger.Open(ctx)
		if err != nil {
			return nil, false
		}
		labelled := loaded.Labelled{Job: earlier, State: state, Sent: earlier.Created}
		if _, recipe, misfit := parts[i].recipe(); misfit == nil {
			labelled.Filters, _ = recipe.Filters() // with none it only vouches for less
		}
		if never, err := ledger.NeverLoaded(ctx, labelled, parts[i].Sent); err != nil || len(never) > 0 {
			return nil, false
		}
		jobs[i] = earlier
	}
	return jobs, true
}
