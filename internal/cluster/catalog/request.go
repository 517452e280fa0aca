package catalog

import (
	"context"
	"crypto/sha256"
	"fmt"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

type sendingKey struct{}

// SubmitOnce runs submit, which records a job under the context that it is given. If an earlier call has done so for
// the same request, on any node, it returns that job instead.
func (c *Catalog) SubmitOnce(ctx context.Context, s fence.Sending, submit func(context.Context) ([]Job, error)) ([]Job, error) {
	s.Request = fmt.Sprintf("request-%x", sha256.Sum256([]byte(s.Request)))
	jobs, refusal := submit(context.WithValue(ctx, sendingKey{}, s))
	if refusal == nil {
		return jobs, nil
	}
	// The earlier job may be the very reason for the refusal, as when it has made the table that a restore would.
	isFinal := !fault.Is(refusal, fault.Unavailable)
	jobs, err := result(ctx, c, func(tx *kv.Tx) ([]Job, error) { return s.Refused(tx, isFinal) })
	if err == nil {
		err = c.keepAllSeen(ctx)
	}
	if err == nil && jobs == nil {
		err = refusal
	}
	return jobs, err
}

// oncePerRequest is part of every submission.
func oncePerRequest(ctx context.Context, tx *kv.Tx, token string, submit func() error) error {
	if s, named := ctx.Value(sendingKey{}).(fence.Sending); named {
		return s.Once(tx, token, submit)
	}
	return submit()
}
