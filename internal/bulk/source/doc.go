// Package source lists and reads the files that an import names, on a local
// disk or in an object store. A read gives the bytes of the version that was
// listed, all of them, or an error.
//
// # Files that a wildcard refuses
//
// A wildcard is refused if it matches a file that its writer may have deleted, or never committed. A file that is named
// in full is not judged.
//
//   - A file of a Delta or Iceberg table, which needs format, of a Hudi table, or of a Spark streaming sink. Known by:
//     _delta_log, .hoodie, Iceberg's metadata or _spark_metadata in any folder above it. If the node may not list that,
//     the log's usual files, or else a path such as the format's writers make: for Delta, any Parquet file in that
//     folder or its partitions. Under other paths, columns with ids, or a footer or columns that only a lake's writers
//     make. A file with no such sign is a plain export, and loads with a warning, since a table may have adopted it.
//   - A file of an export that is not whole. Known by: the folder's _SUCCESS.
//   - An uncommitted or removed file of a Databricks write. Known by: the folder's _started_… and _committed_…, or
//     -tid- in its name if the node may not list those.
//   - An unfinished copy. Known by: an ending such as ._COPYING_, .tmp or .partial, unless the pattern ends in it too.
//
// # Checksums
//
// An object's bytes must match the checksum that its store offers. The kind of checksum decides how a large file is
// read:
//
//   - A CRC, such as S3's default. Shared among the nodes.
//   - A SHA, MD5 or XXHASH sum. Read by one node.
//   - Only an ETag in the form of an MD5 sum, from an upload in equal parts of whole MiB. Shared, if it is text or Avro
//     and its size and count of parts tell the parts' size. If they mislead, one node downloads it once more.
//   - Any other such ETag. Read by one node, up to 256 MiB. A larger one is shared, and one node downloads it once
//     more. Upload with a CRC to spare both.
//   - A CRC of uneven parts. Shared, and one node downloads it once more.
//
// A task that parses bytes outside its share, such as the row across its cut, fetches them twice and compares. The tasks
// compare their copies of a file's top among themselves.
//
// An upload in parts is checked if the store tells the parts' sizes. A store that fails is asked again as for any read.
// If it serves the object but not the sizes, the job has a warning. So it has if the store serves only ranges, and
// neither the listing nor the ETag shows a checksum. An ETag is no sum under a KMS key or in a
// directory bucket. If it has another form, a Content-MD5 header counts in its place. Any other that looks like one and
// does not match fails the import. If a store's ETags only look so, name its buckets in opaque_etag_buckets.
//
// # Requests
//
// Reads are pinned to the listed ETag, resume at their last byte after an error, and queue under SlowDown. Fetching
// credentials may take 20 s. The default region is us-east-1, and a bucket elsewhere is followed there. A manifest's
// objects are looked up about 500 to a request, so it is as fast as a wildcard. A manifest in an object store may not
// name local files.
package source
