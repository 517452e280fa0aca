package source

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// The S3 client asks a role for its keys through the transport of whichever request needs them.
func TestListingGetsItsKeysFromARole(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/role":
			fmt.Fprint(w, `{"AccessKeyId": "OFTHEROLE", "SecretAccessKey": "s", "Token": "t", "Expiration": "2099-01-01T00:00:00Z"}`)
		case strings.Contains(r.Header.Get("Authorization"), "OFTHEROLE"):
			fmt.Fprint(w, `<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a.csv</Key><ETag>1</ETag><Size>2</Size></Contents></ListBucketResult>`)
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", server.URL+"/role")
	sources := New(Config{})
	store, err := sources.store()
	require.NoError(t, err)
	store.keys.Provider = &credentials.IAM{Endpoint: server.URL + "/role"}

	objects, err := sources.List(t.Context(), "s3://bucket/*.csv", func(Batch) {})
	require.NoError(t, err)
	require.Len(t, objects, 1)
}
