# Upgrading to 0.2.0

## The pause

Nodes of each release were started by hand from its own settings files: 3 firms, 2 coordinators, 2 gateways and 8 streaming sessions.
After a backup, all but the store's nodes were stopped, and those of 9b08228 started at once. Each figure is the longest gap in any stream, from one run
on 32 cores with a load average of 60 to 80. Every stream equalled the old release's reference.

| From | Store | Pause | While the store's nodes were upgraded in turn |
| --- | --- | --- | --- |
| 5b9b6e0 | SQLite | 7.4 s | |
| 5b9b6e0 | Replicated | 4.0 s | 3.4 s |
| 34a7c3e | Replicated | 10.9 s | 3.0 s |

In the first try no coordinator was up after 40 s, because each was compiling its kernels. Shipping them compiled would need a wheel for each
processor, and Numba's cache is tied to the installed files. So `enbanc compile` does that work, 99 to 168 s here, while the old nodes still serve.

With real firms, the pause lasts until the last has upgraded. Speaking two versions would hide that, at the price of code kept only for old
nodes. The status names the laggards instead. They are refused before they say who they are, so the name is their certificate's.

## What only a fresh installation showed

The lock files hid an open bound. From a wheel, the `masking` extra got `tokenizers` 1.0, and every masked request failed with 500.
The deployment's `pip` line installed nothing for masking at all.

## What is not promised

Today's Python client cannot read the sessions of a 34a7c3e gateway, which lack `cached_tokens`. That release's client streamed through the
whole upgrade, so clients go last.

## Tried again at 687f863

Under live streams, with three firms on a busy machine, the upgrade paused sessions for 4.8 s from 34a7c3e and 7.1 s from 5b9b6e0, and the texts were equal.
`enbanc compile` had skipped Transformers folders. It now runs a tiny network, since a second copy of a firm's might not fit in memory.
