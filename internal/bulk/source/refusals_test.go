package source_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

const stored = "stored bytes"

var storedObject = source.Object{URL: "s3://bucket/a.csv", Size: int64(len(stored)), Version: `"1"`}

// mockStore serves storedObject, unless before has answered.
func mockStore(t *testing.T, before func(http.ResponseWriter, *http.Request) (answered bool)) *source.Sources {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", storedObject.Version)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if !before(w, r) {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader([]byte(stored)))
		}
	}))
	t.Cleanup(server.Close)
	return sourcesAt(t, server.URL)
}

func refuse(w http.ResponseWriter, status int, code, message string) bool {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
	return true
}

func requireStored(t *testing.T, s *source.Sources) {
	t.Helper()
	got, err := read(t, s, storedObject, source.Span{Start: 2, End: 5})
	require.NoError(t, err)
	require.Equal(t, stored[2:], got)
}

func TestCredentialsOutlastAFailedRefreshAndAreRenewed(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	issue := func(key string) error {
		return os.WriteFile(file, []byte("[default]\naws_access_key_id = "+key+"\naws_secret_access_key = secret\n"), 0o600)
	}
	var valid atomic.Value
	s := mockStore(t, func(w http.ResponseWriter, r *http.Request) bool {
		switch signature := r.Header.Get("Authorization"); {
		case signature == "":
			return refuse(w, http.StatusForbidden, "AccessDenied", "")
		case !strings.Contains(signature, valid.Load().(string)):
			_ = issue(valid.Load().(string)) // or the read fails
			return refuse(w, http.StatusBadRequest, "ExpiredToken", "")
		}
		return false
	})
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	require.NoError(t, issue("first"))
	valid.Store("first")
	requireStored(t, s)
	require.NoError(t, os.Remove(file))
	requireStored(t, s)
	valid.Store("second")
	requireStored(t, s)
}

func TestBucketInAnotherRegion(t *testing.T) {
	var redirects atomic.Int64
	s := mockStore(t, func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.Contains(r.Header.Get("Authorization"), "/eu-north-1/s3/") {
			redirects.Add(1)
			w.Header().Set("X-Amz-Bucket-Region", "eu-north-1")
			return refuse(w, http.StatusMovedPermanently, "PermanentRedirect", "")
		}
		if r.URL.Query().Has("list-type") {
			_, _ = io.WriteString(w, "<ListBucketResult><Contents><Key>a.csv</Key></Contents></ListBucketResult>")
			return true
		}
		return false
	})
	t.Setenv("AWS_REGION", "")
	_, err := s.List(t.Context(), "s3://bucket/*.csv", nil)
	require.NoError(t, err)
	requireStored(t, s)
	require.EqualValues(t, 1, redirects.Load())
}

func TestObjectArrivesAsItIsStored(t *testing.T) {
	var recodesIfAccepted atomic.Bool
	s := mockStore(t, func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Expires", "0")
		if (r.Header.Get("Accept-Encoding") == "gzip") != recodesIfAccepted.Load() {
			return false
		}
		_, _ = io.WriteString(w, "the whole object, in another encoding")
		return true
	})
	requireStored(t, s)
	recodesIfAccepted.Store(true)
	requireStored(t, s)
}

func TestArchiveAndKeyRefusalsAreToldApart(t *testing.T) {
	for _, c := range []struct {
		status              int
		code, message, want string
		kind                fault.Kind
	}{
		{http.StatusForbidden, "InvalidObjectState", "", "archived", fault.BadInput},
		{http.StatusForbidden, "AccessDenied", "the user is not authorized to perform: kms:Decrypt", "kms:Decrypt", fault.Denied},
		{http.StatusBadRequest, "KMS.DisabledException", "", "KMS key", fault.Denied},
		{http.StatusBadRequest, "InvalidRequest", "stored using a form of Server Side Encryption", "SSE-C", fault.BadInput},
		{http.StatusForbidden, "PathStyleDomainForbidden", "", "host name", fault.BadInput},
	} {
		s := mockStore(t, func(w http.ResponseWriter, _ *http.Request) bool { return refuse(w, c.status, c.code, c.message) })
		_, err := read(t, s, storedObject, source.Span{})
		require.ErrorContains(t, err, c.want)
		require.NotContains(t, err.Error(), "credentials")
		require.True(t, fault.Is(err, c.kind), err)
	}
}

func TestPassingFailuresAreTriedAgain(t *testing.T) {
	var requests atomic.Int64
	requireStored(t, mockStore(t, func(w http.ResponseWriter, r *http.Request) bool {
		switch requests.Add(1) {
		case 1:
			return refuse(w, http.StatusBadRequest, "Throttling", "")
		case 2:
			return refuse(w, http.StatusBadRequest, "RequestLimitExceeded", "")
		case 3:
			clear(w.Header())
			return refuse(w, http.StatusOK, "InternalError", "")
		}
		w.Header().Set("ETag", "W/"+storedObject.Version) // as a proxy spells it, behind which If-Match has held
		r.Header.Del("If-Match")
		return false
	}))
}

func TestRequesterPaysOnlyIfAsked(t *testing.T) {
	s := mockStore(t, func(w http.ResponseWriter, r *http.Request) bool {
		return r.Header.Get("X-Amz-Request-Payer") != "requester" && refuse(w, http.StatusForbidden, "AccessDenied", "")
	})
	_, err := read(t, s, storedObject, source.Span{})
	require.ErrorContains(t, err, "AWS_REQUEST_PAYER=requester")
	t.Setenv("AWS_REQUEST_PAYER", "requester")
	requireStored(t, source.New(source.Config{}))
}
