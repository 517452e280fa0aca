package imports

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
)

// An import of several tables has an ordinary job for each. The fence admits, publishes and ends them together.

// ImportAll is Import for a statement with any number of ALSO INTO. All its parts have the same label and dry_run.
func (s *Service) ImportAll(ctx context.Context, parts []Import) ([]catalog.Job, error) {
	for {
		jobs, err := s.submitAll(ctx, parts)
		if fault.Is(err, fault.BadInput) && slices.ContainsFunc(parts, func(part Import) bool { return part.Sent != nil }) {
			if earlier, attached := s.attachToFormer(ctx, parts); attached {
				jobs, err = earlier, nil
			}
		}
		holds := true
		for i := 0; i < len(jobs) && holds && err == nil; i++ {
			if jobs[i].Attached {
				holds, err = s.checkAttach(ctx, parts[i], jobs[i])
			}
		}
		if holds || err != nil {
			return jobs, err
		}
		if parts, err = s.withFreedLabel(ctx, parts); err != nil {
			return nil, err
		}
		ctx = catalog.WithArrival(ctx, order.Arrival{}) // it follows whatever has freed the label
	}
}

// withFreedLabel returns the statement to submit once the job that it had attached to has lost its label.
func (s *Service) withFreedLabel(ctx context.Context, parts []Import) ([]Import, error) {
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	parts = slices.Clone(parts)
	for i, part := range parts {
		if part.Removes != nil || part.Options["on_duplicate"] != "" {
			return nil, errLabelFreed
		}
		parts[i].Table, parts[i].From = heirOf(view, part.Table), heirOf(view, part.From)
	}
	return parts, nil
}

func (s *Service) submitAll(ctx context.Context, parts []Import) ([]catalog.Job, error) {
	if len(parts) == 1 {
		job, err := s.Import(ctx, parts[0])
		return []catalog.Job{job}, err
	}
	var jobs []catalog.Job
	var mistake error
	for _, part := range parts {
		record, spec, err := part.job()
		if err == nil {
			record, err = s.Complete(job.OnTable(record, part.Table), spec)
		}
		if err != nil {
			return nil, err
		}
		jobs, mistake = append(jobs, record), cmp.Or(mistake, part.check(spec))
	}
	joinFingerprints(jobs)
	if mistake == nil {
		for _, record := range jobs { // if its write is late, no removal must have passed it
			defer s.Announce(record).End()
		}
		return s.StartJoint(ctx, jobs)
	}
	// The statement may have fitted the tables when it first ran.
	for i, job := range jobs {
		earlier, attached, err := s.Catalog.Attach(ctx, job)
		if err != nil || !attached {
			return nil, cmp.Or(err, mistake)
		}
		jobs[i] = earlier
	}
	return jobs, nil
}

// joinFingerprints binds each table's label to the whole statement, whatever the order of its parts.
func joinFingerprints(jobs []catalog.Job) {
	var all []string
	for _, job := range jobs {
		all = append(all, fence.WithoutBytes(job.Fingerprint))
	}
	slices.Sort(all)
	whole := sha256.Sum256([]byte(strings.Join(all, ",")))
	for i := range jobs {
		statement := fence.WithoutBytes(jobs[i].Fingerprint)
		jobs[i].Fingerprint, jobs[i].FormerFingerprint = fmt.Sprintf("%s of %x%s", statement, whole, jobs[i].Fingerprint[len(statement):]), ""
	}
}
