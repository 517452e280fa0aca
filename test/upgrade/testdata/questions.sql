-- What the release is asked. Its archive keeps the questions with the answers, so new lines don't affect older ones.
SHOW TABLES
SHOW CREATE TABLE parcels
SHOW CREATE TABLE collated
SHOW CREATE TABLE indexing
SELECT * FROM unlinked ORDER BY id
SELECT * FROM parcels ORDER BY id
SELECT * FROM parcels WHERE id IN (-3, -2, -1, 1, 7, 11, 13, 14, 17, 1500, 1501, 3000) ORDER BY id
SELECT * FROM parcels WHERE tracking IN ('TR-1', 'TR-11', 're-TR-11', 'TR-14', 'TR-7', 'TR-2000', 'deleted') ORDER BY id
SELECT id FROM parcels WHERE hub = 'MOVED' ORDER BY id
SELECT id FROM parcels WHERE kg BETWEEN 10 AND 20 ORDER BY id
SELECT id FROM parcels ORDER BY id DESC LIMIT 5
SELECT hub, COUNT(*), SUM(kg), DATE_FORMAT(MAX(seen), '%Y-%m-%d %H:%i:%s.%f') FROM parcels GROUP BY hub ORDER BY hub
SELECT * FROM staged ORDER BY id
SELECT * FROM claimed ORDER BY id
SELECT * FROM emptied
SELECT * FROM indexing WHERE tracking >= 'TR-9' ORDER BY tracking
SELECT * FROM keyless ORDER BY id, tracking
SELECT * FROM collated ORDER BY id
SELECT * FROM collated WHERE tracking = 'tr-42'
SELECT id, u, d, f, HEX(b), day, clock, stamp, y, e, j FROM types ORDER BY id
SELECT * FROM balances ORDER BY id
SHOW GRANTS FOR nightly
SHOW GRANTS FOR auditor
SHOW GRANTS FOR auditing
SELECT @@bulk_max_open_runs, @@replica_rebuild_seconds
SELECT * FROM woven ORDER BY id
SELECT token, id FROM woven WHERE token >= '8' ORDER BY token DESC
SELECT * FROM woven WHERE id IN (0, 1, 17, 18, 20, 21, 43, 879) ORDER BY id
