"""The node's etcd member, and the terms that it records.

etcd holds nothing that must outlive it. Unless a node was parked, each start joins as a new member, or founds
a new cluster with all other voters. So an old disk cannot turn back etcd's votes. To tell them from the
store's members, etcd's are called seats. A newcomer with no vote has none, and is the others' *guest*.
"""

import base64
import hashlib
import json
import random
import secrets
from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple

import aiohttp
import msgspec

from enbanc.replica.config import Port, StoreConfig, endpoint, member_name
from enbanc.replica.election.rules import Term
from enbanc.replica.postgres import patroni
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.installed import version
from enbanc.replica.postgres.programs import Process
from enbanc.wire import address

_LEADER = f"{patroni.KEYS}/leader"
_TERM = "/enbanc/term"


class EtcdError(Exception):
    """etcd did not answer, or refused."""


class OtherNodes(Exception):
    """The other store nodes were started with another list of nodes."""


class TermRecord(NamedTuple):
    term: Term | None
    revision: int
    agreed: bool
    """Whether Patroni's leader key says what the term does."""


class Etcd:
    def __init__(self, config: StoreConfig, bind: str, client: aiohttp.ClientSession) -> None:
        self.hosts: Callable[[], Sequence[str]] | None = None
        """Set while this node is a guest. It gives the nodes whose etcd it may call."""
        self._config = config
        self._bind = bind
        self._client = client

    async def take_seat(self, through: str, nodes: Collection[str], running: Collection[str]) -> set[str]:
        """Replaces this node's old seat with a new one, and returns all that have one.

        Those that are running must be a majority even then, in case this node never takes it up.
        A guest's counts only from `promote`, and etcd allows one such seat at a time.
        """
        node, guest = self._config.node, self.hosts is not None
        await self._call("kv/range", {"key": _encode(_TERM)}, through)
        listed = await self._call("cluster/member/list", {}, through)
        seats, counted = _seats(listed), _seats(listed, learners=False)
        if seats.keys() - nodes:
            raise OtherNodes
        if not guest and 2 * len(counted.keys() & running) <= len({node, *counted}):
            raise EtcdError("too few of its members are running")
        if node in seats:
            await self.unseat(seats[node], through)
        seat = {"peerURLs": [_url(node)], "isLearner": guest}
        return set(_seats(await self._call("cluster/member/add", seat, through)))

    async def promote(self) -> None:
        """Makes a guest's seat count, and turns to its own etcd. Raises until that has caught up."""
        node, listed = self._config.node, await self._call("cluster/member/list", {})
        if node not in _seats(listed, learners=False):
            await self._call("cluster/member/promote", {"ID": _seats(listed).get(node)})
        await self._call("kv/range", {"key": _encode(_TERM)}, node)
        self.hosts = None

    async def unseat(self, seat: str, through: str | None = None) -> None:
        await self._call("cluster/member/remove", {"ID": seat}, through)

    async def seats(self, through: str | None = None) -> dict[str, str]:
        """The identifier of each seat, by the address of its node."""
        return _seats(await self._call("cluster/member/list", {}, through))

    def start(self, disk: Disk, seats: Collection[str], founders: Sequence[str]) -> Process:
        node, programs = self._config.node, disk.programs
        settings = {
            "name": node,
            "data_dir": str(disk.etcd),
            "listen_client_urls": f"https://{endpoint(node, Port.ETCD, self._bind)}",
            "advertise_client_urls": f"https://{endpoint(node, Port.ETCD)}",
            "listen_peer_urls": f"https://{endpoint(node, Port.ETCD_PEERS, self._bind)}",
            "initial_advertise_peer_urls": _url(node),
            "initial_cluster": ",".join(f"{each}={_url(each)}" for each in sorted(seats)),
            "initial_cluster_state": "new" if founders else "existing",
            "initial_cluster_token": hashlib.sha256("".join(founders).encode()).hexdigest(),
            "heartbeat_interval": str(round(self._config.failover_after_s * 1000 / 30)),
            "election_timeout": str(round(self._config.failover_after_s * 1000 / 3)),
            "pre_vote": "true",
            "strict_reconfig_check": "false",
            "unsafe_no_fsync": "true",
            "auto_compaction_retention": "1",
            "snapshot_count": "10000",
            "max_wals": "1",
            "logger": "zap",
            "log_level": "error",
        }
        for side in "", "peer_":
            settings |= {
                f"{side}cert_file": str(disk.identity / "cert.pem"),
                f"{side}key_file": str(disk.identity / "key.pem"),
                f"{side}trusted_ca_file": str(disk.identity / "ca.pem"),
                f"{side}client_cert_auth": "true",
            }
        settings["client_crl_file"] = settings["peer_crl_file"] = str(disk.revoked_der)
        # A peer is known by its certificate, from whichever of its addresses it happens to dial.
        prefix = "experimental_" if version(programs.etcd) < (3, 6) else ""
        settings[f"{prefix}peer_skip_client_san_verification"] = "true"
        flags = (f"--{key.replace('_', '-')}={value}" for key, value in settings.items())
        return programs.start(programs.etcd, *flags, env={"GOMAXPROCS": "2"})

    async def read(self) -> TermRecord:
        """The present term, confirmed by a majority."""
        ranges = [{"request_range": {"key": _encode(key)}} for key in (_TERM, _LEADER)]
        answer = await self._call("kv/txn", {"success": ranges})
        terms, leaders = (each["response_range"].get("kvs", []) for each in answer["responses"])
        if not terms:
            return TermRecord(None, 0, False)
        term = msgspec.json.decode(base64.b64decode(terms[0]["value"]), type=Term)
        agreed = [leader["value"] for leader in leaders] == [_encode(_holder(term))]
        return TermRecord(term, int(terms[0]["mod_revision"]), agreed)

    async def call_recess(self, after: TermRecord, promised: int) -> None:
        """`promised` is the highest timeline that any node is known to have promised."""
        last = after.term or Term("", True)
        number = max(last.number, promised) + 1
        recess = msgspec.structs.replace(last, id=secrets.token_hex(8), in_recess=True, number=number)
        await self.begin(recess, after)

    async def begin(self, term: Term, after: TermRecord) -> None:
        """Starts the term, and tells Patroni in the same write, unless another has started first."""
        values = {_TERM: _text(term), _LEADER: _holder(term)}
        if term.in_recess:
            values[f"{patroni.KEYS}/members/{patroni.RECESS}"] = json.dumps(patroni.recess_member(term.id))
            values[f"{patroni.KEYS}/config"] = json.dumps(patroni.SHARED_SETTINGS)
        unchanged = {"key": _encode(_TERM), "target": "MOD", "mod_revision": after.revision}
        puts = [{"request_put": {"key": _encode(k), "value": _encode(v)}} for k, v in values.items()]
        ends = [{"request_delete_range": {"key": _relay_key(0), "range_end": _relay_key(99)}}]
        await self._call("kv/txn", {"compare": [unchanged], "success": ends + puts})

    async def offer_relay(self, index: int, term: Term, disk: Disk) -> None:
        """Only during the term, so that no node that has joined a later recess can be led out of it."""
        lasts = {"key": _encode(_TERM), "target": "VALUE", "value": _encode(_text(term))}
        put = {
            "key": _relay_key(index),
            "value": _encode(json.dumps(patroni.relay_member(disk))),
        }
        await self._call("kv/txn", {"compare": [lasts], "success": [{"request_put": put}]})

    async def withdraw_relay(self, index: int) -> None:
        await self._call("kv/deleterange", {"key": _relay_key(index)})

    async def _call(self, method: str, request: object, through: str | None = None) -> Any:
        node = through or random.choice((self.hosts() if self.hosts else ()) or [self._config.node])
        # A request that was passed to a frozen etcd leader must be given up by the time an election is due.
        timeout = (
            aiohttp.ClientTimeout(self._config.failover_after_s) if through is None else self._client.timeout
        )
        url = f"https://{endpoint(node, Port.ETCD)}/v3/{method}"
        try:
            async with self._client.post(url, json=request, timeout=timeout) as reply:
                if reply.status != 200:
                    raise EtcdError(await reply.text())
                return await reply.json()
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(str(error) or "no answer") from None


def _seats(answer: Any, *, learners: bool = True) -> dict[str, str]:
    chosen = (each for each in answer["members"] if learners or not each.get("isLearner"))
    places = {each["ID"]: address.split(each["peerURLs"][0].partition("//")[2]) for each in chosen}
    return {address.join(host, port - Port.ETCD_PEERS): seat for seat, (host, port) in places.items()}


def _url(node: str) -> str:
    return f"https://{endpoint(node, Port.ETCD_PEERS)}"


def _text(term: Term) -> str:
    return msgspec.json.encode(term).decode()


def _relay_key(index: int) -> str:
    return _encode(f"{patroni.KEYS}/members/{patroni.relay_name(index)}")


def _holder(term: Term) -> str:
    return patroni.RECESS if term.primary is None else member_name(term.primary)


def _encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()
