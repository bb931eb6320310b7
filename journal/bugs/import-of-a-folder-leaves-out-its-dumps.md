# The import of a folder left out dumps and holds

Status: fixed

**How it showed.** `import-of-a-folder-leaves-out-its-dumps`: of `acme.db`, `globex.sql` and `initech.db.gz` only the first arrived, with exit 0. `import-forgets-the-hold-of-an-absent-name`: a restored cluster lacked the hold of a name that had had no database.

**Cause.** The import knew four endings, and restored a hold only along with a file.

**Fix.** It judges every other file by its first bytes, and first restores the holds that have no file.

**Test.** `cli.TestAnImportOfAFolderLeavesNothingOut`.

**Cost.** None.

**Found by.** The tester of the operator's tools.
