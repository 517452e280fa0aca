package imports

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// CodeNotSent is the error of an import that names a client's file which its connection does not hold.
const CodeNotSent = 1017

// Import is an IMPORT INTO statement.
type Import struct {
	Table   *schema.Table
	Columns []string
	// ColumnsImplied is as in plan.Spec.
	ColumnsImplied bool
	// The rows come from the files at URLs, or From a table.
	URLs []string
	From *schema.Table
	// Sent has the files that the client has sent, of those that URLs name.
	Sent []source.Object
	// Transform is SET and WHERE, or nil.
	Transform *convert.Transform
	// Options has lower-case names. A bare option's value is "true".
	Options map[string]string
	// Removes is the option replace_where, read in the statement's session.
	Removes    *schema.Condition
	Access     catalog.Access
	TimeZone   string
	Connection *schema.Connection
	LockWait   time.Duration
	// KeepZeroID is the session's NO_AUTO_VALUE_ON_ZERO.
	KeepZeroID bool
	IsLoadData bool
	// Session tells its connection from the node's others.
	Session uint32
	// Lender is as in a job's record.
	Lender fence.Request
	// Original is as in plan.Spec.
	Original content.Sum
	// Former, if set, is the statement as 0.6 would have prepared it.
	Former *Import
	// Piped is set for a pipeline's file.
	Piped Piped
	// InLine, unless nil, has announced it while it waited for its node. Import ends that.
	InLine *job.Pending

	// pending is set while removals must ask this node about it.
	pending *job.Pending
}

// Import records a job in the catalog, and starts to coordinate it on this node. It returns before any file
// is read: catalog.Await gives the outcome. The job outlives ctx, and this node too, since another takes it over.
// A batch may instead have succeeded by the time that Import returns: see unrecorded.go.
// A mistake in the URL, options or columns is refused here, and makes no job. If an earlier job holds the label,
// Import returns that one as Attached, or fault.BadInput if it had another source, columns or options.
func (s *Service) Import(ctx context.Context, statement Import) (catalog.Job, error) {
	defer statement.InLine.End()
	record, spec, err := statement.job()
	if err != nil {
		return record, err
	}
	mistake := statement.check(spec)
	if mistake == nil {
		return s.submit(ctx, statement, record, spec)
	} else if record.Label == "" {
		return catalog.Job{}, mistake
	}
	// The statement may have fitted the table when it first ran.
	earlier, attached, err := s.Catalog.Attach(ctx, job.OnTable(record, statement.Table))
	if err == nil && !attached {
		err = mistake
	}
	return earlier, err
}

func (s *Service) submit(ctx context.Context, statement Import, record catalog.Job, spec plan.Spec) (catalog.Job, error) {
	mayNeedNoRecord := s.mayNeedNoRecord(statement, record, spec.Options)
	if record.Sent != 0 || catalog.ArrivalIn(ctx).Number != 0 || mayNeedNoRecord && statement.Lender.Turn == "" { // the queue does not have its place
		statement.pending = s.Announce(job.OnTable(record, statement.Table))
		defer statement.pending.End()
	}
	if mayNeedNoRecord {
		switch published, err := s.insistOnUnrecorded(ctx, statement, &record, &spec); {
		case err != nil:
			return catalog.Job{}, err
		case published != nil:
			return *published, nil
		}
	}
	return s.Submit(ctx, record, statement.Table, spec)
}

