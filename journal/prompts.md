# Why users do not share a prefix cache

## The problem

Reading prompts is a third of the firms' tokens on `peak` and nearly half in `all-hands`. A simulation with free prompts was 13% faster on `peak` ([slowest.md](slowest.md)). Lawyers start from the same precedents, and inference
servers commonly share the cached start of a prompt between requests. So we measured what that would give.

## The trial

6f422f8 lets a new session count as read whatever start it has in common with a live one on the same server. It only stops charging the injected time, as a paged cache would; the stand-in still reads the text.
Each row is one full-length run on separate machines, except that the first is the middle of three. Speeds are tokens/s.

| Workload | Commit | Read for each token written | Slowest 1% | Median | First token p99 |
| --- | --- | --- | --- | --- | --- |
| `peak` | 4ec3504 | 1.2 | 22.0 | 24.6 | 1.27 s |
| | 6f422f8 | 0.49 | 23.8 | 26.6 | 1.25 s |
| `all-hands` | 4ec3504 | 1.32 | 6.7 | 7.9 | 22 s |
| | 6f422f8 | 0.20 | 9.7 | 10.9 | 3.6 s |

It is the only design that we tried which reaches the goal of 8 in `all-hands`.

## Why we left it out

- **It tells one lawyer what another is drafting.** A prompt that is cached answers sooner. Anybody with a key could test whether a rival firm has a given text in hand, and extend the guess piece by piece.
  Scheduling noise makes that slow, and does not prevent it. We did not try the attack.
- **Sharing only within one user or firm needs the servers to know whose session it is.** They get an opaque handle and nothing else, on purpose.
- **Our workload flatters it.** Each prompt is a run of held-out text from one of 1,000 starting points, so prompts with the same start agree for their whole common length. Real ones part at the first name or date.
- **No back end of ours could do it yet.** A model has one cache for each handle, so the saving would have been in the injected time alone.

The safe form would be a list of public precedents that the consortium publishes, and that every server keeps read. Then a quick answer reveals nothing. [prefix-cache.md](prefix-cache.md) built that, and a private cache for each lawyer.
