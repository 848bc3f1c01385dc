"""What can go wrong in a world, and the seeded schedules that make it go wrong."""

import itertools
from collections import Counter
from collections.abc import Callable

from tests.simulation.parts import Server, at_once
from tests.simulation.world import NO_CAP, Move, World

Fault = Callable[[World], None]
_OVERTAKING_MOVES = 300
_CALM_MOVES = 50_000


def _queue(world: World) -> list[bytes]:
    """The messages on their way in some direction of some connection, which is now untrustworthy."""
    busy = [(each, queue) for each in world.connections for queue in (each.up, each.down) if queue]
    if not busy:
        return [b""]
    connection, queue = world.random.choice(busy)
    connection.tampered = True
    return queue


def lose(world: World) -> None:
    queue = _queue(world)
    queue.pop(world.random.randrange(len(queue)))


def duplicate(world: World) -> None:
    queue = _queue(world)
    queue.insert(world.random.randint(0, len(queue)), world.random.choice(queue))


def reorder(world: World) -> None:
    world.random.shuffle(_queue(world))


def replay(world: World) -> None:
    """An answer from any time, server and connection turns up."""
    if world.connections and world.answers:
        connection = world.random.choice(world.connections)
        connection.tampered = True
        connection.up.insert(0, world.random.choice(world.answers))


def disconnect(world: World) -> None:
    if world.connections:
        close = world.random.choice([world.close_at_coordinator, world.close_at_server])
        close(world.random.choice(world.connections))


def crash_a_coordinator(world: World) -> None:
    world.crash_coordinator(world.random.choice(world.coordinators))


def crash_a_server(world: World) -> None:
    world.crash_server(world.random.choice(world.servers))


def crash_everything(world: World) -> None:
    for coordinator in list(world.coordinators):
        world.crash_coordinator(coordinator)
    for server in world.servers:
        world.crash_server(server)
    world.writes = [write for write in world.writes if world.random.random() < 0.5]
    world.notices.clear()


def usurp(world: World) -> None:
    """A coordinator takes over sessions whose owner is alive and well, and does not know."""
    usurper = world.random.choice(world.coordinators)
    leases = [lease for lease in world.reads.leases() if world.random.random() < 0.7]
    at_once(world.store.ledger.transfer(usurper.name, leases))


def overtake(world: World) -> None:
    """A group commit is lost. Before its sender finds out, a new epoch may have written as far."""
    if not (unsent := [write for write in world.writes if write.call is None]):
        return
    write = world.random.choice(unsent)
    append, write.loss = world.random.choice(write.appends), "request"
    rivals = [each for each in world.coordinators if each is not write.coordinator] or world.coordinators
    leases = [lease for lease in world.reads.leases() if lease.session == append.session]
    at_once(world.store.ledger.transfer(world.random.choice(rivals).name, leases))
    for _ in range(_OVERTAKING_MOVES):
        if at_once(world.store.sessions.get(append.session)).count > append.start:
            break
        world.random.choice([move for move in world.moves() if not _concerns(move, write)])()
    while write.receipt is None:
        world.carry(write)


def cancel(world: World) -> None:
    if leases := world.reads.leases():
        session = at_once(world.store.sessions.cancel(world.random.choice(leases).session))
        world.cancelled[session.id] = session.count


CRASHES: list[Fault] = [crash_a_coordinator, crash_a_server, crash_everything]
FAULTS: list[Fault] = [
    *CRASHES,
    *[lose, duplicate, reorder, replay, disconnect, usurp, overtake, overtake] * 3,
    cancel,
]


def storm(seed: int) -> Counter[str]:
    """Random faults, while one part after another is held up so that its messages come late."""
    world = World(seed)
    choose = world.random
    rate, late = choose.choice([0, 0.005, 0.02, 0.1]), None
    for _ in range(choose.choice([100, 400, 800])):
        if choose.random() < 0.02:
            late = choose.choice(
                [None, *world.servers, *world.coordinators, *world.connections, *world.writes]
            )
        if choose.random() < rate:
            choose.choice(FAULTS)(world)
        choose.choice([move for move in world.moves() if not _concerns(move, late)])()
        if _over(world):
            break
    return calm(world)


def while_servers_go_wrong(seed: int) -> Counter[str]:
    """Each sends one pass's wrong lists, and is restarted when the next pass's probe shows it."""
    world = World(seed)
    for _ in range(600):
        if world.random.random() < 0.02:
            world.random.choice(world.servers).is_wrong = True
        world.random.choice(world.moves())()
    return calm(world)


def crash_at(seed: int, step: int, crash: Fault) -> bool:
    """One crash, before that step of a healthy run. False if the run is not so long."""
    world = World(seed)
    for _ in range(step):
        world.random.choice(world.moves())()
    if _over(world):
        return False
    crash(world)
    calm(world)
    return True


def beside_a_capped_twin(seed: int) -> Counter[str]:
    """A healthy run in which each firm has a server that discloses one token and one that discloses all."""
    world = World(seed)
    world.servers = [
        Server(firm, number, model, cap)
        for firm, model in enumerate(world.models)
        for number, cap in enumerate(world.random.sample([1, NO_CAP], 2))
    ]
    for coordinator, server in itertools.product(world.coordinators, world.servers):
        world.connect(coordinator, server)
    seen = calm(world)
    assert not seen["awaited a server"], "a server that discloses everything was awaited, though it was there"
    return seen


def while_the_generous_twin_restarts(seed: int) -> Counter[str]:
    """As above, but for a while only the servers that disclose one token are there."""
    world = World(seed)
    generous = [Server(firm, 0, model, NO_CAP) for firm, model in enumerate(world.models)]
    world.declared = dict.fromkeys(generous, NO_CAP)
    world.servers = [Server(firm, 1, model, 1) for firm, model in enumerate(world.models)]
    for _ in range(world.random.choice([200, 600])):
        world.random.choice(world.moves())()
    world.servers += generous
    return calm(world)


def calm(world: World, moves: int = _CALM_MOVES) -> Counter[str]:
    """With no more faults, every session must end, and end right.

    TCP loses no message without losing the connection, so one that was tampered with ends here.
    """
    for connection in [each for each in world.connections if each.tampered]:
        world.hang_up(connection)
    for _ in range(moves // 20):
        if _over(world):
            world.assert_all_ended_right()
            return world.seen
        for _ in range(20):
            world.random.choice(world.moves())()
    raise AssertionError("sessions are stuck in a healthy cluster")


def _over(world: World) -> bool:
    return not (world.unsubmitted or world.reads.leases())


def _concerns(move: Move, part: object) -> bool:
    return any(argument is part for argument in getattr(move, "args", ()))
