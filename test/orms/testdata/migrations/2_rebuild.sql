-- +goose NO TRANSACTION
-- +goose Up
PRAGMA foreign_keys = OFF;
BEGIN;
CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, memo TEXT NOT NULL);
INSERT INTO rebuilt SELECT * FROM entries;
DROP TABLE entries;
ALTER TABLE rebuilt RENAME TO entries;
COMMIT;
PRAGMA foreign_keys = ON;

-- +goose Down
