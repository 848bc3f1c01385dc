"""Users and their keys."""

import hashlib
import secrets
import time
from collections.abc import Collection, Mapping
from typing import Literal

import msgspec
from msgspec.structs import replace

from enbanc.domain.people import fold
from enbanc.store.backup.stamps import CLOSED
from enbanc.store.checksums import checked
from enbanc.store.database import Batch, Database, Row, Statement, rechecked
from enbanc.store.errors import KeyRevoked, LastAdminKey, LoginSpent, TooManyKeys, UserRevoked
from enbanc.store.integrity.inventory import (
    Loss,
    in_batch,
    lost,
    lost_row,
    of_kind,
    read_whole,
    require,
    same,
    unlisting,
    unseen,
)
from enbanc.store.lookups import Lookups
from enbanc.store.tables.registry import CHANGE, Registry

Origin = Literal["operator", "user", "sign_in"]
"""Who made a key: the operator, its user, or the gateway when she signed in through her firm."""

MOST_OWN_KEYS = 20
ALWAYS_MASKED = "always masked/"
"""Followed by `user/ID` or `firm/NAME`, it names a document that is not empty while that rule holds."""
EVERYBODY = "everybody"
"""So does this. A restore makes that rule if it may have lost another, and the operator lifts it."""
RULES_IN_DOUBT = (
    "A restore may have lost the latest masking rules and revocations, so every request is masked. "
    "Repeat those, and then run: enbanc users mask --repeated"
)
_SHUT_OUT = "shut out/"
"""Followed by her id, it names a document that is not empty while a user may not sign in."""

_LOCK = "keys"
"""Held to make or revoke a key. So a revocation either stops the key that is being made, or sees it."""
_VALID = "revoked_at IS NULL AND (expires_at IS NULL OR expires_at > $1)"
_TRAITS = "name, firm, admin, email, issuer"
_USER, _KEY = f"{checked('users', 'id')} AS holder, {_TRAITS}", f"{checked('keys', 'id')} AS id"
_KEYS = f"keys JOIN users ON {same('users.id', 'keys.user_id')}"
_NOT_BEING_FILLED = f"(SELECT 'database a restore has not finished' FROM documents WHERE name = '{CLOSED}')"
"""A gateway may have opened the store while it was empty. Revocations are restored last."""
_NOT_LISTED_AS_REVOKED = f"""(SELECT i.revoked_at FROM inventory AS i
    WHERE {same("i.id", "keys.id")} AND (i.kind = 'keys') IS TRUE ORDER BY 1 NULLS LAST LIMIT 1) IS NULL"""
"""A revocation may have missed the row: see `missed_writes.py`."""
_DOCUMENTS = "name TEXT, content {blob}"
_OR_REPLACE = """ON CONFLICT (name) DO UPDATE SET content = excluded.content
                 WHERE documents.name || '' = excluded.name"""
_USER_RULE, _FIRM_RULE = f"{ALWAYS_MASKED}user/", f"{ALWAYS_MASKED}firm/"
_RULES = """SELECT d.name AS rule FROM documents AS d WHERE d.name {0} AND length(d.content) > 0
    UNION SELECT i.id FROM inventory AS i
    WHERE i.id {0} AND (i.kind = 'documents') IS TRUE AND length(i.content) > 0"""
"""The inventory repeats each document, so a rule outlasts the loss of either row."""
_RULE_FOR_ALL = _RULES.format(f"= '{ALWAYS_MASKED}{EVERYBODY}'")
_FIRM_RULES = f"""SELECT substr(rule, {len(_FIRM_RULE) + 1}) AS ruled
    FROM ({_RULES.format(f"BETWEEN '{ALWAYS_MASKED}f' AND '{ALWAYS_MASKED}g'")}) AS rules
    WHERE rule LIKE '{_FIRM_RULE}%'"""
"""All of them, since SQL cannot tell which spellings name one firm. The range suits any collation."""


