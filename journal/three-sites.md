# Three sites

## The question

The manual has a layout for three sites that nobody had measured. With 30 ms between sites:

1. Does `peak` under `small-drafter` keep nine tenths of one site's slowest 1%?
2. When any site loses power at that peak, is nothing confirmed lost, and do streams go on within 8 s through the shipped client?

One machine cannot answer either. The replicated store on the same 32 cores as 24 firms costs a sixth of the speed by itself, which is more than the difference in question,
and its processes share one kernel and one page cache. So the faults are rehearsed on one machine with three firms, and only the figures come from separate ones.
