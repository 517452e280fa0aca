package source

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

// witness refuses every request, and notes who signed it for which region.
type witness struct {
	*httptest.Server
	mu      sync.Mutex
	signers map[string]bool
}

func newWitness(t *testing.T) *witness {
	w := &witness{signers: map[string]bool{}}
	w.Server = httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		w.mu.Lock()
		defer w.mu.Unlock()
		signer := "nobody"
		if _, scope, signed := strings.Cut(r.Header.Get("Authorization"), "Credential="); signed {
			parts := strings.Split(scope, "/")
			signer = parts[0] + " " + parts[2] + " " + parts[3]
		}
		w.signers[signer] = true
		reply.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(w.Close)
	return w
}

func TestAProfileTakesNothingFromTheEnvironment(t *testing.T) {
	for profile, want := range map[string]string{
		"region = eu-north-1\nendpoint_url = %\n" + someKeys:                         "id eu-north-1 s3",
		"services = own\n" + someKeys + "[services own]\ns3 =\n  endpoint_url = %\n": "id us-east-1 s3",
		"endpoint_url = %\n": "nobody",
		"endpoint_url = %\nrole_arn = arn:aws:iam::1:role/r\nsource_profile = p\n" + someKeys: "id us-east-1 sts",
	} {
		partner, own := newWitness(t), newWitness(t)
		onlyProfile(t, "[profile p]\n"+strings.ReplaceAll(profile, "%", partner.URL))
		for name, value := range map[string]string{
			"AWS_ACCESS_KEY_ID": "own", "AWS_SECRET_ACCESS_KEY": "own", "AWS_REGION": "us-west-2", "AWS_CONTAINER_CREDENTIALS_FULL_URI": own.URL,
			"AWS_ENDPOINT_URL": own.URL, "AWS_ENDPOINT_URL_S3": own.URL, "AWS_ENDPOINT_URL_STS": own.URL,
		} {
			t.Setenv(name, value)
		}
		sources := New(Config{})
		list := func(profile string) error {
			_, err := sources.Under(profile).ListAll(t.Context(), []string{"s3://drop/*.csv"}, func(Batch) {})
			return err
		}
		require.True(t, fault.Is(list("p"), fault.Denied), profile)
		require.ErrorContains(t, list("q"), "no profile 'q'")
		require.Equal(t, map[string]bool{want: true}, partner.signers, profile)
		require.Empty(t, own.signers, profile)
		require.Error(t, list(""))
		require.Equal(t, map[string]bool{"own us-west-2 s3": true}, own.signers)
	}
}
