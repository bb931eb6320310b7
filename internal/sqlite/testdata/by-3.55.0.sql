-- by-3.55.0.db is what SQLite 3.55.0 makes of this. The tables with a number below all integers
-- fail PRAGMA integrity_check, at once or after an UPDATE of b. Under 3.54.1, so do zero and rounded.
PRAGMA page_size = 512;

CREATE TABLE plain(id INTEGER PRIMARY KEY, a INT, b, email TEXT);
CREATE INDEX plain_email ON plain(a, lower(email)) WHERE a IN (1, 2) AND b IS NULL;
INSERT INTO plain VALUES (1, 1, NULL, 'A');

CREATE TABLE sound(a INT, b);
CREATE INDEX sound_a ON sound(-a);
INSERT INTO sound(a) VALUES (1), (2);

CREATE TABLE updated(a INT, b);
CREATE INDEX updated_a ON updated(a || '');
INSERT INTO updated(a) VALUES (1), ('-9223372036854775809');
UPDATE updated SET b = 0;

CREATE TABLE partial(a INT, b);
CREATE INDEX partial_a ON partial(a) WHERE typeof(a) = 'real';
INSERT INTO partial(a) VALUES (1.5), ('-9223372036854775809');
UPDATE partial SET b = 0;

CREATE TABLE generated(id TEXT PRIMARY KEY, a INT, b, g AS (a || '') UNIQUE) WITHOUT ROWID;
INSERT INTO generated(id, a) VALUES ('x', 1), ('y', '-9223372036854775809');

CREATE TABLE stored(a INT, b, g AS (a || '') STORED);
CREATE INDEX stored_g ON stored(g);
INSERT INTO stored(a) VALUES (1), ('-9223372036854775809');
CREATE TRIGGER stored_log AFTER UPDATE OF a ON stored BEGIN DELETE FROM plain; END;

CREATE TABLE zero(a INT, b);
CREATE INDEX zero_a ON zero(a || '');
INSERT INTO zero(a) VALUES (1), (-0.0);

CREATE TABLE rounded(a, b);
CREATE INDEX rounded_a ON rounded(round(a));
INSERT INTO rounded(a) VALUES (1), (0.49999999999999994);

CREATE VIRTUAL TABLE f USING fts5(a);
INSERT INTO f(f, rank) VALUES ('secure-delete', 1);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)
INSERT INTO f SELECT replace(hex(zeroblob(130)), '00', ' w') FROM n LIMIT 13;
DELETE FROM f WHERE rowid = 13;
