"""Finds another home for the sessions of a lost server, and takes them back to it if it returns in time.

A server keeps its caches through a freeze or a lost connection, and reading a text again costs seconds. So a
session remembers its former home until its new one has answered for it. A server that has restarted has
no caches, so it takes back only as many as share the reading evenly.
"""

import numpy as np

from enbanc.coordinator.placement.loads import costs, is_overdue
from enbanc.coordinator.placement.room import DRAFTS
from enbanc.coordinator.trees import Trees
from enbanc.coordinator.verify.states import LISTED
from enbanc.decoding.arrays import F64, Records
from enbanc.forest.trees import NONE
from enbanc.jit import kernel, lean_kernel


@kernel
def replace_absent(trees: Trees, places: Records, sessions: Records, servers: Records) -> bool:
    """Afterwards no home or copy is absent, and a home is NONE only where a firm has no server.

    A home that may be frozen gets a copy. Returns whether any session has a former home.
    """
    remembered, unread = False, False
    for slot in range(len(places)):
        for firm in range(len(servers) if trees.slots[slot]["size"] else 0):
            place, row = places[slot, firm], servers[firm]
            if place["copy"] != NONE and not row[place["copy"]]["present"]:
                place["copy"] = NONE
            if place["home"] != NONE and not row[place["home"]]["present"]:
                if place["former"] == NONE:
                    place["former"], place["owed_size"], place["cold"] = place["home"], 0, False
                place["home"], place["copy"], place["since"] = place["copy"], NONE, trees.cursor[0]["serial"]
            remembered |= place["former"] != NONE
            unread |= _lacks_reader(place, row)
    if unread:
        _share_out(trees, places, sessions, servers)
    return remembered


@lean_kernel
def _lacks_reader(place: np.void, row: Records) -> bool:
    return bool(place["home"] == NONE or (place["copy"] == NONE and is_overdue(row[place["home"]])))


@kernel
def _share_out(trees: Trees, places: Records, sessions: Records, servers: Records) -> None:
    """The pause ends when the last server has read its part, so the parts are made equal in time.

    Longest first, each text goes where it would be read soonest. Firms that are alike choose alike.
    """
    each, tokens = costs(servers), np.zeros(servers.shape)
    for slot in np.argsort(-trees.slots["size"][: len(places)], kind="mergesort"):
        size = trees.slots[slot]["size"]
        for firm in range(len(servers) if size else 0):
            place, heir, soonest = places[slot, firm], NONE, np.inf
            for turn in range(servers.shape[1] if _lacks_reader(place, servers[firm]) else 0):
                number = (sessions[slot]["salt"] + turn) % servers.shape[1]
                if number != place["home"] and (tokens[firm, number] + size) * each[firm, number] < soonest:
                    heir, soonest = number, (tokens[firm, number] + size) * each[firm, number]
            if heir == NONE:
                continue
            tokens[firm, heir] += size
            if place["home"] == NONE:
                place["home"], place["since"] = heir, trees.cursor[0]["serial"]
            else:
                place["copy"] = heir


@kernel
def take_back(trees: Trees, places: Records, servers: Records, spare: F64) -> None:
    """`spare` is the part of each server's budget that its homes leave. It is used up."""
    unread = _unread(trees, places, servers)
    for slot in range(len(places)):
        size = trees.slots[slot]["size"]
        for firm in range(len(servers) if size else 0):
            place = places[slot, firm]
            former, home = place["former"], place["home"]
            if former in (NONE, home) or former >= servers.shape[1] or not _is_back(servers[firm, former]):
                continue
            sooner = not place["cold"] or unread[firm, former] + size < unread[firm, home]
            if sooner and spare[firm, former] >= size + DRAFTS:
                spare[firm, former] -= size + DRAFTS
                unread[firm, former] += size
                unread[firm, home] -= size
                place["home"], place["copy"], place["since"] = former, NONE, trees.cursor[0]["serial"]


@kernel
def _unread(trees: Trees, places: Records, servers: Records) -> F64:
    """The tokens that each server has yet to read. A session that has been read forgets its former home."""
    unread = np.zeros(servers.shape)
    for slot in range(len(places)):
        for firm in range(len(servers) if trees.slots[slot]["size"] else 0):
            place = places[slot, firm]
            if place["former"] != NONE and _is_read(trees, slot, firm, place):
                place["former"] = NONE
            elif place["former"] != NONE and place["home"] != NONE:
                unread[firm, place["home"]] += trees.slots[slot]["size"]
    return unread


@lean_kernel
def _is_read(trees: Trees, slot: int, firm: int, place: np.void) -> bool:
    """Lists that the former home gave may still decide tokens, so only a root that has none counts."""
    size, cell = trees.slots[slot]["size"], trees.cells[trees.slots[slot]["root"], firm]
    owed = cell["state"] < LISTED and cell["count"] < 0
    if owed and not place["owed_size"]:
        place["owed_size"] = size
    answered = place["owed_size"] > 0 and (place["owed_size"] < size or not owed)
    return bool(answered and place["copy"] != place["former"])


@lean_kernel
def _is_back(server: np.void) -> bool:
    """It must have answered, since a server that only connects may be half dead."""
    return bool(server["present"] and server["serial"] > 0 and not (is_overdue(server) or server["leaving"]))
