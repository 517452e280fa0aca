package catalog

import (
	"context"
	"crypto/sha256"
	"fmt"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

type requestKey struct{}

// SubmitOnce runs submit, which records a job under the context that it is given. If an earlier call has done so for
// the same request, on any node, it returns that job instead.
func (c *Catalog) SubmitOnce(ctx context.Context, request string, submit func(context.Context) ([]Job, error)) ([]Job, error) {
	request = fmt.Sprintf("request-%x", sha256.Sum256([]byte(request)))
	jobs, refusal := submit(context.WithValue(ctx, requestKey{}, request))
	if refusal == nil {
		return jobs, nil
	}
	// The earlier job may be the very reason for the refusal, as when it has made the table that a restore would.
	jobs, err := result(ctx, c, func(tx *kv.Tx) ([]Job, error) {
		id, found := fence.Requested(tx, request)
		if !found {
			return nil, nil
		}
		job, err := fence.FindJob(tx, id)
		return []Job{job}, err
	})
	if err != nil {
		return nil, err
	} else if jobs == nil {
		return nil, refusal
	}
	return jobs, c.keepAllSeen(ctx)
}

// oncePerRequest is part of every submission.
func oncePerRequest(ctx context.Context, tx *kv.Tx, token string, submit func() error) error {
	request, named := ctx.Value(requestKey{}).(string)
	if !named {
		return submit()
	}
	ran, err := fence.OncePerRequest(tx, request, token, submit)
	if !ran {
		return fault.New(fault.Exists, "the request already has a job")
	}
	return err
}
