-- What Alembic 1.18 sent for a series of migrations, without its reads of the schema.
CREATE TABLE parcel ( id INTEGER NOT NULL AUTO_INCREMENT, code VARCHAR(20) NOT NULL, kg NUMERIC(8, 2), zone VARCHAR(5), state ENUM('new','gone') DEFAULT 'new', PRIMARY KEY (id) )
CREATE INDEX ix_parcel_zone ON parcel (zone)
INSERT INTO parcel (code, zone, kg) VALUES ('a', '1', 1.25), ('b', '2', NULL)
ALTER TABLE parcel MODIFY kg NUMERIC(10, 3) NULL
ALTER TABLE parcel MODIFY id BIGINT NOT NULL AUTO_INCREMENT
ALTER TABLE parcel MODIFY zone SMALLINT NULL
UPDATE parcel SET kg=0 WHERE kg IS NULL
ALTER TABLE parcel MODIFY kg DECIMAL(10, 3) NOT NULL DEFAULT '0.000' COMMENT 'gross'
ALTER TABLE parcel MODIFY code VARCHAR(12) COLLATE utf8mb4_0900_ai_ci NOT NULL
ALTER TABLE parcel ALTER COLUMN kg SET DEFAULT '0.000'
ALTER TABLE parcel ADD UNIQUE (code)
ALTER TABLE parcel MODIFY state ENUM('lost','new','gone') NULL DEFAULT 'new'
ALTER TABLE parcel ADD CONSTRAINT kg_ok CHECK (kg >= 0)
ALTER TABLE parcel ADD CONSTRAINT zc UNIQUE (zone, code)
ALTER TABLE parcel CHANGE zone area SMALLINT NULL
ALTER TABLE parcel MODIFY id BIGINT NOT NULL
ALTER TABLE parcel DROP PRIMARY KEY
ALTER TABLE parcel ADD CONSTRAINT pk_parcel PRIMARY KEY (code, id)
ALTER TABLE parcel DROP CHECK kg_ok
ALTER TABLE parcel DROP INDEX zc
