# Five times the load

Speeds are tokens/s, as slowest 1% / median.

## The question for separate machines

Are 2,000 sessions on 24 firms of 20 servers as quick as 400 on four, and 400 on 96 firms of four nearly so? How long do streams pause there when a machine loses power?
480 workers take about 80 cores and 100 GB, so one machine of 32 cores cannot say.
