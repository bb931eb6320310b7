# Bugs

Every bug that could lose data, give a wrong answer or hang, found after its code first landed.

| Bug | How it was found | Regression test |
|---|---|---|
