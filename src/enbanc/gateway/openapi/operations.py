"""Every operation of the API. The schemas come from the very types that the handlers use."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from enbanc.domain.evaluation import Evaluation
from enbanc.domain.health import Report
from enbanc.domain.request import PrefillRequest, SessionRequest
from enbanc.domain.timing import Explanation, Explanations
from enbanc.domain.usage import UsageReport
from enbanc.gateway.batches import shapes as batches
from enbanc.gateway.batches.routes import JSON_LINES
from enbanc.gateway.masking.always import AlwaysMasked, MaskingRule
from enbanc.gateway.masking.erasing import Chosen, Erased
from enbanc.gateway.masking.previews import Preview
from enbanc.gateway.openai import shapes
from enbanc.gateway.openai.responses import Response
from enbanc.gateway.page.passages import Passages
from enbanc.gateway.page.redline import Redline
from enbanc.gateway.page.uploads import DocumentText
from enbanc.gateway.reading.retention import Retention
from enbanc.gateway.routes import admin, keys, precedents, rosters, views
from enbanc.gateway.routes.evaluations import NewEvaluation
from enbanc.gateway.routes.monitoring import Health
from enbanc.gateway.sign_in import routes as sign_in
from enbanc.store import RosterRecord
from enbanc.store.tables.precedents import Precedent
from enbanc.wire.feed import AuditResult

_EVENTS = "text/event-stream"
_WORD = "application/vnd.openxmlformats-officedocument.wordprocessingml.document"


@dataclass(frozen=True)
class Operation:
    route: str
    summary: str
    gives: type | None = None
    takes: type | None = None
    status: int = 200
    media: str | None = None
    """The type of an answer that is not JSON."""
    query: Mapping[str, tuple[str, str]] = field(default_factory=dict)
    """Each parameter's JSON type and meaning."""
    headers: Mapping[str, tuple[str, str]] = field(default_factory=dict)
    public: bool = False
    form: bool = False
    """Whether it takes a form, and not JSON."""


_SESSION = "/v1/sessions/{id}"
_ONCE = {"Idempotency-Key": ("string", "The same key and body give the same session.")}
_PROMPT = {
    "prompt": ("integer", "0 leaves out prompt, messages, masking, prompt_token_ids, carried_placeholders.")
}

