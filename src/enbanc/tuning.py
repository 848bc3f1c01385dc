"""Every constant of the scheduler. None can change a token, and none describes hardware or a workload.

`enbanc simulate --set NAME=VALUE` tries other values. journal/planner.md has what each one gains.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    # When a coordinator sends: policy/clock.py
    in_flight: float = 2
    """Batches that may await their answers at once. With 2, one is scored while the other travels."""
    patience: float = 0.018
    """Once half of the firms have answered a batch, the rest get this share of the time that took, for each
    token that a session gains in a round. A guess made without them risks the next round's tokens."""
    most_patience: float = 0.22
    """The most that this share can be."""
    spacing: float = 0.36
    """The least time between two batches, as a share of a batch's latency. Closer ones share a pass."""
    timeout_s: float = 0.7
    """The longest that a batch waits for half of the firms, or twice the usual latency if that is more."""

    # How a busy coordinator saves its processor: engine/core.py, journal/cheaper-coordinator.md
    busy_from: float = 16
    poll: float = 0.05
    longest_poll_s: float = 0.005
    """With so many sessions it reads its sockets only once in this share of a batch's latency, or in this
    time if that is less. Answers are then handled together, with warm caches."""
    polls_a_proof: float = 6
    """Between batches it decides tokens only once in so many polls. Commits are fewer too."""

    # What a node costs: policy/price.py
    price: float = 0.84
    """The price of a node, as a multiple of what would give the most tokens a second."""
    slow_round_s: float = 0.41
    """A latency that doubles the price. A session takes a few rounds to start and end, however short."""
    keep: float = 0.15
    """A node is withdrawn when its chance falls below this share of its session's bar."""

    # When lists are coarse, and fine ones asked for early: policy/close_calls.py, journal/protocol-5.md
    coarse_from: float = 16
    """Sessions at a coordinator. With fewer, no round trip is spent on saving bytes."""
    close_missing: float = 0.55
    close_ratio: float = 0.92
    close_chance: float = 0.3
    """A node is a close call once at most this share of the weight has yet to answer, if its second token has
    this share of the leader's score, and if it has this chance of lying on the final text."""

    # What a node costs at a firm that is slower than most: policy/slowness.py, journal/slower-firm.md
    slack: float = 0.25
    """A firm may take longer than the median one by this share of a round. Passes differ that much."""
    lasting_s: float = 1.2
    """It gets a price only after being later than that for this long. A stall's backlog clears sooner."""
    excess_s: float = 0.08
    """A firm whose work takes this much longer still is sent only even chances."""
    slowing_s: float = 1
    recovering_s: float = 3
    """About how long its price takes to rise and to fall. A quick fall would send it whole trees at once."""
    lead: float = 8
    """Trees grow to at most this multiple of the depth that the slowest firm is sent."""

    # Where a session lives among a firm's servers: placement/, journal/holdings.md
    loyal_tokens: float = 3000
    """A session goes where its text may be warm even if that has more load, by its size over this."""
    keepers: int = 3
    """So many twins share a server's copies. More would share a loss better, but each is a link to write to.
    With 0, a lost server pauses its sessions until they are read again. Set that only to measure copies."""
    overdue_server_s: float = 1.0
    """A server that has owed an answer for this long may be frozen, so the others read its sessions."""

    # How a firm's servers hand each other state: worker/twins/, journal/reading-once.md
    copies_every_s: float = 0.25
    """How often a server that only keeps copies' states is told of their new tokens."""
    state_every_s: float = 0.15
    """How often it is sent those tokens' states. A prompt's go at once."""
    state_patience_s: float = 1.5
    state_slower: float = 2
    """States are awaited for the first, plus this multiple of the time that reading all late ones would take.
    They may be slower than reading, since they leave the model free."""
    beat_s: float = 0.04
    longest_beat_s: float = 0.15
    """The time between beats outside a pass, and the most within one. A pass's beat is due at its end."""
    beat_grace_s: float = 0.03
    """A twin whose beat is this late is reported as frozen."""

    # Long texts: worker/budget.py, placement/homes.py, journal/one-budget.md
    long_text: float = 4096
    """A long text may go to any server of its cell. A server with this much to read gives that passes of its
    own, and counts a token of a long text for what it costs."""
    turn_s: float = 0.27
    least_turn: float = 0.2
    """Such a pass ends at a multiple of the first, and reads for at least the second as a share of it."""
    reading_weight: float = 0.5
    reading_s: float = 3
    """A server with the second to read counts as more crowded by about the first, as a share."""
    beat_from: float = 0.5
    """Once long texts take this share of the servers' work, a batch is also sent just before each turn."""
    long_price: float = 0.5
    """A node's bar grows with its cost to this power, since a long text's every round is dear too."""
    diverted_price: float = 0.75
    """How far the time that servers give to long reads is left out of a node's price. At 1.25 contracts are
    written a sixth faster, and a new one waits three times as long."""

    # Copying from the session's own text: policy/copying.py
    longest_match: int = 32
    """The most tokens that are compared. At 0 nothing is copied."""

    # What a drafter in its own process works on: drafter/core.py, journal/drafting-ahead.md
    drafter_floor: float = 0.3
    """It never guesses after a prefix whose chance is below this share of its session's bar."""
    drafter_price: float = 1
    """The price of a token in its pass, as a multiple of what would give the most worth a second."""
    drafter_reading: float = 1
    """A pass reads prompts for at most this multiple of its fixed time."""

    # What a second drafter works on: policy/checking.py, journal/second-drafter.md
    second_bar: float = 2
    """It is told bars this many times as high as the first drafter is, since its tokens are dearer."""
    second_reading_s: float = 0.5
    """It is not told of a session whose text would take it longer than this to read."""

    # Who needs speed most: policy/need.py
    aim: float = 0.92
    """The speed that every session aims for, as a multiple of the mean of their forecast speeds."""
    caution: float = 0.7
    """The aim is lower by this many standard deviations of each forecast, where lengths are uncertain.
    An aim that most sessions cannot reach would spread the help over all of them."""
    margin_s: float = 1.6
    """Kept in hand for the last commit, which waits for every firm although one may be stalled."""
    steepness: float = 4.2
    """Need is e to the power of this times a session's lateness, as a share of the time that it has left."""
    most_early: float = 0.6
    most_late: float = 0.58
    """Limits on that share: a session that is ahead keeps moving, and a hopeless one does not take all."""
    favour: float = 0.88
    """A session that needs more than most has the price over its need, to this power, as its bar."""
    depth: float = 0.3
    """For the others the depth of a tree, as -log(bar), shrinks with need to this power."""
    written_cost: float = 2
    """A token that is written takes as much of a firm's time as this many of a prompt."""
    rush: float = 0.3
    """While prompts slow everybody, the aim rises with the slowdown to this power. A long session can make
    up the time afterwards, and a short one cannot."""

    # Whom a server that is behind serves first: policy/need.py and worker/budget.py
    first_token_s: float = 0.09
    """A wait for the first token that doubles a session's urgency. It grows with the cube of the wait."""
    pause_s: float = 0.26
    """The same for a wait between tokens."""
    overdue_s: float = 1.2
    """Beyond this wait, urgency grows only in proportion, so that need still orders a long queue."""
    urgency_need: float = 0.8
    """Urgency grows with need to this power."""
    session_tokens: float = 50
    """Added to each session's tokens when sessions are ranked by urgency for each token."""

    # How many sessions run: gateway/queue/, journal/admission-by-costs.md
    headroom: float = 1.3
    """The mean speed that admission keeps, as a multiple of the floor, which is for the slowest."""
    bulk_share: float = 0.03
    """The share of the cluster that bulk work keeps while any lawyer is writing."""
    bulk_speed: float = 0.6
    """With no lawyer, the share of that mean which it keeps. Slower sessions waste fewer drafts."""

    # How users share the firms: policy/fairness.py, journal/fair-shares.md
    round_share: float = 0.13
    """The share of a round that one user's work may take for good, while others want the firms."""
    burst_s: float = 0.8
    """A burst is what all users together spend in this time."""
    least_burst: float = 4000
    """In tokens."""
    least_unread: float = 24_000
    """The prompt tokens that one user may always have waiting at the firms, for one coordinator."""
    least_earnings: float = 250
    """Tokens a second. A debt is paid at least this fast, however little the others spend."""

    # How much a pass holds: worker/budget.py and worker/gathering.py
    catch_up: float = 1.65
    """A pass holds at most this multiple of the usual work, so a backlog goes in order of urgency."""
    read_s: float = 0.1
    """A pass may always be this long, and reads for no longer unless prompts pile up."""
    read_share: float = 0.45
    least_reading: float = 0.25
    """A pass reads the first as a share of the queued prompts, and at least the second as one of `read_s`."""
    linger: float = 0.4
    """A pass waits for the other coordinators' batches for at most this share of a usual pass."""
    lull: float = 0.5
    """A probe waits this share of one for a batch to go in, if batches have lately come so soon."""
