-- What Django 6.0 sent for a series of generated migrations, forwards and then backwards, without its reads and its own table.
CREATE TABLE `app_parcel` (`id` integer AUTO_INCREMENT NOT NULL PRIMARY KEY, `code` varchar(20) NOT NULL, `kg` numeric(8, 2) NULL, `zone` varchar(5) NOT NULL, `seen` datetime(6) NULL, `note` longtext NOT NULL)
CREATE TABLE `app_rate` (`lane` varchar(8) NOT NULL PRIMARY KEY, `price` integer NOT NULL)
CREATE INDEX `app_parcel_zone_0927d98a` ON `app_parcel` (`zone`)
INSERT INTO `app_parcel` (`code`, `kg`, `zone`, `seen`, `note`) VALUES ('c0', 1.25, '0', NULL, '{}'), ('c1', NULL, '1', NULL, '{}'), ('c2', 1.25, '2', NULL, '{}'), ('c3', NULL, '3', NULL, '{}'), ('c4', 1.25, '4', NULL, '{}')
INSERT INTO `app_rate` (`lane`, `price`) VALUES ('a', 1)
INSERT INTO `app_rate` (`lane`, `price`) VALUES ('b', 2)
ALTER TABLE `app_parcel` MODIFY `kg` numeric(10, 3) NULL
ALTER TABLE `app_parcel` MODIFY `id` bigint AUTO_INCREMENT NOT NULL
ALTER TABLE `app_parcel` MODIFY `code` varchar(12) NOT NULL
ALTER TABLE `app_parcel` ADD CONSTRAINT `app_parcel_code_7d38662c_uniq` UNIQUE (`code`)
ALTER TABLE `app_parcel` MODIFY `zone` smallint UNSIGNED NOT NULL
ALTER TABLE `app_parcel` ADD CONSTRAINT `app_parcel_zone_0927d98a_check` CHECK (`zone` >= 0)
ALTER TABLE `app_parcel` DROP CHECK `app_parcel_zone_0927d98a_check`
ALTER TABLE `app_parcel` MODIFY `zone` integer NOT NULL
UPDATE `app_parcel` SET `kg` = (`app_parcel`.`zone` * 2) WHERE (`app_parcel`.`kg` IS NULL AND `app_parcel`.`zone` = 1)
ALTER TABLE `app_parcel` ALTER COLUMN `kg` SET DEFAULT 0
UPDATE `app_parcel` SET `kg` = 0 WHERE `kg` IS NULL
ALTER TABLE `app_parcel` MODIFY `kg` numeric(10, 3) NOT NULL
ALTER TABLE `app_parcel` ALTER COLUMN `kg` DROP DEFAULT
ALTER TABLE `app_parcel` MODIFY `code` varchar(12) NOT NULL COLLATE `utf8mb4_0900_ai_ci`
ALTER TABLE `app_parcel` MODIFY `seen` date NULL COMMENT 'day'
ALTER TABLE `app_parcel` MODIFY `note` json NOT NULL
ALTER TABLE `app_parcel` ADD CONSTRAINT `kg_ok` CHECK (`kg` >= 0)
ALTER TABLE `app_parcel` ADD CONSTRAINT `zc` UNIQUE (`zone`, `code`)
ALTER TABLE `app_parcel` MODIFY `kg` double precision NOT NULL
ALTER TABLE `app_parcel` ADD COLUMN `b` bool DEFAULT 0 NOT NULL
ALTER TABLE `app_parcel` ALTER COLUMN `b` DROP DEFAULT
ALTER TABLE `app_parcel` ADD COLUMN `d` integer DEFAULT 4 NOT NULL
ALTER TABLE `app_parcel` ADD COLUMN `n` integer UNSIGNED DEFAULT 3 NOT NULL CHECK (`n` >= 0)
ALTER TABLE `app_parcel` ALTER COLUMN `n` DROP DEFAULT
ALTER TABLE `app_parcel` ADD COLUMN `t` longtext DEFAULT ('x') NOT NULL
ALTER TABLE `app_parcel` ADD COLUMN `u` char(32) NULL
ALTER TABLE `app_parcel` MODIFY `n` bigint UNSIGNED NOT NULL
ALTER TABLE `app_parcel` DROP CHECK `app_parcel_chk_1`
ALTER TABLE `app_parcel` RENAME COLUMN `n` TO `m`
ALTER TABLE `app_parcel` ADD CONSTRAINT `app_parcel_m_f05bfbed_check` CHECK (`m` >= 0)
ALTER TABLE `app_parcel` DROP CHECK `kg_ok`
ALTER TABLE `app_parcel` DROP INDEX `zc`
ALTER TABLE `app_parcel` DROP COLUMN `m`
ALTER TABLE `app_rate` MODIFY `lane` varchar(4) NOT NULL
ALTER TABLE `app_rate` DROP PRIMARY KEY
ALTER TABLE `app_rate` ADD CONSTRAINT `app_rate_price_c143e113_pk` PRIMARY KEY (`price`)
ALTER TABLE `app_parcel` DROP COLUMN `id`
ALTER TABLE `app_parcel` DROP INDEX `app_parcel_code_7d38662c_uniq`
ALTER TABLE `app_parcel` MODIFY `code` varchar(12) NOT NULL
ALTER TABLE `app_parcel` ADD CONSTRAINT `app_parcel_code_7d38662c_pk` PRIMARY KEY (`code`)
ALTER TABLE `app_parcel` MODIFY `code` varchar(12) NOT NULL COLLATE `utf8mb4_0900_ai_ci`
ALTER TABLE `app_parcel` DROP PRIMARY KEY
ALTER TABLE `app_parcel` ADD CONSTRAINT `app_parcel_code_7d38662c_uniq` UNIQUE (`code`)
ALTER TABLE `app_parcel` ADD COLUMN `id` bigint AUTO_INCREMENT NOT NULL PRIMARY KEY
ALTER TABLE `app_rate` DROP PRIMARY KEY
ALTER TABLE `app_rate` ADD CONSTRAINT `app_rate_lane_6d75e802_pk` PRIMARY KEY (`lane`)
ALTER TABLE `app_rate` MODIFY `lane` varchar(8) NOT NULL
ALTER TABLE `app_parcel` ADD COLUMN `m` bigint UNSIGNED DEFAULT 3 NOT NULL CHECK (`m` >= 0)
ALTER TABLE `app_parcel` ALTER COLUMN `m` DROP DEFAULT
ALTER TABLE `app_parcel` ADD CONSTRAINT `zc` UNIQUE (`zone`, `code`)
ALTER TABLE `app_parcel` ADD CONSTRAINT `kg_ok` CHECK (`kg` >= 0.0e0)
ALTER TABLE `app_parcel` DROP CHECK `app_parcel_chk_1`
ALTER TABLE `app_parcel` RENAME COLUMN `m` TO `n`
ALTER TABLE `app_parcel` ADD CONSTRAINT `app_parcel_n_4ed3935e_check` CHECK (`n` >= 0)
ALTER TABLE `app_parcel` MODIFY `n` integer UNSIGNED NOT NULL
ALTER TABLE `app_parcel` DROP COLUMN `u`
ALTER TABLE `app_parcel` DROP COLUMN `t`
ALTER TABLE `app_parcel` DROP COLUMN `n`
ALTER TABLE `app_parcel` DROP COLUMN `d`
ALTER TABLE `app_parcel` DROP COLUMN `b`
ALTER TABLE `app_parcel` MODIFY `kg` numeric(10, 3) NOT NULL
ALTER TABLE `app_parcel` DROP INDEX `zc`
ALTER TABLE `app_parcel` DROP CHECK `kg_ok`
ALTER TABLE `app_parcel` MODIFY `note` longtext NOT NULL
ALTER TABLE `app_parcel` MODIFY `seen` datetime(6) NULL
ALTER TABLE `app_parcel` MODIFY `code` varchar(12) NOT NULL
ALTER TABLE `app_parcel` MODIFY `kg` numeric(10, 3) NULL
ALTER TABLE `app_parcel` MODIFY `zone` smallint UNSIGNED NOT NULL
ALTER TABLE `app_parcel` ADD CONSTRAINT `app_parcel_zone_0927d98a_check` CHECK (`zone` >= 0)
ALTER TABLE `app_parcel` DROP CHECK `app_parcel_zone_0927d98a_check`
ALTER TABLE `app_parcel` MODIFY `zone` varchar(5) NOT NULL
ALTER TABLE `app_parcel` DROP INDEX `app_parcel_code_7d38662c_uniq`
ALTER TABLE `app_parcel` MODIFY `code` varchar(20) NOT NULL
ALTER TABLE `app_parcel` MODIFY `id` integer AUTO_INCREMENT NOT NULL
ALTER TABLE `app_parcel` MODIFY `kg` numeric(8, 2) NULL
