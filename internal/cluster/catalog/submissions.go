package catalog

import (
	"context"
	"crypto/rand"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// Of all the nodes' writes that take a job's id, one wins a round, and on a busy cluster fewer rounds may pass than
// batches arrive. So a write records all the imports that are waiting on its node.

// submittedAtOnce jobs of largestTogether bytes leave a write far below kv.MaxWrite.
const submittedAtOnce, largestTogether = 32, 32 << 10

type submission struct {
	ctx   context.Context
	token string
	job   Job
}

type submitted struct {
	job      Job
	attached bool
	err      error
}

// maySubmitTogether is false for a job that takes a ticket over, since its refusal must undo writes, and for one whose ticket has a condition.
func maySubmitTogether(job Job) bool {
	return job.Kind == Import && job.Turn == "" && !job.Lender.Queued && !job.Replaces && len(job.Spec)+len(job.Source) <= largestTogether
}

func (c *Catalog) submitTogether(ctx context.Context, job Job) (_ Job, attached bool, _ error) {
	var got submitted
	err := c.decide(ctx, func(ctx context.Context) (err error) {
		inTouch, cancel := wait.Until(ctx, c.mirror.lost.Receive())
		defer cancel()
		if got, err = c.submissions.Do(inTouch, submission{inTouch, rand.Text(), job}); err == nil {
			err = got.err
		}
		if err != nil && inTouch.Err() != nil && ctx.Err() == nil {
			return errNoMetas
		}
		return err
	})
	return got.job, got.attached, err
}

func (c *Catalog) recordSubmissions(all []submission) ([]submitted, error) {
	answers := make([]submitted, len(all))
	for from := 0; from < len(all); from += submittedAtOnce {
		some, theirs := all[from:min(from+submittedAtOnce, len(all))], answers[from:]
		err := c.updateInLine(c.life, c.jobIDs, func(tx *kv.Tx) error {
			for i, s := range some {
				theirs[i] = s.record(tx)
			}
			return nil
		})
		if err != nil && c.life.Err() != nil { // the write may have landed
			err = errNoMetas
		}
		for i := 0; err != nil && i < len(some); i++ {
			theirs[i] = submitted{err: err}
		}
	}
	return answers, nil
}

func (s submission) record(tx *kv.Tx) (got submitted) {
	if got.err = context.Cause(s.ctx); got.err != nil {
		return got
	}
	got.err = oncePerRequest(s.ctx, tx, s.token, func() (err error) {
		got.job, got.attached, err = fence.Submit(tx, s.token, asSent(s.ctx, tx, s.job)[0], time.Now())
		return err
	})
	return got
}
