package job

import (
	"log/slog"
	"runtime/debug"

	"bulkhead/internal/base/fault"
)

// contained turns a panic of a job's step into its error. Planning compiles the user's expressions, and a panic that
// ended the process would end each node that took the job over.
func contained(step func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a job has panicked", "stack", string(debug.Stack()))
			err = fault.New(fault.Internal, "internal error: %v", cause)
		}
	}()
	return step()
}
