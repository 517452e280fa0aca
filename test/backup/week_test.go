package backup_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The page names each file just before its csv block, and gives a text block for the last statement of an sql block.
var (
	pageBlock = regexp.MustCompile("(?s)(.*?)```(\\w+)\n(.*?)```")
	pageFile  = regexp.MustCompile("`s3://(\\w+)/([^`]+\\.csv)`")
)

func TestTheManualsWeekRunsAsPrinted(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/week.md")
	require.NoError(t, err)
	store := testcluster.S3(t)
	bucket := testcluster.S3Client(store.Addr)
	for _, name := range []string{"exports", "backups"} {
		_, err := bucket.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
		require.NoError(t, err)
	}
	conn, err := testcluster.Start(t, testcluster.Options{Env: testcluster.S3Env("http://" + store.Addr)}).DB(1).Conn(t.Context())
	require.NoError(t, err)
	defer conn.Close()

	var last testcluster.Result
	answers := 0
	for _, block := range pageBlock.FindAllStringSubmatch(string(page), -1) {
		switch before, kind, text := block[1], block[2], block[3]; kind {
		case "csv":
			file := pageFile.FindStringSubmatch(before)
			_, err := bucket.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &file[1], Key: &file[2], Body: strings.NewReader(text)})
			require.NoError(t, err)
		case "sql":
			for statement := range strings.SplitSeq(strings.TrimSuffix(text, ";\n"), ";\n") {
				last, err = testcluster.Query(t.Context(), conn, statement)
				require.NoError(t, err, statement)
			}
		default:
			require.Equal(t, text, strings.Join(last.Lines("  ", "NULL"), "\n")+"\n")
			answers++
		}
	}
	require.Equal(t, 4, answers)
}
