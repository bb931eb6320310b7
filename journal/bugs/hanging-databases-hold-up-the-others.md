# Databases that hung held up the others for minutes

Status: fixed

**Found by.** The testers of the feed, of reports and of cells. Their other cases were `hanging-webhooks-hold-up-other-databases` and `dead-cell-stalls-the-mirror`.

**How it showed.** With 150 posts hanging, another firm's commit took 100 s. A dead cell and one restart stopped the mirror.

**Cause.** Each hanging step kept one of 32 workers. A complete list made all of a dead cell's names due.

**Fix.** A step that has taken 150 ms lets the next start. Retries and copies have lanes of their own. A list that may lack some casts no doubt on a name, and is repeated once all answer.

**Test.** `consumers.TestWebhooksThatHangHoldUpNoOther`, `TestADeadCellIsLagAndHoldsUpNoOther`.

**Cost.** A slow webhook can get 2,560 posts at once.
