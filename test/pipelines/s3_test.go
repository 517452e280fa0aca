package pipelines_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAgainstARealStore(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	store := testcluster.S3Client(server.Addr)
	cluster := testcluster.Start(t, testcluster.Options{Env: testcluster.S3Env("http://" + server.Addr)})
	connect := func(t *testing.T, bucket string) *client {
		t.Parallel()
		_, err := store.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
		require.NoError(t, err)
		c := &client{T: t, db: cluster.For(t).Open(1, cluster.For(t).NewDatabase()), top: "s3://" + bucket + "/"}
		c.put = func(name, content string) {
			_, err := store.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &name, Body: strings.NewReader(content)})
			require.NoError(t, err)
		}
		c.run(notes)
		return c
	}

	t.Run("good, bad and odd files", func(t *testing.T) {
		c := connect(t, "drop")
		c.put("oslo/1.csv", tens(1))
		c.put("oslo/_SUCCESS", "")
		c.run("CREATE PIPELINE p AS IMPORT INTO t FROM '$/**.csv' WITH max_bad_rows = 1")
		c.put("oslo/2.csv", tens(2)+"x,skipped\n")
		c.put("oslo/3.csv", tens(3)+"x,a\ny,b\n")
		c.put("a b/*?+%ø.csv", tens(4))
		c.put("bergen/empty.csv", "")
		c.put("bergen/_temporary/5.csv", tens(5))
		c.awaitFiles("a b/*?+%ø.csv|loaded", "bergen/empty.csv|loaded", "oslo/1.csv|loaded", "oslo/2.csv|loaded", "oslo/3.csv|failed")
		c.holds(30)
		require.Equal(t, "10|1", c.file("oslo/2.csv", "`rows`, skipped_rows"))
		require.Regexp(t, `3.csv.* line 1[23]`, c.file("oslo/3.csv", "error"))
		require.Subset(t, c.status(), map[string]string{"state": "running", "files_loaded": "4", "files_failed": "1", "files_waiting": "0", "error": "NULL"})

		c.put("oslo/3.csv", tens(3))
		c.put("oslo/1.csv", tens(1)+"99,more\n")
		c.awaitFiles("a b/*?+%ø.csv|loaded", "bergen/empty.csv|loaded", "oslo/1.csv|failed", "oslo/2.csv|loaded", "oslo/3.csv|loaded")
		c.holds(40)
		require.Equal(t, []string{"t"}, c.run("SHOW TABLES"))
	})

	t.Run("more files than a poll reads", func(t *testing.T) {
		c := connect(t, "many")
		// versitygw lists hub/ before hub-z/, against byte order.
		partners := []string{"hub", "hub-z", "oslo"}
		for i := range 2100 {
			server.WriteFile(fmt.Sprintf("many/%s/%05d.txt", partners[i%3], i), nil)
		}
		c.run("CREATE PIPELINE p AS IMPORT INTO t FROM '$/**.csv' WITH poll_seconds = 0.2")
		for i := range 12 {
			c.put(fmt.Sprintf("%s/%05d.csv", partners[i%3], 2000*(i%2)+i), tens(i))
			c.await("SELECT COUNT(*) FROM t", fmt.Sprint(10*i+10))
		}
		c.holds(120)
	})

	t.Run("a local folder", func(t *testing.T) {
		c := connect(t, "unused")
		c.top = cluster.URL("in") + "/"
		c.put = func(name, content string) { cluster.For(t).WriteFile("in/"+name, []byte(content)) }
		c.run("CREATE PIPELINE p AS IMPORT INTO t FROM 'file://in/**'")
		c.awaitError("does not exist")
		c.put("a/1.csv", tens(1))
		c.put("a/2.csv.tmp", tens(2))
		c.put("a.csv", tens(3))
		c.put("not\xffUTF-8.csv", tens(4))
		c.awaitFiles("a.csv|loaded", "a/1.csv|loaded", "not\uFFFDUTF-8.csv|loaded")
		seen := c.file("a.csv", "seen_at")
		c.put("a.csv", tens(3))
		c.await("SELECT state FROM information_schema.pipeline_files WHERE url = '$/a.csv' AND seen_at > '"+seen+"'", "loaded")
		c.holds(30)
		c.refused("CREATE PIPELINE q AS IMPORT INTO t FROM 'file:///elsewhere/*.csv'", "outside --file-root")
	})
}
