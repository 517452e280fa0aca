package meta

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"bulkhead/internal/cluster/catalog/metarpc"
)

// inspectVariable makes a process of this program inspect the etcd folder that it names, and exit.
// A damaged database makes its reader fault, or loop, in goroutines where nothing can recover.
const inspectVariable = "BULKHEAD_INSPECT_ETCD"

// comparedRevisions is how many of its last sums a copy without checksums shows to the other metas.
const comparedRevisions = 256

func init() {
	dir := os.Getenv(inspectVariable)
	if dir == "" {
		return
	}
	limitMemory(dir)
	report := func(found metarpc.Copy) { _ = json.NewEncoder(os.Stdout).Encode(found) } // the parent notices a failure
	found, err := readCopy(dir, report)
	if err != nil {
		found = metarpc.Copy{Damage: err.Error(), Committed: found.Committed, Origin: found.Origin}
	}
	report(found)
	os.Exit(0)
}

// limitMemory ends a reader that follows a cycle of pages.
func limitMemory(dir string) {
	limit := uint64(4 << 30)
	files, _ := filepath.Glob(filepath.Join(datadir.ToMemberDir(dir), "*", "*"))
	for _, path := range files {
		if file, err := os.Stat(path); err == nil {
			limit += 4 * uint64(file.Size())
		}
	}
	_ = syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: limit, Max: limit}) // a lower one may be in force
}

// inspect checks a stopped etcd's log and database in a child process, and changes neither.
// Damage is part of the result. An error says that the check could not be made.
func inspect(ctx context.Context, dir string) (found metarpc.Copy, err error) {
	if !wal.Exist(datadir.ToWALDir(dir)) {
		return found, nil
	}
	program, err := os.Executable()
	if err != nil {
		return found, err
	}
	child := exec.CommandContext(ctx, program)
	child.Env = append(os.Environ(), inspectVariable+"="+dir)
	out, err := child.Output()
	out = bytes.TrimSpace(out)
	unread := json.Unmarshal(out[bytes.LastIndexByte(out, '\n')+1:], &found)
	if crash, ok := errors.AsType[*exec.ExitError](err); ok && crash.Exited() {
		reason, _, _ := strings.Cut(string(crash.Stderr), "\n")
		return metarpc.Copy{Damage: "its files cannot be read: " + reason, Committed: found.Committed, Origin: found.Origin}, nil
	} else if err != nil {
		return metarpc.Copy{}, fmt.Errorf("inspect %s: %w", dir, err)
	}
	return found, unread
}

// readCopy says how far even a damaged copy had come, or a stale one would replace it.
// It reports what the log says before it reads the database, which may end the process.
func readCopy(dir string, report func(metarpc.Copy)) (found metarpc.Copy, err error) {
	log, err := openLog(dir, wal.OpenForRead)
	if err != nil {
		_ = viewDatabase(datadir.ToBackendFileName(dir), func(tx *bolt.Tx) error { // with both damaged, nothing is known
			found.Committed, _ = schema.UnsafeReadConsistentIndex(boltReader{tx})
			return nil
		})
		return found, fmt.Errorf("its log: %w", err)
	}
	found.Log, found.Committed, found.Origin = log.end, log.committed, log.origin
	report(found)
	// A snapshot that was received takes the database's place at the next start.
	path := filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", log.snapshot))
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		path = datadir.ToBackendFileName(dir)
	}
	err = viewDatabase(path, func(tx *bolt.Tx) (err error) {
		if err = verifyPages(tx); err != nil {
			return err
		}
		if found.Sums, err = verifyDatabase(tx, log); err != nil {
			found.Committed = max(found.Committed, surelyApplied(boltReader{tx})) // a log that has lost a sector opens, and ends there
			return err
		}
		return readDescent(boltReader{tx}, log, &found)
	})
	return found, err
}

func viewDatabase(path string, read func(*bolt.Tx) error) error {
	// With a mapping as large as etcd's, what points beyond the file faults here as it would there.
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, InitialMmapSize: int(backend.InitialMmapSize)})
	if err == nil {
		err = db.View(read)
	}
	if err == nil {
		err = db.Close() // the kernel may keep the lock for a moment after the process has ended, and etcd would wait for it
	}
	if err != nil {
		return fmt.Errorf("its database: %w", err)
	}
	return nil
}

// surelyApplied takes the lower of a database's two records of its index, since either may be what is damaged.
func surelyApplied(tx backend.UnsafeReader) uint64 {
	applied, _ := schema.UnsafeReadConsistentIndex(tx)
	stored, _ := readChecksums(tx) // without a checkpoint, nothing is sure
	return min(applied, stored.checkpoint.Index)
}

