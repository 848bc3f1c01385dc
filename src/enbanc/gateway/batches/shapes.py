"""The JSON of the routes for files and batches."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from enbanc.domain.request import Id
from enbanc.gateway.openai.shapes import MODEL
from enbanc.store.tables import batch_ids
from enbanc.store.tables.batches import BatchRecord, StopReason
from enbanc.store.tables.files import FileRecord, Purpose

DAY_S = 86_400
STOPS: dict[StopReason, tuple[str, str]] = {
    "cancelled": ("batch_cancelled", "the batch was cancelled"),
    "expired": ("batch_expired", "the batch's completion window ended"),
    "file_deleted": ("input_file_deleted", "the batch's input file was deleted"),
    "key_revoked": ("invalid_api_key", "the key that made the batch was revoked or has expired"),
}
"""The code and message of the lines that did not finish."""


class Lifetime(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    anchor: Literal["created_at"]
    seconds: Annotated[int, Meta(ge=3600, le=30 * DAY_S)]


class NewFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A form. `file` holds JSON Lines, each with `custom_id`, `method`, `url` and `body`."""

    file: Annotated[str, Meta(extra_json_schema={"format": "binary"})]
    purpose: Literal["batch"]
    expires_after: Lifetime = Lifetime("created_at", 30 * DAY_S)


class FileView(msgspec.Struct):
    id: str
    bytes: int
    created_at: int
    expires_at: int | None
    filename: str
    purpose: Purpose
    object: str = "file"
    status: str = "processed"


class DeletedFile(msgspec.Struct):
    id: str
    deleted: bool = True
    object: str = "file"


class NewBatch(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    input_file_id: Id
    endpoint: Literal["/v1/completions", "/v1/chat/completions", "/v1/responses"]
    completion_window: Literal["24h"]
    metadata: (
        Annotated[
            dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]],
            Meta(max_length=16),
        ]
        | None
    ) = None
    output_expires_after: Lifetime | None = None


class RequestCounts(msgspec.Struct):
    total: int
    completed: int
    failed: int


class BatchUsage(msgspec.Struct):
    """Of the lines that have completed."""

    input_tokens: int
    output_tokens: int
    total_tokens: int
    input_tokens_details: dict[str, int]
    output_tokens_details: dict[str, int]


class BatchError(msgspec.Struct):
    code: str
    message: str
    param: str | None = None
    line: int | None = None


class BatchErrors(msgspec.Struct):
    """What holds up some of a batch's lines, or why it was cancelled, unless its user asked."""

    data: list[BatchError]
    object: str = "list"


class BatchView(msgspec.Struct, kw_only=True):
    id: str
    object: str = "batch"
    model: str = MODEL
    endpoint: str
    input_file_id: str
    completion_window: str
    status: Literal["in_progress", "completed", "expired", "cancelling", "cancelled"] = "in_progress"
    output_file_id: str | None = None
    error_file_id: str | None = None
    errors: BatchErrors | None = None
    created_at: int
    in_progress_at: int
    expires_at: int
    finalizing_at: int | None = None
    completed_at: int | None = None
    expired_at: int | None = None
    cancelling_at: int | None = None
    cancelled_at: int | None = None
    failed_at: None = None
    request_counts: RequestCounts
    usage: BatchUsage
    metadata: dict[str, str] | None


class Listed(msgspec.Struct, kw_only=True):
    object: str = "list"
    first_id: str | None
    last_id: str | None
    has_more: bool


class FileList(Listed):
    data: list[FileView]


class BatchList(Listed):
    data: list[BatchView]


def file_view(file: FileRecord) -> FileView:
    made = int(file.created_at)
    expires_at = file.lifetime_s and made + file.lifetime_s
    return FileView(file.id, file.size, made, expires_at, file.name, file.purpose)


def batch_view(batch: BatchRecord) -> BatchView:
    order, progress, made = batch.order, batch.progress, int(batch.created_at)
    read, cached, written = progress.tokens
    view = BatchView(
        id=batch.id,
        endpoint=order.endpoint,
        input_file_id=batch_ids.input_file(batch.id),
        completion_window=f"{order.window_s // 3600}h",
        created_at=made,
        in_progress_at=made,
        expires_at=made + order.window_s,
        request_counts=RequestCounts(order.requests, progress.completed, progress.failed),
        usage=BatchUsage(
            read,
            written,
            read + written,
            {"cached_tokens": cached},
            {"reasoning_tokens": progress.thought_tokens},
        ),
        metadata=order.metadata,
    )
    if progress.obstacles and not batch.stop_reason:
        view.errors = BatchErrors(
            [BatchError(code, why, line=line) for code, why, line in progress.obstacles]
        )
    if batch.stop_reason and batch.stop_reason != "expired":
        view.status, view.cancelling_at = "cancelling", int(batch.stopped_at or 0)
        if batch.stop_reason != "cancelled":
            view.errors = BatchErrors([BatchError(*STOPS[batch.stop_reason])])
    if progress.finished_at is None:
        return view
    ended = int(progress.finished_at)
    if batch.finish_reason == "completed":
        view.status, view.finalizing_at, view.completed_at = "completed", ended, ended
    elif batch.finish_reason == "expired":
        view.status, view.expired_at = "expired", ended
    else:
        view.status, view.cancelled_at = "cancelled", ended
    view.output_file_id = batch_ids.result_file(batch.id, failed=False) if progress.completed else None
    view.error_file_id = batch_ids.result_file(batch.id, failed=True) if progress.failed else None
    return view
