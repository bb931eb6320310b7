# `migrate` exited 0 while rescued databases lacked the file

Status: fixed

**How it showed.** Two nodes were lost during a migration, and databases were rescued from a replica that lacked it. They
never got it.

**Cause.** The rescue cleared their notes in the directory, and the job then wrote the notes that it had made before the
loss.

**Fix.** A row counts the writes to its note. A note is written only if that count is as it was before the database was
looked at.

**Test.** `directory.TestANoteFromBeforeARescueIsDropped`.

**Cost.** Of two visits to a database at once, one's note is dropped. The directory's format changed.

**Found by.** The search for bugs in 31ebb87.