class User(msgspec.Struct, frozen=True):
    id: str
    name: str
    firm: str
    admin: bool
    email: str = ""
    """It tells namesakes apart for the operator, and gives access to nothing."""
    issuer: str | None = None
    """The OpenID provider through which she signs in, if any."""
    always_masked: bool = False
    """It is read only with her key."""
    masked_firms: tuple[str, ...] = ()
    """Every firm that had such a rule when it was read."""


class Key(msgspec.Struct, frozen=True):
    """What is known about a key. The key itself is never stored."""

    id: str
    user: User
    created_at: float
    revoked_at: float | None
    origin: Origin
    label: str
    expires_at: float | None

    @property
    def valid(self) -> bool:
        return self.revoked_at is None and (self.expires_at is None or self.expires_at > time.time())


def new_key() -> str:
    return "enb-" + secrets.token_urlsafe(32)


def key_id(key: str) -> str:
    """Keys are long and random, so a fast hash is as safe as a slow one."""
    return hashlib.sha256(key.encode(errors="surrogatepass")).hexdigest()[:32]


def enrolled_id(key: str, person: str | None = None) -> str:
    """The id of the user who is enrolled with this key, or as this person. It is no other kind of user's."""
    return _user_id(key_id(key) if person is None else [person])


class Accounts:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._holders = Lookups(self.holders)

    async def add_user(
        self, name: str, firm: str, *, admin: bool = False, user_id: str | None = None, email: str = ""
    ) -> User:
        """The user of this name, firm and kind, who is created if new. A `user_id` sets namesakes apart."""
        user_id = user_id or _user_id(name, firm, admin)
        await self._database.write(
            """INSERT INTO users (id, name, firm, admin, email) VALUES ($1, $2, $3, $4, $5)
               ON CONFLICT DO NOTHING""",
            *(user_id, name, firm, admin, email),
        )
        return User(user_id, name, firm, admin, email)

    async def sign_in(self, issuer: str, subject: str, *, name: str, firm: str, email: str) -> User:
        """The user of this issuer and subject, who is created if new. The rest only describes her."""
        user_id = _user_id(issuer, subject)
        rows = await self._database.write(
            f"""INSERT INTO users (id, name, firm, admin, email, issuer) VALUES ($1, $2, $3, FALSE, $4, $5)
                ON CONFLICT (id) DO UPDATE SET name = $2, firm = $3, email = $4
                WHERE users.id = $1 RETURNING id, {_TRAITS}""",
            *(user_id, name, firm, email, issuer),
        )
        if not rows:
            raise Loss("users", user_id).error()
        expired = f"{same('user_id', '$1')} AND origin = 'sign_in' AND expires_at < $2"
        arguments = user_id, time.time()
        await self._database.transact(
            Statement(f"DELETE FROM keys WHERE {expired}", arguments),
            unlisting("keys", f"{of_kind('keys')} AND {expired}", arguments),
            lock=_LOCK,
        )
        return _user(rows[0])

    async def add_key(
        self,
        user: str,
        key: str | None = None,
        *,
        origin: Origin = "operator",
        label: str = "",
        expires_at: float | None = None,
        by: str | None = None,
    ) -> str:
        """Gives a user one more key, a fresh one by default. A revoked key stays revoked.

        `by` is the id of the key that asks, which must be valid still. Raises `KeyRevoked` or `TooManyKeys`.
        A sign-in's key expires a fixed time after its login, and must be her latest. Raises `LoginSpent`
        or `UserRevoked`.
        """
        key, now = key or new_key(), time.time()
        room = Statement(
            f"""SELECT 1 WHERE {MOST_OWN_KEYS} > (SELECT count(*) FROM keys
                WHERE {_VALID} AND user_id = $2 AND origin = 'user' AND id <> $3)""",
            (now, user, key_id(key)),
            guard=True,
        )
        insert = Statement(
            """INSERT INTO keys (id, user_id, created_at, origin, label, expires_at, revoked_at)
               VALUES ($1, $2, $3, $4, $5, $6,
                       (SELECT revoked_at FROM inventory WHERE kind = 'keys' AND id = $1))
               ON CONFLICT DO NOTHING""",
            (key_id(key), user, now, origin, label, expires_at),
        )
        unspent = Statement(
            """SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM keys
               WHERE user_id = $1 AND origin = 'sign_in' AND expires_at >= $2 AND id <> $3)""",
            (user, expires_at, key_id(key)),
            guard=True,
        )
        admitted = Statement(
            f"SELECT 1 WHERE NOT EXISTS ({_RULES.format('= $1')})", (_SHUT_OUT + user,), guard=True
        )
        if not await self._as(by, *{"user": [room], "sign_in": [admitted, unspent]}.get(origin, []), insert):
            if origin == "sign_in" and await Registry(self._database).get(_SHUT_OUT + user):
                raise UserRevoked("the user was revoked")
            if origin == "sign_in":
                raise LoginSpent("this login has been used")
            raise TooManyKeys(f"you have made {MOST_OWN_KEYS} keys; revoke one first")
        return key

    async def enrol(
        self, people: Mapping[str, tuple[str, str, str]], *, by: str, persons: Mapping[str, str] | None = None
    ) -> list[User] | None:
        """Makes all these users with their keys, or none. Each key maps to a name, a firm and an email.

        A repeat makes no second user, nor does another key for which `persons` names the same person.
        None if a key or a person is somebody else, or the key is new to a user who has had one revoked.
        Raises `KeyRevoked`.
        """
        users = {
            key_id(key): User(enrolled_id(key, (persons or {}).get(key)), name, firm, False, email)
            for key, (name, firm, email) in people.items()
        }
        batch = Batch(
            "key_id TEXT, id TEXT, name TEXT, firm TEXT, email TEXT",
            [(key, user.id, user.name, user.firm, user.email) for key, user in users.items()],
        )
        add_users = """INSERT INTO users (id, name, firm, admin, email)
                       SELECT id, name, firm, FALSE, email FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING"""
        add_keys = """INSERT INTO keys (id, user_id, created_at)
                      SELECT key_id, id, $1 FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING"""
        theirs = f"""SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM {{batch}} CROSS JOIN {_KEYS}
                     WHERE keys.id = key_id
                     AND (users.id, users.name, users.firm) <> (batch.id, batch.name, batch.firm))"""
        same = """SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM {batch} CROSS JOIN users
                  WHERE users.id = batch.id AND (users.name, users.firm) <> (batch.name, batch.firm))"""
        unrevoked = """SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM {batch} CROSS JOIN keys
                       WHERE keys.user_id = batch.id AND revoked_at IS NOT NULL
                       AND NOT EXISTS (SELECT 1 FROM keys AS same WHERE same.id = key_id))"""
        named = "(i.user_id IN (SELECT id FROM {batch}) OR i.id IN (SELECT key_id FROM {batch}))"
        await require(self._database, lost("keys", named), batch=batch)
        made = await self._as(
            by,
            Statement(theirs, batch=batch, guard=True),
            Statement(unrevoked, batch=batch, guard=True),
            Statement(add_users, batch=batch),
            Statement(same, batch=batch, guard=True),
            Statement(add_keys, (time.time(),), batch),
        )
        return list(users.values()) if made else None

    async def authenticate(self, key: str) -> User | None:
        return await self._holders.get(key_id(key))

    async def holders(self, keys: list[str]) -> dict[str, User]:
        """The user of each of these key ids that is valid."""
        asked, valid = "IN (SELECT id FROM {batch})", f"{same('id', 'batch.id')} AND {_VALID}"
        rows = await read_whole(
            self._database,
            f"""SELECT {_KEY}, {_USER}, EXISTS ({_RULE_FOR_ALL})
                    OR EXISTS ({_RULES.format(f"= '{_USER_RULE}' || users.id")})
                FROM {_KEYS} WHERE keys.id {asked} AND {_VALID} AND {_NOT_LISTED_AS_REVOKED}
                UNION ALL SELECT '', '', '', ruled, FALSE, '', NULL, TRUE FROM ({_FIRM_RULES}) AS firms""",
            [
                _NOT_BEING_FILLED,
                in_batch(lost_row("keys", "batch.id", where=_VALID)),
                in_batch(lost_row("users", f"(SELECT user_id FROM keys WHERE {valid})")),
            ],
            time.time(),
            batch=Batch("id TEXT", [(key,) for key in keys]),
        )
        users = {row[0]: _user(row[1:]) for row in rows if row[0]}
        if not (firms := tuple(row[3] for row in rows if not row[0])):
            return users
        ruled = set(map(fold, firms))
        return {
            key: replace(
                user, always_masked=user.always_masked or fold(user.firm) in ruled, masked_firms=firms
            )
            for key, user in users.items()
        }

    async def users(self) -> list[User]:
        rows = await read_whole(self._database, f"SELECT {_USER} FROM users", [lost("users")], order="3, 2")
        return [_user(row) for row in rows]

    async def has_users(self) -> bool:
        return bool(await self._database.read("SELECT 1 FROM users LIMIT 1"))

    async def always_masked(self) -> list[str]:
        """The rules that hold, as `user/ID`, `firm/NAME` or `EVERYBODY`."""
        sql = f"SELECT name FROM documents WHERE name LIKE '{ALWAYS_MASKED}%' AND length(content) > 0"
        rows = await read_whole(self._database, sql, [lost("documents", f"i.id LIKE '{ALWAYS_MASKED}%'")])
        return sorted(name.removeprefix(ALWAYS_MASKED) for (name,) in rows)

    async def is_everybody_masked(self) -> bool:
        return bool(await self._database.read(_RULE_FOR_ALL))

    async def set_always_masked(self, rule: str, always: bool, change: str) -> None:
        """For `user/ID`, or `firm/NAME` in every spelling."""
        alike = [each for each in await self.always_masked() if _rule_key(each) == _rule_key(rule)]
        await self._set_rules([ALWAYS_MASKED + each for each in alike or [rule]], always, change)

    async def admit(self, user: str, change: str) -> None:
        """Lets a revoked user sign in again. Her old keys stay revoked."""
        await self._set_rules([_SHUT_OUT + user], False, change)

    async def _set_rules(self, names: list[str], hold: bool, change: str) -> None:
        """The change with this id is made once.

        It is written only if no setting has changed since it looked, so a late write spares a later rule.
        """
        rows = [(CHANGE + change, b""), *((name, b"yes" * hold) for name in names)]
        marks = f"FROM documents WHERE name LIKE '{CHANGE}%'"
        look = f"SELECT count(*), count(CASE WHEN name = $1 THEN 1 END) {marks}"
        save = f"INSERT INTO documents (name, content) SELECT * FROM {{batch}} WHERE TRUE {_OR_REPLACE}"
        while True:
            [(changes, done)] = await self._database.read(look, CHANGE + change)
            if done:
                return
            await self._database.transact(
                Statement(f"SELECT 1 WHERE (SELECT count(*) {marks}) = $1", (changes,), guard=True),
                Statement(save, batch=Batch(_DOCUMENTS, rows)),
                lock=_LOCK,
            )

    async def await_writes(self, users: Collection[str]) -> None:
        """Waits for the writes that are saving these users' sessions, each of which holds its key's row."""
        theirs = rechecked("user_id IN (SELECT id FROM {batch})")
        sql = f"UPDATE keys SET label = label WHERE {theirs} AND {_VALID} AND {_NOT_LISTED_AS_REVOKED}"
        batch = Batch("id TEXT", [(user,) for user in users])
        await self._database.transact(Statement(sql, (time.time(),), batch), lock=_LOCK)

    async def keys(self, user: str | None = None) -> list[Key]:
        """Every key ever issued, or one user's, valid or not. Only expired sign-ins are ever dropped."""
        hers, she = (same("user_id", "$1"), "i.id = $1") if user else ("TRUE", "TRUE")
        held = f"(SELECT 1 FROM users WHERE {same('users.id', 'i.user_id')} LIMIT 1) IS NOT NULL"
        rows = await read_whole(
            self._database,
            f"""SELECT {_KEY}, created_at, revoked_at, origin, label, expires_at,
                       {_USER} FROM {_KEYS} WHERE {hers}""",
            [lost("users", she), unseen("keys", f"{hers} AND {held}")],
            *([user] if user else []),
            order="9, 8, 2",
        )
        return [Key(row[0], _user(row[6:]), *row[1:6]) for row in rows]

    async def revoke(self, key_or_user_id: str) -> int:
        """Revokes one key, or all of a user's, and says how many the id names. Raises `LastAdminKey`.

        A user who signs in through her firm can then no longer do so.
        """
        shut_out = f"""INSERT INTO documents (name, content) SELECT name, content FROM {{batch}}
                       WHERE EXISTS (SELECT 1 FROM users WHERE {same("id", "$1")} AND issuer IS NOT NULL
                           UNION ALL SELECT 1 FROM inventory WHERE {same("id", "$1")} AND issuer IS NOT NULL)
                       {_OR_REPLACE}"""
        rows = [(_SHUT_OUT + key_or_user_id, b"yes"), (CHANGE + secrets.token_hex(8), b"")]
        admins = (
            "SELECT 1 FROM keys WHERE user_id IN (SELECT id FROM users WHERE admin) AND revoked_at IS NULL"
        )
        named = "(id = $1 OR user_id = $1)"
        results = await self._database.transact(
            Statement(
                f"SELECT 1 WHERE NOT EXISTS ({admins} AND {named}) OR EXISTS ({admins} AND NOT {named})",
                (key_or_user_id,),
                guard=True,
            ),
            Statement(shut_out, (key_or_user_id,), Batch(_DOCUMENTS, rows)),
            *revocation(named, key_or_user_id),
            lock=_LOCK,
        )
        if results is None:
            raise LastAdminKey("this would leave no admin key; make another first with `enbanc users admin`")
        return len({key for rows in results[1:] for (key,) in rows})

    async def end_sign_in(self, key: str) -> int:
        """Revokes the key with this id if it is a valid sign-in's. Anybody may ask, so a guess only reads."""
        if await self._holders.get(key) is None:
            return 0
        results = await self._database.transact(
            *revocation("id = $1 AND origin = 'sign_in'", key), lock=_LOCK
        )
        return len(results[-1]) if results else 0

    async def _as(self, key: str | None, *statements: Statement) -> bool:
        """Runs them only if the key with this id is valid. False if one of their own guards failed."""
        if key is None:
            return bool(await self._database.transact(*statements, lock=_LOCK))
        valid = Statement(f"SELECT 1 FROM keys WHERE {_VALID} AND id = $2", (time.time(), key), guard=True)
        if await self._database.transact(valid, *statements, lock=_LOCK):
            return True
        if not await self.holders([key]):
            raise KeyRevoked("the key was revoked")
        return False


