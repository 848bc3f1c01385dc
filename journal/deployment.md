# Following the deployment guide

docs/deployment.md was followed on one machine: three loopback addresses for the operator's machines, three
firms, an installed wheel, Debian's Python, an unprivileged user with no home, HTTPS and a real Prometheus.
systemd did not run. Each unit's command was started by hand, and the files were read by `systemd-analyze verify`,
so their sandbox settings are untried, as are the `apt-get` and `useradd` lines.

| What went wrong | What changed |
| --- | --- |
| Installing the `standins` extra under the lock's constraints could not be resolved | The guide installs the lock with `--no-deps` |
| The store never formed, and logged only an exception's name. Its nodes dialled from an address that was not in their certificates, as they would behind NAT | Peers may dial from any address, and a missing quorum is explained |
| Three store nodes with one port on different addresses collided | They no longer do |
| No command named the drafter's folder | `enbanc standins` prints it |
| Store nodes' certificates would have expired unannounced | `enbanc store status` fails 14 days before |
| Firms that had joined but had no seat yet showed as degraded | They show as unseated |
| Replacing `c.example.org` in the examples also hit `enbanc.example.org` | The example name is `drafting.example.org` |

Then two of the procedures were tried. A rolling restart of all nine nodes, the store's primary included,
ran under six sessions of 4,000 tokens with one seed, one after another, and all six gave the same text. A machine
killed and brought back with an empty disk and new identities was a standby again 8 s after it started. With
a worker stopped, Prometheus raised `FirmSilent` and none of the alerts for its symptoms.
