package source

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/network"
)

// onlyProfile makes this text the default profile, and takes away all other AWS settings.
func onlyProfile(t *testing.T, text string) {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	file := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(file, []byte("[default]\n"+text), 0o600))
	t.Setenv("AWS_CONFIG_FILE", file)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}

const someKeys = "aws_access_key_id = id\naws_secret_access_key = secret\n"

// hostRecorder refuses every request, and opens no connection.
type hostRecorder struct{ hosts []string }

func (h *hostRecorder) Do(r *http.Request) (*http.Response, error) {
	h.hosts = append(h.hosts, r.URL.Host)
	return &http.Response{StatusCode: http.StatusForbidden, Header: http.Header{}, Body: http.NoBody}, nil
}

func TestRolesAreAskedForAtTheGeneralEndpoint(t *testing.T) {
	for _, identity := range []string{"source_profile = base\n[profile base]\n" + someKeys, "web_identity_token_file = " + os.DevNull} {
		onlyProfile(t, "endpoint_url = http://127.0.0.1:0\nrole_arn = arn:aws:iam::111122223333:role/reader\n"+identity)
		var asked hostRecorder
		settings, err := loadSettings(config.WithHTTPClient(&asked))
		require.NoError(t, err)
		_, err = settings.Credentials.Retrieve(t.Context())
		require.Error(t, err)
		require.Equal(t, []string{"127.0.0.1:0"}, asked.hosts)
	}
}

func TestAProviderThatHangsIsGivenUp(t *testing.T) {
	onlyProfile(t, someKeys)
	synctest.Test(t, func(t *testing.T) {
		keys := keyring{provider: aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			<-t.Context().Done()
			return aws.Credentials{}, context.Canceled
		}))}
		began := time.Now()
		require.NoError(t, retry(t.Context(), "s3://bucket/a.csv", func() error {
			_, err := keys.get(t.Context())
			return err
		}))
		require.Less(t, time.Since(began), retryFor)
		require.Equal(t, "id", keys.last.AccessKeyID)
	})
}

func TestASecondTryWaitsLongerForASlowStore(t *testing.T) {
	const first = 20 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(5 * first)
		w.Header().Set("ETag", "1")
		if r.URL.Query().Has("list-type") {
			_, _ = io.WriteString(w, "<ListBucketResult><Contents><Key>a</Key><ETag>1</ETag></Contents></ListBucketResult>")
		}
	}))
	defer server.Close()
	onlyProfile(t, someKeys+"endpoint_url = "+server.URL)
	s := New(Config{})
	store, err := s.store()
	require.NoError(t, err)
	require.Equal(t, &server.URL, store.settings.BaseEndpoint, "the profile names the endpoint")
	store.quick = newTransport(network.TCP{}, aws.Config{}, first)

	objects, err := s.List(t.Context(), "s3://bucket/a", nil)
	require.NoError(t, err)
	in, err := s.Open(t.Context(), objects[0], Span{})
	require.NoError(t, err)
	defer in.Close()
	_, err = io.ReadAll(in)
	require.NoError(t, err)
}