// verifyDatabase proves that a database with whole pages holds what its log made. If it has no checksums
// to prove that by, it returns the sums at its last revisions.
func verifyDatabase(file *bolt.Tx, log storedLog) (map[int64]uint64, error) {
	tx := boltReader{file}
	applied, _ := schema.UnsafeReadConsistentIndex(tx)
	if applied < log.snapshot || applied > log.end.LastIndex {
		return nil, fmt.Errorf("it has applied entry %d, and the log goes from %d to %d", applied, log.snapshot, log.end.LastIndex)
	}
	stored, err := readChecksums(tx)
	if err != nil {
		return nil, err
	}
	unproven, later := map[int64]uint64{}, map[int64]uint64{}
	replayed := &digest{revision: 1, live: map[string]record{}}
	_, err = verifyRecords(tx, stored, func(d *digest, _ []uint64) {
		if d.revision == stored.checkpoint.Revision {
			replayed = &digest{d.revision, d.sum, maps.Clone(d.live)}
		} else if d.revision > stored.checkpoint.Revision {
			later[d.revision] = d.sum
		}
		if d.revision >= stored.compacted {
			unproven[d.revision] = d.sum
			delete(unproven, d.revision-comparedRevisions)
		}
	})
	if err = errors.Join(err, verifyMembership(tx)); err != nil {
		return nil, err
	}
	from := stored.checkpoint
	if from.Index > 0 {
		log = log.reachingBack(from.Index)
	}
	switch {
	case from.Index > log.end.LastIndex:
		return nil, fmt.Errorf("the log ends at %d, and there is a checksum of entry %d", log.end.LastIndex, from.Index)
	case from.Index > 0 && from.Index >= log.snapshot && !stored.explainsCompaction(log.between(from.Index, log.end.LastIndex)):
		return nil, fmt.Errorf("it is compacted up to revision %d, which nothing asked for", stored.compacted)
	case from.Index == 0 || from.Index < log.snapshot || from.Revision <= stored.compacted:
		return unproven, nil
	case from.Index > applied && slices.ContainsFunc(log.between(applied, from.Index), isRequest):
		return nil, fmt.Errorf("it has applied entry %d, and has a checksum of entry %d", applied, from.Index)
	}
	// The last few writes may have been committed before their sums.
	logged, err := replayed.replay(log.between(from.Index, max(from.Index, applied)))
	if err == nil && !maps.Equal(logged, later) {
		err = fmt.Errorf("the records after revision %d are not what the log wrote", from.Revision)
	}
	return nil, err
}

// verifyPages checks the file's tree, in which etcd keeps one level of buckets.
func verifyPages(file *bolt.Tx) error {
	if _, err := file.WriteTo(io.Discard); err != nil { // the file is shorter than it says
		return err
	}
	if err := <-file.Check(); err != nil {
		return err
	}
	return file.ForEach(func(name []byte, bucket *bolt.Bucket) error {
		known := slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return bytes.Equal(b.Name(), name) })
		if bucket == nil || bucket.Stats().BucketN != 1 || !known && !bytes.Equal(name, checksumBucket{}.Name()) {
			return fmt.Errorf("bucket %q is malformed", name)
		}
		var last []byte
		return bucket.ForEach(func(key, value []byte) error {
			hashRecord(key, value, 0) // reads every byte
			// Check skips a small bucket, in which etcd's search would then miss keys that are whole.
			if bytes.Compare(key, last) <= 0 {
				return fmt.Errorf("the keys of bucket %q are out of order", name)
			}
			last = key
			return nil
		})
	})
}

// verifyMembership checks the records of etcd's own on which it would fail to start.
func verifyMembership(tx backend.UnsafeReader) error {
	group := schema.UnsafeConfStateFromBackend(quiet, tx) // panics on damage
	for _, id := range slices.Concat(group.GetVoters(), group.GetLearners()) {
		key := schema.BackendMemberKey(types.ID(id))
		present, _ := tx.UnsafeRange(schema.Members, key, nil, 0)
		if removed, _ := tx.UnsafeRange(schema.MembersRemoved, key, nil, 0); len(present)+len(removed) == 0 {
			return fmt.Errorf("member %s has no record", key)
		}
	}
	if v := schema.UnsafeReadStorageVersion(tx); v != nil && v.String() != version.Cluster(version.Version)+".0" {
		return fmt.Errorf("it has storage version %s", v)
	}
	return errors.Join(
		tx.UnsafeForEach(schema.Members, func(key, value []byte) error {
			var member membership.Member
			decoder := json.NewDecoder(bytes.NewReader(value))
			decoder.DisallowUnknownFields()
			if decoder.Decode(&member) != nil || member.ID.String() != string(key) || len(member.PeerURLs) != 1 {
				return fmt.Errorf("member %q is recorded as %q", key, value)
			}
			return nil
		}),
		tx.UnsafeForEach(schema.MembersRemoved, func(key, _ []byte) error {
			_, err := types.IDFromString(string(key))
			return err
		}),
		tx.UnsafeForEach(schema.Cluster, func(key, value []byte) error {
			if v := string(value); v != version.Cluster(version.Version)+".0" && v != version.MinClusterVersion {
				return fmt.Errorf("%q is recorded as %q", key, value)
			}
			return nil
		}),
	)
}

// boltReader lets etcd's readers work on a file that is open read-only.
type boltReader struct{ *bolt.Tx }

func (r boltReader) UnsafeForEach(bucket backend.Bucket, visit func(key, value []byte) error) error {
	if b := r.Bucket(bucket.Name()); b != nil {
		return b.ForEach(visit)
	}
	return nil
}

func (r boltReader) UnsafeRange(bucket backend.Bucket, from, to []byte, _ int64) (keys, values [][]byte) {
	_ = r.UnsafeForEach(bucket, func(key, value []byte) error {
		if bytes.Equal(key, from) || bytes.Compare(key, from) > 0 && bytes.Compare(key, to) < 0 {
			keys, values = append(keys, key), append(values, value)
		}
		return nil
	})
	return keys, values
}
