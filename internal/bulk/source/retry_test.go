package source

import (
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestOutageIsWorthAnotherImportAndARefusalIsNot(t *testing.T) {
	for _, c := range []struct {
		failure error
		want    fault.Kind
	}{
		{syscall.ECONNREFUSED, fault.SourceDown},
		{refusal{status: http.StatusServiceUnavailable, code: "SlowDown"}, fault.SourceDown},
		{refusal{status: http.StatusForbidden, code: "RequestTimeTooSkewed"}, fault.SourceDown},
		{refusal{status: http.StatusNotFound, code: "NoSuchBucket"}, fault.BadInput},
		{refusal{status: http.StatusForbidden, code: "AccessDenied"}, fault.Denied},
	} {
		synctest.Test(t, func(t *testing.T) {
			err := retry(t.Context(), "s3://bucket/a.csv", func() error { return c.failure })
			require.ErrorContains(t, err, "cannot read s3://bucket/a.csv")
			require.Equal(t, c.want, fault.From(err).Kind, err)
		})
	}
}
