# `flotilla migrate` ran files that their tool would not, and left out others

Status: fixed

**How it showed.** `migrate-runs-a-file-that-drizzle-does-not-list`: a file that a merge had left beside the journal dropped a column in every database. `flyway-folder-is-misread`: a version in a subfolder, and a script, were left out,
and a file with `shouldExecute=false` ran. A folder whose files had all been renumbered ran again.

**Cause.** Reading a folder passed over whatever it did not know, and used the journal only for the order.

**Fix.** Each entry is a migration or is known not to be one, and otherwise the folder is refused. The journal must list just the files, but for those that the cluster has or has withdrawn.

**Test.** `migrate.TestDirectoriesOfOtherTools` and `TestARenamedFileDoesNotRunAgain`.

**Cost.** A folder with stray SQL below it, or with names of two styles, has to be tidied.

**Found by.** The tester of the operator's tools.
