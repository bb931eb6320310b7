# A fork that was held up made a database under a name that had been deleted meanwhile

Status: fixed

**Found by.** The tester of cells, from the code.

**How it showed.** A fork waits for the store. Its repeat succeeds, and the copy is deleted. The first then makes it again.

**Cause.** The deadline covers only the start of a request, and the id is that of the source.

**Fix.** A fork or undelete notes the id of the free name when it begins, and creates the database only under that.

**Test.** `TestAForkThatIsHeldUpRevivesNoNameThatWasDeletedMeanwhile` in `test/backup`.

**Cost.** One more call to the directory.
