package job

import (
	"context"
	"errors"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
)

// list also applies expect_files. It gives errCutOff if the listing stands still, since the fault may be this node's alone.
// The successor then waits as long as the source allows.
func (c *coordinator) list(ctx context.Context, found func(source.Batch)) ([]source.Object, error) {
	listing, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	job := c.job
	watchdog := time.AfterFunc(listingSilence, func() {
		if layout, _ := c.Catalog.Map(); job.Progress.HandOvers == 0 && len(successorsOf(job, layout)) > 0 {
			c.progress.beat() // or the successor's wait could pass for a stall, which would hide the cause
			cancel(errCutOff)
		}
	})
	defer watchdog.Stop()
	objects, err := c.Sources.List(listing, c.spec.URL, func(batch source.Batch) {
		watchdog.Reset(listingSilence)
		c.progress.update(func(p *catalog.Progress) { p.Files, p.IgnoredFiles = int64(batch.Files), int64(batch.Ignored) })
		found(batch)
	})
	if err != nil && errors.Is(context.Cause(listing), errCutOff) {
		return nil, errCutOff
	}
	if want := c.spec.Options.ExpectFiles; err == nil && want > 0 && want != len(objects) {
		kind := fault.BadInput
		if len(objects) < want {
			kind = fault.FilesMissing
		}
		return nil, fault.New(kind, "%s matches %d files, but expect_files is %d", c.spec.URL, len(objects), want)
	}
	return objects, err
}
