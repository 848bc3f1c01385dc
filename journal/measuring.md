# Injecting conditions and measuring

## The problem

Every speed figure rests on the emulated links and on the load generator. If either is generous, or is itself the
bottleneck, the figures mean nothing. Both must also run without root, on a laptop and in CI.

## Links

`tc netem` needs root and Linux, and a delay inside the coordinator would let the scheduler see what is coming.
So the emulator is a TCP relay in its own process. It was the only design built.

- It computes each segment's arrival time from the cap and the delay and never sleeps for a rate. A late timer
  then delays bytes without lowering the rate, and idle time earns no burst.
- The ingress cap is a second queue that segments enter in the order they arrive, which is why all firms share
  one process. That process carried 998.6 Mbit/s from 96 firms under a cap of 1,000.
- The event loop's timers have a 1 ms tick. Segments go at the nearest tick: a 25 ms round trip measured 24.7 ms at
  least and 25.7 ms at the median.
- A cut holds bytes and does not drop them, since TCP would resend them.

## Nodes never outlive `up`

`PR_SET_PDEATHSIG` exists only on Linux and misses grandchildren. In its place a shell leads the nodes' process
group and reads a pipe that only the supervisor holds. It also inherits the directory's lock, so a new `up` cannot
start until the old nodes have been killed.

A node that restarts needs its old port, and a port that was only found free can be taken meanwhile by any
outgoing connection. The supervisor keeps each one bound but not listening, which on Linux still lets the node listen.

## What counts as a session's speed

Counting only sessions that finish inside the window would drop the slow ones. So every session alive in the window
counts, and the load stays on afterwards. At 2 tokens/s a 2,700-token session would take 22 minutes, so sessions
are cut off at an age of 40 s and count with their speed so far, their last silence included.

Short windows mislead. With a 20 s window and a 1 s limit, K = 64 showed a slowest 1% of 2.8 beside a median of 5.5,
because sessions a second old were judged on their wait for the first token.

## On separate machines

One machine ran the emulator, the load and every node, so we could not tell its limits from the design's. We repeated the cases
on about 30 virtual machines, with the delays and caps in the network. The method is in `docs/performance.md`.

**Check the network first.** Our first cap was set between the two groups of machines, 100 Mbit/s from each. Uploads measured 99.9, but
three firms downloading from one coordinator got 36, 62 and 9: it also capped each coordinator's total. We moved it to the firms' machines.
The tunnels add about 2 ms to a round trip, so each delay is set 2 ms short.

Every full-length run, as the slowest 1% and the median, with the number of coordinators in brackets:

| Case | `0164256` | `04584fd` | `bf9480f` | `bf55720` |
| --- | --- | --- | --- | --- |
| `peak` | 15.4, 17.5 (4); over 30 minutes 16.1, 20.8 | 20.6, 24.3 (8); 19.0, 22.5 (3) | 20.5, 24.3 (6); 19.3, 22.7 (3) | 19.8, 23.6 (6); 20.1, 23.8 (6) |
| Two servers | | 25.6, 28.6 (8) | 24.8, 27.4 (6) | 26.6, 31.0 (6) |
| Two servers, first token p99 | | 0.96 s | 0.85 s | 1.05 s |
| `all-hands` (8) | | 5.1, 7.1 | 6.3, 7.8 | 6.3, 7.9 |
| `old-accelerator` (8) | | 6.4, 9.5 | 7.5, 9.9 | |
| `96-firms` (8) | | 18.8, 21.3 | | |
| One of three killed | | void | 19.0, 22.4 | |

The `0164256` runs had 21 machines for the firms. The void run was our script's fault: it killed a process on every machine, and
showed a 49 s pause that we at first took for the product's.

- **One machine was the limit for 96 firms.** Their workers used 33 cores here, more than that machine has.
- **A 90 s window can show just one of two states.** The first run's median was 17.5 throughout, and we would have blamed the network.
  The 30-minute run then sat at either 18.1 or 22.4 for minutes on end ([rounds](rounds.md)). It has not been repeated with the present scheduler.
- **Under overload the slowest 1% measures the start.** In `all-hands` at `04584fd` they were short sessions submitted in the first 10 s,
  behind 3,000 prompts. Sessions submitted after the warm-up had 6.4 where all had 5.1, and in `old-accelerator` 8.5 against 6.4.
