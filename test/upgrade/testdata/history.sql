-- What the release is made to store. Each line is one statement. The cluster restarts at RESTART,
-- so that some writes are in the store's files and others only in the Raft logs.
CREATE TABLE parcels (id BIGINT PRIMARY KEY, tracking VARCHAR(32) NOT NULL, hub VARCHAR(8), kg DECIMAL(8,3), seen DATETIME(6), note TEXT, UNIQUE KEY by_tracking (tracking), KEY by_hub (hub, seen))
CREATE TABLE unlinked LIKE parcels
CREATE TABLE staged LIKE parcels
CREATE TABLE claimed LIKE parcels
CREATE TABLE emptied LIKE parcels
CREATE TABLE dropped LIKE parcels
CREATE TABLE indexing (id BIGINT PRIMARY KEY, tracking VARCHAR(32), hub VARCHAR(8), kg DECIMAL(8,3), seen DATETIME(6), note TEXT)
CREATE TABLE keyless (id BIGINT, tracking VARCHAR(32), hub VARCHAR(8), kg DECIMAL(8,3), seen DATETIME(6), note TEXT)
CREATE TABLE collated (id BIGINT, tracking VARCHAR(32) COLLATE utf8mb4_0900_ai_ci, hub VARCHAR(8), kg DOUBLE, seen DATETIME(6), note TEXT, PRIMARY KEY (tracking, id), UNIQUE KEY by_id (id, hub))
CREATE TABLE types (id INT AUTO_INCREMENT PRIMARY KEY, u BIGINT UNSIGNED, d DECIMAL(65,20), f FLOAT, b VARBINARY(8), day DATE, clock TIME(3), stamp TIMESTAMP(6) NULL, y YEAR, e ENUM('low','high') DEFAULT 'low', j JSON, CONSTRAINT recent CHECK (y > 1950))
CREATE TABLE balances (id INT PRIMARY KEY, amount INT NOT NULL)

IMPORT INTO parcels FROM 's3://nights/1.csv' WITH label = 'night-1'
INSERT INTO parcels VALUES (-1, 'by hand', 'OSL', 1.5, '2027-01-05 03:00:00', 'Ærø'), (-2, 'deleted', NULL, NULL, NULL, NULL)
UPDATE parcels SET hub = 'MOVED', tracking = CONCAT('re-', tracking) WHERE id % 11 = 0
DELETE FROM parcels WHERE id % 7 = 0 OR id = -2
IMPORT INTO keyless FROM 's3://nights/1.csv'
IMPORT INTO collated FROM 's3://nights/1.csv'
IMPORT INTO indexing FROM 's3://nights/1.csv'
IMPORT INTO unlinked FROM 's3://nights/1.csv'
IMPORT INTO staged FROM 's3://nights/1.csv'
IMPORT INTO emptied FROM 's3://nights/1.csv' WITH label = 'night-1'
IMPORT INTO dropped FROM 's3://nights/1.csv'
IMPORT INTO types FROM 's3://nights/types.csv' WITH max_bad_rows = 1
-- The sleep lets the runs of these loads be unpacked, and the rows deleted above be collected from theirs.
CREATE TABLE woven (id INT PRIMARY KEY, token CHAR(16) NOT NULL UNIQUE)
IMPORT INTO woven FROM 's3://nights/strand-0.csv'
IMPORT INTO woven FROM 's3://nights/strand-1.csv'
IMPORT INTO woven FROM 's3://nights/strand-2.csv'
IMPORT INTO woven FROM 's3://nights/strand-3.csv'
IMPORT INTO woven FROM 's3://nights/strand-4.csv'
IMPORT INTO woven FROM 's3://nights/strand-5.csv'
IMPORT INTO woven FROM 's3://nights/strand-6.csv'
IMPORT INTO woven FROM 's3://nights/strand-7.csv'
IMPORT INTO woven FROM 's3://nights/strand-8.csv'
IMPORT INTO woven FROM 's3://nights/strand-9.csv'
IMPORT INTO woven FROM 's3://nights/strand-10.csv'
IMPORT INTO woven FROM 's3://nights/strand-11.csv'
IMPORT INTO woven FROM 's3://nights/strand-12.csv'
IMPORT INTO woven FROM 's3://nights/strand-13.csv'
IMPORT INTO woven FROM 's3://nights/strand-14.csv'
IMPORT INTO woven FROM 's3://nights/strand-15.csv'
IMPORT INTO woven FROM 's3://nights/strand-16.csv'
IMPORT INTO woven FROM 's3://nights/strand-17.csv'
IMPORT INTO woven FROM 's3://nights/strand-18.csv'
IMPORT INTO woven FROM 's3://nights/strand-19.csv'
SET GLOBAL version_retention_seconds = 5
SELECT SLEEP(50)
SET GLOBAL version_retention_seconds = DEFAULT
CREATE USER nightly IDENTIFIED BY 'nightly password'
GRANT SELECT, INSERT, LOCK TABLES ON test.* TO nightly
CREATE ROLE auditing
GRANT SELECT ON test.types TO auditing
CREATE USER auditor IDENTIFIED BY 'auditor password'
GRANT auditing TO auditor
SET GLOBAL bulk_max_open_runs = 17
SET GLOBAL replica_rebuild_seconds = 900
RESTART

ALTER TABLE parcels ADD COLUMN priority INT NOT NULL DEFAULT 3, MODIFY hub VARCHAR(16)
IMPORT INTO parcels FROM 's3://nights/2.csv' WITH label = 'night-2'
CREATE INDEX by_kg ON parcels (kg)
UPDATE parcels SET priority = 1, kg = kg + 1 WHERE id % 13 = 0
DELETE FROM parcels WHERE id % 17 = 0
INSERT INTO parcels (id, tracking) VALUES (7, 'TR-7'), (-3, 'only in the log')
ALTER TABLE collated DROP COLUMN seen
ALTER TABLE collated RENAME COLUMN note TO remark
DELETE FROM keyless WHERE id % 5 = 0
INSERT INTO keyless (id) VALUES (1), (1)
INSERT INTO types (u, d, f, b, y, j) VALUES (1, -0.5, -1e30, 0x00010203, 2155, '"text"')
INSERT INTO balances VALUES (1, 10), (2, 10), (3, 10), (4, 10), (5, 10), (6, 10), (7, 10), (8, 10), (9, 10), (10, 10), (11, 10), (12, 10)
IMPORT INTO woven FROM 's3://nights/strand-20.csv'
IMPORT INTO woven FROM 's3://nights/strand-21.csv'
DELETE FROM woven WHERE id % 9 = 0
TRUNCATE TABLE emptied
DROP TABLE dropped
