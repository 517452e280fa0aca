package source_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/app/local"
	"bulkhead/internal/bulk/source"
	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

// startSeaweedFS runs a store that lists by folders, on loopback. It skips the test without the program.
func startSeaweedFS(t *testing.T) (*s3.Client, *source.Sources) {
	binary, err := exec.LookPath("weed")
	if err != nil {
		unmet.Skip(t, "SeaweedFS is not installed")
	}
	dir := t.TempDir()
	identities := filepath.Join(dir, "identities.json")
	require.NoError(t, os.WriteFile(identities, fmt.Appendf(nil, `{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`,
		testcluster.S3AccessKey, testcluster.S3SecretKey), 0o600))
	cmd := exec.Command(binary, "server", "-ip=127.0.0.1", "-master.telemetry=false", "-dir=.", "-volume.max=100", "-master.volumeSizeLimitMB=16",
		"-s3", "-s3.config="+identities, "-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	var addr string
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		addr, err = local.ReserveAddr(dir)
		require.NoError(t, err)
		_, port, _ := net.SplitHostPort(addr)
		cmd.Args = append(cmd.Args, "-"+flag+"="+port)
	}
	cmd.Dir = dir
	exited, err := local.Launch{Tethered: true}.Start(cmd)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, cmd.Process.Kill())
		<-exited
	})
	// For its first 15 s SeaweedFS holds back new volumes, and fails uploads that come together. The SDK's retries would not outlast that.
	client := s3.New(testcluster.S3Client(addr).Options(), func(o *s3.Options) {
		o.Retryer = retry.NewStandard(func(r *retry.StandardOptions) {
			r.MaxAttempts, r.MaxBackoff, r.RateLimiter = 60, time.Second, ratelimit.None
		})
	})
	require.Eventually(t, func() bool {
		_, err := client.ListBuckets(t.Context(), nil)
		return err == nil
	}, time.Minute, 100*time.Millisecond, "SeaweedFS doesn't answer")
	return client, sourcesAt(t, "http://"+addr)
}

func TestSeaweedFS(t *testing.T) {
	client, s := startSeaweedFS(t)
	numbered := func(form string, count int) (keys []string) {
		for i := range count {
			keys = append(keys, fmt.Sprintf(form, i))
		}
		return keys
	}
	layouts := map[string][]string{
		"hubs/**.csv": append(append(numbered("hubs/hub1-z/%04d.csv", 1000), numbered("hubs/hub2/%04d.csv", 200)...), numbered("hubs/hub2-z/%04d.csv", 300)...),
		"flat/*.csv":  numbered("flat/part-%05d.csv", 2500),
	}
	for _, bucket := range []string{"plain", "versioned"} {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
		require.NoError(t, err)
		if bucket == "versioned" {
			_, err := client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
				Bucket: &bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
			})
			require.NoError(t, err)
		}
		for pattern, keys := range layouts {
			t.Run(bucket+" "+pattern, func(t *testing.T) {
				var uploads errgroup.Group
				uploads.SetLimit(16)
				for _, key := range keys {
					uploads.Go(func() error {
						_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(key)})
						return err
					})
				}
				require.NoError(t, uploads.Wait())
				requireListed(t, s, "s3://"+bucket+"/", pattern, keys)

				objects, err := s.List(t.Context(), "s3://"+bucket+"/"+keys[0], nil)
				require.NoError(t, err)
				content, err := read(t, s, objects[0], source.Span{End: 3})
				require.NoError(t, err)
				require.Equal(t, keys[0], content)
			})
		}
	}
}
