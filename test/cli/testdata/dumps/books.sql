CREATE TABLE parent (id INTEGER PRIMARY KEY AUTOINCREMENT, note);
CREATE TABLE child (parent REFERENCES parent, scan);
CREATE TRIGGER noted AFTER INSERT ON parent BEGIN INSERT INTO child VALUES (new.id, x'00ff'); END;
INSERT INTO parent (note) VALUES ('zwölf;' || char(13, 10) || 'it''s'), ('gone');
DELETE FROM child WHERE parent = 2;
DELETE FROM parent WHERE id = 2;