- **Summed resident memory misleads for PostgreSQL.** The primary's processes summed to 2.1 GB at the start and 8.6 GB after 30 minutes,
  because each counts the shared buffers that it has touched. Counting each page once, it went from 375 to 643 MB.
- **The coordinators' 5% after minute 5 looks like high-water marks.** It came in steps of up to 8 MB, once on all four within seconds, and one
  coordinator grew by under 1 MB in its last 19 minutes. They keep freed memory on purpose, and we found nothing that is kept for an ended
  session. We did not profile the heap.
- **`long-outputs` confounds length with time**, since all its sessions start within 10 s. We guessed that the step near token 3,300 was the
  next sessions' prompts being read, but it began before any session had ended. Staggered starts [settled it](scaling.md#long-outputs-slowed-at-their-end).

## The emulator's accuracy

These are from its one process. It has since been [spread over several](answer-path.md#the-link-emulator).
`pytest -s tests/lab/test_links.py` measures it with bulk transfers:

| Set | Measured |
| --- | --- |
| One firm at 20 Mbit/s over three connections, each way | 20.0 Mbit/s |
| One firm at 100 Mbit/s and 40 ms | 100.0 Mbit/s |
| 1 Gbit/s of ingress, 24 and 96 firms sending | 999.7 and 998.6 Mbit/s |
| A round trip of 25 ms | least 24.7, median 25.7 ms |

## The workloads and figures in full

A lane submits its next request when the last one ends. Lanes join evenly over the first 10 s.

| Name | Lanes | Prompt tokens | Output tokens |
| --- | --- | --- | --- |
| `peak` | 400 | log-normal, median 300, sigma 1, at most 4,000 | log-normal, median 300, sigma 0.8, 100 to 2,700 |
| `single` | 1 | as `peak` | as `peak` |
| `all-hands` | 3,000 | as `peak` | as `peak` |
| `bursts` | 400, which all submit together every 30 s if they are free | as `peak` | as `peak` |
| `short-clauses` | 400 | as `peak` | median 40, sigma 0.5, 20 to 100 |
| `long-precedents` | 400 | median 3,000, sigma 0.6, 1,000 to 12,000 | as `peak` |
| `long-outputs` | 400 | as `peak` | 4,096 |
| `low-temperature` | 400, at temperature 0.2 | as `peak` | as `peak` |

Otherwise each request has temperature 0.8. All have `ignore_eos`. A request's user is one of 3,000 and its prompt starts at one of 1,000
paragraphs of documents that no model was trained on, both drawn by Zipf's law with exponent 1. `--seed` fixes the requests.

### `workday`

`workday` has 400 lanes and is always blind. A lane plays one visit after another, and a visit is one lawyer's drafts from one prompt.

| Part | Drawn as |
| --- | --- |
| The prompt's start | One of 200 templates, by Zipf's law. Their lengths are log-normal, median 300 tokens, sigma 0.7. |
| Then | A line of names and a date that no other visit has. |
| Then | The lawyer's own precedent: median 400, sigma 1.2, at most 8,000. |
| Each draft | Median 200, sigma 0.9, 40 to 2,700. |
| After each draft | Half of the visits end. A quarter try another seed. A quarter keep the draft up to a random token, add five words and continue. |
| Sampling | Temperature 0.4, 0.7 or 1 for the visit. A fifth of the visits have `top_p` 0.9. |

### `contracts`

`contracts` has 150 lanes that join over 120 s, which is its warm-up. It is always blind, its limit is 60 s, and it is meant for `--conditions long-context`.
A lane plays one visit straight after another. Each visit has a lawyer and a contract of its own.

| Part | Drawn as |
| --- | --- |
| The contract | A first line that no other has, then held-out text from a random paragraph. Median 8,000 tokens, sigma 1, 1,000 to 100,000. |
| Her requests | 3 to 6, each 5 to 20 s after the last one's end: the contract, then 30 tokens that differ. |
| Edits | Before one in ten of the later ones she changes five words in a row, at a random place. |
| Output and sampling | As in `workday`. |

It adds these figures, as does `enbanc simulate contracts`.

| Figure | Method |
| --- | --- |
| First token | Apart for text that she has sent before, and for new or edited text. |
| Over its own reading | That wait less 1 s, over what `position_us` and `pair_ns` charge the slowest firm for the tokens from the first that she has not sent. On a running cluster, give its `--conditions`. |
| Tokens read by a firm | The firms' mean in the window, against those same tokens. A request whose wait for a first token crosses an end of the window counts in proportion. |

### `rush`

`workday` visits arrive at random, whether or not earlier ones have ended: 8 a second, and 24 from second 40 to second 55.
`--lanes 200` halves both rates, and `--lanes 800` doubles them. The figure to watch is the first token's p99.

### `overload` and `burst`

`workday` visits arrive at random, at multiples of the cluster's capacity. `--capacity` gives that in visits a second; without it a first minute measures it.
`overload` has steps of 45 s at 0.5, 1, 1.5, 3 and 10 times, and measures the last 30 s of each. What a step leaves waiting stays. `--plot FILE` draws work and speed against load.
`burst` has 40 s at twice the capacity, between calm spells at half. First tokens count as recovered once no later 5 s has a 90th percentile over twice the calm one.
`enbanc simulate` has no admission, and plays neither.

### Batches

`--batch 10000` has one more user run that many requests through the batch API, from the moment that the lanes start. They are drawn like `peak`'s, with another seed.
`bench batch` runs that batch alone. Its tokens/s are what all its sessions gained over the window, by their user's history. They count in the costs for each token, and in no other speed.
What is left is cancelled after the run, and `--compare` of the result file's lines are compared with the reference.

### Blind play

A real request's `max_tokens` is a limit, not a forecast. With `--blind`, every request of any workload has `max_tokens` 3,200. The client
stops its clock when it has the drawn number of tokens, cancels, and submits the lane's next request. Tokens beyond that number count
for nothing, but are still compared with the reference.

### Published templates

Nothing is published unless `--publish` is given. It publishes the workload's commonest templates, up to half of `cache_tokens`,
waits for the servers to read them, and withdraws them after the run. In `workday` those are its 200 templates. In the other built-in workloads
a template is as long as the longest prompt, so prompts agree further than real ones do, and their headline figures are without `--publish`.
In a file, a template is the common start of different users' prompts that agree for 200 characters.

### Files

A workload file has one JSON object a line: a session body, and optionally `at_s` (the earliest start), `user`
and `lane`. A request with no lane starts at its time whatever else is running. A file is played to its end.

### What is measured

A session's speed is its output tokens over the time from submitting it to receiving its last token. The headline
is the 1st percentile of that speed, rounded down to a real session.

After 20 s of warm-up, every session alive at any time in a 90 s window counts. The load then stays on until each
of those has ended or is 40 s old; one that has not ended counts with its speed so far. A refused or failed session counts as 0.

| Figure | Method |
| --- | --- |
| Total tokens/s | Tokens that clients received in the window. The per-token figures below divide by the same count. |
| First token | From submitting to the first commit. A refusal counts as an endless wait. |
| Longest pause | Each session's longest wait between two commits. The five longest are shown with the seconds at which they began, beside that of `--kill`. |
| Bytes per token | Counted by the link emulator, from firms to coordinators. |
| Tokens scored per firm | Counted by the workers, wasted drafts included and prompts left out. |
| Tokens read per firm | Counted by the workers: prompts, and whatever else they read without scoring it. |
| States handed over per firm | Counted by the workers: tokens whose states one got from a twin. Shown only if there are any, like the next. |
| Twins reported as frozen | A report is false if the twin is heard within 0.1 s. |
| Prompt tokens reused | The `cached_tokens` of the sessions that began in the window, over their prompts' tokens. |
| Draft acceptance | Drafted tokens that became the text, over all drafted tokens. |
| Repeated 8-grams | The share of an output's 8-grams that came earlier in it. Looping text would flatter every other figure. |
| Sessions moved | Those that changed coordinator in the window, by reason. With no fault it should be 0. |
| CPU cores | CPU seconds a second, by role. A drafter in its own process is a role. A load generator near 1 would itself be the limit. |
