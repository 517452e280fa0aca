package sources_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Each value holds lines that read as rows, so most pieces guess their start wrongly and are read again from a later one.
func TestDamageInAFileThatIsReadInPiecesFailsTheImport(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	db := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Env: testcluster.S3Env("http://" + server.Addr)}).DB(1)
	content := []byte("id,note\n")
	for id := range 40 {
		content = fmt.Appendf(content, "%d,\"%s\"\n", id, strings.Repeat("7,seven\n", 12_345))
	}
	require.NoError(t, os.Mkdir(server.Dir+"/bucket", 0o700))
	_, err := testcluster.S3Client(server.Addr).PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: new("bucket"), Key: new("a.csv"), Body: bytes.NewReader(content), ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme,
	})
	require.NoError(t, err)
	load := func(table string) error {
		_, err := db.Exec("CREATE TABLE " + table + " (id INT PRIMARY KEY, note MEDIUMTEXT)")
		require.NoError(t, err)
		_, err = db.Exec("IMPORT INTO " + table + " FROM 's3://bucket/a.csv'")
		return err
	}
	require.NoError(t, load("sound"))

	content[len(content)/2+bytes.IndexByte(content[len(content)/2:], 'v')] = 'w'
	server.WriteFile("bucket/a.csv", content)
	require.ErrorContains(t, load("damaged"), "CRC64NVME checksum")
}

func TestDamageFailsTheImportWhateverTheFormatAndTheChecksum(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Env: testcluster.S3Env("http://" + server.Addr)})
	require.NoError(t, os.Mkdir(server.Dir+"/bucket", 0o700))
	type row struct {
		ID   int64  `parquet:"id"`
		Note string `parquet:"note"`
	}
	// A Parquet file is written again, so that its pages' own checksums hold.
	fileOf := func(name string, count int, odd rune) string {
		rows, text := make([]row, count), []byte("id,note\n")
		for i := range rows {
			if rows[i] = (row{int64(i), strings.Repeat("seven", 20)}); i == count/2 {
				rows[i].Note = rows[i].Note[1:] + string(odd)
			}
			text = fmt.Appendf(text, "%d,%s\n", i, rows[i].Note)
		}
		if name == "a.csv" {
			return string(text)
		}
		return parquetOf(t, rows)
	}
	for name, count := range map[string]int{"one.parquet": 10_000, "three.parquet": 30_000, "a.csv": 30_000} {
		content, damaged := fileOf(name, count, 'a'), fileOf(name, count, 'b')
		require.Equal(t, len(content), len(damaged))
		for _, algorithm := range []types.ChecksumAlgorithm{types.ChecksumAlgorithmCrc32, types.ChecksumAlgorithmSha256} {
			c, key := connect(t, cluster, notes), string(algorithm)+name
			_, err := testcluster.S3Client(server.Addr).PutObject(t.Context(), &s3.PutObjectInput{
				Bucket: new("bucket"), Key: &key, Body: strings.NewReader(content), ChecksumAlgorithm: algorithm,
			})
			require.NoError(t, err)
			c.load("s3://bucket/"+key, "dry_run")
			c.job("IMPORT INTO t (id) FROM 's3://bucket/%s' WITH dry_run", key)
			server.WriteFile("bucket/"+key, []byte(damaged))
			c.refused(importOf("s3://bucket/"+key, ""), string(algorithm)+" checksum")
		}
	}
}

func TestDamageFailsTheImportOfAnObjectWithOnlyAnETag(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	older, _ := withOnlyETags(t, server.Addr)
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Mutable: true, Env: testcluster.S3Env(older)})
	require.NoError(t, os.Mkdir(server.Dir+"/bucket", 0o700))
	for _, count := range []int{10, 30_000} {
		c, key, content := connect(t, cluster, notes), fmt.Sprint(count, ".csv"), []byte("id,note\n")
		for id := range count {
			content = fmt.Appendf(content, "%d,%s\n", id, strings.Repeat("seven", 20))
		}
		_, err := testcluster.S3Client(server.Addr).PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("bucket"), Key: &key, Body: bytes.NewReader(content)})
		require.NoError(t, err)
		c.load("s3://bucket/"+key, "dry_run")
		content[len(content)-2]++
		server.WriteFile("bucket/"+key, content)
		c.refused(importOf("s3://bucket/"+key, ""), "MD5 checksum")
		unchecked := cluster.Hook("no-check-of-an-etag")
		c.load("s3://bucket/"+key, "")
		unchecked.Release()
	}
}