GROUPS: dict[str, list[Operation]] = {
    "Sessions": [
        Operation(
            "POST /v1/sessions",
            "Start a session. The answer comes once it is durable.",
            views.SessionView,
            SessionRequest,
            201,
            query=_PROMPT,
            headers=_ONCE,
        ),
        Operation(
            "POST /v1/prefills",
            "Have the firms read a text ahead of the sessions that start with it. No list shows its session.",
            views.SessionView,
            PrefillRequest,
            201,
            query=_PROMPT,
            headers=_ONCE,
        ),
        Operation(
            "GET /v1/prefills",
            "Find a prefill whose answer was lost, without sending its text again.",
            views.SessionView,
            query={"key": ("string", "The Idempotency-Key that it was sent with."), **_PROMPT},
        ),
        Operation(
            "GET /v1/sessions",
            "List your sessions, newest first.",
            views.Page,
            query={
                "limit": ("integer", "1 to 200. By default 50."),
                "before": ("string", "The previous page's `next`."),
                "q": ("string", "Words that must all occur in the matter, the prompt or the text."),
                "matter": ("string", "Only sessions with this label."),
            },
        ),
        Operation(f"GET {_SESSION}", "Read a session.", views.SessionView, query=_PROMPT),
        Operation(
            f"GET {_SESSION}/stream",
            "Follow a session. The events are commit {start, tokens, text}, paused {waiting_for}, "
            "resumed, and done {finish_reason, count, text}.",
            media=_EVENTS,
            query={
                "after": ("integer", "The output token to start from. By default 0."),
                "queued": (
                    "integer",
                    "1 adds the event queued {place, wait_s}, every few seconds of a wait.",
                ),
                "reading": ("integer", "1 adds the event reading {read, total, wait_s}, for a long prompt."),
            },
            headers={"Last-Event-ID": ("integer", "The same as `after`, which it overrules.")},
        ),
        Operation(f"GET {_SESSION}/provenance", "See which servers produced each token.", views.Provenance),
        Operation(f"GET {_SESSION}/passages", "Read the text, cut where its servers change.", Passages),
        Operation(f"GET {_SESSION}/redline", "Compare the text with the assistant's last message.", Redline),
        Operation(
            f"GET {_SESSION}/export.docx",
            "Export the clause to Word.",
            media=_WORD,
            query={"tracked": ("integer", "1 gives the redline as tracked changes.")},
        ),
        Operation(
            f"POST {_SESSION}/cancel",
            "Stop a session. Its committed tokens stay.",
            views.SessionView,
            query=_PROMPT,
        ),
        Operation(f"DELETE {_SESSION}", "Erase a session.", views.Deleted),
        Operation(
            "POST /v1/masks",
            "See what the firms would get of a prompt. If you accept events and it takes a while, they are "
            "progress {searched, length}, and then preview or error.",
            Preview,
            SessionRequest,
            media=_EVENTS,
        ),
        Operation("POST /v1/documents/text", "Read a Word file, sent as the body.", DocumentText),
        Operation("GET /v1/matters", "List the labels that you have used.", views.Matters),
        Operation(
            "GET /v1/choices",
            "See what a matter hides and releases.",
            Chosen,
            query={"matter": ("string", "Its label. Leave it out for no matter.")},
        ),
        Operation(
            "DELETE /v1/choices",
            "Erase a matter's Hides and releases. Deleting its drafts does not.",
            Erased,
            query={
                "matter": ("string", "Its label, or empty for no matter."),
                "all": ("integer", "1, in place of `matter`, erases those of all your matters."),
                "seen": ("integer", "The `version` that you saw. Later Hides stay. By default the latest."),
            },
        ),
        Operation("GET /v1/me", "See who you are, who receives your prompts, and the limits.", views.Me),
    ],
    "Published precedents": [
        Operation(
            "GET /v1/precedents",
            "List the consortium's standard texts.",
            precedents.PrecedentList,
            query={"q": ("string", "Words that must all occur in the title or the text.")},
        ),
        Operation(
            "GET /v1/precedents/{id}", "Read one. A prompt that starts with it starts warm.", Precedent
        ),
        Operation("POST /v1/admin/precedents", "Publish a text.", Precedent, precedents.NewPrecedent, 201),
        Operation("DELETE /v1/admin/precedents/{id}", "Withdraw a text.", views.Deleted),
    ],
    "OpenAI-compatible": [
        Operation(
            "POST /v1/completions",
            "Continue a prompt. Hanging up cancels the session.",
            shapes.Completion,
            shapes.CompletionRequest,
            media=_EVENTS,
        ),
        Operation(
            "POST /v1/chat/completions",
            "Continue the text of the messages. Hanging up cancels the session.",
            shapes.Completion,
            shapes.ChatRequest,
            media=_EVENTS,
        ),
        Operation(
            "POST /v1/responses",
            "Continue the input. Hanging up cancels the session, unless it runs in the background.",
            Response,
            shapes.ResponseRequest,
            media=_EVENTS,
        ),
        Operation(
            "GET /v1/responses/{id}",
            "Read or follow any of your sessions as a response.",
            Response,
            media=_EVENTS,
            query={
                "stream": ("boolean", "Whether to send its events."),
                "starting_after": ("integer", "The last `sequence_number` that you have."),
            },
        ),
        Operation("POST /v1/responses/{id}/cancel", "Stop a response. Its committed text stays.", Response),
        Operation("DELETE /v1/responses/{id}", "Erase a response.", views.Deleted),
        Operation("GET /v1/models", "List the one model.", shapes.ModelList),
        Operation("GET /v1/models/{model}", "Describe the model `enbanc`.", shapes.ModelCard),
    ],
    "Files and batches": [
        Operation(
            "POST /v1/files", "Upload a file of requests.", batches.FileView, batches.NewFile, form=True
        ),
        Operation(
            "GET /v1/files",
            "List your files.",
            batches.FileList,
            query={
                "limit": ("integer", "1 to 10,000. By default 10,000."),
                "after": ("string", "The previous page's `last_id`."),
                "order": ("string", "`asc` or `desc`. By default the newest comes first."),
                "purpose": ("string", "`batch` or `batch_output`."),
            },
        ),
        Operation("GET /v1/files/{id}", "Describe a file.", batches.FileView),
        Operation("GET /v1/files/{id}/content", "Download a file.", media=JSON_LINES),
        Operation(
            "DELETE /v1/files/{id}",
            "Erase a file. An input file's batches stop, and a result file's sessions go with it.",
            batches.DeletedFile,
        ),
        Operation(
            "POST /v1/batches",
            "Run a file's requests as bulk work.",
            batches.BatchView,
            batches.NewBatch,
            headers={"Idempotency-Key": ("string", "The same key and file give the same batch.")},
        ),
        Operation(
            "GET /v1/batches",
            "List your batches, newest first.",
            batches.BatchList,
            query={
                "limit": ("integer", "1 to 100. By default 20."),
                "after": ("string", "The previous page's `last_id`."),
            },
        ),
        Operation("GET /v1/batches/{id}", "See how far a batch has got.", batches.BatchView),
        Operation(
            "POST /v1/batches/{id}/cancel", "Stop a batch. Its finished lines stay.", batches.BatchView
        ),
    ],
    "Keys and signing in": [
        Operation("GET /v1/keys", "List every key that was made for you.", keys.Keys),
        Operation("POST /v1/keys", "Make a key for a program.", keys.Issued, keys.NewKey, 201),
        Operation("POST /v1/keys/{id}/revoke", "Revoke one of your keys.", keys.Revoked),
        Operation("GET /v1/sign-in", "List the firms that have single sign-on.", sign_in.Firms, public=True),
        Operation("POST /v1/sign-in/{firm}", "Begin to sign in.", sign_in.Departure, public=True),
        Operation(
            "POST /v1/sign-in/{firm}/finish",
            "Trade the provider's code for a key.",
            keys.Issued,
            sign_in.Arrival,
            201,
            public=True,
        ),
        Operation("POST /v1/sign-out", "Revoke this key, if a sign-in made it.", keys.Revoked),
        Operation("POST /v1/sign-out/{id}", "Revoke a sign-in's key by its id.", keys.Revoked, public=True),
    ],
    "Administration": [
        Operation("POST /v1/admin/users", "Create a user, with a key.", keys.Issued, admin.NewUser, 201),
        Operation("POST /v1/admin/users/batch", "Create many users.", admin.IssuedKeys, admin.NewUsers, 201),
        Operation("POST /v1/admin/users/{id}/keys", "Give a user another key.", keys.Issued, status=201),
        Operation("GET /v1/admin/users", "List users and the ids of their keys.", admin.Accounts),
        Operation("POST /v1/admin/users/{id}/revoke", "Revoke all of a user's keys.", keys.Revoked),
        Operation("POST /v1/admin/users/{id}/admit", "Let a revoked user sign in again.", admin.Admitted),
        Operation("DELETE /v1/admin/users/{id}/choices", "Erase a user's Hides and releases.", Erased),
        Operation("POST /v1/admin/keys/{id}/revoke", "Revoke one key.", keys.Revoked),
        Operation("GET /v1/admin/rosters", "List rosters and the models on offer.", rosters.RosterList),
        Operation("POST /v1/admin/rosters", "Make a roster current.", RosterRecord, rosters.NewRoster, 201),
        Operation("POST /v1/admin/rosters/{id}/retire", "End an earlier roster's sessions.", RosterRecord),
        Operation(
            "POST /v1/admin/tokenizers",
            "Store a tokenizer.",
            rosters.StoredTokenizer,
            rosters.NewTokenizer,
            201,
        ),
        Operation(
            "POST /v1/admin/sessions/{id}/audit", "Replay a session through the live firms.", AuditResult
        ),
        Operation("GET /v1/admin/sessions/{id}/timing", "See where a session's time went.", Explanation),
        Operation(
            "GET /v1/admin/slow-sessions",
            "List slow sessions, the most delayed first.",
            Explanations,
            query={
                "since": ("integer", "Created from this Unix time on. By default, an hour before `until`."),
                "until": ("integer", "Created up to this Unix time. By default, now."),
                "user": ("string", "Only those of the user with this id."),
                "limit": ("integer", "From 1 to 1,000. By default, 50."),
            },
        ),
        Operation("POST /v1/admin/evaluations", "Measure a roster's loss.", Evaluation, NewEvaluation),
        Operation("DELETE /v1/admin/sessions/{id}", "Erase anybody's session.", views.Deleted),
        Operation("GET /v1/admin/masking", "See whose requests are all masked.", AlwaysMasked),
        Operation("PUT /v1/admin/masking", "Mask all of a user's or a firm's.", AlwaysMasked, MaskingRule),
        Operation("GET /v1/admin/retention", "See how long sessions are kept.", Retention),
        Operation("PUT /v1/admin/retention", "Set how long sessions are kept.", Retention, Retention),
        Operation(
            "GET /v1/admin/usage",
            "See each firm's tokens, its servers' uptime and the pauses that it caused.",
            UsageReport,
            query={
                "from": ("string", "The first day, such as 2027-01-01, in UTC."),
                "to": ("string", "The last day."),
                "by": ("string", "`day`, `month`, `year` or `all`. By default `month`."),
            },
        ),
        Operation("GET /v1/admin/status", "See each firm's health, and the load.", Report),
        Operation("DELETE /v1/admin/servers/{firm}/{number}", "Stop missing a server.", views.Deleted),
        Operation("DELETE /v1/admin/disputes/{firm}/{number}", "Trust a server again.", views.Deleted),
    ],
    "Monitoring": [
        Operation(
            "GET /health", "Answers 503 only if this gateway alone lacks the store.", Health, public=True
        ),
        Operation("GET /ready", "Answers 503 unless a session could start now.", Health, public=True),
        Operation("GET /metrics", "Prometheus metrics.", media="text/plain"),
    ],
}
