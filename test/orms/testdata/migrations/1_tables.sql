-- +goose Up
CREATE TABLE entries (id INTEGER PRIMARY KEY, memo TEXT);
CREATE TABLE lines (entry INTEGER REFERENCES entries ON DELETE CASCADE, amount INTEGER);
-- +goose StatementBegin
CREATE TRIGGER first_line AFTER INSERT ON entries BEGIN
  INSERT INTO lines VALUES (new.id, 0);
END;
INSERT INTO entries (memo) VALUES ('rent');
-- +goose StatementEnd

-- +goose Down
DROP TABLE lines;
DROP TABLE entries;
