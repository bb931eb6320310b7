# A state from before `--applied-through` got the adopted migrations again

Status: fixed

**Found by.** The tester of the operator's tools, also as `copy-with-migrate-is-not-left-alone`.

**How it showed.** A restore or fork with `--migrate`, of an import that was left alone or to a time before its adoption, exited 0, and 1234 cents had become 123400.

**Cause.** That state has no record. The file's migration did not look at the directory's note, and an adoption ends that note.

**Fix.** Adopted rows of the record say so. A state without a record gets a table that has it left alone, if its database has such rows or waits for them. So does one of which nothing can say, as after a deletion or of an earlier namesake: the first fix took those for harmless, which the tester of the fixes showed by `undelete-to-before-adoption-repeats-migrations` and `undelete-after-a-refused-import-forgets-its-past`. To copy those rows into it would be wrong for a state that is older than some of them.

**Test.** `backup.TestAStateFromBeforeAnAdoptionIsLeftAlone`.

**Cost.** Such a state needs `--applied-through` again.
