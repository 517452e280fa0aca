package source

import (
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestOutageIsWorthAnotherImportAndARefusalIsNot(t *testing.T) {
	for _, c := range []struct {
		failure error
		want    fault.Kind
	}{
		{syscall.ECONNREFUSED, fault.SourceDown},
		{minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}, fault.SourceDown},
		{minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "RequestTimeTooSkewed"}, fault.SourceDown},
		{minio.ErrorResponse{StatusCode: http.StatusNotFound, Code: "NoSuchBucket"}, fault.BadInput},
		{minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "AccessDenied"}, fault.Denied},
	} {
		synctest.Test(t, func(t *testing.T) {
			err := retry(t.Context(), "s3://bucket/a.csv", func() error { return c.failure })
			require.ErrorContains(t, err, "cannot read s3://bucket/a.csv")
			require.Equal(t, c.want, fault.From(err).Kind, err)
		})
	}
}
