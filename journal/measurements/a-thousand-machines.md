# A thousand machines

**The question.** Do 1,000 real nodes with 1,000 databases each form and fill within ten minutes, idle under 2% of a core, hold 80% of the rate per node of five,
write again within 3 s of ten kills, and pass a complete audit? The simulation models neither Raft's frames nor CPU, and one machine of 32 cores and 125 GB
can give a thousand nodes neither a core nor 250 MB each. So only a thousand machines can say. Fifteen rehearse the steps first, and give the reference as three fives.