def revocation(condition: str, *names: str) -> list[Statement]:
    """It holds for a key whose row is lost, too."""
    return [
        Statement(
            f"""UPDATE {table} SET revoked_at = coalesce(revoked_at, ${len(names) + 1})
                WHERE {rechecked(f"{rows} AND {condition}")} RETURNING id""",
            (*names, time.time()),
        )
        for table, rows in (("inventory AS i", of_kind("keys")), ("keys", "TRUE"))
    ]


def no_new_rule(user: str, masked_firms: Collection[str]) -> Statement:
    """A guard: she has no masking rule, and no firm has one but these."""
    sql = f"""SELECT 1 WHERE NOT EXISTS ({_RULES.format("= $1")}) AND NOT EXISTS
              (SELECT 1 FROM ({_FIRM_RULES}) AS firms WHERE replace($2, '\t' || ruled || '\t', '') = $2)"""
    return Statement(sql, (_USER_RULE + user, "\t".join(["", *masked_firms, ""])), guard=True)


def _rule_key(rule: str) -> list[str]:
    return [fold(part) for part in rule.split("/", 1)]


def _user_id(*traits: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(traits)).hexdigest()[:20]


def _user(row: Row) -> User:
    return User(row[0], row[1], row[2], bool(row[3]), row[4], row[5], any(row[6:]))
