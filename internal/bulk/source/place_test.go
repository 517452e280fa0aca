package source_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARefusedHeadRenewsTheKeys(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	issue := func(key string) error {
		return os.WriteFile(file, []byte("[default]\naws_access_key_id = "+key+"\naws_secret_access_key = secret\n"), 0o600)
	}
	s := mockStore(t, func(w http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.Header.Get("Authorization"), "second") {
			return false
		}
		_ = issue("second") // or the read fails
		return refuse(w, http.StatusBadRequest, "ExpiredToken", "")
	})
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	require.NoError(t, issue("first"))
	place, err := s.Place("s3://bucket")
	require.NoError(t, err)
	object, _, err := place.Open(t.Context(), "a.csv")
	require.NoError(t, err)
	require.NoError(t, object.Close())
}

func TestAConflictIsNoProofThatAFileExists(t *testing.T) {
	var puts atomic.Int64
	s := mockStore(t, func(w http.ResponseWriter, _ *http.Request) bool {
		return puts.Add(1) > 1 || refuse(w, http.StatusConflict, "ConditionalRequestConflict", "")
	})
	place, err := s.Place("s3://bucket")
	require.NoError(t, err)
	require.NoError(t, place.Create(t.Context(), "ids/1", nil))
	require.EqualValues(t, 2, puts.Load())
}
