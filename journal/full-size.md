# 3,000 sessions on real machines

## The question for separate machines

Do 3,000 sessions on 24 firms of 30 servers, in cells, keep 90% of the speed that 400 get on four servers a firm, on the same machines? How long do streams pause when a machine loses power?

One machine cannot say. The load needs about 190 busy cores, and even 720 idle hollow servers failed to settle three times on 32 cores that were shared with other work. That may be the table of cells or only the machine.
