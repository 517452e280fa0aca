package testcluster

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
)

// isolatedAWS keeps the developer's own AWS settings from test clusters. A
// cluster that was given no server finds nothing at its endpoint.
var isolatedAWS = []string{
	"AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=us-east-1",
	"AWS_ACCESS_KEY_ID=" + S3AccessKey, "AWS_SECRET_ACCESS_KEY=" + S3SecretKey, "AWS_SESSION_TOKEN=",
	"AWS_ENDPOINT_URL=http://127.0.0.1:0", "AWS_ENDPOINT_URL_S3=",
	"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "AWS_PROFILE=", "AWS_DEFAULT_PROFILE=",
	"AWS_ENDPOINT_URL_STS=http://127.0.0.1:0", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=", "AWS_WEB_IDENTITY_TOKEN_FILE=",
	"AWS_CONTAINER_CREDENTIALS_FULL_URI=", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI=",
}

// The credentials of every S3Server.
const (
	S3AccessKey = "test-access-key"
	S3SecretKey = "test-secret-key"
)

// S3Server is a real S3 server, versitygw, on loopback.
type S3Server struct {
	Addr string // host:port, plain HTTP
	Dir  string // its folders are the buckets

	t testing.TB
}

// S3Binary is the path of versitygw, which it installs if need be.
var S3Binary = sync.OnceValues(func() (string, error) {
	if path, err := exec.LookPath("versitygw"); err == nil {
		return path, nil
	}
	return produce("bin/versitygw", "make", "bin/versitygw")
})

// S3 starts a server that lasts as long as the test.
func S3(t testing.TB) *S3Server {
	t.Helper()
	binary, err := S3Binary()
	require.NoError(t, err)
	s := &S3Server{Dir: t.TempDir(), t: t}
	s.Addr, err = local.ReserveAddr(s.Dir)
	require.NoError(t, err)

	cmd := exec.Command(binary, "--access", S3AccessKey, "--secret", S3SecretKey, "--port", s.Addr, "--quiet", "--keep-alive", "posix", s.Dir)
	cmd.Stderr = os.Stderr
	exited, err := local.Launch{Tethered: true}.Start(cmd)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, cmd.Process.Kill())
		<-exited
	})
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", s.Addr)
		return err == nil && conn.Close() == nil
	}, 30*time.Second, 10*time.Millisecond, "versitygw doesn't answer")
	return s
}

// S3Env is Options.Env for a cluster that reads from endpoint, such as a proxy in front of an S3Server.
func S3Env(endpoint string) []string {
	return append(slices.Clone(isolatedAWS), "AWS_ENDPOINT_URL="+endpoint, "AWS_ENDPOINT_URL_STS="+endpoint)
}

// S3Client is a client of the test's own server at addr.
func S3Client(addr string) *s3.Client {
	return s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: new("http://" + addr), UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(S3AccessKey, S3SecretKey, ""),
	})
}

// WriteFile puts "bucket/key" straight on the server's disk, and returns its s3:// URL.
// That is quick, but gives the object no ETag: where that matters, upload it with an S3 client.
func (s *S3Server) WriteFile(name string, content []byte) string {
	s.t.Helper()
	writeFile(s.t, filepath.Join(s.Dir, name), content)
	return "s3://" + name
}
