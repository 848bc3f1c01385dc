"""Damaged bytes are refused with ProtocolError, or else are harmless. They never crash a node."""

import contextlib
import datetime
import os
import random
import subprocess
import sys
from typing import Any, get_args

import msgspec
import pytest
from msgspec import inspect

from enbanc.coordinator.engine import Step
from enbanc.forest import varint
from enbanc.forest.errors import ProtocolError
from enbanc.forest.scores import with_checksum
from enbanc.jit import cache_home
from enbanc.wire import feed, link
from enbanc.wire.channel import Channel
from enbanc.wire.frames import PREAMBLE, Deframer, frame
from tests.simulation.parts import Coordinator
from tests.simulation.schedules import calm
from tests.simulation.world import World

ROUNDS = int(os.environ.get("FUZZ_ROUNDS", "100"))
BOUNDS_CHECKED = {"NUMBA_BOUNDSCHECK": "1", "ENBANC_CACHE": str(cache_home() / "bounds-checked")}
EXTREMES = (
    b"\x00",
    b"\x01",
    b"\x7f",
    b"\x80",
    b"\xff",
    b"\xff\xff\xff\x07",
    b"\xff" * 8,
    b"\x00\x00\xc0\x7f",
)


def damage(data: bytes, choose: random.Random) -> bytes:
    for _ in range(choose.choice([1, 1, 1, 2, 5])):
        at, size = choose.randint(0, len(data)), choose.choice([1, 1, 2, 4, 30])
        piece = choose.choice(
            [choose.randbytes(size), bytes([choose.randrange(12)]), choose.choice(EXTREMES)]
        )
        flipped = bytes(byte ^ 1 << choose.randrange(8) for byte in data[at : at + 1])
        middle, skip = choose.choice(
            [*[(flipped, 1), (piece, len(piece))] * 3, (piece, 0), (b"", size), (b"", len(data))]
        )
        data = data[:at] + middle + data[at + skip :]
    return data


class Garbled(World):
    """No check can tell every changed score from a true one, so here tokens need only be possible."""

    def check_step(self, coordinator: Coordinator, step: Step) -> None:
        vocabulary = self.roster.vocabulary
        for decided in step.decided:
            assert all(0 <= token < vocabulary.size for token in decided.tokens)
            assert not set(decided.tokens) & set(vocabulary.banned)

    def notify(self) -> None:
        self.notices.clear()


@pytest.mark.parametrize("direction", ["work", "answer"])
def test_damaged_payloads_in_the_midst_of_real_sessions(direction: str) -> None:
    def forge(answer: bytes, choose: random.Random) -> bytes:
        """With a checksum that fits, so that the damage reaches the decoder."""
        return with_checksum(damage(answer[:-4], choose))

    refused, garble = 0, damage if direction == "work" else forge
    for seed in range(ROUNDS):
        world = Garbled(seed)
        for _ in range(300):
            for connection in world.connections:
                queue = connection.down if direction == "work" else connection.up
                if queue and world.random.random() < 0.03:
                    queue[-1], connection.tampered = garble(queue[-1], world.random), True
            try:
                world.random.choice(world.moves())()
            except Exception as error:
                error.add_note(f"seed {seed}")
                raise
        refused += world.seen[f"{direction} refused"]
    assert refused > ROUNDS


def test_a_damaged_answer_gets_a_refusal_and_never_a_token() -> None:
    """The world compares every token with the reference, and the sessions end after new connections."""
    refused = 0
    for seed in range(ROUNDS // 2):
        world = World(seed)
        for _ in range(300):
            for connection in world.connections:
                if connection.up and world.random.random() < 0.03:
                    sound, connection.tampered = connection.up[0], True
                    if (bad := damage(sound, world.random)) == sound or not connection.coordinator_open:
                        continue
                    connection.up[0], before = bad, world.seen["answer refused"]
                    world.deliver_answer(connection)
                    assert world.seen["answer refused"] == before + 1
            world.random.choice(world.moves())()
        refused += calm(world)["answer refused"]
    assert refused > ROUNDS // 2


def test_numbers_either_round_trip_or_are_refused() -> None:
    choose = random.Random(0)
    for _ in range(ROUNDS * 50):
        data = damage(choose.randbytes(choose.randrange(12)), choose)
        with contextlib.suppress(ProtocolError):
            values = varint.unpack(data)
            assert all(0 <= value < 1 << 31 for value in values)
            assert varint.unpack(varint.pack(values)).tolist() == values.tolist()


def test_frames_do_not_depend_on_how_the_bytes_arrive() -> None:
    def read(pieces: list[bytes]) -> list[Any]:
        frames, found = Deframer(64), []
        frames.max_payload = 64
        try:
            for piece in pieces:
                for each in frames.feed(piece):
                    found.append(each)
        except ProtocolError:
            found.append("refused")
        return found

    choose = random.Random(0)
    for _ in range(ROUNDS * 10):
        sent = [(choose.randrange(3), choose.randbytes(choose.randrange(40))) for _ in range(4)]
        stream = PREAMBLE + b"".join(frame(*each) for each in sent)
        assert read([stream]) == sent
        stream = damage(stream, choose)
        assert read([stream]) == read([bytes([byte]) for byte in stream])


def example(kind: inspect.Type) -> Any:
    """Some value of a message's type, so that a new message is fuzzed as soon as it exists."""
    match kind:
        case inspect.StructType() | inspect.NamedTupleType():
            return kind.cls(**{field.name: example(field.type) for field in kind.fields})
        case inspect.UnionType():
            return example(kind.types[0])
        case inspect.LiteralType():
            return kind.values[0]
        case inspect.EnumType():
            return next(iter(kind.cls))
        case inspect.CollectionType():
            return [example(kind.item_type)] * max(kind.min_length or 1, 1)
        case inspect.TupleType():
            return [example(item) for item in kind.item_types]
        case inspect.DictType():
            return {example(kind.key_type): example(kind.value_type)}
        case inspect.StrType():
            return "firm-00"
        case inspect.DateType():
            return datetime.date(2000, 1, 1)
        case inspect.BoolType():
            return True
    return b"1" if isinstance(kind, inspect.BytesType) else 1


@pytest.mark.parametrize("messages", [link.FromWorker, link.ToWorker, feed.ToGateway, feed.ToCoordinator])
async def test_a_damaged_message_is_read_as_a_message_or_ends_the_connection(messages: Any) -> None:
    channel = Channel(msgspec.msgpack.Decoder(messages), timeout_s=1, max_message=1 << 20, max_queue=1)
    choose = random.Random(0)
    for kind in get_args(messages):
        sound = msgspec.msgpack.encode(example(inspect.type_info(kind)))
        assert isinstance(channel._decode(sound), kind)
        nested = sound[:-1] + b"\x91" * 100_000
        for body in [nested, *(damage(sound, choose) for _ in range(ROUNDS * 10))]:
            with contextlib.suppress(ProtocolError):
                assert isinstance(channel._decode(body), messages)


@pytest.mark.heavy
def test_no_kernel_reads_or_writes_out_of_bounds() -> None:
    """Compiled code does not check its indexes, so the payloads are damaged again with the checks on."""
    command = [sys.executable, "-m", "pytest", "-q", "--tb=short", __file__, "-k", "payloads or numbers"]
    environment = os.environ | BOUNDS_CHECKED | {"FUZZ_ROUNDS": os.environ.get("FUZZ_ROUNDS", "400")}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout[-4000:]
