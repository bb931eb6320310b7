# An undo half ran under an unknown mark, or beside one of Prisma's comments

Status: fixed

**Found by.** The fixer of [a wider bug](migrate-runs-an-undo-half-in-another-spelling.md), and the tester of upkeep (`undo-half-runs-beside-a-prisma-comment`).

**How it showed.** A `DELETE` under `-- Rückwärts` ran as part of the migration. So did a half under `-- Rollback`, if the file also had `-- AlterTable` or was named `.up.sql`: a column's amounts became NULL in every database.

**Cause.** A comment was suspect only for its English words, and a file was trusted for looking like one tool's.

**Fix.** [Every comment is a possible mark](../decisions/migrations-by-effect.md#undo-halves), and the statements on its two sides are compared. Only the very comments that a tool generates are spared.

**What it cannot see.** Under an unknown mark, a half that undoes only by way of a trigger, another table, or a rebuild that computes values. Such a file is also a sound one, and says nothing that tells the two apart.

**Test.** `migrate.TestAnUndoHalfIsRefusedUnderAnyComment`, beside `TestOrdinaryStepsMayHaveComments` and `TestAFileThatWasAcceptedUnderALaxerRuleGoesOn`.

**Cost.** Some sound files need the line `-- flotilla:no-undo`, such as one that drops its scratch table after a comment.
