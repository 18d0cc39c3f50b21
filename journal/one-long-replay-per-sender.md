# A sender serves one long replay at a time

2027-01-04. Replaced by [the protocol core](protocol-core.md), which has one ranking of sources.

The runs are those that tried [S2 on late links](one-encoder-for-all-links.md), on 60 real machines.

**Three askers at one sender never catch up.** In both S2 runs the returning members were still catching up when the load ended, and so were left
out of the figure for longer. They took 33,000 edits a second, or 22,000, where they had taken 65,000: a half and a third. We infer
from those rates that they had chosen the same neighbour and split its repair rate; we did not record whom each had asked. A member now serves
one long replay at a time (`316ed61`); in the next run both were back at 65,000, and p99 was 1,263 ms. We saw it only because we asked why a *better* p99 came with longer absences.
