# Salvage took the first file of a failed creation for a database

Status: fixed

**How it showed.** A node died during an import, which was repeated through another. `salvage --choose` then gave no file for some live databases. If
they had been deleted, it brought them back as sound, and exited 0.

**Cause.** A node that has only an unpublished copy of a name presents it as committed, since its client may have been told so. The report forgot
that this was a guess, and the retry had overwritten the directory's only trace of that group.

**Fix.** The report keeps it. A choice leaves such a copy out if the directory or a published copy gives the name to another group, and puts it in
`unverified/` if nothing says that it was created.

**Test.** `salvage.TestTheFirstFileOfAFailedCreationIsNoDatabase`.

**Cost.** A field in the report. A choice is incomplete, and exits 3, if there is such a file and no database of its name.

**Found by.** A tester of the operator's tools.
