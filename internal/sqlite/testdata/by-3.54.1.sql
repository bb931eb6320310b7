-- by-3.54.1.db is what SQLite 3.54.1 makes of this. Under 3.55.0 every table fails
-- PRAGMA integrity_check, at once or after an UPDATE of b.
PRAGMA page_size = 512;

CREATE TABLE flagged(a, b);
CREATE INDEX flagged_b ON flagged(b) WHERE a;
INSERT INTO flagged(a) VALUES (1), ('Inf');

CREATE TABLE negated(a TEXT, b, g AS (NOT a) STORED);
CREATE INDEX negated_g ON negated(g);
INSERT INTO negated(a) VALUES (1), ('-inf');

CREATE TABLE rounded(a, b);
CREATE INDEX rounded_a ON rounded(round(a));
INSERT INTO rounded(a) VALUES (1), (0.49999999999999994);

CREATE TABLE cut(a, b, g AS (substr(a, 1)) STORED UNIQUE);
INSERT INTO cut(a) VALUES (1), (x'');

CREATE TABLE parsed(a, b);
CREATE INDEX parsed_a ON parsed(lower(json(a)));
INSERT INTO parsed(a) VALUES (1), ('0x10000000000000000');

CREATE TABLE below(a INT, b);
CREATE INDEX below_a ON below(a || '');
INSERT INTO below(a) VALUES (1), ('-9223372036854775809');
