# A fault check of the state that passes between twins

A model that had not written the code ran it on real processes. Every token equalled the reference.
Two weaknesses showed in the filling of an empty server, and one limit of the design.

## What was promised

1. Tokens equal the reference and never change, whatever happens between twins.
2. If a twin is slow, cut off, full or wrong, the text is read instead.
3. A killed or frozen server pauses no stream over 1.5 s, with two servers too.
4. One that returns, joins or leaves is filled or emptied by state.
5. Checked sessions are read by both, and deletion reaches the copies.

## Method

Three firms under `large-models`, with the clients and the checker of `tests/independent`, which also cancel and delete.
A relay stood on every path between twins. Each fault hit every firm at once, for about 6 s.
One server of each firm was patched to send wrong parcels. A pause is the time between two commits on one stream.

The runs had 6 of 32 cores, shared with other tests. The load average was 25 to 140, so the times are upper bounds.

| Run | Code | Servers, coordinators, sessions at once | Tokens | Wrong |
| --- | --- | --- | --- | --- |
| All faults | 34f39db | 2, 2, 200 | 710,083 | 0 |
| Filling | 34f39db | 2, 2, 200 | 379,070 | 0 |
| Filling, no capability, little room | 34f39db and both changes below | 2, 2, 200 | 462,922 | 0 |
| All faults | With resting copies, and the change to patience | 4, 3, 300 | 993,703 | 0 |
| Tiny Llama and Qwen3, two firms | 34f39db | 2, 2, 32 | 46,200 | 0 |

No process crashed, and no session hung. The longest pauses, in seconds, with the load in brackets:

| Fault | Two servers | Four |
| --- | --- | --- |
| None, after the first rush | 0.6 to 1.3 (26 to 112) | 0.8 to 1.5 (90 to 101) |
| Links cut, one way or both | 1.35 (37) | 1.46 (130) |
| Links 300 ms late (two only), at 10 kB/s, or jerky | 1.27 (45) | 1.05 (138) |
| Bits flipped | 0.85 (57) | 0.96 (139) |
| Wrong model, digest or values; with two, also slot or length | 1.26 (125) | 1.06 (122) |
| Killed | 1.41 (81) | 1.13 (94) |
| Frozen, with its twins filled | 1.01 (99) | 1.39 (105), and one stream 1.60 (125) |
| Frozen 6 s after its twin returned | over 6, for 116 streams (26) | |
| Frozen 16 s after, with both changes | 3.3, and 9 streams over 1.5 (83) | |
| Frozen 11 s after a twin without the capability returned | over 6, for 94 streams (78) | |
| SIGTERM | 1.23 (122) | 1.24 (116) |
| Returns or joins | 1.43 (26), 1.78 (106) | 1.57 (98), and 1.67 with no `twins` (131) |
| A coordinator killed | 1.91 (118) | 1.22 (128) |

Promise 5 was seen only in part. In calm runs a few copies in 200 scored beside their homes, and deleted sessions stayed deleted.
Nothing looked into a copy's memory. `tests/promises/test_twin_links.py` keeps the faults of the links.

## Filling is slow

A server that returned lacked 200,000 tokens, and took 21 s to get them. If its twin is lost meanwhile, streams wait for the rest to be read.
The port carries 23,800 tokens a second, but 9,000 came. A trace showed two things.

- A whole window went as one parcel, and the port was idle until that was acknowledged. In four parcels, 12,500 a second came.
- Patience followed the backlog down while the wait grew, so the end of any long filling was read: here 45,000 tokens or more. A session now keeps the most patience that it has had.

With both, the filling takes about as long, but leaves the model free. It is still at half of the port's rate.
A request that is repeated makes the sender start again, which may explain the rest. That was not measured here.

With two servers, one that had 4 MiB for its caches could not take over: 29 of 32 streams paused until the other was back.
I take that for a lack of room: a server with room for three sessions reads and serves all in turns, as `tests/engine/test_twins.py` now shows. That run was not repeated.

### Keeping the port full

`tests/worker/test_filling.py` fills 200,000 tokens on simulated time, with the real exchange and port. The port alone needs 8.4 s.
Each cell has the seconds when the sender is the receiver's watcher, and so gets every beat, and when it is not.

| Passes of sender and receiver, ms | 70, 40 | 120, 120 | 200, 200 |
| --- | --- | --- | --- |
| e3bc456, where a repeated request no longer restarts the sender | 8.6, 9.0 | 8.8, 10.8 | 9.4, 13.6 |
| Only a larger window: 24,576 tokens, from 16,384 at first | 8.6, 8.6 | 8.7, 9.1 | 8.8, 10.4 |
| Only acknowledging at once | 8.6, 8.6 | 8.8, 8.8 | 9.4, 9.4 |
| Up to 24,576, and acknowledging at once from 2,048 (chosen) | 8.6, 8.6 | 8.8, 8.8 | 9.2, 9.2 |

I had guessed that parcels' wait for the coordinator's work mattered. A lag of 250 ms changed nothing.
On real processes, in one small filling, a server that returned took 19,000 tokens in its second second, of the port's 23,800, and was then nearly full. It also read 21,000 meanwhile, and I did not find out why.

If the twin is lost after t seconds, what is left must be read: (200,000 − 23,800 t) × 60 µs. That is 12 s at once, 3.4 s after 6, and under 1.5 s after 7.4, before the passes' other work.

## Wrong values are believed

A stand-in checks the states that it takes, so its tests suggest more than a network can do.
With Transformers, parcels of NaN or of the wrong size were survived. Finite values times -3 were taken.
In both runs the two servers then disagreed within 5 s, both lost their seats, and every session paused.
The 1,366 tokens that the second run had saved were right, but nothing ensures that: a copy may answer alone.
Checked sessions take no state, so they cannot show a fault in its sending. Only computing the values again could. The manual now says so.
