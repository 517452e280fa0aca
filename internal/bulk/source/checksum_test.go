package source_test

import (
	"bytes"
	"cmp"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/source/flaky"
	"bulkhead/test/testcluster"
)

// readInPieces reads a little past each piece, as tasks do, and returns the verdict on their shares.
func readInPieces(t *testing.T, s *source.Sources, o source.Object, ends ...int64) string {
	var all source.Share
	start := int64(0)
	for _, end := range append(ends, o.Size) {
		in, err := s.Open(t.Context(), o, source.Span{Start: max(start-1, 0), End: end + 9})
		require.NoError(t, err)
		summed := source.ShareOf(in, source.Span{Start: start, End: end})
		_, err = io.Copy(io.Discard, io.LimitReader(in, end-start+9))
		require.NoError(t, err)
		share, err := summed(t.Context())
		require.NoError(t, in.Close())
		if err != nil {
			require.ErrorContains(t, err, "checksum")
			return err.Error()
		}
		all.Add(share)
		start = end
	}
	return all.Mismatch(o)
}

// readRange reads the start of one span, as of Parquet, and returns the verdict.
func readRange(t *testing.T, s *source.Sources, o source.Object, used source.Span) error {
	ranges := s.NewRanges(o)
	in, err := s.Open(t.Context(), o, used)
	require.NoError(t, err)
	_, err = io.CopyN(io.Discard, ranges.Note(in, used), 50)
	require.NoError(t, cmp.Or(err, in.Close()))
	_, _, err = ranges.Settle(t.Context(), source.Span{End: o.Size})
	return err
}

func TestDownloadsAreCheckedAgainstTheStoresChecksum(t *testing.T) {
	server, proxy, s := startS3(t)
	client := testcluster.S3Client(server.Addr)
	require.NoError(t, os.Mkdir(server.Dir+"/bucket", 0o700))
	content := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for algorithm, addsUp := range map[string]bool{"CRC32": true, "CRC32C": true, "CRC64NVME": true, "SHA1": false, "SHA256": false} {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: aws.String("bucket"), Key: &algorithm, Body: bytes.NewReader(content), ChecksumAlgorithm: types.ChecksumAlgorithm(algorithm),
		})
		require.NoError(t, err)
		objects, err := s.List(t.Context(), "s3://bucket/"+algorithm, nil)
		require.NoError(t, err)
		o := objects[0]
		proxy.Set(flaky.Faults{CutEvery: 2})
		for range 2 { // the second is cut, and resumed
			_, err = read(t, s, o, source.Span{End: o.Size})
			require.NoError(t, err)
		}
		require.Empty(t, readInPieces(t, s, o, 77, 123_456))

		file, err := os.OpenFile(server.Dir+"/bucket/"+algorithm, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{content[100_000] ^ 8}, 100_000)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		for range 2 {
			_, err = read(t, s, o, source.Span{End: o.Size})
			require.ErrorContains(t, err, algorithm+" checksum")
		}
		if addsUp {
			require.Contains(t, readInPieces(t, s, o, 77, 123_456), algorithm+" checksum")
		}
	}
}

func TestAnUploadInPartsIsCheckedToo(t *testing.T) {
	const part = 5 << 20
	server, _, s := startS3(t)
	client, bucket := testcluster.S3Client(server.Addr), aws.String("bucket")
	require.NoError(t, os.Mkdir(server.Dir+"/bucket", 0o700))
	content := make([]byte, 3*part+999)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, k := range []struct {
		key       string
		algorithm types.ChecksumAlgorithm
		ends      []int
	}{
		{"short-end", "CRC32", []int{part, 2 * part, 2*part + 999}}, {"full-end", "CRC32C", []int{part, 2 * part}}, {"one", "CRC32", []int{part + 999}},
		{"sha", "SHA256", []int{part, part + 999}}, {"uneven", "CRC32", []int{part + 1, 2*part + 1, 3*part + 3, 3*part + 999}},
		{"growing", "CRC32", []int{part, 3*part + 999}}, {"uneven-sha", "SHA256", []int{part, 3 * part}},
	} {
		upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
			Bucket: bucket, Key: &k.key, ChecksumAlgorithm: k.algorithm, ChecksumType: types.ChecksumTypeComposite,
		})
		require.NoError(t, err)
		var parts types.CompletedMultipartUpload
		start := 0
		for i, end := range k.ends {
			number := aws.Int32(int32(i + 1))
			sent, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
				Bucket: bucket, Key: &k.key, UploadId: upload.UploadId, PartNumber: number, ChecksumAlgorithm: k.algorithm, Body: bytes.NewReader(content[start:end]),
			})
			require.NoError(t, err)
			start, parts.Parts = end, append(parts.Parts, types.CompletedPart{
				PartNumber: number, ETag: sent.ETag, ChecksumCRC32: sent.ChecksumCRC32, ChecksumCRC32C: sent.ChecksumCRC32C, ChecksumSHA256: sent.ChecksumSHA256,
			})
		}
		_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &k.key, UploadId: upload.UploadId, MultipartUpload: &parts})
		require.NoError(t, err)
		objects, err := s.List(t.Context(), "s3://bucket/"+k.key, nil)
		require.NoError(t, err)
		o := objects[0]

		// The object is read whole, by one range as Parquet is, and in pieces.
		judge := func(isDamaged bool) {
			_, err := read(t, s, o, source.Span{End: o.Size})
			require.Equal(t, isDamaged, err != nil, "%s: %v", k.key, err)
			err = readRange(t, s, o, source.Span{Start: part - 9, End: part + 99})
			require.Equal(t, isDamaged, err != nil, "%s: %v", k.key, err)
			require.Equal(t, isDamaged && !o.IsCheckedWhole(), readInPieces(t, s, o, 77, part, part+5) != "", k.key)
		}
		judge(false)
		file, err := os.OpenFile(server.Dir+"/bucket/"+k.key, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{content[part+7] ^ 8}, part+7)
		require.NoError(t, cmp.Or(err, file.Close()))
		judge(true)
	}
}