func (i Import) job() (catalog.Job, plan.Spec, error) {
	url, from, err := i.input()
	if err != nil {
		return catalog.Job{}, plan.Spec{}, err
	}
	options, err := plan.ParseOptions(i.Options)
	if err != nil {
		return catalog.Job{}, plan.Spec{}, err
	}
	spec := plan.Spec{URL: url, From: from, Columns: i.Columns, Options: options, Transform: i.Transform}
	if len(i.URLs) > 1 {
		spec.URLs = i.URLs
	}
	current, former, err := fingerprints(spec, i.Options)
	if err != nil {
		return catalog.Job{}, plan.Spec{}, err
	}
	spec.IsLoadData, spec.ColumnsImplied = i.IsLoadData, i.ColumnsImplied
	spec.TimeZone, spec.LockWait, spec.KeepZeroID = i.TimeZone, i.LockWait, i.KeepZeroID
	spec.Removes, spec.Connection, spec.Rules = i.Removes, i.Connection, job.Rules()
	if spec.Sent = i.Sent; spec.IsLoadData {
		spec.Original = &i.Original
	}
	spec.NoteOrder(i.Table)
	job := catalog.Job{Kind: catalog.Import, Access: i.Access, Source: url, Label: options.Label, Fingerprint: current, FormerFingerprint: former}
	sent := fingerprintOfBytes(i.Sent)
	job.Fingerprint, job.FormerFingerprint = current+sent, former+sent
	job.Removes, job.Corrects, job.Amends = spec.Removes, options.OnDuplicate != "", options.OnDuplicate == plan.Update
	job.Lender, job.Overwrites = i.Lender, options.OnDuplicate.Overwrites()
	job.Sent, job.SentAt, job.Receipt, spec.Options.Once = i.Piped.Ticket, i.Piped.TakenAt, i.Piped.Receipt, i.Piped.Once
	job.Replaces = spec.Removes != nil && !options.DryRun
	if options.DryRun {
		job.Kind = catalog.DryRun
	}
	return job, spec, nil
}

// fingerprints returns what a label is bound to, and what it was before 0.5. Under MySQL's dialect the
// two never match, since the former one stands for statements that now read a file differently.
func fingerprints(spec plan.Spec, given map[string]string) (current, former string, err error) {
	sum := func(spec plan.Spec) string {
		encoded, failure := wire.Marshal(spec)
		hash := sha256.Sum256(encoded)
		err = cmp.Or(err, failure)
		return hex.EncodeToString(hash[:])
	}
	spec.Options.ReusedNames = false // it changes no row, and a pipeline adds it at an upgrade
	spec.Options.GivesPoint = false  // it only lets rows load that are otherwise refused
	earlier := spec
	earlier.Options.Dialect = spec.Options.Dialect.AsFormerlyDerived(given)
	former = sum(earlier)
	if spec.Options.Dialect.Exporter != format.MySQL || job.Rules() == 0 {
		return former, former, err
	}
	current = "0.5 " + sum(spec)
	return current, former, err
}

// fingerprintOfBytes binds a label to the files that a client has sent, since it may send any bytes under a name.
func fingerprintOfBytes(sent []source.Object) string {
	if len(sent) == 0 {
		return ""
	}
	var versions []byte
	for _, file := range sent {
		versions = append(versions, file.Version...)
	}
	hash := sha256.Sum256(versions)
	return fence.WithBytes + hex.EncodeToString(hash[:16])
}

// input returns the URL and From of the statement's Spec.
func (i Import) input() (url string, from *catalog.Name, err error) {
	if i.From == nil && source.AreLocal(i.URLs) {
		return strings.Join(i.URLs, ", "), nil, nil
	} else if i.From == nil {
		return strings.Join(i.URLs, ", "), nil, source.CheckAll(i.URLs)
	}
	from = &catalog.Name{Database: i.From.Database, Table: i.From.Name}
	return fence.CopySource + from.String(), from, plan.CheckCopyOptions(i.Options)
}

// check refuses a mistake in the statement itself before it becomes a job.
func (i Import) check(spec plan.Spec) error {
	if kind := spec.Options.Dialect.Kind; kind.IsLake() && (len(i.URLs) != 1 || source.CheckPlace(i.URLs[0]) != nil) {
		return fault.New(fault.BadInput, "format = '%s' takes the URL of one table's folder, as in s3://bucket/folder", kind)
	}
	if err := i.checkSent(spec.Options); err != nil {
		return err
	}
	recipe, err := plan.NewRecipe(spec, i.Table, time.Now())
	if err != nil || i.From == nil {
		return err
	}
	return recipe.ReadFrom(spec, i.From, 0)
}

func (i Import) checkSent(options plan.Options) error {
	if !source.AreLocal(i.URLs) {
		return nil
	} else if options.Manifest {
		return fault.NotSupported("a manifest that the client has sent")
	}
	for _, url := range i.URLs {
		if !slices.ContainsFunc(i.Sent, func(o source.Object) bool { return o.URL == url }) {
			return fault.New(fault.NotFound, "this connection has not sent %s, or has imported it already", url).WithCode(CodeNotSent)
		}
	}
	return nil
}
